"""S3's refusals, false absences and damaged replies cost only time."""

import time
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import s3, streams
from support.binary import Firstlight
from support.bugs import repeated
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.faulty_s3 import faulty_s3
from support.live_stream import restart_every_node
from support.machines import SMALL, Nodes, settable_clock
from support.processes import kill, wait_until
from support.scans import PER_SECOND, answer, create, deliver, status, tabled, within
from support.storage_faults import publish, send_one, state
from support.streams import scan


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with s3.running_s3(tmp_path_factory.mktemp("s3")) as server:
        yield server


@contextmanager
def on_s3(server, tmp_path, **options):
    with faulty_s3(server.port) as proxy:
        firstlight = Firstlight().with_variables(
            **s3.variables(f"http://127.0.0.1:{proxy.port}"), AWS_REGION="us-east-1"
        )
        with running_cluster(firstlight, tmp_path, "etcd", f"s3://data/{tmp_path.name}", **SMALL, **options) as cluster:
            yield cluster, proxy


@pytest.mark.parametrize("reply", ["no_bucket", "slow_down"], ids=["not_found", "control"])
@repeated(3)
def test_a_stream_and_its_query_outlive_a_store_that_says_404_for_a_while(s3_server, tmp_path, reply):
    with on_s3(s3_server, tmp_path, nodes=2) as (cluster, proxy):
        api = cluster.api
        create(api, "1s", partitions=1, idle="1s")
        job, sent = api.submit(PER_SECOND), 0
        while not any("decisions/0/000000000001" in it for it in s3_server.list(tmp_path.name)):
            send_one(api, sent := sent + 1)
            time.sleep(0.1)
        # The successor must not have the pages in its memory.
        sequencer = status(api)["partitions"][0]["sequencer"]
        kill(next(node.pid for node in cluster.nodes if node.id != sequencer))
        cluster.up()
        time.sleep(6)
        sequencer = status(api)["partitions"][0]["sequencer"]
        survivor, doomed = sorted(cluster.nodes, key=lambda node: node.id == sequencer)
        proxy.chances = {reply: 1}
        kill(doomed.pid)
        time.sleep(10)
        proxy.chances = {}
        time.sleep(10)
        api = survivor.api
        assert (status(api)["partitions"][0]["halted"], state(api, job)) == (None, "running")


@contextmanager
def machines_on_s3(server, tmp_path):
    """Three nodes' APIs, and a function that sets one's clock. The server, like Amazon's, refuses a
    signature that is 15 minutes off."""
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        Nodes(tmp_path, etcd=etcd.endpoints, store=f"s3://data/{tmp_path.name}") as nodes,
    ):
        clocks, apis = {name: settable_clock(tmp_path / f"{name}.clock") for name in "abc"}, {}
        for name, (variables, _) in clocks.items():
            del variables["FAKETIME_NO_CACHE"]
            variables |= s3.variables(f"http://127.0.0.1:{server.port}") | {
                "AWS_REGION": "us-east-1",
                "FAKETIME_CACHE_DURATION": "1",
            }
            apis[name] = nodes.start(name, variables)
        time.sleep(2)
        yield apis, lambda name, seconds: clocks[name][1](seconds)


CLOCKS = pytest.mark.parametrize("offset_s", [1200, 120], ids=["twenty_minutes", "control"])


@CLOCKS
@repeated(8)
def test_one_wrong_clock_holds_up_no_window_on_s3(s3_server, tmp_path, offset_s):
    with machines_on_s3(s3_server, tmp_path) as (apis, set_clock):
        create(apis["a"], "1s", partitions=1, idle="1s")
        deliver(apis["a"], [scan(0, time.time() - 60)], "0")
        sequencer = wait_until(lambda: status(apis["a"])["partitions"][0]["sequencer"], "there is a sequencer")
        wrong, right = (name for name in apis if name != sequencer)
        streams.wait_for_watermark(apis[right], "scans")
        api, job = apis[right], apis[wrong].submit(PER_SECOND)
        publish(api, job, 1)
        set_clock(wrong, offset_s)
        time.sleep(3)
        send_one(api, 2)
        assert within(60, lambda: api.json("GET", f"/v1/jobs/{job}")["windows"] == 2), (
            api.json("GET", f"/v1/jobs/{job}"),
            api.json("GET", "/v1/nodes"),
        )


@CLOCKS
def test_one_wrong_clock_stops_no_ingest_on_s3(s3_server, tmp_path, offset_s):
    with machines_on_s3(s3_server, tmp_path) as (apis, set_clock):
        create(apis["a"], "1s", partitions=1)
        send_one(apis["a"], 0)
        wrong = wait_until(lambda: status(apis["a"])["partitions"][0]["sequencer"], "there is a sequencer")
        api = next(api for name, api in apis.items() if name != wrong)
        set_clock(wrong, offset_s)
        for number in range(1, 50):
            send_one(api, number)
            time.sleep(0.25)
        assert within(30, lambda: tabled(api) == 50), status(api)


@CLOCKS
def test_one_wrong_clock_fails_no_query_on_s3(s3_server, tmp_path, offset_s):
    for number in range(24):
        rows = pa.table({name: range(200_000) for name in "uvwxyz"})
        pq.write_table(
            rows, f"data/{tmp_path.name}-table/{number}.parquet", filesystem=s3_server.files, use_dictionary=False
        )
    with machines_on_s3(s3_server, tmp_path) as (apis, set_clock):
        apis["a"].json("PUT", "/v1/tables/t", {"path": f"s3://data/{tmp_path.name}-table", "sample": "off"})

        def evens(column):
            return answer(apis["a"], f"SELECT count(*) AS n FROM t WHERE {column} % 2 = 0")

        assert evens("u") == [{"n": 2_400_000}]
        set_clock("c", offset_s)
        time.sleep(3)
        assert [evens(column) for column in "vwxyz"] == [[{"n": 2_400_000}]] * 5


@pytest.mark.parametrize("case", ["damaged_reply", "control"])
def test_a_streams_file_that_s3_once_served_damaged_is_fetched_again(s3_server, tmp_path, case):
    def damage(path: str, content: bytes) -> bytes:
        return (
            content[:20] + bytes([content[20] ^ 1]) + content[21:]
            if "/table/0-" in path and content.startswith(b"PAR1")
            else content
        )

    with on_s3(s3_server, tmp_path, nodes=1) as (cluster, proxy):
        api = cluster.api
        create(api, partitions=1)
        if case == "damaged_reply":
            proxy.alters = damage
        send_one(api, 7)
        wait_until(lambda: tabled(api) == 1, "the table has the record")
        assert isinstance(answer(api, "FROM scans"), str) == (case == "damaged_reply")
        proxy.alters = lambda _, content: content
        restart_every_node(cluster)
        assert within(20, lambda: not isinstance(answer(api, "FROM scans"), str)), answer(api, "FROM scans")
