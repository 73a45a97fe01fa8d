"""Random joins of three to ten relations, in which the planner has orders to choose and tables to reduce.

Each relation gives the integers `id`, `k` and `m`, the text `s` and the date `dt`.
"""

from random import Random

FILTERS = ("id < 9", "id BETWEEN 3 AND 25", "k = 2", "m IN (0, 1, 7)", "s = 'a'", "k IS NULL", "id % 5 = 1", "m > 11")
DERIVED = (
    "SELECT * FROM {table} WHERE {filter}",
    "SELECT * FROM {table} WHERE {filter}",
    "SELECT id, max(k) AS k, count(*) AS m, min(s) AS s, max(dt) AS dt FROM {table} GROUP BY id",
    "SELECT m AS id, k, count(*) AS m, min(s) AS s, max(dt) AS dt FROM {table} GROUP BY 1, 2 HAVING count(*) > 1",
    "SELECT m AS id, max(k) AS k, count(*) AS m, min(s) AS s, max(dt) AS dt FROM {table} GROUP BY ROLLUP (1)",
    "SELECT id, k, m, s, dt FROM {table} WHERE {filter} UNION ALL SELECT id, m, k, p, dt FROM u",
    "SELECT x.id, y.k, x.m, y.s, x.dt FROM {table} x LEFT JOIN t y ON x.id = y.id AND y.k > 0",
    "SELECT id, rank() OVER (PARTITION BY m ORDER BY id) AS k, m, s, dt FROM {table}",
    "SELECT * FROM {table} ORDER BY k, id LIMIT 20",
)
KINDS = ("JOIN",) * 9 + ("LEFT JOIN",) * 4 + ("RIGHT JOIN", "FULL JOIN")


def query(rng: Random) -> str:
    names = [f"r{number}" for number in range(rng.choice([3, 3, 3, 4, 4, 5, 6, 10]))]
    tables = f"{_relation(rng, len(names))} r0"
    for place, name in enumerate(names[1:], 1):
        tables += f" {rng.choice(KINDS)} {_relation(rng, len(names))} {name} ON {_match(rng, name, names[:place])}"
    where = " AND ".join(_condition(rng, names) for _ in range(rng.choice([0, 1, 1, 2]))) or "true"
    one, other = rng.choices(names, k=2)
    totals = ", ".join(["count(*) AS n", *(f"sum({name}.id) AS {name}" for name in rng.sample(names, 2))])
    return rng.choice(
        [
            f"SELECT {totals} FROM {tables} WHERE {where}",
            f"SELECT {one}.s, {other}.k, {totals} FROM {tables} WHERE {where} GROUP BY 1, 2",
            f"SELECT {one}.id, {other}.m FROM {tables} WHERE {where} ORDER BY 1, 2 LIMIT 30",
            f"SELECT r0.k FROM {tables} WHERE {where} ORDER BY 1 DESC NULLS FIRST LIMIT 9 OFFSET 30",
        ]
    )


def _relation(rng: Random, relations: int) -> str:
    table = rng.choice("ttttuuuuv" if relations < 5 else "tu")
    derived = rng.choice(DERIVED).format(table=table, filter=rng.choice(FILTERS))
    return f"({derived})" if rng.random() < 1.7 / relations else table


def _match(rng: Random, name: str, earlier: list[str]) -> str:
    """One side of the first equality is an `id`, so that rows seldom multiply."""
    first, second = rng.choices(earlier, k=2)
    key = rng.choice(
        [f"{name}.id = {first}.{column}" for column in ("id", "id", "k", "m")] + [f"{name}.m = {first}.id"]
    )
    column, order = rng.choice(["k", "m", "s", "dt"]), rng.choice(["=", "=", "<>", "<=", "IS NOT DISTINCT FROM"])
    further = [f" AND {name}.{column} {order} {second}.{column}", f" AND {name}.k + 1 > {second}.m"]
    return key + rng.choices(["", *further], [12, 4, 1])[0]


def _condition(rng: Random, names: list[str]) -> str:
    (one, other), negation = rng.sample(names, 2), rng.choice(["", "", "NOT "])
    return rng.choice(
        [
            f"{one}.{rng.choice(FILTERS)}",
            f"{one}.{rng.choice(FILTERS)}",
            f"({one}.{rng.choice(FILTERS)} OR {other}.{rng.choice(FILTERS)})",
            f"{one}.k = {other}.{rng.choice('km')}",
            f"{one}.{rng.choice(['id', 'k'])} {negation}IN (SELECT id FROM {_relation(rng, 2)} e)",
            f"{negation}EXISTS (SELECT 1 FROM {_relation(rng, 3)} e WHERE {_match(rng, 'e', names)})",
        ]
    )
