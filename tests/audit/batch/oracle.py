"""What one job's answers should have been, by DuckDB over the tables' own files."""

import hashlib
import math
import re
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .workload import FOLDERS, QUERIES, SLOW

#: In these, column `n` counts every row of every branch, so a receipt shows how much of the input it holds.
COUNTED_UNIONS = ("union_two", "union_totals", "union_small", "union_staged")
PROGRAM_SQL = "SELECT depot AS key, CAST(sum(cents) AS VARCHAR) AS value FROM text GROUP BY depot"


@cache
def read(out: Path, folder: str) -> tuple[pa.Table, dict[str, tuple[int, int]]]:
    """A folder's rows, and for each file its first row among them and how many it has."""
    parts, files = [], {}
    for path in sorted((out / "data" / folder).iterdir()):
        if folder == "text":
            lines = path.read_text().splitlines(keepends=True)
            depots, cents = zip(*map(str.split, lines), strict=True)
            ends = np.cumsum([len(line) for line in lines])
            part = pa.table({"depot": depots, "cents": np.array(cents, dtype=np.int64), "ends": ends})
        else:
            part = pq.read_table(path)
        files[path.name] = (sum(map(len, parts)), len(part))
        parts.append(part)
    return pa.concat_tables(parts).combine_chunks(), files


def table(out: Path, name: str, version: int | None) -> tuple[pa.Table, dict]:
    """`version` is how many files `grow` has."""
    rows, files = read(out, FOLDERS.get(name, "text"))
    if name == "grow":
        files = dict(list(files.items())[:version])
    return rows.slice(0, sum(count for _, count in files.values())), files


@cache
def connection() -> duckdb.DuckDBPyConnection:
    return duckdb.connect(config={"threads": 1})


def run(out: Path, sql: str, version: int | None, **tables: pa.Table) -> list[dict]:
    for name in {*FOLDERS, "text"} & set(re.findall(r"(?:FROM|JOIN) (\w+)", sql)):
        tables[name] = table(out, name, version)[0]
    for name, rows in tables.items():
        connection().register(name, rows)
    cursor = connection().execute(sql)
    names = [column[0] for column in cursor.description]
    return [dict(zip(names, row, strict=True)) for row in cursor.fetchall()]


exact = cache(run)


def difference(got: list[dict], wanted: list[dict], is_ordered: bool = False) -> str | None:
    if len(got) != len(wanted):
        return f"{len(got)} rows, and not {len(wanted)}"
    if not is_ordered:
        names = [name for name in (wanted[0] if wanted else ()) if not any(type(r[name]) is float for r in wanted[:50])]
        got, wanted = (sorted(rows, key=lambda row: [str(row.get(n)) for n in names]) for rows in (got, wanted))
    for a, b in zip(got, wanted, strict=True):
        close = (a.get(n) == v or (type(v) is float and math.isclose(a.get(n) or 0, v)) for n, v in b.items())
        if a != b and not (a.keys() == b.keys() and all(close)):
            return f"{a}, and not {b}"
    return None


class Plan:
    """Which of the table's rows each block of a receipt's plan stands for."""

    def __init__(self, out: Path, plan: dict, version: int | None):
        self.maps, self.name = plan["maps"], plan["table"] if plan["table"] in FOLDERS else "text"
        self.rows, self.files = table(out, self.name, version)
        self.samples, self.copies = [], np.zeros(len(self.rows) + 1, dtype=np.int32)
        for url in plan.get("sample", []):
            named = pq.read_table(out / "samples" / hashlib.sha1(url.encode()).hexdigest())
            paths = named["_file"].cast(pa.string()).combine_chunks().dictionary_encode()
            firsts = np.array(
                [self.files.get(path, (-1 << 40,))[0] for path in paths.dictionary.to_pylist()], dtype=int
            )
            rows = firsts[paths.indices.to_numpy()] + named["_row"].to_numpy().astype(int)
            self.samples.append(np.maximum(rows, -1))  # -1, the spare last place, is for files that the table lacks
            np.add.at(self.copies, self.samples[-1], 1)
        self.needed = self.blocks([len(chunks) for chunks in self.maps])
        self.is_partition = bool((self.counts(self.needed + plan["skipped"]) == 1).all())

    def blocks(self, cut: list[int]) -> list[dict]:
        return [block for chunks, n in zip(self.maps, cut, strict=True) for chunk in chunks[:n] for block in chunk]

    def counts(self, blocks: list[dict]) -> np.ndarray:
        """How often these blocks hold each row."""
        counts = np.zeros(len(self.rows) + 1, dtype=np.int32)
        for block in blocks:
            if "sample" in block:
                np.add.at(counts, self.samples[block["sample"]][block["first_row"] :][: block["rows"]], 1)
                continue
            first, count = self.files[block["file"]]
            if "start" in block:
                ends = self.rows["ends"].slice(first, count).to_numpy()
                low, high = np.searchsorted(ends, [block["start"], block["end"]], "right")
            else:
                low, high = block["first_row"], block["first_row"] + block["rows"]
            counts[first + low : first + high] += self.copies[first + low : first + high] == 0
        return counts[:-1]

    def weight(self, blocks: list[dict]) -> int:
        return sum(b["end"] - b["start"] for b in blocks) if self.name == "text" else int(self.counts(blocks).sum())


def read_output(folder: Path) -> list[dict]:
    rows = []
    for part in sorted(folder.glob("part-*")):
        if part.suffix == ".parquet":
            rows += pq.read_table(part).to_pylist()
        else:
            rows += [
                dict(zip(("key", "value"), line.split("\t"), strict=True)) for line in part.read_text().splitlines()
            ]
    return rows


def judge(
    out: Path, ask: dict, plan: dict | None, answers: list[dict], versions: list
) -> tuple[list, int | None, dict]:
    """Gives (promise, problem or None) for each check, the version of the table, and how far intervals missed."""
    found, misses, is_program = [], defaultdict(dict), ask["query"] == "program"
    sql = PROGRAM_SQL if is_program else ask["body"]["sql"].split("*/")[1].replace(SLOW, "true")
    if plan and ask["table"] == "grow":
        blocks = [block for chunks in plan["maps"] for chunk in chunks for block in chunk] + plan["skipped"]
        count = len({block["file"] for block in blocks if "file" in block})
        found.append(("P37 table is as added", None if count in versions else f"{count} files, and not {versions}"))
        versions = [count]
    for final in (answer for answer in answers if answer["type"] == "final"):
        rows = read_output(out / "outputs" / str(ask["op"])) if "output" in final else final["rows"]
        problems = {v: difference(rows, exact(out, sql, v), "ORDER BY" in sql) for v in versions}
        versions = [v for v in versions if not problems[v]] or versions
        found.append(
            ("P35 PostgreSQL is exact" if ask["via"] == "postgres" else "P4 final is right", problems[versions[0]])
        )
        if is_program:
            lines = final["counters"]["audit"]["lines"]
            found.append(("P36 counters count once", None if lines == len(read(out, "text")[0]) else f"{lines} lines"))
    version, early = versions[0], [answer for answer in answers if answer["type"] != "final" and answer["coverage"]]
    if not is_program and QUERIES[ask["query"]].keys and len(versions) == 1:
        for answer in early:
            measure_intervals(ask, answer, exact(out, sql, version), misses)
    if not ask["body"].get("receipt") or not early:
        return found, version, misses
    if not plan or not all("receipt" in answer for answer in early):
        return [*found, ("P5 receipt recomputes", "an estimate has no receipt")], version, misses
    try:
        chunks = Plan(out, plan, version)
        branches = [Plan(out, branch, version) for branch in plan.get("branches", [])]
    except FileNotFoundError:
        return [*found, ("(not checked: the sample was gone before it was copied)", None)], version, misses
    is_partition = all(scan.is_partition for scan in (chunks, *branches))
    found.append(("P5 plan partitions the rows", None if is_partition else "a row is missing or repeated"))
    # The cut stands for the sampled table; if that is also read whole, then in any one of the places that name it.
    places = [match.span(1) for match in re.finditer(rf"(?:FROM|JOIN) ({chunks.name})\b", sql)]
    variants = [f"{sql[:start]}cut{sql[end:]}" for start, end in places]
    variants = variants if plan.get("also_whole") else [re.sub(rf"(FROM|JOIN) {chunks.name}\b", r"\1 cut", sql)]
    scans = {"cut": chunks} | {f"cut{place}": branch for place, branch in enumerate(branches)}
    if branches:
        # Each branch has a cut of its own, and they are listed from left to right.
        variants = [sql]
        for name, scan in scans.items():
            variants[0] = re.sub(rf"FROM {scan.name}\b", f"FROM {name}", variants[0], count=1)
    columns = {
        name: scan.rows.select([column for column in scan.rows.column_names if re.search(rf"\b{column}\b", sql)])
        for name, scan in scans.items()
    }
    whole = sum(scan.weight(scan.needed) for scan in scans.values())
    # Only a union has branches that are read whole, and those count both as covered and as input.
    whole_rows = plan.get("whole_rows", 0) if ask["query"].startswith("union") else 0
    if ask["query"] in COUNTED_UNIONS:
        due = sum(row["n"] for row in exact(out, sql, version)) - whole
        problem = f"it says {whole_rows}, and the other branches have {due}"
        found.append(("P63 whole_rows are the other branches' rows", None if whole_rows == due else problem))
    elif ask["query"].startswith("union"):
        due = len(chunks.rows) if plan.get("also_whole") else 0  # Each branch of `union_self` needs every block.
        problem = f"it says {whole_rows}, and the other branch has {due}"
        found.append(("P63 whole_rows are the other branches' rows", None if whole_rows == due else problem))
    for answer in early:
        seq, shown = answer["seq"], answer["receipt"]["rows"]
        blocks = {name: scan.blocks(answer["receipt"]["cut"]) for name, scan in scans.items()}
        share = (sum(scan.weight(blocks[name]) for name, scan in scans.items()) + whole_rows) / (whole + whole_rows)
        cuts = {name: columns[name].filter(scan.counts(blocks[name]) > 0) for name, scan in scans.items()}
        is_union = ask["query"] in COUNTED_UNIONS
        if is_union:
            share = sum(row["n"] for row in shown) / sum(row["n"] for row in exact(out, sql, version))
        problem = f"seq {seq} says {answer['coverage']}, and holds {share}"
        promise = "P3 a union's coverage is its share of the input" if is_union else "P3 coverage is the cut's share"
        found.append((promise, problem if abs(share - answer["coverage"]) > (0.01 if is_union else 1e-6) else None))
        problems = [difference(shown, run(out, variant, version, **cuts)) for variant in variants]
        found.append(("P5 receipt recomputes", f"seq {seq}: {problems[0]}" if all(problems) else None))
        if not re.search("LIMIT|HAVING", sql):
            found.append(("P5 rows match the receipt", unlike_receipt(ask, answer)))
        if is_program:
            lines = answer["counters"]["audit"]["lines"]
            problem = None if lines == len(cuts["cut"]) else f"seq {seq}: {lines} lines"
            found.append(("P36 counters count once", problem))
    return found, version, misses


def unlike_receipt(ask: dict, answer: dict) -> str | None:
    """Keys, and columns that are not scaled, must be those of the receipt."""
    if ask["query"] == "program":
        return difference(answer["rows"], answer["receipt"]["rows"])
    names = [*QUERIES[ask["query"]].keys, *answer.get("so_far", [])]
    a, b = (
        Counter(str([row[n] for n in names]) for row in rows) for rows in (answer["rows"], answer["receipt"]["rows"])
    )
    return None if a == b else f"seq {answer['seq']}: {list(a - b)[:2]} against {list(b - a)[:2]}"


def measure_intervals(ask: dict, answer: dict, truth: list[dict], misses: dict) -> None:
    """Adds each distinct interval's distance from the exact value, in half-widths, to its class."""
    keys = QUERIES[ask["query"]].keys
    truth = {tuple(row[key] for key in keys): row for row in truth}
    layout = "some files sorted" if FOLDERS[ask["table"]] in ("half", "grow") else "mixed"
    stage = "from 90%" if answer["coverage"] >= 0.9 else "below 90%"
    kind = ask["query"] if ask["query"].startswith(("union", "percentile", "census", "moments")) else "aggregates"
    for row, intervals in zip(answer["rows"], answer.get("intervals", []), strict=False):
        key = tuple(row[key] for key in keys)
        for name, (low, high) in intervals.items():
            if (value := truth.get(key, {}).get(name)) is not None:
                miss = abs(value - (low + high) / 2) / ((high - low) / 2 + 1e-9 * abs(value) + 1e-300)
                misses[kind, layout, answer.get("basis"), stage][key, name, low, high] = miss, ask["op"]
