"""Records on their way into a stream and its tables, with the embedded log. Windows are another file's concern."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from faults.chaos.rigs import FAKETIME
from support import streams
from support.api import Api, RefusedError
from support.cluster import STORES, Cluster, running_cluster
from support.events import final
from support.processes import freeze, kill, wait_until
from support.streams import (
    Sent,
    assert_tables_hold,
    post,
    rows,
    scan,
    status,
    wait_for_records,
    wait_for_watermark,
    watermark_s,
)
from support.windows import Follower


@pytest.fixture
def own_cluster(firstlight, tmp_path) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, nodes=3, threads=2, memory="512MiB") as cluster:
        yield cluster


def test_awkward_records_are_stored_counted_and_queryable(own_cluster):
    cluster, now_s = own_cluster, time.time()
    streams.create(cluster, "scans", lateness="10m", partitions=1)
    assert rows(cluster, "SELECT count(*) AS n FROM scans, scans_rejected") == [{"n": 0}]
    post(cluster.api, "scans", [scan(0, now_s)])
    bad = ["{", '{"id": 5}', json.dumps(scan(6, now_s) | {"id": "six"})]
    batch = [scan(1, now_s - 60), "", scan(2, now_s - 3600), *bad, scan(3, now_s + 86400)]
    replies = [post(node.api, "scans", batch, key="the same") for node in cluster.nodes]
    assert replies == [replies[0]] * 3
    assert (replies[0]["accepted"], [it["line"] for it in replies[0]["rejected"]]) == (3, [4, 5, 6])
    post(cluster.api, "scans", [scan(4, now_s)])

    assert wait_for_records(cluster, "scans", 8) == {"on_time": 3, "late": 1, "future": 1, "rejected": 3}
    timings = [row["_timing"] for row in rows(cluster, "SELECT _timing FROM scans ORDER BY id")]
    assert timings == ["on_time", "on_time", "late", "future", "on_time"]
    rejected = rows(cluster, "SELECT line, why, record FROM scans_rejected ORDER BY line")
    assert rejected == [it | {"record": line} for it, line in zip(replies[0]["rejected"], bad, strict=True)]
    assert watermark_s(cluster.api, "scans") <= time.time() - 600
    metric = 'firstlight_stream_records_total{stream="scans",timing="late"}'
    assert sum(node.api.metrics().get(metric, 0) for node in cluster.nodes) == 1


def test_a_key_that_is_used_with_another_body_gets_409(own_cluster):
    cluster = own_cluster
    winners = streams.assert_a_key_has_one_body(cluster)

    def check_every_key(api: Api) -> None:
        for key, body in winners.items():
            assert streams.reply_status(api, "keyed", [scan(-1, time.time())], key) == 409
            assert streams.reply_status(api, "keyed", body, key) == 200

    for node in cluster.nodes:
        kill(node.pid)
    cluster.up()
    check_every_key(cluster.nodes[1].api)
    # Even if the sequencer never answers, the decisions that its successor stores must.
    freeze(cluster.nodes[2].pid)
    try:
        check_every_key(cluster.api)
    finally:
        os.kill(cluster.nodes[2].pid, signal.SIGCONT)
    wait_until(lambda: not any(it["lag_messages"] for it in status(cluster, "keyed")["partitions"]), "all is decided")
    assert_tables_hold(cluster, "keyed", Sent([it for body in winners.values() for it in body]))


def test_a_sequencer_that_waits_out_a_long_idle_is_not_declared_stalled(own_cluster):
    cluster, old_s = own_cluster, 1_700_000_000
    # A standby notices a stall within 8 s.
    streams.create(cluster, "old", partitions=1, idle="10s")
    follower = Follower(
        cluster, cluster.api.submit("SELECT count(*) AS n FROM TUMBLE(old, scan_time, INTERVAL '1 minute')")
    )
    post(cluster.api, "old", [scan(0, old_s), scan(1, old_s + 1)])
    wait_for_records(cluster, "old", 2)
    sequencers = set()

    def has_closed() -> bool:
        sequencers.add(status(cluster, "old")["partitions"][0]["sequencer"])
        assert len(sequencers) == 1, "a healthy sequencer was fenced"
        return bool(follower.lines)

    wait_until(has_closed, "silence closes the last window")
    assert json.loads(follower.lines[0])["rows"] == [{"n": 2}]


def test_the_commands_create_send_list_and_drop(own_cluster):
    cluster = own_cluster
    for _ in range(2):
        streams.create(cluster, "scans")
    assert "differs" in cluster.fail("stream", "create", "scans", schema="t TIMESTAMP", time="t", lateness="1s")
    assert "TIMESTAMP" in cluster.fail("stream", "create", "other", schema="t INT", time="t", lateness="1s")
    assert "stream's table" in cluster.fail("table", "add", "scans_rejected", "/nowhere")

    # A day of old scans, in order: silent partitions must not run ahead and make them late.
    sent = Sent([scan(number, 1_700_000_000 + number) for number in range(86_400)], ["nonsense"])
    lines = "\n".join([*map(json.dumps, sent.scans), *sent.bad_lines])
    streams.create(cluster, "old", idle="10m")
    command = cluster.firstlight.command("stream", "send", "old", cluster=cluster.urls)
    done = subprocess.run(command, input=lines, env=cluster.firstlight.environment(), capture_output=True, text=True)
    assert (done.returncode, "86,400 records" in done.stdout, "line 86401" in done.stderr) == (0, True, True)
    assert_tables_hold(cluster, "old", sent)
    assert status(cluster, "old")["records"]["on_time"] == 86_400
    assert "86,400" in cluster.run("stream", "list")

    drop = f"/v1/streams/old?id={status(cluster, 'old')['id']}"
    cluster.run("stream", "drop", "old")
    assert "no stream old" in cluster.fail("stream", "drop", "old")
    with pytest.raises(RefusedError, match="404"):
        post(cluster.api, "old", sent.scans[:1])
    streams.create(cluster, "old")
    # A second try of the drop, however late, succeeds and spares the new stream.
    cluster.api.text("DELETE", drop)
    assert rows(cluster, "SELECT count(*) AS n FROM old") == [{"n": 0}]


@pytest.mark.parametrize("store", STORES)
def test_records_count_once_while_nodes_are_killed_and_frozen(firstlight, tmp_path, store):
    with running_cluster(firstlight, tmp_path, store, nodes=3, threads=2, memory="512MiB") as cluster:
        streams.create(cluster, "scans", partitions=3)
        with streams.sending(cluster, "scans", lateness_s=2) as sent:
            for victim in range(3):
                others = cluster.nodes[victim - 1].api
                if victim == 1:
                    freeze(cluster.nodes[victim].pid)
                else:
                    os.kill(cluster.nodes[victim].pid, signal.SIGKILL)
                wait_for_watermark(others, "scans")
                os.kill(cluster.nodes[1].pid, signal.SIGCONT)
                cluster.up()
            for node in cluster.nodes:
                kill(node.pid)
            cluster.up()
            wait_for_watermark(cluster.api, "scans")
        assert_tables_hold(cluster, "scans", sent)

        # With no one sending, the watermark goes on, the log empties, and small files have been merged.
        wait_for_watermark(cluster.api, "scans")
        wait_until(lambda: not list(cluster.folder.glob("shared/log/*/*/messages/*")), "the log is trimmed")
        assert next(it for it in cluster.api.json("GET", "/v1/tables") if it["name"] == "scans")["files"] <= 3 * 14 + 1


@pytest.mark.parametrize("skew", ["+1h", "-1h"])
def test_a_node_with_a_wrong_clock_neither_closes_windows_early_nor_holds_them(own_cluster, skew):
    cluster, right = own_cluster, own_cluster.firstlight
    kill(cluster.nodes[2].pid)
    wrong = {"LD_PRELOAD": str(FAKETIME), "FAKETIME": skew, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster.firstlight = right.with_variables(**wrong)
    cluster.up()
    cluster.firstlight = right
    streams.create(cluster, "scans", partitions=3)
    with streams.sending(cluster, "scans", lateness_s=2) as sent:
        wait_for_watermark(cluster.api, "scans")
    wait_for_watermark(cluster.api, "scans")
    assert watermark_s(cluster.api, "scans") <= time.time() - 2
    assert len({partition["sequencer"] for partition in status(cluster, "scans")["partitions"]}) == 3
    assert_tables_hold(cluster, "scans", sent)
    future = {row["id"] for row in rows(cluster, "SELECT id FROM scans WHERE _timing = 'future'")}
    assert future == {it["id"] for it in sent.scans if it["scan_time"] > scan(0, time.time())["scan_time"]}


def test_a_log_that_has_lost_what_was_not_read_stops_the_stream(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2) as cluster:
        streams.create(cluster, "scans", partitions=1)
        messages: Path = next(cluster.folder.glob("shared/log/*/0/messages"))
        (messages / "1").write_text("the message before this one is gone")
        assert "lost offset 0" in wait_until(lambda: status(cluster, "scans")["warnings"], "it has stopped")[0]
        with pytest.raises(RefusedError, match="lost offset 0"):
            post(cluster.api, "scans", [scan(0, time.time())])
        for table in ("scans", "scans_rejected"):
            (warning,) = final(cluster.sql(f"SELECT count(*) FROM {table}"))["warnings"]
            assert "may be incomplete" in warning
            assert "lost offset 0" in warning
