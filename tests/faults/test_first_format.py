"""A cluster of format 1 opens whole, also if its conversion is killed, or runs on two nodes at once.

`stopped_format_1.py` made the archive.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.stopped_cluster import LOGGED, ROWS, SENT, TOTALS, TUMBLE, send, send_the_rest, unpacked
from faults.stopped_format_1 import COMMIT
from faults.test_upgrades import assert_has_all_of, assert_nothing_is_unreadable, check_tokens
from support.api import Api
from support.machines import Nodes
from support.processes import wait_until
from support.scans import answer, windows


def kill_once_it_has_written(nodes: Nodes, group: str) -> None:
    """Kills a starting node as soon as a key in this group of the embedded metadata store has changed."""

    def versions() -> set:
        return set((nodes.folder / "shared/metadata/keys").glob(f"{group}*/*/*"))

    before, options = versions(), nodes.options | {"name": "a", "dir": nodes.folder / "a", "listen": "127.0.0.1:0"}
    with subprocess.Popen(nodes.firstlight.command("node", **options), env=nodes.firstlight.environment()) as node:
        while versions() == before:
            assert node.poll() is None
        node.kill()


def check_tables(api: Api, told: dict) -> None:
    for table in told["tables"]:
        assert api.json("GET", f"/v1/tables/{table['name']}")["columns"] == table["columns"]
    for name in ("parquet_parcels", "csv_parcels"):
        assert answer(api, TOTALS.format(name)) == [{"n": ROWS, "kg": sum(n * n % 31 for n in range(ROWS))}]


def check_ended_jobs(api: Api, told: dict) -> None:
    jobs = told["jobs"]
    wait_until(lambda: set(jobs.values()) <= {job["job"] for job in api.json("GET", "/v1/jobs")}, "all are listed")
    for kind, job in jobs.items():
        started, *_, ending = api.watch(job)
        before = {key: value for key, value in told["endings"][kind].items() if key != "receipt"}
        assert_has_all_of(ending, before)
        assert kind == "refused" or started["columns"] == told["columns"][kind], kind
    assert api.result(jobs["large"])["id"].to_pylist() == sorted(7 * [*range(ROWS)])


def check_stream(api: Api, told: dict) -> None:
    # Batches that are in the table, that are decided, and that are only in the log.
    send(api, range(LOGGED - 12, LOGGED))
    send_the_rest(api)
    found = answer(api, "SELECT id, _timing FROM scans ORDER BY id")
    assert found == [{"id": number, "_timing": "on_time"} for number in range(SENT)]
    assert answer(api, "SELECT count(*) AS n FROM scans_rejected") == [{"n": 1}]

    tens = [range(first, first + 10) for first in range(0, 100, 10)]
    expected = [{"n": 10, "ids": sum(ids), "doors": sum(number % 7 for number in ids)} for ids in tens]
    published, error = windows(api, "busy", len(expected), 120)
    assert (error, [window["rows"][0] for window in published]) == (None, expected)
    assert [window["seq"] for window in published] == list(range(1, 11))
    assert answer(api, "SELECT n, ids, doors FROM busy WHERE window_seq <= 10 ORDER BY window_seq") == expected
    ended = windows(api, "ended", len(told["ended"]))[0]
    for now, before in [*zip(published, told["windows"], strict=False), *zip(ended, told["ended"], strict=True)]:
        assert_has_all_of(now, before)

    # A new query replays the old decisions, and numbers its windows on from those of its name.
    api.submit(f"SELECT max(id) AS last FROM {TUMBLE}", name="ended", since="start")
    again = windows(api, "ended", len(tens), 120)[0]
    assert [window["rows"] for window in again] == [[{"last": ids[-1]}] for ids in tens]
    assert again[0]["seq"] == len(ended) + 1


@pytest.mark.parametrize("fault", ["none", "heads", "tables", "job_states", "two_nodes"])
def test_a_stopped_cluster_of_format_1_opens_whole(tmp_path, fault):
    with unpacked(COMMIT, tmp_path) as (nodes, _, told):
        if fault not in ("none", "two_nodes"):
            kill_once_it_has_written(nodes, fault)
        with ThreadPoolExecutor() as threads:
            api, *_ = started = list(threads.map(nodes.start, "ab" if fault == "two_nodes" else "a"))
        assert all(started), (tmp_path / "a.log").read_text()
        check_tables(api, told)
        check_tokens(api, told)
        check_ended_jobs(api, told)
        check_stream(api, told)
        assert_nothing_is_unreadable(tmp_path / "a.log")
