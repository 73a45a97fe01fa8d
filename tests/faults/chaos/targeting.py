"""Picks the node that a fault targets by its role in a running job, as far as a client can observe that."""

import fcntl
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from faults.chaos.record import Fault, Record, Request, now
from faults.chaos.rigs import NO_REPLY, Node, Rig
from support.processes import TIMEOUT_S, wait_until

# A job that is further along than this may end before the fault takes effect.
YOUNG_COVERAGE = 0.7


def running(record: Record) -> list[Request]:
    return [request for request in record.watched() if request.latest("started") and not request.has_ended]


@dataclass
class Strike:
    """One fault while it is being injected."""

    rig: Rig
    record: Record
    random: Random
    fault: Fault
    folders: Iterator[str]
    """How the next nodes to restart will find their folders."""
    attic: Path
    """Copies of the nodes' folders, from earlier incarnations."""

    def hit(self, nodes: list[Node]) -> None:
        """Records that the fault is about to take effect."""
        if not any(fault is self.fault for fault in self.record.faults):
            self.fault.struck = now()
            self.record.faults.append(self.fault)
        self.fault.victims += [node.name for node in nodes]

    def coordinator(self) -> Node:
        return self._coordinator_of(self._young_job(lambda _: True))

    def mapper(self) -> Node:
        """Picks a node that only maps. A job's single reducer starts at its coordinator, so any other node will do."""
        return self._other_than(self._young_job(lambda options: options.get("reducers", 1) == 1))

    def reducer(self) -> Node:
        """Picks a node that reduces another's job. One that has just restarted may reduce none."""

        def reducing() -> list[Node] | None:
            job = self._young_job(lambda options: options.get("reducers", 1) >= len(self.rig.nodes))
            coordinator = self._coordinator_of(job)
            with suppress(*NO_REPLY):
                names = {it["node"] for it in coordinator.api.json("GET", f"/v1/jobs/{job.job}")["reducers"]}
                return [node for node in self.rig.nodes if node.name in names and node is not coordinator]

        return self.random.choice(wait_until(reducing, "a job has a reducer on another node"))

    def clients_node(self) -> Node:
        """A node that is streaming events to a client. Which one the command reads from shows in its sockets only."""

        def serving() -> list[Node]:
            sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
            peers = {fields[2] for fields in sockets if fields[3] == "01"}
            return [node for node in self.rig.nodes if _as_in_proc(node.api.url) in peers]

        self.coordinator()
        return self.random.choice(wait_until(serving, "a client is connected"))

    def spiller(self) -> Node:
        def spilling() -> list[Node]:
            with suppress(FileNotFoundError):
                return running(self.record) and [node for node in self.rig.nodes if any(node.dir.rglob("*.spill"))]

        return self.random.choice(wait_until(spilling, "a node spills"))

    def with_others(self, node: Node, count: int) -> list[Node]:
        return [node, *self.random.sample([other for other in self.rig.nodes if other is not node], count)]

    def coordinator_with_checkpoints(self, checkpoints: Path) -> Node:
        def saved() -> list[Request]:
            with suppress(FileNotFoundError):
                return [it for it in running(self.record) if any((checkpoints / it.job).glob("*/*"))]

        return self._coordinator_of(self.random.choice(wait_until(saved, "a running job has a checkpoint")))

    def coordinator_of_a_recovery(self, dead: Node) -> Node:
        """Waits until a client is told that its job is recovering."""

        def recovering() -> list[Node]:
            told = [it for it in running(self.record) if _is_recovering(it, since=self.fault.struck)]
            return [node for node in map(self._coordinator_of, told) if node is not dead]

        return self.random.choice(wait_until(recovering, "a client is told of a recovery"))

    @contextmanager
    def frozen_at_final_commit(self) -> Iterator[Node]:
        """Freezes a coordinator that has begun to save its job's result, and has not yet committed it.

        That lasts milliseconds, so the kernel itself stops the coordinator, as it creates the result's file. If another
        node has taken the job over meanwhile, the next job is awaited.
        """
        deadline = now() + TIMEOUT_S
        while True:
            jobs = {self.rig.store_folder / "results" / it.job: it for it in running(self.record)}
            jobs = {result: (it.job, self._coordinator_of(it)) for result, it in jobs.items() if not _has_files(result)}
            jobs = {result: (job, node) for result, (job, node) in jobs.items() if node.pid}
            with ExitStack() as traps:
                for result, (_, node) in jobs.items():
                    traps.enter_context(_stopping_at_a_new_file(result, node))
                wait_for_any = partial(_first_with_files, list(jobs))
                wait_for_any(within_s=0.3)
            # Looking again finds a trap that sprang just before it was removed.
            job, coordinator = jobs.get(wait_for_any(within_s=0), (None, None))
            for _, node in jobs.values():
                node.signal(signal.SIGSTOP if node is coordinator else signal.SIGCONT)
            if coordinator:
                if self._is_coordinated_by(job, coordinator):
                    break
                coordinator.signal(signal.SIGCONT)
            assert now() < deadline, "gave up waiting until a coordinator is caught at a final commit"
        self.fault.effects["uncommitted_job"] = job
        yield coordinator

    def _is_coordinated_by(self, job: str, coordinator: Node) -> bool:
        with suppress(*NO_REPLY):
            listed = self.with_others(coordinator, 1)[1].api.json("GET", "/v1/jobs")
            return any(it["job"] == job and it["coordinator"] == coordinator.name for it in listed)
        return False

    def wait_for_young_job(self, suits: Callable[[dict], bool] = lambda _: True) -> list[Request]:
        """Waits until some jobs whose options suit are running and far from their end, and returns them."""

        def young() -> list[Request]:
            sound = (it for it in running(self.record) if not it.cause and suits(it.options))
            return [it for it in sound if (last := it.latest("estimate")) and last["coverage"] < YOUNG_COVERAGE]

        return wait_until(young, "a suitable job is running")

    def _young_job(self, suits: Callable[[dict], bool]) -> Request:
        return self.random.choice(self.wait_for_young_job(suits))

    def _coordinator_of(self, request: Request) -> Node:
        """The job's coordinator. One that has lost its lease has no name, and any other node may replace it."""
        name = request.latest("started")["coordinator"]
        return next((node for node in self.rig.nodes if node.name == name), self.rig.nodes[0])

    def _other_than(self, request: Request) -> Node:
        return self.with_others(self._coordinator_of(request), 1)[1]


def _is_recovering(request: Request, since: float) -> bool:
    later_events = [event for at, event in request.timeline() if at > since and event["type"] != "started"]
    return bool(later_events) and later_events[-1].get("state") == "recovering"


@contextmanager
def _stopping_at_a_new_file(folder: Path, node: Node) -> Iterator[None]:
    """Has the kernel send `node` SIGSTOP within the very system call that creates a file in `folder` (dnotify)."""
    folder.mkdir(parents=True, exist_ok=True)
    watched = os.open(folder, os.O_RDONLY)
    try:
        fcntl.fcntl(watched, fcntl.F_SETOWN, node.pid)
        fcntl.fcntl(watched, fcntl.F_SETSIG, signal.SIGSTOP)
        fcntl.fcntl(watched, fcntl.F_NOTIFY, fcntl.DN_CREATE)
        yield
    finally:
        os.close(watched)


def _has_files(folder: Path) -> bool:
    return any(folder.glob("*"))


def _first_with_files(folders: list[Path], within_s: float) -> Path | None:
    deadline = now() + within_s
    while not (found := next(filter(_has_files, folders), None)) and now() < deadline:
        time.sleep(0.005)
    return found


def _as_in_proc(url: str) -> str:
    address, port = url.removeprefix("http://").split(":")
    return "".join(f"{int(byte):02X}" for byte in reversed(address.split("."))) + f":{int(port):04X}"
