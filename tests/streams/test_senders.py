"""`firstlight stream send` and `db.send`: a send that is cut short says how far it got, and can be resumed exactly."""

import fcntl
import json
import os
import re
import signal
import struct
import subprocess
import termios
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import firstlight
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.clients import SMALL, create_stream, eventually, line, started, stored
from support.cluster import running_cluster
from support.machines import Nodes, settable_clock, wrong_clock
from support.processes import freeze, wait_until


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    return firstlight.connect(cluster.folder)


def unread(pipe) -> int:
    return struct.unpack("i", fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)))[0]


def failing_source(records):
    yield from records
    raise ConnectionError("the source went away")


def interrupted_source(records):
    yield from records
    raise KeyboardInterrupt


@pytest.mark.parametrize(
    "spoil",
    [
        lambda records: [*records, records[0] | {"note": timedelta(hours=1)}],
        lambda records: [*records, records[0] | {"note": "x" * (17 << 20)}],
        failing_source,
        interrupted_source,
    ],
    ids=["a-value-that-cannot-be-sent", "a-record-that-is-refused", "the-source-raises", "ctrl-c"],
)
def test_a_send_that_fails_midway_says_what_it_stored(cluster, db, spoil):
    """If db.send raises after storing some records, it must say so and give the key, or a retry doubles them."""
    create_stream(cluster)
    records = [{"id": number, "at": datetime.now(UTC), "note": "x" * 100} for number in range(20_000)]
    with pytest.raises((TypeError, ConnectionError, KeyboardInterrupt, firstlight.FirstlightError)) as failure:
        db.send("s", spoil(records))
    error = failure.value
    said = " ".join([str(error), *getattr(error, "__notes__", [])])
    time.sleep(3)
    key = re.search(r"key='([^']+)'", said)
    assert stored(cluster.api) == 0 or key, f"{stored(cluster.api)} are stored, and it said: {error!r}"
    db.send("s", records, **({"key": key[1]} if key else {}))
    time.sleep(3)
    assert eventually(lambda: stored(cluster.api) == len(records), 10), stored(cluster.api)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGINT], ids=["sigterm", "ctrl-c"])
def test_stream_send_stores_or_reports_the_lines_that_it_has_read_when_it_is_stopped(cluster, how):
    """Lines that the sender has taken from its pipe are stored before it exits, since the node soon answers."""
    create_stream(cluster)
    node = cluster.nodes[0]
    with started(cluster, "stream", "send", "s") as sender:
        sender.stdin.write(line(0))
        assert eventually(lambda: stored(node.api) == 1, 30)
        freeze(node.pid)
        try:
            for number in range(1, 11):
                sender.stdin.write(line(number))
                time.sleep(0.05)
            assert eventually(lambda: unread(sender.stdin) == 0, 5)
            sender.send_signal(how)
            time.sleep(0.3)
        finally:
            os.kill(node.pid, signal.SIGCONT)
        sender.wait(30)
        said = (sender.stdout.read() + sender.stderr.read()).decode()
    assert eventually(lambda: stored(node.api) == 11, 8), (
        f"it read 11 lines, stored {stored(node.api)}, and said {said!r}"
    )


@pytest.mark.parametrize("size", [600_000, 400_000], ids=["600-kB", "control-400-kB"])
def test_stream_send_keeps_its_batches_within_the_limit(cluster, tmp_path, size):
    """Lines that are each far below 16 MiB are all stored, however many of them come together."""
    create_stream(cluster)
    (tmp_path / "in").write_bytes(b"".join(line(number, "x" * size) for number in range(100)))
    with (tmp_path / "in").open("rb") as source, started(cluster, "stream", "send", "s", stdin=source) as sender:
        said = sender.communicate(timeout=100)
    assert b"Stored 100 records" in said[0], said


@contextmanager
def gateway(api: Api, verdict, passed=()) -> Iterator[str]:
    """The URL of a proxy that hides the cluster's members. `verdict(body)` may give a status with which to refuse a
    batch, or "lose" to store it and never reply. Of a batch's headers, it forwards the key and those in `passed`."""
    has_ended = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.reply(200, "[]" if self.path == "/v1/nodes" else api.text("GET", self.path))

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if isinstance(outcome := verdict(body), int):
                return self.reply(outcome, '{"message": "refused; send less at a time"}')
            if outcome == "over the proxy's limit, in JSON":
                return self.reply(413, '{"message": "Request size limit exceeded"}')
            if outcome == "over the proxy's limit":
                return self.reply(413, "<html>Request Entity Too Large</html>")
            try:
                headers = {name: self.headers[name] for name in ["Idempotency-Key", *passed] if name in self.headers}
                reply = 200, api.text("POST", self.path, body, headers)
            except RefusedError as refused:
                reply = refused.status, refused.body
            return has_ended.wait() if outcome == "lose" else self.reply(*reply)

        def reply(self, status, text):
            self.send_response(status)
            self.send_header("Content-Length", str(len(text.encode())))
            self.end_headers()
            self.wfile.write(text.encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            has_ended.set()
            server.shutdown()


def assert_each_once(cluster, count: int) -> None:
    """The stream has just the ids below `count`. A last record shows when the table has caught up."""
    cluster.api.json("POST", "/v1/streams/s/records", line(-1))
    sql = "SELECT min(id) AS least, count(*) - 1 AS n, count(DISTINCT id) - 1 AS ids, max(id) + 1 AS bound FROM s"
    wait_until(lambda: cluster.api.run(sql)[-1]["rows"][0]["least"] == -1, "the table has every record")
    assert cluster.api.run(sql)[-1]["rows"] == [{"least": -1, "n": count, "ids": count, "bound": count}]


def send(cluster, lines: bytes, url: str | None = None, **options) -> subprocess.CompletedProcess:
    command = cluster.firstlight.command("stream", "send", "s", cluster=url or cluster.urls, **options)
    variables = cluster.firstlight.environment() | {"TMPDIR": str(cluster.folder.parent)}
    return subprocess.run(command, input=lines, env=variables, capture_output=True)


@pytest.mark.parametrize("torn_bytes", [20, 0], ids=["within-a-line", "control-between-lines"])
def test_stream_send_resumes_at_a_line_that_its_writer_left_unfinished(cluster, torn_bytes):
    """Ctrl-C goes to a whole pipeline, and may end the writer before the sender has noticed it."""
    create_stream(cluster)
    node, lines = cluster.nodes[0], [line(number) for number in range(10)]
    with started(cluster, "stream", "send", "s") as sender:
        sender.stdin.write(lines[0])
        wait_until(lambda: stored(node.api) == 1, "the first line is stored")
        # A batch is kept in flight, so the piece has not been sent when the signal comes.
        freeze(node.pid)
        try:
            sender.stdin.write(b"".join(lines[1:5]) + lines[5][:torn_bytes])
            wait_until(lambda: unread(sender.stdin) == 0, "the lines are read")
            time.sleep(0.5)
            sender.stdin.close()
            time.sleep(0.5)
            sender.send_signal(signal.SIGINT)
            time.sleep(0.3)
        finally:
            os.kill(node.pid, signal.SIGCONT)
        assert sender.wait(60) != 0
        position = re.search(r"same input with `--resume (\S+)`", sender.stderr.read().decode())[1]
    assert send(cluster, b"".join(lines), resume=position).returncode == 0
    assert_each_once(cluster, len(lines))


@pytest.mark.parametrize("missing_bytes", [20, 1], ids=["torn", "control-lacks-only-its-line-break"])
def test_stream_send_resumes_exactly_if_it_is_stopped_with_an_unfinished_line_in_flight(cluster, missing_bytes):
    create_stream(cluster)
    lines, is_in_flight = [line(number) for number in range(10)], threading.Event()
    piece = lines[5][:-missing_bytes]

    def lose_the_piece(body: bytes) -> str | None:
        if body.endswith(piece + b"\n"):
            is_in_flight.set()
            return "lose"
        return None

    with gateway(cluster.api, lose_the_piece) as url:
        command = cluster.firstlight.with_variables(TMPDIR=str(cluster.folder.parent))
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
        with subprocess.Popen(
            command.command("stream", "send", "s", cluster=url), env=command.environment(), **pipes
        ) as sender:
            sender.stdin.write(b"".join(lines[:5]) + piece)
            sender.stdin.close()
            assert is_in_flight.wait(60)
            while sender.poll() is None:
                sender.terminate()
                time.sleep(0.5)
            position = re.search(r"same input with `--resume (\S+)`", sender.stderr.read().decode())[1]
    assert send(cluster, b"".join(lines), resume=position).returncode == 0
    assert_each_once(cluster, len(lines))


@pytest.mark.parametrize("signals", [2, 1])
def test_stream_send_stores_nothing_beyond_the_position_that_it_prints(cluster, tmp_path, signals):
    """The cluster's time arrives while the position is printed, and the thread that prints it is then preempted."""
    create_stream(cluster)
    node, lines = cluster.nodes[0], [line(0), line(1)]
    reading_end, full_pipe = os.pipe()
    os.write(full_pipe, b" " * fcntl.fcntl(full_pipe, fcntl.F_SETPIPE_SZ, 4096))
    command = cluster.firstlight.with_variables(TMPDIR=str(tmp_path))
    pipes = {"stdin": subprocess.PIPE, "stderr": full_pipe, "bufsize": 0}
    with (
        gateway(cluster.api, lambda body: None) as url,
        subprocess.Popen(
            command.command("stream", "send", "s", cluster=url), env=command.environment(), **pipes
        ) as sender,
        open(reading_end) as errors,
    ):
        os.close(full_pipe)
        sender.stdin.write(lines[0])
        wait_until(lambda: stored(node.api) == 1, "the first line is stored")
        time.sleep(0.5)
        freeze(node.pid)
        try:
            sender.stdin.write(lines[1])
            wait_until(lambda: unread(sender.stdin) == 0, "the second line is read")
            for _ in range(signals):
                sender.terminate()
                time.sleep(1)
        finally:
            os.kill(node.pid, signal.SIGCONT)
        for thread in Path(f"/proc/{sender.pid}/task").iterdir():
            with suppress(ProcessLookupError, FileNotFoundError):
                os.sched_setaffinity(int(thread.name), [min(os.sched_getaffinity(0))])
                if (thread / "comm").read_text() == "signals\n":
                    os.sched_setscheduler(int(thread.name), os.SCHED_IDLE, os.sched_param(0))
        time.sleep(2)
        position = re.search(r"same input with `--resume (\S+)`", errors.read())[1]
        time.sleep(1)
    assert send(cluster, b"".join(lines), resume=position).returncode == 0
    assert_each_once(cluster, len(lines))


def test_stream_send_reports_an_unfinished_last_line_as_rejected(cluster):
    create_stream(cluster)
    done = send(cluster, line(0) + line(1)[:20])
    assert (done.returncode, b"line 2 was rejected" in done.stderr) == (0, True), done.stderr
    assert_each_once(cluster, 1)


@pytest.mark.parametrize("source", ["the same input", "the saved lines"])
def test_stream_send_resumes_exactly_after_a_batch_whose_reply_never_came(cluster, tmp_path, source):
    create_stream(cluster)
    lines = [line(number) for number in range(30)]
    with gateway(cluster.api, lambda body: "lose" if lines[10] in body else None) as url:
        command = cluster.firstlight.with_variables(TMPDIR=str(tmp_path))
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen(
            command.command("stream", "send", "s", cluster=url), env=command.environment(), **pipes
        ) as sender:
            for end in (10, 20):
                sender.stdin.write(b"".join(lines[end - 10 : end]))
                wait_until(lambda end=end: stored(cluster.api) == end, "the lines are stored")
            sender.stdin.write(b"".join(lines[20:]))
            wait_until(lambda: unread(sender.stdin) == 0, "the lines are read")
            while sender.poll() is None:
                sender.terminate()
                time.sleep(0.5)
            said = sender.stderr.read().decode()
    assert sender.returncode != 0
    assert "first 10 lines" in said
    if source == "the same input":
        position, rest = re.search(r"same input with `--resume (\S+)`", said)[1], b"".join(lines)
    else:
        position, path = re.search(r"`--resume (\S+) < (\S+)`", said).groups()
        rest = Path(path).read_bytes()
    assert send(cluster, rest, resume=position).returncode == 0
    assert_each_once(cluster, 30)


def test_a_batch_is_not_sent_again_once_its_key_may_be_forgotten(cluster, db):
    create_stream(cluster)
    an_hour_ago = int(time.time()) - 3600
    done = send(cluster, line(0) + line(1), resume=f"1:1:{an_hour_ago}-{'0' * 32}")
    assert (done.returncode, b"too long ago" in done.stderr) == (1, True)
    with pytest.raises(firstlight.FirstlightError, match="too long ago"):
        db.send("s", [json.loads(line(0)), json.loads(line(1))], key=f"k@resume:1:1:1:{an_hour_ago}")
    assert_each_once(cluster, 0)


def test_python_stops_retrying_a_batch_after_its_machine_has_slept(cluster, monkeypatch):
    create_stream(cluster)
    now, tries = time.time, []

    def fall_asleep(body):
        tries.append(body)
        monkeypatch.setattr(time, "time", lambda: now() + 7200)
        return 503 if len(tries) == 1 else None

    with gateway(cluster.api, fall_asleep) as url, pytest.raises(firstlight.FirstlightError, match="too long ago"):
        firstlight.connect(url, cluster.api.token).send("s", [json.loads(line(0))])
    assert len(tries) == 1


@pytest.mark.parametrize("age_s", [0, 3600])
@pytest.mark.parametrize("error_s", [-7200, 7200], ids=["slow", "fast"])
def test_a_resumed_batch_is_as_old_as_the_clusters_clock_says(cluster, db, monkeypatch, error_s, age_s):
    create_stream(cluster)
    now, sent_s = time.time, int(time.time()) - age_s
    command = cluster.firstlight.command("stream", "send", "s", cluster=cluster.urls, resume=f"0:1:{sent_s}-{'0' * 32}")
    variables = cluster.firstlight.environment() | wrong_clock(f"{error_s:+}")
    done = subprocess.run(command, input=line(0), env=variables, capture_output=True)
    assert (done.returncode, b"too long ago" in done.stderr) == ((1, True) if age_s else (0, False)), done.stderr
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now() + error_s)
        with pytest.raises(firstlight.FirstlightError, match="too long ago") if age_s else nullcontext():
            db.send("s", [json.loads(line(1))], key=f"k@resume:0:0:1:{sent_s}")
    assert_each_once(cluster, 0 if age_s else 2)


@pytest.mark.parametrize("sender", ["command", "python"])
def test_a_node_refuses_a_retry_that_is_too_old_though_the_senders_clocks_stood_still(tmp_path, sender):
    """The first try gets 503. Before the second, 55 minutes pass for the cluster alone, as in a paused sender."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    tries = []

    def pause(body):
        tries.append(body)
        set_offset(3300)
        return 503 if len(tries) == 1 else None

    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", variables)
        api.json("PUT", "/v1/streams/s", {"schema": "at TIMESTAMP", "time": "at", "lateness": "1s", "partitions": 1})
        with gateway(api, pause, passed=["Firstlight-Expires"]) as url:
            if sender == "command":
                command = nodes.firstlight.command("stream", "send", "s", cluster=url)
                environment = nodes.firstlight.environment()
                said = subprocess.run(command, input="{}\n", env=environment, capture_output=True, text=True).stderr
            else:
                with pytest.raises(firstlight.FirstlightError) as failure:
                    firstlight.connect(url, api.token).send("s", [{}])
                said = str(failure.value)
    assert "too long ago to be sent again safely" in said


def test_a_sender_with_a_wrong_clock_dates_its_batch_by_the_clusters(cluster, db, monkeypatch):
    """A batch that was dated by a fast clock would seem young for hours. Here the key's reuse leaves it in flight."""
    create_stream(cluster)
    now = time.time
    db.send("s", [json.loads(line(0))], key="k")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now() + 7200)
        with pytest.raises(firstlight.FirstlightError) as failure:
            db.send("s", [json.loads(line(1))], key="k")
    assert abs(int(failure.value.resume_key.split(":")[-1]) - now()) < 600
    command = cluster.firstlight.command("stream", "send", "s", cluster=cluster.urls)
    variables = cluster.firstlight.environment() | wrong_clock("-2h")
    assert subprocess.run(command, input=line(1), env=variables).returncode == 0
    assert_each_once(cluster, 2)


def refuse_large_batches(body: bytes) -> int | None:
    return 413 if body.count(b"\n") > 40 or b"huge" in body else None


def test_stream_send_halves_a_batch_that_is_too_large_and_names_a_line_that_is(cluster):
    create_stream(cluster)
    lines = [line(number) for number in range(300)]
    lines.insert(200, line(999, "huge"))
    with gateway(cluster.api, refuse_large_batches) as url:
        done = send(cluster, b"".join(lines), url)
        assert (done.returncode, b"line 201 is too large" in done.stderr) == (1, True), done.stderr
        assert send(cluster, b"".join(lines), url, resume=201).returncode == 0
    assert_each_once(cluster, 300)


def test_stream_send_names_a_line_that_no_node_takes(cluster):
    create_stream(cluster)
    done = send(cluster, line(0) + line(1, "x" * (17 << 20)) + line(2))
    assert (done.returncode, b"line 2 is too large" in done.stderr) == (1, True), done.stderr
    assert_each_once(cluster, 1)


def test_python_halves_a_batch_that_is_too_large_and_resumes_within_it(cluster, db):
    create_stream(cluster)
    records = [json.loads(line(number)) for number in range(300)]
    spoilt = [*records[:200], records[200] | {"note": "huge"}, *records[201:]]
    with gateway(cluster.api, refuse_large_batches) as url:
        limited = firstlight.connect(url, cluster.api.token)
        with pytest.raises(firstlight.FirstlightError, match=r"record 200 is too large.* first 200 records") as failure:
            limited.send("s", spoilt)
    # With the record mended, the whole would now pass as one batch.
    for _ in range(2):
        assert db.send("s", records, key=failure.value.resume_key).accepted == 300
    assert_each_once(cluster, 300)


@pytest.mark.parametrize("sender", ["command", "python"])
def test_a_batch_that_a_node_has_stored_is_not_halved_for_a_proxys_limit(cluster, sender):
    """The first try is stored, but its reply is lost. The second meets a proxy that takes only smaller requests.
    Halves would have keys of their own, and so count again: the send must stop instead, ready to be resumed."""
    create_stream(cluster)
    lines = [line(number) for number in range(30)]

    def limit(body: bytes) -> str | None:
        return "over the proxy's limit" if body.count(b"\n") > 20 else None

    with gateway(cluster.api, lambda _: "lose") as lossy, gateway(cluster.api, limit) as proxy:
        if sender == "command":
            assert send(cluster, b"".join(lines), f"{lossy},{proxy}").returncode == 1
        else:
            with pytest.raises(firstlight.FirstlightError, match="The next 30 may be"):
                firstlight.connect(f"{lossy},{proxy}", cluster.api.token).send("s", map(json.loads, lines))


@pytest.mark.parametrize("sender", ["command", "python"])
def test_a_proxy_that_refuses_in_json_is_not_taken_for_a_node(cluster, sender):
    """A batch is stored, and is then sent again under its key through a proxy that takes only smaller requests."""
    create_stream(cluster)
    lines = [line(number) for number in range(30)]

    def limit(body: bytes) -> str | None:
        return "over the proxy's limit, in JSON" if body.count(b"\n") > 20 else None

    with gateway(cluster.api, limit) as proxy:
        if sender == "command":
            position = f"0:30:{int(time.time())}-{'0' * 32}"
            assert send(cluster, b"".join(lines), resume=position).returncode == 0
            assert b"size limit exceeded" in send(cluster, b"".join(lines), proxy, resume=position).stderr
        else:
            firstlight.connect(cluster.folder).send("s", map(json.loads, lines), key="k")
            with pytest.raises(firstlight.FirstlightError, match="size limit exceeded"):
                firstlight.connect(proxy, cluster.api.token).send("s", map(json.loads, lines), key="k")
    assert_each_once(cluster, 30)


def test_both_senders_halve_a_batch_with_too_many_lines_for_a_wide_stream(cluster, db):
    """The senders know a node's 413 by its last words. This checks one message, and a long line checks the other."""
    db.create_stream("s", "at TIMESTAMP" + "".join(f", c{it} BIGINT" for it in range(900)), time="at", lateness="1h")
    assert len(db.send("s", [{}] * 12_000).rejected) == 12_000
    done = send(cluster, b"{}\n" * 12_000, resume=f"0:12000:{int(time.time())}-{'0' * 32}")
    assert (done.returncode, b"other 12,000 lines" in done.stdout) == (1, True), done.stderr
    assert b"error: every line was rejected" in done.stderr


def test_a_long_run_of_bad_lines_does_not_stop_a_send(cluster, db):
    create_stream(cluster)
    done = send(cluster, b"{}\n" * 300_000 + line(0))
    assert (done.returncode, b"other 300,000 lines" in done.stdout) == (0, True), done.stderr
    assert len(db.send("s", [{}] * 100_001 + [json.loads(line(1))]).rejected) == 100_001
    assert_each_once(cluster, 2)
