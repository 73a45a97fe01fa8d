"""The entry point: a connection to a cluster, through whichever node answers, or to a local engine."""

import base64
import json
import os
import re
import secrets
import tempfile
import uuid
from collections.abc import Generator, Iterable, Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from time import sleep
from typing import Literal, Self, TypedDict, Unpack

from firstlight import program
from firstlight.answer import Answer, Column, Window
from firstlight.engine import Engine
from firstlight.job import Job
from firstlight.nodes import (
    BRIEF,
    CATCHING_UP,
    INDEXING,
    PLANNING,
    UNHEDGED,
    FirstlightError,
    Json,
    Location,
    Nodes,
    Request,
    SilentError,
    route,
)
from firstlight.program import Table, Windows, absolute
from firstlight.query import Query, cancel
from firstlight.records import Frame, Record, Sent, send
from firstlight.sinks import SinkRequests

#: The pause between two looks at a sample that is being built.
SAMPLE_POLL_S = 0.1

#: The attempt after these is waited for, in case it is the indexing itself that silences nodes.
ABANDONED_ADDS_MAX = 3

#: The largest file that a node takes as a table.
UPLOAD_BYTES_MAX = 32 << 20

_CHANGE = re.compile(r"(?:\s|--[^\n]*|/\*.*?\*/)*+(?:create|drop|alter)\b", re.IGNORECASE | re.DOTALL)


class Options(TypedDict, total=False):
    """The options of a job. `docs/api.md` explains each."""

    #: The refresh period, such as "500ms".
    every: str
    # Off by default: see `Options::until_error` in crates/model/src/plan.rs.
    #: Stop once the intervals are this tight: "2%", or 0.02.
    until_error: str | float
    #: The zone whose days and hours a query uses, such as "Asia/Tokyo". Without it, that is UTC.
    time_zone: str
    #: A new folder for the exact answer.
    output: Location
    output_format: Literal["parquet", "csv", "jsonl"]
    #: What to call a continuous job, and where in the past to start it.
    name: str
    since: str
    maps: int
    reducers: int
    small_rows: int
    seed: int
    # Off by default: see `Options::blocking` in crates/model/src/plan.rs.
    blocking: bool
    # Off by default: see `Options::receipt` in crates/model/src/plan.rs.
    receipt: bool
    #: False computes everything, even what an earlier job has computed of the same data.
    reuse: bool


@dataclass(frozen=True)
class TableSummary:
    """A table or a view. `rows` is unknown for text. One that a user saved has an `owner`, and a view has its `sql`."""

    name: str
    columns: list[Column]
    rows: int | None
    blocks: int
    path: str
    owner: str | None = None
    sql: str | None = None


class Cluster(SinkRequests):
    """A connection to a cluster.

    `address` is any node's URL, or several with commas between, or the folder that was given to `cluster up`.

    The other nodes are learned from it. `ca` is the file of an authority to trust in place of the system's: the
    cluster's `secrets/ca.pem`. The defaults are `FIRSTLIGHT_CLUSTER`, `FIRSTLIGHT_TOKEN` and `FIRSTLIGHT_CA`.
    Threads may share a connection.
    """

    def __init__(self, address: Location | None = None, token: str | None = None, ca: Location | None = None) -> None:
        named = os.fspath(address or os.environ.get("FIRSTLIGHT_CLUSTER", ""))
        if not named:
            raise FirstlightError("which cluster? Give its URL, or set FIRSTLIGHT_CLUSTER")
        token = token or os.environ.get("FIRSTLIGHT_TOKEN", "")
        if os.path.isfile(manifest := Path(named, "cluster.json")):
            described = json.loads(manifest.read_bytes())
            named, token = ",".join(node["url"] for node in described["nodes"]), token or described["token"]
            ca = ca or described.get("ca")
        urls = [url.strip().rstrip("/") for url in named.split(",") if url.strip()]
        self._nodes = Nodes(urls, token, ca or os.environ.get("FIRSTLIGHT_CA"))
        self._nodes.refresh_members()
        self._nodes.follow_members()

    def __repr__(self) -> str:
        return f"<Firstlight{', local,' if self._nodes.engine else ''} at {self._nodes}>"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends a local engine, with its jobs and its streams. A cluster goes on."""
        self._nodes.stop_following_members()
        if self._nodes.engine:
            self._nodes.engine.close()

    def sql(self, sql: str, **options: Unpack[Options]) -> Query:
        """Starts a query. Iterate over it for its estimates, or call its `exact`, `wait` or `windows`.

        A `CREATE`, a `DROP` or an `ALTER` has taken effect by the time that this returns.
        """
        query = Query.submit(self._nodes, {"sql": sql} | _api_options(options))
        if _CHANGE.match(sql):
            query.exact()
        return query

    def explain(self, sql: str, *, analyze: bool = False, **options: Unpack[Options]) -> str:
        """How a query would run. With `analyze`, this runs it, and adds where its time went."""
        if analyze:
            lines = self.sql(f"EXPLAIN ANALYZE {sql}", **options).wait().rows
            return "\n".join(line["plan"] for line in lines)
        body = json.dumps({"sql": sql} | _api_options(options)).encode()
        return str(self._nodes.fetch(Request("POST", route("explain"), body), PLANNING)["text"])

    def watch(self, job: str, *, after: int = 0) -> Query:
        """Follows a job by its id or name, leaving out the windows up to `after`. Leaving does not stop it."""
        return Query.attach(self._nodes, job, after)

    def progress(self, job: str) -> Json:
        """How far the job with this id or name has got. Its `profile` says where its time has gone."""
        return dict(self._nodes.fetch(Request("GET", route("jobs", job)), PLANNING))

    def cancel(self, job: str) -> None:
        """Stops the job that has this id or name."""
        cancel(self._nodes, job)

    def add_table(
        self,
        name: str,
        source: Location | Frame,
        *,
        schema: str | None = None,
        # Off by default: see `TableDefinition::skip_bad_records` in crates/model/src/api/tables.rs.
        skip_bad_records: bool = False,
        header: str | None = None,
        delimiter: str | None = None,
        quoting: str | None = None,
        date_format: str | None = None,
        null_markers: list[str] | None = None,
        decimal_comma: bool | None = None,
        encoding: str | None = None,
        skip_lines: int | None = None,
        keep_empty_rows: bool | None = None,
        keep_totals: bool | None = None,
        folder: Location | None = None,
        sample: str | None = None,
        sample_seed: int | None = None,
        # Off by default: see `SampleOptions::sample_by` in crates/model/src/sampling.rs.
        sample_by: str | None = None,
        sample_ids: int | None = None,
        # Off by default: see `FollowOptions::follow_removals` in crates/model/src/following.rs.
        follow_removals: bool | None = None,
        check_every: str | None = None,
        overlaps: str | None = None,
        snapshot: int | str | None = None,
        # Off by default: see `TableDefinition::newest_metadata` in crates/model/src/api/tables.rs.
        newest_metadata: bool = False,
        stream: str | None = None,
        cut_over: datetime | None = None,
        reset: bool = False,
    ) -> TableSummary:
        """Gives a name to a file, a folder or a data frame, in place of any table that had it.

        `schema` and `skip_bad_records` are for text. A frame is written as a new Parquet file in `folder`, which every
        node must be able to read. A local engine has a folder of its own.

        For CSV that is refused as ambiguous, give the `header` ("all", "first" or "none"), the `delimiter`, or the
        `quoting` ("doubled", "backslash" or "none"). Where text does not show how it is written, give its `date_format`
        ("dmy", "mdy", "ymd" or a pattern such as "%d/%m/%Y"), its `null_markers`, whether it has a `decimal_comma`, its
        `encoding`, the `skip_lines` above its header, or whether to `keep_empty_rows` and `keep_totals`.

        The table can be queried at once, while a job builds its sample of rows. `sample` is the share of the rows to
        keep, such as "1/32", or "off". `sample_seed` decides which rows those are. With `sample_by`, a column of ids,
        the sample holds all the rows of an id or none, so its distinct counts and aggregates by it have intervals.
        A large table also samples up to `sample_ids` ids by itself, which is 2 by default.

        The table takes in new files by itself, for every exact answer. If `check_every` is given, such as "1m", a large
        table does so only that often. With `follow_removals` it also drops the files that are gone. Queries are refused
        while new files have the rows of older ones, unless `overlaps` says that those are an "append" or a
        "compaction". Adding it again, with the same path, keeps the options that are left out, unless `reset` is true.

        A Delta Lake or Iceberg table follows its log, unless `snapshot` names a version, a snapshot, a tag or a branch.
        An Iceberg root whose commits only a catalog knows needs `newest_metadata`, which may read one that failed.
        With a `stream`, the rows from the event time `cut_over` on are that stream's. A time with no zone is in UTC.
        """
        path = absolute(source) if isinstance(source, str | os.PathLike) else self._store(source, folder)
        csv = {"header": header, "delimiter": delimiter, "quoting": quoting}
        definition = {"path": path, "schema": schema, "skip_bad_records": skip_bad_records, "csv": csv}
        definition["snapshot"] = None if snapshot is None else str(snapshot)
        definition["newest_metadata"] = newest_metadata
        if (stream is None) != (cut_over is None):
            raise ValueError("give both stream and cut_over, or neither")
        if stream is not None and cut_over is not None:
            instant = cut_over.replace(tzinfo=cut_over.tzinfo or UTC)
            definition["continuation"] = {"stream": stream, "cut_over": instant.isoformat()}
        text = {"date_format": date_format, "null_markers": null_markers, "decimal_comma": decimal_comma}
        lines = {"encoding": encoding, "skip_lines": skip_lines, "keep_empty_rows": keep_empty_rows}
        lines |= {} if keep_totals is None else {"keep_totals": keep_totals}
        sampling = {"sample": sample, "sample_seed": sample_seed, "sample_by": sample_by, "sample_ids": sample_ids}
        following = {
            "follow_removals": follow_removals,
            "check_every": check_every,
            "overlaps": overlaps,
            "reset": reset,
        }
        body = json.dumps(definition | {"text": text | lines} | sampling | following).encode()
        abandoned: list[str] = []
        while True:
            # Indexing is slow and is not hedged, so first find a node that responds.
            self._nodes.refresh_members()
            attempt = secrets.randbits(64)
            target = f"{route('tables', name)}?attempt={attempt}{''.join(abandoned)}"
            request = Request("PUT", target, body, is_probed=len(abandoned) < ABANDONED_ADDS_MAX)
            try:
                return _summary(self._nodes.fetch(request, INDEXING))
            except SilentError:
                abandoned.append(f"&replaces={attempt}")

    def upload_table(self, name: str, source: Location | Frame, *, schema: str | None = None) -> TableSummary:
        """Saves a data frame, or a file on this machine, as a table of your own, in place of any that you have.

        It may take 32 MiB, a frame as Parquet. `schema` is for text. Unlike `add_table`, an analyst may do this.
        """
        with tempfile.TemporaryDirectory() as folder:
            file = Path(source if isinstance(source, str | os.PathLike) else self._store(source, folder))
            if file.stat().st_size > UPLOAD_BYTES_MAX:
                raise FirstlightError("an upload may have 32 MiB: have an administrator add the file with `add_table`")
            upload = {"file_name": file.name, "content": base64.b64encode(file.read_bytes()).decode(), "schema": schema}
        target = f"{route('tables', name, 'file')}?replaces={self._id_of(name) or 'none'}"
        request = Request("PUT", target, json.dumps(upload).encode(), key=uuid.uuid4().hex)
        return _summary(self._nodes.fetch(request, UNHEDGED))

    def _id_of(self, name: str) -> str | None:
        """The id of the view or table that has this name. A request that gives it cannot touch a later one."""
        found: str | None = self._nodes.fetch(Request("GET", route("names", name)), BRIEF)["id"]
        return found

    def wait_for_table(self, name: str) -> TableSummary:
        """Returns once the table and its sample have its files as they are now. Raises if they cannot."""
        table = self._nodes.fetch(Request("POST", route("tables", name, "sample")), CATCHING_UP)
        while True:
            sample = table["sample"] or {"state": "ready"}
            if sample["state"] == "failed":
                raise FirstlightError(
                    f"{name} can be queried, but its sample could not be built: {sample['error']}\n"
                    "To retry, add the table again, or for a stream wait again."
                )
            if sample["state"] == "ready":
                return _summary(table)
            sleep(SAMPLE_POLL_S)
            table = self._nodes.fetch(Request("GET", route("tables", name)), BRIEF)

    def drop_table(self, name: str) -> None:
        """Drops a view or a table. An added table's own files are not touched."""
        target = route("tables", name)
        # The second look raises if the name is free. A stream's table has no id, and its drop is refused.
        found = self._id_of(name) or self._nodes.fetch(Request("GET", target), BRIEF)["id"]
        self._nodes.send(Request("DELETE", f"{target}?id={found}" if found else target), UNHEDGED)

    def tables(self) -> dict[str, TableSummary]:
        """The catalog, by name."""
        return {table["name"]: _summary(table) for table in self._nodes.fetch(Request("GET", route("tables")), BRIEF)}

    def create_stream(
        self, name: str, schema: str, *, time: str, lateness: str, partitions: int | None = None, **more: str
    ) -> None:
        """Creates a stream, unless the same one exists.

        `docs/streams.md` explains these arguments, and `topic`, `from_`, `format`, `avro_schema` (its text), `epoch`,
        `ahead`, `idle`, `history` and `retention`.
        """
        more = {option.removesuffix("_"): value for option, value in more.items()}
        body = json.dumps({"schema": schema, "time": time, "lateness": lateness, "partitions": partitions} | more)
        self._nodes.send(Request("PUT", route("streams", name), body.encode()), UNHEDGED)

    def alter_stream(self, name: str, *, add_columns: str | None = None, **changes: str) -> None:
        """Adds columns to a stream, or changes its `lateness`, `retention`, `epoch`, `idle` or `history`.

        Its records stay, and its running queries keep the columns that they had. A repeat changes nothing.
        """
        body = json.dumps({"add_columns": add_columns} | changes)
        self._nodes.send(Request("PATCH", route("streams", name), body.encode()), UNHEDGED)

    def resume_stream(self, name: str) -> list[str]:
        """Lets a stream that has stopped go on. Returns what it went on without, when it was last resumed."""
        return list(self._nodes.fetch(Request("POST", route("streams", name, "resumption")), UNHEDGED)["lost"])

    def send(self, stream: str, records: Iterable[Record] | Frame, *, key: str | None = None) -> Sent:
        """Stores each record once, whatever fails meanwhile, and returns when all are on disk.

        With a `key`, the same call made again within an hour adds nothing, even from another process. Never use one
        key for different records. A time with no zone is in UTC.

        If the call raises anything, the exception says how many records are stored, and has a `resume_key`. Send the
        same records with that as the `key`, and those that are stored are left out.
        """
        # A caller's `key` makes a repeated call add nothing (journal/23-logs-and-sequencers.md); the gain was
        # not measured. Off because a key that is reused for other records drops them. Give one if the call may be
        # repeated.
        return send(self._nodes, stream, records, key or uuid.uuid4().hex)

    def run(
        self,
        job: Job,
        input: Location | Table,
        *,
        files: Iterable[Location] = (),
        python: str | None = None,
        timeout: str = "2m",
        **options: Unpack[Options],
    ) -> Answer:
        """A Python job's exact answer, with no time spent on early ones. The arguments are those of `answers`."""
        submission = program.submission(job, input, files, python, timeout) | _api_options(options)
        return Query.submit(self._nodes, submission | {"blocking": True}).exact()

    def answers(
        self,
        job: Job,
        input: Location | Table,
        *,
        files: Iterable[Location] = (),
        python: str | None = None,
        timeout: str = "2m",
        **options: Unpack[Options],
    ) -> Generator[Answer, None, None]:
        """A Python job's early answers, and last the exact one. Closing the generator before that stops the job.

        `input` is a path, whose lines are read, or a table. `files` are put in the functions' working folder, from
        which they can be imported too. `python` is the nodes' interpreter: by default this one, if they have it, and
        else `python3`.
        """
        yield from Query.submit(
            self._nodes, program.submission(job, input, files, python, timeout) | _api_options(options)
        )

    def windows(
        self,
        job: Job,
        input: Windows,
        *,
        files: Iterable[Location] = (),
        python: str | None = None,
        timeout: str = "2m",
        **options: Unpack[Options],
    ) -> Iterator[Window]:
        """Runs a Python job over each window until it is cancelled, whether or not anyone reads these."""
        submission = program.submission(job, input, files, python, timeout) | _api_options(options)
        return Query.submit(self._nodes, submission).windows()

    def log(self, job: str) -> str:
        """What a job's functions have printed."""
        return self._nodes.send(Request("GET", route("jobs", job, "log")), PLANNING).text

    def _store(self, frame: Frame, folder: Location | None) -> str:
        from firstlight.arrow import write_parquet

        if not isinstance(frame, Frame):
            raise TypeError(f"a table is a path or a data frame, and not a {type(frame).__name__}")
        if not (place := folder or (self._nodes.engine and self._nodes.engine.folder)):
            raise FirstlightError(
                "nodes read tables from files: give `folder`, a place that they can all read, or `upload_table`"
            )
        if "://" not in absolute(place):
            os.makedirs(absolute(place), exist_ok=True)
        # A new file each time, since a running job may be reading the last.
        path = f"{absolute(place).rstrip('/')}/{uuid.uuid4().hex}.parquet"
        write_parquet(frame, path)
        return path


class _Local(Cluster):
    def __init__(self) -> None:
        engine = Engine()
        self._nodes = Nodes([engine.url], engine.token, None, engine)


def connect(address: Location | None = None, token: str | None = None, ca: Location | None = None) -> Cluster:
    """Connects to a `Cluster`. With no address, starts an engine on this machine, which ends when this Python does.

    As for the command, `FIRSTLIGHT_CLUSTER` counts as an address.
    """
    return Cluster(address, token, ca) if address or os.environ.get("FIRSTLIGHT_CLUSTER") else _Local()


def _api_options(options: Options) -> Json:
    """Checks the options' names, and converts their values to what the HTTP API takes."""
    if unknown := options.keys() - Options.__annotations__.keys():
        raise TypeError(f"there is no option {min(unknown)!r}. There are: {', '.join(Options.__annotations__)}")
    converted: Json = {name: value for name, value in options.items() if value is not None}
    if "output" in converted:
        converted["output"] = absolute(converted["output"])
    if isinstance(converted.get("until_error"), int | float):
        converted["until_error"] = f"{100 * converted['until_error']}%"
    return converted


def _summary(table: Json) -> TableSummary:
    columns = [Column(column["name"], column["type"]) for column in table["columns"]]
    owner, sql = ((table.get("saved") or {}).get(field) for field in ("owner", "view"))
    return TableSummary(table["name"], columns, table["rows"], table["blocks"], table["path"], owner, sql)
