"""PostgreSQL sessions for tests of what clients save and read."""

import psycopg
import pytest


def session(cluster, node=0):
    return psycopg.connect(cluster.nodes[node].postgres, password=cluster.api.token, autocommit=True)


def rows(connection, sql, values=None):
    """The rows, or the error's first line."""
    try:
        return connection.execute(sql, values).fetchall()
    except psycopg.Error as error:
        return str(error).splitlines()[0]


def cases(*triggers):
    return pytest.mark.parametrize("case", [*triggers, "control"])
