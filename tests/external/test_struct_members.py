"""A query of some members of a struct fetches only those, and no other query sees the struct without the rest."""

from collections.abc import Iterator

import duckdb
import pytest

from support.cluster import Cluster, running_cluster
from support.events import final
from support.oracle import Oracle
from support.s3 import S3, running_s3, variables
from support.tables import Table

BODY = "md5(i::VARCHAR) || md5((-i)::VARCHAR)"
TO = f"if(i % 5 = 0, NULL, {{'note': {BODY}, 'zip': i % 40, 'land': 'L' || i % 3}})"
PARCEL = "{'tag': md5((i % 9)::VARCHAR)::UUID, 'size': i % 3}"
#: The second file has the members in another order and case, and lacks two.
FILES = {
    "a": f"{{'body': {BODY}, 'kg': i % 100, 'dest': {TO}, 'stops': [i % 4, 7]}}",
    "b": f"{{'dest': {{'note': {BODY}, 'zip': i % 30}}, 'body': {BODY}, 'KG': i % 90}}",
}
QUERIES = [
    "SELECT sum(event.kg) AS kg, count(event.dest.land) AS n FROM t",
    "SELECT event.dest.land AS land, max(event.dest.zip) AS zip FROM t WHERE event.kg > 50 GROUP BY 1",
    "SELECT count(event.dest) AS n, sum(event.stops[1]) AS stops FROM t",
    "SELECT sum(parcel.size) AS size FROM t",
    "SELECT count(DISTINCT parcel.tag) AS tags FROM t",
    "SELECT count(event) AS n, sum(event.kg) AS kg FROM t",
    "SELECT count(*) AS n FROM t WHERE event.kg = 3 AND event IS NOT NULL",
    "SELECT event FROM t WHERE event.kg = 3 AND id < 500",
    "SELECT e.body AS body FROM (SELECT event AS e, event.kg AS kg FROM t WHERE id < 500) WHERE kg = 4",
    "SELECT max(event.body) AS body, min(event.dest.note) AS note FROM t WHERE event.kg = 5",
    "SELECT event.body AS body FROM t WHERE event.kg = 6 ORDER BY id LIMIT 3",
    """WITH w AS (SELECT * FROM t WHERE event.kg = 7)
       SELECT sum(a.event.dest.zip) AS zip, max(b.event.body) AS body FROM w a JOIN w b ON a.id = b.id + 100""",
    """WITH w AS (SELECT * FROM t WHERE event.kg = 8)
       SELECT sum(event.dest.zip) AS x FROM w UNION ALL SELECT sum(length(event.body)) FROM w""",
    "SELECT count(*) AS n FROM t WHERE event.kg > (SELECT avg(event.dest.zip) FROM t)",
    "SELECT count(*) AS n FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.id = a.event.kg AND b.event.dest.zip > 9)",
]


@pytest.fixture(scope="module")
def server(tmp_path_factory) -> Iterator[S3]:
    with running_s3(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(scope="module")
def oracle(server, tmp_path_factory) -> Oracle:
    """DuckDB is given the rows in one file, with the table's type."""
    folder, selects = tmp_path_factory.mktemp("events"), []
    for first, (name, event) in zip((0, 60_000), FILES.items(), strict=True):
        columns = f"i AS id, if(i % 7 = 0, NULL, {event}) AS event, {PARCEL} AS parcel"
        selects.append(f"SELECT {columns} FROM range({first}, {first + 60_000}) r(i)")
        duckdb.sql(f"COPY ({selects[-1]}) TO '{folder / name}' (FORMAT parquet, ROW_GROUP_SIZE 30000)")
        server.write(f"t/{name}.parquet", (folder / name).read_bytes())
    duckdb.sql(f"COPY ({' UNION ALL '.join(selects)}) TO '{folder}/all.parquet'")
    return Oracle({"t": Table(folder / "all.parquet")}, threads=2)


@pytest.fixture
def cluster(firstlight, server, tmp_path) -> Iterator[Cluster]:
    binary = firstlight.with_variables(**variables(f"http://127.0.0.1:{server.port}"))
    with running_cluster(binary, tmp_path, nodes=1, threads=2) as cluster:
        yield cluster


def assert_agrees(cluster: Cluster, oracle: Oracle, sql: str, **options) -> None:
    assert oracle.run(sql).difference(final(cluster.api.run(sql, **options))["rows"]) is None, sql


def test_only_the_members_that_are_read_are_fetched(cluster, server, oracle):
    cluster.add_table("t", f"{server.url}/t", sample="off")
    for sql in QUERIES[:2]:
        assert_agrees(cluster, oracle, sql)
    stored_bytes = sum(len(server.read(f"t/{name}.parquet")) for name in FILES)
    assert 0 < cluster.api.metrics()["firstlight_cache_fetched_bytes_total"] < stored_bytes / 10


@pytest.mark.parametrize("sample", ["off", "1/4"])
def test_queries_of_different_members_share_a_nodes_caches(cluster, server, oracle, sample):
    cluster.add_table("t", f"{server.url}/t", sample=sample)
    cluster.run("table", "wait", "t")
    for options in [{}, {}, {"small_rows": 1000}]:
        for sql in QUERIES:
            assert_agrees(cluster, oracle, sql, **options)
