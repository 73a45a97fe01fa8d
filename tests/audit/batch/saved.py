"""Analysts who replace, rename and read views and saved tables through the faults, and the checks of what they saw.

Each replacement is a numbered *edition* with rows of its own, so an answer shows which it read, and whether all of it.
"""

import itertools
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path

import duckdb
import psycopg

from .lab import POSTGRES_PORT
from .statements import Asker

KINDS = {"kept_table": "TABLE", "kept_view": "VIEW"}
#: One transaction replaces both.
PAIR = {"pair_table": "TABLE", "pair_view": "VIEW"}
SLICES = 11
#: It fails only near the table's end, when most rows have been written.
FAILING = " AND CAST(CASE WHEN id > 1190000 THEN depot ELSE '1' END AS INT) = 1"


def rows_of(edition: int) -> str:
    return f"SELECT {edition} AS edition, id, cents FROM half WHERE id % {SLICES} = {edition % SLICES}"


def totals_of(name: str) -> str:
    return f"SELECT '{name}' AS name, edition, count(*) AS n, sum(cents) AS cents FROM {name} GROUP BY edition"


class Saver(Asker):
    def prepare(self) -> None:
        for name, kind in (KINDS | PAIR).items():
            self.replace(name, kind, 0, "plain")

    def replace(self, name: str, kind: str, edition: int, how: str) -> None:
        sql = f"CREATE OR REPLACE {kind} {name} AS {rows_of(edition)}" + FAILING * (how == "failing")
        seen = self.see_to_end({"sql": sql}, cancel_after_s=self.random.random() ** 2 if how == "cancelled" else None)
        outcome = {"final": "made", None: "unknown"}.get((seen["ending"] or {}).get("type"), "not made")
        self.s.note("replaced", names=[name], edition=edition, how=how, outcome=outcome, **seen)

    def keep_replacing(self) -> None:
        for edition, name in enumerate(self.turns(list(KINDS), pause_s=2), 1):
            ways = ["plain", "plain", "cancelled"] + ["failing"] * (KINDS[name] == "TABLE")
            self.replace(name, KINDS[name], edition, self.random.choice(ways))

    def keep_renaming(self) -> None:
        """Each of these statements would fail if it, or the one before it, took effect twice or never."""
        for n, kind in enumerate(self.turns(list(KINDS.values()), pause_s=5)):
            steps = f"CREATE {kind} new{n} AS FROM depots", f"ALTER {kind} new{n} RENAME TO old{n}"
            for sql in (*steps, f"DROP {kind} old{n}"):
                self.s.note("step", sql=sql, **self.see_to_end({"sql": sql}))

    def keep_committing(self) -> None:
        for edition, last in enumerate(self.turns(["COMMIT", "COMMIT", "ROLLBACK"], pause_s=4), 1):
            began, outcome, ending = self.s.now(), "not made", None
            address = {"host": next(self.nodes()).host, "port": POSTGRES_PORT, "user": "a", "password": self.lab.token}
            try:
                with psycopg.connect(**address, connect_timeout=2, keepalives_idle=5, autocommit=True) as connection:
                    connection.execute("BEGIN")
                    for name, kind in PAIR.items():
                        connection.execute(f"CREATE OR REPLACE {kind} {name} AS {rows_of(edition)}")
                    outcome = "unknown" if last == "COMMIT" else outcome
                    connection.execute(last)
                    outcome = "made" if last == "COMMIT" else outcome
            except psycopg.Error as error:
                ending = str(error)
            fields = {"edition": edition, "how": last, "outcome": outcome, "began": began, "ending": ending}
            self.s.note("replaced", names=list(PAIR), **fields)

    def keep_reading(self) -> None:
        while not self.s.closing.wait(1.5):
            self.read_all()

    def read_all(self) -> None:
        for names in (*([name] for name in KINDS), list(PAIR)):
            sql = " UNION ALL ".join(map(totals_of, names))
            self.s.note("read saved", names=names, **self.see_to_end({"sql": sql}))


@cache
def due_totals(out: Path, edition: int) -> tuple[int, int]:
    half = f"WITH half AS (FROM read_parquet('{out}/data/half/*'))"
    return duckdb.sql(f"{half} SELECT count(*), sum(cents) FROM ({rows_of(edition)})").fetchall()[0]


def editions(reads: list[dict], name: str, before: float) -> Iterator[int]:
    rows = itertools.chain.from_iterable(it["ending"]["rows"] for it in reads if it["t"] < before)
    return (row["edition"] for row in rows if row["name"] == name)


def judge_saved(out: Path, of: dict[str, list[dict]], hold: Callable) -> None:
    def ends_as(line: dict, *types: str) -> bool:
        return (line["ending"] or {}).get("type") in types

    due = {"plain": ["final"], "cancelled": ["final", "stopped"], "failing": ["error"]}
    for line in of["step"] + [it for it in of["replaced"] if it["how"] in due]:
        hold("P110 a statement takes effect once", ends_as(line, *due[line.get("how", "plain")]), problem=str(line))
    for line in of["read saved"]:
        hold("P111 a replacement fails no reader", ends_as(line, "final"), problem=str(line))
    reads = [line for line in of["read saved"] if ends_as(line, "final")]
    for line in reads:
        rows = line["ending"]["rows"]
        problem = f"job {line['job']}, from {line['began']:.1f} to {line['t']:.1f} s, read {rows}"
        is_whole = sorted(row["name"] for row in rows) == sorted(line["names"])
        is_whole &= all((row["n"], int(row["cents"])) == due_totals(out, row["edition"] % SLICES) for row in rows)
        hold("P110 a view or saved table is whole", is_whole, problem=problem)
        if len(line["names"]) > 1:
            hold("P112 a commit makes all at once", len({row["edition"] for row in rows}) == 1, problem=problem)
        for row in rows:
            tries = [it for it in of["replaced"] if row["name"] in it["names"]]
            possible = [it["edition"] for it in tries if it["outcome"] != "not made" and it["began"] < line["t"]]
            hold("P110 what was not made is never seen", row["edition"] in possible, problem=problem)
            # A commit whose reply was lost may take effect after a later one.
            unknown = {it["edition"] for it in tries if it["outcome"] == "unknown"}
            known = {it["edition"] for it in tries if it["outcome"] == "made" and it["t"] < line["began"]}
            known |= set(editions(reads, row["name"], line["began"]))
            is_newest = row["edition"] >= max(known, default=0) or row["edition"] in unknown
            hold("P110 what was made stays", is_newest, problem=problem)
