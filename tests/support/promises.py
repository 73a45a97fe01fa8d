"""Checks what one client saw of one job against promises 1 to 3.

1. The exact answer equals a clean batch run.
2. Each early answer states its coverage, and reflects just a whole, committed prefix of chunks from each map.
3. Coverage never goes backward.

The second needs the job's receipts. Nothing in them is taken on trust: the plan is checked against the files.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise

from support.compare import Result
from support.events import ENDINGS, Event, answers
from support.oracle import Block, Oracle, extent
from support.samples import SampledPlan

ESTIMATE_ROWS = 10_000
# Where a union mixes text with Parquet, a row counts as this many bytes.
TEXT_ROW_BYTES = 100
# Text is weighed in bytes, and nothing records how many of them the sampled records took.
SAMPLED_TEXT_COVERAGE_ERROR = 0.03


@dataclass(frozen=True)
class Verdict:
    problems: list[str]
    recomputed: int
    """How many early answers the oracle recomputed from their receipts."""


def check_job(events: list[Event], sql: str, oracle: Oracle, recompute_at_most: int = 12) -> Verdict:
    """Every answer is checked, but only so many early ones are recomputed, spread evenly from the first to the last."""
    problems = [*_shape_problems(events), *_progress_problems(answers(events))]
    if events and events[-1]["type"] == "final" and (wrong := _difference(events[-1]["rows"], sql, oracle.run(sql))):
        problems.append(f"the exact answer is wrong: {wrong}")

    plan = next((event.get("plan") for event in events if event["type"] == "started"), None)
    if plan is None:
        return Verdict(problems, 0)
    early = [answer for answer in answers(events) if answer["type"] != "final" and answer["coverage"] > 0]
    if unsound := [*_branch_problems(plan), *(it for scan in scans_in(plan) for it in _plan_problems(scan, oracle))]:
        return Verdict(problems + unsound, 0)
    rests_on_rows = all(answer.get("basis") != "blocks" for answer in early)
    sampled = SampledPlan(plan, oracle, covers_every_file=rests_on_rows) if plan.get("sample") else None
    if unsound := (sampled and sampled.problems) or list(_cut_problems(early, plan, sampled)):
        return Verdict(problems + unsound, 0)

    def run_over(cut: list[int]) -> Result:
        if "branches" in plan:
            return oracle.run_over_branches(sql, [(scan["table"], blocks_in(scan, cut)) for scan in scans_in(plan)])
        blocks = blocks_in(plan, cut)
        return sampled.run_over(sql, blocks) if sampled else oracle.run_over(sql, plan["table"], blocks)

    is_also_whole = any(scan.get("also_whole") for scan in scans_in(plan))
    whole = [] if is_also_whole else [answer for answer in early if answer["row_count"] <= ESTIMATE_ROWS]
    chosen = _spread(whole, recompute_at_most)
    for answer in chosen:
        problems += [f"answer {answer['seq']}: {problem}" for problem in _receipt_problems(answer, sql, run_over)]
    return Verdict(problems, len(chosen))


def assert_promises_kept(events: list[Event], sql: str, oracle: Oracle, recomputed_at_least: int = 0) -> None:
    verdict = check_job(events, sql, oracle)
    assert not verdict.problems, "\n".join([sql, *verdict.problems])
    assert verdict.recomputed >= recomputed_at_least, f"only {verdict.recomputed} early answers could be recomputed"


def scans_in(plan: dict) -> list[dict]:
    """The plan, and its like for each further branch of a union that it samples."""
    return [plan, *plan.get("branches", [])]


def blocks_in(plan: dict, cut: list[int] | None = None) -> list[Block]:
    """The blocks that a cut holds; without one, all that the plan reads."""
    prefixes = plan["maps"] if cut is None else [chunks[:n] for chunks, n in zip(plan["maps"], cut, strict=True)]
    return [block for chunks in prefixes for chunk in chunks for block in chunk]


def weight(blocks: list[Block]) -> int:
    return sum(end - start for start, end in map(extent, blocks))


def _weight_of_branches(plan: dict, cut: list[int] | None) -> int:
    """The weight of the further branches' blocks, in the unit of the first table's."""
    is_text = any("start" in block for block in blocks_in(plan) + plan["skipped"])

    def converted(block: Block) -> int:
        if ("start" in block) == is_text:
            return weight([block])
        return weight([block]) * TEXT_ROW_BYTES if is_text else max(1, weight([block]) // TEXT_ROW_BYTES)

    return sum(converted(block) for branch in plan.get("branches", []) for block in blocks_in(branch, cut))


def _shape_problems(events: list[Event]) -> Iterator[str]:
    yield from (f"the job failed: {event['message']}" for event in events if event["type"] == "error")
    if not events or events[-1]["type"] not in ENDINGS:
        yield "the job did not end"
    if any(event["type"] in ENDINGS for event in events[:-1]):
        yield "an event came after the job's end"
    if not answers(events):
        return
    if events[0]["type"] != "started":
        yield "the first event is not `started`"
        return
    columns = {column["name"] for column in events[0]["columns"]}
    for answer in answers(events):
        rows, intervals, name = answer["rows"], answer.get("intervals") or [], f"answer {answer['seq']}"
        least = answer["row_count"] if answer["type"] == "final" else min(answer["row_count"], ESTIMATE_ROWS)
        if answer["job"] != events[0]["job"]:
            yield f"{name} is another job's"
        if not least <= len(rows) <= answer["row_count"]:
            yield f"{name} holds {len(rows)} of its {answer['row_count']} rows"
        if any(row.keys() != columns for row in rows):
            yield f"{name} has other columns than were announced"
        if intervals and len(intervals) != len(rows):
            yield f"{name} has intervals for {len(intervals)} of its {len(rows)} rows"
        elif not all(_lies_within(row[c], it[c]) for row, it in zip(rows, intervals, strict=False) for c in it):
            yield f"{name} has a value outside its own interval"


def _lies_within(value, interval: list) -> bool:
    return value is not None and float(interval[0]) <= float(value) <= float(interval[1])


def _progress_problems(seen: list[Event]) -> Iterator[str]:
    for answer in seen:
        if not 0 <= answer["coverage"] <= 1 or (answer["type"] == "final" and answer["coverage"] != 1):
            yield f"answer {answer['seq']} states a coverage of {answer['coverage']}"
    for before, answer in pairwise(seen):
        if answer["coverage"] < before["coverage"] or answer["seq"] < before["seq"]:
            yield f"answer {answer['seq']} went backward"
        elif answer["type"] == "estimate" and any(answer[field] == before[field] for field in ("coverage", "seq")):
            yield f"answer {answer['seq']} is a repeat"


def _branch_problems(plan: dict) -> Iterator[str]:
    """Each chunk of a scan of several branches must be of exactly one."""
    if "branches" not in plan:
        return
    if plan.get("sample"):
        yield "the plan has both a sample and branches"
    if len({tuple(map(len, scan["maps"])) for scan in scans_in(plan)}) > 1:
        yield "the branches do not have the same chunks"
        return
    chunks = zip(*([chunk for chunks in scan["maps"] for chunk in chunks] for scan in scans_in(plan)), strict=True)
    if any(sum(map(bool, by_branch)) != 1 for by_branch in chunks):
        yield "a chunk is not of exactly one branch"


def _plan_problems(plan: dict, oracle: Oracle) -> Iterator[str]:
    """The blocks that are read and those that are skipped must tile the table's files."""
    extents = defaultdict(list)
    for block in blocks_in(plan) + plan["skipped"]:
        if "file" in block:
            extents[oracle.tables[plan["table"]].folder / block["file"]].append(extent(block))
        elif not plan.get("sample"):
            yield "the plan has a block of a sample, but lists no sample"
    for file, size in oracle.file_sizes(plan["table"]).items():
        tiles = [(0, 0), *sorted(extents.pop(file, [])), (size, size)]
        if any(end != start for (_, end), (start, _) in pairwise(tiles)):
            yield f"the plan has a gap or an overlap in {file}"
    yield from (f"the plan names {file}, which is not in the table" for file in extents)


def _cut_problems(early: list[Event], plan: dict, sampled: SampledPlan | None) -> Iterator[str]:
    weigh = sampled.weight if sampled else weight
    tolerance = 1e-9
    if sampled and sampled.table.format != "parquet":
        # The sample is taken to hold its nominal share, which in a tiny table it may miss by four standard errors.
        tolerance = max(SAMPLED_TEXT_COVERAGE_ERROR, min(0.1, 2 / sampled.rows**0.5))

    def covered(cut: list[int] | None) -> float:
        return plan.get("whole_rows", 0) + weigh(blocks_in(plan, cut)) + _weight_of_branches(plan, cut)

    lengths, total = [len(chunks) for chunks in plan["maps"]], covered(None)
    before = [0] * len(lengths)
    for answer in early:
        cut = answer.get("receipt", {}).get("cut", [])
        if len(cut) != len(lengths) or any(count > length for count, length in zip(cut, lengths, strict=True)):
            yield f"answer {answer['seq']} has no cut of this plan"
            continue
        if any(count < earlier for count, earlier in zip(cut, before, strict=True)):
            yield f"answer {answer['seq']}: a committed chunk left the cut"
        if abs(answer["coverage"] - covered(cut) / total) > tolerance:
            yield f"answer {answer['seq']}: its coverage is not its cut's share of the table"
        before = cut


def _receipt_problems(answer: Event, sql: str, run_over: Callable[[list[int]], Result]) -> Iterator[str]:
    plain, rows = answer["receipt"]["rows"], answer["rows"]
    if wrong := _difference(plain, sql, run_over(answer["receipt"]["cut"])):
        yield f"it is not the result over its cut: {wrong}"
    # These two may pick other rows once values are scaled up.
    if re.search(r"\b(LIMIT|HAVING)\b", sql, re.IGNORECASE):
        return
    if len(rows) != len(plain):
        yield "its groups are not its receipt's"
    elif answer.get("intervals") and all("n" in cells for cells in answer["intervals"]):
        shown, read = (sum(float(row["n"]) for row in some) for some in (rows, plain))
        if not 0.5 * read <= answer["coverage"] * shown <= 2 * read:
            yield "its n is not its receipt's, scaled up"


def _difference(rows: list, sql: str, expected) -> str | None:
    """An ORDER BY that ends a query is checked too, so it must leave no ties."""
    return expected.difference(rows, ordered=bool(re.search(r"\bORDER BY\b[^)]*$", sql, re.IGNORECASE)))


def _spread(items: list, count: int) -> list:
    if len(items) <= count:
        return items
    return [items[round(index * (len(items) - 1) / max(1, count - 1))] for index in range(count)]
