"""Everyday SQL whose exact answer DuckDB judges, and hostile SQL that must harm nobody else.

Both are sent all through the faults, beside the main load. `--without` takes a subject, or one statement's name.
"""

import itertools
import json
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from decimal import Decimal, InvalidOperation
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from .clients import BROKEN, ENDINGS, SILENCE_S, Client

TABLES = {
    "t": """SELECT id::BIGINT id, k::INT k, x::INT x, dt::DATE dt, ts::TIMESTAMP ts FROM (VALUES
        (1, 1, 10, '2024-02-29', '2024-02-29 23:59:59'), (2, 1, 20, '2024-01-31', '2024-01-31 00:00:00'),
        (3, 2, NULL, '1999-12-31', '1999-12-31 23:59:59'), (4, 2, -5, NULL, NULL),
        (5, NULL, 7, '2025-12-31', '2025-12-31 12:00:00'), (6, 3, 7, '2023-06-01', '2023-06-01 00:00:00'),
        (7, 3, 0, '2024-03-31', '2024-03-31 01:30:00'), (8, NULL, NULL, '2020-01-01', '2020-01-01 00:00:01'))
        v(id, k, x, dt, ts)""",
    "u": """SELECT id::BIGINT id, k::INT k, y::INT y FROM (VALUES
        (1, 1, 100), (2, 1, NULL), (3, 2, 5), (4, 4, 7), (5, NULL, 20), (6, 4, 7)) v(id, k, y)""",
    # No two rows tie on `arrived - due`, and no two depots on their share of late trips.
    "trips": """SELECT i id, 'depot' || i % 6 depot, (i * 7919 % 600)::BIGINT + 1000 * i arrived, 1000 * i due,
        (i // 6 % 10 <= i % 6)::BIGINT late FROM range(600) r(i)""",
    "signs": "SELECT i::INT i FROM (VALUES (-170), (0), (0), (170), (5), (6)) v(i)",
}
ROWS_IN_A_BLOCK = {"trips": 50, "signs": 4}
HOSTILE_S = 6  # how long a hostile statement runs before it is cancelled


@dataclass(frozen=True)
class Statement:
    """`may_refuse` is for what the guides never promised. `rows` stands in for DuckDB where its answer is not fixed."""

    subject: str
    sql: str
    is_ordered: bool = False
    may_refuse: bool = False
    rows: tuple = ()


def of(subject: str, named: dict[str, str], **how) -> dict[str, Statement]:
    return {name: Statement(subject, sql, **how) for name, sql in named.items()}


TOP = "WITH top AS (SELECT depot, id FROM trips ORDER BY late DESC LIMIT 3)"
STATEMENTS = of(
    "sort_keys",
    {
        "plain_order": "SELECT id, arrived - due AS d FROM trips ORDER BY d DESC LIMIT 3",
        "hidden_columns": "SELECT id FROM trips ORDER BY arrived - due DESC LIMIT 3",
        "hidden_aggregates": "SELECT depot FROM trips GROUP BY depot ORDER BY sum(late) / count(*) DESC LIMIT 3",
        "hidden_types": "SELECT depot FROM trips ORDER BY (arrived - due) * length(depot) + late, id LIMIT 40",
        "hidden_in_a_large_table": "SELECT id FROM half ORDER BY cents * kg - customer DESC, id LIMIT 10",
        "inner_order": "SELECT * FROM (SELECT id FROM t ORDER BY id DESC) q LIMIT 3",
        "order_in_with": "WITH ranked AS (SELECT id FROM trips ORDER BY id DESC) SELECT * FROM ranked LIMIT 3",
    },
    is_ordered=True,
)
STATEMENTS |= of(
    "subqueries",
    {
        "plain_exists": "SELECT id FROM t WHERE EXISTS (SELECT * FROM u WHERE u.k = t.k)",
        "exists_join": """SELECT id FROM t
            WHERE EXISTS (SELECT * FROM u JOIN t v ON v.id = u.id + 2 WHERE v.id = t.id)""",
        "in_join": "SELECT id FROM t WHERE k IN (SELECT v.id FROM u JOIN t v ON v.k = u.k WHERE u.id = t.id)",
        "count_join": """SELECT id,
            (SELECT count(*) FROM u JOIN t v ON v.k = u.k WHERE u.id = t.id AND v.id = t.k) AS n FROM t""",
        "lateral_join": """SELECT t.id AS a, q.id AS b
            FROM t, LATERAL (SELECT v.id FROM u JOIN t v ON v.id = u.id + 1 WHERE u.id = t.id) q""",
        "null_equals_null": "SELECT id FROM t WHERE x = (SELECT max(y) FROM u WHERE u.id > t.id)",
    },
)
STATEMENTS |= of(
    "subqueries",
    {
        "all_of_max": "SELECT id FROM t WHERE x > ALL (SELECT max(y) FROM u WHERE u.k = t.k)",
        "any_of_count": "SELECT id FROM t WHERE x > ANY (SELECT count(*) FROM u WHERE u.k = t.k)",
        "inner_having": "SELECT id, (SELECT max(y) FROM u WHERE u.k = t.k HAVING count(*) < 2) AS m FROM t",
        "lateral_distinct": "SELECT t.id, q.y FROM t, LATERAL (SELECT DISTINCT y FROM u WHERE u.id > t.id) q",
    },
    may_refuse=True,
)
STATEMENTS |= of(
    "subqueries",
    {"limit_used_twice": f"{TOP} SELECT count(*) AS n FROM top a JOIN top b ON a.depot = b.depot AND a.id = b.id"},
    may_refuse=True,
    rows=((3,),),
)
STATEMENTS |= of(
    "everyday_sql",
    {
        "tagged_totals": """SELECT * FROM (SELECT 't' tag, count(*) n FROM t UNION ALL SELECT 'u', count(*) FROM u)
            WHERE tag = 'u'""",
        "having_a_subquery": "SELECT count(*) AS n FROM t HAVING (SELECT max(y) FROM u) > 1000",
        "outer_join_of_nulls": """SELECT t.id AS a, v.id AS b
            FROM t LEFT JOIN t v ON t.k IS NOT DISTINCT FROM v.k WHERE t.x = v.x""",
        "cast_in_a_filter": "SELECT count(*) AS n FROM signs WHERE i::BOOLEAN IS FALSE",
        "full_join_on_parts": """SELECT a.id AS a, b.id AS b
            FROM t a FULL JOIN t b ON month(a.ts) = b.k AND day(a.ts) = b.x + 9""",
    },
)
STATEMENTS |= of(
    "everyday_sql",
    {
        "star_using": "SELECT * FROM (SELECT k, id FROM u) z JOIN (SELECT k, x FROM t) a USING (k)",
        "alias_in_order": "SELECT id % 3 AS id FROM t ORDER BY abs(id) DESC LIMIT 2",
        "unquoted_date": "SELECT id FROM t WHERE dt > 2024-01-01",
        "text_in_case": "SELECT max(CASE WHEN x > 5 THEN x ELSE '5' END) AS m FROM t",
        "minutes_of_a_span": "SELECT id, extract(minute FROM ts - TIMESTAMP '1999-01-01') AS m FROM t",
        "dollar_in_replacement": "SELECT regexp_replace('price', 'price', '$5') AS s",
        "overflow": "SELECT x * 2 AS y FROM (SELECT 9223372036854775807 x)",
    },
    may_refuse=True,
)
GROWN = "replace(repeat('a', 30000), 'a', repeat('{}', 100))"
HOSTILE = of(
    "hostile",
    {
        "wide_cube": "SELECT count(*) FROM t GROUP BY k, CUBE ({})".format(", ".join(f"x + {n}" for n in range(26))),
        "long_search": "SELECT strpos(repeat('a', 10000000), repeat('a', 5000000) || 'b0')",
        "long_distance": f"SELECT levenshtein({GROWN.format('a')}, {GROWN.format('b')})",
        "long_name": f'SELECT id AS "{"a" * 300_000}" FROM half LIMIT 10000',
        "long_error": "SELECT CAST(repeat(depot, 500000) AS INT) FROM trips WHERE id = 1",
        "long_padding": "SELECT length(lpad('a', 260000000 + id::INT, '😀')) FROM t WHERE id = 1",
        "cross_join": "SELECT count(DISTINCT a.id * 7 + b.id * 1000003) FROM half a, trips b",
    },
)
NAMES = {name for key, it in (STATEMENTS | HOSTILE).items() for name in (key, it.subject)}


def chosen(statements: dict[str, Statement], without: list[str]) -> list[str]:
    return [name for name, it in statements.items() if not {name, it.subject} & set(without)]


def add_small_tables(admin: Client) -> None:
    for name, sql in TABLES.items():
        path = admin.s.out / "data" / f"{name}.parquet"
        pq.write_table(duckdb.sql(sql).to_arrow_table(), path, row_group_size=ROWS_IN_A_BLOCK.get(name, 2))
        status, _ = admin.s.call("add " + name, None, admin.nodes(), "PUT", f"/v1/tables/{name}", {"path": str(path)})
        assert status == 200


class Asker(Client):
    """Its replies are kept apart from those of the main load, since a refusal may be the right answer here."""

    def ask_everyday(self, names: list[str]) -> None:
        for name in self.turns(names, pause_s=0.3):
            options = self.random.choice([{}, {"reducers": 3}, {"reducers": 3}, {"blocking": True}])
            seen = self.see_to_end({"sql": STATEMENTS[name].sql, **options})
            self.s.note("statement", name=name, options=options, **seen)

    def see_to_end(self, body: dict, cancel_after_s: float | None = None) -> dict:
        """Submits with one key and reads, at node after node. Submits again only if an upgrade asks for that."""
        seen = {"began": self.s.now(), "job": None, "columns": [], "as_of": None, "ending": None}
        key = {"Idempotency-Key": f"statement-{next(self.s.numbers)}"}
        for node in itertools.takewhile(lambda _: not self.s.is_late(), self.nodes()):
            with suppress(*BROKEN):
                if not seen["job"]:
                    seen["job"], seen["ending"] = self.send(node, body, key)
                    if seen["job"] and cancel_after_s is not None:
                        time.sleep(cancel_after_s)
                        self.s.call("cancel statement", None, self.nodes(), "DELETE", f"/v1/jobs/{seen['job']}")
                if seen["job"]:
                    seen["ending"] = self.read(node, seen)
            if seen["ending"]:
                break
            time.sleep(0.1)
        if (ending := seen["ending"] or {}).get("code") == "build_changed" and ending.get("resubmit"):
            self.s.note("resubmitted", sql=body["sql"], **seen)
            return self.see_to_end(body, cancel_after_s)
        return seen

    def ask_hostile(self, names: list[str]) -> None:
        """Sends each to one node only, and does not fail over, so that what spreads is spread by the cluster."""
        for name in self.turns(names, pause_s=5):
            node, job, ending = next(self.nodes()), None, None
            self.s.note("hostile", name=name, node=node.name)
            with suppress(*BROKEN):
                job, ending = self.send(node, {"sql": f"{HOSTILE[name].sql} -- {next(self.s.numbers)}"}, {})
                leave = time.monotonic() + HOSTILE_S
                if job:
                    with self.s.request(node, "GET", f"/v1/jobs/{job}/events", timeout=HOSTILE_S) as response:
                        while time.monotonic() < leave and response.read1(1 << 16):
                            pass
            if job:
                self.s.call("cancel hostile", None, self.nodes(), "DELETE", f"/v1/jobs/{job}")
            self.s.note("hostile ended", name=name, job=job, refusal=str(ending)[:300])

    def turns(self, names: list[str], pause_s: float):
        for name in itertools.cycle(self.random.sample(names, len(names))):
            if self.s.closing.wait(pause_s):
                return
            yield name

    def send(self, node, body: dict, headers: dict) -> tuple[str | None, dict | None]:
        """Gives the job, or a final refusal, or neither."""
        with self.s.request(node, "POST", "/v1/jobs", body, headers) as response:
            reply = response.read()
        return (json.loads(reply)["job"], None) if response.status == 200 else (None, refusal(response.status, reply))

    def read(self, node, seen: dict) -> dict | None:
        with self.s.request(node, "GET", f"/v1/jobs/{seen['job']}/events", timeout=SILENCE_S) as response:
            if response.status != 200:
                return refusal(response.status, response.read())
            for event in map(json.loads, self.s.lines(response)):
                if event["type"] == "started":
                    seen |= {"columns": [column["name"] for column in event["columns"]], "as_of": event.get("as_of")}
                if event["type"] in ENDINGS:
                    return event
        return None


def refusal(status: int, reply: bytes) -> dict | None:
    return None if status in (429, 503) else {"type": "refused", "status": status, "message": reply.decode()[:1000]}


def plain(value):
    """A number is the same whatever type holds it. Decimals come as text."""
    with suppress(InvalidOperation):
        return Decimal(str(value))
    return value


def judge_statements(out: Path, lines: list[dict]):
    """Yields the promise, and a problem or None, for each everyday statement that was sent."""
    duck, wanted = duckdb.connect(config={"threads": 1}), {}
    duck.execute("PRAGMA disable_optimizer")
    for name, path in ({name: f"{name}.parquet" for name in TABLES} | {"half": "half/*"}).items() if lines else ():
        duck.execute(f"CREATE VIEW {name} AS FROM read_parquet('{out / 'data' / path}')")
    for line in lines:
        name, statement = line["name"], STATEMENTS[line["name"]]
        if name not in wanted:
            try:
                wanted[name] = [tuple(map(plain, row)) for row in statement.rows or duck.sql(statement.sql).fetchall()]
            except duckdb.Error:
                wanted[name] = None
        problem = wrong_answer(statement, line, wanted[name])
        promise = f"P4 {statement.subject} as DuckDB's, or refused"
        yield promise, problem and f"{name} with {line['options']}, at {line['t']:.0f} s: {problem}"


def wrong_answer(statement: Statement, line: dict, wanted: list[tuple] | None) -> str | None:
    if not (ending := line["ending"]):
        return "it never ended"
    if ending["type"] != "final":
        is_clear = ending.get("status", 400) == 400 and ending["type"] != "stopped"
        is_clear &= not any(word in ending.get("message", "") for word in ("crashed", "bug", "Internal"))
        return None if is_clear and (wanted is None or statement.may_refuse) else str(ending)[:300]
    got = [tuple(plain(row[name]) for name in line["columns"]) for row in ending["rows"]]
    is_same = wanted is not None and (got == wanted if statement.is_ordered else Counter(got) == Counter(wanted))
    shown = [rows and [[str(value) for value in row] for row in rows] for rows in (got, wanted)]
    return None if is_same else f"{shown[0]}, and not {'an error' if wanted is None else shown[1]}"
