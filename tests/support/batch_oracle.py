"""Random continuous queries over `s (ts, id, code)`, each with a batch query that gives the same rows in DuckDB."""

from dataclasses import dataclass
from random import Random

CODES = ["in", "out", "lost"]
#: Records with this code only move the watermark, and no query reads them.
TICK = "tick"
RECORDS = f"r AS (SELECT * FROM s WHERE code <> '{TICK}')"


@dataclass(frozen=True)
class Query:
    continuous: str
    batch: str


def seconds(count: int) -> str:
    return f"INTERVAL '{count} seconds'"


def band(rng: Random, left: str, right: str) -> str:
    """A condition that bounds the time between two records, in one of its spellings."""
    least = rng.randint(-20, 8)
    greatest = least + rng.randint(0, 25)

    def shifted(count: int) -> str:
        return f"{left} {'-' if count < 0 else '+'} {seconds(abs(count))}"

    return rng.choice(
        [
            f"{right} BETWEEN {shifted(least)} AND {shifted(greatest)}",
            f"{right} > {shifted(least)} AND {shifted(greatest + 2)} > {right}",
            f"{right} - {left} >= {seconds(least)} AND {right} - {left} < {seconds(greatest + 1)}",
        ]
    )


def frame(rng: Random) -> str:
    def bound(count: int) -> str:
        return f"{seconds(abs(count))} {'PRECEDING' if count < 0 else 'FOLLOWING'}" if count else "CURRENT ROW"

    start = rng.randint(-30, 5)
    return f"RANGE BETWEEN {bound(start)} AND {bound(rng.choice([max(start, 0), start + rng.randint(0, 30)]))}"


def step_over(rng: Random, rows: str, kind: str) -> str:
    """A query of `rows` that has the columns `ts`, `id` and `code`, as they do."""
    code, length = rng.choice(CODES), seconds(rng.randint(1, 25))
    matches = f"a.id = b.id AND {band(rng, 'a.ts', 'b.ts')} AND b.code = '{code}'"
    function, distance = rng.choice([("lag", "ts - lag(ts) OVER w"), ("lead", "lead(ts) OVER w - ts")])
    order = "WINDOW w AS (PARTITION BY id ORDER BY ts, code)"
    is_far = rng.choice(
        [f"coalesce({distance} > {length}, true)", f"({function}(ts) OVER w IS NULL OR {distance} >= {length})"]
    )
    aggregate = rng.choice(["count(*)", "max(code)", "sum(length(code))", "count(*) FILTER (code = 'in')"])
    return {
        "filter": f"SELECT ts, id % 5 AS id, upper(code) AS code FROM {rows} WHERE code <> '{code}'",
        "join": f"SELECT a.ts, a.id, a.code || second(b.ts) AS code FROM {rows} a JOIN {rows} b ON {matches}",
        "left": f"""SELECT a.ts, a.id, concat(a.code, second(b.ts)) AS code
            FROM {rows} a LEFT JOIN {rows} b ON {matches}""",
        "exists": f"SELECT * FROM {rows} a WHERE EXISTS (SELECT 1 FROM {rows} b WHERE {matches})",
        "anti": f"SELECT * FROM {rows} a WHERE NOT EXISTS (SELECT 1 FROM {rows} b WHERE {matches})",
        "frame": f"""SELECT ts, id, concat(code, {aggregate} OVER (PARTITION BY id ORDER BY ts {frame(rng)})) AS code
            FROM {rows}""",
        "near": f"SELECT ts, id, {function}(code) OVER w AS code FROM {rows} {order} QUALIFY {distance} <= {length}",
        "far": f"SELECT * FROM {rows} {order} QUALIFY {is_far}",
    }[kind]


#: The steps whose rows another step can follow by their time and their id.
INNER_STEPS = ["left", "exists", "anti", "frame", "near", "far"]
STEPS = [*INNER_STEPS, "filter", "join"]
ENDINGS = ["final", "tumble", "hop", "cumulate", "session"]


def windows_of(rows: str, step_s: int, start: str) -> str:
    """Each row once for each window that holds it. `start` is that window's, given its `window_end`."""
    numbers = f"range(min(epoch(ts))::BIGINT // {step_s}, max(epoch(ts))::BIGINT // {step_s} + 200)"
    ends = f"SELECT make_timestamp(unnest({numbers}) * {step_s} * 1000000) AS window_end FROM {rows}"
    return f"""(SELECT * FROM {rows}, (SELECT {start} AS window_start, window_end FROM ({ends}))
        WHERE ts >= window_start AND ts < window_end)"""


def sessions_of(rows: str, gap_s: int, cut_s: int) -> str:
    starts = f"""SELECT *, epoch(ts)::BIGINT // {cut_s} AS cut, coalesce(
        ts - lag(ts) OVER (PARTITION BY id, cut ORDER BY ts) >= {seconds(gap_s)}, true) AS starts FROM {rows}"""
    numbered = f"SELECT *, sum(starts::INT) OVER (PARTITION BY id, cut ORDER BY ts) AS number FROM ({starts})"
    return f"""(SELECT *, min(ts) OVER w AS window_start, max(ts) OVER w + {seconds(gap_s)} AS window_end
        FROM ({numbered}) WINDOW w AS (PARTITION BY id, cut, number))"""


def random_query(rng: Random, step: str, ending: str) -> Query:
    """A query that ends so, over that step, and perhaps over another before it."""
    named, rows = [RECORDS], "r"
    if rng.random() < 0.4:
        named, rows = [*named, f"inner_rows AS ({step_over(rng, rows, rng.choice(INNER_STEPS))})"], "inner_rows"
    if ending == "final":
        text = f"WITH {', '.join(named)} {step_over(rng, rows, step)}"
        return Query(f"{text} EMIT FINAL{rng.choice(['', f' EVERY {seconds(7)}'])}", text)

    # Sessions are kept by a column of the stream, and the filter computes its id.
    named.append(f"rows_ AS ({step_over(rng, rows, 'far' if (step, ending) == ('filter', 'session') else step)})")
    step_s = rng.choice([1, 2, 5])
    size_s = step_s * (1 if ending == "tumble" else rng.choice([3, 20, 70]))
    if ending == "session":
        gap_s, cut_s = rng.randint(2, 12), rng.choice([20, 45, 600])
        call = f"SESSION(rows_, ts, {seconds(gap_s)}, partition_by => id, cut_every => {seconds(cut_s)})"
        table = sessions_of("rows_", gap_s, cut_s)
    elif ending == "cumulate":
        call = f"CUMULATE(rows_, ts, {seconds(step_s)}, {seconds(size_s)})"
        table = windows_of(
            "rows_", step_s, f"make_timestamp((epoch(window_end)::BIGINT - 1) // {size_s} * {size_s} * 1000000)"
        )
    else:
        sizes = seconds(size_s) if ending == "tumble" else f"{seconds(step_s)}, {seconds(size_s)}"
        call = f"{ending.upper()}(rows_, ts, {sizes})"
        table = windows_of("rows_", step_s, f"window_end - {seconds(size_s)}")
    key = "id" if ending == "session" else "id % 2"
    text = f"""WITH {", ".join(named)} SELECT window_start, window_end, {key} AS key, count(*) AS n, max(code) AS most,
        count(DISTINCT code) AS codes FROM {{}} GROUP BY ALL"""
    return Query(text.replace("{}", call), text.replace("{}", table))
