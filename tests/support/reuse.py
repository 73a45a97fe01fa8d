"""Clusters that really reuse work, where the rest of the suite's only check their memos, and what their jobs reused."""

from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

from support.api import Api
from support.binary import REUSE, Firstlight
from support.cluster import Cluster, running_cluster
from support.events import Row, final


def reusing_cluster(firstlight: Firstlight, folder: Path, mode: str = "on") -> AbstractContextManager[Cluster]:
    return running_cluster(firstlight.with_variables(**{REUSE: mode}), folder, nodes=2, threads=2, memory="1GiB")


@dataclass(frozen=True)
class Outcome:
    rows: list[Row]
    skipped_records: int | None
    rows_read: int
    reused_chunks: int
    reused_answer: bool


def outcome(api: Api, sql: str, **options) -> Outcome:
    """Runs a query to its exact answer, and reads its profile."""
    answer = final(api.run(sql, **options))
    total = api.json("GET", f"/v1/jobs/{answer['job']}")["profile"]["total"]
    reused = total["reused_chunks"], total["reused_answers"] == 1
    return Outcome(answer["rows"], answer.get("skipped_records"), total["rows"], *reused)


def checked(api: Api, sql: str, **options) -> Outcome:
    """The same, for a job that may reuse work. It must answer as one that may not."""
    reusing, afresh = outcome(api, sql, **options), outcome(api, sql, **options, reuse=False)
    assert (afresh.reused_chunks, afresh.reused_answer) == (0, False)
    assert (reusing.rows, reusing.skipped_records) == (afresh.rows, afresh.skipped_records), f"{sql} with {options}"
    return reusing


def total(cluster: Cluster, metric: str) -> float:
    return sum(node.api.metrics()[f"firstlight_{metric}"] for node in cluster.nodes)
