"""A cluster of real node processes, started as a user would start it."""

import json
import re
import ssl
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from support.api import Api
from support.binary import Firstlight, flags
from support.etcd import running_etcd
from support.events import Event
from support.processes import Pid, free_ports, reserve_port, wait_until
from support.tables import Table, Tables

STORES = ("embedded", "etcd")


def cluster_folder_in(store: Path) -> Path:
    """The folder within a `--store` that belongs to the only cluster using it."""
    (part,) = store.glob("cluster-*")
    return part


@dataclass(frozen=True)
class Node:
    id: str
    pid: int
    dir: Path
    api: Api
    postgres: str


class Cluster:
    """A cluster of node processes on this machine. `options` are those of `cluster up`."""

    def __init__(self, firstlight: Firstlight, folder: Path, node_options: tuple[str, ...] = (), **options):
        self.node_options = ("--", *node_options) if node_options else ()
        self.firstlight, self.folder, self.options = firstlight, folder, options
        self.nodes: list[Node] = []
        self._reservations = ExitStack()

    def up(self) -> None:
        """Starts the nodes, or those of them that are dead."""
        is_new = not (self.folder / "cluster.json").exists()
        self.firstlight.run("cluster", "up", *flags(dir=self.folder, **self.options), *self.node_options)
        if is_new:
            self._reserve_ports()
        self.look_up()

    def _reserve_ports(self) -> None:
        """`cluster up` may draw the port of another test's node that is down, which then could not restart. In that
        rare case this cluster starts again on another."""
        manifest, taken = self.folder / "cluster.json", []
        for port in re.findall(r"127\.0\.0\.1:(\d+)", json.dumps(json.loads(manifest.read_text())["nodes"])):
            try:
                self._reservations.enter_context(reserve_port(int(port)))
            except OSError:
                taken.append(port)
        if taken:
            self.firstlight.run("cluster", "down", dir=self.folder)
            addresses = rf"127\.0\.0\.1:({'|'.join(taken)})\b"
            manifest.write_text(re.sub(addresses, lambda _: f"127.0.0.1:{free_ports(1)[0]}", manifest.read_text()))
            self.up()

    def look_up(self) -> None:
        """Learns the nodes and the token of a cluster that is up."""
        described = json.loads((self.folder / "cluster.json").read_text())
        token = described["token"]
        trust = ssl.create_default_context(cafile=described["ca"]) if "ca" in described else None
        self.nodes = [
            Node(n["id"], Pid(n["pid"]), Path(n["dir"]), Api(n["url"], token, trust=trust), n.get("postgres"))
            for n in described["nodes"]
        ]
        if trust:
            self.firstlight = self.firstlight.with_variables(FIRSTLIGHT_CA=described["ca"])
        self.firstlight = self.firstlight.with_variables(FIRSTLIGHT_TOKEN=token)

    def down(self) -> None:
        self.firstlight.run("cluster", "down", dir=self.folder)

    def release_ports(self) -> None:
        self._reservations.close()

    @property
    def api(self) -> Api:
        """A client of the first node. Any node serves any client."""
        return self.nodes[0].api

    @property
    def urls(self) -> str:
        return ",".join(node.api.url for node in self.nodes)

    @property
    def store_folder(self) -> Path:
        """Where a cluster that was given no `--store` keeps its indexes, checkpoints, results and windows."""
        return cluster_folder_in(self.folder / "shared" / "store")

    def run(self, *words, **options) -> str:
        """The output of a command that is sent to this cluster, and must succeed."""
        return self.firstlight.run(*words, cluster=self.urls, **options)

    def fail(self, *words, **options) -> str:
        """The error of a command that is sent to this cluster, and must fail."""
        return self.firstlight.fail(*words, cluster=self.urls, **options)

    def sql(self, sql: str, **options) -> list[Event]:
        """The events that `firstlight sql` prints."""
        return self.firstlight.events("sql", sql, cluster=self.urls, **options)

    def running_jobs(self) -> list[str]:
        """Those of users. The cluster's own, which build samples, may start at any time."""
        jobs = self.api.json("GET", "/v1/jobs?limit=0")
        return [job["job"] for job in jobs if job["state"] == "running" and job["user"] != "(cluster)"]

    def end_jobs(self) -> None:
        """Cancels users' jobs, such as those that earlier tests left, and waits until they have ended."""
        for job in self.running_jobs():
            self.api.cancel(job)
        wait_until(lambda: not self.running_jobs(), "the cancelled jobs have ended")

    def add_table(self, name: str, path: Path | str, sample: str | None = "off", **options) -> None:
        """Adds a table, by default with no sample: building one is a job in the background, which would disturb a
        test that counts jobs, requests or files. `sample=None` leaves the choice to the cluster, as a user would."""
        self.run("table", "add", name, path, sample=sample, **options)

    def add_tables(self, tables: Tables, **options) -> None:
        """`options` are those of `add_table`."""
        for name, table in tables.items():
            self.add_table(name, table.path, schema=table.schema, skip_bad_records=table.skip_bad_records, **options)

    def add_sampled_table(self, name: str, table: Table, sample: str | None = None, sample_seed: int = 1) -> None:
        """Adds a table, and waits until its sample is built."""
        self.add_sampled_tables({name: table}, sample, sample_seed)

    def add_sampled_tables(self, tables: Tables, sample: str | None = None, sample_seed: int = 1) -> None:
        """Adds tables as a user would, and waits until their samples are built."""
        self.add_tables(tables, sample=sample, sample_seed=None if sample == "off" else sample_seed)
        for name in tables:
            self.run("table", "wait", name)


@contextmanager
def running_cluster(
    firstlight: Firstlight, folder: Path, store: str = "embedded", shared_store=None, **options
) -> Iterator[Cluster]:
    """A cluster on one of `STORES`, which is stopped afterwards. `shared_store` is for `--store`."""
    with ExitStack() as stack:
        if store == "etcd":
            options["etcd"] = stack.enter_context(running_etcd(folder / "etcd")).endpoints
        cluster = Cluster(firstlight, folder / "cluster", store=shared_store, **options)
        stack.callback(cluster.release_ports)
        try:
            cluster.up()
            yield cluster
        finally:
            if (cluster.folder / "cluster.json").exists():
                cluster.down()
