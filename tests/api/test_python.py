"""The Python package, as an analyst uses it. `test_programs.py` has its jobs, and `test_notebook.py` its live cell."""

import os
import re
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from itertools import islice
from pathlib import Path
from urllib.parse import urlsplit

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from firstlight import Cluster, FirstlightError, Interval, connect, display
from support import endless, streams
from support.binary import WITH_PACKAGE
from support.cluster import running_cluster
from support.processes import freeze, is_running, kill, wait_until

BY_SERVICE = """SELECT service, count(*) AS n, sum(charge) AS charged, max(weight_kg) AS heaviest
                FROM scans GROUP BY service ORDER BY service"""

OF_EVERY_TYPE = pa.table(
    {
        "id": pa.array([1, 2, 3], pa.int8()),
        "big": [2**63 - 1, None, -(2**63)],
        "unsigned": pa.array([2**64 - 1, None, 0], pa.uint64()),
        "flag": [True, None, False],
        "real": pa.array([0.1, None, float("-inf")], pa.float32()),
        "double": [0.1 + 0.2, None, float("inf")],
        "money": pa.array([Decimal("123456789012345678901234567890.12"), None, Decimal("-0.01")], pa.decimal128(38, 2)),
        "text": ['<é\n"', None, ""],
        "blob": [b"\0\xff", None, b""],
        "day": [date(2026, 12, 1), None, date(1, 1, 1)],
        "clock": [time(1, 2, 3, 4), None, time()],
        "at": [datetime(2026, 12, 1, 1, 2, 3, 4), None, datetime(1969, 12, 31)],
        "zoned": [datetime(2026, 12, 1, tzinfo=UTC), None, datetime(1970, 1, 1, tzinfo=UTC)],
        "list": [[Decimal("1.5"), None], None, []],
        "struct": [{"a b": date(2026, 1, 1), "c": {"d": [1], "e": "x"}}, None, {"a b": None, "c": None}],
    }
)


@pytest.fixture(scope="module")
def db(firstlight, reference, endless_tables) -> Iterator[Cluster]:
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("FIRSTLIGHT_CLUSTER", raising=False)
        local = connect()
    with local:
        for name, table in (reference | endless_tables).items():
            local.add_table(name, table.path, sample="off")
        yield local


@contextmanager
def python(script: str, firstlight) -> Iterator[subprocess.Popen]:
    """Starts Python in its own process group, as at a terminal, where Ctrl-C goes to the whole group."""
    command, environment = [sys.executable, "-uc", script], firstlight.environment() | WITH_PACKAGE
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True, process_group=0) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def losing_replies(url: str) -> Iterator[tuple[str, list[bytes]]]:
    """A proxy on which each POST takes effect but its reply is lost. Yields its URL and the lost replies."""
    lost = []

    def carry(client: socket.socket) -> None:
        def forward() -> None:
            with suppress(OSError):
                while request := client.recv(1 << 16):
                    node.sendall(request)

        with client, socket.create_connection(("127.0.0.1", urlsplit(url).port)) as node, suppress(OSError):
            is_post = client.recv(4, socket.MSG_PEEK | socket.MSG_WAITALL) == b"POST"
            threading.Thread(target=forward, daemon=True).start()
            while (reply := node.recv(1 << 16)) and not is_post:
                client.sendall(reply)
            if is_post:
                lost.append(reply)
            client.shutdown(socket.SHUT_RDWR)

    def serve() -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=carry, args=[listener.accept()[0]], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", lost
        listener.shutdown(socket.SHUT_RDWR)


def test_estimates_tighten_into_the_exact_answer(db, reference_oracle):
    *estimates, exact = db.sql(BY_SERVICE, every="10ms")
    assert [answer.exact for answer in [*estimates, exact]] == [False] * len(estimates) + [True]
    coverages = [answer.coverage for answer in [*estimates, exact]]
    assert coverages == sorted(set(coverages))
    assert exact.rows == reference_oracle.run(BY_SERVICE).rows
    assert exact.to_arrow().column_names == ["service", "n", "charged", "heaviest"]
    assert repr(exact).startswith("EXACT")
    assert "±" not in repr(exact)


def test_an_estimate_has_the_types_of_the_exact_answer(db):
    estimate, exact = next(iter(db.sql(endless.SQL))), db.sql(endless.QUICK_SQL).exact()
    assert estimate.to_arrow(intervals=False).schema == exact.to_arrow().schema
    assert estimate.to_arrow(intervals=True).schema == exact.to_arrow(intervals=True).schema
    assert exact.to_arrow(intervals=True)["n_low"].to_pylist() == [row["n"] for row in exact.rows]


def test_an_estimate_brings_its_intervals_into_every_kind_of_frame(db):
    query = db.sql(
        endless.STOPPING_SQL.replace("AS mean_kg", "AS mean_kg, max(kg) AS n_low"), until_error=0.05, every="50ms"
    )
    answer = query.wait()
    assert answer.stopped
    assert not answer.exact
    for frame in (answer.to_arrow().to_pylist(), answer.to_pandas().to_dict("records"), answer.to_polars().to_dicts()):
        for row, sent, intervals in zip(frame, answer.rows, answer.intervals, strict=True):
            assert (row["n_low_"], row["n_high"]) == intervals["n"]
            assert row["n_low"] == sent["n_low"]
            assert 0 < row["mean_kg_high"] - row["mean_kg_low"] <= 0.1 * row["mean_kg"]
            assert pd.isna(row["n_low_high"])
    assert answer.to_pandas().attrs == {"exact": False, "coverage": answer.coverage}
    assert repr(answer).startswith("ESTIMATE · stopped")
    assert len(re.findall(r"\.\d+ so far", repr(answer))) == len(endless.LANES)
    with pytest.raises(FirstlightError, match="stopped at an estimate"):
        query.to_pandas()


@pytest.mark.parametrize(
    ("value", "interval", "shown"),
    [
        (11_152_345, Interval(11_090_400, 11_214_000), "11,152,000 ± 62,000"),
        (0.071234, Interval(0.068834, 0.073634), "0.0712 ± 0.0024"),
        (12, Interval(11.7, 12.2), "12 ± 1"),
        ("1234.56", Interval(1234.56, 1234.56), "1,234.56 ± 0"),
        (4.09679, None, "4.097 ± ?"),
    ],
)
def test_digits_stop_where_the_margin_does(value, interval, shown):
    assert display.with_margin(value, interval) == shown


def test_every_type_comes_back_as_it_went_in(db):
    db.add_table("types", OF_EVERY_TYPE)
    answer = db.sql("SELECT * FROM types ORDER BY id").exact()
    assert answer.to_arrow().equals(OF_EVERY_TYPE)
    assert answer.to_polars().equals(pl.DataFrame(OF_EVERY_TYPE))
    assert answer.to_pandas()["big"].tolist() == [2**63 - 1, pd.NA, -(2**63)]
    assert "&lt;é" in answer._repr_html_()
    assert db.sql("SELECT * FROM types WHERE id > 3").to_arrow().equals(OF_EVERY_TYPE.slice(0, 0))

    spans = db.sql("SELECT at - TIMESTAMP '2026-01-01 00:00:00.5' AS span FROM types ORDER BY id").to_arrow()["span"]
    since = datetime(2026, 1, 1, microsecond=500_000)
    assert spans.to_pylist() == [at and at - since for at in OF_EVERY_TYPE["at"].to_pylist()]

    db.add_table("fine", pa.table({"at": pa.array([1_000_000_001], pa.timestamp("ns"))}))
    odd = db.sql("SELECT at, INTERVAL '14 months 2 days 3 seconds' AS long, 0 / 0 AS nan FROM fine").to_arrow()
    assert odd["at"][0].value == 1_000_000_001
    assert odd["long"][0].as_py() == pa.MonthDayNano([14, 2, 3 * 10**9])
    assert odd["nan"].is_nan()[0].as_py()


def test_a_large_result_comes_as_arrow_in_the_types_of_a_small_one(db):
    db.add_table("types", OF_EVERY_TYPE)
    db.add_table("copies", pa.table({"copy": range(30_000)}))
    sql = """SELECT copy, types.*, at - TIMESTAMP '2026-01-01 00:00:00.5' AS span, INTERVAL '2 days' AS days
        FROM copies, types WHERE copy < {} ORDER BY copy, id"""
    small, large = db.sql(sql.format(1)).exact(), db.sql(sql.format(30_000)).exact()
    assert (len(small.event["rows"]), large.event["rows"]) == (3, [])
    assert large.to_arrow().slice(0, 3).equals(small.to_arrow())
    assert large.to_arrow()["copy"].to_pylist() == [row // 3 for row in range(90_000)]
    assert "of 90,000 rows" in repr(large)


def test_tables_come_from_frames_and_paths(db, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("t.csv").write_text("k,v\na,1\nb,2\n")
    columns = {"k": ["a", "b"], "v": [1, 2]}
    unnamed, named = pd.DataFrame(columns, index=[7, 3]), pd.DataFrame(columns).set_index("k")
    for source in ("t.csv", pl.DataFrame(columns), unnamed, named, unnamed.astype({"k": "category"})):
        db.add_table("t", source)
        assert db.sql("SELECT * FROM t ORDER BY k").to_arrow().to_pydict() == columns
    assert db.add_table("t", pd.DataFrame({"v": range(100_000)})).blocks > 64
    assert db.tables()["t"].rows == 100_000


def test_mistakes_are_reported_at_once(db):
    with pytest.raises(FirstlightError, match="nowhere"):
        db.sql("SELECT * FROM nowhere")
    with pytest.raises(FirstlightError, match="Cannot cast"):
        db.sql("SELECT sum(depot::INT) FROM scans").exact()
    with pytest.raises(TypeError, match="until_error"):
        db.sql("SELECT 1", untill_error="1%")
    with pytest.raises(FirstlightError, match="neither"):
        connect("no/such/folder")


def test_leaving_the_loop_stops_our_job_and_not_one_that_we_watch(db):
    query = db.sql(endless.SQL, every="10ms")
    seen = next(iter(db.watch(query.job)))
    for answer in query:
        if answer.coverage > seen.coverage:
            break
    last = query.wait()
    assert last.stopped
    assert last.coverage >= answer.coverage > seen.coverage


def test_a_job_that_someone_else_cancels_gives_no_result(db):
    query = db.sql(endless.SQL)
    db.cancel(query.job)
    with pytest.raises(FirstlightError, match="someone else"):
        list(query)


# A signal that arrives just as `time.sleep` begins is raised only when that sleep ends, so the sleeps are short.
@pytest.mark.parametrize(
    "waiting",
    ["query.exact()", "for answer in query: [time.sleep(0.1) for _ in range(6000)]"],
    ids=["in the client", "in the body of a loop"],
)
def test_ctrl_c_stops_the_job_and_spares_the_engine(firstlight, endless_tables, waiting):
    script = f"""if True:
        import firstlight, os, signal, threading, time
        signal.signal(signal.SIGINT, signal.default_int_handler)
        db = firstlight.connect()
        db.add_table("endless", {str(endless_tables["endless"].path)!r}, sample="off")
        query = db.sql({endless.SQL!r})

        def press_ctrl_c():
            while not query.latest:
                time.sleep(0.01)
            os.killpg(0, signal.SIGINT)

        threading.Thread(target=press_ctrl_c).start()
        try:
            {waiting}
        except KeyboardInterrupt:
            print(db.watch(query.job).wait().stopped)
    """
    with python(script, firstlight) as process:
        assert process.stdout.read() == "True\n"


def test_python_exits_with_a_loop_half_read(firstlight, programs_cluster, endless_tables):
    script = f"""if True:
        import firstlight, os
        os.dup2(1, 2)
        loops = []
        for db in firstlight.connect({str(programs_cluster.folder)!r}), firstlight.connect():
            db.add_table("endless", {str(endless_tables["endless"].path)!r}, sample="off")
            loops.append(iter(db.sql({endless.SQL!r})))
            print(next(loops[-1]).job)
    """
    with python(script, firstlight) as process:
        on_the_cluster, _, *complaints = process.stdout.read().splitlines()
        programs_cluster.api.cancel(on_the_cluster)
        assert (complaints, process.wait()) == ([], 0)


def test_the_engine_and_its_files_end_with_a_python_that_is_killed_though_its_fork_lives(firstlight):
    script = """if True:
        import firstlight, os, time
        db = firstlight.connect()
        if os.fork() == 0:
            print(os.getpid(), db.sql("SELECT 7 AS n").exact().event["rows"][0]["n"], db._nodes.engine.folder)
        time.sleep(600)
    """
    with python(script, firstlight) as process:
        fork, seven, folder = process.stdout.readline().split()
        try:
            (engine,) = set(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()) - {fork}
            assert seven == "7"
            assert os.path.isdir(folder)
            process.kill()
            wait_until(lambda: not is_running(int(engine)), "the engine has ended")
            assert not os.path.exists(folder)
        finally:
            kill(int(fork))


def test_a_client_outlives_the_nodes_that_it_was_given_when_one_dies_and_one_freezes(
    firstlight, tmp_path, endless_tables
):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="1GiB") as cluster:
        cluster.add_tables(endless_tables)
        first, second, third = cluster.nodes
        db = connect(f"{first.api.url},{second.api.url}", first.api.token)
        query = db.sql(endless.SQL, every="100ms")
        answers = iter(query)
        seen = [next(answers)]

        def read_past_the_fault() -> None:
            reached = next(job for job in third.api.json("GET", "/v1/jobs"))["coverage"]
            seen.extend(islice(answers, 3))
            while seen[-3].coverage <= reached:
                seen.append(next(answers))

        kill(first.pid)
        read_past_the_fault()
        freeze(second.pid)
        try:
            read_past_the_fault()
            last = query.stop()
            assert sum(row["n"] for row in db.sql(endless.QUICK_SQL).exact().rows) == 2_000_000
        finally:
            os.kill(second.pid, signal.SIGCONT)
        coverages = [answer.coverage for answer in seen]
        assert coverages == sorted(set(coverages))
        assert last.coverage >= coverages[-1]


def test_a_lost_reply_doubles_neither_a_job_nor_a_record(programs_cluster):
    db, api, sql = connect(programs_cluster.folder), programs_cluster.api, "SELECT 'once' AS lost_reply"
    db.create_stream("retried", streams.SCHEMA, time="scan_time", lateness="1s")
    now = datetime.now(UTC)
    records = [{"scan_time": now, "id": id, "depot": "D" * 80, "charge": Decimal("0.25")} for id in range(20_000)]
    records[15_000]["id"] = "no number"

    def through_loss(request):
        with losing_replies(api.url) as (url, lost):
            result = request(connect(url, api.token))
            assert wait_until(lambda: lost, "a reply is lost")[0].startswith(b"HTTP/1.1 200")
        return result

    assert through_loss(lambda lossy: lossy.sql(sql).exact()).rows == [{"lost_reply": "once"}]
    assert [job["sql"] for job in api.json("GET", "/v1/jobs")].count(sql) == 1

    sent = through_loss(lambda lossy: lossy.send("retried", records, key="monday's load"))
    assert (sent.accepted, [rejection.position for rejection in sent.rejected]) == (19_999, [15_000])
    assert db.send("retried", records, key="monday's load") == sent
    streams.wait_for_watermark(api, "retried")
    streams.wait_for_records(programs_cluster, "retried", 20_000)
    totals = db.sql("SELECT count(*) AS n, count(DISTINCT id) AS ids, sum(charge) AS charged FROM retried").exact()
    assert totals.rows == [{"n": 19_999, "ids": 19_999, "charged": Decimal("4999.75")}]


def test_windows_are_followed_and_resumed(db):
    db.create_stream("ticks", "at TIMESTAMP, kg DOUBLE", time="at", lateness="1s", partitions=1, idle="5s")
    start = datetime(2020, 1, 1, tzinfo=UTC)
    db.send("ticks", pd.DataFrame({"at": [start + timedelta(minutes=n // 2) for n in range(8)], "kg": range(8)}))
    query = db.sql("SELECT sum(kg) AS kg FROM TUMBLE(ticks, at, INTERVAL '1 minute')", name="weighed", since="start")
    with pytest.raises(FirstlightError, match="continuous"):
        query.exact()

    windows = [*islice(query.windows(), 2), *islice(db.watch("weighed", after=2).windows(), 2)]
    assert [window.start for window in windows] == [start + timedelta(minutes=n) for n in range(4)]
    assert [window.to_polars()["kg"].item() for window in windows] == [1, 5, 9, 13]
    query.stop()
    assert [window.seq for window in query.windows()] == [3, 4]
