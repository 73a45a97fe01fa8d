"""A transaction gets the isolation that it asks for, or is refused."""

import psycopg
import pytest

from support.binary import Firstlight
from support.bugs import control
from support.cluster import running_cluster
from support.files import SMALL
from support.sessions import rows, session


@pytest.mark.parametrize(("level", "due"), [control("READ COMMITTED", 2), ("REPEATABLE READ", 1), ("SERIALIZABLE", 1)])
def test_a_second_read_sees_what_the_isolation_level_says(tmp_path, level, due):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster, session(cluster) as reader:
        cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
        try:
            reader.execute(f"BEGIN ISOLATION LEVEL {level}")
        except psycopg.errors.FeatureNotSupported:
            assert level != "READ COMMITTED"
            return
        assert rows(reader, "SELECT n FROM t") == [(1,)]
        cluster.sql("CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
        again = rows(reader, "SELECT n FROM t")
        assert again == [(due,)], f"the second read gave {again}"
