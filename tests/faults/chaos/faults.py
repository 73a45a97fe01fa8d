"""Every kind of fault. Each is a generator that picks a target, injects the fault, yields while it lasts, and heals."""

import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from threading import Event as Flag
from threading import Thread

from faults.chaos import sandbox
from faults.chaos.rigs import EXCHANGE_PORT, NO_REPLY, Node
from faults.chaos.sandbox import CLIENTS_ADDRESS, drop, sever
from faults.chaos.targeting import Strike, running
from support.events import answers
from support.processes import freeze, wait_until

BRIEF_S = 1.0
# A lease lasts 3 s, and a coordinator that is cut off hands over after 4 s.
PAST_LEASE_S = 5.0
DAY_S = 86_400


@dataclass(frozen=True)
class Kind:
    name: str
    strike: Callable[[Strike], AbstractContextManager]
    lasts_s: float
    needs: frozenset[str]
    """What the fault needs. `hosts`: a network, and a disk and clock for each node. `root`: root's privileges.
    `spills`: less memory than state. `stream`: senders and continuous queries. `second`: another fault to overlap."""
    stops_everything: bool
    """Whether no job can go on until the fault has healed."""


KINDS: dict[str, Kind] = {}


def kind(lasts_s: float, needs: str = "", stops_everything: bool = False, name: str | None = None):
    def register(strike: Callable[[Strike], Iterator[None]]):
        made = Kind(
            name or strike.__name__, contextmanager(strike), lasts_s, frozenset(needs.split()), stops_everything
        )
        KINDS[made.name] = made
        return strike

    return register


# Crashes


@kind(BRIEF_S)
def kill_mapper(it: Strike):
    yield from dead(it, [it.mapper()])


@kind(BRIEF_S)
def kill_reducer(it: Strike):
    yield from dead(it, [it.reducer()])


@kind(PAST_LEASE_S)
def kill_coordinator(it: Strike):
    yield from dead(it, [it.coordinator()])


@kind(BRIEF_S)
def kill_clients_node(it: Strike):
    yield from dead(it, [it.clients_node()])


@kind(BRIEF_S)
def kill_several(it: Strike):
    yield from dead(it, it.with_others(it.coordinator(), it.random.randint(1, len(it.rig.nodes) - 2)))


@kind(BRIEF_S, stops_everything=True)
def kill_all(it: Strike):
    wait_until(lambda: running(it.record), "a job is running")
    yield from dead(it, it.rig.nodes)


@kind(BRIEF_S)
def kill_during_recovery(it: Strike):
    """No folder is touched between the two kills: copying one can take longer than the recovery."""
    first = it.reducer()
    _kill(it, [first])
    second = it.coordinator_of_a_recovery(first)
    _kill(it, [second])
    yield from _restarted(it, [first, second])


@kind(BRIEF_S)
def kill_at_final_commit(it: Strike):
    with it.frozen_at_final_commit() as coordinator:
        yield from dead(it, [coordinator])


@kind(BRIEF_S, "second")
def kill_any(it: Strike):
    yield from dead(it, [it.random.choice(it.rig.nodes)])


def dead(it: Strike, nodes: list[Node]) -> Iterator[None]:
    _kill(it, nodes)
    yield from _restarted(it, nodes)


def _kill(it: Strike, nodes: list[Node]) -> None:
    it.hit(nodes)
    it.rig.kill(nodes)


def _restarted(it: Strike, nodes: list[Node]) -> Iterator[None]:
    """Each dead node restarts with its folder unchanged, restored from an earlier incarnation, or empty."""
    for node in nodes:
        folder, earlier = next(it.folders), it.attic / node.name
        it.fault.effects.setdefault("folders", []).append(folder)
        if folder == "intact":
            shutil.rmtree(earlier, ignore_errors=True)
            shutil.copytree(node.dir, earlier)
            continue
        sandbox.empty(node.dir)
        if folder == "old":
            shutil.copytree(earlier, node.dir, dirs_exist_ok=True)
    yield
    it.rig.start_the_dead()


# Pauses


@kind(PAST_LEASE_S)
def pause_reducer(it: Strike):
    yield from frozen(it, it.reducer())


@kind(PAST_LEASE_S)
def pause_coordinator(it: Strike):
    yield from frozen(it, it.coordinator())


@kind(PAST_LEASE_S)
def pause_at_final_commit(it: Strike):
    with it.frozen_at_final_commit() as coordinator:
        yield from frozen(it, coordinator)


@kind(PAST_LEASE_S, "second")
def pause_any(it: Strike):
    """Pauses a node until its lease can have expired.

    None expires without a quorum, and a new etcd leader renews all.
    """
    node = it.random.choice(it.rig.nodes)
    it.hit([node])
    freeze(node.pid)
    yield
    if it.rig.keeps_leases():
        wait_until(lambda: _has_lost_its_lease(it, node), f"{node.name}, which is frozen, loses its lease")
    node.signal(signal.SIGCONT)


@kind(3.0)
def slow_node(it: Strike):
    """Lets a node run a twentieth of the time, which is too often for it to be declared dead."""
    node = it.reducer()
    it.hit([node])

    def stop_and_resume():
        node.signal(signal.SIGSTOP)
        time.sleep(0.38)
        node.signal(signal.SIGCONT)

    yield from _repeating(stop_and_resume, 0.02)


def frozen(it: Strike, node: Node) -> Iterator[None]:
    it.hit([node])
    freeze(node.pid)
    yield
    it.fault.effects["lost_lease"] = _has_lost_its_lease(it, node)
    node.signal(signal.SIGCONT)


def _has_lost_its_lease(it: Strike, node: Node) -> bool:
    others = (other for other in it.rig.nodes if other is not node)
    return any((seen := other.members()) and node.name not in seen for other in others)


# The network. Clients still reach a node that is cut off, so they can hear a deposed coordinator.


@kind(PAST_LEASE_S, "hosts")
def partition_minority(it: Strike):
    nodes = it.with_others(it.coordinator(), it.random.randint(0, 1))
    yield from ruled(it, nodes, sever(addresses(nodes), _other_nodes(it, nodes) + _etcd(it)))


@kind(PAST_LEASE_S, "hosts")
def partition_one_way(it: Strike):
    nodes = [it.random.choice([it.coordinator, it.reducer])()]
    sides = [addresses(nodes), _other_nodes(it, nodes)]
    it.random.shuffle(sides)
    # Losing one direction stalls a connection both ways. Sparing connections that the other side opened is a separate
    # fault.
    yield from ruled(it, nodes, [drop(*sides, only=it.random.choice(["", f"tcp dport {EXCHANGE_PORT}"]))])


@kind(PAST_LEASE_S, "hosts")
def partition_from_nodes(it: Strike):
    nodes = it.with_others(it.coordinator(), it.random.randint(0, 1))
    yield from ruled(it, nodes, sever(addresses(nodes), _other_nodes(it, nodes)))


@kind(3.0, "hosts")
def partition_one_pair(it: Strike):
    nodes = it.with_others(it.reducer(), 1)
    yield from ruled(it, nodes, sever(addresses(nodes[:1]), addresses(nodes[1:])))


@kind(PAST_LEASE_S, "hosts")
def partition_from_etcd(it: Strike):
    nodes = [it.coordinator()]
    yield from ruled(it, nodes, sever(addresses(nodes), _etcd(it)))


@kind(3.0, "hosts")
def partition_from_clients(it: Strike):
    nodes = [it.clients_node()]
    yield from ruled(it, nodes, [drop(addresses(nodes), [CLIENTS_ADDRESS])])


@kind(2.0, "hosts root")
def flip_bits_on_the_wire(it: Strike):
    """Corrupts packets. Headers and reports are near the start of a packet, and pages further in."""
    near, far = it.random.randrange(32, 64), it.random.randrange(400, 1400)
    it.coordinator()
    yield from ruled(it, it.rig.nodes, [sandbox.flip(EXCHANGE_PORT, near, 50), sandbox.flip(EXCHANGE_PORT, far, 10)])


def ruled(it: Strike, nodes: list[Node], rules: list[str]) -> Iterator[None]:
    it.hit(nodes)
    with it.rig.network.ruled_by(rules, it.fault.effects):
        yield


def addresses(nodes: list[Node]) -> list[str]:
    return [node.host.address for node in nodes]


def _other_nodes(it: Strike, nodes: list[Node]) -> list[str]:
    return addresses([node for node in it.rig.nodes if node not in nodes])


def _etcd(it: Strike) -> list[str]:
    return [host.address for host in it.rig.etcd.hosts]


# etcd


@kind(3.0, "hosts")
def kill_etcd_leader(it: Strike):
    yield from _etcd_dead(it, followers=0)


@kind(PAST_LEASE_S, "hosts")
def partition_etcd_leader(it: Strike):
    """Isolates etcd's leader from its peers. Nodes still reach it, and for a while it believes that it leads."""
    leader = it.rig.etcd.leader().address
    it.coordinator()
    yield from ruled(it, [], sever([leader], [address for address in _etcd(it) if address != leader]))


@kind(PAST_LEASE_S, "hosts", stops_everything=True)
def kill_etcd_quorum(it: Strike):
    yield from _etcd_dead(it, followers=it.random.randint(1, 2))


def _etcd_dead(it: Strike, followers: int) -> Iterator[None]:
    etcd = it.rig.etcd
    leader = etcd.leader()
    it.coordinator()
    it.hit([])
    for host in [leader, *it.random.sample([host for host in etcd.hosts if host != leader], followers)]:
        etcd.kill(host)
    yield
    etcd.start_the_dead()
    etcd.wait_for_quorum()


# Clocks


@kind(3.0, "hosts")
def jump_clocks(it: Strike):
    """Moves one node's clock forward and another's back. Healing is a second jump."""
    nodes = it.with_others(it.coordinator(), 1)
    it.random.shuffle(nodes)
    leap_s = it.random.choice([60, 2 * 3600, 400 * DAY_S])
    it.hit(nodes)
    for node, offset_s in zip(nodes, (leap_s, -leap_s), strict=True):
        it.rig.set_clock(node, offset_s)
    # A node reads its fake clock's file once a second.
    time.sleep(1.0)
    wait_until(lambda: _clock_error_s(nodes[0]) > leap_s / 2 > -leap_s / 2 > _clock_error_s(nodes[1]), "clocks jump")
    yield
    for node in nodes:
        it.rig.set_clock(node, 0)


def _clock_error_s(node: Node) -> float:
    """A query that does not read the clock is dated by the node that takes it. `now()` is the cluster's time."""
    with suppress(*NO_REPLY):
        for answer in answers(node.api.run("SELECT 1 AS one")):
            submitted = node.api.json("GET", f"/v1/jobs/{answer['job']}")["submitted"]
            return datetime.fromisoformat(submitted).timestamp() - time.time()
    return 0.0


# Disks


@kind(3.0, "hosts spills")
def fill_nodes_disk(it: Strike):
    node = it.spiller()
    it.hit([node])
    yield from full([node.dir])


@kind(3.0, stops_everything=True)
def fill_shared_store(it: Strike):
    """Fills the shared store, so that estimates continue but no job can finish."""
    it.coordinator()
    it.hit([])
    yield from full([it.rig.store])


@kind(2.0, "spills")
def flip_bits_in_spills(it: Strike):
    node = it.spiller()
    it.hit([node])
    yield from _corrupting(it, lambda: node.dir.rglob("*.spill"))


@kind(BRIEF_S)
def flip_bits_in_checkpoints(it: Strike):
    """Corrupts checkpoints. A checkpoint is read only when its reducer is lost."""
    checkpoints = it.rig.store_folder / "checkpoints"
    victim = it.coordinator_with_checkpoints(checkpoints)
    for _ in _corrupting(it, lambda: filter(Path.is_file, checkpoints.rglob("*"))):
        yield from dead(it, [victim])


def full(disks: list[Path]) -> Iterator[None]:
    """Keeps a disk full: deleting a file frees nothing, and space that is freed in another way is taken again."""

    def top_up():
        for disk in disks:
            sandbox.fill(disk)

    yield from _repeating(top_up, 0.005)
    for disk in disks:
        shutil.rmtree(disk / sandbox.BALLAST)


def _corrupting(it: Strike, files: Callable[[], Iterator[Path]]) -> Iterator[None]:
    """Flips one bit in each file, once."""
    flipped = set()

    def flip_new_files():
        with suppress(FileNotFoundError):
            for file in set(files()) - flipped:
                with suppress(FileNotFoundError), file.open("r+b", buffering=0) as opened:
                    if size := opened.seek(0, os.SEEK_END):
                        bit = it.random.randrange(8 * size)
                        byte = os.pread(opened.fileno(), 1, bit // 8)[0] ^ 1 << bit % 8
                        os.pwrite(opened.fileno(), bytes([byte]), bit // 8)
                        flipped.add(file)

    yield from _repeating(flip_new_files, 0.05)
    it.fault.effects["files"] = len(flipped)


def _repeating(act: Callable[[], None], pause_s: float) -> Iterator[None]:
    def repeat():
        while not healed.wait(pause_s):
            act()

    healed, thread = Flag(), Thread(target=repeat, daemon=True)
    act()
    thread.start()
    yield
    healed.set()
    thread.join()
