"""A statement changes nothing after a cancel has been answered with 200."""

from contextlib import ExitStack, suppress

import pytest

from support.api import RefusedError
from support.bugs import control, known_bug
from support.cluster import cluster_folder_in
from support.machines import Nodes, away
from support.processes import wait_until
from support.scans import answer


@known_bug("saved-change-follows-a-cancel", match="the view changed after the cancel")
@pytest.mark.parametrize("is_away", [True, control(False)])
def test_a_view_stays_as_it_was_when_its_statement_was_cancelled(tmp_path, is_away):
    with Nodes(tmp_path) as nodes, ExitStack() as outage:
        api = nodes.start("a")
        api.run("CREATE VIEW v AS SELECT 1 AS n")
        assert answer(api, "FROM v") == [{"n": 1}]
        if is_away:
            outage.enter_context(away(cluster_folder_in(tmp_path / "shared" / "store") / "saved"))
        job = api.submit("CREATE OR REPLACE VIEW v AS SELECT 2 AS n")

        def has_done_its_work() -> bool:
            listed = api.json("GET", "/v1/jobs")
            return any(it["job"] == job and it["coverage"] == 1 and not it.get("coordinator") for it in listed)

        wait_until(has_done_its_work, "only the job's change is left")
        at_cancel = None
        with suppress(RefusedError):
            api.cancel(job)
            at_cancel = answer(api, "FROM v")
        outage.close()
        wait_until(lambda: list(api.watch(job))[-1]["type"] in ("final", "stopped", "error"), "the job has ended")
        assert at_cancel in (None, answer(api, "FROM v")), "the view changed after the cancel"
