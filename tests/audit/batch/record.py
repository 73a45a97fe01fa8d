"""Runs a cluster under load and faults, and writes what its clients saw into a folder."""

import os
import shutil
import threading
import time
import traceback
from argparse import Namespace
from contextlib import suppress
from itertools import islice
from pathlib import Path

from pyarrow import fs

from support.api import Api
from support.column_cache import HitWatcher
from support.processes import cpu_s

from . import upgrades
from .clients import GRACE_S, HABITS, Client, Session
from .faults import ANYWHERE, UPGRADING, WITH_NETWORK, Faults
from .lab import Lab, until
from .saved import Saver
from .statements import HOSTILE, STATEMENTS, Asker, add_small_tables, chosen
from .versions import Follower
from .workload import FOLDERS, make_data


def record(out: Path, given: Namespace) -> None:
    seed, embedded = given.seed, given.embedded
    for folder in ("work", "samples", "grown", "outputs"):
        (out / folder).mkdir(parents=True)
    make_data(out / "data", seed)
    lab = Lab(out / "work", out / "logs", given.nodes, embedded, given.memory, given.upgrade_from)
    session = Session(lab, out, given.without)
    try:
        session.note("run", options=vars(given), cores=len(os.sched_getaffinity(0)), epoch=time.time())
        admin, faults = Client(session, "admin", seed), Faults(session, seed)
        start(session, watch_memory, session, given.memory)
        cache_hits = HitWatcher([Api(node.url, lab.token, silence_s=2) for node in lab.nodes]) if given.cached else None
        add_tables(admin)
        add_small_tables(admin)
        start(session, keep_time, session)
        clients = start_changing_tables(session, seed, given.without)
        habits = upgrades.HABITS if given.upgrade_from else HABITS
        clients += [start(session, Client(session, f"{h}{i}", seed).run, h) for i, h in enumerate(habits)]
        for i, table in enumerate(["scans", "scans", "half", "remote"] if given.upgrade_from else []):
            clients.append(start(session, upgrades.Outliver(session, f"outliving{i}", seed).keep_asking, table))
        everyday, hostile = (chosen(statements, given.without) for statements in (STATEMENTS, HOSTILE))
        clients += [start(session, Asker(session, f"everyday{i}", seed).ask_everyday, everyday) for i in range(2)]
        clients.append(start(session, Asker(session, "hostile", seed).ask_hostile, hostile))
        start(session, back_up_folders, session)
        kinds = given.faults or (UPGRADING if given.upgrade_from else ANYWHERE + ([] if embedded else WITH_NETWORK))
        faults.run(given.seconds, [kind for kind in kinds if not {kind, "all"} & set(given.without)])
        session.deadline = session.now() + GRACE_S
        session.closing.set()
        for client in clients:
            client.join(max(0, session.deadline + 5 - session.now()))
        for ask in list(session.running.values()):
            if "process" in ask:
                ask["process"].kill()
        settle(admin, faults)
        if "saved" not in given.without:
            Saver(session, "last reader", seed).read_all()
        if cache_hits:
            session.note("cache", hits=cache_hits.most)
        session.note("end")
    finally:
        session.file.flush()
        lab.stop()
        shutil.rmtree(out / "work", ignore_errors=True)


def start(session: Session, function, *arguments) -> threading.Thread:
    def run() -> None:
        try:
            function(*arguments)
        except Exception:
            session.note("recorder failed", trace=traceback.format_exc())

    (thread := threading.Thread(target=run, daemon=True)).start()
    return thread


def start_changing_tables(session: Session, seed: int, without: list[str]) -> list[threading.Thread]:
    subjects = {
        "saved": (Saver, ["keep_replacing", "keep_renaming", "keep_committing", "keep_reading"]),
        "versions": (Follower, ["keep_changing", "keep_asking"]),
    }
    threads = []
    for subject, (client, works) in subjects.items():
        if subject not in without:
            client(session, subject, seed).prepare()
            threads += [start(session, getattr(client(session, work, seed), work)) for work in works]
    return threads


def add_tables(admin: Client) -> None:
    if admin.lab.s3:
        fs.copy_files(str(admin.s.out / "data" / "half"), "data/remote", destination_filesystem=admin.lab.s3)
    admin.growing()
    for name in FOLDERS.keys() - {"grow"}:
        assert admin.add_table(name, **({"sample": "off"} if name in ("halfraw", "mixed") else {})) == 200


def keep_time(session: Session) -> None:
    """Notes when the recorder itself was held up, so that a wait is not blamed on the cluster."""
    while True:
        before = session.now()
        time.sleep(0.2)
        if (lag := session.now() - before - 0.2) > 0.3:
            session.note("lag", seconds=lag, load=os.getloadavg()[0])


def watch_memory(session: Session, memory: str) -> None:
    """Notes each process's peak, and kills a node at twice its budget, so that no statement can harm the machine."""
    budget, peaks = int(memory[:-3]) << {"MiB": 20, "GiB": 30}[memory[-3:]], {}
    while True:
        time.sleep(0.03)
        for node in session.lab.nodes:
            process = node.process
            with suppress(OSError):
                resident = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
                if resident > peaks.get(process.pid, 0) + budget / 50:
                    peaks[process.pid] = resident
                    session.note("memory", node=node.name, pid=process.pid, share=resident / budget)
                if resident > 2 * budget:
                    process.kill()


def back_up_folders(session: Session) -> None:
    while not session.closing.wait(7 if session.now() < 20 else 90):
        for node in session.lab.nodes:
            if not node.dir.with_suffix(".old").exists():
                node.copy_folder(node.dir.with_suffix(".old"))


def settle(admin: Client, faults: Faults) -> None:
    """Waits for every job to end. Then restarts all nodes with empty folders, and reads every ending again."""
    session, lab, nodes = admin.s, admin.lab, admin.nodes()
    session.deadline = session.now() + 600

    def is_idle() -> bool:
        time.sleep(2)
        jobs = session.call("jobs", None, nodes, "GET", "/v1/jobs")[1]
        return all(job["state"] in ("finished", "stopped", "failed") for job in jobs)

    until(is_idle, 90)
    session.call("tables", None, nodes, "GET", "/v1/tables")
    faults.restart_the_dead()
    before = [cpu_s(node.process.pid) for node in lab.nodes]
    time.sleep(6)
    for node, used in zip(lab.nodes, before, strict=True):
        session.note("at rest", node=node.name, cores=(cpu_s(node.process.pid) - used) / 6)
    spills = {n.name: [p for p in lab.files(str(n.dir)) if not p.startswith("cache/")] for n in lab.nodes}
    session.note(
        "idle", folders=spills, store=list(lab.files(lab.store_url)), outputs=list(lab.files(str(lab.outputs)))
    )
    faults.restart_the_dead()
    list(faults.kill(lab.nodes, ["empty"]))
    until(faults.restart_the_dead, 60)
    session.note("restarted")
    listed = {job["job"]: job["state"] for job in session.call("jobs again", None, nodes, "GET", "/v1/jobs")[1]}
    for job, ask in list(session.jobs.items()):
        if listed.get(job, "finished") not in ("finished", "stopped", "failed"):
            continue
        session.follow(ask, "last", islice(nodes, 5))
        if url := ask["body"].get("output"):
            session.look_at_output(ask, "last")
            system, path = lab.open(url)
            if lab.files(url):
                (copy := session.out / "outputs" / str(ask["op"])).mkdir()
                fs.copy_files(path, str(copy), source_filesystem=system)
        else:
            arrow = {"Accept": "application/vnd.apache.arrow.stream"}
            session.call("result", ask["op"], islice(nodes, 5), "GET", f"/v1/jobs/{job}/result", headers=arrow)
