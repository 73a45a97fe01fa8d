"""A fault of the one node that has a sink must not cost the topic its windows. A `control` leaves out the fault."""

import subprocess
import time
from pathlib import Path

import pytest

from faults.chaos.rigs import EXCHANGE_PORT, FAKETIME
from faults.chaos.sandbox import CLIENTS_ADDRESS, Network, sever
from support.etcd import running_etcd
from support.kafka import read_topic, running_kafka
from support.machines import Nodes, run_in_sandbox, wrong_clock
from support.processes import wait_until
from support.scans import PER_SECOND, create, deliver, windows, within
from support.streams import scan


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    """It applies its default retention of a week each second, and not every five minutes."""
    prompt = "log.retention.check.interval.ms=1000\nlog.initial.task.delay.ms=1000\n"
    with running_kafka(tmp_path_factory.mktemp("kafka"), size=1, controllers=1, more_properties=prompt) as kafka:
        yield kafka


@pytest.mark.parametrize(
    "offset_s",
    [
        pytest.param(2 * 3600, id="two hours fast"),
        pytest.param(-8 * 86400, id="eight days slow"),
        pytest.param(-600, id="control"),
    ],
)
def test_a_topic_gets_its_windows_though_the_sinks_node_has_a_wrong_clock(tmp_path, kafka, offset_s):
    waits, source = tmp_path / "waits.so", Path(__file__).parents[1] / "faults" / "chaos" / "waits.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", waits], check=True)
    kafka.create_topic(topic := f"out{offset_s}", 1, replicas=1)
    with Nodes(tmp_path, kafka=kafka.addresses) as nodes:
        api, _, _ = map(nodes.start, "abc")
        create(api, partitions=1)
        job = api.submit(PER_SECOND)
        nodes.firstlight.run("sink", "allow", topic=topic, cluster=api.url)
        nodes.firstlight.run("sink", "create", "out", query=job, topic=topic, cluster=api.url)

        def sink() -> dict:
            return api.json("GET", "/v1/sinks/out")

        name = sink()["node"]
        nodes.stop(name)
        clock = wrong_clock(f"{offset_s:+}") | {"LD_PRELOAD": f"{FAKETIME} {waits}", "NO_FAKE_STAT": "1"}
        api = nodes.start(name, clock)
        wait_until(lambda: sink()["node"] == name, "the sink is back on its node")
        deliver(api, [scan(0, time.time() + 1)], "0")
        assert windows(api, job, 1, seconds=60)[0]
        assert within(20, lambda: sink()["delivered"] == 1), str(sink())
        time.sleep(4)
        assert read_topic(kafka.addresses, topic), "a window that was delivered seconds ago has gone from the topic"


@pytest.mark.parametrize(
    "cut_off",
    [
        "its node",
        pytest.param("another", id="control"),
    ],
)
def test_a_topic_gets_its_windows_though_one_node_cannot_reach_kafka(tmp_path, cut_off):
    run_in_sandbox(with_a_node_cut_off_from_kafka, tmp_path, cut_off)


def with_a_node_cut_off_from_kafka(folder: Path, cut_off: str) -> None:
    network = Network()
    broker, hosts = network.add_host("broker"), {name: network.add_host(name) for name in ("n1", "n2", "n3")}
    (store := folder / "store").mkdir()
    options = {"store": store, "cluster_dir": None, "allow_plain_text": True}
    with (
        running_kafka(folder / "kafka", hosts=[broker] * 3, size=1, controllers=1) as kafka,
        running_etcd(folder / "etcd", host=CLIENTS_ADDRESS) as etcd,
        Nodes(folder, kafka=kafka.addresses, etcd=etcd.endpoints, **options) as nodes,
    ):
        apis = {}
        for name, host in hosts.items():
            nodes.host, nodes.options["exchange_listen"] = host.address, f"{host.address}:{EXCHANGE_PORT}"
            api = apis[name] = nodes.start(name, wrapper=host.command([]))
        kafka.create_topic("out", 1, replicas=1)
        create(api, partitions=1)
        job = api.submit(PER_SECOND)
        nodes.firstlight.run("sink", "allow", topic="out", cluster=api.url)
        nodes.firstlight.run("sink", "create", "out", query=job, topic="out", cluster=api.url)
        own = api.json("GET", "/v1/sinks/out")["node"]
        another, healthy = (name for name in hosts if name != own)
        api, victim = apis[healthy], hosts[own if cut_off == "its node" else another]
        with network.ruled_by(sever([victim.address], [broker.address]), {}):
            deliver(api, [scan(0, time.time() + 1)], "0")
            assert windows(api, job, 1, seconds=60)[0], "the query has stalled"
            has_come = within(25, lambda: read_topic(kafka.addresses, "out"))
            assert has_come, f"the sink has sent nothing: {api.json('GET', '/v1/sinks/out')}"
