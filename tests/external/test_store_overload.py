"""What a cluster asks of an object store that is busy, away or partly dead. The tests count requests."""

import re
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import dropwhile
from pathlib import Path

import pytest

from support import data
from support.api import RefusedError
from support.binary import Firstlight
from support.bugs import known_bug
from support.clients import create_stream, line
from support.cluster import Cluster, running_cluster
from support.events import final
from support.flaky_proxy import FlakyProxy, running_flaky_proxy
from support.machines import NO_REPLY
from support.processes import kill, wait_until
from support.s3 import S3, running_s3, variables

NODES, ROWS, BLOCK_ROWS = 3, 300_000, 500
WARM = "SELECT lane, sum(warm)::BIGINT AS total FROM t GROUP BY lane"
COLD = "SELECT sum(cold)::BIGINT AS total FROM t"
LARGE = "SELECT id, warm AS total FROM local"
TOTAL = ROWS // 100 * sum(range(100))
SEED = 1
"""Planning reads the first block of the seeded order, which the planning node may not have for another seed."""
CHECKPOINT_AGE_S = 3
CHORES = re.compile(r"heartbeats|prefix=\S*checkpoints(/|%2F)[& ]|POST /data\?delete")
"""What one node does for the whole cluster: it writes and deletes heartbeats, and looks for old checkpoints."""


@pytest.fixture(scope="module")
def folder(tmp_path_factory) -> Path:
    rows = data.select(
        f"SELECT i AS id, hash(i) % 5 AS lane, i % 100 AS warm, i * 7 % 100 AS cold FROM range({ROWS}) AS r(i)"
    )
    return data.write_parquet_folder(tmp_path_factory.mktemp("table") / "t", rows, BLOCK_ROWS).path


@pytest.fixture(scope="module")
def s3(tmp_path_factory, folder) -> Iterator[S3]:
    with running_s3(tmp_path_factory.mktemp("s3")) as s3:
        for file in folder.iterdir():
            s3.write(f"t/{file.name}", file.read_bytes())
        yield s3


@dataclass
class Rig:
    cluster: Cluster
    proxy: FlakyProxy

    def requests(self) -> list[str]:
        """The requests since the proxy's were last cleared, other than the cluster's chores."""
        return [line for line in self.proxy.requests.copy().elements() if not CHORES.search(line)]

    def reads(self) -> int:
        return sum(".parquet" in line for line in self.requests())

    def total(self, metric: str) -> float:
        return sum(node.api.metrics()[f"firstlight_{metric}"] for node in self.cluster.nodes)

    def warm_up(self) -> None:
        """Runs the query until a run reads nothing. A node that is slow has its blocks read by the others too."""

        def reads_nothing() -> bool:
            self.proxy.requests.clear()
            assert total_of(self.cluster.api.run(WARM, seed=SEED)) == TOTAL
            return not self.reads()

        wait_until(reads_nothing, "every node has cached its blocks")


def through(firstlight: Firstlight, *proxies: FlakyProxy) -> Firstlight:
    return firstlight.with_variables(**variables(",".join(f"http://127.0.0.1:{proxy.port}" for proxy in proxies)))


@contextmanager
def cluster_on(s3: S3, firstlight: Firstlight, folder: Path) -> Iterator[Cluster]:
    options = {"nodes": NODES, "threads": 1, "memory": "512MiB"}
    with running_cluster(firstlight, folder, shared_store=f"{s3.url}/store", **options) as cluster:
        # A periodic check would come at some moment of a test that counts requests.
        cluster.add_table("t", f"{s3.url}/t", check_every="1h")
        yield cluster


@pytest.fixture
def rig(s3, firstlight, tmp_path) -> Iterator[Rig]:
    with running_flaky_proxy(s3.port) as proxy, cluster_on(s3, through(firstlight, proxy), tmp_path) as cluster:
        yield Rig(cluster, proxy)


def total_of(events) -> int:
    return sum(row["total"] for row in final(list(events))["rows"])


def test_an_idle_cluster_asks_nothing_of_the_store_and_a_warm_query_only_lists_its_table(rig):
    rig.warm_up()
    rig.proxy.requests.clear()
    wait_until(lambda: rig.proxy.requests.total() >= 6, "two heartbeats have been written")
    assert rig.requests() == []

    # With another seed, planning may read one block: its file's footer, and its columns.
    request_counts = []
    for seed, reads_allowed in ((SEED, 0), (SEED, 0), (SEED, 0), (None, 2)):
        rig.proxy.requests.clear()
        began = time.monotonic()
        job = final(rig.cluster.api.run(WARM, seed=seed))["job"]
        assert total_of(rig.cluster.nodes[1].api.watch(job)) == TOTAL
        # On a busy machine a run may be speculated on, or last long enough to write checkpoints.
        may_checkpoint = time.monotonic() - began >= CHECKPOINT_AGE_S
        assert rig.reads() <= reads_allowed or rig.cluster.api.json("GET", f"/v1/jobs/{job}")["verdicts"]
        request_counts.append(len(rig.requests()))
        others = [line for line in rig.requests() if ".parquet" not in line]
        [listing] = [line for line in others if not (may_checkpoint and "checkpoints" in line)]
        assert re.match(r"GET \S*list-type=2\S*prefix=t(/|%2F)", listing)
    assert 1 in request_counts[:3]


def test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits(rig, folder):
    cluster, api = rig.cluster, rig.cluster.api
    cluster.add_table("local", folder)
    assert total_of(api.run(LARGE)) == TOTAL
    rig.warm_up()
    rig.proxy.chances = {"fail": 1}
    cold, large = api.submit(COLD), api.submit(LARGE.replace("local", "local WHERE id < 20000"))
    wait_until(lambda: rig.total("store_requests_waiting") > 20, "the cold query's reads are held back")

    # The filter only takes time. Without it the job may read everything between two estimates.
    slow = "levenshtein(repeat(CAST(warm AS VARCHAR), 200), repeat('lane', 30)) >= 0"
    ungrouped = f"SELECT sum(warm)::BIGINT AS total FROM t WHERE {slow}"
    stopped = api.run(ungrouped, until_error="50%", every="10ms")[-1]
    assert stopped["type"] == "stopped"
    assert "has not confirmed" in stopped["warnings"][0]
    # No estimate is this tight, so the job reads every block. It may not call its answer exact, but it must stop.
    stopped = api.run(WARM, until_error="0.0001%")[-1]
    assert (stopped["type"], stopped["reason"], stopped["coverage"]) == ("stopped", "until_error", 1)
    assert "has not confirmed" in stopped["warnings"][0]
    assert sum(row["total"] for row in stopped["rows"]) == TOTAL
    job = final(api.run(WARM.replace("FROM t", "FROM local")))["job"]
    assert total_of(cluster.nodes[1].api.watch(job)) == TOTAL
    # Only the store can say that no file of the table has changed.
    exact = dropwhile(lambda event: event.get("state") != "waiting", api.watch(api.submit(WARM)))
    next(exact)
    assert not any(node["draining"] for node in api.json("GET", "/v1/nodes")), "no node is worse off than the others"

    rig.proxy.chances = {}
    assert [total_of(events) for events in (exact, api.watch(cold))] == [TOTAL, TOTAL]
    assert total_of(api.watch(large)) == 20000 // 100 * sum(range(100))


def test_a_small_result_outlives_every_node(rig):
    job = final(rig.cluster.api.run(WARM))["job"]
    for node in rig.cluster.nodes:
        kill(node.pid)
    rig.cluster.up()
    assert total_of(rig.cluster.api.watch(job)) == TOTAL


def test_a_store_that_sheds_all_load_is_only_probed_and_a_cancelled_job_asks_for_no_more(rig):
    rig.warm_up()
    rig.proxy.chances = {"fail": 1}
    job = rig.cluster.api.submit(COLD)
    wait_until(lambda: rig.reads() >= NODES, "the reads have begun")
    time.sleep(3)
    # A node wants 64 blocks at a time. It may ask for each before it has learnt better, and then about one a second.
    assert rig.reads() < (64 + 20) * NODES

    rig.cluster.api.cancel(job)
    wait_until(lambda: not rig.total("jobs_working"), "every node has heard of the end")
    rig.proxy.chances = {}
    rig.proxy.requests.clear()
    wait_until(lambda: rig.proxy.requests.total() >= 6, "the store is in use again")
    assert rig.reads() == 0


def test_a_slow_store_is_asked_for_each_block_about_once(rig):
    rig.warm_up()
    rig.proxy.per_second = 150
    assert total_of(rig.cluster.api.run(COLD)) == TOTAL
    assert rig.total("store_repeats_total") <= 0.1 * rig.total("store_requests_total")


@pytest.mark.parametrize("fate", ["dies", "freezes"])
def test_a_server_that_is_lost_is_left_for_another(s3, firstlight, tmp_path, fate):
    with ExitStack() as first_server, running_flaky_proxy(s3.port) as second:
        first = first_server.enter_context(running_flaky_proxy(s3.port))
        with cluster_on(s3, through(firstlight, first, second), tmp_path) as cluster:
            assert total_of(cluster.api.run(WARM)) == TOTAL
            assert min(first.requests.total(), second.requests.total()) > 100
            if fate == "dies":
                first_server.close()
            first.chances = {"stall": 1}
            assert total_of(cluster.api.run(COLD)) == TOTAL
            cluster.add_table("again", f"{s3.url}/t")
            assert first.outcomes["stall"] < ROWS / BLOCK_ROWS / 4, "it no longer gets half of the requests"


@pytest.mark.parametrize("fate", ["fail", "stall"])
def test_a_node_that_alone_cannot_reach_the_store_gives_up_its_roles_until_it_can(rig, s3, fate):
    cluster = rig.cluster

    def standing_aside() -> list[str]:
        return [node["id"] for node in cluster.nodes[1].api.json("GET", "/v1/nodes") if node["draining"]]

    with running_flaky_proxy(s3.port) as own_link:
        kill(cluster.nodes[0].pid)
        cluster.firstlight = through(cluster.firstlight, own_link)
        cluster.up()
        rig.warm_up()
        own_link.chances = {fate: 1}
        # The node coordinates this job, is its reducer, and has a third of its blocks.
        job = cluster.api.submit(COLD)
        assert total_of(cluster.nodes[1].api.watch(job)) == TOTAL
        assert wait_until(standing_aside, "every node has seen the notice") == [cluster.nodes[0].id]
        assert total_of(cluster.sql(COLD)) == TOTAL

        own_link.chances = {}
        wait_until(lambda: not standing_aside(), "the node takes work again")


def test_a_node_that_alone_cannot_reach_the_store_sends_readers_of_windows_to_other_nodes(rig, s3):
    cluster = rig.cluster

    def first_window(node: int) -> list | str:
        """The window's rows, or what the node gave in its place."""
        try:
            windows = (it["rows"] for it in cluster.nodes[node].api.watch(job) if it["type"] == "window")
            return next(windows, "an empty stream")
        except RefusedError as refusal:
            return f"{refusal.status}: {refusal}"
        except NO_REPLY:
            return "a broken stream"

    with running_flaky_proxy(s3.port) as own_link:
        kill(cluster.nodes[0].pid)
        cluster.firstlight = through(cluster.firstlight, own_link)
        cluster.up()
        create_stream(cluster, lateness="1s")
        job = cluster.nodes[1].api.submit("SELECT max(id) AS id FROM TUMBLE(s, at, INTERVAL '1 second')", since="start")

        def has_a_record_on_time() -> bool:
            cluster.api.json("POST", "/v1/streams/s/records", line(7))
            return cluster.api.json("GET", "/v1/streams/s")["records"]["on_time"] > 0

        wait_until(has_a_record_on_time, "the stream has a record")
        wait_until(lambda: first_window(1) == [{"id": 7}], "a window is published")

        own_link.chances = {"stall": 1}
        refused = re.compile("503: .*cannot reach the shared store")
        wait_until(lambda: refused.match(str(first_window(0))), "the node refuses readers")
        assert all(refused.match(first_window(0)) for _ in range(3))
        wait_until(lambda: first_window(2) == [{"id": 7}], "another node has the window")

        own_link.chances = {}
        wait_until(lambda: first_window(0) == [{"id": 7}], "the node serves readers again")


def test_builds_whose_table_is_out_of_reach_hold_up_no_other(firstlight, s3, folder, tmp_path):
    """Four builds are as many as run at once."""
    names = [f"away{number}" for number in range(4)]
    with (
        running_flaky_proxy(s3.port) as proxy,
        running_cluster(through(firstlight, proxy), tmp_path, nodes=1, threads=2, memory="1GiB") as cluster,
    ):

        def is_sampled(name: str) -> bool:
            return cluster.api.json("GET", f"/v1/tables/{name}")["sample"]["state"] == "ready"

        for name in names:
            cluster.add_table(name, f"{s3.url}/t")
        # Adding a table reads its files' footers, so only their starts are out of reach.
        proxy.strikes = re.compile(rb"(?is)GET \S*\.parquet.*range: bytes=\d{1,3}-")
        proxy.chances = {"fail": 1}
        for name in names:
            cluster.add_table(name, f"{s3.url}/t", sample="1/4")
        cluster.add_table("local", folder, sample="1/4")
        wait_until(lambda: is_sampled("local"), "the table on the disk has its sample")
        assert not any(map(is_sampled, names))
        proxy.chances = {}
        wait_until(lambda: all(map(is_sampled, names)), "the others have theirs")


@known_bug("jobs-unconfirmed-answer-has-no-receipt", match="it has no receipt")
def test_a_job_that_stops_at_its_last_block_with_the_store_down_has_a_receipt(rig):
    rig.warm_up()
    rig.proxy.chances = {"fail": 1}
    stopped = rig.cluster.api.run(WARM, until_error="0.0001%", receipt=True, seed=SEED)[-1]
    assert (stopped["type"], stopped["coverage"]) == ("stopped", 1)
    assert "receipt" in stopped, "it has no receipt"
