"""A coordinator that keeps its lease, but alone cannot reach a store, must not hold its job up."""

from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.chaos.rigs import EXCHANGE_PORT
from faults.chaos.sandbox import CLIENTS_ADDRESS, Network, drop
from support import s3
from support.api import Api
from support.etcd import running_etcd
from support.faulty_s3 import faulty_s3
from support.machines import Nodes, run_in_sandbox
from support.pause_points import held_in_scan
from support.processes import wait_until
from support.scans import within
from support.valve import Valve

PATIENCE_S = 25


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with s3.running_s3(tmp_path_factory.mktemp("s3")) as server:
        yield server


def add_table(nodes: Nodes, api: Api) -> None:
    (path := nodes.folder / "ids.csv").write_text("id\n" + "".join(f"{number}\n" for number in range(100_000)))
    nodes.firstlight.run("table", "add", "ids", path, sample="off", cluster=api.url)


def assert_finishes(api: Api, job: str) -> None:
    def progress() -> dict:
        return api.json("GET", f"/v1/jobs/{job}")

    has_ended = within(PATIENCE_S, lambda: progress()["state"] != "running")
    assert has_ended, f"the job still waits for {progress()['coordinator']}"
    assert progress()["state"] == "finished"


@pytest.mark.parametrize(
    "coordinator",
    [
        "c",
        pytest.param("b", id="control"),
    ],
)
def test_a_large_result_comes_though_one_node_cannot_reach_the_shared_store(tmp_path, server, coordinator):
    valve = Valve(server.port)
    with valve.listener, Nodes(tmp_path, store=f"{server.url}/store") as nodes:
        apis = {name: nodes.start(name, server.variables) for name in "ab"}
        apis["c"] = nodes.start("c", s3.variables(valve.url))
        add_table(nodes, apis["a"])
        for api in apis.values():
            assert api.run("SELECT id FROM ids")[-1]["type"] == "final"
        with valve.shut():
            assert_finishes(apis["a"], apis[coordinator].submit("SELECT id FROM ids"))


@pytest.mark.parametrize(
    "lost",
    [
        "large",
        pytest.param("all", id="control"),
    ],
)
def test_a_job_finishes_though_its_coordinators_packets_to_etcd_are_lost(tmp_path, lost):
    run_in_sandbox(with_packets_lost, tmp_path, lost)


def with_packets_lost(folder: Path, lost: str) -> None:
    """A route with too small an MTU loses full packets, and passes those that renew a lease."""
    network, apis = Network(), {}
    (store := folder / "store").mkdir()
    with (
        running_etcd(folder / "etcd", host=CLIENTS_ADDRESS) as etcd,
        Nodes(folder, etcd=etcd.endpoints, store=store, cluster_dir=None, allow_plain_text=True) as nodes,
    ):
        for host in map(network.add_host, ("n1", "n2", "n3")):
            nodes.host, nodes.options["exchange_listen"] = host.address, f"{host.address}:{EXCHANGE_PORT}"
            apis[host.name] = nodes.start(host.name, wrapper=host.command([]))
        add_table(nodes, apis["n1"])
        rule = drop([host.address], [CLIENTS_ADDRESS], "ip length > 1400" if lost == "large" else "")
        with ExitStack() as faults:
            with held_in_scan(0) as pause:
                job = apis["n3"].submit(f"SELECT id % 500 AS depot, count(*) FROM ids GROUP BY ALL {pause}")
                faults.enter_context(network.ruled_by([rule], {}))
            assert_finishes(apis["n1"], job)


def test_a_node_whose_credentials_lapse_stands_aside_and_fails_no_query(tmp_path, server):
    for number in range(24):
        server.write(f"cold/{number}.csv", b"id\n" + b"1\n" * 100_000)
    with faulty_s3(server.port) as proxy, Nodes(tmp_path) as nodes:
        api = nodes.start("a", server.variables)
        lapsing = nodes.start("c", s3.variables(f"http://127.0.0.1:{proxy.port}"))
        lapsing.json("PUT", "/v1/tables/cold", {"path": f"{server.url}/cold", "sample": "off"})

        def draining() -> list[str]:
            return [node["id"] for node in api.json("GET", "/v1/nodes") if node["draining"]]

        with held_in_scan(0) as pause:
            job = lapsing.submit(f"SELECT sum(id) AS n FROM cold {pause}")
            proxy.chances = {"expired": 1}
        *_, last = api.watch(job)
        assert last.get("rows") == [{"n": 2_400_000}], last
        wait_until(lambda: draining() == ["c"], "the node has stood aside")
        proxy.chances = {}
        wait_until(lambda: not draining(), "the node takes work again")
