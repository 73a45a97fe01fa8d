"""An ended job's rows as an Arrow stream, and results that are too large to hold, by each way out of the cluster."""

import threading
from dataclasses import replace
from datetime import datetime, timedelta
from decimal import Decimal
from http.client import IncompleteRead
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firstlight as client
from support import endless
from support.api import ARROW_STREAM, RefusedError
from support.cluster import running_cluster
from support.endless import next_estimate
from support.events import final
from support.processes import wait_until

ROWS = 200_000
LARGE = "SELECT id, lpad(id::VARCHAR, 200, '.') AS name FROM numbers ORDER BY id DESC"


@pytest.fixture(scope="module")
def cluster(firstlight, endless_tables, tmp_path_factory):
    folder = tmp_path_factory.mktemp("result")
    pq.write_table(pa.table({"id": range(ROWS)}), folder / "numbers.parquet")
    with running_cluster(firstlight, folder / "cluster", nodes=2, threads=2, memory="1GiB") as cluster:
        cluster.add_tables(endless_tables)
        cluster.api.json("PUT", "/v1/tables/numbers", {"path": str(folder / "numbers.parquet"), "sample": "off"})
        yield cluster


def refusal(request, *arguments, **options) -> RefusedError:
    with pytest.raises(RefusedError) as refused:
        request(*arguments, **options)
    return refused.value


def stored_result(cluster, job: str) -> Path:
    (file,) = (file for file in cluster.folder.glob(f"shared/store/**/rows/{job}*/**/*") if file.is_file())
    return file


def test_any_node_serves_the_rows_in_their_own_types(cluster):
    sql = """SELECT 1.50::DECIMAL(9, 2) AS due, 'ab'::BYTEA AS bytes, [1, NULL] AS list,
        TIMESTAMP '2027-01-04 12:00:00' AS at, TIMESTAMP '2027-01-04' - TIMESTAMP '2027-01-01' AS span"""
    job = final(cluster.api.run(sql))["job"]
    row = {"due": Decimal("1.50"), "bytes": b"ab", "list": [1, None], "at": datetime(2027, 1, 4, 12)}
    for node in cluster.nodes:
        table = node.api.result(job)
        assert table.to_pylist() == [row | {"span": timedelta(days=3)}]
        assert table.schema.metadata == {b"exact": b"true", b"coverage": b"1", b"row_count": b"1"}
    as_json = {"Accept": "application/json"}
    assert refusal(cluster.api.text, "GET", f"/v1/jobs/{job}/result", headers=as_json).status == 406


@pytest.mark.parametrize("more", ["nullif(id % 3, 0)::DECIMAL(20, 2)", "[id, NULL]"], ids=["flat", "nested"])
def test_a_large_result_comes_compressed_only_to_a_client_that_asks(cluster, more):
    job = final(cluster.api.run(LARGE.replace(" FROM", f", {more} AS more FROM") + " LIMIT 50000"))["job"]
    bodies = []
    for accept in (ARROW_STREAM, f'{ARROW_STREAM}; codecs="zstd, lz4"'):
        with cluster.api.open("GET", f"/v1/jobs/{job}/result", headers={"Accept": accept}) as reply:
            bodies.append(reply.read())
    plain, compressed = (pa.ipc.open_stream(body).read_all() for body in bodies)
    assert plain["id"].to_pylist() == list(range(ROWS - 1, ROWS - 50_001, -1))
    assert compressed.equals(plain, check_metadata=True)
    assert len(bodies[0]) > 50_000 * 200
    assert "[" in more or len(bodies[1]) < len(bodies[0]) / 4


@pytest.mark.parametrize("sql", [LARGE.replace("ORDER", "WHERE id < 0 ORDER"), f"{LARGE} OFFSET {ROWS}"])
def test_a_result_with_no_rows_has_its_columns(cluster, sql):
    table = cluster.api.result(final(cluster.api.run(sql))["job"])
    assert (table.num_rows, table.column_names) == (0, ["id", "name"])


def test_only_an_ended_job_has_a_result_and_an_estimate_says_that_it_is_one(cluster):
    job = cluster.api.submit(endless.SQL)
    next_estimate(cluster.api.watch(job))
    assert refusal(cluster.api.result, job).status == 409
    cluster.api.cancel(job)
    stopped, table = list(cluster.api.watch(job))[-1], cluster.api.result(job)
    assert table.schema.metadata[b"exact"] == b"false"
    assert table["n"].to_pylist() == [row["n"] for row in stopped["rows"]]

    started, *_, error = cluster.api.run("SELECT max(1 // (id - id)) FROM numbers")
    refused = refusal(cluster.api.result, started["job"])
    assert (error["type"], refused.status) == ("error", 409)


def test_a_large_result_that_is_damaged_breaks_off(cluster):
    answer = final(cluster.api.run(LARGE))
    assert cluster.api.result(answer["job"]).to_pylist() == answer["rows"]
    assert [row["id"] for row in answer["rows"]] == list(reversed(range(ROWS)))
    file = stored_result(cluster, answer["job"])
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
    with pytest.raises(IncompleteRead):
        cluster.api.result(answer["job"])


def test_a_large_result_breaks_off_when_its_token_is_revoked(cluster):
    made = cluster.api.json("POST", "/v1/tokens", {"user": "ada", "role": "analyst"})
    api = replace(cluster.api, token=made["token"])
    job = final(api.run(LARGE))["job"]

    def is_revoked() -> bool:
        try:
            return not api.json("GET", "/v1/me")
        except RefusedError:
            return True

    with api.open("GET", f"/v1/jobs/{job}/result") as reply:
        cluster.api.text("DELETE", f"/v1/tokens/{made['id']}")
        wait_until(is_revoked, "the node knows of the revocation")
        with pytest.raises(IncompleteRead):
            reply.read()


def rows_through_a_proxy(cluster, sql: str, cut_after: bytes | None) -> int:
    """How many rows Python gets if its first download stops after the first batch that ends in `cut_after`.

    A proxy that asks in HTTP/1.0 cannot tell that a node has died, and passes on what came as a whole reply."""
    job, cuts = final(cluster.api.run(sql))["job"], [] if cut_after is None else [cut_after]

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            with cluster.api.open("GET", self.path) as reply:
                body = b"[]" if self.path == "/v1/nodes" else reply.read()
            if self.path.endswith("/result") and cuts:
                source, ending = pa.BufferReader(body), cuts.pop()
                ends = (source.tell() for _ in pa.ipc.open_stream(source))
                body = body[: next(end for end in ends if body.endswith(ending, 0, end))]
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            with client.connect(f"http://127.0.0.1:{proxy.server_port}", token=cluster.api.token) as db:
                return len(db.watch(job).to_arrow())
        finally:
            proxy.shutdown()


@pytest.mark.parametrize("cut_after", [None, b""], ids=["control", "cut"])
def test_python_takes_no_cut_result_for_a_whole_one(cluster, cut_after):
    assert rows_through_a_proxy(cluster, LARGE, cut_after) == ROWS


def test_python_takes_no_last_value_of_a_cut_result_for_the_end_of_the_stream(cluster):
    sql = "SELECT id, lpad(id::VARCHAR, 200, '.') AS name, 4294967295 AS unknown FROM numbers ORDER BY id"
    assert rows_through_a_proxy(cluster, sql, b"\xff\xff\xff\xff\0\0\0\0") == ROWS
