"""The reference workload: a month of shipment scans, and six queries that run unchanged on DuckDB."""

from dataclasses import dataclass
from pathlib import Path
from textwrap import dedent
from typing import Literal

from support.tables import Table, Tables

LAYOUTS = ("in_order", "compacted", "by_depot", "bad_clocks", "incidents")
"""The ways in which `firstlight generate` can store the scans."""


@dataclass(frozen=True)
class Query:
    name: str
    kind: Literal["estimate", "topk", "exact"]
    """How its early answers are scored. Those of an `exact` query have no intervals, so only the last is usable."""
    keys: tuple[str, ...]
    sql: str


def reference_tables(folder: Path) -> Tables:
    """The tables that `firstlight generate` writes in `folder`."""
    return {name: Table(folder.resolve() / name) for name in ("scans", "depots")}


def query(name: str, kind: str, keys: str, sql: str) -> Query:
    return Query(name, kind, tuple(keys.split()), dedent(sql).strip())


LATE_BY_DEPOT = query(
    "late_by_depot",
    "estimate",
    "depot",
    """
    SELECT depot,
           count(*) AS n,
           avg(CASE WHEN scan_time > promised_time THEN 1 ELSE 0 END) AS late_rate
    FROM scans
    WHERE event = 'delivered'
    GROUP BY depot
    """,
)

# A join with a small table, grouped by the column that the log is sorted on.
LATE_BY_REGION_DAY = query(
    "late_by_region_day",
    "estimate",
    "region day",
    """
    SELECT d.region, date_trunc('day', s.scan_time) AS day,
           count(*) AS n,
           avg(CASE WHEN s.scan_time > s.promised_time THEN 1 ELSE 0 END) AS late_rate
    FROM scans s JOIN depots d ON s.depot = d.depot
    WHERE s.event = 'delivered'
    GROUP BY d.region, date_trunc('day', s.scan_time)
    """,
)

# Most blocks can be skipped from their statistics.
STORM_WEEK = query(
    "storm_week",
    "estimate",
    "depot service",
    """
    SELECT depot, service, count(*) AS n,
           sum(weight_kg) AS kg, sum(charge) AS revenue, stddev_samp(weight_kg) AS kg_spread
    FROM scans
    WHERE scan_time >= TIMESTAMP '2026-12-19 00:00:00' AND scan_time < TIMESTAMP '2026-12-26 00:00:00'
    GROUP BY depot, service
    """,
)

# Two million skewed keys that recur all through the log: where early sending loses combining.
TOP_CUSTOMERS = query(
    "top_customers",
    "topk",
    "customer_id",
    """
    SELECT customer_id, count(*) AS scans, sum(charge) AS revenue
    FROM scans
    GROUP BY customer_id
    ORDER BY scans DESC, customer_id
    LIMIT 100
    """,
)

CUSTOMERS_BY_DEPOT = query(
    "customers_by_depot",
    "exact",
    "depot",
    """
    SELECT depot, count(DISTINCT customer_id) AS customers
    FROM scans
    GROUP BY depot
    """,
)

# Two stages. The first has a group for every shipment: a shuffle that combining cannot shrink.
TRANSIT_BY_SERVICE = query(
    "transit_by_service",
    "exact",
    "service",
    """
    SELECT service, count(*) AS shipments,
           avg(CASE WHEN last_scan > promised THEN 1 ELSE 0 END) AS late_rate
    FROM (SELECT shipment_id, min(service) AS service, count(*) AS scans,
                 max(scan_time) AS last_scan, max(promised_time) AS promised
          FROM scans
          GROUP BY shipment_id) AS shipments
    WHERE scans = 6
    GROUP BY service
    """,
)

REFERENCE_QUERIES = (
    LATE_BY_DEPOT,
    LATE_BY_REGION_DAY,
    STORM_WEEK,
    TOP_CUSTOMERS,
    CUSTOMERS_BY_DEPOT,
    TRANSIT_BY_SERVICE,
)
