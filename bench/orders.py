"""A second table, with what the reference one lacks: NULL keys and values, dates, long strings and many partitions."""

from datetime import date, timedelta
from pathlib import Path
from random import Random

import duckdb

from support.oracle import SETTINGS
from support.tables import Table
from support.workload import Query

FIRST_DAY, DAYS = date(2026, 7, 1), 180

KEYS = {
    "shop": "shop",
    "channel": "channel",
    "category": "category",
    "courier": "courier",
    "day": "day",
    "week": "date_trunc('week', due)",
}
GROUPINGS = (*["shop"] * 4, "channel", "category", "courier", "category channel", "day", "week", "")

LATE_RATE = "avg(CASE WHEN delivered > due THEN 1.0 ELSE 0.0 END) AS late_rate"
LATE_BY_SHOP = Query(
    "late_by_shop", "estimate", ("shop",), f"SELECT shop, count(*) AS n, {LATE_RATE} FROM orders GROUP BY shop"
)


def write_orders(folder: Path, rows: int, seed: int) -> Table:
    """Has DuckDB write the table, with a folder for each day, unless it is there. Its keys are unevenly frequent."""
    if not folder.exists():
        db = duckdb.connect().execute(SETTINGS)
        db.execute(f"CREATE MACRO draw(i, salt) AS hash(hash(i * 32 + salt) // 2 + {seed}) % 1000000 / 1e6")
        db.execute(f"""
            COPY (
                SELECT DATE '{FIRST_DAY}' + (i * {DAYS} // {rows})::INT AS day,
                    if(draw(i, 1) < 0.02, NULL, 'shop-' || floor(300 * draw(i, 2) ** 1.5)::INT) AS shop,
                    ['web', 'web', 'app', 'phone', NULL][1 + floor(4.2 * draw(i, 3))::INT] AS channel,
                    'Home and garden / ' || md5(floor(120 * draw(i, 4) ** 2)::VARCHAR) || ' / Other goods' AS category,
                    if(draw(i, 5) < 0.1, NULL, floor(40 * draw(i, 6) ** 2)::INT) AS courier,
                    day + 2 + floor(4 * draw(i, 7))::INT AS due,
                    if(draw(i, 8) < 0.08, NULL, day + 1 + floor(5 * draw(i, 9) ** 2)::INT) AS delivered,
                    if(draw(i, 10) < 0.03, NULL, (3 + 200 * draw(i, 11) ** 3)::DECIMAL(12, 2)) AS price,
                    if(draw(i, 12) < 0.2, NULL, 30 * draw(i, 13) ** 2) AS km,
                    if(draw(i, 14) < 0.05, NULL, 1 + floor(6 * draw(i, 15) ** 3)::INT) AS items,
                    if(draw(i, 16) < 0.04, NULL, if(draw(i, 17) < 0.2, 'returned', 'kept')) AS outcome
                FROM range({rows}) AS numbers(i)
            ) TO '{folder}' (FORMAT parquet, COMPRESSION zstd, PARTITION_BY (day))""")
    return Table(folder.resolve())


def order_questions(random: Random, count: int) -> list[Query]:
    return [_question(random, f"q{number}") for number in range(count)]


def _question(random: Random, name: str) -> Query:
    keys, span = tuple(random.choice(GROUPINGS).split()), random.choice((30, 60, 90, 150, 175))
    start = FIRST_DAY + timedelta(random.randrange(DAYS - span))
    filters = [
        f"channel = '{random.choice(('web', 'app'))}'",
        f"price > {random.uniform(4, 20):.2f}",
        f"km < {random.uniform(8, 25):.1f}",
        f"courier <> {random.randrange(5)}",
        f"category LIKE '%{random.choice('abcdef')}%'",
        "delivered IS NOT NULL",
    ]
    aggregates = [
        LATE_RATE,
        "avg(CASE WHEN outcome = 'returned' THEN 1.0 ELSE 0.0 END) AS return_rate",
        f"sum(price * {random.uniform(1.05, 1.3):.2f}) AS gross",
        "avg(price) AS mean_price",
        "avg(km) AS mean_km",
        "sum(items) AS sold",
        f"count(*) FILTER (WHERE price > {random.uniform(5, 30):.2f}) AS dear",
    ]
    conditions = [f"day >= DATE '{start}' AND day < DATE '{start + timedelta(span)}'"]
    conditions += random.sample(filters, random.choice([0, 1, 1]))
    cells = [f"{KEYS[key]} AS {key}" for key in keys]
    cells += ["count(*) AS n", *random.sample(aggregates, random.choice([1, 1, 2]))]
    sql = f"SELECT {', '.join(cells)} FROM orders WHERE {' AND '.join(conditions)}"
    return Query(name, "estimate", keys, sql + (f" GROUP BY {', '.join(KEYS[key] for key in keys)}" if keys else ""))
