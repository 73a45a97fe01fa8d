"""Resource-hungry queries over the reference tables: a source of rows, an operator that multiplies them, a consumer."""

from random import Random

DAY = "(SELECT * FROM scans WHERE scan_time < TIMESTAMP '2026-12-02')"
HOUR = "(SELECT * FROM scans WHERE scan_time < TIMESTAMP '2026-12-01 01:00:00')"

#: `{t}` is text, `{l}` a list of text, and `{n}` a count. Each use in a pattern is the same value.
TEXTS = [
    "({t} || {t} || {t})",
    "concat({t}, {t}, {t}, {t})",
    "concat_ws({t}, 'a', 'b', 'c', 'd', 'e', 'f')",
    "repeat({t}, {n})",
    "lpad({t}, {n}, 'o')",
    "replace({t}, 'o', repeat('o', {n}))",
    "replace({t}, 'o', {t})",
    "regexp_replace({t}, '.', {t}, 'g')",
    "regexp_replace({t}, '(.)(.?)', '\\1\\2\\1\\2oo', 'g')",
    "encode(CAST({t} AS BYTEA), 'hex')",
    "translate({t}, {t}, reverse({t}))",
    "CASE WHEN weight_kg > 0.1 THEN repeat('o', {n}) ELSE {t} END",
    "coalesce(nullif({t}, {t}), repeat('o', {n}))",
    "array_to_string({l}, {t})",
    "array_to_string({l}, ',')",
]
LISTS = [
    "string_to_array({t}, '')",
    "array_repeat({t}, {n})",
    "make_array({t}, {t}, {t}, {t})",
    "array_resize({l}, {n}, {t})",
    "array_concat({l}, {l}, {l})",
    "flatten(array_repeat({l}, {n}))",
    "array_replace_all({l}, 'o', {t})",
    "array_sort(array_distinct({l}))",
    "CAST(range(customer_id % 7 + {n}) AS VARCHAR[])",
]
#: Unicode's word characters, which are costly to compile. It is a template, like the rest.
WORD = r"[\p{{Alphabetic}}\pM\p{{Nd}}\p{{Pc}}\p{{Join_Control}}]"
CONDITIONS = [
    "levenshtein({t}, reverse({t})) > 0",
    "regexp_like({t}, '(" + WORD + "{{1,30}}){{1,9}}' || CAST(shipment_id AS VARCHAR))",
    "{t} ~ '(" + WORD + "*o){{20}}x'",
    "{t} LIKE '%' || CAST(shipment_id AS VARCHAR) || '%_%' || {t}",
    "array_has_all({l}, {l})",
    "length(btrim({t}, {t})) = 0",
    "length({t}) > 0",
    "cardinality({l}) > 0",
]
FRAMES = [
    "",
    "PARTITION BY depot",
    "PARTITION BY service",
    "ORDER BY scan_time",
    "PARTITION BY depot ORDER BY shipment_id",
    "PARTITION BY service ORDER BY shipment_id ROWS BETWEEN 50000 PRECEDING AND CURRENT ROW",
    "ORDER BY shipment_id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
]
WINDOW_FUNCTIONS = [
    "array_agg(shipment_id)",
    "array_agg({t})",
    "array_agg({t}) FILTER (WHERE customer_id % 50 = 0)",
    "string_agg({t}, ',')",
    "max({t})",
    "first_value({t})",
    "last_value({l})",
    "lag({t}, 1000000, '" + "o" * 20_000 + "')",
    "median(weight_kg)",
    "count(DISTINCT shipment_id)",
]
JOIN_CONDITIONS = [
    "a.service = b.service",
    "a.charge BETWEEN b.charge - 1 AND b.charge + 1",
    "a.weight_kg + b.weight_kg < 0",
    "a.event = b.event AND a.shipment_id + b.shipment_id = 7",
    "a.depot || b.depot = 'none'",
    "a.shipment_id <> b.shipment_id",
]


class Grammar:
    def __init__(self, seed: int):
        self.random = Random(seed)

    def query(self) -> tuple[str, dict]:
        """A query, and options for its job."""
        shapes = [self.expression, self.expression, self.filter, self.window, self.join, self.subquery, self.unnest]
        sql = self.use(self.pick(shapes)())
        return sql, self.pick([{}, {}, {"blocking": True}, {"small_rows": 1000}])

    def pick(self, choices: list):
        return self.random.choice(choices)

    def table(self) -> str:
        return self.pick(["scans", DAY, DAY, HOUR])

    def fill(self, pattern: str, depth: int) -> str:
        text = self.text(depth) if "{t}" in pattern else ""
        items = self.fill(self.pick(LISTS if depth > 0 else LISTS[:3]), depth - 1) if "{l}" in pattern else ""
        return pattern.format(t=text, l=items, n=self.pick([5, 20, 20, 60, 150, 3000, 20_000_000]))

    def text(self, depth: int) -> str:
        if depth <= 0:
            return self.pick(["service", "depot", "(event || CAST(shipment_id AS VARCHAR))"])
        return self.fill(self.pick(TEXTS), depth - 1)

    # Each shape gives rows with a column `v`.

    def expression(self) -> str:
        value = self.fill(self.pick(["{t}", "{t}", "cardinality({l})"]), self.random.randint(1, 4))
        return f"SELECT {value} AS v FROM {self.table()}"

    def filter(self) -> str:
        condition = self.fill(self.pick(CONDITIONS), self.random.randint(0, 2))
        return f"SELECT shipment_id AS v FROM {self.table()} WHERE {condition}"

    def window(self) -> str:
        function = self.fill(self.pick(WINDOW_FUNCTIONS), self.random.randint(0, 1))
        value = f"{function} OVER ({self.pick(FRAMES)})"
        if function.startswith(("array_agg", "last_value")):
            value = f"array_to_string({value}, ',')"
        return f"SELECT {value} AS v FROM {self.table()}"

    def join(self) -> str:
        kind, value = (
            self.pick(["", "", "LEFT", "FULL"]),
            self.pick(["a.shipment_id + b.shipment_id", "a.x || b.depot"]),
        )
        left = f"(SELECT *, {self.text(self.random.randint(0, 1))} AS x FROM {self.table()})"
        return f"SELECT {value} AS v FROM {left} a {kind} JOIN {self.table()} b ON {self.pick(JOIN_CONDITIONS)}"

    def subquery(self) -> str:
        inner = f"FROM {self.table()} b WHERE {self.pick(JOIN_CONDITIONS)}"
        unrelated = f"service NOT IN (SELECT service FROM {self.table()})"
        test = self.pick([f"EXISTS (SELECT 1 {inner})", f"NOT EXISTS (SELECT 1 {inner})", unrelated])
        return f"SELECT shipment_id AS v FROM {self.table()} a WHERE {test}"

    def unnest(self) -> str:
        items, copied = self.fill("{l}", self.random.randint(0, 1)), self.text(self.random.randint(0, 2))
        return (
            f"SELECT item || copied AS v FROM (SELECT unnest({items}) AS item, {copied} AS copied FROM {self.table()})"
        )

    def use(self, rows: str) -> str:
        size = "length(CAST(v AS VARCHAR))"
        uses = [
            f"SELECT sum({size}) FROM ({rows})",
            f"SELECT sum({size}) FROM ({rows})",
            f"SELECT count(DISTINCT CAST(v AS VARCHAR)) FROM ({rows})",
            f"SELECT v FROM ({rows}) ORDER BY v LIMIT 20000",
            f"SELECT CAST(v AS VARCHAR) AS k, count(*) FROM ({rows}) GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
            f"SELECT count(*) FROM scans WHERE customer_id < (SELECT max({size}) FROM ({rows}))",
            f"SELECT count(*) FROM scans JOIN ({rows}) ON customer_id = {size}",
            rows,
        ]
        return self.pick(uses)


class PlanningGrammar(Grammar):
    """Queries that are costly to plan or to send: the same functions on constants, long lists, and long names."""

    def query(self) -> tuple[str, dict]:
        return self.pick([self.constant, self.constant, self.constant, self.long_list, self.long_name])(), {}

    def text(self, depth: int) -> str:
        if depth <= 0:
            return self.pick(["repeat('o', 30000)", "repeat('o', 300)", "lpad('o', 8000, '😀')"])
        return super().text(depth)

    def constant(self) -> str:
        pattern = self.pick([*CONDITIONS, "strpos({t}, left({t}, 5000000) || 'x')", "length({t})", "length({t})"])
        value = self.fill(pattern, self.random.randint(1, 4))
        return f"SELECT {value} FROM (SELECT 1 AS shipment_id, 1 AS customer_id, 1.0 AS weight_kg)"

    def long_list(self) -> str:
        count = self.pick([9, 13, 30, 1500, 9000])
        keys, stars = ", ".join(f"customer_id + {n}" for n in range(count)), ", ".join("*" * count)
        shapes = [
            f"SELECT count(*) FROM {HOUR} GROUP BY depot, CUBE ({keys})",
            f"SELECT count(*) OVER (PARTITION BY {', '.join(['depot'] * count)}) FROM {HOUR} LIMIT 1",
            f"SELECT {stars} FROM (SELECT {keys} FROM {HOUR}) LIMIT 1",
        ]
        return self.pick(shapes)

    def long_name(self) -> str:
        name = "o" * self.pick([500, 100_000])
        shapes = [f'shipment_id AS "{name}"', f"array_repeat(named_struct('{name}', shipment_id), 5000) AS v"]
        return f"SELECT {self.pick(shapes)} FROM {HOUR} LIMIT 10000"
