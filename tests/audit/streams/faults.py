"""The faults. Each is a generator that strikes, yields its victims while it lasts, and then heals."""

import json
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import suppress

from support.binary import another_build

from .world import wrong_clock

ANYWHERE = ["kill_node", "kill_node", "pause_node", "pause_node", "stutter_node", "drain_node", "kill_most", "kill_all"]
ANYWHERE += ["pause_all", "cut_from_peers", "cut_one_way", "cut_node", "silence", "fill_log_disk"]
ANYWHERE += ["lone_fast_clock", "lone_slow_clock", "change_builds"]
WITH_SERVICES = ["cut_from_etcd", "cut_from_kafka", "cut_from_store", "kill_etcd_member", "pause_etcd_member"]
WITH_SERVICES += ["kill_etcd", "pause_etcd", "kill_broker", "pause_broker", "cut_broker", "kill_kafka", "kill_store"]
WITH_SERVICES += ["pause_store", "kill_everything"]
EMBEDDED = ["fill_disk", "missing_mount"]
KINDS = ANYWHERE + WITH_SERVICES + EMBEDDED


class Faults:
    def __init__(self, world, clients, rng, jobs: list[str]):
        self.world, self.clients, self.rng, self.jobs = world, clients, rng, jobs

    def kinds(self) -> list[str]:
        return ANYWHERE + (EMBEDDED if self.world.setup == "embedded" else WITH_SERVICES)

    def victim(self):
        """A sequencer, the coordinator of a continuous job, or any node."""
        path = self.rng.choice(["/v1/streams/scans", f"/v1/jobs/{self.rng.choice(self.jobs)}"])
        fallback, pick = self.rng.choice(self.world.nodes), self.rng.random()
        status, text = self.clients.once(fallback, "GET", path, patience=1)
        found = json.loads(text) if status == 200 else {}
        names = [it.get("sequencer") for it in found.get("partitions", [])] or [found.get("coordinator")]
        return next((node for node in self.world.nodes if node.name == names[int(pick * len(names))]), fallback)

    def killed(self, victims):
        for it in victims:
            it.send_signal(signal.SIGSTOP)
        for it in victims:
            it.kill()
        yield victims
        for it in victims:
            self.world.restart(it, self.rng.choice(["intact", "old", "empty"])) if it.folder else it.start()

    def paused(self, victims):
        [it.send_signal(signal.SIGSTOP) for it in victims]
        yield victims
        [it.send_signal(signal.SIGCONT) for it in victims]

    def cut(self, victim, others, both_ways=True):
        others = [it for it in others if it is not victim]
        self.world.firewall([(victim, it) for it in others] + [(it, victim) for it in others if both_ways and it.group])
        yield [victim]
        self.world.firewall([])

    def stutter_node(self):
        """Wakes for a moment each time that its lease has just gone, or is about to."""
        node = self.victim()
        for _ in range(4):
            node.send_signal(signal.SIGSTOP)
            time.sleep(self.rng.uniform(2, 4.5))
            node.send_signal(signal.SIGCONT)
            time.sleep(self.rng.uniform(0.02, 0.6))
        yield [node]

    def drain_node(self):
        node = self.victim()
        self.clients.note("drain", node=node.name, in_time=node.kill(signal.SIGTERM, patience=80))
        yield [node]
        node.start()

    def change_builds(self):
        """A rolling upgrade, or the way back. Some nodes crash instead of draining, and it pauses halfway."""
        world, nodes = self.world, self.rng.sample(self.world.nodes, len(self.world.nodes))
        if len(world.builds) == 1:
            build = json.loads(self.clients.ask("GET", "/v1/nodes")[1])[0]["build"]
            world.builds.append(another_build(build, world.folder).path)
        old, new = world.builds
        world.builds.reverse()
        began = time.time()
        for place, node in enumerate(nodes):
            if place == len(nodes) // 2:
                yield []
            node.kill(self.rng.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]), patience=80)
            node.command[node.command.index(old)] = new
            node.start()
            world.wait_ready(20)
        self.clients.note("rolled", began=began)

    def fill_disk(self):
        """The embedded log, metadata and store have room for only a few more writes."""
        shared = self.world.folder / "shared"
        while subprocess.run(
            ["mount", "-o", f"remount,size={shutil.disk_usage(shared).used + 65536}", shared], capture_output=True
        ).returncode:
            pass
        yield []
        subprocess.run(["mount", "-o", "remount,size=2g", shared], check=True)

    def fill_log_disk(self):
        """No node can write a line of its own log, during another fault that gives them all something to say."""
        for node in self.world.nodes:
            with node.log.open("ab") as log:  # The rest of a file's last page could still be written.
                log.write(b"\n" * (-log.tell() % 4096))
        filler = self.world.logs / "filler"
        with suppress(OSError):
            filler.write_bytes(bytes(shutil.disk_usage(self.world.logs).total))
        cause = self.fill_disk() if self.world.setup == "embedded" else self.paused(self.world.store)
        victims = next(cause)
        time.sleep(8)
        yield victims
        filler.unlink()
        next(cause, None)

    def miscast(self, node, wrapper: list, environment: dict):
        """Runs a dead node in a wrong setting, unsupervised, since it may rightly refuse to start there."""
        with node.log.open("ab") as log:
            pipes = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            return subprocess.Popen(wrapper + node.command, env=node.environment | environment, **pipes)

    def lone_wrong_clock(self, ahead_s: int):
        """After a power cut, the first node up has a wrong clock, and is alone for a while."""
        everyone = self.killed(self.world.nodes)
        victims = next(everyone)
        process = self.miscast(self.rng.choice(victims), [], wrong_clock(ahead_s))
        time.sleep(12)
        yield victims
        process.kill()
        process.wait()
        next(everyone, None)

    def missing_mount(self):
        """A node comes back before the shared store is mounted, so that its path leads to an empty local folder."""
        node, local = self.victim(), tempfile.mkdtemp(dir=self.world.folder)
        node.kill()
        mount = f'mount --bind "{local}" "{self.world.folder}/shared/store" && exec "$@"'
        process = self.miscast(node, ["unshare", "--mount", "sh", "-c", mount, "-"], {})
        time.sleep(12)
        yield [node]
        self.clients.note("unmounted", node=node.name, code=process.poll())
        process.kill()
        process.wait()
        node.start()

    def silence(self):
        self.clients.quiet_until = time.time() + 12
        yield []

    def strike(self, kind: str):
        world, one = self.world, lambda group: [self.rng.choice(group)]
        return {
            "kill_node": lambda: self.killed([self.victim()]),
            "kill_most": lambda: self.killed(self.rng.sample(world.nodes, len(world.nodes) - 1)),
            "lone_fast_clock": lambda: self.lone_wrong_clock(3600),
            "lone_slow_clock": lambda: self.lone_wrong_clock(-3600),
            "kill_all": lambda: self.killed(world.nodes),
            "pause_node": lambda: self.paused([self.victim()]),
            "pause_all": lambda: self.paused(world.nodes),
            "cut_node": lambda: self.cut(self.victim(), world.nodes + world.etcd + world.brokers + world.store),
            "cut_from_peers": lambda: self.cut(self.victim(), world.nodes),
            "cut_one_way": lambda: self.cut(self.victim(), world.nodes, both_ways=False),
            "cut_from_etcd": lambda: self.cut(self.victim(), world.etcd),
            "cut_from_kafka": lambda: self.cut(self.victim(), world.brokers),
            "cut_from_store": lambda: self.cut(self.victim(), world.store),
            "kill_etcd_member": lambda: self.killed(one(world.etcd)),
            "pause_etcd_member": lambda: self.paused(one(world.etcd)),
            "kill_etcd": lambda: self.killed(world.etcd),
            "pause_etcd": lambda: self.paused(world.etcd),
            "kill_broker": lambda: self.killed(one(world.brokers)),
            "pause_broker": lambda: self.paused(one(world.brokers)),
            "cut_broker": lambda: self.cut(self.rng.choice(world.brokers), world.brokers),
            "kill_kafka": lambda: self.killed(world.brokers),
            "kill_store": lambda: self.killed(world.store),
            "pause_store": lambda: self.paused(world.store),
            "kill_everything": lambda: self.killed(world.etcd + world.brokers + world.store + world.nodes),
        }.get(kind, lambda: getattr(self, kind)())()

    def run(self, until: float, kinds: list[str], seconds: float | None) -> None:
        """Every kind in turn, in an order drawn from the seed. A third get a crash or a pause in their midst."""
        rng, queue = self.rng, []
        while time.time() < until:
            queue = queue or rng.sample(kinds, len(kinds))
            kind, began = queue.pop(), time.time()
            length = seconds or rng.choice(
                [rng.uniform(0.5, 3), rng.uniform(4, 12), rng.uniform(4, 12), rng.uniform(4, 12), 30]
            )
            extra = rng.choice([self.killed, self.paused, None, None, None, None])
            fault = self.strike(kind)
            victims, struck = next(fault), time.time()
            time.sleep(length / 2)
            others = [node for node in self.world.nodes if node not in victims]
            inner = extra([rng.choice(others)]) if extra and others else iter([[]])
            also = next(inner)
            time.sleep(length / 2)
            lasted = time.time()
            next(inner, None), next(fault, None)
            names = {"victims": [it.name for it in victims], "also": [it.name for it in also]}
            self.clients.note("fault", fault=kind, began=began, struck=struck, lasted=lasted, **names)
            print(f"{time.strftime('%T')} {kind} for {length:.0f} s: {names}", flush=True)
            time.sleep(rng.choice([0.5, 4, 8, 14]))
