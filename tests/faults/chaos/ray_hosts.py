"""`cluster up --ray` on hosts that have networks of their own, and cannot see the cluster's folder."""

import json
import os
import sys
from pathlib import Path

from faults.chaos import sandbox
from support import data
from support.binary import Firstlight
from support.etcd import running_etcd
from support.events import final
from support.processes import is_running
from support.ray import running_ray


def main(folder: Path) -> None:
    network, workdir = sandbox.Network(), folder / "cluster"
    workdir.mkdir()
    hosts = [network.add_host(name) for name in ("east", "west")]
    hide_folder = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs disk "$0" && exec "$@"', workdir]
    with (
        running_etcd(folder / "etcd", host=sandbox.CLIENTS_ADDRESS) as etcd,
        running_ray(head=sandbox.CLIENTS_ADDRESS) as ray,
    ):
        for host in hosts:
            ray.join(host.address, within=host.command(hide_folder))
        firstlight = Firstlight().with_variables(FIRSTLIGHT_PYTHON=sys.executable, **ray.variables)
        up = ["cluster", "up", "--ray", ray.address, "--dir", workdir]
        assert "give --etcd and --store" in firstlight.fail(*up)

        # Only the connection to etcd is unencrypted.
        firstlight.run(*up, "--tls", "--etcd", etcd.endpoints, "--store", folder / "store", "--", "--allow-plain-text")
        nodes = json.loads((workdir / "cluster.json").read_text())["nodes"]
        assert [node["url"].rsplit(":", 1)[0] for node in nodes] == [f"https://{host.address}" for host in hosts]
        secrets = Path(f"/proc/{ray.daemon(hosts[0].address, 'raylet')}/root{workdir}/secrets")
        assert sorted(os.listdir(secrets)) == ["ca.key", "ca.pem"]

        table = data.write_parquet_folder(folder / "numbers", data.select("FROM range(100000) r(i)"), block_rows=1000)
        firstlight.run("table", "add", "numbers", table.path, sample="off", cluster=workdir)
        events = firstlight.events("sql", "SELECT count(DISTINCT i) AS n FROM numbers", reducers=2, cluster=workdir)
        assert final(events)["rows"] == [{"n": 100_000}]

        firstlight.run("cluster", "down", dir=workdir)
        assert not any(is_running(node["pid"]) for node in nodes)
        assert os.listdir(secrets) == []


if __name__ == "__main__":
    sandbox.enter()
    main(Path(sys.argv[1]))
