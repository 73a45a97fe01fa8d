"""Continuous queries: every window equals DuckDB's over what was sent, whatever dies meanwhile."""

import json
import os
import signal
import subprocess
import sys
from itertools import islice
from pathlib import Path

import pytest

from firstlight import Cluster, Job, Windows
from functions import depot_of, total
from support.api import RefusedError
from support.cluster import running_cluster
from support.processes import freeze, is_running, kill, wait_until
from support.streams import create, post, scan, sending
from support.tables import Table
from support.terminal import CTRL_C, Terminal
from support.windows import LATENESS_S, Follower, Judge, bounds_of, new_stream
from support.words import EXAMPLES

TUMBLE = "TUMBLE({stream}, scan_time, INTERVAL '1 second')"
HOP = "HOP({stream}, scan_time, INTERVAL '1 second', INTERVAL '2500 milliseconds')"
BY_DEPOT = """SELECT window_start, depot, count(*) AS n, sum(charge) AS paid, avg(id / 7) AS mean, max(id) AS last
    FROM {windows} GROUP BY window_start, depot"""
QUERIES = [
    BY_DEPOT,
    "SELECT count(*) AS n, count(DISTINCT depot) AS depots, median(id / 7) AS middle FROM {windows}",
    "SELECT window_end, depot, count(*) AS n FROM {windows} GROUP BY ALL HAVING count(*) % 2 = 0",
    "SELECT depot, sum(charge) AS paid FROM {windows} GROUP BY depot ORDER BY paid DESC, depot LIMIT 3",
    """SELECT window_start, depot, count(*) AS n FROM {windows} GROUP BY window_start, depot
        QUALIFY row_number() OVER (PARTITION BY window_start ORDER BY count(*) DESC, depot) <= 2""",
    """SELECT s.window_start, region, count(*) AS n FROM {windows} AS s JOIN regions USING (depot)
        GROUP BY ROLLUP (s.window_start, region)""",
    "SELECT window_start, window_end, id, charge FROM {windows}",
]


def write_regions(path: Path, regions: int) -> dict[str, Table]:
    path.write_text("depot,region\n" + "".join(f"D{depot},R{depot % regions}\n" for depot in range(7)))
    return {"regions": Table(path, schema="depot VARCHAR, region VARCHAR")}


def wait_for_windows(follower: Follower, more: int) -> None:
    wanted = len(follower.lines) + more
    wait_until(lambda: len(follower.lines) >= wanted or follower.ending, f"{wanted} windows are published")
    assert follower.ending is None


def test_many_queries_share_a_stream_and_each_window_equals_duckdbs(cluster, load, tmp_path):
    oracle, stream = load(write_regions(tmp_path / "regions.csv", 3)), new_stream(cluster)
    queries = [
        (sql.format(windows=windows.format(stream=stream)), size_s)
        for sql in QUERIES
        for windows, size_s in [(TUMBLE, 1), (HOP, 2.5)]
    ]
    followers = [Follower(cluster, cluster.api.submit(sql, every="200ms")) for sql, _ in queries]
    with sending(cluster, stream, LATENESS_S) as sent:
        wait_for_windows(followers[0], 2)
        # The running queries have pinned the table as it was.
        cluster.add_tables(write_regions(tmp_path / "other.csv", 5))
        wait_for_windows(followers[0], 2)
    judge = Judge(cluster, stream, sent, oracle)
    for (sql, size_s), follower in zip(queries, followers, strict=True):
        judge.check(sql, 1, size_s, follower)

    # An open window only grows into the final one, and is never shown once that has been.
    final = {(it["start"], row["depot"]): row["n"] for it in map(json.loads, followers[0].lines) for row in it["rows"]}
    early = [(event, window) for event in followers[0].provisional for window in event["windows"]]
    shortfalls = [final[it["start"], row["depot"]] - row["n"] for _, it in early for row in it["rows"]]
    assert min(shortfalls) >= 0
    assert max(shortfalls) > 0
    starts = [json.loads(line)["start"] for line in followers[0].lines]
    assert all("seq" not in event and starts.index(window["start"]) >= event["seen"] for event, window in early)
    reaches = [event["offsets"] for event in followers[0].provisional]
    assert all(list(offsets) == sorted(offsets) for offsets in zip(*reaches, strict=True))


def test_a_table_of_windows_has_the_types_and_the_values_of_its_job(cluster):
    stream = new_stream(cluster)
    columns = {
        "waited": "max(scan_time - TIMESTAMP '2020-01-01 00:00:00')",
        "long": "CASE WHEN depot = 'D0' THEN INTERVAL '10 days' ELSE INTERVAL '23 hours' END",
        "bytes": "CAST(depot AS BYTEA)",
        "fine": "to_timestamp_nanos('2027-01-04T12:00:00.123456789')",
        "coarse": "to_timestamp_seconds(min(scan_time))",
        "ids": "[min(id), max(id)]",
        "pair": "named_struct('depot', depot, 'span', max(scan_time) - min(scan_time))",
    }
    select = ", ".join(f"{expression} AS {name}" for name, expression in columns.items())
    windows = TUMBLE.format(stream=stream)
    job = cluster.api.submit(f"SELECT depot, {select} FROM {windows} GROUP BY depot")
    monthly = cluster.api.submit(f"SELECT count(*), INTERVAL '1 month' FROM {windows}")
    followers = [Follower(cluster, job), Follower(cluster, monthly)]
    with sending(cluster, stream, LATENESS_S):
        for follower in followers:
            wait_for_windows(follower, 2)
    cluster.api.cancel(job)
    started, *events, _ = cluster.api.watch(job)

    table = cluster.api.run(f"SELECT depot, {', '.join(columns)} FROM windows_{job} ORDER BY window_seq, depot")
    assert table[0]["columns"] == started["columns"]
    rows = [row for window in events for row in sorted(window["rows"], key=lambda row: row["depot"])]
    assert table[-1]["rows"] == [row | {"long": row["long"].replace("23 hours", "23:00:00")} for row in rows]
    assert cluster.api.run(f"SELECT max(long) AS most FROM windows_{job}")[-1]["rows"] == [{"most": "10 days"}]
    assert "an INTERVAL that counts months" in cluster.fail("sql", f"FROM windows_{monthly}")
    cluster.api.cancel(monthly)


def test_windows_are_read_again_by_name_from_the_past_and_as_a_table(cluster):
    stream = new_stream(cluster)
    sql, name = BY_DEPOT.format(windows=TUMBLE.format(stream=stream)), f"by_depot_{stream}"
    job = cluster.api.submit(sql, name=name)
    assert cluster.sql(f"SELECT count(*) AS n FROM {name}")[-1]["rows"] == [{"n": 0}]
    assert cluster.api.submit(sql, name=name) == job
    assert "is running" in cluster.fail("sql", sql.replace("max(id)", "min(id)"), name=name)
    first = Follower(cluster, name)
    with sending(cluster, stream, LATENESS_S) as sent:
        wait_for_windows(first, 3)
        joined_late = Follower(cluster, cluster.api.submit(sql))
        wait_for_windows(joined_late, 1)
    judge = Judge(cluster, stream, sent)
    judge.check(sql, 1, 1, first)
    judge.check(sql, 1, 1, Follower(cluster, cluster.api.submit(sql, since="start", reducers=5)))

    # One that starts later has fewer windows, and its first is whole.
    windows = [json.loads(line) for line in first.lines]
    from_a_time = Follower(cluster, cluster.api.submit(sql, since=windows[2]["start"]))
    for follower, skipped in [(joined_late, range(3, len(windows))), (from_a_time, [2])]:
        rows = [window["rows"] for window in follower.until(bounds_of(windows[-1])[1])]
        assert any(rows == [window["rows"] for window in windows[skip:]] for skip in skipped)

    rows = [row | {"window_seq": it["seq"], "window_end": it["end"]} for it in windows for row in it["rows"]]
    in_table = cluster.sql(f"FROM {name} ORDER BY window_seq, depot")[-1]["rows"]
    assert in_table == sorted(rows, key=lambda row: (row["window_seq"], row["depot"]))

    assert f"{len(windows)} windows" in cluster.run("jobs")
    cluster.run("cancel", name)
    again = cluster.run("watch", name, after=1, format="jsonl").encode().splitlines()
    assert [line.strip() for line in again[1:-1]] == first.lines[1:]
    assert json.loads(again[-1])["type"] == "stopped"
    assert len(cluster.run("watch", name, format="csv").splitlines()) == 1 + len(rows)


@pytest.mark.parametrize("store", ["embedded", "etcd"])
def test_windows_are_right_and_final_through_kills_a_freeze_and_a_restart_of_all(firstlight, tmp_path, store):
    with running_cluster(firstlight, tmp_path, store, nodes=4, threads=2, memory="1GiB") as cluster:
        stream = new_stream(cluster)
        queries = [(BY_DEPOT.format(windows=it.format(stream=stream)), s) for it, s in [(TUMBLE, 1), (HOP, 2.5)]]
        jobs = [cluster.api.submit(sql, every="300ms") for sql, _ in queries]
        followers = [Follower(cluster, job) for job in jobs]

        def coordinator():
            name = next(it["coordinator"] for it in cluster.api.json("GET", "/v1/jobs") if it["job"] == jobs[0])
            return next(node for node in cluster.nodes if node.id == name)

        with sending(cluster, stream, LATENESS_S) as sent:
            wait_for_windows(followers[0], 2)
            frozen = coordinator()
            freeze(frozen.pid)
            try:
                wait_for_windows(followers[0], 3)
            finally:
                os.kill(frozen.pid, signal.SIGCONT)
            for victims in (lambda: [coordinator()], lambda: cluster.nodes[1:3], lambda: cluster.nodes):
                wait_for_windows(followers[0], 2)
                for node in (doomed := victims()):
                    kill(node.pid)
                if len(doomed) < len(cluster.nodes):
                    wait_for_windows(followers[0], 2)
                cluster.up()
            wait_for_windows(followers[0], 2)
        judge = Judge(cluster, stream, sent)
        for (sql, size_s), job, follower in zip(queries, jobs, followers, strict=True):
            judge.check(sql, 1, size_s, follower)
            reread = Follower(cluster, job)
            reread.until(judge.windows(1, size_s)[-1][1])
            assert reread.lines == follower.lines
            cluster.api.cancel(job)


def test_windows_outlast_the_draining_of_every_node_and_are_collected_only_after_their_query(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=2, memory="1GiB", retention="4s") as cluster:
        stream = new_stream(cluster)
        sql = BY_DEPOT.format(windows=HOP.format(stream=stream))
        follower = Follower(cluster, job := cluster.api.submit(sql, every="300ms", reducers=3, name="busy"))
        with sending(cluster, stream, LATENESS_S) as sent:
            for at in range(3):
                wait_for_windows(follower, 2)
                cluster.run("drain", cluster.nodes[at].id)
                wait_until(lambda at=at: not is_running(cluster.nodes[at].pid), "it has exited")
                cluster.up()
            wait_for_windows(follower, 2)
        Judge(cluster, stream, sent).check(sql, 1, 2.5, follower)

        cluster.sql("SELECT count(*) FROM busy")
        wait_until(lambda: [it["job"] for it in cluster.api.json("GET", "/v1/jobs")] == [job], "all else is collected")
        again = Follower(cluster, job)
        again.until(bounds_of(json.loads(follower.lines[-1]))[1])
        assert again.lines == follower.lines

        windows = cluster.store_folder / "windows" / job
        assert len(list((windows / "epoch_starts").iterdir())) > 1, "one coordinator published all the windows"
        cluster.api.cancel(job)
        wait_until(lambda: not windows.exists(), "the windows are collected")
        assert "collected" in cluster.fail("watch", job)
        assert "busy" in cluster.fail("sql", "SELECT count(*) FROM busy")


def test_a_name_that_is_used_again_numbers_its_windows_on_from_the_last_job(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="1GiB", retention="4s") as cluster:
        api = cluster.api
        create(cluster, "old", partitions=1, idle="1s")
        post(api, "old", [scan(number, 1_700_000_000 + number) for number in range(3)])
        sql = f"SELECT max(id) AS last FROM {TUMBLE.format(stream='old')}"

        def resume(target: str, after: int, windows: int) -> list[tuple[int, int]]:
            events = (event for event in api.watch(target, after) if event["type"] == "window")
            return [(event["seq"], event["rows"][0]["last"]) for event in islice(events, windows)]

        api.submit(sql, name="busy", since="start")
        assert resume("busy", 0, 3) == [(1, 0), (2, 1), (3, 2)]
        api.cancel("busy")
        job = api.submit(sql, name="busy", since="start", idempotency_key="second")
        for target, after in [("busy", 0), ("busy", 3), (job, 1)]:
            assert resume(target, after, 3) == [(4, 0), (5, 1), (6, 2)]
        assert resume("busy", 4, 2) == [(5, 1), (6, 2)]
        assert cluster.sql("SELECT min(window_seq) AS first FROM busy")[-1]["rows"] == [{"first": 4}]
        with pytest.raises(RefusedError, match=r"409.*windows 2 to 3 of busy"):
            resume("busy", 1, 1)
        with pytest.raises(RefusedError, match="409"):
            api.submit(sql, name="other", since="start", idempotency_key="second")
        with pytest.raises(RefusedError, match="404"):
            resume("other", 0, 1)

        api.cancel("busy")
        *_, stopped = api.watch("busy", 6)
        assert (stopped["type"], stopped["seq"]) == ("stopped", 6)
        wait_until(lambda: not api.json("GET", "/v1/jobs"), "the jobs are collected")
        api.submit(sql, name="busy", since="start")
        assert resume("busy", 6, 3) == [(7, 0), (8, 1), (9, 2)]


def test_windows_are_not_joined_to_a_table_that_is_still_growing(programs_cluster):
    cluster, stream, other = programs_cluster, new_stream(programs_cluster), new_stream(programs_cluster)
    count, name = f"SELECT count(*) FROM {TUMBLE.format(stream=stream)}", f"{other}_ids"
    job = cluster.api.submit(f"SELECT id FROM {TUMBLE.format(stream=other)}", name=name)
    for table, rest in [
        (other, "JOIN {} USING (id)"),
        (stream, "a JOIN {} b USING (id)"),
        (other, "WHERE id IN (SELECT id FROM {})"),
        (other, "HAVING count(*) > (WITH c AS (FROM {}) SELECT count(*) FROM c)"),
        (f"{other}_rejected", "JOIN {} ON id = line"),
        (name, "JOIN {} USING (id)"),
        (f"windows_{job}", "JOIN {} USING (id)"),
    ]:
        with pytest.raises(RefusedError, match=f"400.*cannot also read {table},"):
            cluster.api.submit(f"{count} {rest.format(table)}")
    cluster.api.cancel(job)
    # Neither an ended query's windows nor a CTE with a stream's name can grow.
    for sql in (f"{count} JOIN {name} USING (id)", f"WITH {other} AS (SELECT 1 AS id) {count} JOIN {other} USING (id)"):
        cluster.api.cancel(cluster.api.submit(sql))


def test_users_programs_run_over_windows(programs_cluster):
    cluster, stream = programs_cluster, new_stream(programs_cluster)
    commands = {
        "mapper": r"""sed 's/.*"depot":"\([^"]*\)".*/\1/'""",
        "reducer": "uniq -c | awk '{print $2 \"\\t\" $1}'",
    }
    options = {"stream": stream, "window": "2s", "slide": "1s", "format": "jsonl", "cluster": cluster.urls}
    with cluster.firstlight.start("mapreduce", **commands, **options) as command:
        job = json.loads(command.stdout.readline())["job"]
        command.kill()
    in_python = Cluster(cluster.folder).windows(Job(depot_of, total), Windows(stream, "1s", columns=["depot"]))
    follower = Follower(cluster, job)
    with sending(cluster, stream, LATENESS_S) as sent:
        wait_for_windows(follower, 3)
    judge = Judge(cluster, stream, sent)
    sql = f"SELECT depot AS key, count(*)::VARCHAR AS value FROM {HOP.format(stream='it')} GROUP BY depot"
    judge.check(sql, 1, 2, follower)
    for bounds, window in zip(judge.windows(1, 1), in_python, strict=False):
        assert (window.start, window.end) == bounds
        assert dict(window.pairs) == {row["key"]: int(row["value"]) for row in judge.result(sql, *bounds).rows}
    for name in (job, window.job):
        cluster.api.cancel(name)


def test_a_terminal_marks_the_open_window_and_ctrl_c_leaves_the_query_running(programs_cluster):
    cluster, stream = programs_cluster, new_stream(programs_cluster)
    sql = f"SELECT count(*) AS scans FROM {TUMBLE.format(stream=stream)}"
    with (
        sending(cluster, stream, LATENESS_S),
        Terminal(cluster.firstlight, "sql", sql, cluster=cluster.urls, name=stream + "_n") as it,
    ):
        it.wait_for(lambda text: "Window 2 ·" in text and "PROVISIONAL" in text)
        it.press(CTRL_C)
        it.finish()
    assert "The job goes on" in it.text
    assert "PROVISIONAL" not in it.text
    (job,) = (job for job in cluster.api.json("GET", "/v1/jobs") if job["name"] == stream + "_n")
    assert job["state"] == "running"
    follower = Follower(cluster, job["job"])
    cluster.run("stream", "drop", stream)
    assert "dropped" in wait_until(lambda: follower.ending, "the query ends")["message"]


def test_what_cannot_run_over_windows_is_refused_with_a_reason(programs_cluster):
    stream = new_stream(programs_cluster)
    tumble, hop = TUMBLE.format(stream=stream), HOP.format(stream=stream)
    refusals = {
        f"FROM {TUMBLE.format(stream='nothing')}": "no stream named nothing",
        f"FROM {tumble.replace('scan_time', 'id')}": "Only scan_time has a watermark",
        f"FROM {tumble.replace('second', 'month')}": "fixed length",
        f"FROM TUMBLE({stream}, scan_time)": "Write TUMBLE(",
        f"FROM {hop.replace('1 second', '1 minute')}": "slide first",
        f"SELECT count(*) FROM {hop} WHERE scan_time > window_start + INTERVAL '1 second'": "only be grouped by",
        f"SELECT count(*) FROM {tumble} a JOIN {tumble} b USING (id)": "only once",
    }
    for sql, reason in refusals.items():
        assert reason in programs_cluster.fail("sql", sql)
    assert "no end" in programs_cluster.fail("sql", f"FROM {tumble}", blocking=True)
    assert "only a job over a stream" in programs_cluster.fail("sql", "SELECT 1", name="one")
    assert "Continuous" in programs_cluster.run("explain", f"SELECT count(*) FROM {tumble}")


def test_a_refused_submit_leaves_the_pin_of_the_job_that_has_its_key(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, memory="1GiB") as cluster:
        sql = f"FROM {TUMBLE.format(stream=new_stream(cluster))}"
        cluster.api.submit(sql, idempotency_key="once", name="kept")
        [meta] = [it.parent for it in (cluster.folder / "shared").glob("*/keys")]

        def pins_bytes() -> int:
            [head] = meta.glob("keys/pins*/*/*")
            return (meta / "values" / head.name).stat().st_size

        pinned = pins_bytes()
        with pytest.raises(RefusedError, match="cannot name a query"):
            cluster.api.submit(sql, idempotency_key="once", name="no name")
        assert pins_bytes() >= pinned


def test_the_monitoring_example_flags_the_node_that_stands_out(firstlight, tmp_path):
    example = EXAMPLES / "monitoring"
    hog = [sys.executable, "-c", "held = b'x' * (1 << 30); print(flush=True); input()"]
    with (
        running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="1GiB") as cluster,
        subprocess.Popen(hog, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as swollen,
    ):
        swollen.stdout.readline()
        described = json.loads((cluster.folder / "cluster.json").read_text())
        described["nodes"].append(described["nodes"][0] | {"id": "swollen", "pid": swollen.pid})
        (tmp_path / "cluster.json").write_text(json.dumps(described))
        environment = cluster.firstlight.environment() | {"PATH": f"{firstlight.path.parent}:{os.environ['PATH']}"}
        command = [example / "run", tmp_path, "--format", "jsonl"]
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, start_new_session=True) as run:
            try:
                windows = (event for event in map(json.loads, run.stdout) if event["type"] == "window")
                flagged = next(
                    rows for it in windows if (rows := [r for r in it["rows"] if r["metric"] == "memory_mib"])
                )
            finally:
                os.killpg(run.pid, signal.SIGKILL)
    assert [row["node"] for row in flagged] == ["swollen"]
