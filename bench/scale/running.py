"""A running cluster with its distributed oracle: what every measurement of a day starts from."""

import json
import time
import uuid
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from functools import cache
from pathlib import Path
from statistics import median
from urllib.parse import urlsplit

from bench.driver import SILENCE_S, Ask, Conversation, Played
from bench.scale.limits import Limits
from bench.scale.oracle import Merger
from bench.scale.usage import Usage
from bench.scale.watch import PORT
from bench.scale.workload import ROW_COUNT, Workload
from bench.scoring import Judge
from support.accuracy import Truth
from support.api import Api
from support.compare import Result
from support.windows import REQUEST_ERRORS
from support.workload import Query

# A client knows of this many nodes.
NODES_TRIED = 8
ORACLE_THREADS = 16
# A node answers a revocation only after a lease has run out, so many must wait at once.
TOKEN_THREADS = 128


class Fleet:
    def __init__(self, api: Api, workload: Workload, partials: Path, watchers: list[str] | None, comment: str = ""):
        """`watchers` are by default on every node's machine. `comment` may begin any query."""
        self.apis = [Api(node["url"], api.token) for node in api.json("GET", "/v1/nodes")]
        # A fault can then be aimed at the coordinator, which is the node that a job is sent to.
        self.apis.sort(key=lambda it: (it.url != api.url, len(it.url), it.url))
        hosts = {urlsplit(it.url).hostname for it in self.apis}
        self.watchers = [f"http://{host}:{PORT}" for host in hosts] if watchers is None else watchers
        self.workload, self.comment, self._merger = workload, comment, Merger(partials)
        self.judge = Judge(self)
        self.truth = cache(lambda query: Truth(query, self))
        self.run = cache(self._compute)

    def _compute(self, sql: str) -> Result:
        relation = self._merger.run(sql.removeprefix(self.comment))
        types = dict(zip(relation.columns, map(str, relation.types), strict=True))
        return Result(types, relation.to_arrow_table().to_pylist())

    def prepare(self, queries: Iterable[Query]) -> None:
        """Has the oracle answer them now, so that it need not while they are timed or scored."""
        with ThreadPoolExecutor(ORACLE_THREADS) as threads:
            list(threads.map(lambda query: (self.truth(query), self.run(query.sql)), set(queries)))

    def limits(self, usage: Usage) -> Limits:
        """A machine whose counters are missing is taken to be like the others, or with none at all to have one core."""
        cores = [machine.cores for machine in usage.machines]
        total = round(median(cores) * len(self.watchers)) if cores else len(self.apis)
        rows = self.run(ROW_COUNT).rows[0]["n"]
        return Limits(rows, total, self._round_trip_s())

    def _round_trip_s(self) -> float:
        """The least time that a connection takes to open."""
        times_s = []
        for api in self.starting_at(0) * 3:
            with suppress(OSError), closing(replace(api, silence_s=0.5).connect()) as connection:
                began = time.monotonic()
                connection.connect()
                times_s.append(time.monotonic() - began)
        return min(times_s, default=0)

    def starting_at(self, first: int, token: str | None = None) -> list[Api]:
        """The nodes in the order in which a client tries them. They lie far apart, so few of them fail together."""
        count = min(NODES_TRIED, len(self.apis))
        places = ((first + turn * len(self.apis) // count) % len(self.apis) for turn in range(count))
        return [Api(self.apis[place].url, token or self.apis[place].token) for place in places]

    def follow(self, ask: Ask, apis: list[Api]) -> Played:
        """Runs a job from now to its end, through another node if the first fails."""
        return Played(ask, *Conversation(apis, ask, time.monotonic() - ask.at_s).hold())

    @contextmanager
    def users(self, count: int) -> Iterator[list[str]]:
        """New analysts' tokens. Their jobs are cancelled afterwards, so that none disturbs the next measurement."""
        run = uuid.uuid4().hex[:8]
        names = [f"bench-{run}-{number}" for number in range(count)]

        def add(name: str) -> dict:
            return self.apis[0].json("POST", "/v1/tokens", {"user": name, "role": "analyst"})

        with ThreadPoolExecutor(TOKEN_THREADS) as threads:
            made = list(threads.map(add, names))
            try:
                yield [it["token"] for it in made]
            finally:
                jobs = self._ask_any_node("GET", "/v1/jobs?limit=0") or []
                left = [job["job"] for job in jobs if job["state"] == "running" and job["user"] in names]
                paths = [*(f"/v1/jobs/{job}" for job in left), *(f"/v1/tokens/{it['id']}" for it in made)]
                list(threads.map(lambda path: self._ask_any_node("DELETE", path), paths))

    def _ask_any_node(self, method: str, path: str) -> list | dict | None:
        """The operator may have struck some nodes."""
        for api in self.starting_at(0)[:3]:
            with suppress(*REQUEST_ERRORS):
                return json.loads(replace(api, silence_s=SILENCE_S).text(method, path) or "null")
        return None
