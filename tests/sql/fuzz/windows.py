"""Random window functions, over every kind of frame, with NULLs and peers among their rows."""

from random import Random

PARTITIONS = ("", "k", "k", "s", "b", "m, b", "f", "id // 3", "d", "dt")
ORDERS = ("k", "m", "s", "f", "d", "ts", "b, k")
DIRECTIONS = ("", " DESC", " NULLS FIRST", " DESC NULLS FIRST")
VALUES = ("k", "big", "g", "f", "d", "wide", "s", "ts", "dt")
NUMBERS = ("k", "m", "g", "f", "d", "wide")
ROW_BOUNDS = ("UNBOUNDED PRECEDING", "9 PRECEDING", "1 PRECEDING", "CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING")
PEER_BOUNDS = ("UNBOUNDED PRECEDING", "CURRENT ROW", "UNBOUNDED FOLLOWING")


def query(rng: Random) -> str:
    partition, has_peers = rng.choice(PARTITIONS), rng.random() < 0.4
    order = rng.choice(ORDERS) + rng.choice(DIRECTIONS) + ("" if has_peers else ", id")
    window = f"{partition and 'PARTITION BY ' + partition} ORDER BY {order}"
    if rng.random() < 0.2:
        first, second = rng.choices(["rank", "dense_rank"] + ["row_number"] * (not has_peers), k=2)
        ranked = f"SELECT id, {first}() OVER ({window}) AS a, {second}() OVER ({window}) AS b FROM t"
        return f"SELECT * FROM ({ranked}) WHERE a {rng.choice(['=', '<', '<=', '<=', '>'])} {rng.randint(0, 5)}"
    calls = (f"{_call(rng, window, has_peers)} AS c{number}" for number in range(rng.randint(1, 3)))
    return f"SELECT id, {', '.join(calls)} FROM {rng.choice('tttuv')}"


def _call(rng: Random, window: str, has_peers: bool) -> str:
    """With peers, only a call whose values do not depend on their order."""
    value, number, bounds = rng.choice(VALUES), rng.choice(NUMBERS), PEER_BOUNDS if has_peers else ROW_BOUNDS
    unframed = ["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]
    framed = ["count(*)", f"count({value})", f"min({value})", f"max({value})", f"sum({number})", f"avg({number})"]
    if not has_peers:
        shift, offset = rng.choice(["lag", "lead"]), rng.randint(-2, 4)
        unframed += ["row_number()", "ntile(3)", f"{shift}({value})", f"{shift}({value}, {offset})"]
        unframed += [f"{shift}(k, {offset}, 77)", f"{shift}(s, {offset}, 'none')"]
        framed += [f"first_value({value})", f"last_value({value})"]
    if rng.random() < 0.4:
        return f"{rng.choice(unframed)} OVER ({window})"
    start = rng.randrange(len(bounds) - 1)
    frame = f"{'RANGE' if has_peers else 'ROWS'} BETWEEN {bounds[start]} AND {rng.choice(bounds[max(start, 1) :])}"
    return f"{rng.choice(framed)} OVER ({window} {frame})"
