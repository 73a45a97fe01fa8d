"""A continuous program outlives a short outage, and a chunk that is mapped again."""

import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import streams
from support.binary import WITH_PACKAGE
from support.bugs import known_bug, repeated
from support.live_stream import eventually, record, send, stream
from support.processes import kill
from support.watching import events

PROGRAM = """
import sys
import firstlight

@firstlight.batches
def per_batch(batch):
    counts = batch["code"].value_counts()
    return zip(counts.field("values").to_pylist(), counts.field("counts").to_pylist())

def per_record(record):
    yield record["code"], 1

def total(code, counts):
    yield code, sum(counts)

if __name__ == "__main__":
    job, windows = firstlight.Job(map=globals()[sys.argv[2]], reduce=total), firstlight.Windows("s", "1day")
    list(firstlight.connect(sys.argv[1]).windows(job, windows, name="codes", every="1s"))
"""


@pytest.mark.parametrize("mapper", ["per_batch", "per_record"], ids=["batches", "control"])
@repeated(3)
def test_a_python_mapper_of_batches_can_be_run_again(tmp_path, mapper):
    """Losing the checkpoints makes it certain that chunks are mapped again. A kill alone does so now and then."""
    (tmp_path / "codes.py").write_text(PROGRAM)
    with stream(tmp_path, "1m", {"memory": "1GiB"}, partitions=1) as cluster:
        environment = cluster.firstlight.environment() | WITH_PACKAGE
        client = subprocess.Popen([sys.executable, tmp_path / "codes.py", cluster.folder, mapper], env=environment)
        try:
            assert eventually(cluster.running_jobs)
        finally:
            client.kill()
            client.wait()
        body = "\n".join(json.dumps(record(time.time(), id, f"D{id % 7}")) for id in range(9000)).encode()
        with ThreadPoolExecutor(3) as threads:
            list(threads.map(lambda _: cluster.api.json("POST", "/v1/streams/s/records", body), range(12)))
        streams.wait_for_records(cluster, "s", 12 * 9000)
        time.sleep(5)
        for node in cluster.nodes:
            kill(node.pid)
        shutil.rmtree(cluster.store_folder / "checkpoints")
        cluster.up()
        assert events(cluster, "codes", 20, until=bool) == []
        assert cluster.api.json("GET", "/v1/jobs/codes")["stats"]["chunks_rerun"]


@pytest.mark.parametrize("earlier", ["local", "customs"], ids=["only_some_records_call_it", "control"])
def test_a_short_outage_of_a_programs_service_only_delays_a_window(tmp_path, earlier):
    """The mapper needs a service, which a file stands for, only for records that go through customs."""
    service = tmp_path / "service"
    service.touch()
    mapper = f"while read -r line; do case $line in *customs*) cat {service} || exit 1;; esac; echo seen; done"
    with stream(tmp_path, "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        options = {"stream": "s", "window": "1s", "mapper": mapper, "reducer": "wc -l", "name": "seen"}
        client = cluster.firstlight.start("mapreduce", cluster=cluster.urls, **options)
        assert eventually(cluster.running_jobs)
        client.kill()
        client.communicate()
        for number, code in enumerate(["customs", earlier]):
            send(cluster, record(time.time(), code=code))
            assert len(events(cluster, "seen", 20, until=lambda found, number=number: len(found) > number)) > number
        service.unlink()
        send(cluster, record(time.time(), code="customs"))
        time.sleep(5)
        service.touch()
        found = events(cluster, "seen", 30, until=lambda found: len(found) == 3)
        assert [it.get("error") for it in found] == [None] * 3


@pytest.mark.parametrize("earlier", ["local", "customs"], ids=["only_some_records_call_it", "control"])
@known_bug("windows-long-partial-outage-is-final", match="the mapper .* failed")
def test_a_long_outage_of_a_programs_service_only_delays_a_window(tmp_path, earlier):
    service = tmp_path / "service"
    service.touch()
    mapper = f"while read -r line; do case $line in *customs*) cat {service} || exit 1;; esac; echo seen; done"
    with stream(tmp_path, "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        options = {"stream": "s", "window": "1s", "mapper": mapper, "reducer": "wc -l", "name": "seen"}
        with cluster.firstlight.start("mapreduce", cluster=cluster.urls, **options) as client:
            eventually(cluster.running_jobs)
            client.kill()
        send(cluster, record(time.time(), code=earlier))
        assert events(cluster, "seen", 20, until=bool)
        service.unlink()
        send(cluster, record(time.time(), code="customs"))
        events(cluster, "seen", 50, until=lambda found: len(found) == 2)
        service.touch()
        error = events(cluster, "seen", 60, until=lambda found: len(found) == 2)[1].get("error")
        assert not error, error
