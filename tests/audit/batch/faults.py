"""The faults, one at a time. Each is a generator that strikes, yields the names of the nodes that it hit, and heals."""

import os
import random
import shutil
import subprocess
import threading
import time
from contextlib import suppress
from signal import SIGCONT, SIGSTOP, SIGTERM

from .clients import Session
from .lab import BINARY, ETCD, STORE, Node, until

ANYWHERE = ["kill_intact", "kill_old", "kill_empty", "kill_two", "kill_all", "kill_in_recovery", "pause", "drain"]
ANYWHERE += ["slow_node", "storm", "delete_samples", "corrupt_samples", "delete_sample_indexes"]
WITH_NETWORK = ["isolate", "cut_from_peers", "cut_from_etcd", "cut_from_store", "deaf", "cut_pair"]
WITH_NETWORK += ["kill_etcd_leader", "pause_etcd_leader", "kill_etcd_quorum", "pause_etcd_quorum"]
WITH_NETWORK += ["minority", "minority_with_etcd", "store_slow", "store_away"]
UPGRADING = ["change_builds", "change_builds", "change_builds", "kill_two", "pause"]


def hold_still(process: subprocess.Popen) -> None:
    """Repeated, this lets a process run for a twentieth of the time."""
    process.send_signal(SIGSTOP)
    time.sleep(0.95)
    process.send_signal(SIGCONT)


class Faults:
    def __init__(self, session: Session, seed: int):
        self.s, self.lab, self.random = session, session.lab, random.Random(f"{seed} faults")

    def run(self, seconds: float, kinds: list[str]) -> None:
        end, waiting = self.s.now() + seconds, []
        time.sleep(8)
        while kinds and self.s.now() < end - 15:
            waiting = waiting or self.random.sample(kinds, len(kinds))
            kind, began = waiting.pop(), self.s.now()
            steps = getattr(self, kind)()
            hit = next(steps)
            self.s.note("fault", fault=kind, began=began, nodes=[n.name for n in hit], load=os.getloadavg()[0])
            # Some last longer than the 10 s between refreshes, so that waiting for the healing shows.
            time.sleep(self.random.choice([5, 13, 13]) if "minority" not in kind else 18)
            next(steps, None)
            self.lab.mend_network()
            self.s.note("healed", fault=kind)
            until(self.restart_the_dead, 60)
            self.s.note("recovered", fault=kind, unready=[n.name for n in self.lab.nodes if not n.is_ready()])
            time.sleep(self.random.uniform(3, 6))
        time.sleep(max(0, end - self.s.now()))

    def restart_the_dead(self) -> bool:
        """Notes and restarts the nodes that died by themselves. True if all are ready."""
        for node in self.lab.nodes:
            if node.process.poll() is not None:
                last = node.log.read_text(errors="replace")[-600:]
                self.s.note("died", node=node.name, code=node.process.returncode, log=last)
                node.start()
                time.sleep(1)
        return all(node.is_ready() for node in self.lab.nodes)

    def victims(self, count: int = 1) -> list[Node]:
        """Mostly the first coordinator of a long job, then the nodes that its client would turn to."""
        order = self.random.sample(self.lab.nodes, len(self.lab.nodes))
        long = [ask for ask in list(self.s.running.values()) if "coordinator" in ask and ask["table"] == "scans"]
        if long and self.random.random() < 0.8:
            ask = self.random.choice(long)
            order = sorted(ask.get("order", order), key=lambda node: node.name != ask["coordinator"])
        return order[:count]

    def others(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.lab.nodes if node not in nodes]

    def kill(self, nodes: list[Node], folders: list[str], pause: float = 0):
        for node in nodes:
            node.kill()
            time.sleep(pause)
        yield nodes
        for node in nodes:
            folder, backup = self.random.choice(folders), node.dir.with_suffix(".old")
            if folder != "intact":
                shutil.rmtree(node.dir, ignore_errors=True)
            if folder == "old" and backup.exists():
                shutil.copytree(backup, node.dir)
            node.start()

    def kill_intact(self):
        return self.kill(self.victims(), ["intact"])

    def kill_old(self):
        return self.kill(self.victims(), ["old"])

    def kill_empty(self):
        return self.kill(self.victims(), ["empty"])

    def kill_two(self):
        return self.kill(self.victims(2), ["intact", "old", "empty"])

    def kill_in_recovery(self):
        return self.kill(self.victims(2), ["intact", "old", "empty"], self.random.uniform(0.1, 2))

    def kill_all(self):
        return self.kill(self.lab.nodes, ["intact", "old", "empty"])

    def pause(self, processes=None):
        nodes = [] if processes else self.victims()
        for process in processes or nodes:
            process.signal(SIGSTOP)
        yield nodes
        for process in processes or nodes:
            process.signal(SIGCONT)

    def drain(self):
        (node,) = self.victims()
        node.signal(SIGTERM)
        yield [node]
        try:
            node.process.wait(75)
        except subprocess.TimeoutExpired:
            self.s.note("undrained", node=node.name)
            node.kill()
        node.start()

    def change_builds(self):
        """A rolling upgrade, or the way back. It pauses halfway, and gives no node long to drain."""
        old, new = map(str, self.lab.builds)
        self.lab.builds.reverse()
        self.s.note("roll", is_to_ours=new == str(BINARY))
        for place, node in enumerate(self.random.sample(self.lab.nodes, len(self.lab.nodes))):
            if place == len(self.lab.nodes) // 2:
                yield self.lab.nodes
            node.signal(SIGTERM)
            with suppress(subprocess.TimeoutExpired):
                node.process.wait(self.random.choice([0, 3]))
            node.kill()
            node.command[node.command.index(old)] = new
            node.start()
            until(node.is_ready, 20)

    def cut(self, side: list[Node], others: list[Node], *hosts: str):
        self.lab.partition(side, others, hosts)
        yield side

    def isolate(self):
        return self.cut(side := self.victims(), self.others(side), ETCD, STORE)

    def minority(self):
        """Clients still reach every node, but the first that they try are all on the smaller side."""
        return self.cut(side := self.victims((len(self.lab.nodes) - 1) // 2), self.others(side), ETCD, STORE)

    def minority_with_etcd(self):
        return self.cut(side := self.victims((len(self.lab.nodes) - 1) // 2), self.others(side))

    def cut_from_peers(self):
        return self.cut(side := self.victims(), self.others(side))

    def cut_from_etcd(self):
        return self.cut(self.victims(), [], ETCD)

    def cut_from_store(self):
        return self.cut(self.victims(), [], STORE)

    def cut_pair(self):
        pair = self.victims(2)
        self.lab.partition(pair[:1], pair[1:])
        yield pair

    def deafen(self, node: Node, hosts: list[str]):
        node.deafen(hosts)
        yield [node]
        node.deafen([])

    def deaf(self):
        (node,) = self.victims()
        return self.deafen(node, [other.host for other in self.others([node])])

    def kill_etcd(self, count: int):
        leader = self.lab.etcd_leader()
        members = sorted(self.lab.etcd, key=lambda member: member is not leader)[:count]
        for member in members:
            member.kill()
        yield []
        for member in members:
            member.start()
        until(self.lab.etcd_is_healthy, 60)

    def kill_etcd_leader(self):
        return self.kill_etcd(1)

    def kill_etcd_quorum(self):
        return self.kill_etcd(self.random.choice([2, 3]))

    def pause_etcd_leader(self):
        return self.pause([self.lab.etcd_leader()])

    def pause_etcd_quorum(self):
        yield from self.pause(self.random.sample(self.lab.etcd, 2))
        until(self.lab.etcd_is_healthy, 60)

    def store_away(self):
        self.lab.partition(self.lab.nodes, [], (STORE,))
        yield []

    def repeat(self, step, nodes: list[Node]):
        """Does `step` again and again, until the fault is to heal."""
        healed = threading.Event()

        def run() -> None:
            while not healed.wait(0.05):
                step()

        (thread := threading.Thread(target=run)).start()
        yield nodes
        healed.set()
        thread.join()

    def store_slow(self):
        return self.repeat(lambda: hold_still(self.lab.store), [])

    def slow_node(self):
        (node,) = self.victims()
        return self.repeat(lambda: hold_still(node.process), [node])

    def storm(self):
        """Short faults on top of each other, so that most strike in the middle of a recovery."""
        lasting = []

        def step() -> None:
            node, *others = self.random.sample(self.lab.nodes, len(self.lab.nodes))
            kinds = [self.kill([node], ["intact", "old", "empty"]), self.pause([node])]
            if self.lab.etcd:
                hosts = self.random.sample([ETCD, STORE, *(other.host for other in others)], self.random.randint(1, 4))
                kinds += [self.deafen(node, hosts), self.pause([self.random.choice(self.lab.etcd)])]
            if all(hit is not node for hit, _ in lasting):
                lasting.append((node, steps := self.random.choice(kinds)))
                next(steps)
            time.sleep(self.random.uniform(0.05, 1))
            if len(lasting) > 3 or (lasting and self.random.random() < 0.4):
                next(lasting.pop(self.random.randrange(len(lasting)))[1], None)

        yield from self.repeat(step, self.lab.nodes)
        for _, steps in lasting:
            next(steps, None)

    def damage(self, folder: str, is_target, corrupts: bool = False):
        for url in (f"{self.lab.store_url}/{path}" for path in self.lab.files(self.lab.store_url) if folder in path):
            system, path = self.lab.open(url)
            with suppress(OSError):
                with system.open_input_file(path) as file:
                    content = bytearray(file.read())
                if not is_target(url, content) or self.random.random() < 0.4:
                    continue
                for _ in range(20):
                    content[self.random.randrange(len(content))] ^= 4
                if corrupts:
                    with system.open_output_stream(path, compression=None) as file:
                        file.write(content)
                else:
                    system.delete_file(path)
        # Nodes keep what they have read, so one that restarts with nothing is the first to meet the damage.
        yield from self.kill_empty()

    def delete_samples(self, corrupts: bool = False):
        """Spares the files that no receipt has named yet, since the record has no copy of those."""
        return self.damage("/samples/", lambda url, _: url in self.s.saved or url.endswith("/list"), corrupts)

    def corrupt_samples(self):
        return self.delete_samples(corrupts=True)

    def delete_sample_indexes(self):
        """Tables' own indexes lie in the same folder, and are told apart by their first bytes."""
        return self.damage(
            "/indexes/", lambda _, content: b".parquet" in content[:99] and b"FLTABLE" not in content[:99]
        )
