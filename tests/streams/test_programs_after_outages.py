"""A continuous command goes on although what it calls, for which a file stands, was or is out of reach."""

import shutil
import time

import pytest

from support.bugs import control, known_bug, repeated
from support.live_stream import record, send, stream
from support.processes import kill, wait_until

#: They take about half a minute.
ATTEMPTS_MAX = 20


def start(cluster, **options) -> str:
    with cluster.firstlight.start("mapreduce", cluster=cluster.urls, stream="s", reducer="wc -l", **options) as client:
        (job,) = wait_until(cluster.running_jobs, "the job has started")
        client.kill()
    return job


@pytest.mark.parametrize("is_killed", [pytest.param(False, id="cut_off"), control(True)])
@known_bug("windows-command-stays-on-a-cut-off-node", match="the mapper stayed")
@repeated(3)
def test_a_mapper_leaves_the_one_node_that_cannot_reach_its_service(tmp_path, is_killed):
    """The first node to map a record of customs is cut off from then on. In the control, it is then killed."""
    cut_off = tmp_path / "cut-off"
    mapper = f"""node=${{PWD%/programs/*}}
        if grep -q customs && ! test -e {cut_off}; then ln -sT $node {cut_off}; fi
        test "$(readlink {cut_off})" != $node && echo seen"""
    with stream(tmp_path, "1s", {"nodes": 3}, partitions=1, idle="1s") as cluster:
        job = start(cluster, window="1s", mapper=mapper)
        send(cluster, record(time.time(), code="local"))
        wait_until(lambda: cluster.api.json("GET", f"/v1/jobs/{job}")["windows"], "the first window is published")
        send(cluster, record(time.time() + 5, code="customs"))
        wait_until(cut_off.exists, "a node is cut off")
        other, _, node = sorted(cluster.nodes, key=lambda it: it.dir.samefile(cut_off))
        if is_killed:
            kill(node.pid)

        def has_published() -> bool:
            attempts = other.api.text("GET", f"/v1/jobs/{job}/log").count("exit status: 1")
            assert attempts < ATTEMPTS_MAX, f"the mapper stayed on {node.id} for {attempts} attempts"
            return other.api.json("GET", f"/v1/jobs/{job}")["windows"] == 2

        wait_until(has_published, "the second window is published")


@pytest.mark.parametrize("has_outage", [pytest.param(True, id="outage"), control(False)])
@known_bug("windows-failed-chunk-ends-a-query-on-a-rerun", match="not deterministic")
def test_a_chunk_that_failed_in_an_outage_can_be_mapped_again(tmp_path, has_outage):
    """Losing the checkpoints makes it certain that the chunk is mapped again."""
    service, day_s = tmp_path / "service", 86_400
    if not has_outage:
        service.touch()
    with stream(tmp_path, "1s", {"nodes": 1}, partitions=1) as cluster:
        job, moment = start(cluster, window="1day", mapper=f"cat {service} -"), time.time() - 5 * day_s
        send(cluster, record(moment))
        next(it for it in cluster.api.watch(job) if it["type"] == "provisional" and it["records"])
        service.touch()
        kill(cluster.nodes[0].pid)
        shutil.rmtree(cluster.store_folder / "checkpoints", ignore_errors=True)
        cluster.up()
        for _ in range(3):
            send(cluster, record(moment + 2 * day_s))

        def has_published() -> int:
            found = cluster.api.json("GET", f"/v1/jobs/{job}")
            assert found["state"] == "running", found["error"]
            return found["windows"]

        wait_until(has_published, "the window is published")
