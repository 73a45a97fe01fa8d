"""HDFS has real folders, with permissions and rules for their names, which S3 lacks."""

from contextlib import suppress
from subprocess import TimeoutExpired

import pytest

from support.bugs import known_bug
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, last_event
from support.hdfs import running_hdfs

LISTS_TOO_MUCH = known_bug("tables-hdfs-private-folder-fails-a-table", match="Permission denied")
MODES = pytest.mark.parametrize("mode", [pytest.param(700, marks=LISTS_TOO_MUCH), pytest.param(755, id="control")])


@pytest.fixture(scope="module")
def hdfs(tmp_path_factory):
    with running_hdfs(tmp_path_factory.mktemp("hdfs")) as running:
        running._call("PUT", "reports", "MKDIRS&permission=777")
        yield running


@pytest.fixture
def cluster(hdfs, tmp_path):
    """Its node is not HDFS's superuser."""
    firstlight = FIRSTLIGHT.with_variables(**hdfs.variables, HADOOP_USER_NAME="firstlight-node")
    with running_cluster(firstlight, tmp_path, nodes=1, allow_output=f"{hdfs.url}/reports", **SMALL) as running:
        yield running


@MODES
def test_another_users_hidden_folder_fails_no_query(cluster, hdfs, mode):
    hdfs.write(f"staged-{mode}/a.csv", b"k\n1\n2\n")
    cluster.add_table("t", f"{hdfs.url}/staged-{mode}")
    hdfs._call("PUT", f"staged-{mode}/.hive-staging_1", f"MKDIRS&permission={mode}")
    assert cluster.sql("SELECT sum(k) AS k FROM t")[-1]["rows"] == [{"k": 3}]


@MODES
def test_a_glob_needs_no_access_to_a_folder_that_it_does_not_match(cluster, hdfs, mode):
    hdfs.write(f"lake-{mode}/scans-1/a.csv", b"k\n1\n2\n")
    hdfs._call("PUT", f"lake-{mode}/payroll", f"MKDIRS&permission={mode}")
    cluster.add_table("t", f"{hdfs.url}/lake-{mode}/scans-*/*.csv")
    assert cluster.sql("SELECT sum(k) AS k FROM t")[-1]["rows"] == [{"k": 3}]


@pytest.mark.parametrize(
    "name",
    [
        "2026-03-01T10:30",
        "late-deliveries-by-depot-from-2026-03-01T10:30",
        pytest.param("late-deliveries-by-depot-from-2026-03-01T10-30", id="control"),
    ],
)
def test_an_output_whose_name_hdfs_forbids_is_refused(cluster, hdfs, name):
    """HDFS takes no colon in a name. The staging folder has only the first 40 characters of the output's."""
    output = f"{hdfs.url}/reports/{name}"
    with cluster.firstlight.start("sql", "SELECT 1 AS n", cluster=cluster.urls, output=output) as command:
        with suppress(TimeoutExpired):
            command.communicate(timeout=15 if ":" in name else 120)
        status = command.poll()
        command.kill()
    assert status is not None, "there is neither an output nor an error"
    assert status == (1 if ":" in name else 0)


@pytest.mark.parametrize("name", ["empty", "control"])
def test_an_output_onto_an_empty_folder_is_written_or_refused_at_once(cluster, hdfs, name):
    if name == "empty":
        hdfs._call("PUT", f"reports/{name}", "MKDIRS")
    output = f"{hdfs.url}/reports/{name}"
    last_event("sql", "SELECT 1 AS n", firstlight=cluster.firstlight, cluster=cluster.urls, output=output)
    for job in cluster.api.json("GET", "/v1/jobs"):
        *_, last = cluster.api.watch(job["job"])
        assert last["type"] == "final", last["message"]
