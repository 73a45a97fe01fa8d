"""A stream whose own log has lost something goes on when it is told to, and says what it lacks."""

import time
from pathlib import Path

import pytest

import firstlight
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.live_stream import restart_every_node
from support.machines import SMALL, away, flip_a_bit
from support.scans import answer, create, deliver, status, tabled, windows, within
from support.streams import SCHEMA, post, scan

IDS = "SELECT id FROM TUMBLE(scans, scan_time, INTERVAL '1 second')"


def ids(api) -> list[int]:
    return [it["id"] for it in answer(api, "SELECT id FROM scans ORDER BY id")]


def has_stopped(api) -> bool:
    return status(api)["partitions"][0]["halted"] is not None


@pytest.mark.parametrize("damage", ["flipped_bit", "cut_short"])
def test_after_decided_batches_are_lost_the_rest_count_once_and_no_query_reads_across_the_loss(tmp_path, damage):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, batches = cluster.api, [[scan(number, time.time())] for number in range(3)]
        create(api, "1s", partitions=1, idle="1s")
        assert "has not stopped" in cluster.run("stream", "resume", "scans")
        with away(next(cluster.store_folder.glob("streams/*/table"))):
            for number, batch in enumerate(batches):
                deliver(api, batch, str(number))
            assert within(60, lambda: sum(status(api)["records"].values()) == 3)
            cluster.down()
        (log,) = cluster.folder.glob("shared/log/*/0/messages")
        flip_a_bit(log / "0", 100) if damage == "flipped_bit" else (log / "2").unlink()
        kept = [1, 2] if damage == "flipped_bit" else [0, 1]
        cluster.up()
        assert within(60, lambda: has_stopped(api))
        assert cluster.run("stream", "list").split()[-1] == "stopped"

        said = cluster.run("stream", "resume", "scans")
        assert "Resumed" in said
        assert "lacks 1 of the records" in said
        deliver(api, batches[1], "1")
        deliver(api, [scan(9, time.time() + 2)], "9")
        restart_every_node(cluster)
        assert within(60, lambda: ids(api) == [*kept, 9]), ids(api)
        assert (status(api)["warnings"], api.run("SELECT count(*) FROM scans")[-1].get("warnings")) == ([], None)
        published, error = windows(api, api.submit(IDS, since="start"), 1, 60)
        assert ([it["rows"] for it in published], error) == ([[{"id": 9}]], None)
        assert answer(api, "SELECT count(*) AS n FROM scans_rejected WHERE why LIKE '%goes on at%'") == [{"n": 1}]


def stop_with_an_undecided_batch(cluster: Cluster, now: int, ahead_s: int = 0) -> Path:
    """Record 0 is in the table, offset 1 is lost, and record 1 is in the file that this returns."""
    api = cluster.api
    create(api, "1s", partitions=1, idle="1h")
    cluster.run("stream", "create", "twin", schema=SCHEMA, time="scan_time", lateness="1s", partitions=1)
    ours, twins = (next(cluster.folder.glob(f"shared/log/*{name}*/0/messages")) for name in ("scans", "twin"))
    deliver(api, [scan(0, now)], "0")
    post(api, "twin", [scan(1, now + ahead_s)], "1")
    undecided = (twins / "0").read_bytes()
    assert within(60, lambda: tabled(api) == 1)
    cluster.down()
    (ours / "2").write_bytes(undecided)
    return ours / "2"


def halt_before_an_undecided_batch(cluster: Cluster, now: int) -> Path:
    undecided = stop_with_an_undecided_batch(cluster, now)
    cluster.up()
    assert within(60, lambda: has_stopped(cluster.api))
    return undecided


def test_a_batch_that_was_lost_before_its_salvage_was_committed_counts_when_it_is_sent_again(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, now = cluster.api, int(time.time())
        undecided = stop_with_an_undecided_batch(cluster, now)
        stream = next(cluster.store_folder.glob("streams/*/scans.definition")).parent
        with away(stream / "table"):
            cluster.up()
            # The second note is that of the next writer, so the first is whole.
            assert within(60, lambda: len(list(stream.glob("salvaged/*/*"))) > 1)
            cluster.down()
        flip_a_bit(undecided, 100)
        cluster.up()
        assert within(60, lambda: answer(api, "SELECT count(*) AS n FROM scans_rejected") == [{"n": 2}])
        cluster.run("stream", "resume", "scans")
        deliver(api, [scan(1, now)], "1")
        deliver(api, [scan(2, now)], "2")
        assert within(60, lambda: 2 in ids(api))
        assert ids(api) == [0, 1, 2]


def test_a_salvaged_batch_is_known_by_its_key_though_the_log_then_loses_it_too(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, now = cluster.api, int(time.time())
        salvaged = halt_before_an_undecided_batch(cluster, now)
        assert within(60, lambda: ids(api) == [0, 1])
        flip_a_bit(salvaged, 100)
        cluster.run("stream", "resume", "scans")
        deliver(api, [scan(1, now)], "1")
        deliver(api, [scan(2, now)], "2")
        assert within(60, lambda: 2 in ids(api))
        assert ids(api) == [0, 1, 2]


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_no_window_lacks_a_salvaged_record_that_the_log_then_loses_too(tmp_path, is_lost):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, now = cluster.api, int(time.time())
        salvaged = stop_with_an_undecided_batch(cluster, now, ahead_s=5)
        cluster.up()
        assert within(60, lambda: ids(api) == [0, 1])
        if is_lost:
            flip_a_bit(salvaged, 100)
        cluster.run("stream", "resume", "scans")
        deliver(api, [scan(2, now + 5), scan(3, now + 6)], "2")
        cluster.run("stream", "alter", "scans", idle="1s")
        due = [[3]] if is_lost else [[0], [1, 2], [3]]
        published, error = windows(api, api.submit(f"{IDS} ORDER BY id", since="start"), len(due), 60)
        assert ([[row["id"] for row in it["rows"]] for it in published], error) == (due, None)


def test_batches_that_were_salvaged_count_in_windows_and_are_known_by_their_keys(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, now = cluster.api, int(time.time())
        halt_before_an_undecided_batch(cluster, now)
        (lost,) = firstlight.connect(cluster.folder).resume_stream("scans")
        assert "lost offset 1" in lost
        deliver(api, [scan(1, now)], "1")
        cluster.run("stream", "alter", "scans", idle="1s")
        published, error = windows(api, api.submit(f"{IDS} ORDER BY id", since="start"), 1, 60)
        assert ([it["rows"] for it in published], error, ids(api)) == ([[{"id": 0}, {"id": 1}]], None, [0, 1])


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_a_decided_batch_that_was_lost_counts_when_it_is_sent_again(tmp_path, is_lost):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, now = cluster.api, int(time.time())
        create(api, "1h", partitions=1)
        with away(next(cluster.store_folder.glob("streams/*/table"))):
            deliver(api, [scan(1, now)], "1")
            assert within(60, lambda: sum(status(api)["records"].values()) == 1)
            cluster.down()
        if is_lost:
            next(cluster.folder.glob("shared/log/*/0/messages/0")).unlink()
        cluster.up()
        assert within(60, lambda: has_stopped(api) == is_lost)
        cluster.run("stream", "resume", "scans")
        deliver(api, [scan(1, now)], "1")
        deliver(api, [scan(2, now)], "2")
        assert within(60, lambda: 2 in ids(api))
        assert ids(api) == [1, 2]
