"""No job writes among the cluster's own objects, even if `--allow-output` names a folder above the store."""

import pytest

from support.cluster import cluster_folder_in
from support.machines import Nodes


@pytest.mark.parametrize("allowed", ["data", "data/reports"])
def test_an_output_in_the_clusters_own_folder_is_refused(tmp_path, allowed):
    (store := tmp_path / "data" / "store").mkdir(parents=True)
    with Nodes(tmp_path, store=store, allow_output=tmp_path / allowed) as nodes:
        api = nodes.start("a")
        token = nodes.firstlight.run("token", "create", "ana", cluster=api.url).strip()
        target = cluster_folder_in(store) / "samples" / "mine"

        analyst = nodes.firstlight.with_variables(FIRSTLIGHT_TOKEN=token)
        done = analyst.attempt("sql", "SELECT 1", output=target, cluster=api.url)
        assert not target.exists(), "an analyst has written into the store"
        assert "cannot write to" in done.stderr


def test_an_output_among_the_embedded_logs_is_refused(tmp_path):
    with Nodes(tmp_path, allow_output=tmp_path) as nodes:
        api, target = nodes.start("a"), tmp_path / "shared" / "log" / "mine"
        assert "keeps its own files" in nodes.firstlight.fail("sql", "SELECT 1", output=target, cluster=api.url)
