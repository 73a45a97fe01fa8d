"""The data folder of a table whose transaction log is kept elsewhere. It holds a file, and the one that replaced it."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from support.scans import answer

ICEBERG = {"iceberg.schema": '{"type":"struct","fields":[{"id":1,"name":"id","required":false,"type":"long"}]}'}


def write_data(folder: Path, footer: dict[str, str]) -> None:
    folder.mkdir()
    for name, ids in {"replaced": [1, 2, 3], "live": [1, 2]}.items():
        pq.write_table(pa.table({"id": ids}).replace_schema_metadata(footer), folder / f"{name}.parquet")


def test_a_folder_of_files_that_say_that_they_are_icebergs_is_refused(cluster_on, tmp_path):
    cluster = cluster_on("embedded")
    write_data(tmp_path / "data", ICEBERG)
    cluster.add_table("distant", tmp_path / "data" / "live.parquet")
    assert answer(cluster.api, "SELECT count(*) AS n FROM distant") == [{"n": 2}]
    for _ in ("two files", "one file"):
        assert "Iceberg" in cluster.firstlight.fail("table", "add", "distant", tmp_path / "data", cluster=cluster.urls)
        (tmp_path / "data" / "live.parquet").unlink(missing_ok=True)


def test_a_folder_is_read_whole_whatever_a_distant_delta_log_says_of_its_files(cluster_on, tmp_path):
    cluster, log = cluster_on("embedded"), tmp_path / "table" / "_delta_log"
    write_data(tmp_path / "data", {})
    log.mkdir(parents=True)
    for version, (action, name) in enumerate([("add", "replaced"), ("add", "live"), ("remove", "replaced")]):
        (log / f"{version:020}.json").write_text(f'{{"{action}":{{"path":"file://{tmp_path}/data/{name}.parquet"}}}}')
    cluster.add_table("distant", tmp_path / "data")
    assert answer(cluster.api, "SELECT count(*) AS n FROM distant") == [{"n": 5}]
