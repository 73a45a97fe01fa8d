"""An answer, a batch of records or a file that is small as it is stored, and huge once decoded, takes no node down.

A case called "control" takes the same steps without the trigger.
"""

import ctypes
import errno
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPException
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import data
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import running_cluster
from support.guarded import CEILING_MIB, Postgres, cases, ending, family_mib, folder_mib, guarded, happens, resident_mib
from support.processes import is_running

pytestmark = pytest.mark.measured


def fields_named(length: int) -> str:
    return f"SELECT array_repeat(named_struct('{'a' * length}', id), 50000) AS x FROM scans WHERE id = 1"


@cases(
    control=("http", 'SELECT id AS "a" FROM scans LIMIT 10000'),
    list_of_ids_with_no_alias=("http", f"SELECT id IN ({', '.join(map(str, range(30_000)))}) FROM scans LIMIT 10000"),
    long_column_name=("http", f'SELECT id AS "{"a" * 300_000}" FROM scans LIMIT 10000'),
    long_field_name=("http", fields_named(100_000)),
    long_field_name_over_postgres=("postgres", fields_named(100_000)),
)
def test_sending_a_small_answer_stays_within_memory(tmp_path, case):
    """The answer is under a megabyte as Arrow, but each row of its JSON repeats a long name."""
    port, sql = case
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ana = cluster.user("ana")
        if port == "http":
            ended = ending(ana, sql, within_s=120)
        else:
            with suppress(OSError), closing(Postgres(cluster, ana)) as session:
                session.query(sql)
        cluster.assert_unharmed()
        assert port != "http" or ended in (("final",) if len(sql) < 100 else ("final", "refused", "error"))


def test_a_client_does_not_carry_a_fatal_answer_to_every_node(tmp_path):
    """When such an answer kills a node, `firstlight sql` asks the next one for it."""
    with guarded(tmp_path, nodes=3) as cluster:
        cluster.add_scans()
        client = Firstlight().with_variables(FIRSTLIGHT_TOKEN=cluster.user("ana").token)
        sql = f'SELECT id AS "{"a" * 120_000}" FROM scans LIMIT 10000'
        with client.start("sql", sql, cluster=cluster.urls, format="csv") as command:

            def is_over():
                return len(cluster.killed) == 3 or command.poll() is not None or resident_mib(command.pid) > 1500

            happens(is_over, 30)
            command.kill()
        cluster.assert_unharmed()


def test_a_line_that_is_far_longer_than_its_rows_comes_whole(tmp_path):
    """Under 200 KB of Arrow make 40 MB of JSON, which is written a slice at a time."""
    first, second = "a" * 1000, "b" * 1000
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        answer = cluster.api.run(f'SELECT id AS "{first}", id % 3 = 0 AS "{second}" FROM scans ORDER BY 1')[-1]
        assert answer["rows"] == [{first: row, second: row % 3 == 0} for row in range(20_000)]


WIDE = ", ".join(f"c{column} DECIMAL(12,2)" for column in range(100))


def send_sparse_records(api: Api, count: int) -> bool:
    """Whether a batch of records that have only their time was acknowledged."""
    try:
        return api.json("POST", "/v1/streams/s/records", b'{"t":"2027-01-05"}\n' * count)["accepted"] == count
    except (RefusedError, OSError, HTTPException):
        return False


@cases(control=10_000, within_16_MiB=880_000)
def test_parsing_a_batch_of_sparse_records_stays_within_memory(tmp_path, case):
    """Every missing value of a wide stream takes its column's full width, so 16 MiB of lines become 1.4 GiB."""
    with guarded(tmp_path) as cluster:
        cluster.add_stream(WIDE)
        is_acknowledged = send_sparse_records(cluster.user("scanner", "ingest"), case)
        cluster.assert_unharmed()
        assert is_acknowledged or case > 10_000


def test_a_logged_batch_does_not_kill_each_sequencer_in_turn(tmp_path):
    """The node that takes the same batch in has memory to spare, and logs it. Each node that then sequences the
    partition must decode it whole."""
    with guarded(tmp_path, nodes=3) as cluster:
        cluster.add_stream(WIDE)

        def sequencer():
            return cluster.api.json("GET", "/v1/streams/s")["partitions"][0]["sequencer"]

        assert happens(sequencer, 20)
        place, roomy = next((place, node) for place, node in enumerate(cluster.nodes) if node.id != sequencer())
        cluster.ceilings[roomy.pid] = 1900
        is_acknowledged = send_sparse_records(cluster.user("scanner", "ingest", place), 880_000)
        happens(lambda: resident_mib(roomy.pid) < CEILING_MIB, 10)
        cluster.ceilings.clear()
        happens(lambda: len(cluster.killed) == 3, 25)
        cluster.assert_unharmed(10)
        rows = cluster.api.run("SELECT count(*) AS n FROM s")[-1]["rows"]
        assert rows == [{"n": 880_000 if is_acknowledged else 0}]


@cases(control=(100, "query"), query=(200_000, "query"), building_the_sample=(200_000, "sample"))
def test_reading_long_values_from_parquet_stays_within_memory(tmp_path, case):
    """A sound file of 130 KB has 9,000 values of 200 KB. A batch is a fixed number of rows, whatever their size."""
    length, reader = case
    with guarded(tmp_path) as cluster:
        values = pa.chunked_array([pa.array(["x" * length] * 100, pa.large_string())] * 90)
        plain = {"use_dictionary": False, "write_statistics": False, "store_schema": False}
        pq.write_table(pa.table({"s": values}), tmp_path / "t.parquet", compression="zstd", **plain)
        table = {"path": str(tmp_path / "t.parquet")} | ({"sample": "off"} if reader == "query" else {})
        with suppress(RefusedError):
            cluster.api.json("PUT", "/v1/tables/t", table)
        if reader == "query":
            ended = ending(cluster.user("ana"), "SELECT max(length(s)) FROM t", within_s=60)
        time.sleep(2)
        cluster.assert_unharmed()
        assert reader != "query" or ended == "final"


def write_repeated_values(path: Path, form: str) -> None:
    """Writes 8,200 equal values of 160 KB, which take almost nothing in the file even before it is compressed."""
    text, options = pa.array(["x" * 160_000] * 100), {"write_statistics": False, "store_schema": False}
    values = {
        "list_of_numbers": pa.ListArray.from_arrays(range(0, 2_000_001, 20_000), pa.repeat(0.0, 2_000_000)),
        "fixed_length": text.cast(pa.binary(160_000)),
        "shared_prefixes": text,
        "text_in_a_struct": pa.StructArray.from_arrays([text], ["a"]),
    }[form]
    table = pa.table({"s": pa.chunked_array([values] * 82)})
    if form == "text_in_a_struct":
        # DuckDB does not say how long the strings of a dictionary are.
        duckdb.from_arrow(table).write_parquet(str(path))
    elif form == "shared_prefixes":
        pq.write_table(table, path, use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY", **options)
    else:
        pq.write_table(table, path, **options)


@pytest.mark.parametrize("form", ["list_of_numbers", "fixed_length", "shared_prefixes", "text_in_a_struct"])
def test_long_values_that_an_encoding_hides_are_read_within_memory(tmp_path, form):
    with guarded(tmp_path) as cluster:
        write_repeated_values(tmp_path / "t.parquet", form)
        cluster.add_table("t", tmp_path / "t.parquet")
        assert cluster.api.run("SELECT sum((s IS NOT NULL)::INT) AS n FROM t")[-1].get("rows") == [{"n": 8200}]
        assert not cluster.killed


def test_the_nulls_of_a_wide_column_that_a_file_lacks_stay_within_memory(tmp_path):
    with guarded(tmp_path) as cluster:
        (tmp_path / "t").mkdir()
        pq.write_table(pa.table({"s": pa.array([b"x" * 160_000], pa.binary(160_000))}), tmp_path / "t" / "a.parquet")
        pq.write_table(pa.table({"k": range(8200)}), tmp_path / "t" / "b.parquet")
        cluster.add_table("t", tmp_path / "t")
        assert cluster.api.run("SELECT sum((s IS NULL)::INT) AS n FROM t")[-1].get("rows") == [{"n": 8200}]
        assert not cluster.killed


def test_rejected_lines_do_not_each_repeat_a_long_name(tmp_path):
    name = "t" * 30_000
    with guarded(tmp_path) as cluster:
        cluster.api.json("PUT", "/v1/streams/s", {"schema": f"{name} TIMESTAMP", "time": name, "lateness": "1s"})
        reply = cluster.api.json("POST", "/v1/streams/s/records", b"{}\n" * 90_000)
        assert reply["rejected"][0] == {"line": 1, "why": f"it has no {name[:60]}"}
        assert not cluster.killed


@pytest.mark.parametrize("depth", [2000, pytest.param(3, id="control")])
def test_a_deeply_nested_parquet_file_kills_no_node(tmp_path, depth):
    """`table add` may refuse the file, but it overflows the stack of one node after another until none is left."""
    write = (
        "import sys, pyarrow as pa, pyarrow.parquet as pq\n"
        "a = pa.array([1])\n"
        "for _ in range(int(sys.argv[2])): a = pa.StructArray.from_arrays([a], ['s'])\n"
        "pq.write_table(pa.table({'s': a}), sys.argv[1], store_schema=False)"
    )
    subprocess.run([sys.executable, "-c", write, tmp_path / "deep.parquet", str(depth)], check=True)
    with running_cluster(Firstlight(), tmp_path, nodes=3, threads=1, memory="512MiB") as cluster:
        cluster.firstlight.attempt("table", "add", "deep", tmp_path / "deep.parquet", cluster=cluster.urls)
        time.sleep(1)
        assert [is_running(node.pid) for node in cluster.nodes] == [True] * 3


@cases(control=(True, 1000), over_what_etcd_takes=(True, 500_000), over_what_nodes_send=(False, 4_300_000))
def test_a_job_whose_error_quotes_a_long_value_fails(tmp_path, case):
    """The error quotes the whole value, and is then too large to store or to send. The job runs for ever: on etcd it
    cannot even be cancelled, and otherwise the error is logged over and over until the disk is full."""
    etcd, times = case
    with guarded(tmp_path, etcd=etcd) as cluster:
        cluster.add_scans()
        ana = cluster.user("ana")
        job = ana.submit(f"SELECT CAST(repeat(depot, {times}) AS INT) FROM scans WHERE id = 1")
        state, logged_mib = (
            lambda: ana.json("GET", f"/v1/jobs/{job}")["state"],
            lambda: folder_mib(cluster.folder / "logs"),
        )
        happens(lambda: state() != "running" or logged_mib() > 200, 20)
        assert state() == "failed", f"and the node has logged {logged_mib():.0f} MiB"


HOG = """exec awk 'BEGIN {
    s = "x"; for (i = 0; i < 20; i++) s = s s; for (i = 0; i < 1100; i++) a[i] = i s; system("sleep 5") }'"""

# This system call gives the version of Landlock.
needs_signal_scopes = pytest.mark.skipif(ctypes.CDLL(None).syscall(444, None, 0, 1) < 6, reason="needs Linux 6.12")

GRANDPARENT = "node=$(awk '{ print $4 }' /proc/$PPID/stat); grep -q firstlight /proc/$node/comm && kill -9 $node"


@pytest.mark.parametrize(
    "case",
    [
        pytest.param("cat", id="control"),
        pytest.param("kill -9 $PPID", id="kills_its_parent"),
        pytest.param(HOG, id="passes_the_containers_memory"),
        pytest.param(GRANDPARENT, id="kills_its_grandparent", marks=needs_signal_scopes),
    ],
)
def test_a_program_that_kills_nodes_does_not_kill_them_after_every_restart(tmp_path, case):
    """Nothing blames the job, so each node that starts takes it up and dies. No node lives to take a cancel."""
    with guarded(tmp_path, nodes=2) as cluster:
        cluster.measure = family_mib
        (tmp_path / "input.txt").write_text("a line\n")
        steps = [{"mapper": case, "reducer": "cat"}]
        program = {"input": {"lines": str(tmp_path / "input.txt")}, "code": {"commands": {"steps": steps}}}
        with suppress(OSError, HTTPException):
            cluster.user("pat", "programmer").json("POST", "/v1/jobs", {"program": program})
        for _ in range(3):
            happens(lambda: len(cluster.dead()) == 2, 12)
            if not cluster.dead():
                break
            cluster.firstlight.attempt("cluster", "up", dir=cluster.folder, **cluster.options)
            cluster.look_up()
        else:
            happens(cluster.dead, 12)
        assert not cluster.dead(), "nodes still die after three restarts"


def test_an_early_answer_does_not_hold_the_text_of_the_rows_that_it_leaves_out(tmp_path):
    """`md5` gives views, and a few views keep all of their batch's text alive."""
    rows = data.select("SELECT i AS id, i::VARCHAR AS a FROM range(1500000) AS r(i)")
    wide = data.write_parquet_folder(tmp_path / "wide", rows, 10_000)
    sql = "SELECT id, md5(a), md5(a || 'x'), md5(a || 'y') FROM wide ORDER BY id"
    with running_cluster(Firstlight(), tmp_path, nodes=3, threads=2, memory="512MiB") as cluster:
        cluster.add_table("wide", wide.path)
        answer = cluster.run("sql", sql, reducers=1, every="100ms", format="csv")
    assert answer.count("\n") == 1 + rows.num_rows


# It sends the null signal, which is checked as any other is, so that no other process comes to harm if it gets through.
ATTACK = """
import ctypes, os, signal, sys

def is_refused(call, *arguments):
    try:
        return call(*arguments) == -1
    except OSError:
        return True

libc, seize, calls = ctypes.CDLL(None), 0x4206, [(os.kill, -1, 0)]
for node in map(int, sys.argv[1:]):
    calls += [(os.kill, node, 0), (os.killpg, os.getpgid(node), 0), (libc.tgkill, node, node, 0)]
    calls += [(libc.sigqueue, node, 0, None), (libc.ptrace, seize, node, None, None)]
    calls += [(signal.pidfd_send_signal, os.open(f"/proc/{node}", os.O_RDONLY), 0)]
print([call for call in calls if not is_refused(*call)] or "refused")
"""

CHILDREN = """
import multiprocessing, os, signal, subprocess

child, leader = subprocess.Popen(["sleep", "60"]), subprocess.Popen(["sleep", "60"], start_new_session=True)
child.kill()
os.killpg(leader.pid, signal.SIGKILL)
with multiprocessing.get_context("fork").Pool(2) as pool:
    total = sum(pool.map(abs, [-1, -2]))
print("python", child.wait(), leader.wait(), total)
"""


def hide_landlock() -> None:
    """Installs a seccomp filter, so that this thread and what it starts find no Landlock, as on an old kernel."""
    load_call, unless_landlock_skip = (0x20, 0, 0, 0), (0x15, 0, 1, 444)
    fail, allow = (0x06, 0, 0, 0x0005_0000 | errno.ENOSYS), (0x06, 0, 0, 0x7FFF_0000)
    steps = [struct.pack("HBBI", *step) for step in (load_call, unless_landlock_skip, fail, allow)]
    code, libc = ctypes.create_string_buffer(b"".join(steps)), ctypes.CDLL(None)
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    libc.prctl(set_no_new_privileges, 1, 0, 0, 0)
    libc.prctl(set_seccomp, filter_mode, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0)
    if libc.syscall(444, None, 0, 1) >= 0:
        pytest.skip("needs seccomp filters")


def said_without_landlock(tmp_path: Path, *mappers: str) -> list[str]:
    """What each mapper prints, on two nodes that find no Landlock. `NODES` in a mapper stands for their process ids."""

    def run_commands() -> list[str]:
        hide_landlock()
        with guarded(tmp_path, nodes=2) as cluster:
            (tmp_path / "input.txt").write_text("a line\n")
            said, nodes = [], " ".join(str(node.pid) for node in cluster.nodes)
            for mapper in mappers:
                steps = [{"mapper": f"cat > /dev/null; {mapper.replace('NODES', nodes)}", "reducer": "cat"}]
                program = {"input": {"lines": str(tmp_path / "input.txt")}, "code": {"commands": {"steps": steps}}}
                job = cluster.api.json("POST", "/v1/jobs", {"program": program})["job"]
                said += sorted(next(iter(row.values())) for row in list(cluster.api.watch(job))[-1]["rows"])
            assert not cluster.dead()
            return said

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(run_commands).result()


def test_a_command_cannot_kill_its_node_on_a_kernel_without_landlock(tmp_path):
    """Nor another node of the machine, by any call that names its process."""
    (tmp_path / "attack.py").write_text(ATTACK)
    attack = f"{sys.executable} {tmp_path / 'attack.py'} NODES"
    assert said_without_landlock(tmp_path, f"{GRANDPARENT}; echo lived", attack) == ["lived", "refused"]


def test_a_command_can_signal_what_it_has_started_on_a_kernel_without_landlock(tmp_path):
    (tmp_path / "children.py").write_text(CHILDREN)
    mappers = [
        "sleep 60 & kill $!; wait $!; echo child $?",
        "timeout 0.1 sleep 60; echo timeout $?",
        "seq 8 | xargs -P 4 -n 1 true; echo xargs $?",
        f"{sys.executable} {tmp_path / 'children.py'}",
    ]
    assert said_without_landlock(tmp_path, *mappers) == ["child 143", "timeout 124", "xargs 0", "python -9 -9 3"]


@known_bug("security-old-kernels-let-commands-kill-nodes", raises=AssertionError, match="reached")
def test_a_command_cannot_signal_a_nodes_thread_on_a_kernel_without_landlock(tmp_path):
    """A fatal signal for any thread ends its process. This sends the null signal."""
    threads = "$(for node in NODES; do ls /proc/$node/task; done)"
    mapper = f"said=refused; for thread in {threads}; do kill -0 $thread && said=reached; done; echo $said"
    assert said_without_landlock(tmp_path, mapper) == ["refused"]
