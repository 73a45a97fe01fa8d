"""`GET /v1/jobs` has every job."""

from support.binary import Firstlight
from support.cluster import running_cluster
from support.machines import SMALL


def test_a_job_is_listed_before_its_first_state_is_stored(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        states = cluster.folder / "shared" / "metadata" / "keys" / "job_states%2F"
        states.symlink_to(tmp_path / "nowhere")
        try:
            job = cluster.api.submit("SELECT 1 AS n")
            assert [(it["job"], it["state"]) for it in cluster.api.json("GET", "/v1/jobs")] == [(job, "running")]
        finally:
            states.unlink()
