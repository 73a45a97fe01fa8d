"""Runs one seed's queries, and judges each."""

from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from random import Random

from sql.fuzz.grammar import expand
from sql.fuzz.judge import VERDICTS, Judge
from sql.fuzz.rewritten import ZONES
from sql.fuzz.tables import write_tables
from support.api import Api, RefusedError
from support.cluster import Cluster
from support.events import Event

SHARES = ("1/2", "1/3", "1/8", "off")


@dataclass(frozen=True)
class Outcome:
    """`verdict` is one of `VERDICTS`."""

    verdict: str
    sql: str
    options: dict
    detail: str = ""

    def __str__(self) -> str:
        detail = " ".join(self.detail.split())[:300]
        return f"{self.verdict}: {self.sql}\n    {detail}\n    {self.options}"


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
    zone = ZONES[seed % len(ZONES)] if rewritten or skips else "UTC"
    with Judge(tables, zone) as judge:
        for number in range(queries):
            rng = Random(f"query {seed} {number}")
            options = {"seed": number, "maps": rng.choice([1, 3, 16]), "reducers": rng.choice([1, 2, 7])}
            # So that tables this small are joined, sorted and ranked in stages too.
            options["small_rows"] = rng.choice([None, None, 1, 20, 200])
            if nested or unions:
                sql = expand(rng, "united" if unions else "nested")
                verdicts = [judge.judge(sql, _events(node.api, sql, options)) for node in rng.sample(cluster.nodes, 2)]
                worst = max(verdicts, key=lambda it: VERDICTS.index(it.verdict))
                yield Outcome(sql=sql, options=options, **asdict(worst))
                continue
            if write_query:
                sql, options = write_query(rng), options | {"blocking": rng.random() < 0.2}
            elif rewritten or skips:
                sql, options = expand(rng, "skipping" if skips else "rewritten"), options | {"time_zone": zone}
            elif rng.random() < 0.3:
                sql, options = expand(rng, "estimated"), options | {"receipt": True, "every": "10ms"}
            else:
                sql, options = expand(rng), options | {"blocking": rng.random() < 0.2}
            yield Outcome(sql=sql, options=options, **asdict(judge.judge(sql, _events(cluster.api, sql, options))))


def events_of(cluster: Cluster, sql: str, **options) -> list[Event]:
    return _events(cluster.api, sql, options)


def _events(api: Api, sql: str, options: dict) -> list[Event]:
    """A query that is refused outright ends with an error too."""
    try:
        return api.run(sql, **options)
    except RefusedError as refusal:
        return [{"type": "error", "message": refusal.body}]
