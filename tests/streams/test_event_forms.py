"""Times that are numbers, and nested JSON."""

import json
import time

import pytest

import firstlight
from support.api import RefusedError
from support.live_stream import eventually, stream, windows
from support.streams import post, rows, wait_for_records

NESTED = "ts TIMESTAMP, id BIGINT, dest STRUCT(country VARCHAR, legs STRUCT(at TIMESTAMP, km DOUBLE)[]), tags VARCHAR[]"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with stream(tmp_path_factory.mktemp("forms"), "1s", {"nodes": 1}, partitions=1) as cluster:
        yield cluster


def test_a_number_is_a_time_only_in_the_unit_that_was_given(cluster):
    (refused,) = post(cluster.api, "s", [{"ts": 1_700_000_000_000}])["rejected"]
    assert "--epoch" in refused["why"]
    written = {
        "s": ["1700000000.123456", '"1700000000.123456"', "1.700000000123456e9", "1700000000123"],
        "ms": ["1700000000123.456", '"2023-11-14T22:13:20.123456Z"', "1700000000123456"],
        "us": ["1700000000123456", "1e300"],
        "ns": ["1700000000123456789", "1e-999999999999x"],
    }
    db = firstlight.connect(cluster.folder)
    for unit, times in written.items():
        db.create_stream(unit + "_", "ts TIMESTAMP", time="ts", lateness="1s", partitions=1, epoch=unit)
        reply = post(cluster.api, unit + "_", [f'{{"ts": {it}}}' for it in times])
        assert [it["line"] for it in reply["rejected"]] == [len(times)], unit
    for unit, times in written.items():
        wait_for_records(cluster, unit + "_", len(times))
        assert rows(cluster, f"SELECT DISTINCT ts FROM {unit}_") == [{"ts": "2023-11-14T22:13:20.123456Z"}], unit
    cluster.run("stream", "alter", "s", epoch="ms")
    assert post(cluster.api, "s", [{"ts": 1_700_000_000_000}])["accepted"] == 1


def test_nested_values_reach_the_table_its_sample_and_windows(cluster):
    cluster.run("stream", "create", "n", schema=NESTED, time="ts", lateness="1s", partitions=1, idle="1s", epoch="s")
    sql = """SELECT dest.country AS country, count(*) AS n, sum(dest.legs[1].km) AS km, sum(length(tags)) AS tags
             FROM {} GROUP BY ALL ORDER BY country"""
    job, now = cluster.api.submit(sql.format("TUMBLE(n, ts, INTERVAL '1 second')")), int(time.time())
    odd = {"Country": "SE", "legs": [{"km": 2, "via": "E4"}]}
    records = [
        {"id": 1, "dest": {"country": "SE", "legs": [{"at": 86400, "km": 1.5}]}, "tags": ["a", "b"]},
        {"id": 2, "dest": odd},
        {"id": 3, "dest": {"country": "PT", "legs": [{"km": "far"}]}},
        {"id": 4, "dest": {"country": "PT"}, "tags": []},
        {"id": 5},
    ]
    reply = post(cluster.api, "n", [{"ts": now} | it for it in records])
    assert ([it["line"] for it in reply["rejected"]], reply["unknown_keys"]) == ([3], ["dest.legs.via"])
    expected = [["PT", 1, None, 0], ["SE", 2, 3.5, 2], [None, 1, None, None]]
    cluster.run("table", "wait", "n")
    wait_for_records(cluster, "n", len(records))
    replayed = cluster.api.submit(sql.format("TUMBLE(n, ts, INTERVAL '1 second')"), since="start")
    published = [eventually(lambda it=it: windows(cluster, it))[0]["rows"] for it in (job, replayed)]
    for found in [rows(cluster, sql.format("n")), *published]:
        assert [list(row.values()) for row in found] == expected
    assert rows(cluster, "SELECT dest.legs[1].at AS at FROM n WHERE id = 1") == [{"at": "1970-01-02T00:00:00Z"}]
    (kept,) = rows(cluster, "SELECT _unknown_keys AS kept FROM n WHERE _unknown_keys IS NOT NULL")
    assert json.loads(kept["kept"]) == {"dest": odd}


def test_a_schema_that_is_too_deep_and_options_that_need_a_topic_are_refused(cluster):
    options = {"time": "ts", "lateness": "1s"}
    assert "nested type" in cluster.fail("stream", "create", "d", schema=f"ts TIMESTAMP, a INT{'[]' * 9999}", **options)
    with pytest.raises(firstlight.FirstlightError, match="existing topic"):
        firstlight.connect(cluster.folder).create_stream("d", "ts TIMESTAMP", from_="latest", **options)


def test_a_batch_that_is_sent_again_in_another_unit_is_never_called_accepted_and_left_out(cluster):
    cluster.run("stream", "create", "again", schema="ts TIMESTAMP", time="ts", lateness="1s", partitions=1)
    numbers, texts = [{"ts": 1_700_000_000_000}], [{"ts": "2023-11-14T22:13:20Z"}]
    assert [post(cluster.api, "again", it, key)["accepted"] for it, key in [(numbers, "a"), (texts, "b")]] == [0, 1]
    cluster.run("stream", "alter", "again", epoch="ms")
    with pytest.raises(RefusedError, match="new key"):
        post(cluster.api, "again", numbers, "a")
    for batch, key in [(texts, "b"), (numbers, "c"), (numbers, "c")]:
        assert post(cluster.api, "again", batch, key)["accepted"] == 1
    assert wait_for_records(cluster, "again", 3)["rejected"] == 1
