"""A job that is still running whenever a test looks: each chunk is quick, but all of them would take many CPU-minutes.

So a test waits for an event, acts, and cancels. It never sleeps, and never races the job's end.
"""

from collections.abc import Iterable
from pathlib import Path

from support import data
from support.events import Event
from support.tables import Tables

PLAIN_SQL = "SELECT lane, count(*) AS n, avg(kg) AS mean_kg FROM endless {} GROUP BY lane ORDER BY lane"
# The filter is always true, but the planner cannot know that without evaluating it.
SQL = PLAIN_SQL.format("WHERE levenshtein(repeat(CAST(id AS VARCHAR), 60), repeat(lane, 60)) >= 0")
# The same query without the costly filter.
QUICK_SQL = PLAIN_SQL.format("")
# From blocks, a job with groups reads a third of this table before it can rule out a missing group, and stop.
STOPPING_SQL = SQL.replace(", 60)", ", 20)")
UNGROUPED_SQL = SQL.replace("SELECT lane,", "SELECT").replace("GROUP BY lane ORDER BY lane", "")
LANES = ["air", "rail", "road", "water"]


def write_tables(folder: Path) -> Tables:
    rows = data.select(f"""
        SELECT i AS id, {LANES}[1 + floor(4 * unit(i, 0))::INT] AS lane, 10 * unit(i, 1) AS kg
        FROM range(2000000) AS r(i)
    """)
    return {"endless": data.write_parquet_folder(folder, rows, block_rows=250)}


def next_estimate(events: Iterable[Event]) -> Event:
    """Reads on to an estimate, which must come before the job ends."""
    for event in events:
        if event["type"] == "estimate":
            return event
        assert event["type"] in ("started", "status"), f"the job ended before an estimate: {event}"
    raise AssertionError("the events ended before an estimate")
