"""Like `stopped_cluster.py`, with all that format 5 added.

    cd tests && python -m faults.stopped_format_5 BINARY COMMIT

Once the stopped cluster has been copied, its own build starts again and runs `carry_on`. A later build runs the same
on the copy, and must see the same.
"""

import base64
import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from faults.stopped_cluster import cluster_in, copy_objects, fill, pack, send_the_rest
from support.api import Api
from support.events import final
from support.lakes import written_by_spark
from support.processes import reserve_port, wait_until
from support.s3 import S3
from support.scans import windows
from support.streams import SCHEMA, reply_status, scan
from support.webhook import Webhook, running_webhook

#: The sink's address is stored, so its port is fixed. `free_ports` never gives this one.
WEBHOOK_PORT = 2398
#: A ping comes every 20 minutes, but for one silence. Berlin's clocks go back soon after the cluster stops.
FIRST_PING_S, PING_S = datetime(2023, 10, 27, tzinfo=UTC).timestamp(), 1200
ALTERED, DELIVERED, STOPPED, LAST, SILENT = 40, 80, 140, 300, range(180, 220)
SHIFTS = "TUMBLE(pings, scan_time, INTERVAL '6 hours'{})"
#: Each has this many windows by the last ping, and about half of them when the cluster stops.
WINDOWS = 14
CONTINUOUS = {
    "distincts": f"""SELECT id % 2 AS odd, count(DISTINCT depot) AS depots, median(id) AS middle, sum(charge) AS charged
        FROM {SHIFTS.format("")} GROUP BY ALL ORDER BY ALL""",
    "hops": """SELECT depot, count(*) AS n, max(goal) AS goal, min(doors) AS doors
        FROM HOP(pings, scan_time, INTERVAL '6 hours', INTERVAL '12 hours') JOIN goals USING (depot)
        LEFT JOIN large_depots USING (depot) GROUP BY ALL ORDER BY n DESC, depot LIMIT 3""",
    "berlin": f"SELECT count(*) AS n FROM {SHIFTS.format(', time_zone => ' + repr('Europe/Berlin'))}",
    "silences": f"SELECT count(*) AS n FROM {SHIFTS.format(', empty_windows => true')}",
    "totals": f"""SELECT lag(sum(id)) OVER (ORDER BY window_start) AS before, sum(count(*)) OVER (ORDER BY window_start)
        AS so_far FROM {SHIFTS.format("")} GROUP BY window_start""",
}
BAYS = f"SELECT sum(bay) AS bays, count(_unknown_keys) AS unknown FROM {SHIFTS.format('')}"
SAVED = [
    "CREATE VIEW large_depots AS SELECT * FROM depots WHERE doors > 2",
    "CREATE VIEW largest (depot) AS SELECT max(depot) FROM large_depots",
    "CREATE TABLE replaced AS SELECT 0 AS kg",
    "CREATE OR REPLACE TABLE replaced AS SELECT kg, count(*) AS n FROM parquet_parcels GROUP BY kg",
    "ALTER TABLE replaced RENAME TO weights",
]
QUERIES = [
    "SELECT count(DISTINCT parcel_id) AS n FROM large",
    "SELECT sum(parcel_id) AS ids FROM large",
    "SELECT parcel_id, count(*) AS n FROM large WHERE parcel_id IN (7, 70007) GROUP BY ALL ORDER BY ALL",
    "SELECT count(DISTINCT id) AS n, sum(kg) AS kg FROM keyed",
    "SELECT count(*) AS n, sum(id) AS ids FROM followed",
    "SELECT sum(id) AS ids FROM in_parts WHERE id > 1",
    "SELECT hub, count(*) AS n, sum(id) AS ids, sum(weight) AS weight FROM delta_by_id GROUP BY hub ORDER BY hub",
    "SELECT count(*) AS n, sum(kg) AS kg FROM audited",
    "SELECT count(*) AS n, sum(id) AS ids FROM history",
    "SELECT depot, goal FROM largest JOIN goals USING (depot)",
    "SELECT sum(kg * n) AS kg FROM weights",
    "SHOW CREATE VIEW largest",
]


@contextmanager
def sinks_webhook() -> Iterator[Webhook]:
    with ExitStack() as stack:

        def has_port() -> bool:
            with suppress(OSError):
                return bool(stack.enter_context(reserve_port(WEBHOOK_PORT)))
            return False

        wait_until(has_port, "no other run of the tests has the webhook's port")
        yield stack.enter_context(running_webhook(WEBHOOK_PORT))


def write(s3: S3, path: str, columns: dict, **options: object) -> None:
    pq.write_table(pa.table(columns), file := pa.BufferOutputStream(), compression="zstd", **options)
    s3.write(f"kept/{path}.parquet", file.getvalue())


def wait_for_sample(api: Api, name: str) -> None:
    api.json("POST", f"/v1/tables/{name}/sample")
    path = f"/v1/tables/{name}"
    wait_until(lambda: (api.json("GET", path)["sample"] or {}).get("state") in ("ready", None), f"{name} is sampled")


def add_tables(api: Api, s3: S3, scratch: Path) -> None:
    def add(name: str, folder: str, **options: object) -> None:
        api.json("PUT", f"/v1/tables/{name}", {"path": f"{s3.url}/kept/{folder}", "sample": "1/4"} | options)
        wait_for_sample(api, name)

    # It has just enough rows and ids to get a sample of ids, with its lists. Every block's bounds span nearly all ids.
    ids = np.arange(128_000, dtype=np.int32).reshape(-1, 8).T.ravel().repeat(63)
    write(s3, "large/0", {"parcel_id": ids}, use_dictionary=False, column_encoding="DELTA_BINARY_PACKED")
    add("large", "large", sample="1/1024")
    add("keyed", "parquet", sample_by="id")
    for number in range(3):
        write(s3, f"in_parts/{number}", {"id": [number] * 4096}, row_group_size=1)
    add("in_parts", "in_parts", sample="off")

    write(s3, "followed/0", {"id": range(900)})
    add("followed", "followed", follow_removals=True, check_every="1h")
    write(s3, "followed/1", {"id": range(900, 1000)})
    wait_for_sample(api, "followed")

    for file in filter(Path.is_file, (written_by_spark(scratch) / "delta_by_id").rglob("*")):
        s3.write(f"kept/{file.relative_to(scratch)}", file.read_bytes())
    add("delta_by_id", "delta_by_id")
    add("audited", "delta_by_id", snapshot="3")

    times = pa.array([0, 1_699_999_999, 1_700_000_050], pa.timestamp("s")).cast(pa.timestamp("us"))
    write(s3, "history/0", {"scan_time": times, "id": [1000, 2000, 4000]})
    add("history", "history", continuation={"stream": "scans", "cut_over": "2023-11-14T22:14:00Z"})


def ping(api: Api, numbers: range) -> None:
    for number in (number for number in numbers if number not in SILENT):
        record = scan(number, FIRST_PING_S + number * PING_S) | {"bay": number % 5}
        assert reply_status(api, "pings", [record], str(number)) == 200


def start_queries(api: Api, webhook: Webhook) -> None:
    """The sink is behind its query when the cluster stops."""
    forever = {"idle": "100years", "history": "100years"}
    api.json(
        "PUT", "/v1/streams/pings", {"schema": SCHEMA, "time": "scan_time", "lateness": "1h", "partitions": 1} | forever
    )
    for name, sql in CONTINUOUS.items():
        api.submit(sql, name=name, since="start")
    api.json("POST", "/v1/destinations", {"webhook": f"{webhook.url}/"})
    api.json("PUT", "/v1/sinks/pager", {"query": "silences", "to": {"webhook": f"{webhook.url}/pager"}})
    ping(api, range(ALTERED))
    api.json("PATCH", "/v1/streams/pings", {"add_columns": "bay INTEGER", "lateness": "2h", "retention": "100years"})
    api.submit(BAYS, name="bays", since="start")
    ping(api, range(ALTERED, DELIVERED))
    wait_until(lambda: api.json("GET", "/v1/sinks/pager")["delivered"] == 4, "the sink has sent four windows")
    webhook.answer = lambda _path: 503
    ping(api, range(DELIVERED, STOPPED))
    for name in [*CONTINUOUS, "bays"]:
        assert len(windows(api, name, 7)[0]) == 7


def fill_further(api: Api, s3: S3, webhook: Webhook, scratch: Path) -> None:
    add_tables(api, s3, scratch)
    api.json("POST", "/v1/tokens", {"user": "board", "role": "analyst", "until_error": "5%", "intervals": True})
    owner = replace(api, token=api.json("POST", "/v1/tokens", {"user": "owner", "role": "analyst"})["token"])
    for statement in SAVED:
        final(owner.run(statement))
    goals = b"depot,goal\n" + b"".join(b"D%d,%d\n" % (number, 10 * number) for number in range(1, 7))
    owner.json("PUT", "/v1/tables/goals/file", {"file_name": "goals.csv", "content": base64.b64encode(goals).decode()})
    for name in ("weights", "goals"):
        wait_for_sample(api, name)
    start_queries(api, webhook)


def as_text(rows: list[dict]) -> list[dict]:
    return [{column: str(value) for column, value in row.items()} for row in rows]


def carry_on(api: Api, s3: S3, webhook: Webhook) -> dict:
    """Uses all that the stopped cluster has, and returns what came of it. `scans` must have had its last records."""
    seen: dict = {sql: as_text(final(api.run(sql))["rows"]) for sql in QUERIES}
    plans = [api.json("POST", "/v1/explain", {"sql": sql})["text"] for sql in QUERIES[:4]]
    wanted = ["sample by parcel_id", "for its sample", " 2 of its 61 blocks", "sample by id"]
    seen["planned"] = {words: words in plan for words, plan in zip(wanted, plans, strict=True)}
    seen["tokens"] = {token["id"]: token for token in api.json("GET", "/v1/tokens")}

    s3.delete("kept/followed/1.parquet")
    write(s3, "followed/2", {"id": range(2000, 2050)})
    wait_for_sample(api, "followed")
    seen["followed"] = final(api.run("SELECT count(*) AS n, sum(id) AS ids FROM followed"))["rows"]

    webhook.answer = lambda _path: 200
    ping(api, range(STOPPED, LAST))
    for name in [*CONTINUOUS, "bays"]:
        published, error = windows(api, name, WINDOWS, 120)
        assert (error, len(published)) == (None, WINDOWS)
        seen[name] = [[it["seq"], it["start"], it["end"], as_text(it["rows"])] for it in published]
    wait_until(lambda: api.json("GET", "/v1/sinks/pager")["delivered"] >= WINDOWS, "the sink has caught up")
    seen["sent"] = [[it["seq"], it["rows"]] for it in webhook.taken("/pager") if it["seq"] <= WINDOWS]
    seen["pings"] = api.json("GET", "/v1/streams/pings")["definition"]
    wait_for_sample(api, "pings")
    seen["pinged"] = final(api.run("SELECT count(*) AS n, sum(bay) AS bays, count(_unknown_keys) AS k FROM pings"))[
        "rows"
    ]
    return seen


def make_archive(binary: Path, commit: str, folder: Path) -> None:
    with sinks_webhook() as webhook, cluster_in(folder) as (nodes, s3):
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        told = fill(nodes.start("a"), s3)
        nodes.stop("a")
        # Jobs are archived after a quarter of this, and nothing is deleted before all of it has passed.
        nodes.options["retention"] = "60s"
        nodes.start("a")
        archived = set(told["jobs"].values()) - {told["jobs"]["cancelled"]}
        wait_until(lambda: all(f"archive/jobs/{job}" in str(s3.list("kept")) for job in archived), "jobs are archived")
        nodes.stop("a")
        nodes.options["retention"] = "100years"
        fill_further(api := nodes.start("a"), s3, webhook, folder / "spark")
        told["jobs"]["recent"] = api.submit("SELECT sum(id) AS ids FROM followed", time_zone="Asia/Tokyo")
        told["endings"]["recent"] = list(api.watch(told["jobs"]["recent"]))[-1]
        told["tables"] = api.json("GET", "/v1/tables")
        nodes.stop("a")
        shutil.copytree(folder / "shared", folder / "stopped" / "shared", symlinks=True)
        copy_objects(s3, folder / "stopped")

        webhook.posts.clear()
        send_the_rest(api := nodes.start("a"))
        told["carried on"] = carry_on(api, s3, webhook)
    pack(commit, folder / "stopped", told)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), sys.argv[2], Path(scratch))
