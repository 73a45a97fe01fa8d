"""A job that starts again after an upgrade does what it said, or nothing."""

import fcntl
import signal
from contextlib import suppress

import pytest

import functions
from firstlight import Job, program
from support.binary import another_build
from support.cluster import running_cluster
from support.files import SMALL, folder_of, parquet
from support.machines import NO_REPLY
from support.processes import is_running, trap, wait_until
from support.scans import answer


@pytest.mark.parametrize("codes", [pytest.param(2000, id="long"), pytest.param(500, id="control")])
def test_a_view_that_is_saved_after_an_upgrade_has_its_whole_text(firstlight, tmp_path, codes):
    listed = ",".join(f"'{number:036}'" for number in range(codes))
    sql = f"CREATE VIEW watched AS SELECT * FROM range({codes}) AS r(i) WHERE lpad(i::VARCHAR, 36, '0') IN ({listed})"
    with running_cluster(firstlight, tmp_path, nodes=1, **SMALL) as cluster:
        (old,), (listing,) = cluster.nodes, cluster.api.json("GET", "/v1/nodes")
        cluster.api.run("SELECT 1")
        # The node dies as it stores the job's first state.
        with trap(cluster.folder / "shared/metadata/keys/job_states%2F", fcntl.DN_CREATE, old.pid, signal.SIGKILL):
            with suppress(*NO_REPLY):
                cluster.api.submit(sql, idempotency_key="view")
            wait_until(lambda: not is_running(old.pid), "the node has died")
        another_build(listing["build"], tmp_path).run("cluster", "up", dir=cluster.folder)
        (tmp_path / "other-build").unlink(missing_ok=True)

        *_, ending = cluster.api.watch(cluster.api.submit(sql, idempotency_key="view"))
        if ending.get("resubmit"):
            *_, ending = cluster.api.run(sql)
        assert ending["type"] == "final", ending
        found = answer(cluster.api, "SELECT count(*) AS n FROM watched")
        assert found == [{"n": codes}], f"the view has {found} of {codes} rows"


@pytest.mark.parametrize("case", ["replaced", "control"])
def test_a_program_starts_again_only_on_the_table_that_it_meant(firstlight, tmp_path, case):
    with running_cluster(firstlight, tmp_path, nodes=1, **SMALL) as cluster:
        (listing,), hold = cluster.api.json("GET", "/v1/nodes"), tmp_path / "hold"
        cluster.add_table("t", folder_of(tmp_path / "meant", {"0.parquet": parquet({"depot": ["York"]})}))
        hold.touch()
        counting = Job(functions.depot_of, functions.total)
        body = program.submission(counting, program.Table("t"), files=(), python=None, timeout="2m")
        (step,) = body["program"]["code"]["commands"]["steps"]
        step["mapper"] = f"while [ -e {hold} ]; do sleep 0.1; done; {step['mapper']}"
        job = cluster.api.json("POST", "/v1/jobs", body)["job"]
        if case == "replaced":
            cluster.run("table", "drop", "t")
            cluster.add_table("t", folder_of(tmp_path / "other", {"0.parquet": parquet({"depot": ["Hull"], "n": [1]})}))
        cluster.down()
        hold.unlink()
        another_build(listing["build"], tmp_path).run("cluster", "up", dir=cluster.folder)
        (tmp_path / "other-build").unlink(missing_ok=True)

        *_, ending = cluster.api.watch(job)
        outcome = ending.get("code") or ending["rows"][0]["key"]
        assert outcome in ('"York"', "build_changed"), f"it ended with {ending}"
