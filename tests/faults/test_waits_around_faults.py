"""A job that can do without a slow or cut-off node is refreshed within 10 s all the same.

A case whose id starts with `control` takes the same steps without the trigger.
"""

import json
import os
import queue
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from itertools import cycle
from pathlib import Path

import pytest

from support.api import Api, lines_of
from support.binary import WITH_PACKAGE, Firstlight
from support.browser import Tab, running_chromium
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.processes import wait_until
from support.slow_jobs import slow, write_lines, write_table
from support.timed_clients import REFRESH_S, CommandClient

pytestmark = pytest.mark.measured


@contextmanager
def slowed(pid: int, pause_s: float, run_s: float = 0.05):
    """Stops a process for `pause_s` at a time, and lets it run for `run_s` between."""
    is_over = threading.Event()

    def stutter() -> None:
        while pause_s and not is_over.wait(run_s):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(pause_s)
            os.kill(pid, signal.SIGCONT)

    (thread := threading.Thread(target=stutter)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@pytest.mark.parametrize("pause_s", [0.95, pytest.param(0, id="control")])
def test_a_join_is_refreshed_in_time_while_its_coordinator_is_slow(tmp_path, pause_s):
    """One node of five runs for a twentieth of the time. The job can do without it, so a refresh is due in 10 s."""
    table, other = write_table(tmp_path / "t", 12, 350_000), write_table(tmp_path / "other", 1, 120_000)
    sql = f"SELECT o.depot, count(*) AS n FROM (SELECT id FROM t WHERE {slow(60)}) AS t JOIN other AS o"
    sql += " ON t.id % 150000 = o.id GROUP BY o.depot"
    with running_cluster(Firstlight(), tmp_path, "etcd", nodes=5, threads=1, memory="768MiB") as cluster:
        for name, path in (("t", table), ("other", other)):
            cluster.add_table(name, path, sample=None)
            cluster.run("table", "wait", name)
        for _ in range(3):  # an answer sometimes slips through in time
            with CommandClient(cluster.firstlight, "sql", sql, small_rows=20_000, cluster=cluster.urls) as client:
                started = client.next(60, ["started"])
                client.waits(1)
                with slowed(next(node.pid for node in cluster.nodes if node.id == started["coordinator"]), pause_s):
                    waits = client.waits(2)
            assert max(waits) <= REFRESH_S, waits
            cluster.firstlight.attempt("cancel", started["job"], cluster=cluster.urls)


@pytest.mark.parametrize(
    ("cut_off", "kind"),
    [(4, "command"), (4, "python"), (4, "page"), (0, "command"), (4, "busy"), (4, "http")],
    ids=["command", "python", "page", "control", "busy", "http"],
)
def test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time(tmp_path, cut_off, kind):
    """Four of nine nodes, with the job's coordinator, lose the other five. The client can reach them all, so it must
    get a refresh within 10 s. This needs root or user namespaces. If `busy`, the command's node stalls now and then."""
    user = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
    private = ["unshare", *user, "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([*sys.path, WITH_PACKAGE["PYTHONPATH"]])}
    command = [*private, sys.executable, __file__, tmp_path, str(cut_off), kind]
    waits = json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=300).stdout)
    assert max(waits) <= REFRESH_S, waits


class EitherClient(CommandClient):
    def follow_in_python(self, urls: list[str], token: str) -> None:
        """From now on, the answers that are timed are those that the Python package gets."""
        from firstlight.events import Events, events_of
        from firstlight.nodes import Nodes

        events = Events(Nodes(list(urls), token, None), events_of(self.next(60, ["started"])["job"], 0))
        self.events = queue.Queue()
        threading.Thread(target=lambda: [*map(self.events.put, iter(events.next, None))], daemon=True).start()

    def follow_over_http(self, apis: list[Api]) -> None:
        """The same, for a client that only goes on to the next node whenever its stream breaks."""
        job, answers = self.next(60, ["started"])["job"], queue.Queue()
        self.events = answers

        def follow() -> None:
            after = 0
            for api in cycle(apis):
                with suppress(Exception), api.open("GET", f"/v1/jobs/{job}/events?after={after}") as reply:
                    for event in map(json.loads, lines_of(reply)):
                        if event.get("seq", 0) > after:
                            after = event["seq"]
                            answers.put(event)

        threading.Thread(target=follow, daemon=True).start()

    def follow_in_the_page(self, api: Api) -> None:
        """The same, for the web page. Its list of nodes starts with the first, and here goes on with the second."""
        job, answers = self.next(60, ["started"])["job"], queue.Queue()
        self.events = answers

        def watch() -> None:
            with running_chromium() as browser:
                tab, coverage = Tab(browser), 0.0
                tab.page.add_init_script("Math.random = () => 0")
                tab.sign_in(api, f"{api.url}/#/jobs/{job}")
                while True:
                    if (shown := tab.coverage) > coverage:
                        coverage = shown
                        answers.put({"type": "estimate"})
                    time.sleep(0.1)

        threading.Thread(target=watch, daemon=True).start()


def waits_around_a_partition(folder: Path, cut_off: int, kind: str) -> list[float]:
    """Runs in namespaces of its own, so its rules touch nothing else, and its processes end with it."""

    def sh(command: str) -> None:
        subprocess.run(command, shell=True, check=True)

    hub, hosts = "10.7.0.1", [f"10.7.0.{10 + n}" for n in range(9)]
    sh("mount -t tmpfs none /run; ip link set lo up; ip link add hub address 02:00:00:00:00:01 type bridge")
    sh(f"ip addr add {hub}/24 dev hub; ip link set hub up")
    firstlight, urls = Firstlight().with_variables(FIRSTLIGHT_TOKEN="0" * 32), [f"http://{h}:7401" for h in hosts]
    pids = []
    with running_etcd(folder / "etcd", host=hub) as etcd:
        for n, host in enumerate(hosts):
            sh(f"ip netns add n{n}; ip link add v{n} master hub up type veth peer name eth0 netns n{n}")
            sh(f"ip -n n{n} addr add {host}/24 dev eth0; ip -n n{n} link set eth0 up; ip -n n{n} link set lo up")
            options = {"name": f"n{n}", "dir": folder / f"n{n}", "etcd": etcd.endpoints, "store": folder / "store"}
            options |= {"listen": f"{host}:7401", "exchange_listen": f"{host}:7402", "allow_plain_text": True}
            node = firstlight.command("node", allow_output=folder / "outputs", threads=1, memory="768MiB", **options)
            with (folder / f"n{n}.log").open("w") as log:
                inside = ["nsenter", f"--net=/run/netns/n{n}", *node]
                pids.append(subprocess.Popen(inside, env=firstlight.environment(), stdout=log, stderr=log).pid)
        for url in urls:
            wait_until(
                lambda url=url: firstlight.attempt("nodes", cluster=url).stdout.count("http:") == 9, "all are up"
            )
        job = {
            "input": write_lines(folder / "lines", 1000),
            "mapper": "sleep 0.4; cat",
            "reducer": "cat",
            "reducers": 1,
        }
        with EitherClient(
            firstlight, "mapreduce", output=folder / "outputs" / "o", cluster=",".join(urls), **job
        ) as client:
            if kind == "python":
                client.follow_in_python(urls, firstlight.variables["FIRSTLIGHT_TOKEN"])
            if kind == "http":
                client.follow_over_http([Api(url, firstlight.variables["FIRSTLIGHT_TOKEN"]) for url in urls])
            if kind == "page":
                client.follow_in_the_page(Api(urls[0], firstlight.variables["FIRSTLIGHT_TOKEN"]))
            client.waits(1)
            for n in range(9) if cut_off else ():
                others = ", ".join(hosts[cut_off:] if n < cut_off else hosts[:cut_off])
                chain = f"chain input {{ type filter hook input priority 0; ip saddr {{ {others} }} drop; }};"
                sh(f"nsenter --net=/run/netns/n{n} nft 'table ip cut {{ {chain} }}'")
            with slowed(pids[0], 0.9 if kind == "busy" else 0, run_s=0.4):
                return client.waits(4)


if __name__ == "__main__":
    print(json.dumps(waits_around_a_partition(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3])))
