"""The id of a job that has started again after an upgrade serves for as long as the new job's does."""

import pytest

from support import data, endless
from support.api import RefusedError
from support.binary import another_build
from support.bugs import known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.pause_points import held_in_scan
from support.processes import wait_until
from support.scans import within

BUG = known_bug("jobs-restarted-job-loses-its-id", match="answered 404")


@pytest.mark.parametrize("case", [pytest.param("upgraded", marks=BUG), "control"])
def test_a_job_keeps_its_id_if_it_runs_on_for_longer_than_the_retention(firstlight, tmp_path, case):
    rows = data.select("SELECT i AS id, 'lane' || i % 4 AS lane, i AS kg FROM range(5000) AS r(i)")
    with running_cluster(firstlight, tmp_path, nodes=1, retention="3s", **SMALL) as cluster:
        cluster.add_tables({"endless": data.write_parquet_folder(tmp_path / "rows", rows, block_rows=250)})
        (node,) = cluster.api.json("GET", "/v1/nodes")
        build = another_build(node["build"], tmp_path) if case == "upgraded" else firstlight
        with held_in_scan(30) as comment:
            job, statuses = cluster.api.submit(f"{endless.QUICK_SQL} {comment}"), []
            cluster.down()
            build.run("cluster", "up", dir=cluster.folder)
            (tmp_path / "other-build").unlink(missing_ok=True)
            wait_until(lambda: case == "control" or set(cluster.running_jobs()) - {job}, "the job has started again")

            def is_refused() -> bool:
                try:
                    cluster.api.json("GET", f"/v1/jobs/{job}")
                except RefusedError as refusal:
                    statuses.append(refusal.status)
                return 404 in statuses

            within(12, is_refused)
            assert len(cluster.running_jobs()) == 1
            assert 404 not in statuses, "the job still runs, and its id is answered 404"
