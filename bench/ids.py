"""What the samples of ids give with no option: how soon estimates are usable, what lookups read, and what it all costs.

Jobs pause for a cut after each twentieth of their chunks, so only the figures of CPU depend on the machine.
"""

import re
from statistics import median

from bench.meter import metered
from bench.stage import Stage, common_options, set_stage
from support.accuracy import Gate, Truth
from support.events import estimates, final
from support.pause_points import between_cuts
from support.workload import CUSTOMERS_BY_DEPOT, TRANSIT_BY_SERVICE, Query

SELF_JOIN = """SELECT p.service, count(*) AS n, avg(date_diff('second', p.scan_time, d.scan_time)) / 3600 AS hours
    FROM scans p JOIN scans d USING (shipment_id) WHERE p.event = 'pickup' AND d.event = 'delivered' GROUP BY 1"""
WINDOW = """SELECT event, count(*) AS n, avg(epoch(gap)) / 3600 AS hours
    FROM (SELECT event, lead(scan_time) OVER (PARTITION BY shipment_id ORDER BY scan_time, event) - scan_time AS gap
          FROM scans) WHERE gap IS NOT NULL GROUP BY 1"""
QUERIES = [
    TRANSIT_BY_SERVICE,
    CUSTOMERS_BY_DEPOT,
    Query("a self-join", "estimate", ("service",), SELF_JOIN),
    Query("a window", "estimate", ("event",), WINDOW),
]
LOOKUPS = 25


def estimate(stage: Stage, query: Query, runs: int) -> None:
    api, truth, gate = stage.cluster.api, Truth(query, stage.peer), Gate()
    events = api.run(f"{query.sql} {between_cuts(20)}", every="10ms")
    assert not stage.peer.run(query.sql).difference(final(events)["rows"]), query.name
    usable = next((it for it in estimates(events) if it["usable"]), None)
    gate.add(truth, usable)
    print(f"{query.name}: " + (f"usable at {usable['coverage']:.1%}; {gate}" if usable else "usable only when exact"))
    for blocking in (False, True):
        spent = []
        for _ in range(runs):
            with metered(stage.node_pids) as usage:
                api.run(query.sql, blocking=blocking)
            spent.append(f"{usage.cpu_s:.1f}")
        print(f"  CPU s to the exact answer{', blocking' if blocking else ''}:", *spent, flush=True)


def look_up(stage: Stage, column: str) -> None:
    ids = (
        f"SELECT DISTINCT {column} AS id FROM scans ORDER BY hash(id, {stage.random.randrange(2**31)}) LIMIT {LOOKUPS}"
    )
    shares = []
    for row in stage.peer.run(ids).rows:
        sql = f"SELECT count(*) AS n, max(scan_time) AS last FROM scans WHERE {column} = {row['id']}"
        assert not stage.peer.run(sql).difference(final(stage.cluster.api.run(sql))["rows"]), sql
        scan = re.search(r"(\d+) of its (\d+) blocks(?:, after (\d+))?", stage.cluster.run("explain", sql))
        shares.append((int(scan[1]) + int(scan[3] or 0)) / int(scan[2]))
    print(f"Blocks read for one {column}: median {median(shares):.1%}, most {max(shares):.1%}")


def main() -> None:
    options = common_options(__doc__).parse_args()
    with set_stage(options) as stage:
        table = stage.cluster.api.json("GET", "/v1/tables/scans")
        for sample in [table["sample"] | {"column": "rows"}, *table["sample"].get("ids", [])]:
            print(f"1/{sample['one_in']} by {sample['column']}: {sample['bytes'] / table['bytes']:.1%} of the bytes")
        for column in ("customer_id", "shipment_id"):
            look_up(stage, column)
        for query in QUERIES:
            estimate(stage, query, options.runs)


if __name__ == "__main__":
    main()
