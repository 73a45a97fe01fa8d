"""A Python job as a cluster takes it: its input, the commands that run its functions, and their files."""

import base64
import os
import posixpath
import shlex
import sys
from collections.abc import Iterable, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from firstlight.job import PACKAGE, Job
from firstlight.nodes import FirstlightError, Json, Location


@dataclass(frozen=True)
class Table:
    """A table of the cluster's catalog, as a job's input. Naming only the columns that are needed saves time."""

    name: str
    columns: Sequence[str] | None = None


@dataclass(frozen=True)
class Windows:
    """A stream's windows, as a job's input: each `size` long, such as "1m". With a `slide`, they overlap.

    One starts `offset` after midnight in `time_zone`. With `empty_windows`, those with no records are published too.
    """

    stream: str
    size: str
    slide: str | None = None
    columns: Sequence[str] | None = None
    offset: str | None = None
    time_zone: str | None = None
    empty_windows: bool = False


def absolute(place: Location) -> str:
    """Makes a path absolute, since nodes have their own working folders. A URL is left as it is."""
    if "://" in (path := os.fspath(place)):
        return path
    # On Windows, a path of the nodes' must not gain a drive.
    return posixpath.normpath(path) if path.startswith("/") else os.path.abspath(os.path.expanduser(path))


def submission(
    job: Job, input: Location | Table | Windows, files: Iterable[Location], python: str | None, timeout: str
) -> Json:
    sent = job.files()
    for path in map(Path, files):
        content = path.read_bytes()
        if sent.setdefault(path.name, content) != content:
            raise FirstlightError(f"two files are called {path.name}, and both would be in one folder; rename one")
    encoded = {name: base64.b64encode(content).decode() for name, content in sent.items()}
    return {"program": _program(job, input, python, timeout), "files": encoded}


def _program(job: Job, input: Location | Table | Windows, python: str | None, timeout: str) -> Json:
    source: Json
    if isinstance(input, Table):
        source, kind = {"table": {"name": input.name, "columns": input.columns}}, "table"
    elif isinstance(input, Windows):
        source, kind = {"windows": asdict(input)}, "table"
    else:
        source, kind = {"lines": absolute(input)}, "lines"
    interpreter = shlex.quote(python) if python else f'"$(command -v {shlex.quote(sys.executable)} || echo python3)"'

    def command(step: int, role: str) -> str:
        return f"exec {interpreter} -m firstlight.worker {step} {role} {'pairs' if step or role != 'map' else kind}"

    steps = [
        {
            "mapper": command(at, "map"),
            "combiner": step.combine and command(at, "combine"),
            "reducer": command(at, "reduce"),
        }
        for at, step in enumerate(job.steps())
    ]
    commands = {"steps": steps, "environment": {"PYTHONPATH": PACKAGE}, "timeout": timeout, "resident": True}
    return {"input": source, "code": {"commands": commands}}
