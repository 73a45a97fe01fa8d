"""Wrong clocks, and clocks that jump, beside a stream. A case named `control` leaves out the trigger."""

import json
import os
import signal
import subprocess
import time
from contextlib import closing, suppress
from functools import partial
from itertools import pairwise
from pathlib import Path

import pytest

from faults.chaos.rigs import FAKETIME
from support import streams
from support.api import Api, RefusedError
from support.kafka import running_kafka
from support.live_stream import (
    eventually,
    rows,
    send_live,
    stream,
)
from support.machines import Nodes, settable_clock, wrong_clock
from support.processes import freeze, kill, wait_until
from support.scans import PER_SECOND, answer, create, deliver, tabled, windows, within
from support.streams import scan


@pytest.mark.parametrize("alone", ["first_up", "last_alive", "control"])
def test_one_fast_clock_of_three_changes_nothing_when_its_node_is_alone_for_a_moment(tmp_path, alone):
    """One node of three has a clock that is two hours fast, and is the only member for some seconds. Once all three
    are back, records that are sent at once must be on time, and a batch that is sent again must count once."""
    with Nodes(tmp_path) as nodes:
        api, _, _ = nodes.start("a"), nodes.start("b"), nodes.start("c", wrong_clock("+2h"))
        create(api, partitions=3)
        first = [scan(0, time.time())]
        deliver(api, first, "first")
        streams.wait_for_watermark(api, "scans")

        if alone == "last_alive":
            nodes.stop("a", "b")
            time.sleep(13)
            api, _ = nodes.start("a"), nodes.start("b")
        elif alone == "first_up":
            nodes.stop("a", "b", "c")
            nodes.start("c", wrong_clock("+2h"))
            time.sleep(3)
            api, _ = nodes.start("a"), nodes.start("b")
        else:
            nodes.stop("a", "b", "c")
            api, _, _ = nodes.start("a"), nodes.start("b"), nodes.start("c", wrong_clock("+2h"))
        # Even with that node gone for good, the harm stays.
        time.sleep(1)
        nodes.stop("c")

        deliver(api, first, "first")
        # Dated half a minute ahead, which is allowed, so that no delay of the test can make them late.
        for number in range(1, 13):
            deliver(api, [scan(number, time.time() + 30)], str(number))
        within(20, lambda: tabled(api) >= 13)
        found = answer(api, "SELECT id, _timing FROM scans ORDER BY id")
        ahead_s = streams.watermark_s(api, "scans") - time.time()
        assert found == [{"id": n, "_timing": "on_time"} for n in range(13)], f"the watermark is {ahead_s:.0f} s ahead"


@pytest.mark.parametrize("slept_s", [600, pytest.param(0, id="control")])
def test_records_that_are_sent_just_after_a_machine_wakes_are_on_time(tmp_path, slept_s):
    """A machine sleeps for ten minutes, so its date moves on and its monotonic clock does not. A record that is dated
    by the same clock, and sent at once, is not from the future."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1)
        deliver(api, [scan(0, time.time())], "0")
        set_offset(slept_s)
        deliver(api, [scan(1, time.time() + slept_s + 10)], "1")
        assert within(20, lambda: tabled(api) == 2)
        assert answer(api, "SELECT _timing FROM scans WHERE id = 1") == [{"_timing": "on_time"}]


def test_a_node_that_wakes_before_its_peer_soon_asks_the_time_again(tmp_path):
    """No clock confirms the new date at first. Until one does, fresh records seem to be from the future, so the node
    must not wait its usual 10 s. Each try leaves a mark in the shared store."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        nodes.start("b")
        api = nodes.start("a", variables | {"NO_FAKE_STAT": "1"})
        create(api, partitions=1)
        deliver(api, [scan(0, time.time())], "0")
        nodes.stop("b")
        set_offset(600)
        stepped_s, tries_s = time.time(), set()

        def has_tried_thrice() -> bool:
            with suppress(RefusedError, FileNotFoundError):
                streams.post(api, "scans", ["a line that needs the time"])
                written_s = (it.stat().st_mtime for it in tmp_path.glob("shared/store/*/clocks/????????"))
                tries_s.update(it for it in written_s if it > stepped_s)
            return len(tries_s) >= 3

        wait_until(has_tried_thrice, "the node has asked the store's clock three times")
        assert min(later - earlier for earlier, later in pairwise(sorted(tries_s))) < 9


def test_since_is_counted_back_from_the_clusters_time(tmp_path):
    with Nodes(tmp_path) as nodes:
        api, _, fast = nodes.start("a"), nodes.start("b"), nodes.start("c", wrong_clock("+2h"))
        create(api, partitions=1)
        deliver(api, [scan(0, time.time())], "0")

        def submit() -> str | None:
            with suppress(RefusedError):  # It may not have checked its clock yet.
                return fast.submit(PER_SECOND, since="1h")
            return None

        found, _ = windows(api, wait_until(submit, "the query is accepted"), 1, seconds=60)
        assert [it["rows"] for it in found] == [[{"n": 1}]]


def test_a_lone_node_with_a_slow_date_does_not_cut_the_retention_of_windows(tmp_path):
    """It sees the query end while no clock agrees with its own. The next collector's clocks run 150 times too fast,
    so that an hour's grace passes in half a minute."""
    with Nodes(tmp_path) as nodes:
        api, _ = nodes.start("b"), nodes.start("c")
        create(api, "1s", partitions=1)
        job = api.submit(PER_SECOND)
        deliver(api, [scan(0, time.time() + 1)], "0")
        assert len(windows(api, job, 1, seconds=60)[0]) == 1
        nodes.stop("b", "c")
        api = nodes.start("b", wrong_clock("-2d") | {"NO_FAKE_STAT": "1"})
        api.cancel(job)
        wait_until(lambda: api.json("GET", f"/v1/jobs/{job}")["state"] != "running", "the query has ended")
        time.sleep(3)
        nodes.stop("b")
        nodes.start("b"), nodes.start("c"), nodes.start("a", {"LD_PRELOAD": str(FAKETIME), "FAKETIME": "+0 x150"})
        stored = lambda: list(tmp_path.glob(f"shared/store/*/windows/{job}/events/*"))  # noqa: E731
        assert not within(40, lambda: not stored()), "the windows were deleted"


def test_a_copy_that_reaches_the_log_after_its_key_has_expired_counts_once(tmp_path):
    """The test stands in for a node that froze just before it appended a batch, and wakes 70 minutes later."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1, idle="1s")
        messages, copy = next(tmp_path.glob("shared/log/*/0/messages")), tmp_path / "copy"
        deliver(api, [scan(0, time.time())], "0")
        copy.write_bytes((messages / "0").read_bytes())
        set_offset(4200)
        wait_until(lambda: streams.watermark_s(api, "scans") > time.time() + 4100, "the key has expired")
        copy.rename(messages / "1")
        deliver(api, [scan(1, time.time() + 4230)], "1")
        wait_until(lambda: {"id": 1} in answer(api, "SELECT id FROM scans"), "the table has the last record")
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": 0}, {"id": 1}]


def test_a_send_that_is_resumed_after_its_machines_clock_was_set_back_counts_once(tmp_path):
    """Eighty minutes pass for the cluster, and the sender's clock is set back by as much."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1, idle="1s")
        position = f"0:1:{int(time.time())}-{'0' * 32}"
        command = nodes.firstlight.command("stream", "send", "scans", cluster=api.url, resume=position)
        send = partial(subprocess.run, command, input=json.dumps(scan(0, time.time())), text=True)
        send(env=nodes.firstlight.environment(), check=True)
        wait_until(lambda: tabled(api), "the table has the record")
        for offset_s in (4200, 4800):
            set_offset(offset_s)
            later_s = time.time() + offset_s
            wait_until(lambda later_s=later_s: streams.watermark_s(api, "scans") > later_s - 100, "the key has expired")
        send(env=nodes.firstlight.environment())
        deliver(api, [scan(1, time.time() + 4830)], "1")
        wait_until(lambda: {"id": 1} in answer(api, "SELECT id FROM scans"), "the table has the last record")
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": 0}, {"id": 1}]


@pytest.mark.parametrize("ahead_s", [4800, pytest.param(2400, id="control")])
def test_a_send_that_is_resumed_after_the_clusters_clock_was_set_back_counts_once(tmp_path, ahead_s):
    """The only node's date runs ahead for some seconds, and is put right. The batch is then under a minute old."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1, idle="1s")
        position = f"0:1:{int(time.time())}-{'0' * 32}"
        command = nodes.firstlight.command("stream", "send", "scans", cluster=api.url, resume=position)
        send = partial(subprocess.run, command, input=json.dumps(scan(0, time.time())), text=True)

        def store(number: int, offset_s: int) -> None:
            deliver(api, [scan(number, time.time() + offset_s)], str(number))
            wait_until(lambda: {"id": number} in answer(api, "SELECT id FROM scans"), "the table has the record")

        send(env=nodes.firstlight.environment(), check=True)
        wait_until(lambda: tabled(api), "the table has the record")
        for number, offset_s in [(1, ahead_s), (2, ahead_s), (3, 0)]:
            set_offset(offset_s)
            store(number, offset_s)
        send(env=nodes.firstlight.environment())
        store(4, 0)
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": number} for number in range(5)]


@pytest.mark.parametrize("is_live", [True, False], ids=["live", "old"])
def test_a_batch_counts_once_if_its_node_restarts_after_the_clusters_clock_was_set_back(tmp_path, is_live):
    """Only live records take the watermark ahead with the clock, so that cannot show where the clock has been."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1, idle="1s" if is_live else "30s")
        first = scan(0, time.time() - (0 if is_live else 600))

        def store(number: int, offset_s: int) -> None:
            deliver(
                api, [scan(number, time.time() + (offset_s if is_live else -600)) if number else first], str(number)
            )
            wait_until(lambda: {"id": number} in answer(api, "SELECT id FROM scans"), "the table has the record")

        store(0, 0)
        set_offset(4800)
        store(1, 4800)
        store(2, 4800)
        if is_live:
            wait_until(lambda: streams.watermark_s(api, "scans") > time.time() + 4700, "the watermark is ahead")
        set_offset(0)
        store(3, 0)
        nodes.stop("a")
        api = nodes.start("a", variables)
        if not is_live:
            # An idle advance replaces the last heartbeat, which was dated by the wrong clock.
            assert within(60, lambda: streams.watermark_s(api, "scans") > time.time() - 10)
            nodes.stop("a")
            api = nodes.start("a", variables)
        for number in (4, 0, 5):
            store(number, 0)
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": number} for number in range(6)]


def as_logged(api: Api, folder: Path, name: str, row: dict, key: str | None) -> bytes:
    """Sends the first batch of a stream, and returns its file in the log. It is sent again if that has been trimmed."""

    def attempt() -> bytes | None:
        with suppress(RefusedError, FileNotFoundError):
            streams.post(api, name, [row], key)
            for file in folder.glob(f"shared/log/*{name}*/0/messages/*"):
                return file.read_bytes()
        return None

    return wait_until(attempt, "the batch is in the log")


def test_a_copy_that_reaches_the_log_after_the_history_has_forgotten_its_key_counts_once(tmp_path):
    """As above, but no search can find the first copy. The test also stands in for the collector, which would take
    over a minute to delete the decisions that are older than `--history`. A batch with no key that is as late has
    been acknowledged unseen, and so must count."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1, idle="1s")
        log = next(tmp_path.glob("shared/log/*/0"))
        copy = as_logged(api, tmp_path, "scans", scan(0, time.time()), "0")
        folder = wait_until(lambda: next(tmp_path.glob("shared/store/*/streams/*"), None), "the stream has a folder")
        first_page = [folder / "decisions/0/000000000000", folder / "decisions/0/000000000000.copy"]
        api.json(
            "PUT",
            "/v1/streams/twin",
            {"schema": streams.SCHEMA, "time": "scan_time", "lateness": "2s", "partitions": 1},
        )
        keyless = as_logged(api, tmp_path, "twin", scan(3, time.time()), None)
        while not all(it.exists() for it in first_page):
            deliver(api, ["a line that makes a decision"], str(time.time()))
            time.sleep(0.1)
        set_offset(4200)
        wait_until(lambda: streams.watermark_s(api, "scans") > time.time() + 4100, "the key has expired")
        deliver(api, [scan(1, time.time() + 4200)], "1")
        wait_until(lambda: {"id": 1} in answer(api, "SELECT id FROM scans"), "the table is past the first page")

        nodes.stop("a")
        for it in first_page:
            it.unlink()
        ends = [int(it.name) + 1 for it in log.glob("messages/*")] + [int(it.name) for it in log.glob("floors/*")]
        for offset, message in enumerate([copy, keyless], start=max(ends)):
            (log / "messages" / str(offset)).write_bytes(message)
        api = nodes.start("a", variables)
        deliver(api, [scan(2, time.time() + 4200)], "2")
        wait_until(lambda: {"id": 2} in answer(api, "SELECT id FROM scans"), "the table has the last record")
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": n} for n in range(4)]


def test_a_copy_that_a_machine_was_reading_when_it_was_suspended_counts_once(tmp_path):
    """The monotonic clock stands still in a suspend, so only the date shows that the request is 70 minutes old."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1, idle="1s")
        first = scan(0, time.time())
        body = json.dumps(first).encode()
        headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "0", "Content-Length": str(len(body))}
        with closing(api.connect()) as held:
            held.request("POST", "/v1/streams/scans/records", body[:-1], headers)
            wait_until(lambda: api.metrics()["firstlight_ingest_bytes"] > 0, "the node has begun to read the batch")
            deliver(api, [first], "0")
            wait_until(lambda: tabled(api) == 1, "the resend is in the table")
            set_offset(4200)
            wait_until(lambda: streams.watermark_s(api, "scans") > time.time() + 4100, "the key has expired")
            # On a starved machine, the node may have given up on the body.
            with suppress(OSError):
                held.send(body[-1:])
                held.getresponse()
        deliver(api, [scan(1, time.time() + 4230)], "1")
        wait_until(lambda: {"id": 1} in answer(api, "SELECT id FROM scans"), "the table has the last record")
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": 0}, {"id": 1}]


def test_a_request_that_waited_in_its_socket_through_a_suspend_is_not_taken_for_a_fresh_one(tmp_path):
    """Its sender has long since sent it elsewhere, and its key may have expired."""
    library, slept = tmp_path / "suspend.so", tmp_path / "slept"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("suspend.c"), "-o", library], check=True)
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", {"LD_PRELOAD": str(library), "HAS_SLEPT": str(slept)})
        create(api, partitions=1)
        deliver(api, [scan(0, time.time())], "0")
        headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "1"}
        with closing(api.connect()) as held:
            freeze(nodes.running["a"].pid)
            slept.touch()
            held.request("POST", "/v1/streams/scans/records", json.dumps(scan(1, time.time())), headers)
            nodes.running["a"].send_signal(signal.SIGCONT)
            reply = held.getresponse()
            assert reply.status == 503, reply.read()


def test_a_node_whose_clock_is_over_an_hour_fast_can_still_write_to_kafka(tmp_path):
    waits = tmp_path / "waits.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).parent / "chaos" / "waits.c", "-o", waits], check=True)
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        api, _ = nodes.start("a"), nodes.start("b")
        create(api, partitions=1)
        deliver(api, [scan(0, time.time())], "0")
        fast = nodes.start("c", wrong_clock("+4200") | {"LD_PRELOAD": f"{FAKETIME} {waits}"})

        def is_accepted() -> bool:
            with suppress(RefusedError):
                return streams.post(fast, "scans", [scan(1, time.time())], None)["accepted"] == 1
            return False

        assert within(15, is_accepted)


@pytest.mark.parametrize("date", ["+2d", pytest.param("+0", id="control")])
def test_one_wrong_date_does_not_cut_the_retention_of_windows_to_an_hour(tmp_path, date):
    """The first node of three has a date that is two days ahead. A cancelled query's windows must still be there
    some hours later. That node's clocks run 150 times too fast, so that the hours pass in a minute."""
    with Nodes(tmp_path) as nodes:
        api, _ = nodes.start("b"), nodes.start("c")
        create(api, "1s", partitions=1)
        job = api.submit(PER_SECOND, name="busy")
        deliver(api, [scan(0, time.time() + 1)], "0")
        assert len(windows(api, job, 1)[0]) == 1
        api.cancel(job)
        time.sleep(2)
        nodes.start("a", {"LD_PRELOAD": str(FAKETIME), "FAKETIME": f"{date} x150"})
        stored = lambda: list(tmp_path.glob(f"shared/store/*/windows/{job}/events/*"))  # noqa: E731
        assert not within(60, lambda: not stored()), "the windows were deleted"


@pytest.mark.parametrize("others_away", [False, True], ids=["control", "alone"])
@pytest.mark.parametrize("seconds", [3600, -3600], ids=["fast", "slow"])
def test_one_wrong_clock_changes_nothing_when_its_node_starts_first(tmp_path, seconds, others_away):
    """After a power cut, the first of three machines to come back has a clock that is an hour out. Records that are
    acknowledged at once must be on time, both while it is alone and after the others have joined it."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    clock = {
        "LD_PRELOAD": str(library),
        "FAKETIME": f"{seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    with stream(tmp_path, lateness="30s", cluster_options={"nodes": 3}) as cluster:
        total, first = send_live(cluster, 1), cluster.nodes[0]
        command = Path(f"/proc/{first.pid}/cmdline").read_text().split("\0")[:-1]
        for node in cluster.nodes if others_away else [first]:
            kill(node.pid)
        with (tmp_path / "log").open("w") as log:
            wrong = subprocess.Popen(command, env=os.environ | clock, stdout=log, stderr=log)
        try:
            time.sleep(12)
            with suppress(OSError, AssertionError):  # A node that is unsure of the time may well refuse.
                send_live(cluster, 1 if seconds < 0 else 0, id=1)  # If refused, it may be stored or not.
        finally:
            wrong.kill()
            wrong.wait()
        cluster.up()
        total += send_live(cluster, 3)
        assert eventually(lambda: rows(cluster, "SELECT count(*) AS n FROM s WHERE id = 0") == [{"n": total}])
        assert rows(cluster, "SELECT DISTINCT _timing FROM s") == [{"_timing": "on_time"}]


@pytest.mark.parametrize("beside", [None, "-1h", "+1h"])
def test_a_node_with_a_right_clock_needs_no_peer_to_agree_with_it(tmp_path, beside):
    """The shared store's clock vouches for it, whether it is alone or its one peer is wrong."""
    with Nodes(tmp_path) as nodes:
        api, _ = nodes.start("a"), nodes.start("b")
        create(api, partitions=2)
        nodes.stop("a", "b")
        if beside:
            nodes.start("b", wrong_clock(beside))
        api = nodes.start("a")
        for number in range(10):
            deliver(api, [scan(number, time.time() + 30)], str(number))
        assert within(30, lambda: tabled(api) == 10)
        assert answer(api, "SELECT DISTINCT _timing FROM scans") == [{"_timing": "on_time"}]
        streams.wait_for_watermark(api, "scans")
        assert streams.watermark_s(api, "scans") < time.time()


@pytest.mark.parametrize("offset", ["+2h", pytest.param("+0", id="control")])
def test_now_is_the_clusters_time(tmp_path, offset):
    with Nodes(tmp_path) as nodes:
        _, _, fast = nodes.start("a"), nodes.start("b"), nodes.start("c", wrong_clock(offset))
        wait_until(lambda: len(fast.json("GET", "/v1/nodes")) == 3, "the fast node knows its peers")
        for function in ("now()", "CURRENT_TIMESTAMP"):
            (row,) = answer(fast, f"SELECT epoch({function}) AS seconds")
            assert abs(row["seconds"] - time.time()) < 600


def test_no_record_expires_early_when_every_clock_jumps_ahead(tmp_path):
    """The stream `brief` shows when the retention has had its turn."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        create(api, partitions=1, retention="1day")
        definition = {"schema": streams.SCHEMA, "time": "scan_time", "lateness": "2s", "partitions": 1}
        api.json("PUT", "/v1/streams/brief", definition | {"retention": "1s"})
        deliver(api, [scan(1, time.time())], "first")
        wait_until(lambda: tabled(api) == 1, "the record is in the table")

        nodes.stop("a")
        set_offset(30 * 86_400)
        api = nodes.start("a", variables)
        assert streams.reply_status(api, "brief", [scan(2, time.time())], "second") == 200

        def has_come_and_gone() -> bool:
            status = api.json("GET", "/v1/streams/brief")
            is_tabled = sum(status["records"].values()) - status["partitions"][0]["untabled_records"] == 1
            return is_tabled and answer(api, "SELECT id FROM brief") == []

        assert within(60, has_come_and_gone)
        assert answer(api, "SELECT id FROM scans") == [{"id": 1}]
