"""A file on HDFS that has been replaced is never read as it was."""

import subprocess
from contextlib import contextmanager

import pytest

from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, last_event
from support.hdfs import JARS, JAVA, running_hdfs
from support.processes import free_ports, wait_until


@pytest.fixture(scope="module")
def hdfs(tmp_path_factory):
    with running_hdfs(tmp_path_factory.mktemp("hdfs")) as running:
        yield running


@pytest.mark.parametrize("case", ["not_added_again", "added_again", "control", "middle"])
def test_an_hdfs_file_that_is_overwritten_with_the_same_size_and_time(tmp_path, hdfs, case):
    """`hdfs dfs -put -f -p` can keep both. The old contents must not be the exact answer, least of all after the table
    has been added again."""

    def put(content: bytes, millis: int) -> None:
        padding = b"0\n" * 50_000 if case == "middle" else b""
        hdfs.write(f"{case}/a.csv", b"k\n" + padding + content + padding)
        hdfs._call("PUT", f"{case}/a.csv", f"SETTIMES&modificationtime={millis}")

    with running_cluster(FIRSTLIGHT.with_variables(**hdfs.variables), tmp_path, nodes=1, **SMALL) as cluster:
        ask = {"firstlight": cluster.firstlight, "cluster": cluster.urls}
        put(b"1\n2\n", 1_700_000_000_000)
        cluster.add_table("t", f"{hdfs.url}/{case}")
        assert last_event("sql", "SELECT sum(k) AS k FROM t", **ask)["rows"] == [{"k": 3}]
        put(b"7\n8\n", 1_700_000_000_000 + (case == "control"))
        if case != "not_added_again":
            cluster.add_table("t", f"{hdfs.url}/{case}")
        event = last_event("sql", "SELECT sum(k) AS k FROM t", **ask)
        assert event["rows"] == [{"k": 15}]


@pytest.mark.parametrize("case", ["one_of_many", "lone_file", "cut_and_appended", "name_service"])
def test_a_change_that_keeps_the_size_and_time_is_taken_in(tmp_path, hdfs, case):
    """The blocks are in the node's cache by then, so no read meets the change."""
    path, variables, url = f"{case}/day=1/z.csv", hdfs.variables, hdfs.url
    padding = b"0\n" * 50_000
    if case == "name_service":
        # Its first NameNode is down.
        addresses = {"a": f"127.0.0.1:{free_ports(1)[0]}", "b": hdfs.url.removeprefix("hdfs://")}
        settings = {f"dfs.namenode.rpc-address.pair.{name}": address for name, address in addresses.items()}
        pairs = (settings | {"dfs.ha.namenodes.pair": "a,b"}).items()
        site = "".join(f"<property><name>{name}</name><value>{value}</value></property>" for name, value in pairs)
        (tmp_path / "hdfs-site.xml").write_text(f"<configuration>{site}</configuration>")
        variables, url = {"HADOOP_CONF_DIR": str(tmp_path)}, "hdfs://pair"
    # The NameNode lists a thousand names at a time.
    for number in range(1001 if case == "one_of_many" else 1):
        hdfs.write(f"{case}/day=1/{number}.csv", b"" if number else b"k\n0\n")
    hdfs.write(path, b"k\n" + padding + b"3\n" + padding)
    hdfs._call("PUT", path, "SETTIMES&modificationtime=1700000000000")

    with running_cluster(FIRSTLIGHT.with_variables(**variables), tmp_path / "cluster", nodes=1, **SMALL) as cluster:
        ask, table = {"firstlight": cluster.firstlight, "cluster": cluster.urls}, path if case == "lone_file" else case
        cluster.add_table("t", f"{url}/{table}")
        assert last_event("sql", "SELECT sum(k) AS k FROM t", **ask)["rows"] == [{"k": 3}]
        if case == "cut_and_appended":
            hdfs._call("POST", path, f"TRUNCATE&newlength={2 + len(padding)}")
            wait_until(lambda: appends(hdfs, path, b"7\n" + padding), "the truncation has ended")
        else:
            hdfs.write(path, b"k\n" + padding + b"7\n" + padding)
        hdfs._call("PUT", path, "SETTIMES&modificationtime=1700000000000")
        assert last_event("sql", "SELECT sum(k) AS k FROM t", **ask)["rows"] == [{"k": 7}]


def appends(hdfs, path: str, content: bytes) -> bool:
    try:
        hdfs._call("POST", path, "APPEND", content)
    except OSError:
        return False
    return True


def test_an_output_that_was_a_table_is_written_again_once_it_is_deleted(tmp_path, hdfs):
    firstlight, place = FIRSTLIGHT.with_variables(**hdfs.variables), f"{hdfs.url}/reports"
    with running_cluster(firstlight, tmp_path, nodes=1, allow_output=place, **SMALL) as cluster:
        for number in (1, 2):
            cluster.run("sql", f"SELECT {number} AS n", output=f"{place}/daily")
            cluster.add_table("daily", f"{place}/daily")
            assert cluster.sql("SELECT n FROM daily")[-1]["rows"] == [{"n": number}]
            hdfs._call("DELETE", "reports/daily", "DELETE&recursive=true")


WRITER = """
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;

public class Writer {
    public static void main(String[] given) throws Exception {
        var file = FileSystem.get(new Configuration()).create(new Path(given[0]));
        file.write("n\\n".getBytes());
        file.write("1000000\\n".repeat(Integer.parseInt(given[1])).getBytes());
        if (given[2].equals("synced")) file.hsync();
        if (given[2].equals("closed")) file.close();
        System.out.println("written");
        System.in.read();
    }
}
"""


@contextmanager
def written(hdfs, folder, path, records, state):
    (folder / "Writer.java").write_text(WRITER)
    command = [*JAVA, "-cp", f"{hdfs.variables['HADOOP_CONF_DIR']}:{JARS}/*", folder / "Writer.java"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([*command, path, str(records), state], **pipes) as writer:
        try:
            assert writer.stdout.readline() == b"written\n"
            yield
        finally:
            writer.kill()


@pytest.mark.parametrize(("records", "state"), [(100, "synced"), (700_000, "streaming"), (700_000, "closed")])
def test_a_file_that_is_still_open_is_left_for_later_by_name(hdfs, tmp_path, records, state):
    folder = f"open-{state}"
    hdfs.write(f"{folder}/a.csv", b"n\n1000000\n")
    with (
        written(hdfs, tmp_path, f"/{folder}/b.csv", records, state),
        running_cluster(FIRSTLIGHT.with_variables(**hdfs.variables), tmp_path, nodes=1, **SMALL) as cluster,
    ):
        if state == "closed":
            cluster.add_table("t", f"{hdfs.url}/{folder}")
            assert cluster.api.run("SELECT count(*) AS n FROM t")[-1]["rows"] == [{"n": records + 1}]
        else:
            assert "b.csv is still being written" in cluster.fail("table", "add", "t", f"{hdfs.url}/{folder}/b.csv")
            cluster.add_table("t", f"{hdfs.url}/{folder}")
            last = cluster.api.run("SELECT count(*) AS n FROM t")[-1]
            assert last["rows"] == [{"n": 1}]
            assert "b.csv is left out for now" in last["warnings"][0]
