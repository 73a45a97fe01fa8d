"""Small tables, and a check of a query's exact answer over them against DuckDB's, with its optimiser off."""

import json
import math
from collections import Counter
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg
import pyarrow.parquet as pq
import pytest

from support.api import RefusedError

TABLES = {
    "t": """SELECT id::BIGINT id, k::INT k, x::INT x, s, dt::DATE dt, ts::TIMESTAMP ts FROM (VALUES
        (1, 1,    10,   'a_b', '2024-02-29', '2024-02-29 23:59:59'),
        (2, 1,    20,   'axb', '2024-01-31', '2024-01-31 00:00:00'),
        (3, 2,    NULL, 'A',   '1999-12-31', '1999-12-31 23:59:59'),
        (4, 2,    -5,   '',    NULL,         NULL),
        (5, NULL, 7,    NULL,  '2025-12-31', '2025-12-31 12:00:00'),
        (6, 3,    7,    '10',  '2023-06-01', '2023-06-01 00:00:00'),
        (7, 3,    0,    '9',   '2024-03-31', '2024-03-31 01:30:00'),
        (8, NULL, NULL, 'z',   '2020-01-01', '2020-01-01 00:00:01')) v(id, k, x, s, dt, ts)""",
    "u": """SELECT id::BIGINT id, k::INT k, y::INT y FROM (VALUES
        (1, 1, 100), (2, 1, NULL), (3, 2, 5), (4, 4, 7), (5, NULL, 20), (6, 4, 7)) v(id, k, y)""",
    # Six depots, each with its own share of late scans. No two rows tie on `arrived - due`.
    "scans": """SELECT i id, 'depot' || i % 6 depot, (i * 7919 % 600)::BIGINT + 1000 * i arrived, 1000 * i due,
        (i // 6 % 10 <= i % 6)::BIGINT late FROM range(600) r(i)""",
    "signs": "SELECT i::INT i FROM (VALUES (-170), (0), (0), (170), (5), (6)) v(i)",
    "zeros": "SELECT id::BIGINT id, f::DOUBLE f FROM (VALUES (1, '-0.0'), (2, '0.0'), (3, '1')) v(id, f)",
}
ROWS_IN_A_BLOCK = {"scans": 50, "signs": 4}


class Judge:
    """A cluster, and a DuckDB that holds the same tables."""

    def __init__(self, cluster, folder: Path):
        self.cluster, self.duck = cluster, duckdb.connect()
        self.duck.execute("SET TimeZone = 'UTC'; PRAGMA disable_optimizer")
        for name, sql in TABLES.items():
            self.duck.execute(f"CREATE TABLE {name} AS {sql}")
            path = folder / f"{name}.parquet"
            pq.write_table(self.duck.table(name).to_arrow_table(), path, row_group_size=ROWS_IN_A_BLOCK.get(name, 2))
            cluster.add_table(name, path)

    def ask(self, sql: str, **options) -> list[tuple] | str:
        """The exact answer's rows, or the error's message."""
        try:
            last = self.cluster.api.run(sql, **options)[-1]
        except RefusedError as refusal:
            return json.loads(refusal.body)["message"]
        return rows_of(self.cluster.api.result(last["job"])) if last["type"] == "final" else last["message"]

    def check(self, sql: str, *, ordered: bool = False, may_refuse: bool = False, **options) -> None:
        """Where DuckDB gives an error, so must Firstlight. Otherwise it must give DuckDB's rows, or refuse if it
        may."""
        got = self.ask(sql, **options)
        try:
            wanted = rows_of(self.duck.sql(sql).to_arrow_table())
        except duckdb.Error as error:
            wanted = str(error)
        if isinstance(wanted, str):
            assert is_refusal(got), f"answered {got}, where DuckDB says: {wanted}"
            return
        if may_refuse and is_refusal(got):
            return
        assert not isinstance(got, str), got
        assert got == wanted if ordered else Counter(got) == Counter(wanted), f"got {got}, wanted {wanted}"

    def postgres(self) -> psycopg.Connection:
        return psycopg.connect(self.cluster.nodes[0].postgres, password=self.cluster.api.token, autocommit=True)


def is_refusal(outcome) -> bool:
    return isinstance(outcome, str) and not any(word in outcome for word in ("crashed", "bug", "Internal"))


def plain(value):
    """A value, whatever the type that holds it."""
    if isinstance(value, float) and math.isnan(value):
        return "NaN"
    if isinstance(value, float | Decimal):
        return int(value) if math.isfinite(value) and value == int(value) else float(f"{float(value):.12g}")
    if isinstance(value, datetime):
        return value.astimezone(UTC).replace(tzinfo=None) if value.tzinfo else value
    if isinstance(value, date):
        return datetime(value.year, value.month, value.day)
    return tuple(map(plain, value)) if isinstance(value, list) else value


def rows_of(table) -> list[tuple]:
    return list(zip(*([plain(value) for value in column.to_pylist()] for column in table.columns), strict=True))


def cases(**named):
    """Runs a test on each query, under its name. A query may be a `pytest.param`."""
    return pytest.mark.parametrize("sql", named.values(), ids=named.keys())
