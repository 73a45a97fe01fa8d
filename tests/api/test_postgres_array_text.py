"""An array that is written as PostgreSQL's text has the items that PostgreSQL finds in it."""

import psycopg
import pytest


@pytest.mark.parametrize(
    "text", [pytest.param(r"{a\ ,\NULL}", id="escaped"), pytest.param('{"a ","NULL"}', id="control")]
)
def test_a_backslash_protects_an_item_as_quotes_do(cluster, text):
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token) as db:
        assert db.execute("SELECT %s::text[]", [text]).fetchone() == (["a ", "NULL"],), "the array has other items"
