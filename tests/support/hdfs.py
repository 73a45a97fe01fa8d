"""A real HDFS on loopback: a NameNode and a DataNode, from the jars that `scripts/install-hdfs` fetches."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from getpass import getuser
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import quote, urlsplit

from support.processes import free_ports, wait_until

JARS = Path(__file__).resolve().parents[2] / ".cache" / "hadoop"
JAVA = ["java", "-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Djava.net.preferIPv4Stack=true"]
# The old JAXB needs this, if its jar happens to be listed before Hadoop's. That differs from one disk to another.
JAVA += ["--add-opens=java.base/java.lang=ALL-UNNAMED"]


@dataclass(frozen=True)
class Hdfs:
    """Its files are reached through WebHDFS, so that no test trusts the client that is being tested."""

    url: str
    web_address: str
    variables: dict[str, str] = field(default_factory=dict)

    def write(self, path: str, content: bytes) -> None:
        self._call("PUT", path, "CREATE&overwrite=true", content)

    def read(self, path: str) -> bytes:
        return self._call("GET", path, "OPEN")

    def delete(self, path: str) -> None:
        self._call("DELETE", path, "DELETE")

    def list(self, folder: str) -> list[str]:
        """The paths of the files at any depth, and of any empty folders, from `folder` on."""
        paths = []
        for found in json.loads(self._call("GET", folder, "LISTSTATUS"))["FileStatuses"]["FileStatus"]:
            name = found["pathSuffix"]
            below = self.list(f"{folder}/{name}") if found["type"] == "DIRECTORY" else []
            paths += [f"{name}/{path}" for path in below] or [name]
        return sorted(paths)

    def _call(self, method: str, path: str, operation: str, content: bytes | None = None) -> bytes:
        def send(address: str, target: str, body: bytes | None):
            connection = HTTPConnection(address)
            try:
                connection.request(method, target, body)
                reply = connection.getresponse()
                return reply.status, reply.getheader("Location"), reply.read()
            finally:
                connection.close()

        target = f"/webhdfs/v1/{quote(path)}?user.name={getuser()}&op={operation}"
        status, location, reply = send(self.web_address, target, None)
        if status == 307:
            place = urlsplit(location)
            status, _, reply = send(place.netloc, f"{place.path}?{place.query}", content)
        if status >= 300:
            raise OSError(f"{method} {path}: {status} {reply[:500]}")
        return reply


@contextmanager
def running_hdfs(folder: Path) -> Iterator[Hdfs]:
    assert JARS.exists(), "there is no Hadoop: run scripts/install-hdfs"
    rpc, web = (f"127.0.0.1:{port}" for port in free_ports(2))
    settings = {
        "fs.defaultFS": f"hdfs://{rpc}",
        "hadoop.tmp.dir": folder,
        "dfs.replication": 1,
        # Small, so that reads cross from one block to the next.
        "dfs.blocksize": 4 << 20,
        "dfs.namenode.http-address": web,
        "dfs.datanode.hostname": "127.0.0.1",
        **{f"dfs.datanode.{name}": "127.0.0.1:0" for name in ("address", "http.address", "ipc.address")},
    }
    folder.mkdir(parents=True, exist_ok=True)
    properties = (f"<property><name>{name}</name><value>{value}</value></property>" for name, value in settings.items())
    site = f"<configuration>{''.join(properties)}</configuration>"
    for name in ("core-site.xml", "hdfs-site.xml"):
        (folder / name).write_text(site)

    def start(main: str, *arguments: str) -> subprocess.Popen:
        command = [*JAVA, "-cp", f"{folder}:{JARS}/*", f"org.apache.hadoop.hdfs.server.{main}", *arguments]
        with (folder / "log").open("ab") as log:
            return subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def takes_writes() -> bool:
        assert all(it.poll() is None for it in servers), f"HDFS has exited:\n{(folder / 'log').read_text()[-4000:]}"
        try:
            hdfs.write("ready", b"ready")
        except OSError:
            return False
        return True

    start("namenode.NameNode", "-format", "-nonInteractive").wait()
    servers = [start("namenode.NameNode"), start("datanode.DataNode")]
    hdfs = Hdfs(f"hdfs://{rpc}", web, {"HADOOP_CONF_DIR": str(folder)})
    try:
        wait_until(takes_writes, "HDFS takes writes")
        yield hdfs
    finally:
        for server in servers:
            server.kill()
            server.wait()
