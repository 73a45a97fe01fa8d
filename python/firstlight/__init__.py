"""SQL and MapReduce over big tables, with estimates at once that tighten until they are exact.

    db = firstlight.connect()
    db.add_table("scans", "data/scans")
    for answer in db.sql("SELECT depot, count(*) AS n FROM scans GROUP BY depot"):
        print(answer.coverage, answer.to_pandas())

`docs/python.md` is the guide.
"""

from firstlight.answer import Answer, Column, Interval, Window
from firstlight.cluster import Cluster, Options, TableSummary, connect
from firstlight.job import Job, batches, count
from firstlight.nodes import FirstlightError, UnavailableError
from firstlight.program import Table, Windows
from firstlight.query import Query
from firstlight.records import Rejection, Sent
from firstlight.sinks import Sink

__all__ = [
    "Answer",
    "Cluster",
    "Column",
    "FirstlightError",
    "Interval",
    "Job",
    "Options",
    "Query",
    "Rejection",
    "Sent",
    "Sink",
    "Table",
    "TableSummary",
    "UnavailableError",
    "Window",
    "Windows",
    "batches",
    "connect",
    "count",
]
