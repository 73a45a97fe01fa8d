"""Small jobs of SQL and of commands, and how they end."""

import base64
import json
from pathlib import Path

from support.api import lines_of
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster


def cluster_in(folder: Path, **options):
    return running_cluster(Firstlight(), folder, allow_output=folder / "out", **options)


def write_lines(folder: Path, files: int, lines: int) -> Path:
    folder.mkdir()
    for file in range(files):
        (folder / f"{file}.txt").write_text("".join(f"k{n % 7} {n}\n" for n in range(lines)))
    return folder


def commands(lines: Path, mapper: str, reducer: str, files: dict[str, str] | None = None, **options) -> dict:
    code = {"commands": {"steps": [{"mapper": mapper, "reducer": reducer}]}}
    sent = {name: base64.b64encode(text.encode()).decode() for name, text in (files or {}).items()}
    return {"program": {"input": {"lines": str(lines)}, "code": code}, "files": sent, **options}


def submit(cluster: Cluster, body: dict) -> str:
    return cluster.api.json("POST", "/v1/jobs", body)["job"]


def last_event(cluster: Cluster, job: str) -> dict:
    with cluster.api.open("GET", f"/v1/jobs/{job}/events?omit_large=true") as reply:
        *_, line = lines_of(reply)
    return json.loads(line)


def ending(event: dict) -> str:
    return event.get("message", event["type"])
