"""Sets up etcd, SeaweedFS and nodes on many machines for `bench.scale.fleet`, with one or more builds in turn.

Every machine is given the same step, and does its role's part. There is no TLS, so use a private network.

  start              starts etcd and the store, loads the table, and gathers the oracle
  up BUILD           starts that build's nodes in place of any other's, and adds the tables the first time
  samples BUILD [S]  waits at most S seconds for the samples, and prints their progress
  run BUILD ...      runs bench.scale.fleet with the remaining arguments
  health             says which programs have ended, and how full the store is
  vacuum             has the store give back the room of deleted files
  restart-store      restarts the store's server
  stop               ends all that the other steps started
"""

import os
import shlex
import shutil
import sys
import time

from bench.scale import fleet, watch
from bench.scale.loading import TABLES, VOLUMES_PER_STORE, gather_partials, load_share
from bench.scale.machines import STORE, VARIABLES, Site, wait_for, wait_for_nearly_all
from support import s3
from support.api import Api

ETCD_QUOTA_BYTES = 4 << 30
PROGRESS_PERIOD_S = 15
RESTARTED = "the server has ended, and starts again"


def start(site: Site) -> None:
    {"etcd": _start_etcd, "store": restart_store, "node": load_share, "client": gather_partials}[site.role](site)


def _start_etcd(site: Site) -> None:
    for user in [*site.builds, STORE]:
        port = site.etcd_port(user)
        options = {
            "name": site.me,
            "data-dir": site.dir / f"etcd-{user}",
            "quota-backend-bytes": ETCD_QUOTA_BYTES,
            "initial-cluster": ",".join(f"{host}=http://{host}:{port + 1}" for host in site.etcd),
            "listen-client-urls": f"http://{site.bind}:{port}",
            "advertise-client-urls": f"http://{site.me}:{port}",
            "listen-peer-urls": f"http://{site.bind}:{port + 1}",
            "initial-advertise-peer-urls": f"http://{site.me}:{port + 1}",
        }
        site.start(f"etcd-{user}", [site.program("etcd"), *(f"--{name}={it}" for name, it in options.items())])


def restart_store(site: Site) -> None:
    """The store keeps one copy of each byte, so a server that dies is started again at once."""
    if site.role != "store":
        return
    etcd = site.etcd_urls(STORE)
    wait_for("the store's etcd", lambda: "true" in Api(etcd.split(",")[0], None, 5).text("GET", "/health"))
    server = [sys.executable, s3.__file__, "--me", site.me, "--machines", ",".join(site.stores), "--bind", site.bind]
    server += ["--etcd", etcd.replace("http://", ""), "--dir", site.dir / STORE, "--weed", site.program("weed")]
    # With three masters, the leader's own volume server may never join.
    server += ["--one-master", "--copies", 1, "--volumes", VOLUMES_PER_STORE]
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    loop = f'while true; do "$@"; echo "{RESTARTED}"; sleep 1; done'
    site.start(STORE, ["sh", "-c", loop, "sh", *server], {"GOMEMLIMIT": str(memory * 2 // 3)})


def up(site: Site, build: str) -> None:
    if site.role == "node":
        _start_node(site, build)
    elif site.role == "client":
        api = _api(site, build)
        wait_for_nearly_all("the nodes to join", lambda: len(api.json("GET", "/v1/nodes")), len(site.nodes), 120, 20)
        known = {table["name"] for table in api.json("GET", "/v1/tables")}
        tables = {"depots": {"sample": "off"}, "scans": {"sample_seed": site.seed, "follow_removals": True}}
        for name in sorted(tables.keys() - known):
            api.json("PUT", f"/v1/tables/{name}", {"path": f"s3://{TABLES}/{name}", **tables[name]})
        print(f"{len(api.json('GET', '/v1/nodes'))} of {len(site.nodes)} nodes of {build} are up.")


def _start_node(site: Site, build: str) -> None:
    stop(site)
    port = site.node_port(build)
    command = [site.binary(build), "node", "--name", site.me, "--advertise", site.me, "--allow-plain-text"]
    command += ["--listen", f"{site.bind}:{port}", "--exchange-listen", f"{site.bind}:{port + 1}"]
    command += ["--postgres-listen", f"{site.bind}:{port + 2}", "--dir", site.dir / f"node-{build}"]
    command += ["--etcd", site.etcd_urls(build), "--store", f"s3://{s3.BUCKET}/store-{build}"]
    command += shlex.split(os.environ.get("FLEET_NODE_OPTIONS", ""))
    pid = site.start(f"node-{build}", command, site.store_variables)
    url = site.node_url(build, site.me)
    site.start("watch", [sys.executable, watch.__file__, f"--listen={site.bind}:{watch.PORT}", f"{pid}={url}"])

    def is_ready() -> bool:
        if not site.pid(f"node-{build}"):
            sys.exit(f"The node has ended: {(site.logs / f'node-{build}.log').read_text()[-500:]}")
        return Api(url, None, 5).text("GET", "/readyz") is not None

    wait_for("the node to be ready", is_ready)


def _api(site: Site, build: str) -> Api:
    return Api(site.node_url(build, site.nodes[0]), os.environ["FIRSTLIGHT_TOKEN"], 120)


def samples(site: Site, build: str, seconds: str = "60") -> None:
    if site.role != "client":
        return
    api, began, printed = _api(site, build), time.monotonic(), 0.0
    while (sample := api.json("GET", "/v1/tables/scans")["sample"])["state"] == "building":
        if time.monotonic() > printed + PROGRESS_PERIOD_S:
            jobs = [job for job in api.json("GET", "/v1/jobs?limit=0") if job["state"] == "running"]
            costs = [api.json("GET", f"/v1/jobs/{job['job']}").get("stats") for job in jobs]
            print(f"{time.monotonic() - began:.0f} s: {sample}; its jobs: {costs}", flush=True)
            printed = time.monotonic()
        if time.monotonic() > began + float(seconds):
            sys.exit("The samples are still being built.")
        time.sleep(1)
    print(f"{time.monotonic() - began:.0f} s: {sample}")
    if sample["state"] != "ready":
        sys.exit("The samples could not be built.")


def run(site: Site, build: str, *arguments: str) -> None:
    if site.role == "client":
        os.environ.update(site.store_variables)
        cluster = [
            f"--url={_api(site, build).url}",
            f"--etcd={site.etcd_urls(build)}",
            f"--binary={site.binary(build)}",
        ]
        fleet.main([*arguments, *cluster, f"--seed={site.seed}", f"--partials={site.dir / 'partials'}"])


def health(site: Site) -> None:
    if site.role == "store":
        restarts = (site.logs / f"{STORE}.log").read_text().count(RESTARTED)
        print(f"{shutil.disk_usage(site.dir).free / 1e9:.0f} GB free; {restarts} restarts")
    if ended := [name for name in site.started() if not site.pid(name)]:
        sys.exit(f"Ended: {' '.join(ended)}")


def vacuum(site: Site) -> None:
    if site.role == "client":
        site.store_master.text("GET", "/vol/vacuum?garbageThreshold=0.2")


def stop(site: Site) -> None:
    for name in site.started():
        site.stop(name)


def main() -> None:
    steps = {it.__name__.replace("_", "-"): it for it in (start, up, samples, run, health, vacuum, restart_store, stop)}
    if len(sys.argv) < 2 or sys.argv[1] not in steps:
        sys.exit(f"{__doc__}{VARIABLES}")
    site, (step, *arguments) = Site.from_environment(), sys.argv[1:]
    if step in ("up", "samples", "run") and not (arguments and arguments[0] in site.builds):
        sys.exit(f"After {step}, name one of the builds: {' '.join(site.builds)}")
    steps[step](site, *arguments)


if __name__ == "__main__":
    main()
