"""A program over a table starts with the table's kept sample, and sees each record once, just as the table has it."""

import json

import pytest

import functions
from firstlight import Job, program
from sql.test_samples import COLUMNS, uses_sample
from sql.test_tables import SCHEMA, write_parcels
from support import data
from support.cluster import Cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.promises import assert_promises_kept
from support.tables import Table


def run(cluster: Cluster, job: Job, input, **options) -> list[Event]:
    body = program.submission(job, input, files=(), python=None, timeout="2m") | {"receipt": True} | options
    return list(cluster.api.watch(cluster.api.json("POST", "/v1/jobs", body)["job"]))


def of_every_type(folder) -> Table:
    # Python has no value for nanoseconds.
    columns = ", ".join(
        f"CASE WHEN i % 13 > 0 THEN {it} END AS {name}" for name, it in COLUMNS.items() if name != "nanos"
    )
    return data.write_parquet_folder(folder, data.select(f"SELECT i, {columns} FROM range(3000) AS r(i)"), 100)


def of_text(suffix: str):
    def write(folder) -> Table:
        for part in range(5):
            write_parcels(folder / f"zone={part}" / f"part.{suffix}", part * 500, (part + 1) * 500)
        return Table(folder, SCHEMA)

    return write


def with_bad_records(folder) -> Table:
    lines = ["id,note", *(f'{"?" if i % 10 == 3 else i},"a, ""b""\n{i}"' for i in range(3000))]
    return Table(data.write_text(folder / "t.csv", "\n".join(lines).encode()), "id BIGINT, note VARCHAR", True)


@pytest.mark.parametrize(
    "write",
    [of_every_type, of_text("csv"), of_text("jsonl.zst"), with_bad_records],
    ids=["types", "csv", "json", "bad"],
)
def test_a_mapper_gets_the_same_records_from_the_same_files(programs_cluster, tmp_path, write):
    programs_cluster.add_sampled_table("t", write(tmp_path), "1/3")
    job = Job(functions.record_and_file, functions.listed)
    sampled, plain = (run(programs_cluster, job, program.Table("t"), blocking=it) for it in (False, True))
    assert uses_sample(sampled)
    assert not uses_sample(plain)
    assert final(sampled)["row_count"] >= 2500
    for field in ("rows", "skipped_records"):
        assert final(sampled).get(field) == final(plain).get(field)


def test_early_answers_on_a_sorted_table_are_a_fair_share_of_each_key(programs_cluster, tmp_path):
    """There are as many lanes as blocks, so no sample of blocks has them all."""
    rows = data.select("SELECT i // 4000 AS lane FROM range(240000) AS r(i)")
    table = data.write_parquet(tmp_path / "t.parquet", rows, block_rows=4000)
    programs_cluster.add_sampled_table("t", table, "1/8")
    job = Job(functions.slow_count_by_lane, functions.total)
    events = run(programs_cluster, job, program.Table("t"), every="10ms", maps=1)
    sql = "SELECT lane::VARCHAR AS key, count(*)::VARCHAR AS value FROM t GROUP BY 1"
    assert_promises_kept(events, sql, Oracle({"t": table}), recomputed_at_least=1)
    assert all(estimate["basis"] == "rows" for estimate in estimates(events))
    whole = next(estimate for estimate in estimates(events) if estimate["unseen"] < 1)
    assert whole["coverage"] < 0.9
    assert whole["unseen"] == pytest.approx(3 / 30_000, rel=0.05)
    assert whole["row_count"] == 60
    assert min(json.loads(row["value"]) for row in whole["rows"]) > 0.8 * 4000 / 8


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_extreme_rows_do_not_come_first_where_they_would_be_scaled_up(programs_cluster, tmp_path, suffix):
    rows = data.select("SELECT floor(pow(unit(i, 0), -1 / 1.1))::BIGINT AS value FROM range(240000) AS r(i)")
    if suffix == "parquet":
        table = data.write_parquet_folder(tmp_path, rows, block_rows=8000)
    else:
        for start in range(0, len(rows), 8000):
            data.write_text(tmp_path / f"{start:06}.csv", data.as_csv(rows.slice(start, 8000)))
        table = Table(tmp_path, "value BIGINT")
    programs_cluster.add_sampled_table("t", table, "1/8")
    # A query reads the extreme rows apart, and must not be given the program's mask of a block, nor the reverse.
    oracle, total = Oracle({"t": table}), "SELECT sum(value) AS total FROM t"
    query = programs_cluster.api.run(total, receipt=True)
    events = run(programs_cluster, Job(functions.slow_total_value, functions.total), program.Table("t"), every="10ms")
    assert set(events[0]["plan"]["sample"]) < set(query[0]["plan"]["sample"])
    assert_promises_kept(events, "SELECT '0' AS key, sum(value)::VARCHAR AS value FROM t", oracle)
    assert_promises_kept(programs_cluster.api.run(total), total, oracle)


def test_a_sample_of_keys_is_not_used_since_it_is_no_fair_share_of_each_key(programs_cluster, tmp_path):
    table = data.write_parquet(tmp_path / "t.parquet", data.select("SELECT i // 5 AS lane FROM range(5000) r(i)"), 500)
    programs_cluster.add_table("t", table.path, sample="1/4", sample_by="lane")
    programs_cluster.run("table", "wait", "t")
    assert uses_sample(programs_cluster.api.run("SELECT sum(lane) AS total FROM t", receipt=True))
    assert not uses_sample(run(programs_cluster, Job(functions.record_and_file, functions.listed), program.Table("t")))


def test_a_path_is_read_as_lines_even_if_it_is_a_sampled_table_s(programs_cluster, tmp_path):
    """A sample holds parsed records. It has no header, and none of the lines that could not be parsed."""
    table = with_bad_records(tmp_path)
    programs_cluster.add_sampled_table("t", table, "1/3")
    events = run(programs_cluster, Job(functions.words, functions.total), table.path)
    assert not uses_sample(events)
    assert sum(int(row["value"]) for row in final(events)["rows"]) == len(table.path.read_text().split())
