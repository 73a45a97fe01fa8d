"""The faults that target a stream: each kind of node fault for each role, and faults of Kafka's brokers."""

import fcntl
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace

from faults.chaos.faults import BRIEF_S, PAST_LEASE_S, addresses, dead, frozen, kind, ruled
from faults.chaos.flow import STREAM
from faults.chaos.record import Query
from faults.chaos.rigs import NO_REPLY, Node
from faults.chaos.sandbox import sever
from faults.chaos.targeting import Strike
from support.kafka import Broker
from support.processes import freeze, is_stopped, trap, wait_until
from support.streams import wait_for_watermark

WINDOW_WAIT_S = 2.0


def ingest_node(it: Strike) -> Node:
    """Picks a node that has a batch which it has not yet acknowledged."""

    def busy() -> list[str]:
        return [sent.node for batch in it.record.flow.batches[-10:] for sent in batch.exchanges if not sent.closed]

    return it.rig.node(it.random.choice(wait_until(busy, "a batch is on its way")))


def sequencer(it: Strike) -> Node:
    return _named(it, f"/v1/streams/{STREAM}", lambda status: [part["sequencer"] for part in status["partitions"]])


def window_mapper(it: Strike) -> Node:
    """Picks a node that has chunks which are not yet committed."""
    return _named(it, f"/v1/jobs/{_query(it).job}", lambda job: [map_["node"] for map_ in job["maps"]])


def window_reducer(it: Strike) -> Node:
    def reducer_nodes(job: dict) -> list[str]:
        return [reducer["node"] for reducer in job["reducers"] if reducer["node"] != job["coordinator"]]

    return _named(it, f"/v1/jobs/{_query(it, 'hopping').job}", reducer_nodes)


def window_coordinator(it: Strike) -> Node:
    return _coordinator_of(it, _query(it))


def window_publisher(it: Strike) -> Node:
    """Freezes a coordinator that has stored a window and not yet published it.

    The program's query is the target, since only its windows would differ if they were computed again.
    """
    query = _query(it, "program")
    events = it.rig.store_folder / "windows" / query.job / "events"

    def caught() -> Node | None:
        node, deadline = _coordinator_of(it, query), time.monotonic() + WINDOW_WAIT_S
        with trap(events, fcntl.DN_RENAME, node.pid, signal.SIGSTOP):
            while not is_stopped(node.pid) and time.monotonic() < deadline:
                time.sleep(0.01)
        stored = max(int(file.name.split("-")[0]) for file in events.iterdir() if "#" not in file.name)
        with suppress(*NO_REPLY):
            listed = it.with_others(node, 1)[1].api.json("GET", "/v1/jobs")
            job = next(job for job in listed if job["job"] == query.job)
            if is_stopped(node.pid) and job["coordinator"] == node.name and job["windows"] < stored:
                it.fault.effects["unpublished_window"] = stored
                return node
        node.signal(signal.SIGCONT)
        return None

    return wait_until(caught, "a coordinator is caught between storing and publishing a window")


def _cut_off(it: Strike, node: Node) -> Iterator[None]:
    """Partitions a node from everything but its clients. A node that was frozen is resumed after the partition."""
    others = [address for address in _everyone(it) if address != node.host.address]
    for _ in ruled(it, [node], sever(addresses([node]), others)):
        node.signal(signal.SIGCONT)
        yield


def _strike_each_way(aim: Callable[[Strike], Node]) -> None:
    role = aim.__name__
    kind(BRIEF_S, "stream", name=f"kill_{role}")(lambda it: dead(it, [aim(it)]))
    kind(PAST_LEASE_S, "stream", name=f"pause_{role}")(lambda it: frozen(it, aim(it)))
    kind(PAST_LEASE_S, "stream hosts", name=f"partition_{role}")(lambda it: _cut_off(it, aim(it)))


for _aim in (ingest_node, sequencer, window_mapper, window_reducer, window_coordinator, window_publisher):
    _strike_each_way(_aim)


@kind(PAST_LEASE_S, "stream hosts")
def partition_sequencer_from_brokers(it: Strike):
    """Cuts the sequencer off from Kafka. It still reaches etcd, so it keeps its lease."""
    nodes = [sequencer(it)]
    yield from ruled(it, nodes, sever(addresses(nodes), _brokers(it)))


@kind(PAST_LEASE_S, "stream hosts")
def kill_broker(it: Strike):
    yield from _brokers_dead(it, [_leader(it)])


@kind(BRIEF_S, "stream hosts", stops_everything=True)
def kill_all_brokers(it: Strike):
    yield from _brokers_dead(it, it.rig.kafka.brokers)


@kind(PAST_LEASE_S, "stream hosts")
def pause_broker(it: Strike):
    broker = _leader(it)
    it.hit([])
    freeze(broker.process.pid)
    yield
    broker.process.send_signal(signal.SIGCONT)


@kind(PAST_LEASE_S, "stream hosts")
def partition_broker(it: Strike):
    address = _leader(it).host
    yield from ruled(it, [], sever([address], [other for other in _everyone(it) if other != address]))


@kind(PAST_LEASE_S, "stream hosts")
def partition_broker_from_brokers(it: Strike):
    """Isolates a broker from its peers. Nodes still reach it, and it believes that it leads."""
    address = _leader(it).host
    yield from ruled(it, [], sever([address], [other for other in _brokers(it) if other != address]))


@kind(BRIEF_S, "stream hosts", stops_everything=True)
def restart_beside_a_deposed_broker(it: Strike):
    """Isolates a broker while the log advances, then makes it the only one reachable: it lacks the nodes' offsets."""
    address, api = _leader(it).host, it.rig.nodes[0].api
    others = [other for other in _brokers(it) if other != address]
    for _ in ruled(it, [], sever([address], others)):
        wait_for_watermark(replace(api, silence_s=None), STREAM)
        with it.rig.network.ruled_by(sever(addresses(it.rig.nodes), others), {}):
            yield from dead(it, it.rig.nodes)
            it.rig.wait_for_nodes()
            time.sleep(PAST_LEASE_S)


def _brokers_dead(it: Strike, brokers: list[Broker]) -> Iterator[None]:
    it.hit([])
    for broker in brokers:
        broker.kill()
    yield
    for broker in brokers:
        broker.start()


def _leader(it: Strike) -> Broker:
    """The broker that leads one of the stream's partitions."""

    def leaders() -> list[int]:
        topics = it.rig.kafka.admin().list_topics(timeout=10).topics.values()
        return [part.leader for topic in topics for part in topic.partitions.values() if part.leader >= 0]

    return it.rig.kafka.brokers[it.random.choice(wait_until(leaders, "a partition has a leader"))]


def _query(it: Strike, name: str | None = None) -> Query:
    return it.random.choice([query for query in it.record.flow.queries if name in (None, query.name)])


def _coordinator_of(it: Strike, query: Query) -> Node:
    return _named(it, f"/v1/jobs/{query.job}", lambda job: [job["coordinator"]])


def _named(it: Strike, path: str, names_in: Callable[[dict], list[str | None]]) -> Node:
    """Waits until the API's reply names some nodes, and picks one of them."""

    def named() -> list[Node]:
        with suppress(*NO_REPLY):
            names = names_in(it.random.choice(it.rig.nodes).api.json("GET", path))
            return [node for node in it.rig.nodes if node.name in names]

    return it.random.choice(wait_until(named, f"{path} names a node to strike"))


def _brokers(it: Strike) -> list[str]:
    return [broker.host for broker in it.rig.kafka.brokers]


def _everyone(it: Strike) -> list[str]:
    return addresses(it.rig.nodes) + [host.address for host in it.rig.etcd.hosts] + _brokers(it)
