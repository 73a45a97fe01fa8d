"""Two builds in one cluster. To run these against a second real build, name its binary in `OTHER_FIRSTLIGHT`."""

import json
import time
from collections import Counter
from datetime import datetime
from itertools import pairwise

import pytest

from support import data, endless, scans, streams
from support.binary import Firstlight, another_build
from support.cluster import Cluster, running_cluster
from support.etcd import running_etcd
from support.events import final, parse_event
from support.files import parquet
from support.machines import Nodes
from support.oracle import Oracle
from support.pause_points import held_in_scan
from support.processes import is_running, kill, wait_until
from support.promises import assert_promises_kept
from support.webhook import running_webhook

ROWS = 50_000
SMALL = {"threads": 1, "memory": "512MiB"}
TOTALS = """SELECT count(*) AS n, sum(count(*)) OVER (ORDER BY window_start) AS total
    FROM TUMBLE(scans, scan_time, INTERVAL '1 second', empty_windows => true) GROUP BY window_start"""


@pytest.fixture(scope="module")
def new_build(tmp_path_factory):
    folder = tmp_path_factory.mktemp("builds")
    with Nodes(folder) as nodes:
        (node,) = nodes.start("a").json("GET", "/v1/nodes")
    yield another_build(node["build"], folder)
    (folder / "other-build").unlink(missing_ok=True)


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    rows = data.select(f"SELECT i AS id, 'lane' || i % 4 AS lane, 10 * unit(i, 1) AS kg FROM range({ROWS}) AS r(i)")
    return {"endless": data.write_parquet_folder(tmp_path_factory.mktemp("rolling"), rows, block_rows=250)}


def builds(api) -> dict[str, str]:
    return {node["id"]: node["build"] for node in api.json("GET", "/v1/nodes")}


def states(api) -> dict[str, str]:
    return {job["job"]: job["state"] for job in api.json("GET", "/v1/jobs")}


def start_missing(cluster: Cluster, build: Firstlight, nodes: int) -> None:
    build.run("cluster", "up", dir=cluster.folder, nodes=nodes)
    cluster.look_up()


def test_nodes_change_build_in_turn_while_records_flow(firstlight, new_build, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=3, **SMALL) as cluster, running_webhook() as webhook:
        streams.create(cluster, "scans", partitions=3)
        job, old = cluster.api.submit(TOTALS, name="totals", since="start"), builds(cluster.api)["node0"]
        cluster.run("sink", "allow", webhook=f"{webhook.url}/")
        cluster.run("sink", "create", "out", query="totals", webhook=f"{webhook.url}/out")
        times: list[float] = []

        def send_to(api) -> None:
            times.extend(now := [time.time()] * 5)
            scans.deliver(api, [streams.scan(len(times) - at, at_s) for at, at_s in enumerate(now)], str(len(times)))

        def send_until_a_new_window() -> None:
            seen = len(webhook.taken("/out"))
            wait_until(
                lambda: [send_to(it.api) for it in cluster.nodes] and len(webhook.taken("/out")) > seen, "a window"
            )

        for turn in range(3):
            send_until_a_new_window()
            # From the second turn on, the request goes through a node of the other build.
            leaver, staying = cluster.nodes[turn], cluster.nodes[turn - 1].api
            staying.json("POST", f"/v1/nodes/{leaver.id}/drain")
            wait_until(lambda: send_to(staying) or not is_running(leaver.pid), "the node has left")  # noqa: B023
            start_missing(cluster, new_build, 3)
            assert list(builds(staying).values()).count(old) == 2 - turn
            send_until_a_new_window()
            coordinator = cluster.api.json("GET", f"/v1/jobs/{job}")["coordinator"]
            assert (builds(staying)[coordinator] == old) == (turn == 0)

        wait_until(lambda: scans.tabled(cluster.api) == len(times), "every record is in the table")
        on_time = "SELECT floor(epoch(scan_time))::BIGINT AS s FROM scans WHERE _timing = 'on_time'"
        counts = Counter(row["s"] for row in streams.rows(cluster, on_time))
        assert streams.rows(cluster, "SELECT count(DISTINCT id) AS n FROM scans") == [{"n": len(times)}]
        seconds = range(min(counts), max(counts) + 1)
        found, error = scans.windows(cluster.api, job, len(seconds), 60)
        assert (error, [datetime.fromisoformat(it["start"]).timestamp() for it in found]) == (None, list(seconds))
        assert [it["rows"][0]["n"] for it in found] == [counts[second] for second in seconds]
        totals = [0] + [int(it["rows"][0]["total"]) for it in found]
        assert [after - before for before, after in pairwise(totals)] == [counts[second] for second in seconds]
        wait_until(lambda: webhook.taken("/out")[: len(found)] == found, "the sink has sent the same windows")


def test_two_builds_never_share_a_job(firstlight, new_build, tables, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=2, **SMALL) as cluster:
        cluster.add_tables(tables)
        start_missing(cluster, new_build, 3)
        first, second, new = cluster.nodes
        assert len(set(builds(new.api).values())) == 2
        with held_in_scan(30) as comment:
            job = first.api.submit(f"{endless.QUICK_SQL} {comment}")
            endless.next_estimate(second.api.watch(job))
            kill(first.pid)
            wait_until(
                lambda: new.api.json("GET", f"/v1/jobs/{job}")["coordinator"] == second.id, "the job is taken over"
            )
            # The last node of its build stays for the job, and a client of the other build gets the answer.
            second.api.json("POST", f"/v1/nodes/{second.id}/drain")
            wait_until(lambda: any(it["draining"] for it in new.api.json("GET", "/v1/nodes")), "it has given notice")
        assert_promises_kept(list(new.api.watch(job)), endless.QUICK_SQL, Oracle(tables, threads=2))
        metrics = new.api.metrics()
        assert (metrics["firstlight_chunks_mapped_total"], metrics["firstlight_jobs_taken_over_total"]) == (0, 0)


def test_a_job_that_outlives_its_build_is_not_resumed_but_starts_again(firstlight, new_build, tables, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, allow_output=tmp_path / "out", **SMALL) as cluster:
        cluster.add_tables(tables)
        start_missing(cluster, new_build, 2)
        old, new = cluster.nodes
        options = {"output": tmp_path / "out/lanes", "output_format": "jsonl"}
        with held_in_scan(30) as comment:
            command = cluster.firstlight.start(
                "sql", f"{endless.QUICK_SQL} {comment}", cluster=old.api.url, format="jsonl", **options
            )
            job = parse_event(command.stdout.readline())["job"]
            endless.next_estimate(map(parse_event, command.stdout))
            kill(old.pid)
            wait_until(lambda: new.api.json("GET", f"/v1/jobs/{job}")["job"] != job, "the job has started again")
        events = [parse_event(line) for line in command.stdout]
        assert (command.wait(), events[-1]["type"]) == (0, "final"), command.stderr.read()
        successor = events[-1]["job"]
        assert f"started again as job {successor}" in events[-1]["warnings"][0]
        assert states(new.api) == {job: "failed", successor: "finished"}
        assert new.api.metrics()["firstlight_chunks_mapped_total"] >= ROWS / 250
        written = [json.loads(line) for part in (tmp_path / "out/lanes").glob("part*") for line in part.open()]
        assert sum(row["n"] for row in written) == ROWS


def test_a_job_that_starts_again_keeps_the_time_of_its_submit(firstlight, new_build, tables, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_tables(tables)
        final(cluster.api.run("CREATE VIEW stamped AS SELECT kg, now() AS stamp FROM endless"))
        start_missing(cluster, new_build, 2)
        old, new = cluster.nodes
        with held_in_scan(30) as comment:
            before = time.time()
            sources = ["now() AS stamp FROM endless", "max(stamp) AS stamp FROM stamped"]
            jobs = [old.api.submit(f"SELECT sum(kg) AS kg, {source} {comment}") for source in sources]
            after = time.time()
            time.sleep(1.5)
            kill(old.pid)
            wait_until(
                lambda: all(new.api.json("GET", f"/v1/jobs/{it}")["job"] != it for it in jobs), "both start again"
            )
        for job in jobs:
            *_, last = new.api.watch(job)
            assert before - 0.5 < datetime.fromisoformat(last["rows"][0]["stamp"]).timestamp() < after + 0.5


def test_jobs_that_nobody_watches_start_again_too_and_only_once(firstlight, new_build, tables, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_tables(tables)
        start_missing(cluster, new_build, 3)
        old, new, other = cluster.nodes
        with held_in_scan(30) as comment:
            sql = f"SELECT lane, count(*) AS n, max(kg) AS kg {comment} FROM endless GROUP BY lane"
            query, unwanted, saving = map(old.api.submit, [sql, sql, f"CREATE TABLE lanes AS {sql}"])
            with_receipt = old.api.submit(sql, receipt=True)
            kill(old.pid)
            # Only a listing asks nothing of the jobs themselves.
            wait_until(lambda: Counter(states(new.api).values()) == {"failed": 4, "running": 3}, "three start again")
            other.api.cancel(unwanted)
            kill(other.pid)
        ended = {"failed": 4, "finished": 2, "stopped": 1}
        wait_until(lambda: Counter(states(new.api).values()) == ended, "they have ended")
        assert new.api.result(query)["n"].to_pylist() == [ROWS // 4] * 4
        assert list(new.api.watch(saving))[-1]["type"] == "final"
        assert scans.answer(new.api, "SELECT sum(n)::BIGINT AS n FROM lanes") == [{"n": ROWS}]
        *_, ending = new.api.watch(with_receipt)
        assert "begun by build" in ending["message"]
        assert (ending["code"], ending["resubmit"]) == ("build_changed", True)


def test_a_job_starts_again_only_on_the_tables_that_it_meant(firstlight, new_build, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, **SMALL) as cluster:
        folders = {name: tmp_path / name for name in ("longer", "wider")}
        for name, folder in folders.items():
            folder.mkdir()
            (folder / "0.parquet").write_bytes(parquet({"id": [1]}))
            cluster.add_table(name, folder)
        streams.create(cluster, "scans", "10m")
        scans.deliver(cluster.api, [streams.scan(1, time.time())], "first")
        streams.wait_for_records(cluster, "scans", 1)
        for name in ("kept", "replaced"):
            final(cluster.api.run(f"CREATE TABLE {name} AS FROM longer"))
        start_missing(cluster, new_build, 2)
        old, new = cluster.nodes
        with held_in_scan(0) as comment:
            sql = f"SELECT sum(id % 7)::INT AS ids {comment} FROM "
            jobs = {name: old.api.submit(sql + name) for name in [*folders, "scans", "kept", "replaced"]}
            (folders["longer"] / "1.parquet").write_bytes(parquet({"id": [2, 7]}))
            (folders["wider"] / "1.parquet").write_bytes(parquet({"id": [2, 7], "kg": [1, 1]}))
            scans.deliver(new.api, [streams.scan(2, time.time())], "second")
            streams.wait_for_records(cluster, "scans", 2)
            final(new.api.run("CREATE OR REPLACE TABLE replaced AS FROM longer"))
            kill(old.pid)
        endings = {name: list(new.api.watch(job))[-1] for name, job in jobs.items()}
        assert {name: ending.get("code") or ending["rows"][0]["ids"] for name, ending in endings.items()} == {
            "longer": 3,
            "scans": 3,
            "kept": 1,
            "wider": "build_changed",
            "replaced": "build_changed",
        }


def test_a_node_does_not_start_beside_one_of_another_stored_format(tmp_path):
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        nodes.start("a")
        (key,) = (key for key in etcd.stored_keys() if key.endswith("/format"))
        # An entry of the release before starts with its build and its name, and has no format.
        etcd.put({key.replace("/format", "/nodes/old").encode(): b"\x08" + b"0d75ffb4" + b"\x03old"})
        assert nodes.start("b") is None
        assert "node old runs build 0d75ffb4" in (log := (tmp_path / "b.log").read_text())
        assert "stop every node first" in log
