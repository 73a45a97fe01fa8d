"""A running cluster with its distributed oracle: what every measurement on many machines starts from."""

import argparse
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import cache
from random import Random

from bench.driver import SILENCE_S, Ask, Conversation, Habit, Played
from bench.scale.oracle import Merger
from bench.scale.workload import Workload
from bench.scoring import Judge
from support.accuracy import Truth
from support.api import Api
from support.compare import Result
from support.windows import REQUEST_ERRORS
from support.workload import Query


class Fleet:
    def __init__(self, options: argparse.Namespace):
        self.random, token = Random(options.day_seed), os.environ["FIRSTLIGHT_TOKEN"]
        self.apis = [Api(node["url"], token) for node in Api(options.url, token).json("GET", "/v1/nodes")]
        # A fault can then be aimed at the coordinator, which is the node that a job is sent to.
        self.apis.sort(key=lambda api: (api.url != options.url, len(api.url), api.url))
        self.workload, self.comment = Workload.of(options.seed), options.comment
        self._merger = Merger(options.partials, self.workload.statements())
        self.judge = Judge(self)
        self.truth = cache(lambda query: Truth(query, self))
        self.run = cache(self._compute)

    def _compute(self, sql: str) -> Result:
        relation = self._merger.run(sql.removeprefix(self.comment))
        types = dict(zip(relation.columns, map(str, relation.types), strict=True))
        return Result(types, relation.to_arrow_table().to_pylist())

    def starting_at(self, first: int, token: str | None = None) -> list[Api]:
        """The nodes in the order in which a client tries them."""
        return [Api(api.url, token or api.token) for api in self.apis[first:] + self.apis[:first]]

    def follow(self, query: Query, options: dict, apis: list[Api], habit: Habit = "waits") -> Played:
        """Runs a job to its end, through another node if the first fails."""
        ask = Ask(0, self.truth(query), habit, options)
        return Played(ask, *Conversation(apis, ask, time.monotonic()).hold())

    @contextmanager
    def users(self, count: int) -> Iterator[dict[str, str]]:
        """New analysts' tokens, by their names."""
        names = [f"bench-{os.getpid()}-{number}" for number in range(count)]
        made = [self.apis[0].json("POST", "/v1/tokens", {"user": name, "role": "analyst"}) for name in names]
        try:
            yield {name: it["token"] for name, it in zip(names, made, strict=True)}
        finally:
            for it in made:
                with suppress(*REQUEST_ERRORS):
                    self._any_node().text("DELETE", f"/v1/tokens/{it['id']}")

    def cancel_jobs_of(self, users: set[str]) -> None:
        """One attempt, through nodes that may be dead."""

        def cancel(job: dict) -> None:
            with suppress(*REQUEST_ERRORS):
                self._any_node().cancel(job["job"])

        with suppress(*REQUEST_ERRORS), ThreadPoolExecutor(16) as threads:
            jobs = self._any_node().json("GET", "/v1/jobs?limit=1")
            threads.map(cancel, [job for job in jobs if job["state"] == "running" and job["user"] in users])

    def _any_node(self) -> Api:
        return replace(Random().choice(self.apis), silence_s=SILENCE_S)
