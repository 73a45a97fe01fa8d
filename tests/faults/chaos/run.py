"""One run: a cluster, its clients and the nemesis; then a period with no faults, and a check for leaked resources."""

import os
import re
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

from confluent_kafka.admin import OffsetSpec

from faults.chaos import faults, flow, flow_faults, load, sandbox  # noqa: F401 (flow_faults adds its kinds)
from faults.chaos.clients import Client
from faults.chaos.faults import KINDS, Kind
from faults.chaos.nemesis import Nemesis
from faults.chaos.record import Flow, Query, Record, now
from faults.chaos.rigs import EmbeddedRig, NetworkedRig, Rig
from support.binary import Firstlight
from support.folders import found_below
from support.processes import wait_until
from support.words import processes_in

RIGS = {"etcd": NetworkedRig, "embedded": EmbeddedRig}
# So small that every large-state job spills.
SMALL_MEMORY = "48MiB"
# So small that about half of the results go to the shared store, and the rest are committed with their job states.
SMALL_INLINE_RESULTS = "4KiB"
FILTER_COST = 8
SENDERS = 3
RECEIPT_SHARE = 0.85
DOOMED_SHARE = 0.1
HELD = re.compile(r"firstlight_(jobs_working|jobs_coordinated|state_bytes)")
DAMAGE = {
    "damaged spills": r"\.spill: .* checksum",
    "damaged checkpoints": r"checkpoints/.* is damaged",
    "damaged frames": r"dropping a connection.* CRC",
    "full disks": r"gave up a role.* is full",
    "full stores": r"shared store.*No space left",
}

Activity = Callable[[Client], object]


class Run:
    """One run of the fault test. `options` are passed to the nodes."""

    def __init__(
        self, folder: Path, store: str, seed: int, filter_cost: int = FILTER_COST, has_stream: bool = False, **options
    ):
        self.seed, self.filter_cost, self.record = seed, filter_cost, Record()
        tables = load.write_tables(folder / "tables")
        firstlight = Firstlight().with_variables(FIRSTLIGHT_LOG=os.environ.get("FIRSTLIGHT_LOG", "info"))
        outputs = folder / "outputs"
        outputs.mkdir()
        options["inline_results"] = SMALL_INLINE_RESULTS
        self.rig: Rig = RIGS[store](firstlight, folder, has_stream, threads=1, allow_output=outputs, **options)
        self.rig.lines, self.rig.outputs = tables["lines"].path, outputs
        for name, table in tables.items():
            self.rig.firstlight.run("table", "add", name, table.path, sample="off", cluster=self.rig.urls[0])
        self.tables = load.damage(tables)
        attic = sandbox.mount_disk(folder / "attic", 2048)
        self.nemesis = Nemesis(self.rig, self.record, Random(f"{seed} nemesis"), attic)
        self.offers = {"hosts"} if store == "etcd" else set()
        self.offers |= {"root"} if sandbox.is_root() else set()
        self.offers |= {"spills"} if options.get("memory") == SMALL_MEMORY else set()
        self.offers |= {"stream"} if has_stream else set()
        self._logged: dict[tuple[str, int], int] = {}
        """Where Kafka's partitions ended when the faults did. They must come to be trimmed that far."""
        threading.excepthook = lambda it: self.record.run_errors.append(f"{it.thread.name}: {it.exc_value!r}")

    def kinds(self) -> list[Kind]:
        return [kind for kind in KINDS.values() if kind.needs <= self.offers]

    def client(self, name: str) -> Client:
        return Client(name, self.rig, self.record, Random(f"{self.seed} {name}"), self.filter_cost)

    @contextmanager
    def under_load(self, activities: dict[str, Activity], release: Callable[[], None] = lambda: None) -> Iterator[None]:
        """Runs each client's activity in a loop. At the end, `release` helps each to finish its current one."""
        enough = threading.Event()
        threads = [
            threading.Thread(target=self.client(name).keep, args=(activity, enough), name=name, daemon=True)
            for name, activity in activities.items()
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            enough.set()
        release()
        wait_until(lambda: not any(thread.is_alive() for thread in threads), "every client's job has ended")

    @contextmanager
    def with_a_stream(self) -> Iterator[None]:
        """Runs a stream beside the block.

        Then the senders stop, idleness must close the last windows, and all are reread.
        """
        flow.create_stream(self.rig)
        queries = [Query(name, standing.sql, standing.size_s) for name, standing in flow.STANDING.items()]
        self.record.flow, clerk = Flow(queries=queries), self.client("clerk")
        for query in queries:
            threading.Thread(target=flow.watch, args=(self.client(f"{query.name}-watcher"), query), daemon=True).start()
        wait_until(lambda: all(query.job for query in queries), "the continuous queries have started")
        readers = {f"{query.name}-follower": partial(flow.follow, query=query) for query in queries}
        with self.under_load(readers | {"rereader": flow.reread, "census": flow.count_the_table}, self._cancel_queries):
            with self.under_load({f"sender{index}": flow.send for index in range(SENDERS)}):
                yield
                self._logged = self.rig.kafka.offsets(OffsetSpec.latest()) if self.rig.kafka else {}
            wait_until(lambda: flow.record_tables(clerk), "all that was sent is in the stream's tables")
            last_s = max(at_s for _, at_s, *_, timing in self.record.flow.table if timing == "on_time")
            for query in queries:
                wait_until(lambda it=query: flow.has_shown(it, last_s), f"{query.name} shows its last window")
        for query in queries:
            wait_until(lambda it=query: it.exchanges[0].closed, f"the command that watches {query.name} ends")
            wait_until(lambda it=query: not flow.read(clerk, it, 0, None).trouble, f"{query.name} is read again")

    def _cancel_queries(self) -> None:
        self.record.flow.cancelled = now()
        for query in self.record.flow.queries:
            self.rig.firstlight.run("cancel", query.job, cluster=",".join(self.rig.urls))

    def ask_with_full_disks(self, disks: list[Path]) -> None:
        """While these disks stay full, a job with large state cannot succeed. It must say what is full, and where."""
        places = [re.escape(str(disk)) for disk in disks] + (["shared store"] if self.rig.store in disks else [])
        # The place comes first, because every out-of-space error begins by saying that memory is full.
        cause = f"(?s)({'|'.join(places)}).*(is full|No space left)"
        doomed = replace(load.LARGE_STATE, name="full disks", options={"reducers": 1}, cause=cause)
        for _ in faults.full(disks):
            client = self.client(f"doomed{len(self.record.requests)}")
            threading.Thread(target=client.run_over_http, args=(doomed, False), daemon=True).start()
            wait_until(lambda it=client: self._has_finished(it), "a job fails for want of a disk")

    def record_tables(self) -> None:
        if not self.record.run_errors:
            with suppress(AssertionError):
                wait_until(lambda: not self._held(), "the nodes hold nothing")
            self.record.leaks = self._held()
        for request in self.record.requests:
            request.look_at_output()
        # A run that gave up during a fault still has that fault's victims dead.
        self.record.jobs = max(self.rig.nodes, key=lambda node: node.pid is not None).api.json("GET", "/v1/jobs")
        logs = "".join(node.log.read_text() for node in self.rig.nodes)
        self.record.run_errors += [line for line in logs.splitlines() if re.search("panicked|is a bug", line)]
        self.record.noticed = {damage: len(re.findall(pattern, logs)) for damage, pattern in DAMAGE.items()}

    def _has_finished(self, client: Client) -> bool:
        return any(it.key.startswith(f"{client.name}-") and it.has_ended for it in self.record.requests)

    def _held(self) -> list[str]:
        held = [f"the store has checkpoints of {it.name}" for it in (self.rig.store_folder / "checkpoints").glob("*")]
        held += [f"beside the outputs lies {it.name}" for it in self.rig.outputs.glob(".*")]
        if self._logged:
            firsts = self.rig.kafka.offsets(OffsetSpec.earliest())
            held += [f"the log {it} is not trimmed" for it, end in self._logged.items() if firsts[it] < end]
        for node in self.rig.nodes:
            held += [f"{node.name} has the process {pid}" for pid in processes_in(node.dir / "programs")]
            held += [f"{node.name} has {name} {n}" for name, n in node.api.metrics().items() if n and HELD.match(name)]
            held += [f"{node.name} has {spill.name}" for spill in found_below(node.dir, "*.spill")]
        return held


def _choose(client: Client) -> tuple[load.Question, dict]:
    random = client.random
    question = random.choice(load.DOOMED if random.random() < DOOMED_SHARE else load.QUESTIONS)
    return question, {"every": random.choice(["200ms", "1s"]), "receipt": random.random() < RECEIPT_SHARE}


def _any_command(client: Client) -> None:
    question, options = _choose(client)
    client.run_command(question, **options)


def _any_request(client: Client) -> None:
    question, options = _choose(client)
    client.run_over_http(question, **options)


def _next_pipeline(client: Client) -> None:
    """Picks the pipelines round-robin, so that even a short run has each."""
    asked = sum(request.key.startswith(f"{client.name}-") for request in list(client.record.requests))
    client.run_over_http(load.PIPELINES[asked % len(load.PIPELINES)], every="200ms", receipt=True)


# The first two ensure that there is always a job with a single reducer, and one with a reducer on every node.
MIXED_LOAD: dict[str, Activity] = {
    "small": lambda client: client.run_over_http(load.SMALL_STATE, every="200ms", receipt=True),
    "large": lambda client: client.run_command(load.LARGE_STATE, every="200ms", receipt=True),
    "command": _any_command,
    "hopper": _any_request,
    "builder": _next_pipeline,
    "porter": Client.look_at_outputs,
    "onlooker1": Client.observe,
    "onlooker2": Client.observe,
}
