"""A time in CSV, JSON or a folder's name keeps every digit, unless it is declared to have fewer."""

import gzip
import json

import pytest

from support.bugs import known_bug
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, assert_right, folder_of, refusal
from support.live_stream import send, timings
from support.streams import rows

MICRO, NANO = "2026-01-05T10:00:00.123456", "2026-01-05T10:00:00.123456789"
ALL = "SELECT seen FROM t ORDER BY id"


def files_with(times: list[str], form: str) -> dict:
    return {
        "csv": {"a.csv": "id,seen\n" + "".join(f"{n},{time}\n" for n, time in enumerate(times))},
        "jsonl": {"a.jsonl": "\n".join(json.dumps({"id": n, "seen": time}) for n, time in enumerate(times))},
        "folders": {f"seen={time}/a.csv": f"id\n{n}\n" for n, time in enumerate(times)},
    }[form]


@pytest.mark.parametrize("form", ["csv", "jsonl", "folders"])
@pytest.mark.parametrize(
    ("times", "right"),
    [
        pytest.param(["2026-01-05", MICRO, NANO], ["2026-01-05T00:00:00Z", MICRO + "Z", NANO + "Z"], id="nanoseconds"),
        pytest.param([NANO + "+01:00"], ["2026-01-05T09:00:00.123456789Z"], id="offset"),
        pytest.param([MICRO + "000", "9999-12-31"], [MICRO + "Z", "9999-12-31T00:00:00Z"], id="only_zeros"),
        pytest.param(["9999-12-31", NANO], ["9999-12-31", NANO], id="no_unit_holds_both"),
        pytest.param([NANO + "012", MICRO], [NANO + "012", MICRO], id="picoseconds"),
    ],
)
def test_the_inferred_type_holds_every_time(tmp_path, form, times, right):
    assert_right(folder_of(tmp_path, files_with(times, form)), ALL, [(it,) for it in right])


@pytest.mark.parametrize("form", ["csv", "jsonl", "folders"])
@pytest.mark.parametrize(
    ("name", "time", "zone"), [("TIMESTAMP", NANO, "Z"), ("TIME", NANO[11:], "")], ids=["stamp", "time"]
)
def test_a_declared_type_keeps_as_many_digits_as_it_holds(tmp_path, form, name, time, zone):
    table = folder_of(tmp_path, files_with([time], form))
    assert_right(table, ALL, [(time[:-3] + zone,)], schema=f"t=id INT, seen {name}")
    assert_right(table, ALL, [(time + zone,)], schema=f"t=id INT, seen {name}_NS")


@pytest.mark.parametrize(
    ("condition", "ids"),
    [
        (f"seen = TIMESTAMP '{NANO}'", [1]),
        (f"TIMESTAMPTZ '{NANO}+00:00' > seen", [0]),
        (f"seen IN (TIMESTAMP '{NANO}', TIMESTAMP '2026-01-01')", [1]),
        ("seen < '9999-12-31'", [0, 1]),
        ("DATE '9999-12-31' > seen", [0, 1]),
        ("seen >= TIMESTAMP '9999-12-31 00:00:00'", []),
        (f"seen BETWEEN '0001-01-01' AND '{MICRO}'", [0]),
        (f"seen NOT BETWEEN TIMESTAMP '{NANO}' AND DATE '9999-12-31'", [0]),
    ],
)
def test_nanoseconds_are_compared_exactly_with_a_written_time(tmp_path, condition, ids):
    table = folder_of(tmp_path, files_with([MICRO, NANO], "csv"))
    assert_right(table, f"SELECT id FROM t WHERE {condition} ORDER BY id", [(it,) for it in ids])


@pytest.mark.parametrize(
    ("sql", "ids"),
    [
        ("SELECT id FROM t JOIN u USING (seen)", [0]),
        ("SELECT id FROM t JOIN u ON t.seen > u.seen", [1]),
        ("SELECT id FROM t WHERE seen NOT IN (SELECT seen FROM u)", [1]),
        ("SELECT id FROM t WHERE seen < (SELECT max(seen)::DATE FROM u)", [0, 1]),
        ("SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.seen = t.seen)", [0]),
        ("SELECT count(*) AS id FROM (SELECT seen FROM t EXCEPT SELECT seen FROM u)", [1]),
        (f"SELECT id FROM t WHERE seen IN ('9999-12-31', '{NANO}')", [1]),
        ("SELECT id FROM t WHERE seen < TIMESTAMP '9999-12-31' - INTERVAL 1 DAY AND seen < '2262-12-31'", [0, 1]),
    ],
)
def test_nanoseconds_are_joined_with_a_column_that_has_a_far_date(tmp_path, sql, ids):
    far = f"WITH u(seen) AS (VALUES (TIMESTAMP '{MICRO}'), (TIMESTAMP '9999-12-31'))"
    table = folder_of(tmp_path, files_with([MICRO, NANO], "csv"))
    assert_right(table, f"{far} {sql} ORDER BY id", [(it,) for it in ids])


@known_bug("sql-nanoseconds-meet-far-dates", raises=AssertionError, match="Cannot cast Timestamp")
def test_nanoseconds_are_combined_with_a_far_date(tmp_path):
    sql = "SELECT count(*) FROM (SELECT seen FROM t UNION SELECT TIMESTAMP '9999-12-31')"
    assert_right(folder_of(tmp_path, files_with([MICRO, NANO], "csv")), sql, [(3,)])


@pytest.mark.parametrize(("usual", "late"), [(MICRO, NANO), (NANO, "9999-12-31")], ids=["finer", "further"])
def test_a_time_beyond_the_inference_sample_is_not_altered(tmp_path, usual, late):
    header, line = "id,seen\n", f"1,{usual}\n"
    texts = [header + line] * 40 + [header + line * 400_000 + f"2,{late}\n"]
    table = folder_of(tmp_path, {f"{n}.csv.gz": gzip.compress(text.encode(), 1) for n, text in enumerate(texts)})
    assert f'seen is "{late}"' in refusal(table, "SELECT count(*) FROM t")


def test_a_sample_keeps_nanoseconds(cluster, tmp_path):
    folder_of(tmp_path, files_with([f"{MICRO}{n % 1000:03}" for n in range(20_000)], "csv"))
    cluster.add_table("nanos", tmp_path, sample="1/2")
    cluster.run("table", "wait", "nanos")
    assert rows(cluster, "SELECT count(DISTINCT seen) AS n FROM nanos") == [{"n": 1000}]


def test_a_stream_accepts_nanoseconds_and_keeps_them_if_it_is_told_to(tmp_path):
    create = ("stream", "create", "s", "--schema", "ts TIMESTAMP, seen TIMESTAMP_NS", "--lateness", "1s", "--time")
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, **SMALL) as cluster:
        assert "--time" in cluster.fail(*create, "seen")
        cluster.run(*create, "ts")
        send(cluster, {"ts": NANO, "seen": NANO})
        timings(cluster, 1)
        assert rows(cluster, "SELECT ts, seen FROM s") == [{"ts": MICRO + "Z", "seen": NANO + "Z"}]
