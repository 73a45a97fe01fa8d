"""Runs `slt/*.slt`, which are in the sqllogictest format, through a real cluster.

`statement ok` is run by DuckDB, and each table that it makes is added to the cluster, in blocks of two rows.
A `query` must give the rows below its `----`, in order unless it is marked `rowsort`. So must DuckDB, unless it is
marked `skipif duckdb`. A `query error` must fail with a message that matches.
"""

import json
import re
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

from sql.fuzz.judge import ValueOracle
from sql.fuzz.trial import events_of
from support.cluster import Cluster
from support.tables import Table, Tables

FILES = sorted(Path(__file__).with_name("slt").glob("*.slt"))


def records(file: Path) -> Iterator[tuple[bool, str, str, list[str]]]:
    """For each record: whether DuckDB must agree, the command, its SQL, and the rows expected."""
    for record in re.sub(r"(?m)^#.*\n", "", file.read_text()).strip().split("\n\n"):
        text = record.strip().removeprefix("skipif duckdb\n")
        command, _, rest = text.partition("\n")
        sql, _, rows = rest.partition("\n----")
        yield text == record.strip(), command, sql, rows.strip().splitlines()


def make_tables(cluster: Cluster, sql: str, folder: Path) -> Tables:
    maker, tables = duckdb.connect(), {}
    maker.execute(f"SET TimeZone = 'UTC'; {sql}")
    for (name,) in maker.sql("SHOW TABLES").fetchall():
        tables[name] = Table(folder / f"{name}.parquet")
        pq.write_table(maker.table(name).to_arrow_table(), tables[name].path, row_group_size=2)
    cluster.add_sampled_tables(tables)
    return tables


def spell(row: dict) -> str:
    words = (value if isinstance(value, str) else json.dumps(value).replace("null", "NULL") for value in row.values())
    return " ".join(word or "(empty)" for word in words)


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
@pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])
def test_each_sqllogictest_record_passes(file, small_rows, cluster_on, tmp_path):
    cluster, tables, problems = cluster_on("embedded"), {}, []
    for is_shared, command, sql, expected in records(file):
        if command == "statement ok":
            tables |= make_tables(cluster, sql, tmp_path)
            continue
        ending = events_of(cluster, sql, small_rows=small_rows)[-1]
        got = [ending["message"]] if ending["type"] == "error" else [spell(row) for row in ending["rows"]]
        if command.startswith("query error "):
            if ending["type"] != "error" or not re.search(command.removeprefix("query error "), got[0]):
                problems.append(f"{sql}\ngave {got}, and not the {command}")
        elif (sorted(got) if command.endswith("rowsort") else got) != expected:
            problems.append(f"{sql}\ngave {got}, and not {expected}")
        elif is_shared and (difference := ValueOracle(tables).run(sql).difference(ending["rows"])):
            problems.append(f"{sql}\nis unlike DuckDB: {difference}")
    assert not problems, "\n\n".join(problems)
