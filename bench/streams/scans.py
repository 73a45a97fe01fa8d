"""What is sent, and what the windows must then be.

Each batch is a slice of a million reference scans, all given one event time. So a sender's whole record is a list
of times, and DuckDB can still compute every window from the single scans.
"""

from collections import defaultdict
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa

from support.binary import Firstlight
from support.compare import Result
from support.events import Row

SCHEMA = """scan_time TIMESTAMP, shipment_id BIGINT, event VARCHAR, depot VARCHAR, customer_id INTEGER, service VARCHAR,
            promised_time TIMESTAMP, weight_kg DOUBLE, charge DECIMAL(12,2), scanner_id INTEGER"""
LATENESS_S = 10
BATCH, SLICES = 2000, 500
QUERY = """SELECT window_start, depot, count(*) AS n, sum(charge) AS paid,
    sum(CASE WHEN scan_time > promised_time THEN 1 ELSE 0 END) AS late FROM {} GROUP BY window_start, depot"""


def query(stream: str, window_s: int) -> str:
    return QUERY.format(f"TUMBLE({stream}, scan_time, INTERVAL '{window_s} seconds')")


def moment(at_s: float) -> datetime:
    """Formats a time to the millisecond and with no zone, as both engines and DuckDB accept it."""
    return datetime(1970, 1, 1) + timedelta(milliseconds=int(at_s * 1000))


class Scans:
    def __init__(self, firstlight: Firstlight, folder: Path):
        firstlight.run("generate", rows=BATCH * SLICES, out=folder)
        self._db = duckdb.connect()
        self._db.execute(f"""CREATE TABLE sample AS SELECT * EXCLUDE (scan_time) FROM '{folder}/scans/*.parquet';
            COPY sample TO '{folder}/scans.jsonl'""")
        self._tails = [line[1:] for line in (folder / "scans.jsonl").read_bytes().splitlines()]
        (folder / "scans.jsonl").unlink()

    def batch(self, number: int, at: datetime) -> bytes:
        """The scans, one on each line."""
        head, first = f'{{"scan_time":"{at.isoformat(" ", "milliseconds")}",'.encode(), number % SLICES * BATCH
        return head + (b"\n" + head).join(self._tails[first : first + BATCH])

    def charges(self) -> list[Decimal]:
        """The total charge of each slice."""
        sql = f"SELECT sum(charge) FROM sample GROUP BY rowid // {BATCH} ORDER BY rowid // {BATCH}"
        return [total for (total,) in self._db.sql(sql).fetchall()]

    def windows(self, sent: dict[int, datetime], window_s: int) -> dict[datetime, Result]:
        """The expected windows, ordered by start. `sent` has the time of each batch."""
        self._db.register("sent", pa.table({"number": list(sent), "scan_time": list(sent.values())}))
        relation = self._db.sql(
            QUERY.format(f"""(SELECT *, time_bucket(INTERVAL {window_s} SECONDS, scan_time, TIMESTAMP '1970-01-01')
                AS window_start FROM sent) JOIN (SELECT *, rowid // {BATCH} AS slice FROM sample)
                ON slice = number % {SLICES}""")
        )
        types, rows = dict(zip(relation.columns, map(str, relation.types), strict=True)), defaultdict(list)
        for row in relation.to_arrow_table().to_pylist():
            rows[row["window_start"].replace(tzinfo=UTC)].append(row)
        return {start: Result(types, rows[start]) for start in sorted(rows)}


def check(shown: list[tuple[datetime, list[Row]]], expected: dict[datetime, Result]) -> None:
    assert [start for start, _ in shown] == list(expected), "windows are missing, repeated or out of order"
    for start, rows in shown:
        assert (difference := expected[start].difference(rows)) is None, f"the window at {start}: {difference}"
