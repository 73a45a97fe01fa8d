"""The steps of docs/recovery.md, and a retention, keep the promises about records and windows."""

import json
import shutil
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from confluent_kafka.admin import OffsetSpec

from support import streams
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.files import SMALL
from support.kafka import read_topic, running_kafka
from support.operating import LONG_AGO, copy
from support.processes import kill, wait_until
from support.scans import PER_SECOND, answer, create, deliver, status, windows, within
from support.streams import scan, wait_for_records

IDS = "SELECT id FROM scans ORDER BY id"

FIRST_IDS = "SELECT count(*) AS n, min(id) AS first FROM TUMBLE(scans, scan_time, INTERVAL '1 second')"


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


def ids(api: Api) -> list[int] | str:
    rows = answer(api, IDS)
    return rows if isinstance(rows, str) else [row["id"] for row in rows]


def wait_for_trim(cluster: Cluster) -> None:
    wait_until(lambda: not list(cluster.folder.glob("shared/log/*/0/messages/*")), "the log is trimmed")


def lose_the_metadata_and_recover(cluster: Cluster) -> None:
    """The steps of "If etcd is lost or restored", for a stopped cluster."""
    old_store = cluster.store_folder
    shutil.rmtree(cluster.folder / "shared" / "metadata")
    cluster.up()
    (new_store,) = set(old_store.parent.glob("cluster-*")) - {old_store}
    (folder,) = (old_store / "streams").rename(new_store / "streams").iterdir()
    cluster.run("stream", "recover", "scans", folder.name)
    shutil.rmtree(old_store)


def back_up_both_stores(cluster: Cluster, backup: Path) -> None:
    cluster.down()
    backup.mkdir()
    for part in ("metadata", "store"):
        copy(cluster.folder / "shared" / part, backup / part)
    cluster.up()


def restore_both_stores(cluster: Cluster, backup: Path) -> None:
    kill(cluster.nodes[0].pid)
    for part in ("metadata", "store"):
        shutil.rmtree(cluster.folder / "shared" / part)
        copy(backup / part, cluster.folder / "shared" / part)


def is_refused_at_the_start(cluster: Cluster) -> bool:
    started = cluster.firstlight.attempt("cluster", "up", dir=cluster.folder)
    assert started.returncode == 0 or "accept-loss" in started.stderr, started.stderr
    if started.returncode == 0:
        cluster.look_up()
    return started.returncode != 0


def accept_the_loss_and_resume(cluster: Cluster) -> None:
    (folder,) = cluster.store_folder.glob("streams/*")
    (folder / "accept-loss").touch()
    cluster.up()
    wait_until(lambda: status(cluster.api)["partitions"][0]["halted"], "the stream has halted")
    states = lambda: [job["state"] for job in cluster.api.json("GET", "/v1/jobs") if job.get("name")]  # noqa: E731
    wait_until(lambda: "running" not in states(), "its queries have ended")
    cluster.run("stream", "resume", "scans")


@pytest.mark.parametrize("case", ["control", "recovered"])
def test_a_recovery_keeps_the_records_of_an_open_window(cluster, case):
    """The records are past their retention, and are kept for a window that is open."""
    yearly = "SELECT count(*) AS n FROM TUMBLE(scans, scan_time, INTERVAL '365 days')"
    create(cluster.api, "1s", partitions=1, idle="1s", retention="5s")
    cluster.api.submit(yearly, name="yearly", since="start")
    deliver(cluster.api, [scan(number, time.time()) for number in range(10)], "first")
    time.sleep(25)
    assert ids(cluster.api) == list(range(10))
    cluster.down()
    lose_the_metadata_and_recover(cluster) if case == "recovered" else cluster.up()
    time.sleep(3)
    cluster.api.submit(yearly, name="yearly", since="start")
    time.sleep(12)
    assert ids(cluster.api) == list(range(10))


@pytest.mark.parametrize("case", ["control", "recovered"])
def test_an_outage_does_not_count_towards_a_recovered_streams_retention(cluster, case):
    create(cluster.api, "1s", partitions=1, idle="1s", retention="45s")
    time.sleep(1)
    deliver(cluster.api, [scan(number, time.time()) for number in range(10)], "first")
    wait_for_records(cluster, "scans", 10)
    wait_for_trim(cluster)
    cluster.down()
    time.sleep(45)
    lose_the_metadata_and_recover(cluster) if case == "recovered" else cluster.up()
    time.sleep(8)
    assert ids(cluster.api) == list(range(10)), "the partition has run for about 20 of its 45 s"


def send_seconds(api: Api, seconds, first_id: int) -> None:
    for second in seconds:
        deliver(api, [scan(first_id + second, LONG_AGO + second)], f"{first_id} {second}")


@pytest.mark.parametrize("case", ["control", "trimmed"])
def test_a_name_and_a_number_never_stand_for_two_windows(cluster, tmp_path, case):
    create(cluster.api, "1s", partitions=1)
    cluster.api.submit(FIRST_IDS, name="busy", since="start")
    send_seconds(cluster.api, range(5), 0)
    wait_for_records(cluster, "scans", 5)
    back_up_both_stores(cluster, tmp_path / "backup")
    send_seconds(cluster.api, range(4, 10), 100)
    seen = {it["seq"]: (it["start"], it["rows"]) for it in windows(cluster.api, "busy", 8)[0]}
    assert len(seen) == 8
    if case == "trimmed":
        wait_for_trim(cluster)

    restore_both_stores(cluster, tmp_path / "backup")
    if is_refused_at_the_start(cluster):
        accept_the_loss_and_resume(cluster)
    cluster.api.submit(FIRST_IDS, name="busy")
    send_seconds(cluster.api, range(10, 20), 200)
    now = {it["seq"]: (it["start"], it["rows"]) for it in windows(cluster.api, "busy", 8)[0]}
    assert now
    assert {seq: window for seq, window in now.items() if seen.get(seq, window) != window} == {}


@pytest.mark.parametrize("case", ["control", "trimmed"])
def test_a_topics_sink_skips_no_new_window_after_a_restore(tmp_path, case):
    with ExitStack() as stack:
        kafka = stack.enter_context(running_kafka(tmp_path / "kafka", size=1, controllers=1))
        cluster = stack.enter_context(running_cluster(Firstlight(), tmp_path, nodes=1, kafka=kafka.addresses, **SMALL))
        kafka.create_topic("counts", 1, 1)
        create(cluster.api, "1s", partitions=1)
        cluster.api.submit(FIRST_IDS, name="busy", since="start")
        cluster.run("sink", "allow", topic="counts")
        cluster.run("sink", "create", "out", query="busy", topic="counts")
        sink = lambda: cluster.api.json("GET", "/v1/sinks/out")  # noqa: E731
        send_seconds(cluster.api, range(5), 0)
        wait_until(lambda: sink()["delivered"] == 3, "the sink has sent three windows")
        wait_for_records(cluster, "scans", 5)
        back_up_both_stores(cluster, tmp_path / "backup")
        send_seconds(cluster.api, range(5, 15), 0)
        wait_until(lambda: sink()["delivered"] == 13, "the sink has sent thirteen windows")
        if case == "trimmed":
            first = lambda: [at for (name, _), at in kafka.offsets(OffsetSpec.earliest()).items() if "scans" in name]  # noqa: E731
            wait_until(lambda: first()[0] >= 15, "the log is trimmed")
            restore_both_stores(cluster, tmp_path / "backup")
            assert is_refused_at_the_start(cluster)
            accept_the_loss_and_resume(cluster)
        cluster.api.submit(FIRST_IDS, name="busy")
        send_seconds(cluster.api, range(15, 32), 0)

        def sent() -> set[int]:
            return {json.loads(value)["rows"][0]["first"] for _, value in read_topic(kafka.addresses, "counts")}

        assert within(60, lambda: 29 in sent())
        assert set(range(15, 30)) - sent() == set()


@pytest.mark.parametrize("case", ["control", "altered"])
def test_restored_stores_read_the_later_records_from_the_log_or_say_why_not(cluster, tmp_path, case):
    create(cluster.api, "1s", partitions=1)
    send_seconds(cluster.api, range(5), 0)
    wait_for_records(cluster, "scans", 5)
    back_up_both_stores(cluster, tmp_path / "backup")
    if case == "altered":
        cluster.run("stream", "alter", "scans", add_columns="bay INTEGER")
    send_seconds(cluster.api, range(5, 10), 0)
    restore_both_stores(cluster, tmp_path / "backup")
    if is_refused_at_the_start(cluster):
        return
    is_settled = lambda: ids(cluster.api) == list(range(10)) or status(cluster.api)["warnings"]  # noqa: E731
    assert within(40, is_settled), f"{ids(cluster.api)}\n{cluster.run('stream', 'list')}"


@pytest.mark.parametrize("case", ["control", "dropped"])
def test_a_stream_that_a_restore_brings_back_takes_records_or_says_why_not(cluster, tmp_path, case):
    create(cluster.api, "1s", partitions=1)
    send_seconds(cluster.api, range(5), 0)
    wait_for_records(cluster, "scans", 5)
    back_up_both_stores(cluster, tmp_path / "backup")
    if case == "dropped":
        cluster.run("stream", "drop", "scans")
        wait_until(lambda: not list(cluster.folder.glob("shared/log/*")), "its log is deleted")
    restore_both_stores(cluster, tmp_path / "backup")
    if is_refused_at_the_start(cluster):
        return

    def is_settled() -> bool:
        with suppress(RefusedError):
            return bool(streams.post(cluster.api, "scans", [scan(5, LONG_AGO + 5)], "later"))
        return bool(status(cluster.api)["warnings"])

    assert within(30, is_settled), cluster.run("stream", "list")


@pytest.mark.parametrize("case", ["control", "accepted before"])
def test_no_node_starts_on_stores_that_a_log_is_ahead_of(cluster, tmp_path, case):
    def go_back_past_a_trim(seconds: range, backup: Path) -> bool:
        back_up_both_stores(cluster, backup)
        send_seconds(cluster.api, seconds, 0)
        wait_for_trim(cluster)
        restore_both_stores(cluster, backup)
        return is_refused_at_the_start(cluster)

    create(cluster.api, "1s", partitions=1)
    if case == "accepted before":
        assert go_back_past_a_trim(range(5), tmp_path / "first")
        accept_the_loss_and_resume(cluster)
        send_seconds(cluster.api, range(5, 10), 0)
        wait_for_trim(cluster)
    assert go_back_past_a_trim(range(10, 15), tmp_path / "second")


@pytest.mark.parametrize("case", ["control", "followed", "refused"])
def test_a_submit_that_starts_no_job_keeps_no_record(cluster, case):
    create(cluster.api, "1s", partitions=1, idle="1s", retention="5s")
    job = cluster.api.submit(PER_SECOND, name="busy", since="start")
    deliver(cluster.api, [scan(0, time.time())], "0")
    assert windows(cluster.api, "busy", 1)[0]
    if case == "followed":
        assert cluster.api.submit(PER_SECOND, name="busy", since="start") == job
    elif case == "refused":
        with pytest.raises(RefusedError, match="another query"):
            cluster.api.submit(f"{PER_SECOND} WHERE id > 0", name="busy", since="start")
    for number in range(1, 16):
        deliver(cluster.api, [scan(number, time.time())], str(number))
        time.sleep(10)
        if 0 not in ids(cluster.api):
            return
    pytest.fail("a record with a retention of 5 s is still there after 150 s, and no window needs it")
