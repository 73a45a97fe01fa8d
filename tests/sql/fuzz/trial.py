"""Runs one seed's queries, and judges each."""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

import duckdb

from sql.fuzz.grammar import expand
from sql.fuzz.rewritten import ZONES
from sql.fuzz.tables import write_tables
from support.api import Api, RefusedError
from support.cluster import Cluster
from support.compare import Result
from support.events import Event
from support.oracle import Oracle
from support.promises import check_job
from support.tables import Tables

# An error that says any of this is a bug, not a refusal.
BUGS = re.compile("panic|crashed|internal error|bug in", re.IGNORECASE)
EXACT_NUMBER = re.compile(r"DECIMAL.*\)$|INTEGER$|.*INT$")
# A covariance that is exactly zero is only nearly so to DuckDB.
ROUNDING_AT_ZERO = 1e-12
VERDICTS = ("agreed", "unjudged", "refused", "wrong")
SHARES = ("1/2", "1/3", "1/8", "off")


@dataclass(frozen=True)
class Outcome:
    """`verdict` is `agreed`, `wrong`, `refused` (by Firstlight alone), or `unjudged` (DuckDB has no answer)."""

    verdict: str
    sql: str
    options: dict
    detail: str = ""

    def __str__(self) -> str:
        detail = " ".join(self.detail.split())[:300]
        return f"{self.verdict}: {self.sql}\n    {detail}\n    {self.options}"


class ValueOracle(Oracle):
    """Judges a number by its value, and not by whether it is called an integer or a decimal."""

    def __init__(self, tables: Tables):
        super().__init__(tables, threads=1)
        # Some of its shortcuts take a file's bounds to include NaN.
        self.db.execute("PRAGMA disable_optimizer")

    def compute(self, sql: str) -> Result:
        result = super().compute(sql.replace("CAST(/* guarded */", "TRY_CAST("))
        types = {name: "HUGEINT" if EXACT_NUMBER.match(it) else it for name, it in result.types.items()}
        return Result(types, result.rows, ROUNDING_AT_ZERO)


def run_seed(
    cluster: Cluster,
    folder: Path,
    seed: int,
    queries: int,
    nested: bool = False,
    unions: bool = False,
    rewritten: bool = False,
    skips: bool = False,
    write_query: Callable[[Random], str] | None = None,
) -> Iterator[Outcome]:
    """`nested` and `unions` pick queries that test the planner. Each is sent to two nodes, which plan it afresh.
    `rewritten` picks the forms of `rewritten.py`, in a time zone that depends on the seed.
    So does `skips`, of `skipping.py`. `write_query` takes the place of the grammar."""
    tables = write_tables(folder, seed)
    # Tables this small need a dense sample for it to matter. One seed in four leaves them with none.
    cluster.add_sampled_tables(tables, SHARES[seed % len(SHARES)], seed)
    oracle, zone = ValueOracle(tables), ZONES[seed % len(ZONES)]
    if rewritten or skips:
        oracle.db.execute(f"SET TimeZone = '{zone}'")
    for number in range(queries):
        rng = Random(f"query {seed} {number}")
        options = {"seed": number, "maps": rng.choice([1, 3, 16]), "reducers": rng.choice([1, 2, 7])}
        # So that tables this small are joined, sorted and ranked in stages too.
        options["small_rows"] = rng.choice([None, None, 1, 20, 200])
        if nested or unions:
            sql = expand(rng, "united" if unions else "nested")
            verdicts = [_judge(node.api, oracle, sql, options) for node in rng.sample(cluster.nodes, 2)]
            yield Outcome(sql=sql, options=options, **max(verdicts, key=lambda it: VERDICTS.index(it["verdict"])))
            continue
        if write_query:
            sql, options = write_query(rng), options | {"blocking": rng.random() < 0.2}
        elif rewritten or skips:
            sql, options = expand(rng, "skipping" if skips else "rewritten"), options | {"time_zone": zone}
        elif rng.random() < 0.3:
            sql, options = expand(rng, "estimated"), options | {"receipt": True, "every": "10ms"}
        else:
            sql, options = expand(rng), options | {"blocking": rng.random() < 0.2}
        yield Outcome(sql=sql, options=options, **_judge(cluster.api, oracle, sql, options))


def events_of(cluster: Cluster, sql: str, **options) -> list[Event]:
    return _events(cluster.api, sql, options)


def _events(api: Api, sql: str, options: dict) -> list[Event]:
    """A query that is refused outright ends with an error too."""
    try:
        return api.run(sql, **options)
    except RefusedError as refusal:
        return [{"type": "error", "message": refusal.body}]


def _judge(api: Api, oracle: Oracle, sql: str, options: dict) -> dict[str, str]:
    events = _events(api, sql, options)
    failure = events[-1]["message"] if events[-1]["type"] == "error" else None
    if failure and BUGS.search(failure):
        return {"verdict": "wrong", "detail": failure}
    try:
        oracle.run(sql)
    except duckdb.Error as error:
        return {"verdict": "unjudged", "detail": f"{'both' if failure else 'only'} {error}"}
    if failure:
        return {"verdict": "refused", "detail": failure}
    problems = check_job(events, sql, oracle, recompute_at_most=2).problems
    return {"verdict": "wrong", "detail": "; ".join(problems)} if problems else {"verdict": "agreed"}
