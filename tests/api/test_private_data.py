"""The machine's other users cannot read a cluster's data, and a job's commands cannot change it."""

import os
import subprocess

import pytest

from support.cluster import running_cluster
from support.events import final, parse_events
from support.files import SMALL, folder_of


@pytest.fixture(autouse=True)
def usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def test_a_stores_contents_are_private_even_if_an_earlier_release_wrote_them(firstlight, tmp_path):
    store = folder_of(tmp_path / "store", {"cluster-00000000000000ab/id": "", "cluster-notes/mine.txt": ""})
    with running_cluster(firstlight, tmp_path, shared_store=store, nodes=1, **SMALL) as cluster:
        clusters = [file.parent for file in store.glob("cluster-*/id")]
        assert [folder.stat().st_mode & 0o777 for folder in clusters] == [0o700, 0o700]
        cluster.down()
        for folder in clusters:
            folder.chmod(0o755)
        cluster.up()
        assert [folder.stat().st_mode & 0o777 for folder in clusters] == [0o700, 0o700]
        assert (cluster.nodes[0].dir / "spills").stat().st_mode & 0o777 == 0o700
        assert (store / "cluster-notes").stat().st_mode & 0o777 == 0o755


def test_a_command_cannot_change_a_table_or_the_store_but_may_write_where_output_is_allowed(firstlight, tmp_path):
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this machine forbids user namespaces")
    folder_of(tmp_path, {"my table/a.csv": "depot,n\nA,1\n", "lone.csv": "depot,n\nA,10\n", "in.txt": "x\n"})
    store, reports = tmp_path / "store", tmp_path / "store/reports"
    deeds = {
        "append": "echo B,2 >> 'my table/a.csv'",
        "add": "cp lone.csv 'my table/b.csv'",
        "append-to-lone": "echo B,2 >> lone.csv",
        "remove-lone": "rm lone.csv",
        "remove-from-store": "rm store/cluster-*/id",
        "read": "cat 'my table/a.csv' > /dev/null",
        "beside": "touch beside.txt",
        "report": "touch store/reports/note.txt",
        "scratch": 'touch "$TMPDIR/note.txt"',
    }
    mapper = f"cd {tmp_path}; " + "; ".join(f"({deed}) && echo {name}" for name, deed in deeds.items())
    options = {"shared_store": store, "allow_output": [tmp_path, reports], "nodes": 1}
    with running_cluster(firstlight, tmp_path, **options, **SMALL) as cluster:
        cluster.add_table("t", tmp_path / "my table")
        cluster.add_table("lone", tmp_path / "lone.csv")
        job = {"input": tmp_path / "in.txt", "mapper": mapper, "reducer": "cat", "reducers": 1}
        final(parse_events(cluster.run("mapreduce", format="jsonl", output=reports / "out", **job)))
        assert (reports / "out/part-00000").read_text().split() == ["beside", "read", "report", "scratch"]
        assert final(cluster.sql("SELECT sum(n) AS n FROM (FROM t UNION ALL FROM lone)"))["rows"] == [{"n": 11}]
