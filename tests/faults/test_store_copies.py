"""What was confirmed outlives old copies of the shared store, damage to it, and a busy node."""

import json
import os
import re
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import streams
from support.api import RefusedError
from support.binary import Firstlight
from support.bugs import known_bug, repeated
from support.cluster import Cluster, running_cluster
from support.live_stream import events, restart_every_node
from support.machines import SMALL, flip_a_bit
from support.processes import freeze, kill, wait_until
from support.scans import PER_SECOND, answer, create, deliver, status, tabled, windows, within
from support.storage_faults import exchange, ids, publish, send_one, state
from support.streams import scan

RUNNING = """SELECT sum(count(*)) OVER (ORDER BY window_start) AS total
             FROM TUMBLE(scans, scan_time, INTERVAL '1 second') GROUP BY window_start"""


@pytest.fixture
def cluster(tmp_path) -> Iterator[Cluster]:
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@contextmanager
def visit(cluster: Cluster, copy: Path, case: str) -> Iterator[None]:
    """Puts a copy in the store's place for a while, unless this is the control."""
    store = copy if case == "control" else cluster.store_folder
    exchange(copy, store)
    try:
        yield
    finally:
        exchange(copy, store)


def windows_after(api, job: str, seq: int, count: int) -> list[dict]:
    """So many windows, or fewer and an error."""
    return list(islice((it for it in api.watch(job, seq) if it["type"] in ("window", "error")), count))


def copy_of_the_stopped_store(cluster: Cluster) -> Path:
    """A copy that is old enough for the cluster to know it for one."""
    cluster.down()
    copy = shutil.copytree(cluster.store_folder, cluster.folder.parent / "copy")
    cluster.up()
    time.sleep(4)
    return copy


@pytest.mark.parametrize("case", ["old_copy", "control"])
def test_running_totals_outlive_a_visit_of_an_old_copy_of_the_store(cluster, case):
    api = cluster.api
    create(api, "1s", partitions=1, idle="1s")
    job = api.submit(RUNNING)
    publish(api, job, 1)
    copy = copy_of_the_stopped_store(cluster)
    publish(api, job, 2)
    with visit(cluster, copy, case):
        send_one(api, 3)
        time.sleep(6)
    assert len(windows(api, job, 3)[0]) == 3
    restart_every_node(cluster)
    send_one(api, 4)
    found, error = windows(api, job, 4, 40)
    assert ([int(it["rows"][0]["total"]) for it in found], error) == ([1, 2, 3, 4], None), state(api, job)


@pytest.mark.parametrize("case", ["old_copy", "control"])
def test_published_windows_outlive_a_visit_of_an_old_copy_of_the_store(cluster, case):
    api = cluster.api
    create(api, "1s", partitions=1, idle="1s")
    job = api.submit(PER_SECOND)
    publish(api, job, 1)
    copy = copy_of_the_stopped_store(cluster)
    with visit(cluster, copy, case):
        send_one(api, 2)
        time.sleep(6)
    assert len(windows(api, job, 2)[0]) == 2
    for number in (3, 4):
        publish(api, job, number)
    seen = windows(api, job, 4)[0]
    restart_every_node(cluster)
    publish(api, job, 5)
    found, error = windows(api, job, 5)
    assert (found[:4], error) == (seen, None)


def accept(cluster: Cluster, copy: Path) -> None:
    """Restores a copy of the store under a stopped cluster, as docs/recovery.md says to."""
    cluster.down()
    # A lost page of decisions stops the stream, and when one is written depends on timing. So the copy gets those.
    for decisions in cluster.store_folder.glob("streams/*/decisions"):
        shutil.copytree(decisions, copy / decisions.relative_to(cluster.store_folder), dirs_exist_ok=True)
    exchange(copy, cluster.store_folder)
    refusal = cluster.firstlight.fail("cluster", "up", dir=cluster.folder)
    Path(re.findall(r"create the empty file (\S+\d)", refusal)[-1]).touch()
    cluster.up()


@pytest.mark.parametrize("case", ["accepted_copy", "flipped_bit", "control"])
@known_bug("windows-silent-on-lasting-damage", match="'state': 'running'")
def test_a_query_that_has_lost_its_running_totals_goes_on_or_fails(cluster, case):
    api = cluster.api
    create(api, "1s", partitions=1, idle="1s")
    job = api.submit(RUNNING)
    publish(api, job, 1)
    # The copy has the second window's record, and is made before that window closes.
    deliver(api, [scan(2, time.time() + 20)], "2")
    wait_until(lambda: tabled(api) == 2, "the table has both records")
    copy = copy_of_the_stopped_store(cluster)
    wait_until(lambda: api.json("GET", f"/v1/jobs/{job}")["windows"] == 2, "the second window is published")
    if case == "accepted_copy":
        accept(cluster, copy)
    else:
        kill(cluster.nodes[0].pid)
        if case == "flipped_bit":
            flip_a_bit(max(cluster.store_folder.glob("windows/*/carried/*")), 30)
        cluster.up()
    send_one(api, 3)

    def summary():
        return api.json("GET", f"/v1/jobs/{job}")

    assert within(60, lambda: summary()["state"] == "failed" or summary()["windows"] == 3), summary()


@pytest.mark.parametrize("case", ["old_copy", "control"])
def test_what_is_saved_during_a_visit_of_an_old_copy_of_the_store_is_kept_or_refused(cluster, case):
    api = cluster.api
    cluster.sql("CREATE TABLE goals AS SELECT 1 AS n")
    copy = copy_of_the_stopped_store(cluster)
    with visit(cluster, copy, case):
        job = api.submit("CREATE OR REPLACE TABLE goals AS SELECT 2 AS n")
        time.sleep(5)
    is_saved = list(api.watch(job))[-1]["type"] == "final"
    restart_every_node(cluster)
    assert answer(api, "FROM goals") == [{"n": 2 if is_saved else 1}]


@pytest.mark.parametrize("case", ["old_copy", "control"])
def test_an_earlier_result_outlives_a_visit_of_an_old_copy_of_the_store(tmp_path, case):
    """An ended job moves to the store after a quarter of the retention, and by default after three minutes."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, node_options=("--retention", "80s"), **SMALL) as cluster:
        api, copy = cluster.api, copy_of_the_stopped_store(cluster)
        job = api.submit("SELECT 42 AS n")
        assert list(api.watch(job))[-1]["rows"] == [{"n": 42}]
        with visit(cluster, copy, case):
            time.sleep(45)
        restart_every_node(cluster)
        assert api.result(job).to_pylist() == [{"n": 42}]


@pytest.mark.parametrize("case", ["old_copy", "control"])
def test_a_stream_that_is_created_during_a_visit_of_an_old_copy_of_the_store_can_be_read(cluster, case):
    api, copy = cluster.api, copy_of_the_stopped_store(cluster)
    with visit(cluster, copy, case):
        try:
            create(api, partitions=1)
        except RefusedError as refusal:
            if refusal.status != 503:
                raise
    create(api, partitions=1)
    send_one(api, 1)
    wait_until(lambda: tabled(api) == 1, "the table has the record")
    restart_every_node(cluster)
    assert ids(api) == [1]


@pytest.mark.parametrize("case", ["running_nodes", "control"])
def test_windows_that_are_published_after_an_accepted_loss_stay(cluster, case):
    api = cluster.api
    create(api, "1s", partitions=1, idle="1s")
    job = api.submit(PER_SECOND)
    publish(api, job, 1)
    copy = copy_of_the_stopped_store(cluster)
    publish(api, job, 2)
    if case == "running_nodes":
        exchange(copy, cluster.store_folder)
        log = cluster.folder / "logs" / "node0.log"
        Path(
            wait_until(
                lambda: re.findall(r"create the empty file (\S+?accept-loss-\d+)", log.read_text()), "it is refused"
            )[-1]
        ).touch()
    for number in (3, 4):
        publish(api, job, number)
    seen = windows_after(api, job, 2, 2)
    restart_every_node(cluster)
    publish(api, job, 5)
    assert ([it["seq"] for it in seen], windows_after(api, job, 2, 2)) == ([3, 4], seen)


@known_bug("streams-damaged-rows-of-windows", match="is corrupt")
def test_a_file_of_windows_with_damaged_rows_is_made_again(cluster):
    api = cluster.api
    create(api, "1s", partitions=1, idle="1s")
    publish(api, api.submit(PER_SECOND, name="busy"), 1)
    rows = answer(api, "FROM busy")
    cluster.down()
    for found in cluster.store_folder.glob("windows/*/table/*/*.parquet"):
        flip_a_bit(found, 20)
    cluster.up()
    assert within(10, lambda: answer(api, "FROM busy") == rows), answer(api, "FROM busy")


@pytest.mark.parametrize("file", ["windows", "empty", "control"])
def test_a_damaged_file_that_can_be_made_again_is(cluster, file):
    api = cluster.api
    create(api, "1s", partitions=1, idle="1s")
    publish(api, api.submit(PER_SECOND, name="busy"), 1)
    wait_until(lambda: tabled(api) == 1, "the table has the record")
    assert (answer(api, "SELECT n FROM busy"), ids(api)) == ([{"n": 1}], [1])
    cluster.down()
    pattern = {"windows": "windows/*/table/*/*.parquet", "empty": "streams/*/table/empty.parquet", "control": "none"}[
        file
    ]
    for found in cluster.store_folder.glob(pattern):
        flip_a_bit(found, found.stat().st_size - 20)
    cluster.up()
    assert within(20, lambda: (answer(api, "SELECT n FROM busy"), ids(api)) == ([{"n": 1}], [1])), (
        answer(api, "SELECT n FROM busy"),
        ids(api),
    )


@pytest.mark.parametrize("case", ["a_moment_behind", "control"])
def test_a_store_that_goes_back_by_a_moment_loses_no_record_that_the_log_still_holds(cluster, tmp_path, case):
    """As when a file server fails over to its replica."""
    api, store, node, copy = cluster.api, cluster.store_folder, cluster.nodes[0].pid, tmp_path / "copy"
    create(api, partitions=1)
    send_one(api, 0)
    wait_until(lambda: tabled(api) == 1, "the table has the first record")
    send_one(api, 1)
    is_tabled = False
    while True:
        freeze(node)
        if len(list(store.glob("streams/*/table/0-*"))) == 1 or case == "control":
            shutil.rmtree(copy, ignore_errors=True)
            shutil.copytree(store, copy)
        elif is_tabled:
            break
        if case == "control":
            break
        os.kill(node, signal.SIGCONT)
        time.sleep(0.05)
        is_tabled = tabled(api) == 2
    exchange(copy, store)
    os.kill(node, signal.SIGCONT)
    within(30, lambda: not list(cluster.folder.glob("shared/log/*/0/messages/*")))
    restart_every_node(cluster)
    in_log = len(list(cluster.folder.glob("shared/log/*/0/messages/*")))
    assert ids(api) == [0, 1], f"the log holds {in_log} batches"


@pytest.mark.parametrize("floods", [6, 0], ids=["busy_parser", "control"])
@pytest.mark.measured
@repeated(3)
def test_a_batch_that_waits_for_a_parser_is_not_taken_for_silence(tmp_path, floods):
    """A load of records that are a minute old never pauses, while another stream's senders keep the node's
    one parser busy."""
    with (
        running_cluster(Firstlight(), tmp_path, nodes=1, threads=1, memory="3GiB") as cluster,
        ThreadPoolExecutor(6) as senders,
    ):
        api, began, waits = cluster.api, time.time() - 60, []
        create(api, "1s", partitions=1, idle="1s")
        streams.create(cluster, "other", partitions=1)
        line = scan(0, time.time()) | {f"k{number}": 1 for number in range(40)}
        flood = (json.dumps(line, separators=(",", ":")) + "\n").encode() * 35_000
        pq.write_table(pa.table({"n": range(30_000)}), tmp_path / "t.parquet")
        cluster.add_table("t", tmp_path / "t.parquet")
        busy = api.submit("SELECT count(*) FROM t AS a, t AS b WHERE md5(CAST(a.n * b.n AS VARCHAR)) = 'x'")
        for number in range(40):
            for _ in range(floods if number == 20 else 0):
                senders.submit(api.json, "POST", "/v1/streams/other/records", flood)
            at = time.time()
            deliver(api, [scan(number, began + number / 10)], str(number))
            waits.append(time.time() - at)
            time.sleep(0.1)
        api.cancel(busy)
        wait_until(lambda: tabled(api) == 40, "the table has every record")
        assert status(api)["records"]["late"] == 0, f"the longest wait was {max(waits):.1f} s"


@pytest.mark.parametrize("case", ["flipped_bit", "control"])
@known_bug("windows-silent-on-lasting-damage", match='"state": "running"')
def test_a_query_that_needs_a_damaged_file_of_its_stream_says_so(cluster, case):
    api = cluster.api
    create(api, "1s", partitions=1, idle="1s")
    send_one(api, 1)
    wait_until(lambda: tabled(api) == 1, "the table has the record")
    cluster.down()
    if case == "flipped_bit":
        flip_a_bit(next(cluster.store_folder.glob("streams/*/table/0-*.parquet")), 20)
    cluster.up()
    job = api.submit(PER_SECOND, since="start")
    found, error = windows(api, job, 1, 45)
    told = json.dumps(
        [api.json("GET", f"/v1/jobs/{job}"), events(cluster, job), api.text("GET", f"/v1/jobs/{job}/log")]
    )
    assert found or error or "checksums" in told, told
