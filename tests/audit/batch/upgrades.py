"""Analysts whose long jobs outlive their build, and the checks of what becomes of those jobs."""

from collections.abc import Callable
from pathlib import Path

from .oracle import difference, exact
from .statements import Asker
from .workload import QUERIES, SLOW

SQL = QUERIES["by_depot"].sql
#: The main load's checks know one job for each ask, so only the habits that ask nothing run beside upgrades.
HABITS = ["growing", "churning"]


class Outliver(Asker):
    def keep_asking(self, table: str) -> None:
        while not self.s.closing.wait(1):
            sql = f"/* outliving {next(self.s.numbers)} */ " + SQL.format(t=table, slow=SLOW)
            self.s.note("outliving", table=table, sql=sql, **self.see_to_end({"sql": sql}))


def judge_upgrades(out: Path, of: dict[str, list[dict]], jobs: list[dict], hold: Callable) -> None:
    for line in of["outliving"]:
        ending, due = line["ending"] or {}, exact(out, SQL.format(t=line["table"], slow="true"), None)
        problem = difference(ending["rows"], due) if ending.get("type") == "final" else str(ending)
        hold("P122 an upgrade changes no answer", not problem, problem=f"job {line['job']}: {problem}")
        mark = line["sql"].split("*/")[0]
        finished = [job["job"] for job in jobs if mark in job["sql"] and job["state"] == "finished"]
        hold("P122 a job finishes once", len(finished) == 1, problem=f"job {line['job']}: {finished}")
        if ending.get("warnings") and any("again" in warning for warning in ending["warnings"]):
            hold("(a job started again by itself)", True)
    # The earlier build may leave it to the client to submit a job again.
    for line in of["resubmitted"]:
        roll = max((it for it in of["roll"] if it["t"] < line["t"]), key=lambda it: it["t"], default=None)
        had_ended = roll and any(roll["t"] < it["t"] < line["began"] for it in of["recovered"])
        is_excused = roll and not roll["is_to_ours"] and not had_ended
        hold("P122 a job starts again by itself", is_excused, problem=str(line))
