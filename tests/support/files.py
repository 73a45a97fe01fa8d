"""Small tables that a test spells out, and the check that one is read as it was written or else refused."""

import io
import json
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.binary import Firstlight

FIRSTLIGHT = Firstlight()
SMALL = {"threads": 1, "memory": "512MiB"}


def folder_of(root: Path, files: dict) -> Path:
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content.encode() if isinstance(content, str) else content)
    return root


def parquet(columns: dict, **options) -> bytes:
    sink = io.BytesIO()
    pq.write_table(pa.table(columns), sink, **options)
    return sink.getvalue()


def last_event(*words, firstlight=FIRSTLIGHT, stdin="", timeout=40, **options) -> dict | None:
    """The event that ends a job, or None if the command gave a clear error. A crash or a hang fails the test."""
    command = firstlight.command(*words, format="jsonl", **options)
    try:
        done = subprocess.run(
            command, env=firstlight.environment(), input=stdin, capture_output=True, text=True, timeout=timeout
        )
    except subprocess.TimeoutExpired:
        pytest.fail(f"no answer and no error after {timeout} s")
    if done.returncode == 1 and "error:" in done.stderr:
        return None
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1]) | {"stderr": done.stderr, "stdout": done.stdout}


def assert_right_or_refused(table: Path, sql: str, right: list[tuple], *, may_refuse=True, **options) -> None:
    event = last_event("sql", sql, table=f"t={table}", **options)
    if event is None:
        assert may_refuse
    else:
        assert [tuple(row.values()) for row in event["rows"]] == right


def assert_right(table: Path, sql: str, right: list[tuple], **options) -> None:
    events = FIRSTLIGHT.events("sql", sql, table=f"t={table}", **options)
    assert [tuple(row.values()) for row in events[-1]["rows"]] == right


def refusal(table: Path, sql: str = "SELECT * FROM t", **options) -> str:
    return FIRSTLIGHT.fail("sql", sql, table=f"t={table}", **options)


def is_control(request) -> bool:
    return "control" in request.node.name


def rows_and_warnings(table: Path, sql: str, *words, **options) -> tuple[list[tuple], str]:
    last = FIRSTLIGHT.events("sql", sql, *words, table=f"t={table}", **options)[-1]
    return [tuple(row.values()) for row in last["rows"]], " ".join(last.get("warnings", []))
