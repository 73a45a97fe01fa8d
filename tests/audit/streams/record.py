"""One run: starts the system, lets the clients and the faults loose, heals everything, and writes down what is left."""

import json
import random
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from support.api import Api
from support.column_cache import HitWatcher

from .alerts import Alerts
from .changes import Changes
from .clients import AHEAD, LATENESS, PARTITIONS, REGIONS, SCHEMA, STREAM, Clients, Recorder, iso
from .faults import Faults
from .halts import Halts
from .queries import QUERIES
from .side_streams import SideStreams
from .sinks import Sinks
from .topic import TOPIC, TopicClients
from .world import World

#: What `--without` can leave out, besides faults.
SUBJECTS = ["dropped_streams", "changed_lookups", "bad_values", "backlogs", "late_records", "stopped_reason"]
SUBJECTS += ["sinks", "lookups_changed_at_once", "changes", "alerts", "halts"]
PATIENCE = 180  # for all that must happen once every fault has healed


def add_lookup(world: World, name: str, rows: list[tuple]) -> None:
    """Writes the table's one file, over the old one if there is one, and adds it."""
    path = world.folder / f"{name}.parquet"
    pq.write_table(pa.table(list(zip(*rows, strict=True)), ["k", "region", "factor"]), path)
    if world.s3:
        world.s3.write(path.name, path.read_bytes())
        path = f"{world.s3.url}/{path.name}"
    world.run("table", "add", name, path)


def record(binary: Path, out: Path, given) -> None:
    note, setup, seed, seconds = Recorder(out / "record.jsonl"), given.setup, given.seed, given.seconds
    note("run", setup=setup, seed=seed, lateness=LATENESS, ahead=AHEAD, regions=REGIONS, without=given.without)
    with World(binary, out / "world", given, note) as world:
        world.start()
        apis = [Api(f"http://{node.address}", world.token, silence_s=2) for node in world.nodes]
        cache_hits = HitWatcher(apis) if given.cached else None
        clients, jobs, relay = (TopicClients if setup == "topic" else Clients)(world, note, seed), [], []
        if setup == "topic":
            clients.create_topic()
        log = ["--topic", TOPIC] if setup == "topic" else ["--partitions", PARTITIONS]
        world.run("stream", "create", STREAM, "--schema", SCHEMA, "--time", "ts", *log,
                  "--lateness", f"{LATENESS}s", "--ahead", f"{AHEAD}s")  # fmt: skip
        for name in ("regions", "rates", "tariffs"):
            add_lookup(world, name, REGIONS)

        def start(name: str, query: str, since=None) -> None:
            if job := clients.submit(name, query, QUERIES[query].request(), since):
                jobs.append(job)
                clients.spawn(f"{name} by name", clients.follow, name)
                clients.spawn(f"{name} by id", clients.follow, job)

        def newcomers(rng, _name) -> None:
            """Queries that start in the midst of the faults."""
            for name, since in (
                ("from_now", None),
                ("from_start", "start"),
                ("from_time", iso(int(began * 1000) + 20_500)),
            ):
                time.sleep(seconds / 4)
                start(name, rng.choice(["keys", "top", "joined", "batches"]), since)

        def reuse_a_name(rng, _name) -> None:
            while clients.sending:
                relay.append(clients.submit("relay", "keys", QUERIES["keys"].request()))
                if len(relay) == 1:
                    clients.spawn("relay by name", clients.follow, "relay", relay)
                time.sleep(rng.uniform(10, 30))
                clients.cancel(relay[-1])

        for name in QUERIES:
            if name not in given.without:
                start(name, name)
        side_streams = SideStreams(clients, seconds, given.without)
        # A query must go on with the rows that it had at its submit, whether or not it has published a window yet.
        changed = [(k, region, factor + 10) for k, region, factor in REGIONS[5:]]
        add_lookup(world, "tariffs", changed)
        alerts = None if "alerts" in given.without else Alerts(clients, side_streams)
        sinks = None if "sinks" in given.without else Sinks(clients, has_alert=bool(alerts))
        changes = None if "changes" in given.without else Changes(clients, side_streams)
        side_clients = side_streams.start() + (changes.start() if changes else []) + (alerts.start() if alerts else [])
        halts = None if "halts" in given.without else Halts(clients, side_streams)
        side_clients += halts.start() if halts else []
        began = time.time()
        clients.send(
            random.Random(seed), clients.batch(random.Random(seed), True, [began])
        )  # This starts the watermark.
        senders = [clients.steady] * 3 + [
            clients.impatient,
            clients.bursty,
            clients.messy,
            clients.backlogged,
            clients.repeater,
        ]
        works = [*senders, clients.analyst, clients.analyst, newcomers, reuse_a_name]
        busy = [clients.spawn(f"{work.__name__} {number}", work) for number, work in enumerate(works)]
        clients.spawn("operator", clients.operator)
        clients.spawn("browser", clients.browse, jobs)

        time.sleep(8)
        add_lookup(world, "rates", changed)
        faults = Faults(world, clients, random.Random(seed), jobs)
        kinds = [kind for kind in given.faults or faults.kinds() if kind not in given.without]
        faults.run(began + seconds, kinds, given.fault_seconds)
        note("healed", ready=world.wait_ready(PATIENCE))
        clients.give_up = time.time() + PATIENCE
        time.sleep(15)
        clients.sending = False
        [thread.join() for thread in busy + side_clients]
        settle(clients, note)
        dump(clients, out, "before")

        for node in world.nodes:
            node.kill()
        for node in world.nodes:
            world.restart(node, "empty")
        note("healed", ready=world.wait_ready(PATIENCE))
        clients.give_up = time.time() + PATIENCE
        start("afterwards", "batches", "start")
        wait_for_windows(clients, note, jobs)
        for job in jobs:
            status, text = clients.ask("GET", f"/v1/jobs/{job}")
            note("job", job=job, status=status, reply=json.loads(text) if status > 0 else None)
            clients.cancel(job)
        clients.give_up = time.time() + PATIENCE
        for job in filter(None, jobs + relay):
            clients.read_to_end(job)
            if (found := clients.rows(f'SELECT * EXCLUDE (window_start, window_end) FROM "windows_{job}"')) is not None:
                note("window_table", job=job, rows=found.to_pylist())
        if alerts:
            alerts.finish()
        if sinks:
            sinks.finish()
        dump(clients, out, "after")
        side_streams.finish()
        if changes:
            changes.finish()
        if halts:
            halts.finish()
        if setup == "topic":
            clients.note_topic()
        clients.reading = False
        time.sleep(1)
        for node in world.nodes:
            lines = node.log.read_text(errors="replace").splitlines()
            note(
                "log",
                node=node.name,
                lines=len(lines),
                panics=[it[:2000] for it in lines if "panicked" in it or "overflowed its stack" in it],
            )
        if cache_hits:
            note("cache", hits=cache_hits.most)
        note("finished")


def settle(clients: Clients, note) -> None:
    """Waits until the table has caught up with the log, and the watermark is past all that may be on time."""
    past, found = iso(int(time.time() + 8 + 6) * 1000), {}
    while time.time() < clients.give_up:
        status, text = clients.ask("GET", f"/v1/streams/{STREAM}")
        found = json.loads(text) if status == 200 else {}
        if (found.get("watermark") or "") > past and not any(
            it["untabled_records"] or it["lag_messages"] for it in found["partitions"]
        ):
            return note("settled", settled=True, reply=found)
        time.sleep(0.5)
    note("settled", settled=False, reply=found)


def wait_for_windows(clients: Clients, note, jobs: list[str]) -> None:
    """Sends a last record that passes every filter, and waits until each query has published its windows."""
    clients.send(random, clients.batch(random, True, [time.time()], last=True))  # This one waits for the sequencers.
    clients.send(random, clients.batch(random, True, [end := time.time() + 2], last=True))
    settle(clients, note)
    while time.time() < clients.give_up and any(
        clients.seen.get(job, (0, ""))[1][:19] < iso(int(end) * 1000)[:19] for job in set(jobs) - clients.ended
    ):
        time.sleep(0.5)
    time.sleep(5)


def dump(clients: Clients, out: Path, when: str) -> None:
    for table in (STREAM, f"{STREAM}_rejected"):
        began = time.time()
        if (found := clients.rows(f"SELECT * FROM {table}")) is not None:
            pq.write_table(found, out / f"{table}.{when}.parquet")
            clients.note("dump", table=table, when=when, began=began)
