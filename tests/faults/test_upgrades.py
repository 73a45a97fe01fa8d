"""All that a release stored opens whole under this build, also if the upgrade is killed.

`stopped_cluster.py` made the archive of format 4, and `stopped_format_5.py` those of formats 5 and 6.
`test_handover.py` has the cluster of the release before those.
"""

import subprocess
import time
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import pytest

from faults import stopped_format_5
from faults.stopped_cluster import FIRST_S, LOGGED, ROWS, SENT, TOTALS, TUMBLE, send_the_rest, unpacked
from support.api import Api, RefusedError
from support.etcd import running_etcd
from support.machines import Nodes
from support.processes import wait_until
from support.scans import answer, deliver, tabled, windows
from support.streams import scan

#: The text tables, and the options that they were added with.
INDEXED_AGAIN = {"csv_parcels": {}, "depots": {"csv": {"delimiter": ";"}}}


def stored_format(folder: Path) -> set[str]:
    """The embedded store's name for the last write of the key `format`."""
    return {file.name for file in (folder / "shared/metadata/keys/@top/format").iterdir()}


def kill_once_it_has_raised_the_format(nodes: Nodes) -> None:
    before = stored_format(nodes.folder)
    options = nodes.options | {"name": "a", "dir": nodes.folder / "a", "listen": "127.0.0.1:0"}
    with subprocess.Popen(nodes.firstlight.command("node", **options), env=nodes.firstlight.environment()) as node:
        while stored_format(nodes.folder) == before:
            assert node.poll() is None
            time.sleep(0.0002)
        node.kill()


def assert_has_all_of(now, before) -> None:
    """A later build's reply may have further fields."""
    if isinstance(before, dict):
        for key, value in before.items():
            assert_has_all_of(now[key], value)
    else:
        assert now == before


def check_sampled_again(api: Api, before: dict) -> None:
    """A text table's values may now be read otherwise, so its first check starts a new build of its sample, unasked."""
    path = f"/v1/tables/{before['name']}"
    wait_until(lambda: api.json("GET", path)["sample"]["state"] != "building", "the sample is built again")
    now = api.json("GET", path)
    assert now["sample"]["job"] != before["sample"]["job"]
    assert_has_all_of(now, before | {"sample": before["sample"] | {"job": now["sample"]["job"]}})


def version_of_a_twin(api: Api, path: str, options: dict) -> str:
    """A folder's version is the digest of its index, so it is the same for the same files and options."""
    twin = api.json("PUT", "/v1/tables/twin", {"path": path, "sample": "off", "newest_metadata": True} | options)
    api.text("DELETE", "/v1/tables/twin")
    return twin["source"]["version"]


def version_after_a_query(api: Api, name: str) -> str:
    answer(api, f"SELECT count(*) FROM {name}")
    return api.json("GET", f"/v1/tables/{name}")["source"]["version"]


def check_tables(api: Api, told: dict, sampled_again: str | None, indexed_again: dict = INDEXED_AGAIN) -> None:
    added = {table["name"]: table for table in told["tables"] if not table["name"].startswith(("scans", "pings"))}
    for name in added.keys() - {sampled_again}:
        (source := added[name].get("source") or {}).pop("as_of", None)
        if name in indexed_again and "version" in source:
            source["version"] = version_of_a_twin(api, added[name]["path"], indexed_again[name])
            # A query waits for the new index.
            answer(api, f"SELECT count(*) FROM {name}")
        elif added[name]["format"] == "parquet" and "version" in source:
            # Its bounds are read again, once. Its blocks and its sample must stay.
            del source["version"]
            assert len({version_after_a_query(api, name) for _ in range(2)}) == 1
        assert_has_all_of(api.json("GET", f"/v1/tables/{name}"), added[name])
    for name in ("parquet_parcels", "csv_parcels"):
        assert answer(api, TOTALS.format(name)) == [{"n": ROWS, "kg": sum(n * n % 31 for n in range(ROWS))}]
        if name == sampled_again:
            check_sampled_again(api, added[name])
        started, *_, final = api.run(f"SELECT sum(id) FROM {name}", receipt=True)
        assert final["type"] == "final"
        assert started["plan"].get("sample"), f"the sample of {name} is not used"
    # Unpacking gives the stream's own files other ETags, so its sample need not cover them.
    (scans,) = (table for table in told["tables"] if table["name"] == "scans")
    assert api.json("GET", "/v1/tables/scans")["sample"]["seed"] == scans["sample"]["seed"]


def check_tokens(api: Api, told: dict) -> None:
    assert answer(replace(api, token=told["tokens"]["ana"]["token"]), "SELECT 1 AS n") == [{"n": 1}]
    for user, status in [("ana", 403), ("gone", 401)]:
        with pytest.raises(RefusedError) as refusal:
            replace(api, token=told["tokens"][user]["token"]).json("GET", "/v1/tokens")
        assert refusal.value.status == status


def check_ended_jobs(api: Api, told: dict) -> None:
    jobs = told["jobs"]
    assert set(jobs.values()) <= {job["job"] for job in api.json("GET", "/v1/jobs")}
    for kind, job in jobs.items():
        assert_has_all_of(list(api.watch(job))[-1], told["endings"][kind])
    assert api.result(jobs["long"])["id"].to_pylist() == list(range(ROWS))
    assert api.submit(TOTALS.format("csv_parcels"), idempotency_key="small") == jobs["small"]
    assert_has_all_of(next(api.watch(jobs["receipt"]))["plan"], told["plan"])


def check_stream(api: Api, told: dict, time_as_text: str) -> None:
    send_the_rest(api)
    found = answer(api, "SELECT id, _timing FROM scans ORDER BY id")
    assert found == [{"id": number, "_timing": "on_time"} for number in range(SENT)]
    assert answer(api, "SELECT count(*) AS n FROM scans_rejected") == [{"n": 1}]

    tens = [range(first, first + 10) for first in range(0, 100, 10)]
    expected = [{"n": 10, "ids": sum(ids), "doors": sum(number % 7 for number in ids)} for ids in tens]
    published, error = windows(api, "busy", len(expected), 120)
    assert (error, [window["rows"][0] for window in published]) == (None, expected)
    for now, before in zip(published, told["windows"], strict=False):
        assert_has_all_of(now, before)
    assert answer(api, "SELECT n, ids, doors FROM busy WHERE window_seq <= 10 ORDER BY window_seq") == expected

    # A stored query keeps its meaning, also in the windows that this build closes.
    stamps = [datetime.fromtimestamp(FIRST_S + ids[0], UTC).strftime(time_as_text) for ids in tens]
    published, error = windows(api, "stamps", len(stamps), 120)
    assert (error, [window["rows"] for window in published]) == (None, [[{"stamp": it, "n": 1}] for it in stamps])


def assert_nothing_is_unreadable(log: Path) -> None:
    assert not [line for line in log.read_text().splitlines() if "cannot decode" in line or "damaged" in line]


@pytest.mark.parametrize("is_killed", [False, True], ids=["undisturbed", "killed"])
def test_a_stopped_cluster_of_format_4_opens_whole(tmp_path, is_killed):
    with unpacked("0d75ffb4", tmp_path) as (nodes, _, told):
        if is_killed:
            kill_once_it_has_raised_the_format(nodes)
        api = nodes.start("a")
        check_tables(api, told, sampled_again="csv_parcels")
        check_tokens(api, told)
        check_ended_jobs(api, told)
        check_stream(api, told, time_as_text="%Y-%m-%dT%H:%M:%S")
        assert_nothing_is_unreadable(tmp_path / "a.log")


@pytest.mark.parametrize("release", ["a54b7bf1", "6bb287f8", "3d0ee349"])
def test_a_stopped_cluster_of_format_5_or_6_opens_whole(tmp_path, release):
    with stopped_format_5.sinks_webhook() as webhook, unpacked(release, tmp_path) as (nodes, s3, told):
        api = nodes.start("a")
        check_tables(api, told, sampled_again=None, indexed_again={} if release == "3d0ee349" else INDEXED_AGAIN)
        check_tokens(api, told)
        check_ended_jobs(api, told)
        check_stream(api, told, time_as_text="%Y-%m-%d %H:%M:%S")
        assert_has_all_of(seen := stopped_format_5.carry_on(api, s3, webhook), told["carried on"])
        # The later releases give no sample of ids to a table of that size.
        assert release != "a54b7bf1" or all(seen["planned"].values()), seen["planned"]
        assert_nothing_is_unreadable(tmp_path / "a.log")


def test_a_stream_whose_files_and_log_lack_the_column_of_unknown_keys_gains_it(tmp_path):
    with unpacked("0d75ffb4", tmp_path) as (nodes, *_):
        api, later = nodes.start("a"), range(LOGGED, 130)
        for number in later:
            deliver(api, [scan(number, FIRST_S + number) | {"bay": number}], str(number))
        wait_until(lambda: tabled(api) == later.stop + 1, "the records are in the table")
        found = answer(api, "SELECT _unknown_keys AS kept FROM scans ORDER BY id")
        assert [row["kept"] for row in found] == [None] * LOGGED + [f'{{"bay":{number}}}' for number in later]
        assert answer(api, "SELECT count(*) AS n FROM scans WHERE _unknown_keys IS NULL") == [{"n": LOGGED}]

        job = api.submit(f"SELECT count(_unknown_keys) AS n FROM {TUMBLE}", since="start")
        published, error = windows(api, job, 10, 120)
        assert (error, [window["rows"][0]["n"] for window in published]) == (None, [0] * 8 + [5, 10])


@pytest.mark.parametrize("stored", [[3], [100, 100]], ids=["older", "later"])
def test_a_cluster_of_an_unknown_format_is_refused_and_left_as_it_is(tmp_path, stored):
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        nodes.start("a")
        nodes.stop("a")
        (key,) = (key.encode() for key in etcd.stored_keys() if key.endswith("/format"))
        etcd.put({key: bytes(stored)})
        before = etcd.entries()

        assert nodes.start("a") is None
        assert f"this cluster's records are in format {stored[0]}" in (tmp_path / "a.log").read_text()
        assert etcd.entries() == before
