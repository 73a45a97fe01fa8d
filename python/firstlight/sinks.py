"""Sinks, which send a continuous query's windows to a Kafka topic or a webhook. `docs/sinks.md` is the guide."""

import json
from dataclasses import dataclass

from firstlight.nodes import BRIEF, PLANNING, UNHEDGED, Json, Nodes, Request, route


@dataclass(frozen=True)
class Sink:
    """A sink, with the `seq` of the last window that it has `delivered`, and that its query has `published`."""

    name: str
    query: str
    topic: str | None
    webhook: str | None
    delivered: int
    published: int
    #: Why the next window has not been sent, if it has been tried.
    error: str | None


class SinkRequests:
    """The part of a `Cluster` that manages sinks."""

    _nodes: Nodes

    def create_sink(
        self,
        name: str,
        query: str,
        *,
        topic: str | None = None,
        webhook: str | None = None,
        after: int = 0,
        only_with_rows: bool = False,
    ) -> Sink:
        """Sends the windows of `query`, a name or an id, to a `topic` or a `webhook`, unless the same sink exists.

        It leaves out the windows up to `after`, and with `only_with_rows` those that have neither rows nor an error.
        """
        body = {"query": query, "to": _destination(topic, webhook), "after": after, "only_with_rows": only_with_rows}
        return _sink(self._nodes.fetch(Request("PUT", route("sinks", name), json.dumps(body).encode()), UNHEDGED))

    def sinks(self) -> dict[str, Sink]:
        """The sinks, by name."""
        return {sink["name"]: _sink(sink) for sink in self._nodes.fetch(Request("GET", route("sinks")), PLANNING)}

    def drop_sink(self, name: str) -> None:
        """Stops a sink for good. Its query goes on."""
        sink = self._nodes.fetch(Request("GET", route("sinks", name)), BRIEF)
        self._nodes.send(Request("DELETE", f"{route('sinks', name)}?id={sink['id']}"), PLANNING)

    def allow_destination(self, *, topic: str | None = None, webhook: str | None = None, allowed: bool = True) -> None:
        """As an administrator, lets sinks send to a `topic` or a `webhook`, or takes that back."""
        body = json.dumps(_destination(topic, webhook)).encode()
        self._nodes.send(Request("POST" if allowed else "DELETE", route("destinations"), body), UNHEDGED)


def _destination(topic: str | None, webhook: str | None) -> Json:
    if (topic is None) == (webhook is None):
        raise ValueError("give either a topic or a webhook")
    return {"topic": topic} if webhook is None else {"webhook": webhook}


def _sink(sink: Json) -> Sink:
    topic, webhook = sink["to"].get("topic"), sink["to"].get("webhook")
    return Sink(sink["name"], sink["query"], topic, webhook, sink["delivered"], sink["published"], sink.get("error"))
