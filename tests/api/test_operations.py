"""What operators see: metrics, logs, probes and listings."""

import json
import re
import signal
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from prometheus_client.openmetrics.parser import text_string_to_metric_families

from support import endless
from support.api import Api, RefusedError
from support.cluster import Cluster, running_cluster
from support.etcd import running_etcd
from support.processes import freeze, wait_until

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"


@pytest.fixture(scope="module")
def own_cluster(firstlight, endless_tables, tmp_path_factory) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("operations"), nodes=2, threads=1) as cluster:
        cluster.add_tables(endless_tables)
        yield cluster


def test_prometheus_can_read_the_metrics_and_each_job_is_counted_once(own_cluster):
    before = own_cluster.api.metrics()
    own_cluster.api.run(endless.QUICK_SQL)
    after = own_cluster.api.metrics()
    for name in (
        "first_estimate_seconds_count",
        "usable_estimate_seconds_count",
        'jobs_ended_total{state="finished"}',
    ):
        assert after[f"firstlight_{name}"] == before[f"firstlight_{name}"] + 1
    families = list(text_string_to_metric_families(own_cluster.api.text("GET", "/metrics")))
    assert all(family.name.startswith("firstlight_") for family in families)


def test_each_line_of_a_log_is_json(own_cluster):
    job = own_cluster.api.run(endless.QUICK_SQL)[0]["job"]
    log = own_cluster.folder / "logs" / f"{own_cluster.nodes[0].id}.log"
    entries = [json.loads(line) for line in log.read_text().splitlines()]
    assert all({"timestamp", "level", "message"} <= entry.keys() for entry in entries)
    assert [entry["state"] for entry in entries if entry.get("job") == job] == ["finished"]


def test_a_running_job_shows_its_parts_and_its_nodes_their_load(own_cluster):
    api, names = own_cluster.nodes[1].api, {node.id for node in own_cluster.nodes}
    job = own_cluster.api.submit(endless.SQL, maps=10, reducers=2)
    endless.next_estimate(api.watch(job))
    seen = api.json("GET", f"/v1/jobs/{job}")
    assert (seen["state"], seen["user"], len(seen["maps"]), len(seen["reducers"])) == ("running", "admin", 10, 2)
    share = sum(one["committed"] for one in seen["maps"]) / sum(one["chunks"] for one in seen["maps"])
    assert seen["coverage"] == pytest.approx(share, rel=0.05)
    assert {one["node"] for one in seen["maps"] + seen["reducers"]} <= names

    def is_held() -> bool:
        return any(
            node["held"] and node["held"]["memory_bytes"] for node in api.json("GET", f"/v1/jobs/{job}")["nodes"]
        )

    def are_busy() -> bool:
        return all(node.get("load", {}).get("busy_threads") for node in api.json("GET", "/v1/nodes?load=true"))

    wait_until(is_held, "the job's state shows")
    wait_until(are_busy, "both nodes show as busy")
    assert "of 10 maps done; 2 reducers" in own_cluster.run("progress", job)
    assert all(name in own_cluster.run("nodes") for name in names)
    api.cancel(job)
    assert api.json("GET", f"/v1/jobs/{job}")["state"] == "stopped"


def test_a_node_that_has_lost_etcd_is_healthy_but_not_ready(firstlight, tmp_path):
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        running_cluster(firstlight, tmp_path, nodes=1, threads=1, etcd=etcd.endpoints) as cluster,
    ):
        anyone = Api(cluster.api.url, None)

        def is_ready() -> bool:
            try:
                return anyone.text("GET", "/readyz") == "ok\n"
            except RefusedError as refusal:
                assert refusal.status == 503  # noqa: PT017
                return False

        wait_until(is_ready, "it is ready")
        freeze(etcd.members[0].process.pid)
        wait_until(lambda: not is_ready(), "it is not ready")
        assert anyone.text("GET", "/healthz") == "ok\n"
        etcd.members[0].process.send_signal(signal.SIGCONT)
        wait_until(is_ready, "it is ready again")


def test_the_alerts_name_only_metrics_that_nodes_have(own_cluster):
    named = set(re.findall(r"firstlight_\w+", (DEPLOY / "alerts.yml").read_text()))
    assert named <= {sample.split("{")[0] for sample in own_cluster.api.metrics()}


def test_systemd_accepts_the_unit_and_the_node_its_options(firstlight, tmp_path):
    text = (DEPLOY / "firstlight.service").read_text()
    unit = tmp_path / "firstlight.service"
    unit.write_text(text.replace("/usr/local/bin/firstlight", str(firstlight.path)))
    verdict = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert (verdict.returncode, [line for line in verdict.stderr.splitlines() if unit.name in line]) == (0, [])

    options = {*re.findall(r" --([\w-]+)", text), *tomllib.loads((DEPLOY / "node.toml").read_text())}
    assert options <= set(re.findall(r"--([\w-]+)", firstlight.run("node", "--help")))
