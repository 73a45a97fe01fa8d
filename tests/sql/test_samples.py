"""With a kept sample, every record still counts once: exact answers and receipts are held against the oracle's."""

from itertools import cycle
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from sql.test_tables import SCHEMA, SQL, parcels, write_parcels
from support import data
from support.cluster import Cluster
from support.events import Event, answers, estimates, final
from support.oracle import Oracle
from support.pause_points import paced
from support.promises import assert_promises_kept, blocks_in
from support.tables import Table, Tables

ROWS = 600_000
DRAG = paced("id")


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    """The metadata store has no part in reading a sample, so one is enough."""
    return cluster_on("embedded")


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        kinds = data.select("FROM (VALUES ('box', 1, 'a'), ('Ölfaß', 2, 'a'), ('none', 3, 'b')) v(name, code, class)")
        labels = data.select("FROM (VALUES ('box', 'x'), ('box', 'y'), ('Ölfaß', 'x')) v(name, label)")
        return {
            "t": data.write_parquet_folder(folder / "t", parcels(0, ROWS), block_rows=3000),
            "kinds": data.write_parquet(folder / "kinds.parquet", kinds, 10),
            "labels": data.write_parquet(folder / "labels.parquet", labels, 10),
        }

    return made_once("sampled parcels", write)


@pytest.fixture
def oracle(cluster, tables) -> Oracle:
    """The cluster has the tables, and `t` has a sample of two levels."""
    cluster.add_tables({name: tables[name] for name in ("kinds", "labels")})
    cluster.add_sampled_table("t", tables["t"], "1/2")
    return Oracle(tables, threads=2)


def run_and_check(cluster: Cluster, oracle: Oracle, sql: str, **options) -> list[Event]:
    events = cluster.api.run(sql, receipt=True, every="10ms", **options)
    assert_promises_kept(events, sql, oracle)
    final(events)
    return events


def uses_sample(events: list[Event]) -> bool:
    return bool(events[0]["plan"].get("sample"))


def sample_and_check(cluster: Cluster, table: Table, sql: str, share: str = "1/4", seed: int = 1) -> list[Event]:
    cluster.add_sampled_table("t", table, share, seed)
    return run_and_check(cluster, Oracle({"t": table}, threads=2), sql)


WITH_THE_SAMPLE = [
    SQL,
    "SELECT count(*) AS n FROM t",
    "SELECT count(kg) AS weighed, avg(kg) AS kg, var_samp(kg) AS spread FROM t WHERE kind IS NULL",
    "SELECT count(*) AS n, sum(id) AS ids FROM t WHERE kg IS NULL AND fragile",
    "SELECT count(*) AS n, sum(kg) AS kg FROM t WHERE id % 7 = 9",
    "SELECT kind, count(*) AS n, count(DISTINCT day) AS days, median(id) AS middle FROM t GROUP BY kind",
    "SELECT class, count(*) AS n, sum(code * id) AS ids FROM t JOIN kinds ON kind = name GROUP BY class",
    "SELECT class, count(*) AS n, sum(id) AS ids FROM t LEFT JOIN kinds ON kind = name GROUP BY class",
    "SELECT label, count(*) AS n, sum(id) AS ids FROM t JOIN labels ON kind = name GROUP BY label",
    "SELECT count(*) AS n, sum(id) AS ids FROM t WHERE kind IN (SELECT name FROM labels)",
    "SELECT id % 1009 AS k, count(*) AS n, sum(id) AS ids FROM t GROUP BY k ORDER BY ids DESC, k LIMIT 7",
    "SELECT day, count(*) AS n, sum(id) AS ids FROM t GROUP BY day HAVING sum(id) % 97 = 0",
]


def test_aggregates_start_with_the_sample_and_count_each_record_once(cluster, oracle):
    for sql, reducers in zip(WITH_THE_SAMPLE, cycle([1, 3])):
        assert uses_sample(run_and_check(cluster, oracle, sql, reducers=reducers)), sql


def test_a_filter_skips_blocks_of_the_sample_as_well_as_of_the_table(cluster, oracle):
    sql = "SELECT kind, count(*) AS n, sum(id) AS ids FROM t WHERE id BETWEEN 100001 AND 350000 GROUP BY kind"
    plan = run_and_check(cluster, oracle, sql)[0]["plan"]
    for blocks in (plan["skipped"], blocks_in(plan)):
        assert {"sample" in block for block in blocks} == {True, False}
    for where in ("id = 300000", "id < 0", "id < 10 OR id > 599990", "day = DATE '2026-03-09'"):
        run_and_check(cluster, oracle, f"SELECT count(*) AS n, sum(id) AS ids FROM t WHERE {where}")


def test_coverage_leaves_out_the_sampled_rows_of_skipped_blocks(cluster, oracle):
    # The blocks of the sample that hold this stretch reach far beyond it.
    events = run_and_check(cluster, oracle, f"SELECT count(*) AS n FROM t WHERE id >= 9000 AND id < 69000 AND {DRAG}")
    first = estimates(events)[0]
    assert uses_sample(events)
    assert first["coverage"] == pytest.approx(first["receipt"]["rows"][0]["n"] / 60_000, rel=0.06)


@pytest.mark.parametrize(
    ("sql", "options"),
    [
        (SQL, {"blocking": True}),
        ("SELECT id, kg FROM t WHERE id % 1000 = 1", {}),
        ("SELECT id, kg FROM t ORDER BY kg DESC NULLS LAST, id LIMIT 5", {}),
        ("SELECT avg(n) AS mean FROM (SELECT day, count(*) AS n FROM t GROUP BY day)", {}),
        ("SELECT a.id, b.kg FROM t a JOIN t b ON a.id = 1000 * b.id", {"small_rows": 1000}),
    ],
    ids=["blocking", "rows", "top rows", "two aggregates", "rows in stages"],
)
def test_jobs_that_cannot_use_the_sample_ignore_it(cluster, oracle, sql, options):
    events = run_and_check(cluster, oracle, sql, **options)
    assert not uses_sample(events)
    assert all(estimate["basis"] == "blocks" and "unseen" not in estimate for estimate in estimates(events))


def test_a_small_table_of_a_join_is_read_whole_whether_or_not_it_has_a_sample(cluster, oracle, tables):
    cluster.add_sampled_table("kinds", tables["kinds"], "1/2")
    run_and_check(cluster, oracle, "SELECT code, count(*) AS n FROM t JOIN kinds ON kind = name GROUP BY code")
    run_and_check(cluster, oracle, "SELECT count(*) AS n FROM t WHERE kg > (SELECT avg(kg) FROM t)")


def test_an_estimate_says_that_it_rests_on_rows_and_what_it_may_lack(cluster, oracle):
    sql = f"SELECT kind, count(*) AS n FROM t WHERE fragile AND {DRAG} GROUP BY kind"
    events = run_and_check(cluster, oracle, sql)
    assert estimates(events)
    assert all(estimate["basis"] == "rows" for estimate in estimates(events))
    assert not {"basis", "unseen"} & final(events).keys()
    unseen = [estimate["unseen"] for estimate in estimates(events)]
    assert unseen == sorted(unseen, reverse=True)
    # By the rule of three, with a third of the rows qualifying and at most half of those sampled.
    assert 0.97 * 3 / (ROWS / 3 / 2) < unseen[-1] < 1.03 * 3 / (ROWS / 3 / 4)


def test_until_error_does_not_stop_while_a_group_is_likely_to_be_missing(cluster, tables):
    """The common groups are within 20% after a few hundred rows, when one with 0.2% of the rows is still unseen."""
    sql = f"SELECT CASE WHEN id % 500 = 0 THEN 2 ELSE id % 2 END AS k, count(*) AS n FROM t WHERE {DRAG} GROUP BY k"
    for seed in range(5):
        cluster.add_sampled_table("t", tables["t"], "1/2048", seed)
        assert answers(cluster.api.run(sql, every="10ms", until_error="20%"))[-1]["row_count"] == 3


COLUMNS = {
    "i8": "(i % 200 - 100)::TINYINT",
    "i16": "(i % 90)::SMALLINT",
    "u32": "(4000000000 + i % 90)::UINTEGER",
    "u64": "(18000000000000000000 + i % 90)::UBIGINT",
    "f32": "(i % 90 / 4)::FLOAT",
    "f64": "['NaN', 'inf', '-inf', '-0.0', '1e308', '5e-324'][1 + i % 6]::DOUBLE",
    "narrow": "(i % 90 / 100)::DECIMAL(4, 2)",
    "wide": "(i % 90)::DECIMAL(38, 10) + 1000000000000000000000",
    "flag": "i % 3 = 0",
    "note": "repeat('é', i % 90)",
    "bytes": "repeat('b', i % 90)::BLOB",
    "day": "DATE '1960-01-01' + (i % 90)::INT",
    "clock": "TIME '12:00:00' + to_microseconds(i % 90)",
    "moment": "TIMESTAMP '1969-12-31 23:59:59.99995' + to_microseconds(i % 90)",
    "seconds": "(TIMESTAMP '2026-01-01' + to_seconds(i % 90))::TIMESTAMP_S",
    "nanos": "(TIMESTAMP '2026-01-01' + to_seconds(i % 90))::TIMESTAMP_NS",
    "zoned": "TIMESTAMPTZ '2026-01-01 00:00:00+00' + to_seconds(i % 90)",
    "items": "[i % 9, NULL, i % 10]",
}


def test_a_column_of_any_type_has_the_same_values_in_the_sample(cluster, tmp_path):
    """A copy that differed from its original would form a group of its own."""
    columns = ", ".join(f"CASE WHEN i % 13 > 0 THEN {value} END AS {name}" for name, value in COLUMNS.items())
    rows = data.select(f"SELECT i, {columns} FROM range(20000) AS r(i)")
    rows = rows.append_column("coded", rows["note"].dictionary_encode()).append_column("void", pa.nulls(len(rows)))
    table = data.write_parquet_folder(tmp_path, rows, block_rows=1000)
    cluster.add_tables({"plain": table})
    cluster.add_sampled_table("t", table, "1/4")
    for name in rows.column_names[1:]:
        sql = f"SELECT {name} AS k, count(*) AS n, sum(i) AS ids FROM {{}} GROUP BY k ORDER BY ids, n"
        sampled, plain = (cluster.api.run(sql.format(it), receipt=True) for it in ("t", "plain"))
        assert uses_sample(sampled), name
        assert final(sampled)["rows"] == final(plain)["rows"], name


@pytest.mark.parametrize("rows", [0, 1, 2, 9])
def test_a_tiny_table_whose_sample_may_hold_none_of_it_or_all(cluster, tmp_path, rows):
    table = Table(write_parcels(tmp_path / "t.parquet", 0, rows))
    for seed in range(4):
        sample_and_check(cluster, table, "SELECT count(*) AS n, sum(id) AS ids FROM t", "1/2", seed)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_files_of_one_row_or_of_none(cluster, tmp_path, suffix):
    for row in range(15):
        write_parcels(tmp_path / f"{row}.{suffix}", row, row + (row % 7 > 0))
    table, sql = Table(tmp_path, SCHEMA if suffix == "csv" else None), "SELECT count(*) AS n, sum(id) AS ids FROM t"
    cluster.add_sampled_table("t", table, "1/2")
    events = cluster.api.run(sql, receipt=suffix == "parquet")
    assert_promises_kept(events, sql, Oracle({"t": table}))


@pytest.mark.parametrize("suffix", ["csv", "csv.gz", "jsonl", "jsonl.zst"])
def test_text(cluster, tmp_path, suffix):
    for index, folder in enumerate([".", "a", "a/b", "with space"]):
        write_parcels(tmp_path / folder / f"part.{suffix}", index * 3000, (index + 1) * 3000)
    assert uses_sample(sample_and_check(cluster, Table(tmp_path, SCHEMA), SQL))


def test_text_of_many_blocks_with_line_breaks_in_its_values(cluster, tmp_path):
    rows = data.select("SELECT i AS id, repeat('a, \"b\"' || chr(10), i % 40) || '.' AS note FROM range(100000) r(i)")
    table = Table(data.write_text(tmp_path / "t.csv", data.as_csv(rows)), "id BIGINT, note VARCHAR")
    events = sample_and_check(cluster, table, "SELECT note, count(*) AS n, sum(id) AS ids FROM t GROUP BY note")
    assert uses_sample(events)
    assert sum("file" in block for block in blocks_in(events[0]["plan"])) > 1


def test_bad_records_are_skipped_and_counted_once(cluster, tmp_path):
    lines = ["id,kg", *(f"{i},{'heavy' if i % 10 == 3 else i}" for i in range(20_000))]
    file = data.write_text(tmp_path / "t.csv", "\n".join(lines).encode())
    cluster.add_sampled_table("t", Table(file, "id BIGINT, kg BIGINT", skip_bad_records=True), "1/4")
    # The bad values are in a column that the query does not read.
    events = cluster.api.run("SELECT count(*) AS n, sum(id)::BIGINT AS ids FROM t", receipt=True)
    assert uses_sample(events)
    assert final(events)["rows"] == [{"n": 18_000, "ids": sum(i for i in range(20_000) if i % 10 != 3)}]
    assert final(events)["skipped_records"] == 2000


def test_columns_from_the_names_of_folders(cluster, tmp_path):
    for part in range(6):
        write_parcels(
            tmp_path / f"zone={'ab'[part % 2]}" / f"week={part}" / "0.parquet", part * 2000, (part + 1) * 2000
        )
    sql = "SELECT zone, count(*) AS n, sum(id * week) AS ids FROM t WHERE week > 0 GROUP BY zone"
    assert uses_sample(sample_and_check(cluster, Table(tmp_path), sql))


def test_rows_of_skipped_blocks_cannot_fail_a_query(cluster, tmp_path):
    """One block of the sample mixes rows of the blocks that a filter needs with rows of those that it skips."""
    rows = data.select("SELECT i AS id, CASE WHEN i < 5000 THEN 'n/a' ELSE '7' END AS code FROM range(30000) AS r(i)")
    table = data.write_parquet(tmp_path / "t.parquet", rows, block_rows=1000)
    cluster.add_sampled_table("t", table, "1/4")
    for where in ("id >= 5000 AND code::INT > 0", "code::INT > 0 AND id >= 5000"):
        events = cluster.api.run(f"SELECT count(*) AS n FROM t WHERE {where}", receipt=True)
        assert uses_sample(events)
        assert final(events)["rows"] == [{"n": 25_000}]


def test_a_table_with_a_column_named_as_the_samples_own_can_still_be_queried(cluster, tmp_path):
    pq.write_table(pa.table({"_row": range(5000)}), tmp_path / "t.parquet")
    cluster.add_table("t", tmp_path / "t.parquet", sample=None)
    cluster.firstlight.attempt("table", "wait", "t", cluster=cluster.urls)
    run_and_check(cluster, Oracle({"t": Table(tmp_path / "t.parquet")}), "SELECT count(*) AS n, sum(_row) AS s FROM t")


def test_a_table_that_is_added_again_with_other_files_does_not_keep_its_old_sample(cluster, tmp_path):
    for first in (0, 5000):
        assert uses_sample(
            sample_and_check(cluster, Table(write_parcels(tmp_path / "0.parquet", first, 9000).parent), SQL)
        )
    write_parcels(tmp_path / "1.parquet", 9000, 12_000)
    assert uses_sample(sample_and_check(cluster, Table(tmp_path), SQL))


@pytest.mark.parametrize("nested", ["", ", [i, NULL] AS list"], ids=["flat", "nested"])
def test_rows_of_small_and_large_blocks_are_copied_exactly(cluster, tmp_path, nested):
    """A few rows travel to their reducer in another format than many do."""
    rows = data.select(f"""
        SELECT i AS id, ['-0.0', 'nan', NULL, '-inf', '1e-320'][1 + i % 5]::DOUBLE AS odd, i % 3 = 0 AS flag,
            ['', NULL, 'Ölfaß' || chr(0), repeat('x', 70)][1 + i % 4] AS word, (i / 7)::DECIMAL(20, 3) AS price,
            DATE '1969-12-01' + i::INT AS day, make_timestamp(i * 1001) AS moment, i::VARCHAR::BLOB AS bytes {nested}
        FROM range(3000) AS r(i)""")
    for part, block_rows in enumerate([7, 1000, 60]):
        data.write_parquet(tmp_path / f"{part}.parquet", rows.slice(1000 * part, 1000), block_rows)
    events = sample_and_check(cluster, Table(tmp_path), "SELECT count(*) AS n, sum(id) AS ids FROM t", "1/2")
    copies = [row for file in events[0]["plan"]["sample"] for row in pq.read_table(file).to_pylist()]
    originals = rows.to_pylist()
    assert len(copies) > 1300
    for copy in copies:
        original = originals[copy["id"]]
        assert (copy["_file"], copy["_row"]) == (f"{copy['id'] // 1000}.parquet", copy["id"] % 1000)
        copy["moment"] = copy["moment"].replace(tzinfo=None)
        assert repr([copy[name] for name in original]) == repr([*original.values()])
