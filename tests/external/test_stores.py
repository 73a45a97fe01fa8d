"""Tables, results and output on a real S3 server and a real HDFS, with and without injected request failures."""

import os
import re
import signal
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from io import BytesIO
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from support import data, streams, words
from support.binary import Firstlight
from support.cluster import Cluster
from support.events import final
from support.flaky_proxy import FlakyProxy, running_flaky_proxy
from support.folders import found_below
from support.hdfs import running_hdfs
from support.lakes import written_by_spark
from support.oracle import Oracle
from support.processes import kill, wait_until
from support.promises import assert_promises_kept
from support.s3 import S3, running_s3, variables
from support.tables import Table, Tables
from support.words import AWK_FILES
from support.workload import LATE_BY_DEPOT, LATE_BY_REGION_DAY, TRANSIT_BY_SERVICE

MAIN_JOB = LATE_BY_DEPOT.sql


@pytest.fixture(scope="module")
def s3(tmp_path_factory) -> Iterator[S3]:
    with running_s3(tmp_path_factory.mktemp("s3")) as s3:
        yield s3


@pytest.fixture
def proxy(s3) -> Iterator[FlakyProxy]:
    with running_flaky_proxy(s3.port) as proxy:
        yield proxy


@pytest.fixture
def prefix(request) -> str:
    """A folder in the store for this test alone."""
    return request.node.name[:40]


@contextmanager
def cluster_in(url: str, firstlight: Firstlight, folder: Path) -> Iterator[Cluster]:
    cluster = Cluster(firstlight, folder, nodes=3, threads=1, memory="1GiB", store=f"{url}/store", allow_output=url)
    cluster.up()
    try:
        yield cluster
    finally:
        cluster.down()


def through(proxy: FlakyProxy, firstlight: Firstlight) -> Firstlight:
    return firstlight.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))


def add_copies(cluster: Cluster, store, prefix: str, tables: Tables) -> None:
    for name, table in tables.items():
        for file in table.files():
            store.write(f"{prefix}/{name}/{file.relative_to(table.folder)}", file.read_bytes())
        cluster.add_table(name, f"{store.url}/{prefix}/{name}")


def fetched_bytes(cluster: Cluster) -> float:
    return sum(node.api.metrics()["firstlight_cache_fetched_bytes_total"] for node in cluster.nodes)


def test_no_number_of_maps_makes_a_warm_table_cold(firstlight, s3, proxy, prefix, tmp_path):
    rows = data.select("SELECT unit(i, 0) AS kg FROM range(1500000) t(i)")
    files = {f"{at}.parquet": rows.slice(at, 10_000) for at in range(0, len(rows), 10_000)}
    for name, part in files.items():
        data.write_parquet(tmp_path / name, part, len(part))
        s3.write(f"{prefix}/t/{name}", (tmp_path / name).read_bytes())
    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        cluster.add_table("t", f"{s3.url}/{prefix}/t")

        def fetched_by_a_scan(**options) -> float:
            before = fetched_bytes(cluster)
            final(cluster.sql("SELECT sum(kg) AS kg FROM t", seed=1, **options))
            return fetched_bytes(cluster) - before

        cold = fetched_by_a_scan()
        shares = [fetched_by_a_scan(maps=maps) / cold for maps in (3, 50, 6000)]
        # Planning may read a block or two that belong to another node.
        assert max(shares) < 0.05, shares


def check_main_job_through_a_kill(cluster: Cluster, oracle: Oracle) -> None:
    """The coordinator dies at the first estimate, and another node serves the rest, and later the stored result."""
    job, events = cluster.api.submit(MAIN_JOB, receipt=True, every="10ms"), []
    for event in cluster.nodes[1].api.watch(job):
        events.append(event)
        if event["type"] == "estimate":
            kill(cluster.nodes[0].pid)
    assert_promises_kept(events, MAIN_JOB, oracle, recomputed_at_least=1)
    cluster.up()
    assert final(list(cluster.api.watch(job)))["rows"] == final(events)["rows"]


def check_formats(cluster: Cluster, store, prefix: str, folder: Path) -> None:
    rows = data.select("SELECT i AS n, 'a, \"' || i || '\"' || chr(10) AS note FROM range(400000) t(i)")
    csv, parts = data.as_csv(rows), folder / "parts" / "day=2026-12-01" / "with space%20.parquet"
    parts.parent.mkdir(parents=True)
    pq.write_table(rows, parts, write_page_index=True, use_dictionary=False, data_page_size=1 << 14)
    tables = {
        "plain": Table(data.write_text(folder / "plain.csv", csv)),
        "zipped": Table(data.write_text(folder / "zipped.csv.gz", csv)),
        "lines": Table(data.write_text(folder / "lines.jsonl", data.as_json_lines(rows))),
        "parts": Table(folder / "parts"),
        "unindexed": data.write_parquet(folder / "unindexed.parquet", rows, len(rows)),
    }
    store.write(f"{prefix}/plain/_hidden/other.csv", b"not,these\n")
    add_copies(cluster, store, prefix, tables)
    cluster.add_table("one_file", f"{store.url}/{prefix}/plain/plain.csv")
    expected = {"n": len(rows), "total": sum(range(len(rows))), "last": 'a, "99999"\n'}
    for name in [*tables, "one_file"]:
        sql = f"SELECT count(*) AS n, sum(n)::BIGINT AS total, max(note) AS last FROM {name}"
        assert final(cluster.sql(sql))["rows"] == [expected], name
    assert "check the path" in cluster.fail("table", "add", "nothing", f"{store.url}/{prefix}/nothing")


def check_output(cluster: Cluster, store, prefix: str, text: Path) -> None:
    target = f"{store.url}/{prefix}/out/query"
    assert final(cluster.sql(MAIN_JOB, output=target, reducers=3))["output"] == target
    cluster.add_table("written", target)
    written, expected = (final(cluster.sql(f"{sql} ORDER BY depot")) for sql in ("SELECT * FROM written", MAIN_JOB))
    assert written["rows"] == expected["rows"]
    assert "already exists" in cluster.fail("sql", MAIN_JOB, output=target)
    assert "finished output" in cluster.fail("sql", MAIN_JOB, output=f"{target}/day=2/more")
    for elsewhere in (f"{prefix}-too/out", f"{prefix}/../out", prefix):
        assert "cannot" in cluster.fail("sql", MAIN_JOB, output=f"{store.url}/{elsewhere}")
    cluster.fail("sql", "SELECT min(CAST(depot AS INT)) FROM scans", output=f"{store.url}/{prefix}/out/failed")

    for file in Table(text).files():
        store.write(f"{prefix}/text/{file.relative_to(text)}", file.read_bytes())
    places = {"input": f"{store.url}/{prefix}/text", "output": f"{store.url}/{prefix}/out/words"}
    cluster.run("mapreduce", *AWK_FILES, mapper="words.awk", reducer="sum.awk", reducers=2, **places)
    parts = ["part-00000", "part-00001"]
    assert store.list(f"{prefix}/out/words") == ["_FIRSTLIGHT", "_SUCCESS", *parts]
    lines = b"".join(store.read(f"{prefix}/out/words/{part}") for part in parts).decode().splitlines()
    assert Counter({word: int(n) for word, n in map(str.split, lines)}) == words.word_counts(words.texts(text))
    assert {path.split("/")[0] for path in store.list(f"{prefix}/out")} == {"query", "words"}


def check_changes_are_noticed(cluster: Cluster, store, prefix: str) -> None:
    def total() -> int:
        return final(cluster.sql("SELECT sum(n)::BIGINT AS n FROM changing"))["rows"][0]["n"]

    path, url = f"{prefix}/changing/a.csv", f"{store.url}/{prefix}/changing"
    store.write(path, b"n\n1\n")
    cluster.add_table("changing", url)
    store.write(path, b"n\n2\n")
    assert total() == 2
    # The cache has all that this query reads, and the very first query after the change must notice it all the same.
    store.write(path, b"n\n3\n")
    assert total() == 3

    added = f"{prefix}/changing/day=1/b.csv"
    store.write(added, b"n\n4\n")
    assert total() == 7
    store.write(added, b"n\n5\n")
    assert total() == 8
    store.delete(path)
    assert "is gone" in cluster.fail("sql", "SELECT sum(n) FROM changing")


def check_tables_with_logs_are_refused(cluster: Cluster, store, prefix: str) -> None:
    for format, log in [("Delta", "_delta_log/00000000000000000000.json"), ("Iceberg", "metadata/v1.metadata.json")]:
        store.write(f"{prefix}/{format}/t/{log}", b"{}")
        store.write(f"{prefix}/{format}/t/data/day=1/a.csv", b"n\n1\n")
        for below in ("", "/t", "/t/data", "/t/data/day=1"):
            assert f"in the {format}" in cluster.fail("table", "add", "lake", f"{store.url}/{prefix}/{format}{below}")


def check_lakes(cluster: Cluster, store, prefix: str, folder: Path) -> None:
    written_by_spark(folder)
    for name in ("delta_by_id", "iceberg_3"):
        for file in filter(Path.is_file, (folder / name).rglob("*")):
            store.write(f"{prefix}/lakes/{file.relative_to(folder)}", file.read_bytes())
        cluster.add_table("lake", f"{store.url}/{prefix}/lakes/{name}/")
        expected = pq.read_table(folder / "expected" / name / "current", columns=["id", "hub", "weight"])
        rows = final(cluster.sql("SELECT id, hub, weight FROM lake ORDER BY id"))["rows"]
        assert rows == expected.sort_by("id").to_pylist()


def check_generate(firstlight: Firstlight, store, prefix: str, folder: Path) -> None:
    firstlight.run("generate", rows=4_000_100, out=f"{store.url}/{prefix}/made", share="1/2")
    assert store.list(f"{prefix}/made") == ["scans/part-00001.parquet"]
    assert pq.read_metadata(BytesIO(store.read(f"{prefix}/made/scans/part-00001.parquet"))).num_rows == 100
    # This file is uploaded in several parts.
    for out in (f"{store.url}/{prefix}/whole", folder):
        firstlight.run("generate", rows=700_000, out=out)
    assert store.read(f"{prefix}/whole/scans/part-00000.parquet") == (folder / "scans/part-00000.parquet").read_bytes()


def check_stream(cluster: Cluster) -> None:
    streams.create(cluster, "live", partitions=2)
    with streams.sending(cluster, "live", lateness_s=2) as sent:
        streams.wait_for_watermark(cluster.api, "live")
    streams.assert_tables_hold(cluster, "live", sent)


@pytest.mark.parametrize("kind", ["s3", "hdfs"])
def test_tables_results_and_outputs_in_a_remote_store(kind, firstlight, reference, reference_oracle, text, tmp_path):
    """Many checks in one test, so that the server is started only once."""
    with running_s3(tmp_path / kind) if kind == "s3" else running_hdfs(tmp_path / kind) as store:
        firstlight, prefix = firstlight.with_variables(**store.variables), "prefix"
        with cluster_in(f"{store.url}/{prefix}", firstlight, tmp_path / "cluster") as cluster:
            add_copies(cluster, store, prefix, reference)
            check_main_job_through_a_kill(cluster, reference_oracle)
            for query in (LATE_BY_REGION_DAY, TRANSIT_BY_SERVICE):
                assert_promises_kept(cluster.sql(query.sql), query.sql, reference_oracle)
            check_formats(cluster, store, prefix, tmp_path / "formats")
            check_output(cluster, store, prefix, text)
            check_changes_are_noticed(cluster, store, prefix)
            check_tables_with_logs_are_refused(cluster, store, prefix)
            check_lakes(cluster, store, prefix, tmp_path / "lakes")
            check_stream(cluster)
        check_generate(firstlight, store, prefix, tmp_path / "generated")


def test_a_store_that_refuses_a_node_says_so_at_once(s3, firstlight, tmp_path):
    def refusal(url: str = s3.url, **changes: str) -> str:
        changed = firstlight.with_variables(**s3.variables | changes)
        return changed.fail("cluster", "up", nodes=1, dir=tmp_path / "cluster", store=f"{url}/store")

    assert "credentials" in refusal(AWS_SECRET_ACCESS_KEY="wrong")
    assert "check the path" in refusal("s3://no-such-bucket")
    assert "AWS_ALLOW_HTTP" in refusal(AWS_ENDPOINT_URL=f"http://127.0.0.1:{s3.port}")
    assert "AWS_CA_BUNDLE" in refusal(AWS_CA_BUNDLE="/dev/null")


def test_an_empty_object_accepts_the_loss_of_a_streams_log(s3, prefix, firstlight, tmp_path):
    with cluster_in(f"{s3.url}/{prefix}", firstlight.with_variables(**s3.variables), tmp_path) as cluster:
        streams.create(cluster, "scans", partitions=1)
        cluster.down()
        (log,) = tmp_path.glob("shared/log/*/0")
        (log / "floors" / "1000").touch()
        refusal = cluster.firstlight.fail("cluster", "up", dir=tmp_path)
        cluster.down()
        s3.write(re.search(rf"{prefix}/store/\S+/accept-loss", refusal)[0], b"")
        cluster.up()
        wait_until(lambda: streams.status(cluster, "scans")["partitions"][0]["halted"], "the stream has stopped")


def test_the_cache_outlives_a_restart_and_a_refresh_and_its_damage_is_harmless(
    s3, prefix, firstlight, reference_oracle, reference, tmp_path
):
    def bytes_fetched_by_main_job() -> float:
        before = fetched_bytes(cluster)
        assert_promises_kept(cluster.sql(MAIN_JOB), MAIN_JOB, reference_oracle)
        return fetched_bytes(cluster) - before

    [file] = reference["scans"].files()
    oldest = data.write_parquet(tmp_path / "a.parquet", pq.read_table(file).slice(0, 5 * 4096), 4096)
    with cluster_in(f"{s3.url}/{prefix}", firstlight.with_variables(**s3.variables), tmp_path / "cluster") as cluster:
        s3.write(f"{prefix}/scans/a.parquet", oldest.path.read_bytes())
        add_copies(cluster, s3, prefix, {"scans": reference["scans"]})
        final(cluster.sql(MAIN_JOB))
        cold_bytes = fetched_bytes(cluster)
        assert 0 < cold_bytes < file.stat().st_size, "only the columns that are read are fetched"

        s3.delete(f"{prefix}/scans/a.parquet")
        cluster.add_table("scans", f"{s3.url}/{prefix}/scans")
        cluster.down()
        cluster.up()
        # Others may map a straggler's blocks speculatively. If all were reassigned, two thirds would be refetched.
        assert bytes_fetched_by_main_job() < cold_bytes / 2

        for number, cached in enumerate(found_below(tmp_path / "cluster", "cache/*/*")):
            content = cached.read_bytes()
            cached.write_bytes([content[:-9], bytes([content[0] ^ 1]) + content[1:], b""][number % 3])
        assert bytes_fetched_by_main_job() > cold_bytes / 2


def test_a_store_that_fails_stalls_and_cuts_replies_costs_only_time(
    s3, proxy, prefix, firstlight, reference, reference_oracle, tmp_path
):
    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        proxy.chances = {"fail": 0.1, "cut": 0.1}
        add_copies(cluster, s3, prefix, reference)
        target = f"{s3.url}/{prefix}/out"
        final(cluster.sql("SELECT service, count(*) AS n FROM scans GROUP BY 1", output=target))
        cluster.add_table("written", target)
        assert final(cluster.sql("SELECT sum(n)::BIGINT AS n FROM written"))["rows"] == [{"n": 3_000_000}]

        # A stalled request times out only after 20 s. Without hedging, this many would take hours.
        proxy.strikes, proxy.delay_s = re.compile(rb"GET \S*/scans/"), 0.01
        proxy.chances |= {"stall": 0.1}
        check_main_job_through_a_kill(cluster, reference_oracle)
        assert min(proxy.outcomes[fate] for fate in proxy.chances) > 20


def test_an_output_whose_coordinator_dies_while_copying_is_finished_by_another(
    s3, proxy, prefix, firstlight, reference, tmp_path
):
    target = f"{s3.url}/{prefix}/out"
    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        add_copies(cluster, s3, prefix, {"scans": reference["scans"]})
        proxy.strikes, proxy.chances = re.compile(rb"PUT \S*/out/part-00000"), {"stall": 1}
        job = cluster.api.submit(MAIN_JOB, output=target)
        wait_until(lambda: proxy.outcomes["stall"], "the output is being copied")
        os.kill(cluster.nodes[0].pid, signal.SIGKILL)
        assert "_SUCCESS" not in s3.list(f"{prefix}/out")
        assert "still writing" in cluster.fail("table", "add", "written", target)

        proxy.chances = {}
        final(list(cluster.nodes[1].api.watch(job)))
        cluster.add_table("written", target)
        assert final(cluster.sql("SELECT count(*) AS n FROM written"))["rows"] == [{"n": 500}]


def test_an_output_whose_claim_meets_a_copy_of_itself_is_published(s3, proxy, prefix, firstlight, tmp_path):
    """S3 answers 409 to a conditional put while another of the same key is under way, such as its own hedge."""
    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        proxy.strikes, proxy.chances = re.compile(rb"PUT \S*/out/_FIRSTLIGHT"), {"conflict": 1}
        job = cluster.api.submit("SELECT 1 AS one", output=f"{s3.url}/{prefix}/out")
        wait_until(lambda: proxy.outcomes["conflict"] >= 3, "the claim is tried again")
        proxy.chances = {}
        final(list(cluster.api.watch(job)))
        assert "_SUCCESS" in s3.list(f"{prefix}/out")


def test_a_copy_that_is_confirmed_but_not_made_does_not_complete_an_output(s3, proxy, prefix, firstlight, tmp_path):
    """S3 sends its 200 when a copy starts, and can then end the reply with neither a result nor an error."""
    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        proxy.strikes, proxy.chances = re.compile(rb"PUT \S*/out/part-00000"), {"hollow": 1}
        job = cluster.api.submit("SELECT 1 AS one", output=f"{s3.url}/{prefix}/out")
        wait_until(lambda: proxy.outcomes["hollow"] >= 3 or "_SUCCESS" in s3.list(f"{prefix}/out"), "it is tried again")
        assert s3.list(f"{prefix}/out") == ["_FIRSTLIGHT"]
        proxy.chances = {}
        final(list(cluster.api.watch(job)))
        assert s3.list(f"{prefix}/out") == ["_FIRSTLIGHT", "_SUCCESS", "part-00000.parquet"]
        assert pq.read_table(BytesIO(s3.read(f"{prefix}/out/part-00000.parquet"))).to_pylist() == [{"one": 1}]


def test_a_refresh_reads_only_the_new_files(s3, proxy, prefix, firstlight, tmp_path):
    content = data.write_parquet(tmp_path / "a.parquet", data.select("SELECT 1 AS n"), 1).path.read_bytes()

    def files_read_after_writing(days: range) -> int:
        for day in days:
            s3.write(f"{prefix}/t/day={day}/a.parquet", content)
        proxy.requests.clear()
        cluster.add_table("t", f"{s3.url}/{prefix}/t")
        return sum(line.startswith("GET") and ".parquet" in line for line in proxy.requests)

    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        assert files_read_after_writing(range(50)) == 50
        assert files_read_after_writing(range(50, 53)) == 3 + 1, "the new ones, and one for the columns of the rest"
        assert final(cluster.sql("SELECT count(DISTINCT day) AS n FROM t"))["rows"] == [{"n": 53}]


def test_the_blocks_of_a_large_row_group_fetch_only_their_own_pages(s3, proxy, prefix, firstlight, tmp_path):
    rows, file = data.select("SELECT (hash(i) % 500)::INT AS bay FROM range(1 << 20) AS numbers(i)"), BytesIO()
    pq.write_table(rows, file, data_page_size=16 << 10, write_page_index=True)
    s3.write(f"{prefix}/t/a.parquet", file.getvalue())
    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        cluster.add_table("t", f"{s3.url}/{prefix}/t")
        proxy.requests.clear()
        assert final(cluster.sql("SELECT sum(bay) AS n FROM t"))["rows"] == [{"n": sum(rows["bay"].to_pylist())}]
        # Each of eight blocks needs its pages, and each of three nodes the footer and the dictionary.
        assert sum(line.startswith("GET") and "a.parquet" in line for line in proxy.requests) <= 8 + 3 * 2


def test_a_large_row_group_that_is_costly_to_split_is_fetched_once(s3, proxy, prefix, firstlight, tmp_path):
    rows = data.select("SELECT (hash(i) % 50000 * 1000003)::BIGINT AS parcel FROM range(1 << 20) AS numbers(i)")
    with cluster_in(f"{s3.url}/{prefix}", through(proxy, firstlight), tmp_path / "cluster") as cluster:
        for name in ("indexed", "unindexed"):
            file = BytesIO()
            pq.write_table(rows, file, data_page_size=16 << 10, write_page_index=name == "indexed")
            s3.write(f"{prefix}/{name}/a.parquet", file.getvalue())
            cluster.add_table(name, f"{s3.url}/{prefix}/{name}")
            before = fetched_bytes(cluster)
            answer = final(cluster.sql(f"SELECT sum(parcel % 1000)::BIGINT AS n FROM {name}"))
            assert answer["rows"] == [{"n": sum(it % 1000 for it in rows["parcel"].to_pylist())}]
            assert fetched_bytes(cluster) - before < 1.2 * len(file.getvalue()), name
