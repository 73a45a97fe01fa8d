"""An answer about a table whose folder has changed since it was added fails, or says so in every client."""

import io
import json
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firstlight
from support.binary import Firstlight
from support.browser import Tab, running_chromium
from support.clients import SMALL
from support.cluster import running_cluster
from support.flaky_proxy import running_flaky_proxy
from support.s3 import running_s3, variables


def folder_of(root: Path, files: dict) -> Path:
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content.encode() if isinstance(content, str) else content)
    return root


def parquet(columns: dict, **options) -> bytes:
    sink = io.BytesIO()
    pq.write_table(pa.table(columns), sink, **options)
    return sink.getvalue()


def last_event(cluster, sql: str, **options) -> dict | None:
    """The event that ends a query, with what the command printed, or None if the command gave a clear error."""
    done = cluster.firstlight.attempt("sql", sql, format="jsonl", cluster=cluster.urls, **options)
    if done.returncode == 1 and "error:" in done.stderr:
        return None
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1]) | {"stderr": done.stderr, "stdout": done.stdout}


def test_an_estimate_that_ends_its_job_is_not_of_files_that_were_replaced(tmp_path):
    """Every file of a cached S3 table is replaced, and the store takes 0.3 s a request. `--until-error` must fail or
    estimate the new values, and not end successfully with the old ones."""

    def fill(s3, lowest: int) -> None:
        values = np.random.default_rng(0).integers(lowest, lowest + 100, 100_000)
        for number in range(20):
            s3.write(f"t/{number}.parquet", parquet({"v": values}, row_group_size=5000))

    with running_s3(tmp_path / "s3") as s3, running_flaky_proxy(s3.port) as proxy:
        command = Firstlight().with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(command, tmp_path, nodes=1, **SMALL) as cluster:
            fill(s3, 0)
            cluster.add_table("t", f"{s3.url}/t")
            assert last_event(cluster, "SELECT avg(v) AS v FROM t")["rows"][0]["v"] < 100
            fill(s3, 1000)
            proxy.delay_s = 0.3
            event = last_event(cluster, "SELECT avg(v) AS v FROM t", until_error="5%")
            assert event is None or event["rows"][0]["v"] > 1000


def test_a_file_added_after_the_table_is_counted_or_mentioned(tmp_path):
    """An exact answer that leaves out a file of the table's folder must at least say so."""
    table = folder_of(tmp_path / "t", {"monday.csv": "kg\n1\n"})
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("t", table)
        (table / "tuesday.csv").write_text("kg\n2\n")
        event = last_event(cluster, "SELECT sum(kg) AS kg FROM t")
    said = event and event["stdout"] + event["stderr"]
    assert event is None or event["rows"] == [{"kg": 3}] or "tuesday" in said or "table add" in said


def test_every_client_names_the_files_that_an_answer_leaves_out(tmp_path):
    table, sql = folder_of(tmp_path / "t", {"monday.csv": "kg\n1\n"}), "SELECT sum(kg) AS kg FROM t"
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("t", table)
        cluster.add_table("one", table / "monday.csv")
        folder_of(table, {"_SUCCESS": "x", ".staging/a.csv": "kg\n2\n", "empty.csv": "", "README.md": "x"})
        assert "warnings" not in cluster.sql(sql)[-1]
        folder_of(table, {"day=2/tuesday.csv": "kg\n2\n"})
        assert "warnings" not in cluster.sql("SELECT sum(kg) FROM one")[-1]

        assert "tuesday" in cluster.firstlight.attempt("sql", sql, format="csv", cluster=cluster.urls).stderr
        with pytest.warns(UserWarning, match="tuesday"):
            answer = firstlight.connect(cluster.folder).sql("SELECT count(*) FROM one JOIN t USING (kg)").exact()
        assert "tuesday" in repr(answer)
        assert "tuesday" in answer.to_pandas().attrs["warnings"][0]
        assert b"tuesday" in cluster.api.result(answer.job).schema.metadata[b"warnings"]
        with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token) as connection:
            notices = []
            connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
            connection.execute(sql).fetchall()
            assert "tuesday" in "".join(notices)
        with running_chromium() as browser:
            tab = Tab(browser)
            tab.sign_in(cluster.api)
            tab.run(sql)
            tab.wait_for("tuesday")

        cluster.add_table("t", table)
        assert "warnings" not in cluster.sql(sql)[-1]


def test_an_answer_names_an_object_that_has_joined_the_only_one_of_its_folder(tmp_path):
    with running_s3(tmp_path / "s3") as s3:
        command = Firstlight().with_variables(**variables(f"http://127.0.0.1:{s3.port}"))
        with running_cluster(command, tmp_path, nodes=1, **SMALL) as cluster:
            s3.write("t/monday.csv", b"kg\n1\n")
            cluster.add_table("t", f"{s3.url}/t/")
            cluster.add_table("one", f"{s3.url}/t/monday.csv")
            s3.write("t/tuesday.csv", b"kg\n2\n")
            assert "tuesday" in cluster.sql("SELECT sum(kg) FROM t")[-1]["warnings"][0]
            assert "warnings" not in cluster.sql("SELECT sum(kg) FROM one")[-1]
