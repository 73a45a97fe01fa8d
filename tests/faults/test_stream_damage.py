"""Damage to what a stream has stored gives an error, never another value, and costs no more than what was damaged."""

import struct
import time
from contextlib import suppress

import pytest

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.machines import SMALL, away, flip_a_bit
from support.scans import PER_SECOND, answer, create, deliver, status, tabled, windows, within
from support.streams import SCHEMA, post, scan


@pytest.mark.parametrize("table", ["scans", "busy", "control"])
def test_a_flipped_bit_in_a_table_of_records_or_of_windows_is_never_shown(tmp_path, table):
    """Checksums are said to cover the shared store. One bit is flipped in a file of a stream's table, or of a query's
    table of windows, and the next query must give the right sum or an error."""
    number = 0x1122334455667788
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, "1s", partitions=1)
        api.submit(PER_SECOND.replace("count(*) AS n", "max(id) AS id"), name="busy")
        deliver(api, [scan(0, time.time()) | {"id": number}], "0")
        assert len(windows(api, "busy", 1)[0]) == 1
        assert within(20, lambda: tabled(api) == 1)
        assert answer(api, "SELECT id FROM scans") == answer(api, "SELECT id FROM busy") == [{"id": number}]
        cluster.down()
        pattern = {"scans": "streams/*/table/0-*.parquet", "busy": "windows/*/table/*/*.parquet", "control": "none"}
        files = list(cluster.store_folder.glob(pattern[table]))
        assert files or table == "control", "the files have moved, so nothing would be damaged"
        for file in files:
            flip_a_bit(file, file.read_bytes().index(struct.pack("<q", number)))
        cluster.up()
        found = answer(api, f"SELECT id FROM {table.replace('control', 'scans')}")
        assert found == [{"id": number}] or (isinstance(found, str) and table != "control")


def test_a_damaged_file_is_not_merged_and_does_not_stop_other_merges(tmp_path):
    number = 0x1122334455667788
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, partitions=1)
        deliver(api, [scan(0, time.time()) | {"id": number}], "0")
        assert within(60, lambda: tabled(api) == 1)
        (file,) = cluster.store_folder.glob("streams/*/table/0-*.parquet")
        flip_a_bit(file, file.read_bytes().index(struct.pack("<q", number)))
        for sent in range(1, 9):
            deliver(api, [scan(sent, time.time())], str(sent))
            assert within(60, lambda sent=sent: tabled(api) == sent + 1)
        assert "checksums" in answer(api, "SELECT sum(id) FROM scans")
        assert answer(api, "SELECT sum(id) AS total FROM scans WHERE id < 100") == [{"total": 36}]
        assert within(60, lambda: not list(cluster.folder.glob("shared/log/*/0/messages/0"))), "the writer is stuck"


@pytest.mark.parametrize("damage", ["flipped_bit", "control"])
def test_one_damaged_batch_in_the_log_does_not_take_the_later_ones_with_it(tmp_path, damage):
    """Five batches are acknowledged, and one bit is then flipped in the first, before it is in the table. The stream
    may say that it has lost that batch, but the other four are whole, and must not be lost with it."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, partitions=1)
        with away(next(cluster.store_folder.glob("streams/*/table"))):
            for number in range(5):
                deliver(api, [scan(number, time.time())], str(number))
            cluster.down()
        if damage == "flipped_bit":
            flip_a_bit(next(cluster.folder.glob("shared/log/*/0/messages/0")), 100)
        cluster.up()
        sql, whole = "SELECT id FROM scans WHERE id > 0 ORDER BY id", [{"id": number} for number in range(1, 5)]
        assert within(15, lambda: answer(api, sql) == whole), status(api)["warnings"]
        lost = answer(api, "SELECT log_offset FROM scans_rejected")
        assert lost == [{"log_offset": 0}] * (damage == "flipped_bit")


def test_what_is_left_in_a_stopped_partitions_log_reaches_the_table_once(tmp_path):
    """After a missing message, the log has a copy of a batch that was tabled, and two of one that was not decided."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, partitions=1)
        cluster.run("stream", "create", "twin", schema=SCHEMA, time="scan_time", lateness="2s", partitions=1)
        ours, twins = (next(cluster.folder.glob(f"shared/log/*{name}*/0/messages")) for name in ("scans", "twin"))
        post_and_read = lambda name, log, n: post(api, name, [scan(n, 0)], str(n)) and (log / "0").read_bytes()  # noqa: E731
        first, second = post_and_read("scans", ours, 0), post_and_read("twin", twins, 1)
        assert within(60, lambda: tabled(api) == 1)
        cluster.down()
        for offset, message in enumerate([first, second, second], start=2):
            (ours / str(offset)).write_bytes(message)
        for _ in range(2):
            cluster.up()
            assert within(60, lambda: answer(api, "SELECT log_offset FROM scans_rejected") == [{"log_offset": 1}])
            time.sleep(3)
            assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": 0}, {"id": 1}]
            cluster.down()


@pytest.mark.parametrize("damage", ["flipped_bit", "in_both_copies", "control"])
def test_a_damaged_page_of_decisions_does_not_silently_stop_a_stream_for_ever(tmp_path, damage):
    """One bit is flipped in a stored page of decisions, and the node restarts. A batch must then either reach the
    table or be refused; it must not be acknowledged by a stream that shows no warning and will never read it."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, sent = cluster.api, 0
        create(api, partitions=1)
        while len(pages := sorted(cluster.store_folder.glob("streams/*/decisions/0/*[0-9][0-9]"))) < 1:
            deliver(api, [scan(sent, time.time())], str(sent))
            sent += 1
            time.sleep(0.1)
        deliver(api, [scan(sent, time.time())], str(sent))
        assert within(20, lambda: tabled(api) == sent + 1)
        cluster.down()
        if damage != "control":
            flip_a_bit(pages[0], 100)
        if damage == "in_both_copies":
            flip_a_bit(pages[0].with_suffix(".copy"), 100)
        cluster.up()
        time.sleep(3)
        with suppress(RefusedError):
            post(api, "scans", [scan(-1, time.time())])
            assert within(20, lambda: tabled(api) == sent + 2), f"warnings: {status(api)['warnings']}"
        assert bool(status(api)["warnings"]) == (damage == "in_both_copies")


def test_a_damaged_window_gives_its_readers_an_error_and_later_ones_can_be_read(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, "1s", partitions=1)
        job = api.submit(PER_SECOND)
        deliver(api, [scan(number, time.time() + 1 + number) for number in range(2)], "0")
        _, second = windows(api, job, 2, 60)[0]
        flip_a_bit(min(cluster.store_folder.glob(f"windows/{job}/events/*")), 100)
        published, error = windows(api, job, 1)
        assert (published, "window 1" in (error or "")) == ([], True)
        assert next(it for it in api.watch(job, after=1) if it["type"] == "window") == second
