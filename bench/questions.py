"""What analysts ask of the reference tables: varied queries with fresh constants, mostly about recent days.

Query shapes and time ranges are sampled without replacement, so that every rush has about the same mix.
"""

from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from random import Random

from support.workload import Query

LOG_START, LOG_END = datetime(2026, 12, 1), datetime(2026, 12, 31)
SPANS_DAYS = (1, 2, 3, 5, 7, 7, 14, 21, 30, 30)
MEAN_AGE_DAYS = 2

SERVICES = ("ground", "express", "overnight")
EVENTS = ("pickup", "inbound", "sorted", "outbound", "out_for_delivery")
REGIONS = ("north", "south", "east", "west", "central", "coast", "islands", "metro")

KEYS = {
    "depot": "s.depot",
    "service": "s.service",
    "event": "s.event",
    "region": "d.region",
    "is_hub": "d.is_hub",
    "day": "date_trunc('day', s.scan_time)",
    "hour_of_day": "extract(hour FROM s.scan_time)",
    "size": "CASE WHEN s.weight_kg < 1 THEN 'small' WHEN s.weight_kg < 10 THEN 'medium' ELSE 'other' END",
    "customer_id": "s.customer_id",
    "scanner_id": "s.scanner_id",
}
# A query that groups by `customer_id` or `scanner_id` is a top-k query.
GROUPINGS = (
    *["depot"] * 5,
    *["depot service", "service", "event service", "size", "size service", ""],
    *["region", "region service", "is_hub service", "region day"],
    *["day", "day service", "hour_of_day"],
    *["customer_id", "scanner_id"],
)


def questions(random: Random, count: int) -> list[Query]:
    """`count` queries, no two the same."""
    groupings, spans = _deck(random, GROUPINGS), _deck(random, SPANS_DAYS)
    found: dict[str, Query] = {}
    while len(found) < count:
        query = _question(random, f"q{len(found)}", tuple(next(groupings).split()), next(spans))
        found.setdefault(query.sql, query)
    return list(found.values())


def heavy_question(random: Random) -> Query:
    """A query that reads most of the log, has large state, and is of no use until it is exact."""
    period = recent_period(random, random.choice([14, 21, 30]))
    if random.random() < 0.5:
        key = random.choice(["depot", "service"])
        sql = f"SELECT {key}, count(DISTINCT customer_id) AS customers FROM scans s WHERE {period} GROUP BY {key}"
        return Query("customers", "exact", (key,), sql)
    return _scans_by_shipment(period)


def scans_by_shipment(random: Random, span_days: int) -> Query:
    """The heavy question that is a grouping of a grouping."""
    return _scans_by_shipment(recent_period(random, span_days))


def _scans_by_shipment(period: str) -> Query:
    shipments = f"SELECT shipment_id, count(*) AS scans FROM scans s WHERE {period} GROUP BY shipment_id"
    return Query("shipments", "exact", ("scans",), f"SELECT scans, count(*) AS n FROM ({shipments}) t GROUP BY scans")


def _deck(random: Random, cards: Sequence) -> Iterator:
    while True:
        yield from random.sample(cards, len(cards))


def _question(random: Random, name: str, keys: tuple[str, ...], span_days: int) -> Query:
    top = bool({"customer_id", "scanner_id"} & set(keys))
    filters = [recent_period(random, span_days), *random.sample(_filters(random), random.choice([0, 1, 1]))]
    aggregates = ["count(*) AS n", *random.sample(_aggregates(random), random.choice([1, 1, 2]))]
    if "event" not in keys and random.random() < 0.5:
        filters.append("s.event = 'delivered'")
        aggregates[1] = "avg(CASE WHEN s.scan_time > s.promised_time THEN 1 ELSE 0 END) AS late_rate"
    elif "event" not in keys and random.random() < 0.3:
        filters.append(f"s.event = '{random.choice(EVENTS)}'")

    joined = any(part.startswith("d.") for part in [*filters, *(KEYS[key] for key in keys)])
    clauses = [
        "SELECT " + ", ".join([f"{KEYS[key]} AS {key}" for key in keys] + aggregates),
        "FROM scans s" + (" JOIN depots d ON s.depot = d.depot" if joined else ""),
        "WHERE " + " AND ".join(filters),
    ]
    if keys:
        clauses.append("GROUP BY " + ", ".join(KEYS[key] for key in keys))
    if top:
        clauses.append(f"ORDER BY n DESC, {keys[0]} LIMIT {random.choice([10, 20, 50])}")
    return Query(name, "topk" if top else "estimate", keys, " ".join(clauses))


def recent_period(random: Random, span_days: int) -> str:
    span = timedelta(days=span_days) - timedelta(minutes=random.randrange(180))
    age = timedelta(minutes=round(random.expovariate(1 / MEAN_AGE_DAYS) * 24 * 60))
    start = max(LOG_START, LOG_END - age - span)
    return f"s.scan_time >= TIMESTAMP '{start}' AND s.scan_time < TIMESTAMP '{start + span}'"


def _filters(random: Random) -> list[str]:
    return [
        f"s.service = '{random.choice(SERVICES)}'",
        f"s.service <> '{random.choice(SERVICES)}'",
        f"s.weight_kg > {random.uniform(0.2, 4):.2f}",
        f"s.charge < {random.uniform(6, 30):.2f}",
        f"s.customer_id > {random.randrange(10, 2000)}",
        f"s.depot <= 'D{random.randrange(50, 400):03}'",
        f"d.region IN {tuple(random.sample(REGIONS, 3))}",
    ]


def _aggregates(random: Random) -> list[str]:
    return [
        "sum(s.weight_kg) AS kg",
        "avg(s.weight_kg) AS mean_kg",
        "stddev_samp(s.weight_kg) AS kg_spread",
        "sum(s.charge) AS revenue",
        "avg(s.charge) AS mean_charge",
        "CAST(sum(s.charge) AS DOUBLE) / count(s.weight_kg) AS charge_per_weighing",
        f"avg(CASE WHEN s.weight_kg > {random.uniform(5, 12):.1f} THEN 1 ELSE 0 END) AS heavy_rate",
        f"count(*) FILTER (WHERE s.charge > {random.uniform(4.5, 6):.2f}) AS dear",
    ]
