"""A query gives the same answer from packed columns, in memory or on the node's disk, as from the files."""

from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

from support import column_cache
from support.cluster import Cluster, running_cluster
from support.events import final
from support.oracle import Oracle
from support.processes import wait_until
from support.promises import assert_promises_kept
from support.tables import Table

ROWS = """
    SELECT i AS id, nullif(i % 7, 3)::INT AS bay, ['web', 'app', NULL, '12'][1 + i % 4] AS channel,
        if(i % 11 = 0, NULL, TIMESTAMP '2026-12-01' + to_seconds(3 * i)) AS seen,
        if(i % 13 = 0, NULL, (i * 7919 % 20011 / 100 - 50)::DECIMAL(12, 2)) AS price,
        if(i % 5 = 0, NULL, i * 31 % 997 / 100) AS kg, sqrt(i) AS km
    FROM range(30000) AS numbers(i)"""

CONDITIONS = [
    "seen >= TIMESTAMP '2026-12-01 03:00:01' AND seen <= TIMESTAMP '2026-12-01 20:00:00'",
    "price > -0.01 AND bay <> 2",
    "price = 29.19 AND id < 20011",
    "kg >= 2.5 AND (channel IS NULL OR channel = 'app')",
    "bay IN (0, 4, 6) AND channel LIKE '%p%'",
    "channel = '12' AND channel::INT > bay",
    "channel < 'a' AND channel::INT > 5",
    "coalesce(channel, 'none') = 'none'",
    "km > 12 AND km <= 150",
    "bay IS NULL AND kg * 10 < km",
    "channel >= 'app' AND channel <> 'web'",
    "channel > '12' AND channel <= 'app'",
]

AGGREGATES = """
    CASE WHEN kg < 1 THEN 'light' WHEN price > 0 THEN 'dear' END AS kind, count(*) AS n, sum(price) AS paid,
    sum(km) AS far, max(seen) AS latest, avg(CASE WHEN bay > 2 THEN 1.0 ELSE 0.0 END) AS high_rate,
    count(CASE WHEN channel = 'web' THEN 1 END) AS by_web,
    min(channel || bay) AS slot, sum(coalesce(bay, length(channel))) AS filled,
    sum(CASE WHEN bay > 2 THEN price WHEN km < 99 THEN -price ELSE 0 END) AS net, min(coalesce(kg, km)) AS least,
    bool_and(CASE WHEN id > 4 THEN true ELSE false END) AS later"""


@pytest.fixture
def table(tmp_path: Path) -> Table:
    pq.write_table(duckdb.sql(ROWS).to_arrow_table(), tmp_path / "t.parquet", row_group_size=11_000)
    return Table(tmp_path / "t.parquet")


def misses_of_all_queries(cluster: Cluster, oracle: Oracle) -> float:
    before = cluster.api.metrics()["firstlight_decoded_misses_total"]
    for condition in CONDITIONS:
        sql = f"SELECT {AGGREGATES} FROM t WHERE {condition} GROUP BY 1"
        assert_promises_kept(cluster.api.run(sql), sql.replace("channel::INT", "TRY_CAST(channel AS INT)"), oracle)
    return cluster.api.metrics()["firstlight_decoded_misses_total"] - before


def test_filters_and_choices_agree_with_duckdb_on_columns_in_memory(firstlight, table, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory=column_cache.ROOMY) as cluster:
        cluster.add_table("t", table.path)
        oracle = Oracle({"t": table})
        assert misses_of_all_queries(cluster, oracle) > 0
        assert misses_of_all_queries(cluster, oracle) == 0


def test_a_block_of_several_batches_is_filtered_while_packed(firstlight, tmp_path):
    table = Table(tmp_path / "t.parquet")
    duckdb.sql(f"COPY ({ROWS.replace('30000', '450000')}) TO '{table.path}' (ROW_GROUP_SIZE 1000000)")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory=column_cache.ROOMY) as cluster:
        cluster.add_table("t", table.path)
        oracle = Oracle({"t": table})
        assert 0 < misses_of_all_queries(cluster, oracle) <= 2 * 7, "each column of the one block is missed twice"
        assert misses_of_all_queries(cluster, oracle) == 0


@pytest.mark.parametrize("zone", ["UTC", "Australia/Lord_Howe"])
def test_functions_of_times_and_narrow_decimals_agree_with_duckdb(firstlight, tmp_path, zone):
    """The times span a change of the clock by half an hour, and each minute has enough rows to be evaluated once."""
    rows = """SELECT TIMESTAMP '2026-10-03 09:00:00' + to_seconds(3 * i) AS seen, seen AT TIME ZONE 'UTC' AS instant,
        seen + to_seconds(i % 3 - 1) AS due, if(i % 13 = 0, NULL, (i * 79 % 2003 / 20 - 50)::DECIMAL(12, 2)) AS price,
        nullif(i % 128 * 2 - 128, 6)::TINYINT AS tiny, DATE '1969-01-01' + (i % 999)::INT AS born
        FROM range(30000) AS numbers(i)"""
    table = Table(tmp_path / "t.parquet")
    pq.write_table(duckdb.sql(rows).to_arrow_table(), table.path, use_dictionary=False)
    oracle = Oracle({"t": table})
    oracle.db.execute(f"SET TimeZone = '{zone}'")
    keys = ["epoch(date_trunc('day', {0}))", "hour({0}) * 60 + minute({0})", "{0}::DATE", "hour({0}) + second({0})"]
    keys += [f"strftime({{0}}, '{fields}')" for fields in ("%A %-d", "%H", "%H:%M", "%S")]
    keys = [key.format(column) for key in keys for column in ("seen", "instant")]
    keys += ["month(born)", "CASE WHEN tiny < -3 THEN 'low' WHEN tiny IS NULL THEN 'none' END", "abs(tiny + 129)"]
    # No row has the 1 that would fail.
    keys += ["(CASE WHEN tiny = 1 THEN 'x' ELSE '7' END)::INT"]
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory=column_cache.ROOMY) as cluster:
        cluster.add_table("t", table.path)
        for key in [*keys, "time_bucket(INTERVAL 90 MINUTE, seen)", "time_bucket(INTERVAL 90 SECOND, seen)"]:
            sql = f"""SELECT {key} AS k, sum(price * 1.1) AS paid, min(price) AS least,
                count(*) FILTER (WHERE seen >= due) AS late, sum(date_diff('minute', seen, due)) AS minutes
                FROM t WHERE minute(instant) <> hour(due) OR second(due) = 7 GROUP BY 1"""
            assert oracle.compute(sql).difference(final(cluster.api.run(sql, time_zone=zone))["rows"]) is None, key


def test_rows_that_lose_on_a_leading_key_and_rolled_up_codes_change_no_answer(firstlight, table, tmp_path):
    """The leading keys have NULLs and many ties. The sample has blocks retire some rows, which must beat no other."""
    calls = """count(*) AS n, arg_max(channel, km) AS furthest, arg_min(price, seen) FILTER (WHERE bay > 2) AS earliest,
        first(id ORDER BY kg DESC NULLS FIRST, id) AS a, last(id ORDER BY kg DESC NULLS FIRST, km) AS b,
        first(id ORDER BY price, id DESC) AS c, last(id ORDER BY bay NULLS FIRST, km) AS d,
        last(id ORDER BY kg, id) AS e, first(id ORDER BY price DESC, id) AS f, sum(price * bay) AS paid"""
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory=column_cache.ROOMY) as cluster:
        cluster.add_table("t", table.path, sample="1/4")
        cluster.run("table", "wait", "t")
        oracle = Oracle({"t": table})
        for keys in ["channel, bay", "ROLLUP (channel, bay)", "CUBE (bay, channel)"]:
            sql = f"SELECT channel, bay, grouping(channel, bay) AS level, {calls} FROM t GROUP BY {keys}"
            assert oracle.compute(sql).difference(final(cluster.api.run(sql))["rows"]) is None, keys


def test_a_small_node_keeps_columns_on_its_disk_through_a_restart_and_decodes_damaged_ones_again(
    firstlight, table, tmp_path
):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="512MiB") as cluster:
        cluster.add_table("t", table.path)
        oracle = Oracle({"t": table})
        wait_until(lambda: misses_of_all_queries(cluster, oracle) == 0, "every column is on the disk")
        cluster.down()
        cluster.up()
        files = list(cluster.nodes[0].dir.glob("cache/*/*"))
        stored = sum(-(-file.stat().st_size // 4096) * 4096 for file in files)
        wait_until(lambda: cluster.api.metrics()["firstlight_cache_bytes"] == stored, "the node has found its files")
        assert misses_of_all_queries(cluster, oracle) == 0

        for file in files:
            content = bytearray(file.read_bytes())
            content[len(content) // 2] ^= 1
            file.write_bytes(content)
        assert misses_of_all_queries(cluster, oracle) >= len(files) > 0
