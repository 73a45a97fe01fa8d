"""A continuous command that can never succeed says so."""

import time

import pytest

from support.bugs import control
from support.live_stream import record, send, stream
from support.processes import wait_until

#: A batch job gives up after eight.
TRIES_MAX = 20


@pytest.mark.parametrize("target", [pytest.param("codes.txt", id="in_place"), control("sorted.txt")])
def test_a_continuous_command_that_writes_to_its_file_gives_a_window_or_an_error(tmp_path, target):
    (codes := tmp_path / "codes.txt").write_text("south\nnorth\n")
    mapper = f"chmod u+w codes.txt; sort -o {target} codes.txt; grep -F -f {target}"
    with stream(tmp_path, "1s", {"nodes": 2}, partitions=1, idle="1s") as cluster:
        options = {"stream": "s", "window": "1s", "file": codes, "mapper": mapper, "reducer": "wc -l", "name": "kept"}
        with cluster.firstlight.start("mapreduce", cluster=cluster.urls, **options) as client:
            wait_until(cluster.running_jobs, "the job has started")
            client.kill()
        send(cluster, record(time.time(), code="north"))

        def outcome() -> str | None:
            job = cluster.api.json("GET", "/v1/jobs/kept")
            if job["windows"] or job["state"] == "failed":
                return "told"
            # Each try of the task makes three attempts.
            return "silent" if cluster.run("log", job["job"]).count("so it is run again") > 3 * TRIES_MAX else None

        assert wait_until(outcome, "the task has been tried") == "told", f"no window and no error in {TRIES_MAX} tries"
