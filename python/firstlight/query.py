"""A job as its client has it: answers to iterate over, to wait for, or to watch in a notebook.

Invariant: no estimate is handed over as a job's result unless the caller asked to stop early. A job that was started
here is stopped when its reader leaves or is interrupted, unless it is continuous: those outlive their clients.
"""

from __future__ import annotations

import json
import re
import sys
import uuid
import warnings
from collections.abc import Generator, Iterator
from contextlib import closing, suppress
from dataclasses import replace
from typing import TYPE_CHECKING, Self

from firstlight import display
from firstlight.answer import Answer, Column, Window
from firstlight.events import Events, events_of, fetch_result
from firstlight.nodes import BRIEF, PLANNING, UNHEDGED, FirstlightError, Json, Nodes, Request, route

if TYPE_CHECKING:
    import pandas as pd
    import polars as pl
    import pyarrow as pa

#: How often one job is submitted again because its tables have changed under it.
RESUBMITS_MAX = 10
RESUBMITTED = "a table's files or the nodes' build changed under the job, so it was submitted again"


class Query:
    """A job that has started. One thread at a time may read it."""

    def __init__(self, nodes: Nodes, events: Events, submission: Json | None) -> None:
        self._nodes, self._submission, self._resubmits = nodes, submission, 0
        self._begin(events)

    def _begin(self, events: Events) -> None:
        while self._takes_resubmit(events.started):
            events = self._submit_again()
        if events.started["type"] == "error":
            raise FirstlightError(events.started["message"])
        #: The job's id, by which anyone can watch or cancel it.
        self.job: str = events.started["job"]
        self.columns = [Column(column["name"], column["type"]) for column in events.started["columns"]]
        #: By table, the `version` that the job reads, the `time` when that was last known to be current, and whether
        #: it was checked for this very job, and so is `current`.
        self.as_of: dict[str, Json] = events.started.get("as_of", {})
        #: Whether the job reads a stream's windows, and so never ends by itself.
        self.is_continuous = "stream" in events.started
        if self.is_continuous:
            for warning in events.started.get("warnings", []):
                warnings.warn(display.escaped(warning), stacklevel=2)
        #: The newest answer that has been read.
        self.latest: Answer | None = None
        self._events = events
        # Whether leaving the job cancels it, and whether a cancel is no surprise.
        self._is_ours = self._submission is not None and not self.is_continuous
        self._expects_cancel = not self._is_ours
        self._end: Json | None = None

    @classmethod
    def submit(cls, nodes: Nodes, submission: Json) -> Self:
        """Starts one job, however many tries that takes."""
        return cls(nodes, _start(nodes, submission), submission)

    @classmethod
    def attach(cls, nodes: Nodes, job: str, after: int) -> Self:
        return cls(nodes, Events(nodes, events_of(job, after), after), None)

    def __repr__(self) -> str:
        return f"<Query {self.job}: iterate over it, or call {'.windows()' if self.is_continuous else '.exact()'}>"

    def __iter__(self) -> Generator[Answer, None, None]:
        """Estimates, each over more of the data, and last the answer that ends the job. Leaving early stops the job."""
        with closing(self._updates()) as updates:
            yield from (each for each in updates if isinstance(each, Answer))

    def windows(self) -> Iterator[Window]:
        """Every window of a continuous job, once and in order, until it is cancelled. Leaving does not cancel it."""
        if not self.is_continuous:
            raise FirstlightError("only a continuous query, as on TUMBLE or with EMIT FINAL, has windows")
        return (answer for answer in self if isinstance(answer, Window))

    def wait(self) -> Answer:
        """The answer that ends the job: the exact one, or the first that is within `until_error`."""
        if self.is_continuous:
            raise FirstlightError(f"job {self.job} is continuous, and goes on until it is stopped: read its .windows()")
        for _ in self:
            pass
        assert self.latest is not None
        return self.latest

    def exact(self) -> Answer:
        """The exact answer. If the job stopped short of that, this is an error."""
        if not (answer := self.wait()).exact:
            raise FirstlightError(f"job {self.job} stopped at an estimate, which .wait() gives")
        return answer

    def stop(self) -> Answer | None:
        """Stops the job, and gives its last estimate: or its exact answer, if that came first, or its last window."""
        self._cancel()
        return self.latest if self.is_continuous else self.wait()

    def to_arrow(self) -> pa.Table:
        """Waits for the exact answer."""
        return self.exact().to_arrow()

    def to_pandas(self) -> pd.DataFrame:
        """Waits for the exact answer."""
        return self.exact().to_pandas()

    def to_polars(self) -> pl.DataFrame:
        """Waits for the exact answer."""
        return self.exact().to_polars()

    def show(self) -> None:
        """In a notebook, shows each answer in place of the last. So does a cell that ends with this query."""
        cell = display.Cell()
        try:
            with closing(self._updates()) as updates:
                cell.show(self.latest, "" if self.latest else "Waiting for the first answer…")
                for each in updates:
                    cell.show(self.latest, each if isinstance(each, str) else "")
        except KeyboardInterrupt:
            if self._is_ours:
                cell.show(self.wait(), "")
            else:
                cell.show(self.latest, f"No longer updating. Job {self.job} goes on.")
            raise
        except FirstlightError as error:
            cell.show(self.latest, f"No longer updating: {error}")
            raise

    _ipython_display_ = show

    def _updates(self) -> Generator[Answer | str, None, None]:
        """Yields answers, and between them status messages, such as that the job is recovering."""
        try:
            while self._end is None:
                event = self._events.next()
                if event["type"] == "status":
                    yield "" if event["state"] == "running" else f"{event['state'].capitalize()}: {event['message']}"
                elif event["type"] in ("estimate", "window"):
                    self.latest = (Window if event["type"] == "window" else Answer)(self.columns, event)
                    yield self.latest
                elif self._takes_resubmit(event):
                    self._events.close()
                    self._begin(self._submit_again())
                    yield f"Resubmitted: {RESUBMITTED}"
                else:
                    self._end = event
        except (GeneratorExit, KeyboardInterrupt):
            # No thread can start in a Python that is exiting. A job whose loop was never left then runs to its end.
            if self._is_ours and not sys.is_finalizing():
                self._cancel()
            raise
        finally:
            self._events.close()
        if self._end["type"] == "error":
            raise FirstlightError(self._end["message"])
        if self._end["type"] == "stopped" and self._end.get("reason") != "until_error" and not self._expects_cancel:
            raise FirstlightError(f"job {self.job} was cancelled by someone else. .latest has its last estimate")
        if not self.is_continuous:
            if self.latest is None or self.latest.event is not self._end:
                self.latest = self._last_answer(self._end)
                for warning in self.latest.warnings + (self._ages() if self.latest.exact else []):
                    warnings.warn(display.escaped(warning), stacklevel=2)
            yield self.latest

    def _ages(self) -> list[str]:
        """Says how old each table may be that was not checked for this job."""
        times = {name: it["time"][:19].replace("T", " ") for name, it in self.as_of.items() if not it["current"]}
        return [f"{name} is read as of {time} UTC." for name, time in times.items()]

    def _takes_resubmit(self, event: Json) -> bool:
        """Whether this is an error after which to submit the job again. One that is being stopped is not."""
        return bool(event.get("resubmit") and self._submission and self._resubmits < RESUBMITS_MAX)

    def _submit_again(self) -> Events:
        assert self._submission is not None
        self._resubmits += 1
        warnings.warn(RESUBMITTED, stacklevel=2)
        return _start(self._nodes, self._submission)

    def _last_answer(self, event: Json) -> Answer:
        """The node leaves a large exact answer's rows out of its event, and they are fetched as Arrow."""
        if event["type"] != "final" or "output" in event or len(event["rows"]) == event["row_count"]:
            return Answer(self.columns, event)
        from firstlight.arrow import ACCEPT, read_result

        table = fetch_result(
            self._nodes, self.job, ACCEPT, lambda it: read_result(it, self.columns, event["row_count"])
        )
        return Answer(self.columns, event, table)

    def _cancel(self) -> None:
        if self._end is None and not self._nodes.has_ended():
            self._expects_cancel, self._submission = True, None
            cancel(self._nodes, self.job)


def _start(nodes: Nodes, submission: Json) -> Events:
    request = Request("POST", route("jobs"), json.dumps(submission).encode(), uuid.uuid4().hex)
    try:
        return Events(nodes, replace(request, path=f"{request.path}?follow=true&omit_large=true", follows=True))
    except KeyboardInterrupt:
        # The job may have started. Repeating the submit with the same key gives its id, so it can be cancelled.
        # A named job is left alone, since it may be one that someone else started.
        with suppress(FirstlightError):
            if "name" not in submission:
                cancel(nodes, nodes.fetch(request, BRIEF)["job"])
        raise


def cancel(nodes: Nodes, job: str) -> None:
    request = Request("DELETE", route("jobs", job))
    # An id means one job for ever, but a name passes to the next.
    if re.fullmatch("[0-9a-f]{16}", job):
        nodes.send(request, replace(PLANNING, unreachable_s=BRIEF.unreachable_s))
    else:
        nodes.send(request, UNHEDGED)
