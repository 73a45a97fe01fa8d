"""Keeps one node on each machine of a Ray cluster. It travels inside the `firstlight` binary, which runs it.

Invariant: no node is a descendant of any Ray process. A raylet that has lost its head for a minute exits, and ends its
workers and their children. So a node runs in a session of its own, under a shell loop that restarts it, and Ray's part
is only to say which machines there are, to reserve their resources, and to carry files to them.

Secrets go only into the arguments of an actor's methods, which travel from worker to worker. A constructor's arguments
and a runtime environment would be kept at the head, and the dashboard shows the latter.

It reads one line of JSON, `LauncherRequest` in `ray/launcher.rs`, and writes a `RayStatus` on each line.
"""

import contextlib
import fcntl
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

try:
    import ray
    from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy
except ImportError:
    sys.exit(f"{sys.executable} has no Ray. Run `pip install ray`, or name another Python in FIRSTLIGHT_PYTHON")

CONNECT_TIMEOUT_S = 30
STOP_TIMEOUT_S = 10
CHECK_TIMEOUT_S = 30
PERIOD_S = 1
MANIFEST = "cluster.json"

# The rest is for the page cache and for Ray's own workers.
MEMORY_SHARE = 0.9

# Ray's reasons for the end of a machine, other than that it fell silent: `ray stop`, and the autoscaler's two.
DELIBERATE_REMOVALS = {1, 3, 4}

# $0 is the file for the node's pid. A node that exits with 0 has drained, or was told to stop.
SUPERVISOR = """until sh -c 'echo $$ >"$0"; exec "$@"' "$0" "$@"; do sleep 1; done"""


class NodeAgent:
    """An actor on one machine. It reserves the node's resources, and uses the same folder path as `cluster up`."""

    def __init__(self, folder: str, address: str):
        self.folder, self.address, self.name = Path(folder), address, None

    def ensure_node(self, request: dict, budget: list[str], binary_ref: list) -> dict:
        """Starts the node unless it runs, and describes it. Ray fetches a reference in a list only on `ray.get`."""
        self.take_name()
        self.copy_secrets(request)
        host = self.address if request["is_networked"] else "127.0.0.1"
        host = f"[{host}]" if ":" in host else host
        if life := self.lock(self.run_file("life")):
            with life:
                self.start(request, budget, self.install(request, binary_ref), host, life)
        elif self.tried_options() != request["options"]:
            self.check(request, budget, self.install(request, binary_ref), host)
        with self.log.open("rb") as log:
            log.seek(max(0, self.log.stat().st_size - 1000))
            log_tail = log.read().decode(errors="replace")
        url = f"{'https' if request['tls'] else 'http'}://{host}:{self.run_file('port').read_text()}"
        member = {"id": self.name, "pid": self.pid() or 0, "dir": str(self.folder / "nodes" / self.name), "url": url}
        member["postgres"] = f"postgresql://admin@{self.choose_address('postgres-port', request, host)}/firstlight"
        return {"member": member, "log_tail": log_tail}

    def stop(self) -> str:
        """Ends the node and its supervisor, and returns the node's name."""
        self.take_name()
        for how in (signal.SIGINT, signal.SIGKILL):
            if self.is_running():
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(int(self.run_file("group").read_text()), how)
            deadline = time.monotonic() + STOP_TIMEOUT_S / 2
            while self.is_running() and time.monotonic() < deadline:
                time.sleep(0.02)
        for shipped in [
            *self.folder.glob("bin/*"),
            *([] if self.is_launch_machine() else self.folder.glob("secrets/*")),
        ]:
            shipped.unlink(missing_ok=True)
        return self.name

    def take_name(self) -> None:
        """A node is named for its address, which outlives Ray's ids. Raylets that share an address are numbered."""
        if self.name:
            return
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self.folder.stat().st_uid != os.getuid():
            raise PermissionError(f"{self.folder} belongs to another user than Ray's; choose another --dir")
        for part in ("bin", "logs", "nodes", "run", "secrets"):
            (self.folder / part).mkdir(mode=0o700, exist_ok=True)
        with (self.folder / "run" / "names.lock").open("ab") as one_agent_at_a_time:
            fcntl.flock(one_agent_at_a_time, fcntl.LOCK_EX)
            for name in itertools.chain([self.address], (f"{self.address}-{number}" for number in itertools.count(2))):
                if claim := self.claim_name(name):
                    self.name, self.claim, self.log = name, claim, self.folder / "logs" / f"{name}.log"
                    return

    def claim_name(self, name: str):
        """Locks a name, unless another agent of this Ray has it. One left from an earlier Ray does not count."""
        post, session = self.folder / "run" / f"{name}.post", ray.get_runtime_context().get_session_name()
        if post.exists() and post.read_text() not in ("", session):
            post.unlink()
        if claim := self.lock(post):
            post.write_text(session)
        return claim

    def is_launch_machine(self) -> bool:
        return (self.folder / "secrets" / MANIFEST).exists() or (self.folder / MANIFEST).exists()

    def copy_secrets(self, request: dict) -> None:
        """Keeps this machine's secrets as the operator's are now. Those are the originals, and are never written."""
        folder, wanted = self.folder / "secrets", {name: bytes(text) for name, text in request["secrets"].items()}
        found = read_secrets(folder)
        if not self.is_launch_machine():
            wanted = request["folder_secrets"] | wanted
            for name in found.keys() - wanted.keys():
                (folder / name).unlink(missing_ok=True)
        for name, text in wanted.items() - found.items():
            write_atomically(folder / name, text, 0o600)

    def install(self, request: dict, binary_ref: list) -> Path:
        """Always rewrites the binary: after a power loss, a file may exist without its contents."""
        binary = self.folder / "bin" / f"firstlight-{request['build']}"
        write_atomically(binary, ray.get(binary_ref[0]), 0o700)
        return binary

    def check(self, request: dict, budget: list[str], binary: Path, host: str) -> None:
        """While a node runs, nothing else tries new options, and the next node here would find out too late."""
        command = [binary, "check-node", *self.arguments(request, budget, host)]
        try:
            done = subprocess.run(
                command, capture_output=True, text=True, cwd="/", env=environment(request), timeout=CHECK_TIMEOUT_S
            )
        except subprocess.TimeoutExpired:
            raise ValueError(f"with these options, its stores did not answer in {CHECK_TIMEOUT_S} s") from None
        if done.returncode:
            raise ValueError(done.stderr.strip().removeprefix("error: "))
        self.note_tried(request)

    def tried_options(self) -> list[str] | None:
        """The options that last started a node here, or passed the check."""
        with contextlib.suppress(OSError, ValueError):
            return json.loads(self.run_file("options").read_text())

    def note_tried(self, request: dict) -> None:
        write_atomically(self.run_file("options"), json.dumps(request["options"]).encode(), 0o600)

    def arguments(self, request: dict, budget: list[str], host: str) -> list:
        words = ["--name", self.name, "--dir", self.folder / "nodes" / self.name]
        words += ["--listen", self.choose_address("port", request, host), *budget]
        words += ["--postgres-listen", self.choose_address("postgres-port", request, host)]
        words += ["--exchange-listen", self.choose_address("exchange-port", request, host)]
        return words + request["options"]

    def start(self, request: dict, budget: list[str], binary: Path, host: str, life) -> None:
        """The lock on `life` passes to the node and its supervisor, and lasts until both are gone."""
        command = [binary, "node", *self.arguments(request, budget, host)]
        self.note_tried(request)
        self.run_file("node").unlink(missing_ok=True)
        # Ray makes its workers the first to be slowed or killed, and a node would inherit that.
        with contextlib.suppress(OSError):
            Path("/proc/self/oom_score_adj").write_text("0")
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, 0, 0)
        with self.log.open("ab") as log:
            # This process exits at once, and so leaves the supervisor with no parent of Ray's.
            detach = "import subprocess, sys; subprocess.Popen(sys.argv[1:])"
            supervised = ["sh", "-c", SUPERVISOR, self.run_file("node"), *command]
            parent = subprocess.Popen(
                [sys.executable, "-c", detach, *supervised],
                stdin=life,
                stdout=log,
                stderr=log,
                cwd="/",
                env=environment(request),
                start_new_session=True,
            )
        self.run_file("group").write_text(str(parent.pid))
        parent.wait()

    def choose_address(self, kind: str, request: dict, host: str) -> str:
        """A node keeps its port. The draw is seeded, so it likely gets the same one even if the file is lost."""
        file, ports = self.run_file(kind), range(request["ports"]["start"], request["ports"]["end"] + 1)
        if not (file.exists() and file.read_text().isdigit() and int(file.read_text()) in ports):
            taken = {other.read_text() for other in file.parent.glob("*port")}
            drawn = random.Random(f"{request['cluster']} {self.name} {kind}").sample(ports, len(ports))
            port = next((it for it in drawn if str(it) not in taken and can_listen(host.strip("[]"), it)), None)
            if port is None:
                raise ValueError(f"too few of the ports {ports[0]} to {ports[-1]} are free; give other --ports")
            file.write_text(str(port))
        return f"{host}:{file.read_text()}"

    def pid(self) -> int | None:
        with contextlib.suppress(OSError, ValueError):
            return int(self.run_file("node").read_text())

    def is_running(self) -> bool:
        return not self.lock(self.run_file("life"))

    def run_file(self, kind: str) -> Path:
        return self.folder / "run" / f"{self.name}.{kind}"

    @staticmethod
    def lock(path: Path):
        file = path.open("a+b")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return file.close()
        return file


def environment(request: dict) -> dict[str, str]:
    return {name: value for name, value in os.environ.items() if not name.startswith("RAY_")} | request["variables"]


def read_secrets(folder: Path) -> dict[str, bytes]:
    """The manifest holds the administrator's token, so it is left out. Nodes get only the token's digest."""
    secrets = {}
    for file in folder.glob("[!.]*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            secrets[file.name] = file.read_bytes()
    secrets.pop(MANIFEST, None)
    return secrets


def write_atomically(path: Path, contents: bytes, mode: int) -> None:
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=".", delete=False) as draft:
        draft.write(contents)
        os.fchmod(draft.fileno(), mode)
    os.replace(draft.name, path)


def can_listen(host: str, port: int) -> bool:
    try:
        socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    except OSError:
        return False
    return True


def machines() -> dict[str, dict]:
    """A head that offers no cores is not meant to work."""
    return {it["NodeID"]: it for it in ray.nodes() if it["Alive"] and it["Resources"].get("CPU", 0) >= 1}


def is_elsewhere(machine: dict) -> bool:
    return not can_listen(machine["NodeManagerAddress"], 0)


def get_agent(request: dict, machine: dict):
    """The actor on a machine, which is made if there is none; and the options that keep its node within its share."""
    threads = request["threads"] or int(machine["Resources"]["CPU"])
    memory = request["memory"] or int(machine["Resources"]["memory"] * MEMORY_SHARE)
    if threads > machine["Resources"]["CPU"] or memory > machine["Resources"]["memory"]:
        raise ValueError("Ray offers less there than --threads and --memory ask for")
    if not request["is_networked"] and is_elsewhere(machine):
        raise ValueError("this cluster was made for one machine. For more, give a new --dir, --etcd, --store and --tls")
    actor = ray.remote(NodeAgent).options(
        name=f"{request['cluster']}-{machine['NodeID']}",
        get_if_exists=True,
        lifetime="detached",
        max_restarts=-1,
        num_cpus=threads,
        memory=memory,
        scheduling_strategy=NodeAffinitySchedulingStrategy(machine["NodeID"], soft=False),
    )
    budget = [f"--threads={threads}", f"--memory={memory}"]
    return actor.remote(request["folder"], machine["NodeManagerAddress"]), budget


def monitor(request: dict, report) -> None:
    """No machine is waited for, so one that is frozen or full holds up no other."""
    binary_ref = [ray.put(Path(request["binary"]).read_bytes())]
    agents, calls, states = {}, {}, {}
    secrets = Path(request["folder"]) / "secrets"
    request["folder_secrets"] = read_secrets(secrets)
    while True:
        # Without its manifest the folder is lost or being restored, and the other machines keep what they have.
        if (secrets / MANIFEST).exists():
            request["folder_secrets"] = read_secrets(secrets)
        alive = machines()
        for key, machine in alive.items():
            address = machine["NodeManagerAddress"]
            states.setdefault(key, {"waiting": f"{address} has yet to free the cores and memory for a node"})
            try:
                if key in calls and ray.wait([calls[key]], timeout=0)[0]:
                    states[key] = {"placed": ray.get(calls.pop(key))}
                if key not in calls:
                    agent, budget = agents[key] = agents.get(key) or get_agent(request, machine)
                    calls[key] = agent.ensure_node.remote(request, budget, binary_ref)
            except (ValueError, ray.exceptions.RayError) as error:
                agents.pop(key, None)
                states[key] = {"refused": f"{address}: {getattr(error, 'cause', error)}"}
        removed = [it["NodeID"] for it in ray.nodes() if not it["Alive"] and it["DeathReason"] in DELIBERATE_REMOVALS]
        report({"machines": {key: states[key] for key in alive}, "removed": removed})
        time.sleep(PERIOD_S)


def stop(request: dict) -> list[str]:
    names = [name for name in ray.util.list_named_actors() if name.startswith(request["cluster"])]
    agents = [ray.get_actor(name) for name in names]
    calls, _ = ray.wait([agent.stop.remote() for agent in agents], num_returns=len(agents), timeout=STOP_TIMEOUT_S + 2)
    stopped = []
    for call in calls:
        with contextlib.suppress(ray.exceptions.RayError):
            stopped.append(ray.get(call))
    for agent in agents:
        ray.kill(agent)
    return stopped


def give_up(why: str | None) -> None:
    print(why or "", file=sys.stderr, flush=True)
    os._exit(1)


def main() -> None:
    request = json.loads(sys.stdin.readline())
    # Ray prints to standard output too.
    statuses = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    threading.Thread(target=lambda: give_up(os.read(0, 1).decode()), daemon=True).start()

    connect_timer = threading.Timer(CONNECT_TIMEOUT_S, give_up, [f"Ray does not answer at {request['address']}"])
    connect_timer.daemon = True
    connect_timer.start()
    ray.init(request["address"], namespace="firstlight", log_to_driver=False, logging_level="ERROR")
    connect_timer.cancel()

    def report(status: dict) -> None:
        print(json.dumps(status), file=statuses, flush=True)

    if request["task"] == "monitor":
        monitor(request, report)
    stopped = stop(request) if request["task"] == "stop" else []
    report({"spans_machines": any(map(is_elsewhere, machines().values())), "stopped": stopped})


main()
