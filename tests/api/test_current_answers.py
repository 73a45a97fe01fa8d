"""An exact answer of a large table, and what is saved from it, has all that was committed before its submit."""

from concurrent.futures import ThreadPoolExecutor

import deltalake
import psycopg
import pyarrow as pa
import pytest

import firstlight
from support.cluster import running_cluster
from support.events import final
from support.files import FIRSTLIGHT, SMALL, folder_of
from support.landing import exact
from support.pause_points import held_in_scan
from support.processes import freeze, kill, wait_until

SUM = "SELECT sum(n)::BIGINT AS n FROM t"
#: So many files are too many to check before a job starts.
LARGE = 1100


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(FIRSTLIGHT, tmp_path_factory.mktemp("current"), nodes=2, **SMALL) as cluster:
        yield cluster


def add_folder(cluster, folder, **options):
    cluster.add_table("t", folder_of(folder, {f"{n}.csv": "n\n1\n" for n in range(LARGE)}), sample="off", **options)
    return lambda number: folder_of(folder, {f"new-{number}.csv": "n\n1\n"})


def add_delta(cluster, folder):
    deltalake.write_deltalake(folder, pa.table({"n": [1] * LARGE, "bay": range(LARGE)}), partition_by=["bay"])
    cluster.add_table("t", folder, sample="off")
    return lambda number: deltalake.write_deltalake(folder, pa.table({"n": [1], "bay": [number]}), mode="append")


def save(cluster) -> str:
    """Saves the sum through the PostgreSQL port, and returns its notices."""
    with psycopg.connect(cluster.nodes[-1].postgres, password=cluster.api.token, autocommit=True) as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute(f"CREATE OR REPLACE TABLE kept AS {SUM}")
        return " ".join(notices)


@pytest.mark.parametrize("add", [add_folder, add_delta])
@pytest.mark.filterwarnings("ignore:.*submitted again")
def test_every_client_gets_a_load_that_has_just_been_committed(cluster, tmp_path, add):
    append = add(cluster, tmp_path)
    append(1)
    save(cluster)
    assert exact(cluster, "FROM kept") == [{"n": LARGE + 1}]
    append(2)
    assert firstlight.connect(cluster.folder).sql(SUM).to_arrow().to_pylist() == [{"n": LARGE + 2}]
    append(3)
    with ThreadPoolExecutor(4) as pool:
        answers = list(pool.map(lambda _: final(cluster.sql(SUM))["rows"], range(4)))
    assert answers == [[{"n": LARGE + 3}]] * 4


def test_a_table_that_changes_before_every_submit_is_checked_first(cluster, tmp_path):
    append, endings = add_folder(cluster, tmp_path), []
    for number in range(4):
        append(number)
        last = cluster.api.run(SUM)[-1]
        endings.append(last.get("rows") or last["resubmit"])
    assert endings == [True, True, [{"n": LARGE + 3}], [{"n": LARGE + 4}]]
    assert [cluster.api.run(SUM, until_error="1%")[0]["as_of"]["t"]["current"] for _ in range(2)] == [True, False]


def test_what_comes_of_a_table_that_may_be_old_says_so(cluster, tmp_path):
    add_folder(cluster, tmp_path, check_every="1h")(1)
    assert "t is read as of" in save(cluster)
    assert exact(cluster, "FROM kept") == [{"n": LARGE}]
    with pytest.warns(UserWarning, match="t is read as of"):
        firstlight.connect(cluster.folder).sql(SUM).exact()


def test_exact_answers_do_not_rewrite_the_entry_that_every_node_watches(cluster, tmp_path):
    add_folder(cluster, tmp_path)
    stored_times = set()
    for node in cluster.nodes * 3:
        assert final(node.api.run(SUM))["rows"] == [{"n": LARGE}]
        stored_times.add(node.api.json("GET", "/v1/tables/t")["source"]["as_of"])
    # A periodic check may fall among them.
    assert len(stored_times) <= 2


def test_a_load_is_found_while_the_first_member_is_frozen(tmp_path):
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=3, **SMALL) as cluster:
        append, (first, _, last) = add_folder(cluster, tmp_path / "files"), cluster.nodes
        freeze(first.pid)
        try:
            append(1)
            assert last.api.run(SUM)[-1]["resubmit"]
            assert final(last.api.run(SUM))["rows"] == [{"n": LARGE + 1}]
        finally:
            kill(first.pid)


def job_state_writes(node) -> float:
    return node.api.metrics()["firstlight_job_state_writes_total"]


def test_a_new_coordinator_does_not_fail_a_job_for_a_later_load(tmp_path):
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=2, **SMALL) as cluster:
        append, (first, second) = add_folder(cluster, tmp_path / "files"), cluster.nodes
        with held_in_scan(50) as comment:
            job = first.api.submit(f"{SUM} {comment}", every="10ms")
            # Its own check has been answered by the time that a later job's has.
            assert final(first.api.run(SUM))["rows"] == [{"n": LARGE}]
            # A successor knows of that check from the next job state. The second write begins once that one is stored.
            writes = job_state_writes(first)
            wait_until(lambda: job_state_writes(first) >= writes + 2, "the job's state has been stored again")
            append(1)
            kill(first.pid)
        assert final(list(second.api.watch(job)))["rows"] == [{"n": LARGE}]
