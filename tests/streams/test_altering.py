"""A stream is altered while it runs. Its records stay, and its stored queries keep their meaning."""

import json
import time

import pytest

import firstlight
from support import streams
from support.api import RefusedError
from support.live_stream import (
    SCHEMA,
    SECONDS,
    events,
    eventually,
    record,
    restart_every_node,
    send,
    state,
    stream,
    windows,
)
from support.streams import post, rows, status, wait_for_records, watermark_s
from support.terminal import Terminal
from support.windows import Follower, Judge, new_stream

SMALL = {"nodes": 1}


def test_windows_and_tables_stay_right_while_a_stream_is_altered_and_its_nodes_die(tmp_path):
    with stream(tmp_path) as cluster:
        name = new_stream(cluster)
        sql = streams.BY_DEPOT.format(f"TUMBLE({name}, scan_time, INTERVAL '1 second')")
        follower = Follower(cluster, cluster.api.submit(sql))
        with streams.sending(cluster, name, lateness_s=2) as sent:
            streams.wait_for_watermark(cluster.api, name)
            cluster.run("stream", "alter", name, add_columns="bay INTEGER", lateness="3s")
            restart_every_node(cluster)
            cluster.run("stream", "alter", name, add_columns="route STRUCT(stops VARCHAR[])", lateness="2s")
            streams.wait_for_watermark(cluster.api, name)
        Judge(cluster, name, sent).check(sql, 1, 1, follower)


def test_a_new_column_is_null_in_old_records_and_unseen_by_old_queries(tmp_path):
    (tmp_path / "bays.csv").write_text("id,bay\n1,theirs\n2,theirs\n")
    with stream(tmp_path, "1s", SMALL, partitions=1, idle="1s") as cluster:
        cluster.add_table("bays", tmp_path / "bays.csv")
        everything = cluster.api.submit(f"SELECT * FROM {SECONDS}")
        joined = cluster.api.submit(f"SELECT bay FROM {SECONDS} JOIN bays USING (id)")
        send(cluster, record(time.time(), 1) | {"bay": "kept apart"})
        cluster.run("table", "wait", "s")
        db = firstlight.connect(cluster.folder)
        for _ in range(2):
            db.alter_stream("s", add_columns="bay INTEGER")
        cluster.run("stream", "create", "s", schema=SCHEMA, time="ts", lateness="1s", partitions=1, idle="1s")
        at = time.time() + 1
        reply = post(cluster.api, "s", [record(at, 2) | {"bay": 7}, record(at, 3) | {"bay": "seven"}], "key")
        assert (reply["accepted"], reply.get("unknown_keys"), len(reply["rejected"])) == (1, None, 1)
        restart_every_node(cluster)

        wait_for_records(cluster, "s", 3)
        assert rows(cluster, "SELECT id, bay, _unknown_keys AS kept FROM s ORDER BY id") == [
            {"id": 1, "bay": None, "kept": '{"bay":"kept apart"}'},
            {"id": 2, "bay": 7, "kept": None},
        ]
        total = "SELECT count(*) AS n, sum(bay) AS bays, count(_timing) AS timed FROM s"
        assert rows(cluster, total) == [{"n": 2, "bays": 7, "timed": 2}]
        cluster.run("table", "wait", "s")
        assert rows(cluster, total) == [{"n": 2, "bays": 7, "timed": 2}]

        later = cluster.api.submit(f"SELECT id, bay FROM {SECONDS}", since="start")
        assert eventually(lambda: all(len(windows(cluster, job)) == 2 for job in (everything, joined, later)))
        shown = [[it["rows"][0] for it in windows(cluster, job)] for job in (everything, joined, later)]
        assert [list(it) for it in shown[0]] == [["ts", "id", "code", "_timing", "window_start", "window_end"]] * 2
        assert shown[1:] == [[{"bay": "theirs"}] * 2, [{"id": 1, "bay": None}, {"id": 2, "bay": 7}]]


def test_the_lateness_changes_and_the_watermark_never_goes_back(tmp_path):
    with stream(tmp_path, "1h", SMALL, partitions=1, idle="1s") as cluster:
        send(cluster, record(time.time(), 1))
        assert eventually(lambda: watermark_s(cluster.api, "s") > 0)
        send(cluster, record(time.time() - 600, 2))
        cluster.run("stream", "alter", "s", lateness="1s")
        assert eventually(lambda: watermark_s(cluster.api, "s") > time.time() - 10)
        send(cluster, record(time.time() - 600, 3))
        cluster.run("stream", "alter", "s", lateness="1h")
        held = watermark_s(cluster.api, "s")
        time.sleep(3)
        send(cluster, record(held + 0.5, 4), record(held - 0.5, 5))
        wait_for_records(cluster, "s", 5)
        assert watermark_s(cluster.api, "s") == held
        assert [it["id"] for it in rows(cluster, "SELECT id FROM s WHERE _timing = 'late' ORDER BY id")] == [3, 5]


def test_what_cannot_be_altered_is_refused(tmp_path):
    (tmp_path / "history.csv").write_text("ts,bay\n2020-01-01 00:00:00,1\n")
    with stream(tmp_path, cluster_options=SMALL) as cluster:
        cluster.add_table("history", tmp_path / "history.csv", stream="s", cut_over="2021-01-01T00:00:00Z")
        before = status(cluster, "s")["definition"]
        for options, why in [
            ({"add_columns": "ID VARCHAR"}, "has a column ID already"),
            ({"add_columns": "kg DOUBLE, id BIGINT"}, "has a column id already"),
            ({"add_columns": "window_start INT"}, "choose another name"),
            ({"add_columns": "_unknown_keys VARCHAR"}, "choose another name"),
            ({"add_columns": "kg WIDGET"}, "cannot be of type"),
            ({"add_columns": "bay VARCHAR"}, "cannot continue"),
            ({"retention": "0s"}, "at least a second"),
            ({"retention": "soon"}, "no retention"),
            ({}, "--add-columns"),
        ]:
            assert why in cluster.fail("stream", "alter", "s", **options)
        with pytest.raises(RefusedError, match="unknown field"):
            cluster.api.json("PATCH", "/v1/streams/s", {"time": "other"})
        assert "no stream" in cluster.fail("stream", "alter", "t", lateness="1s")
        assert status(cluster, "s")["definition"] == before


def test_retention_takes_only_old_rows_that_no_continuous_query_needs(tmp_path):
    def held(name: str) -> list[int]:
        tables = f"SELECT id FROM {name} UNION ALL SELECT CAST(record AS BIGINT) FROM {name}_rejected"
        return sorted(it["id"] for it in rows(cluster, tables))

    with stream(tmp_path, "1s", SMALL, partitions=1, idle="1s", retention="1s") as cluster:
        for name, retention in [("young", "1h"), ("ever", None), ("needed", "1s")]:
            options = {"schema": SCHEMA, "time": "ts", "lateness": "1s", "partitions": 1, "retention": retention}
            cluster.run("stream", "create", name, **options)
        job = cluster.api.submit("SELECT sum(id) AS ids FROM TUMBLE(needed, ts, INTERVAL '300 days')")
        began = time.time()
        for name in ("young", "ever", "needed", "s"):
            post(cluster.api, name, [record(began, 1), "-1"], "key")
        cluster.run("table", "wait", "s")
        wait_for_records(cluster, "s", 2)
        assert eventually(lambda: held("s") == [] and held("needed") == [1], 60)
        assert held("young") == held("ever") == [-1, 1]
        assert rows(cluster, "SELECT count(*) AS n FROM s") == [{"n": 0}]
        assert "whole windows only since" in cluster.fail("sql", f"SELECT count(*) FROM {SECONDS}", since="1h")

        cluster.run("stream", "alter", "s", retention="off")
        restart_every_node(cluster)
        post(cluster.api, "s", [record(began, 1), "-1"], "key")
        send(cluster, record(time.time() + 1, 2))
        later = cluster.api.submit(f"SELECT id FROM {SECONDS}", since="start")
        assert eventually(lambda: [it["rows"] for it in windows(cluster, later)] == [[{"id": 2}]])
        wait_for_records(cluster, "s", 3)
        assert held("s") == [2]
        open_window = next(it for it in cluster.api.watch(job) if it["type"] == "provisional" and it["windows"])
        assert (state(cluster, job)[0], open_window["windows"][0]["rows"]) == ("running", [{"ids": 1}])


def test_at_a_terminal_a_drop_asks_before_it_deletes_records(tmp_path):
    with stream(tmp_path, cluster_options=SMALL) as cluster:
        send(cluster, record(time.time()))
        wait_for_records(cluster, "s", 1)
        for reply, streams_left in [(b"\n", 1), (b"y\n", 0)]:
            with Terminal(cluster.firstlight, "stream", "drop", "s", cluster=cluster.urls) as terminal:
                terminal.wait_for(lambda text: "has had 1 record" in text and "[y/N]" in text)
                terminal.press(reply)
                assert (terminal.finish() != 0) == bool(streams_left)
            assert len(json.loads(cluster.api.text("GET", "/v1/streams"))) == streams_left


def test_retention_does_not_wait_for_a_continuous_querys_new_coordinator_to_last(tmp_path):
    """A coordinator moves its job's pin at its first cut, and not again for 60 s. The retention looks every 10 s."""
    with stream(tmp_path, "10s", SMALL, partitions=1, idle="1s", retention="1s") as cluster:
        job = cluster.api.submit(f"SELECT id FROM {SECONDS}", since="start")
        send(cluster, record(time.time(), 1))
        assert eventually(lambda: [it["rows"] for it in windows(cluster, job)] == [[{"id": 1}]])
        wait_for_records(cluster, "s", 1)
        watermarks = set()

        def has_cut_since_the_window() -> bool:
            shown = [it for it in events(cluster, job) if it["type"] == "provisional" and it["published"]]
            watermarks.update(it["watermark"] for it in shown)
            return len(watermarks) > 1

        # Until then, a successor would need the record to rebuild the cut that it inherits.
        assert eventually(has_cut_since_the_window)
        restart_every_node(cluster)
        assert eventually(lambda: rows(cluster, "SELECT id FROM s") == [], 30)
        assert state(cluster, job) == ("running", None)
