"""Tables of each format, in folders of each shape; and what happens when their files are bad."""

import os
import re
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import data, endless
from support.events import answers, estimates, final
from support.promises import assert_promises_kept, blocks_in, weight
from support.tables import Table, Tables, read_text

SCHEMA = "id BIGINT, kind VARCHAR, kg DOUBLE, price DECIMAL(10, 2), seen TIMESTAMP, day DATE, fragile BOOLEAN"
SQL = """
    SELECT kind, count(*) AS n, sum(id) AS ids, sum(kg) AS kg, sum(price) AS price, max(seen) AS seen, min(day) AS day,
           count(*) FILTER (WHERE fragile) AS fragile
    FROM t GROUP BY kind"""
COUNT = "SELECT count(*) AS n, sum(id) AS ids FROM t"
ENCODERS = {"csv": data.as_csv, "jsonl": data.as_json_lines}


def parcels(first: int, end: int) -> pa.Table:
    return data.select(f"""
        SELECT i AS id, ['box', 'tube, long', 'say "hi"', 'Ölfaß', NULL][1 + i % 5] AS kind,
               CASE WHEN i % 11 > 0 THEN unit(i, 0) END AS kg, (100 * unit(i, 1))::DECIMAL(10, 2) AS price,
               TIMESTAMP '2026-03-01' + to_milliseconds(i * 1001) AS seen, DATE '2026-03-01' + (i // 100)::INT AS day,
               i % 3 = 0 AS fragile
        FROM range({first}, {end}) AS r(i)""")


def write_parcels(file: Path, first: int = 0, end: int = 1000) -> Path:
    """Writes the table in the format that the file's name implies."""
    if file.suffix == ".parquet":
        return data.write_parquet(file, parcels(first, end), block_rows=100).path
    return data.write_text(file, ENCODERS[file.name.split(".")[1]](parcels(first, end)))


def run_and_check(cluster, oracle, sql: str) -> list:
    events = cluster.api.run(sql, receipt=True, every="10ms")
    assert_promises_kept(events, sql, oracle)
    final(events)
    return events


@pytest.mark.parametrize("suffix", ["parquet", "csv", "csv.gz", "csv.zst", "jsonl", "jsonl.gz", "jsonl.zst"])
def test_each_format_at_any_depth(cluster, load_sampled, tmp_path, suffix):
    for index, folder in enumerate([".", "a", "a/b/c", "with space"]):
        write_parcels(tmp_path / folder / f"part{index}.{suffix}", index * 1000, (index + 1) * 1000)
    (tmp_path / "_SUCCESS").touch()
    (tmp_path / ".part0.crc").write_text("not data")
    oracle = load_sampled({"t": Table(tmp_path, None if suffix == "parquet" else SCHEMA)})
    assert sum(row["n"] for row in final(run_and_check(cluster, oracle, SQL))["rows"]) == 4000


@pytest.mark.parametrize("suffix", ENCODERS)
def test_the_columns_of_text_are_inferred(cluster, load_sampled, tmp_path, suffix):
    oracle = load_sampled({"t": Table(write_parcels(tmp_path / f"t.{suffix}"))})
    run_and_check(cluster, oracle, "SELECT kind, fragile, sum(id) AS ids, avg(kg) AS kg FROM t GROUP BY 1, 2")


def test_plain_and_compressed_files_mix(cluster, load_sampled, tmp_path):
    for index, suffix in enumerate(["csv", "csv.gz", "csv.zst"]):
        write_parcels(tmp_path / f"part{index}.{suffix}", index * 1000, (index + 1) * 1000)
    run_and_check(cluster, load_sampled({"t": Table(tmp_path, SCHEMA)}), SQL)


def test_one_huge_row_group_is_still_read_in_pieces(cluster, load_sampled, tmp_path):
    oracle = load_sampled(
        {"t": data.write_parquet(tmp_path / "t.parquet", parcels(0, 1_000_000), block_rows=1_000_000)}
    )
    assert estimates(run_and_check(cluster, oracle, SQL))


def write_notes(folder: Path) -> Tables:
    """Writes CSV that is nearly all quoted text resembling records, so that a split which ignores quotes goes wrong."""
    rows = data.select("""
        SELECT i AS id, repeat(i || ',"fake"' || chr(10) || i || ',fake' || chr(13) || chr(10), 1 + i % 40) AS note
        FROM range(100000) AS r(i)""")
    texts = {
        "unix.csv": data.as_csv(rows),
        "windows.csv": data.as_csv(rows, line_end="\r\n").removesuffix(b"\r\n"),
        "escaped.jsonl": data.as_json_lines(rows).removesuffix(b"\n"),
    }
    return {
        name: Table(data.write_text(folder / name, text), "id BIGINT, note VARCHAR") for name, text in texts.items()
    }


@pytest.mark.parametrize("name", ["unix.csv", "windows.csv", "escaped.jsonl"])
def test_a_big_text_file_is_split_between_records(cluster, load_sampled, made_once, name):
    oracle = load_sampled({"t": made_once("notes", write_notes)[name]})
    sql = "SELECT id % 3 AS k, count(*) AS n, count(DISTINCT id) AS ids, sum(length(note)) AS letters FROM t GROUP BY 1"
    events = run_and_check(cluster, oracle, sql)
    assert len(blocks_in(events[0]["plan"])) > 4
    assert sum(row["ids"] for row in final(events)["rows"]) == 100_000


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_hive_folders_are_columns_and_are_pruned(cluster, load, tmp_path, suffix):
    for index, (year, site) in enumerate([(2025, "north"), (2025, "south"), (2026, "north"), (2026, "far%20east")]):
        write_parcels(tmp_path / f"year={year}" / f"site={site}" / f"part.{suffix}", index * 1000, (index + 1) * 1000)
    oracle = load({"t": Table(tmp_path)})
    run_and_check(cluster, oracle, "SELECT year, site, count(*) AS n, sum(id + year) AS s FROM t GROUP BY year, site")
    plan = run_and_check(cluster, oracle, COUNT + " WHERE year > 2025 AND site = 'north'")[0]["plan"]
    assert {block["file"] for block in blocks_in(plan)} == {f"year=2026/site=north/part.{suffix}"}


@pytest.mark.parametrize(
    ("condition", "rows_read"),
    [
        ("id BETWEEN 250 AND 420", 300),
        ("id = 100 OR id > 998", 200),
        ("day = DATE '2026-03-04'", 100),
        ("seen < TIMESTAMP '2026-03-01 00:01:00'", 100),
        ("id IS NULL", 0),
        ("kg IS NULL", 1000),
        ("id % 500 = 0", 1000),
    ],
)
def test_only_the_blocks_that_may_match_are_read(cluster, load, tmp_path, condition, rows_read):
    oracle = load({"t": Table(write_parcels(tmp_path / "t.parquet"))})
    plan = run_and_check(cluster, oracle, f"{COUNT} WHERE {condition}")[0]["plan"]
    assert (weight(blocks_in(plan)), weight(plan["skipped"])) == (rows_read, 1000 - rows_read)


@pytest.mark.parametrize("suffix", ["parquet", "csv", "jsonl"])
def test_an_empty_table_gives_the_ordinary_result(cluster, tmp_path, suffix):
    file = write_parcels(tmp_path / f"t.{suffix}", 0, 0)
    cluster.add_sampled_tables({"t": Table(file, None if suffix == "parquet" else SCHEMA)})
    assert final(cluster.sql(COUNT, receipt=True))["rows"] == [{"n": 0, "ids": None}]
    assert final(cluster.sql(SQL))["rows"] == []


def two_files(folder: Path, suffix: str) -> tuple[Table, Path]:
    """A table, and the file in it that is to be harmed."""
    write_parcels(folder / f"good.{suffix}")
    return Table(folder, None if suffix == "parquet" else SCHEMA), write_parcels(folder / f"victim.{suffix}")


def error_of_adding_or_reading(cluster, table: Table) -> str:
    """The error from adding the table or else from reading it. Either is fine, if it names the damaged place."""
    added = cluster.firstlight.attempt(
        "table", "add", "t", table.path, schema=table.schema, sample="off", cluster=cluster.urls
    )
    return added.stderr if added.returncode else cluster.fail("sql", SQL)


def overwrite(file: Path, start: int, garbage: bytes) -> None:
    with file.open("r+b") as opened:
        opened.seek(start)
        opened.write(garbage)


@pytest.mark.parametrize("suffix", ["parquet", "csv.gz", "jsonl.zst"])
@pytest.mark.parametrize("damage", ["cut short", "overwritten"])
def test_a_corrupt_file_is_named(cluster, tmp_path, suffix, damage):
    table, victim = two_files(tmp_path, suffix)
    whole = victim.read_bytes()
    if damage == "cut short":
        victim.write_bytes(whole[: len(whole) // 2])
    else:
        overwrite(victim, len(whole) // 4, b"\xff" * (len(whole) // 4))
    assert victim.name in error_of_adding_or_reading(cluster, table)


def test_only_the_columns_needed_are_read(cluster, tmp_path):
    file = write_parcels(tmp_path / "t.parquet")
    damaged = pq.read_metadata(file).row_group(3).column(parcels(0, 0).column_names.index("kg"))
    overwrite(file, damaged.dictionary_page_offset, b"\xff" * damaged.total_compressed_size)
    cluster.add_tables({"t": Table(file)})
    assert final(cluster.sql(COUNT))["rows"] == [{"n": 1000, "ids": 499_500}]
    assert file.name in cluster.fail("sql", "SELECT sum(kg) FROM t")


BAD_RECORDS = [
    ("csv", b"7,box"),
    ("csv", b"seven,box,1.5,1.50,2026-03-01 00:00:00,2026-03-01,true"),
    ("csv.gz", b"7,box,1.5,1.50,yesterday,2026-03-01,true"),
    ("jsonl", b'{"id": 7, "kind": '),
    ("jsonl", b'{"id": "seven"}'),
]


def insert_lines(file: Path, record: bytes, line_numbers: list[int]) -> None:
    lines = read_text(file).splitlines(keepends=True)
    for number in line_numbers:
        lines.insert(number - 1, record + b"\n")
    data.write_text(file, b"".join(lines))


@pytest.mark.parametrize(("suffix", "record"), BAD_RECORDS)
def test_a_bad_record_is_named_by_file_and_line(cluster, tmp_path, suffix, record):
    table, victim = two_files(tmp_path, suffix)
    insert_lines(victim, record, [617])
    error = error_of_adding_or_reading(cluster, table)
    assert victim.name in error
    assert re.search(r"(line |:)617\b", error), error


@pytest.mark.parametrize(("suffix", "record"), BAD_RECORDS)
def test_bad_records_can_be_skipped_and_are_counted_in_every_answer(cluster, tmp_path, suffix, record):
    first = write_parcels(tmp_path / f"part0.{suffix}")
    insert_lines(first, record, [2, 617, 618])
    for copy in range(1, 100):
        (tmp_path / f"part{copy}.{suffix}").write_bytes(first.read_bytes())
    cluster.add_tables({"t": Table(tmp_path, SCHEMA, skip_bad_records=True)})
    events = cluster.sql(COUNT, receipt=True, every="10ms")
    assert final(events)["rows"] == [{"n": 100_000, "ids": 100 * 499_500}]
    for answer in answers(events):
        [read] = answer.get("receipt", answer)["rows"]
        assert answer["skipped_records"] == 3 * read["n"] / 1000


def test_a_line_is_found_deep_in_a_split_file(cluster, made_once, tmp_path):
    notes = made_once("notes", write_notes)["unix.csv"]
    text = notes.path.read_bytes()
    file = data.write_text(tmp_path / "t.csv", text + b"last,straw\n")
    cluster.add_tables({"t": replace(notes, path=file)})
    line = text.count(b"\n") + 1
    assert re.search(rf"(line |:){line}\b", cluster.fail("sql", COUNT))


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("change", ["removed", "rewritten", "touched in place"])
def test_a_missing_or_changed_file_is_noticed_even_if_it_was_read_before(cluster, tmp_path, suffix, change):
    table, victim = two_files(tmp_path, suffix)
    os.utime(victim, (0, 0))
    cluster.add_sampled_tables({"t": table})
    final(before := cluster.sql(SQL))
    if change == "removed":
        victim.unlink()
    elif change == "rewritten":
        write_parcels(victim, 0, 900)
    else:
        overwrite(victim, 100, b"9")
    done = cluster.firstlight.attempt("sql", SQL, format="csv", cluster=cluster.urls)
    if change == "removed" or (change == "touched in place" and done.returncode):
        assert done.returncode
        assert victim.name in done.stderr
    else:
        cluster.add_tables({"afresh": table})
        assert cluster.api.json("GET", "/v1/tables/t")["source"]["version"] != before[0]["as_of"]["t"]["version"]
        afresh = cluster.run("sql", SQL.replace("FROM t", "FROM afresh"), format="csv")
        assert sorted(done.stdout.splitlines()) == sorted(afresh.splitlines())


@pytest.mark.parametrize("sql", [f"{COUNT} WHERE id >= 1000", f"{COUNT} WHERE id >= 5000"])
@pytest.mark.parametrize("change", ["removed", "rewritten"])
def test_a_changed_file_is_noticed_even_if_its_old_statistics_rule_it_out(cluster, tmp_path, sql, change):
    skipped = write_parcels(tmp_path / "a.parquet", 0, 1000)
    write_parcels(tmp_path / "b.parquet", 1000, 2000)
    cluster.add_sampled_tables({"t": Table(tmp_path)})
    final(cluster.sql(sql))
    write_parcels(skipped if change == "rewritten" else skipped.rename(tmp_path / "c.parquet"), 5000, 6000)
    ids = [*range(1000, 2000 if sql.endswith("1000") else 0), *range(5000, 6000)]
    assert final(cluster.sql(sql))["rows"] == [{"n": len(ids), "ids": sum(ids)}]


def test_an_overwrite_that_keeps_size_and_time_never_mixes_old_and_new_columns(cluster, tmp_path):
    def write(value: int) -> int:
        column = pa.array([value] * 1000)
        pq.write_table(pa.table({"a": column, "b": column}), file, compression="none")
        os.utime(file, (1, 1))
        return file.stat().st_size

    file, both = tmp_path / "t.parquet", "SELECT sum(a)::BIGINT AS a, sum(b)::BIGINT AS b, max(a) AS top FROM t"
    size = write(1)
    cluster.add_sampled_tables({"t": Table(tmp_path)})
    # Nodes keep a decoded column once they have read it twice.
    for node in cluster.nodes * 3:
        final(node.api.run("SELECT sum(a) FROM t"))
    assert write(2) == size
    assert final(cluster.sql(both))["rows"] == [{"a": 2000, "b": 2000, "top": 2}]
    cluster.add_sampled_tables({"t": Table(tmp_path)})
    for node in cluster.nodes:
        assert final(node.api.run(f"{both} WHERE a > 1"))["rows"] == [{"a": 2000, "b": 2000, "top": 2}]


def test_a_new_file_counts_even_if_it_is_a_copy_of_another(cluster, tmp_path):
    write_parcels(tmp_path / "old.parquet")
    cluster.add_sampled_tables({"t": Table(tmp_path)})
    write_parcels(tmp_path / "new.parquet")
    assert final(cluster.sql(COUNT))["rows"][0]["n"] == 2000
    cluster.run("table", "wait", "t")
    for node in cluster.nodes:
        assert final(node.api.run(COUNT))["rows"][0]["n"] == 2000


def test_a_running_job_keeps_the_version_that_it_started_on(cluster, load, endless_tables, tmp_path):
    oracle = load(endless_tables)
    job = cluster.api.submit(endless.SQL, receipt=True, every="20ms")
    watching = cluster.api.watch(job)
    events = [next(watching)]
    other = data.select("SELECT 1::BIGINT AS id, 'sea' AS lane, 1.0::DOUBLE AS kg")
    cluster.add_tables({"endless": data.write_parquet(tmp_path / "other.parquet", other, block_rows=1)})
    since = endless.next_estimate(cluster.api.watch(job))
    while events[-1].get("seq", 0) < since["seq"] + 3:
        events.append(endless.next_estimate(watching))
    cluster.api.cancel(job)
    assert_promises_kept([*events, *watching], endless.QUICK_SQL, oracle, recomputed_at_least=2)


def test_a_page_that_fails_its_checksum_is_named(cluster, tmp_path):
    file, rows = tmp_path / "rotten.parquet", pa.table({"id": range(1000)})
    pq.write_table(rows, file, compression="none", use_dictionary=False, write_page_checksum=True)
    content = bytearray(file.read_bytes())
    content[4000] ^= 1
    file.write_bytes(content)
    cluster.add_tables({"t": Table(file)})
    assert "rotten.parquet is corrupt" in cluster.fail("sql", COUNT)


def test_a_path_with_no_table_is_refused(cluster, tmp_path):
    assert "nowhere" in cluster.fail("table", "add", "t", tmp_path / "nowhere")
