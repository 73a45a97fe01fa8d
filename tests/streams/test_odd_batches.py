"""Misdated, repeated, sparse and undecodable batches are each kept once, for as long as was promised."""

import json
import subprocess
import time
from datetime import UTC, datetime

import pytest

import firstlight
from support import streams
from support.api import RefusedError
from support.bugs import known_bug
from support.live_stream import SECONDS, eventually, record, send, stream
from support.watching import count, events


def decimals(numbers: range) -> str:
    return ", ".join(f"m{number} DECIMAL(12,2)" for number in numbers)


@pytest.mark.parametrize("added", [50, 1], ids=["fifty_columns", "control"])
def test_a_send_that_is_repeated_after_new_columns_counts_once(tmp_path, added):
    with stream(tmp_path, cluster_options={"memory": "1GiB"}) as cluster:
        db, records = firstlight.connect(cluster.folder), [{"t": int(time.time()), "id": id} for id in range(30_000)]
        db.create_stream("wide", f"t TIMESTAMP, id BIGINT, {decimals(range(100))}", time="t", lateness="1m", epoch="s")
        db.send("wide", records, key="load")
        db.alter_stream("wide", add_columns=decimals(range(100, 100 + added)))
        db.send("wide", records, key="load")
        cluster.run("table", "wait", "wide")
        assert count(cluster, "wide") == 30_000


@pytest.mark.parametrize("added", ["seen TIMESTAMP", "seen BIGINT"], ids=["a_time_in_numbers", "control"])
def test_a_batch_that_is_sent_again_after_new_columns_gets_200(tmp_path, added):
    with stream(tmp_path, epoch="ms") as cluster:
        batch = [record(time.time()) | {"seen": 1_700_000_000_000}]
        assert streams.reply_status(cluster.api, "s", batch, "key") == 200
        cluster.run("stream", "alter", "s", add_columns=added)
        assert streams.reply_status(cluster.api, "s", batch, "key") == 200


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("added", ["bay INTEGER", "bay DOUBLE"], ids=["an_integer", "control"])
def test_pythons_send_can_be_repeated_after_new_columns(tmp_path, added):
    with stream(tmp_path) as cluster:
        db, records = firstlight.connect(cluster.folder), [record(time.time()) | {"bay": 2.0}]
        db.send("s", records, key="load")
        db.alter_stream("s", add_columns=added)
        assert db.send("s", records, key="load").accepted == 1


@pytest.mark.parametrize("case", ["misdated_last", "control"])
def test_one_misdated_record_before_a_pause_does_not_make_a_load_late(tmp_path, case):
    """Yesterday's records, in order, one of which is dated an hour ahead. In the control it is the last but one."""
    began = time.time() - 86400
    load, wrong = [record(began + id, id) for id in range(2000)], record(began + 1000 + 3600, -1)
    with stream(tmp_path, "10s", partitions=3) as cluster:
        for first in range(0, 900, 100):
            send(cluster, *load[first : first + 100])
        send(cluster, *load[900:999], *([wrong, load[999]] if case == "control" else [load[999], wrong]))
        time.sleep(9)
        for first in range(1000, 2000, 100):
            send(cluster, *load[first : first + 100])
        assert streams.wait_for_records(cluster, "s", 2001)["late"] == 0


@pytest.mark.parametrize("digits", [0, 2], ids=["whole_seconds", "control"])
@known_bug("streams-lone-record-after-equal-times", match=r"assert [1-9]\d* == 0")
def test_a_lone_record_a_few_seconds_ahead_makes_none_of_a_load_late(tmp_path, digits):
    began = int(time.time()) - 86400
    load = [record(began + round(id / 100, digits), id) for id in range(2000)]
    with stream(tmp_path, "1s", {"nodes": 1}, partitions=1) as cluster:
        for first in range(0, 1000, 100):
            send(cluster, *load[first : first + 100])
        send(cluster, record(began + (15.999 if digits else 16), -1))
        streams.wait_for_records(cluster, "s", 1001)
        eventually(lambda: streams.watermark_s(cluster.api, "s") > began + 14, 10 if digits else 120)
        send(cluster, *load[1000:])
        assert streams.wait_for_records(cluster, "s", 2001)["late"] == 0


@pytest.mark.parametrize("case", ["followed_by_name", "refused", "control"])
def test_a_submit_that_starts_no_job_does_not_stop_the_retention(tmp_path, case):
    sql = f"SELECT count(*) AS n FROM {SECONDS}"
    with stream(tmp_path, retention="5s") as cluster:
        job = cluster.api.submit(sql, name="busy")
        if case == "followed_by_name":
            assert cluster.api.submit(sql, name="busy") == job
        if case == "refused":
            with pytest.raises(RefusedError, match="another query called busy is running"):
                cluster.api.submit(sql.replace("count(*)", "max(id)"), name="busy")
        send(cluster, *[record(time.time(), id) for id in range(10)])
        assert eventually(lambda: count(cluster) == 10)
        assert events(cluster, job, 20, until=bool)
        cluster.api.cancel(job)
        assert not cluster.running_jobs()
        have_gone = eventually(lambda: count(cluster) == 0, 70)
        assert have_gone, "with no query running, records outlive a retention of 5 s by over a minute"


@pytest.mark.parametrize("members", [60, 6], ids=["wide_items", "control"])
def test_stream_send_stores_lists_of_sparse_structs(tmp_path, members):
    line = json.dumps({"ts": datetime.now(UTC).isoformat(), "items": [{"m1": 1}] * 100}, separators=(",", ":"))
    (tmp_path / "input").write_text(f"{line}\n" * 8000)
    with stream(tmp_path, cluster_options={"memory": "1GiB"}) as cluster, (tmp_path / "input").open() as lines:
        schema = f"ts TIMESTAMP, items STRUCT({', '.join(f'm{n} INTEGER' for n in range(members))})[]"
        cluster.run("stream", "create", "orders", schema=schema, time="ts", lateness="1m")
        command = cluster.firstlight.command("stream", "send", "orders", cluster=cluster.urls)
        environment = cluster.firstlight.environment()
        done = subprocess.run(command, stdin=lines, env=environment, capture_output=True, text=True)
        if done.returncode:
            lines.seek(0)
            command += ["--resume", done.stderr.split("--resume ")[1].split("`")[0]]
            done = subprocess.run(command, stdin=lines, env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("encoding", ["latin-1", "utf-8"], ids=["latin_1", "control"])
def test_different_rejected_lines_can_be_told_apart(tmp_path, encoding):
    with stream(tmp_path) as cluster:
        lines = "\n".join(json.dumps({"code": name}, ensure_ascii=False) for name in ("Müller", "Möller"))
        cluster.api.json("POST", "/v1/streams/s/records", lines.encode(encoding))
        streams.wait_for_records(cluster, "s", 2)
        assert len({it["record"] for it in streams.rows(cluster, "SELECT record FROM s_rejected")}) == 2


@pytest.mark.parametrize("ahead_s", [6, 0], ids=["six_seconds", "control"])
def test_a_record_a_few_seconds_ahead_makes_none_of_a_load_late(tmp_path, ahead_s):
    began = int(time.time()) - 86400
    load = [record(began + id / 100, id) for id in range(2000)]
    with stream(tmp_path, "1s", partitions=1) as cluster:
        for first in range(0, 900, 100):
            send(cluster, *load[first : first + 100])
        send(cluster, *load[900:1000], record(began + 9.98 + ahead_s, -1))
        streams.wait_for_records(cluster, "s", 1001)
        eventually(lambda: streams.watermark_s(cluster.api, "s") > began + 14, 20)
        send(cluster, *load[1000:])
        assert streams.wait_for_records(cluster, "s", 2001)["late"] == 0
