"""Flink as a peer, from the jars that `scripts/install-flink` fetches. It is given every advantage that a user could.

One JVM does all the runs, so it is warm. Nothing crosses a network between its tasks, and it is told of only the
four columns that the query reads, so its parser skips the rest.
"""

import json
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from bench.streams.scans import LATENESS_S, QUERY
from support.events import Row

JARS = Path(__file__).resolve().parents[2] / ".cache" / "flink"
SETTINGS = {
    "execution.checkpointing.mode": "EXACTLY_ONCE",
    "execution.checkpointing.interval": "10s",
    "pipeline.object-reuse": "true",
    "table.optimizer.agg-phase-strategy": "TWO_PHASE",
    "taskmanager.memory.managed.size": "1g",
}


@dataclass(frozen=True)
class Flink:
    process: subprocess.Popen
    folder: Path

    def run(self, statement: str) -> None:
        print(" ".join(statement.split()), file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "done\n", (self.folder / "log").read_text()[-6000:]

    def drain(self, name: str, brokers: str, topic: str, window_s: int) -> None:
        """Reads the topic as a stream, and stops at what is now its end."""
        self.run(f"""CREATE TABLE {name} (scan_time TIMESTAMP(3), depot STRING, promised_time TIMESTAMP(3),
            charge DECIMAL(12,2), WATERMARK FOR scan_time AS scan_time - INTERVAL '{LATENESS_S}' SECOND)
            WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = '{brokers}', 'topic' = '{topic}',
            'properties.isolation.level' = 'read_committed', 'format' = 'json',
            'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset')""")
        windows = f"TUMBLE(TABLE {name}, DESCRIPTOR(scan_time), INTERVAL '{window_s}' SECOND)"
        self.run(f"""CREATE TABLE {name}_windows WITH ('connector' = 'filesystem', 'path' = '{self.folder / name}',
            'format' = 'json') AS {QUERY.format(windows)}, window_end""")

    def windows(self, name: str) -> list[tuple[datetime, list[Row]]]:
        """The windows that Flink committed, in the format of Firstlight's events."""
        windows = defaultdict(list)
        for part in (self.folder / name).glob("part-*"):
            for line in part.read_text().splitlines():
                row = json.loads(line, parse_float=str)
                row |= {"window_start": row["window_start"].replace(" ", "T") + "Z", "paid": str(row["paid"])}
                windows[datetime.fromisoformat(row["window_start"])].append(row)
        return sorted(windows.items())


@contextmanager
def running_flink(folder: Path, parallelism: int) -> Iterator[Flink]:
    assert JARS.exists(), "there is no Flink to compare with: run `scripts/install-flink`"
    folder.mkdir()
    subprocess.run(["javac", "-cp", f"{JARS}/*", "-d", folder, Path(__file__).with_name("Statements.java")], check=True)
    own = {"parallelism.default": parallelism, "execution.checkpointing.dir": (folder / "checkpoints").as_uri()}
    # This collector costs the least CPU, and a backlog does not mind its pauses.
    java = ["java", "-Xms4g", "-Xmx4g", "-XX:+UseParallelGC", "-cp", f"{JARS}/*:{folder}", "Statements"]
    java += [f"{name}={value}" for name, value in (SETTINGS | own).items()]
    with (folder / "log").open("w") as log:
        process = subprocess.Popen(java, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
    try:
        yield Flink(process, folder)
    finally:
        process.kill()
        process.wait()
