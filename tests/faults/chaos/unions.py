"""The clients that `--unions` adds. Their jobs sample several branches of a `UNION ALL` in one scan."""

from collections.abc import Iterator
from functools import partial

from faults.chaos import checks, load
from faults.chaos.clients import Client
from faults.chaos.record import Record, Request

OF_ROWS = """SELECT id % 1009 AS batch, count(*) AS n, sum(id) AS ids, sum(kg) AS kg FROM (
        SELECT id, kg FROM parcels {0} UNION ALL SELECT payer, tier FROM payers
        UNION ALL SELECT 3 * id + 1, -kg / 3 FROM parcels {0}
    ) GROUP BY 1"""
OF_AGGREGATES = """SELECT 'all' AS part, depot, count(*) AS n, sum(id) AS ids FROM parcels {0} GROUP BY depot
    UNION ALL SELECT 'lanes', lane, count(*), sum(2 * id) FROM parcels {0} GROUP BY lane"""

QUESTIONS = {
    "uniter1": load.Question("an aggregate of a large union", OF_ROWS, {"reducers": 5}),
    "uniter2": load.Question("a union of large aggregates", OF_AGGREGATES, {"reducers": 3}),
}
ACTIVITIES = {
    name: partial(Client.run_over_http, question=question, every="200ms", receipt=True)
    for name, question in QUESTIONS.items()
}


def problems_of(record: Record) -> Iterator[str]:
    """A test of the test: faults struck jobs of each kind, and those sampled several branches."""
    struck = [request for fault in record.faults for request in checks.jobs_struck_by(fault, record)]
    for question in QUESTIONS.values():
        if not any(request.question == question.name and _has_branches(request) for request in struck):
            yield f"no fault struck a job that sampled the branches of {question.name}"


def _has_branches(request: Request) -> bool:
    return "branches" in (request.latest("started") or {}).get("plan", {})
