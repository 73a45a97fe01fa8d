"""What a sender sends and the stream's columns do not take is kept, and the sender is told."""

import json
import subprocess
import time

import pytest

import firstlight
from support.live_stream import SCHEMA, SECONDS, eventually, record, restart_every_node, stream, windows
from support.streams import post, rows, status, wait_for_records

SHOWN = ["ts", "id", "code", "_timing"]
MEMBERS_AND_KEPT = [
    ('"code": "a"', None),
    ('"depotCode": "Leeds"', '{"depotCode":"Leeds"}'),
    ('"kg": 1.50, "code": "a", "big": 12345678901234567890123', '{"kg":1.50,"big":12345678901234567890123}'),
    (r'"a\"b": {"c": [1, null]}, "é": "x\ny", "no": null', r'{"a\"b":{"c": [1, null]},"é":"x\ny","no":null}'),
    ('"CODE": "a"', None),
    ('"Code": "b", "code": "a"', '{"Code":"b"}'),
    ('"CODE": "a", "Code": "b"', '{"Code":"b"}'),
]
KEPT = [kept for _, kept in MEMBERS_AND_KEPT]
KEYS = ["Code", 'a"b', "big", "depotCode", "kg", "no", "é"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The stream `s` has a record for each case, and then one that is dated in the future."""
    with stream(tmp_path_factory.mktemp("keys"), "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        at = record(time.time())["ts"]
        lines = [f'{{"ts": "{at}", "id": {id}, {members}}}' for id, (members, _) in enumerate(MEMBERS_AND_KEPT)]
        reply = post(cluster.api, "s", [*lines, '{"rejected": 1}', record(time.time() + 3600, 99)], "key")
        assert (reply["accepted"], reply["unknown_keys"]) == (len(lines) + 1, KEYS)
        restart_every_node(cluster)
        wait_for_records(cluster, "s", len(lines) + 2)
        cluster.run("stream", "create", "other", schema=SCHEMA, time="ts", lateness="1s")
        yield cluster


def test_the_table_has_each_value_as_it_was_written(cluster):
    cluster.run("table", "wait", "s")
    assert [it["kept"] for it in rows(cluster, "SELECT _UNKNOWN_KEYS AS kept FROM s ORDER BY id")] == [*KEPT, None]
    assert status(cluster, "s")["unknown_keys"] == KEYS
    assert '"depotCode"' in cluster.firstlight.attempt("stream", "list", cluster=cluster.urls).stderr


@pytest.mark.parametrize(
    ("sql", "columns"),
    [
        ("SELECT * FROM s", SHOWN),
        ("SELECT * FROM s WHERE _unknown_keys LIKE '%Leeds%'", SHOWN),
        ("SELECT _unknown_keys, * FROM s", ["_unknown_keys", *SHOWN]),
        ("SELECT t.* EXCLUDE (ts) FROM s AS t ORDER BY _unknown_keys", SHOWN[1:]),
        ("SELECT * FROM s JOIN s AS t USING (ts, id, code, _timing) WHERE t._unknown_keys IS NULL", SHOWN),
        ("WITH s AS (SELECT _unknown_keys, * FROM s) SELECT * FROM s", ["_unknown_keys", *SHOWN]),
        ("SELECT * FROM (SELECT id, _unknown_keys FROM s)", ["id", "_unknown_keys"]),
    ],
)
def test_a_star_leaves_the_column_out(cluster, sql, columns):
    assert list(rows(cluster, sql)[0]) == columns


def test_a_continuous_query_can_read_the_column(cluster):
    job = cluster.api.submit(f"SELECT count(*) AS n, count(_unknown_keys) AS odd FROM {SECONDS}", since="start")
    assert [it["rows"] for it in eventually(lambda: windows(cluster, job), 60)] == [[{"n": 7, "odd": 5}]]


def send_by_command(cluster, *records: dict) -> subprocess.CompletedProcess:
    command = cluster.firstlight.command("stream", "send", "other", cluster=cluster.urls)
    lines = "".join(json.dumps(it) + "\n" for it in records)
    return subprocess.run(command, input=lines, text=True, capture_output=True, env=cluster.firstlight.environment())


def test_the_command_names_the_keys_and_escapes_them(cluster):
    done = send_by_command(cluster, record(time.time()) | {"bay": 1, "\x1b[2J": 2})
    assert (done.returncode, '"bay"' in done.stderr, "\x1b" in done.stderr) == (0, True, False)
    assert send_by_command(cluster, record(time.time())).stderr == ""


def test_the_command_fails_only_if_every_line_is_rejected(cluster):
    good, bad = record(time.time()), {"time": "2027-01-01"}
    assert [send_by_command(cluster, *it).returncode for it in ([], [bad, good], [bad, bad])] == [0, 0, 1]


def test_python_warns_of_unknown_keys_and_of_a_send_that_stores_no_record(cluster):
    with firstlight.connect(cluster.api.url, token=cluster.api.token) as db:
        with pytest.warns(UserWarning, match="'bay'"):
            assert db.send("other", [record(time.time()) | {"bay": 1}]).unknown_keys == ["bay"]
        with pytest.warns(UserWarning, match="every record was rejected"):
            db.send("other", [{"id": 1}])


def test_only_a_few_of_many_keys_are_named_and_all_are_kept(cluster):
    many = {f"{number}{'é' * 200}": number for number in range(1000)}
    named = post(cluster.api, "other", [record(time.time(), id=7) | many])["unknown_keys"]
    assert (len(named), max(len(it.encode()) for it in named)) == (20, 100)
    (found,) = eventually(lambda: rows(cluster, "SELECT _unknown_keys FROM other WHERE id = 7"), 60)
    assert json.loads(found["_unknown_keys"]) == many
