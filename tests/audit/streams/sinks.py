"""Sinks: to a webhook that often refuses, to one that is down until the end, of an alert, and with Kafka to a topic."""

import json
import random
import time
from contextlib import ExitStack

from support.kafka import read_topic
from support.webhook import running_webhook

from .alerts import ALERT
from .clients import Clients

QUERY, TOPIC = "batches", "windows"
PROMISES = {
    "topic": "P103 a topic has each window once, in order",
    "flaky": "P104 a webhook gets each window, with one key and body",
    "down": "P114 a sink that was down skips nothing",
    "alert": "P114 an alert's sink gets just the windows with rows",
}


class Sinks(ExitStack):
    def __init__(self, clients: Clients, has_alert: bool):
        super().__init__()
        self.clients, self.world, self.webhook = clients, clients.world, self.enter_context(running_webhook())
        self.webhook.answer = lambda path: 503 if path == "/down" or random.random() < 0.1 else 200
        self.world.run("sink", "allow", "--webhook", f"{self.webhook.url}/")
        for name in ("flaky", "down"):
            self.world.run("sink", "create", name, "--query", QUERY, "--webhook", f"{self.webhook.url}/{name}")
        self.paths = ["flaky", "down"] + ["alert"] * has_alert
        if has_alert:
            url = f"{self.webhook.url}/alert"
            self.world.run("sink", "create", "alert", "--query", ALERT, "--webhook", url, "--only-with-rows")
        if self.world.kafka:
            self.world.kafka.create_topic(TOPIC, 1)
            self.world.run("sink", "allow", "--topic", TOPIC)
            self.world.run("sink", "create", "topic", "--query", QUERY, "--topic", TOPIC)

    def have_caught_up(self) -> bool:
        status, text = self.clients.ask("GET", "/v1/sinks")
        return status == 200 and all(it["delivered"] == it["published"] for it in json.loads(text))

    def finish(self) -> None:
        """Notes what the destinations have, once the query has been cancelled."""
        self.webhook.answer = lambda _path: 200
        while time.time() < self.clients.give_up and not self.have_caught_up():
            time.sleep(0.5)
        time.sleep(2)
        for path in self.paths:
            posts = [
                (it.key, it.body.decode()) for it in self.webhook.posts if (it.path, it.status) == (f"/{path}", 200)
            ]
            self.clients.note("sink", to=path, messages=posts)
        if self.world.kafka:
            messages = [(key, value.decode()) for key, value in read_topic(self.world.kafka.addresses, TOPIC)]
            self.clients.note("sink", to="topic", messages=messages)
        self.close()


def judge_sinks(record, windows: dict, expect) -> None:
    """`windows` has what readers saw, by job and number."""
    for sink in record["sink"]:
        job = next(it["job"] for it in record["submit"] if it["name"] == QUERY)
        published = [(f"{job}-{seq}", it["event"]) for seq, it in sorted(windows[job].items())]
        messages = [tuple(it) for it in sink["messages"]]
        if sink["to"] == "alert":
            alerts = next(it["windows"] for it in record["side_windows"] if it["when"] == ALERT)
            published = [(f"{it['job']}-{it['seq']}", it) for it in alerts if it["rows"]]
        if sink["to"] != "topic":
            messages = list(dict.fromkeys(messages))
        found = [(key, json.loads(body)) for key, body in messages]
        expect(
            PROMISES[sink["to"]], found == published, [key for key, _ in found], len(published), count=len(published)
        )
