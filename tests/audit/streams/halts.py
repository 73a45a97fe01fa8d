"""A stream whose log keeps losing records in the midst of the faults, and an operator who resumes it each time."""

import itertools
import json
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from random import Random
from threading import Thread

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import OffsetSpec

from support.cluster import cluster_folder_in

from .clients import Clients, iso
from .side_streams import SideStreams

HALTING = "halting"
PATH = f"/v1/streams/{HALTING}"
DEFINITION = ("--schema", "ts TIMESTAMP, id BIGINT", "--time", "ts", "--lateness", "2s", "--idle", "1s")


class Halts:
    def __init__(self, clients: Clients, side_streams: SideStreams):
        self.clients, self.side_streams, self.note = clients, side_streams, clients.note
        self.world, self.kafka, self.ids = clients.world, clients.world.kafka, itertools.count(1)

    def start(self) -> list[Thread]:
        is_theirs = self.world.setup == "topic"
        if is_theirs:
            self.kafka.create_topic(HALTING, partitions=1, replicas=3, config={"min.insync.replicas": "2"})
        log = ("--topic", HALTING) if is_theirs else ("--partitions", 1)
        self.world.run("stream", "create", HALTING, *DEFINITION, *log)
        id = self.status()["id"]
        self.topic = HALTING if is_theirs else f"firstlight.{HALTING}.{id}"
        self.acceptance = f"streams/{id}/accept-loss"
        self.create_in_store(self.acceptance)
        return [self.clients.spawn(HALTING, self.keep_losing), self.clients.spawn("accepting", self.keep_accepting)]

    def keep_accepting(self, _rng: Random, _name: str) -> None:
        """Each node that starts uses the file up. The store may be away."""
        while self.clients.sending:
            with suppress(OSError):
                self.create_in_store(self.acceptance)
            time.sleep(0.2)

    def create_in_store(self, path: str) -> None:
        """A log that was trimmed past its table looks like a restore, so nodes start only if a file allows it."""
        if self.world.s3:
            cluster = next(it for it in self.world.s3.list("firstlight") if it.startswith("cluster-")).split("/")[0]
            self.world.s3.write(f"firstlight/{cluster}/{path}", b"")
        else:
            file = cluster_folder_in(self.world.folder / "shared" / "store") / path
            file.parent.mkdir(parents=True, exist_ok=True)
            file.touch()

    def finish(self) -> None:
        rows = self.clients.rows(f"SELECT id, _timing FROM {HALTING}")
        notes = self.clients.rows(f"SELECT why FROM {HALTING}_rejected")
        if rows is not None and notes is not None:
            self.note("halting_table", rows=rows.to_pylist(), notes=notes["why"].to_pylist())

    def keep_losing(self, rng: Random, _name: str) -> None:
        """Each round has records that are safe in the table, and then some that the log drops, until a halt."""
        for number in itertools.count():
            request = {"sql": f"SELECT id FROM TUMBLE({HALTING}, ts, INTERVAL '1 second')", "since": "start"}
            safe = [self.send(self.record(number, is_safe=True)) for _ in range(3)]
            if not self.wait_until_tabled([it["id"] for it in safe if it]) or not self.clients.sending:
                return
            _, reply = self.clients.ask("POST", "/v1/jobs", request, {"Idempotency-Key": f"{HALTING}-{number}"})
            risked = self.lose_records(number, rng.uniform(0, 25))
            if self.halted():
                self.side_streams.read_windows(json.loads(reply)["job"], f"{HALTING} {number}")
            # What the table has salvaged meanwhile may be lost from the log too.
            if rng.random() < 0.5:
                self.trim()
            status, text = self.clients.ask("POST", f"{PATH}/resumption", patience=30)
            self.note("resumed", round=number, status=status, lost=json.loads(text)["lost"] if status == 200 else [])
            for record in risked if self.world.setup != "topic" else []:
                self.send(record)

    def lose_records(self, number: int, seconds: float) -> list[dict]:
        """For `seconds`, only a fault makes a trim a loss, perhaps of counted records. After that, each is one."""
        risked, until = [], time.time() + seconds
        while not self.halted() and time.time() < self.clients.give_up:
            with self.reader_held_back(time.time() > until):
                risked.append(self.record(number, is_safe=False))
                self.send(risked[-1], is_patient=False)
                time.sleep(0.4)
                self.trim()
                # This one is left behind the loss.
                risked.append(self.record(number, is_safe=False))
                self.send(risked[-1], is_patient=False)
        return risked

    def record(self, number: int, is_safe: bool) -> dict:
        return {"id": next(self.ids), "ts": iso(int(time.time() * 1000)), "round": number, "is_safe": is_safe}

    def send(self, record: dict, is_patient: bool = True) -> dict | None:
        """Gives the record back if it was acknowledged. An existing topic gets one try, lest it have two copies."""
        body, errors = json.dumps({"ts": record["ts"], "id": record["id"]}).encode(), []
        request = "POST", f"{PATH}/records", body, {"Idempotency-Key": str(record["id"])}
        if self.world.setup == "topic":
            producer = self.kafka.producer(message_timeout_ms=5000, enable_idempotence=False, retries=0)
            producer.produce(HALTING, body, partition=0, on_delivery=lambda error, _: errors.append(error))
            producer.flush(10)
            is_stored = errors == [None]
        elif not is_patient:
            node = self.world.nodes[record["id"] % len(self.world.nodes)]
            is_stored = self.clients.once(node, *request, patience=1)[0] == 200
        else:
            is_stored = self.clients.ask(*request, patience=4)[0] == 200
        self.note("halting_send", **record, is_stored=is_stored)
        return record if is_stored else None

    def status(self) -> dict:
        status, text = self.clients.ask("GET", PATH, patience=4)
        return json.loads(text) if status == 200 else {"partitions": []}

    def halted(self) -> bool:
        return any(partition["halted"] for partition in self.status()["partitions"])

    def wait_until_tabled(self, ids: list[int]) -> bool:
        while time.time() < self.clients.give_up:
            found = self.clients.rows(f"SELECT id FROM {HALTING}")
            if found is not None and set(ids) <= set(found["id"].to_pylist()):
                return True
            time.sleep(1)
        return False

    @contextmanager
    def reader_held_back(self, is_held: bool) -> Iterator[None]:
        """An open transaction holds Kafka's reader back. The embedded log loses its next offset instead."""
        producer = None
        if is_held and self.kafka:
            with suppress(KafkaException):
                producer = self.kafka.producer(transactional_id=HALTING, transaction_timeout_ms=10_000)
                producer.init_transactions(5)
                producer.begin_transaction()
                producer.produce(self.topic, b"", partition=0)
                producer.flush(5)
        elif is_held:
            self.trim(beyond=1)
        yield
        if producer is not None:
            with suppress(KafkaException):
                producer.abort_transaction(5)

    def trim(self, beyond: int = 0) -> None:
        """Deletes all that the log holds, as a retention would that is far too short."""
        if not self.kafka:
            log = self.world.folder / "shared" / "log" / self.topic / "0"
            # A fault may have taken the folder away, or filled its disk.
            with suppress(OSError):
                ends = [int(it.name) + 1 for it in (log / "messages").iterdir()]
                ends += [int(it.name) for it in (log / "floors").iterdir()]
                (log / "floors" / str(max(ends, default=0) + beyond)).touch()
            return
        while time.time() < self.clients.give_up:
            with suppress(KafkaException):
                admin, whole = self.kafka.admin(), TopicPartition(self.topic, 0)
                # A request that is held up must not delete later records, so it names its offset.
                (asked,) = admin.list_offsets({whole: OffsetSpec.latest()}, request_timeout=5).values()
                whole.offset = asked.result().offset
                (deleted,) = admin.delete_records([whole], request_timeout=5).values()
                deleted.result()
                return
            time.sleep(0.5)


def judge_halts(record, expect) -> None:
    sends = {it["id"]: it for it in record["halting_send"]}
    for it in record["resumed"]:
        is_told = len(it["lost"]) == 1 and "goes on at offset" in it["lost"][0]
        expect("P119 a resumption says what was lost", is_told, it)
    for table in record["halting_table"]:
        copies = Counter(it["id"] for it in table["rows"])
        for id, count in copies.items():
            expect("P119 no record is in the table twice", count == 1 and id in sends, id, count)
        for id in (id for id, it in sends.items() if it["is_safe"] and it["is_stored"]):
            expect("P119 a resumed stream keeps and takes records", id in copies, sends[id])
        for what in (what for it in record["resumed"] for what in it["lost"]):
            expect("P119 each loss is among the rejected, once", table["notes"].count(what) == 1, what)
        on_time = [sends[it["id"]] for it in table["rows"] if it["_timing"] == "on_time" and it["id"] in sends]
        for read in (it for it in record["side_windows"] if it["when"].startswith(HALTING)):
            judge_query(read, record["resumed"], sends, on_time, expect)


def judge_query(read: dict, resumptions: list[dict], sends: dict[int, dict], on_time: list[dict], expect) -> None:
    """A round's query starts as far back as it can, and runs until that round's halt."""
    number, ids = int(read["when"].split()[1]), [row["id"] for window in read["windows"] for row in window["rows"]]
    expect("P119 a halt ends its queries, and says why", "lost offset" in str(read["ending"]), number, read["ending"])
    breaks = [it["round"] for it in resumptions if it["round"] < number and "The table lacks" in str(it["lost"])]
    for last_break in breaks[-1:]:
        earlier = [id for id in ids if sends[id]["round"] <= last_break and sends[id]["is_safe"]]
        expect("P119 no query reads across counted losses", not earlier, number, earlier)
    # The query may have counted records of its own round that the table then lost.
    risked = {id for id, it in sends.items() if it["round"] == number and not it["is_safe"]}
    for window in read["windows"]:
        found = sorted(row["id"] for row in window["rows"] if row["id"] not in risked)
        due = sorted(it["id"] for it in on_time if it["ts"][:19] == window["start"][:19] and it["id"] not in risked)
        expect("P119 windows agree with a resumed table", found == due, number, window["start"], found, due)
