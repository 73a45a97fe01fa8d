"""Holds a record against the promises. It knows only the record, the data and the documents."""

import hashlib
import itertools
import json
import os
import re
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from .improvement import NARROWING_QUERIES, WIDTH_RATIO_MAX, narrowed_to
from .oracle import judge
from .saved import judge_saved
from .statements import judge_statements
from .upgrades import judge_upgrades
from .versions import judge_versions
from .workload import QUERIES

ANSWERS, ENDINGS, ENDED = (
    ("estimate", "stopped", "final"),
    ("stopped", "final", "error"),
    ("finished", "stopped", "failed"),
)
#: While these last, a cluster may be unable to answer, so the clocks of P1 and P2 start again when they have healed.
OUTAGES = ("kill_all", "kill_etcd_quorum", "pause_etcd_quorum", "store_away", "store_slow", "storm")
#: A queued job refreshes at least every 5 s, and is overdue after 6 s.
QUEUED_REFRESH_S = 6


def load(out: Path) -> list[dict]:
    with (out / "record.jsonl").open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


class Checker:
    def __init__(self, out: Path, lines: list[dict]):
        self.out, self.verdicts, self.of = out, defaultdict(list), defaultdict(list)
        self.events, self.replies = defaultdict(list), defaultdict(list)
        for line in lines:
            self.of[line["kind"]].append(line)
        for line in self.of["event"]:
            self.events[line["op"]].append(line)
        for line in self.of["reply"]:
            self.replies[line["what"], line["op"]].append(line)
        self.asks, self.done = ({line["op"]: line for line in self.of[kind]} for kind in ("ask", "done"))
        self.without = self.of["run"][0]["options"]["without"]
        times = zip(self.of["fault"], self.of["healed"], self.of["recovered"], strict=False)
        self.faults = [fault | {"healed": healed["t"], "recovered": back["t"]} for fault, healed, back in times]

    def hold(self, promise: str, is_kept, op=None, problem: str = "") -> None:
        if not is_kept and (ask := self.asks.get(op)):
            problem = f"ask {op} ({ask['query']} on {ask['table']} by {ask['via']}, at {ask['t']:.0f} s): {problem}"
        self.verdicts[promise].append(None if is_kept else problem)

    def seen(self, op: int, *types: str) -> list[dict]:
        return [line for line in self.events[op] if line["event"]["type"] in types]

    def faults_in(self, start: float, end: float) -> list[dict]:
        return [fault for fault in self.faults if fault["began"] < end and fault["recovered"] > start]

    def accepted_at(self, op: int) -> float:
        replies = [line for line in self.replies["submit", op] if line["status"] == 200]
        answered = [done] if (done := self.done.get(op)) and done["outcome"] != "refused" else []
        return min((line["t"] for line in replies + self.events[op] + answered), default=1e9)

    def answers_are_right(self) -> None:
        tasks, bits, misses = [], {}, defaultdict(dict)
        for op, ask in self.asks.items():
            answers = {(e["type"] == "final", e.get("seq")): e for e in (x["event"] for x in self.seen(op, *ANSWERS))}
            if "rows" in self.done.get(op, {}):
                answers[True, None] = {"type": "final", "rows": self.done[op]["rows"]}
            versions = [None]
            if ask["table"] == "grow":
                least = max(line["files"] for line in self.of["grown"] if line["t"] < ask["t"])
                most = max(line["files"] for line in self.of["growing"] if line["t"] < self.accepted_at(op))
                versions = list(range(least, most + 1))
            plans = [line["event"].get("plan") for line in self.seen(op, "started")]
            if answers:
                tasks.append((self.out, ask, next(iter(plans), None), list(answers.values()), versions))
        with ProcessPoolExecutor(min(8, len(os.sched_getaffinity(0))), get_context("spawn")) as pool:
            results = pool.map(judge, *zip(*tasks, strict=True))
            for (_, ask, _, answers, _), (found, version, missed) in zip(tasks, results, strict=True):
                for promise, problem in found:
                    if not ("whole_rows" in promise and "whole_rows" in self.without):
                        self.hold(promise, not problem, ask["op"], problem)
                for kind, cells in missed.items():
                    misses[kind] |= cells
                for final in (a for a in answers if a["type"] == "final" and "output" not in a and "seq" in a):
                    same = ask["query"], ask["table"], ask["slow"], version
                    first, text = bits.setdefault(same, (ask["op"], digest(final["rows"])))
                    self.hold("P18 same bytes", text == digest(final["rows"]), ask["op"], f"unlike ask {first}")
        for kind, cells in misses.items():
            if len(cells) >= 400:
                held, wild = (
                    sum(test(m) for m, _ in cells.values()) / len(cells) for test in ((1.0).__ge__, (3.0).__lt__)
                )
                worst = Counter(op for miss, op in cells.values() if miss > 1).most_common(3)
                problem = f"{kind}: of {len(cells)}, {held:.1%} held and {wild:.1%} were far off; most in asks {worst}"
                # One job's intervals miss together, so the documented gate is only for twenty jobs or more.
                is_fair = held >= 0.9 and wild <= 0.01 if len({op for _, op in cells.values()}) >= 20 else held >= 0.5
                self.hold("P31 intervals are honest", is_fair, problem=problem)

    def statements_are_right(self) -> None:
        for promise, problem in judge_statements(self.out, self.of["statement"]):
            self.hold(promise, not problem, problem=problem)

    def tables_and_builds_change_safely(self) -> None:
        judge_saved(self.out, self.of, self.hold)
        judge_versions(self.of, self.hold)
        judge_upgrades(self.out, self.of, self.last_list_of_jobs(), self.hold)

    def last_list_of_jobs(self) -> list[dict]:
        return [line["reply"] for line in self.replies["jobs again", None] if line["status"] == 200][-1]

    def queued_jobs_go_on(self) -> None:
        for op, ask in self.asks.items():
            own = [line for line in self.events[op] if line["reader"] == ask["client"]]
            for at, line in enumerate(own):
                if line["event"].get("state") != "queued":
                    continue
                self.hold("P93 a queued job has a place", line["event"].get("place", 0) >= 1, op, str(line))
                after = next((it for it in own[at:] if it["event"]["type"] in (*ANSWERS, "error")), None)
                is_watched = after and after["since"] == line["since"] and ask["query"] in NARROWING_QUERIES
                if is_watched and not self.faults_in(line["t"], after["t"]):
                    wait = after["t"] - line["t"]
                    problem = f"waited {wait:.1f} s from {line['t']:.0f} s"
                    self.hold("P109 a queued job refreshes", wait <= QUEUED_REFRESH_S, op, problem)

    def one_history(self) -> None:
        for op in self.asks:
            first, last, endings = {}, {}, set()
            for line in self.seen(op, "started", *ANSWERS):
                event = line["event"]
                names = ("job", "plan", "columns") if event["type"] == "started" else ("coverage", "rows", "intervals")
                text = digest([event.get(name) for name in names])
                is_same = first.setdefault((event["type"] == "started", event.get("seq")), text) == text
                self.hold(
                    "P20 one history", is_same, op, f"{line['reader']} got another {event['type']} {event.get('seq')}"
                )
            answers = self.seen(op, *ANSWERS)
            for line in answers:
                now, before = line["event"], last.get(line["reader"])
                if before:
                    steps = [now[name] - before["event"][name] for name in ("seq", "coverage")]
                    is_strict = now["type"] == "estimate" and line["since"] == before["since"]
                    problem = f"{line['reader']} went by {steps} to {now['type']} {now['seq']}"
                    self.hold("P6 never backward", min(steps) > 0 if is_strict else min(steps) >= 0, op, problem)
                last[line["reader"]] = line
                newest = max((other["event"]["seq"] for other in answers if other["t"] < line["since"]), default=0)
                self.hold("P19 nothing older", now["seq"] >= newest, op, f"seq {now['seq']} after {newest}")
            cuts = {x["event"]["seq"]: x["event"]["receipt"]["cut"] for x in answers if "receipt" in x["event"]}
            for a, b in itertools.pairwise(sorted(cuts)):
                grew = all(x <= y for x, y in zip(cuts[a], cuts[b], strict=True))
                self.hold("P20 cuts only grow", grew, op, f"a chunk of seq {a} is not in seq {b}")
            if endings := {(line["event"]["type"], line["event"].get("seq")) for line in self.seen(op, *ENDINGS)}:
                is_last = all(seq is None or seq >= x["event"]["seq"] for _, seq in endings for x in answers)
                self.hold("P20 one ending", len(endings) == 1 and is_last, op, str(endings))

    def on_time(self) -> None:
        for op, ask in self.asks.items():
            if ask["via"] not in ("http", "cli") or self.done.get(op, {}).get("outcome") == "refused":
                continue
            times = {}
            for line in self.seen(op, *ANSWERS, "error"):
                if line["reader"] == ask["client"]:
                    times.setdefault(line["event"].get("coverage"), line["t"])
            for number, (start, end) in enumerate(itertools.pairwise([ask["t"], *times.values()])):
                faults = self.faults_in(start, end)
                start = max([start] + [min(end, f["recovered"]) for f in faults if f["fault"] in OUTAGES])
                wait = end - start - sum(lag["seconds"] for lag in self.of["lag"] if start < lag["t"] < end + 1)
                promise, most = ("P2 refresh within 10 s", 10) if number else ("P1 first answer within 20 s", 20)
                problem = f"waited {wait:.1f} s from {start:.0f} s, with {[f['fault'] for f in faults] or 'no fault'}"
                self.hold(promise, wait <= most, op, problem)

    def estimates_improve(self) -> None:
        for op, ask in self.asks.items():
            if ask["query"] in NARROWING_QUERIES:
                estimates = [line["event"] for line in self.seen(op, "estimate")]
                if (ratio := narrowed_to(estimates, QUERIES[ask["query"]].keys)) is not None:
                    problem = f"its last intervals are {ratio:.2f} times as wide as those after the sample"
                    self.hold("P89 estimates improve", ratio <= WIDTH_RATIO_MAX, op, problem)

    def usable_waits(self) -> list[float]:
        """For each job that no fault met, and that had a usable estimate, how long its client waited for that."""
        waits = []
        for op, ask in self.asks.items():
            own = (line for line in self.seen(op, "estimate") if line["reader"] == ask["client"])
            usable = next((line["t"] for line in own if line["event"]["usable"]), None)
            if usable is not None and not self.faults_in(ask["t"], usable):
                waits.append(usable - ask["t"])
        return waits

    def ends_as_it_should(self) -> None:
        listed = self.last_list_of_jobs()
        states, jobs = {job["job"]: job["state"] for job in listed}, defaultdict(set)
        for job in listed:
            self.hold("P22 no job hangs", job["state"] in ENDED, problem=str(job))
            if job["user"] == "(cluster)":
                self.hold("P37 builds survive", job["state"] != "failed", problem=str(job))
            elif marked := re.search(r"ask (\d+) ", job["sql"]):  # the PostgreSQL port drops comments
                jobs[int(marked[1])].add(job["job"])
        for table in self.replies["tables", None][-1]["reply"]:
            self.hold(
                "P37 builds survive", not table["sample"] or table["sample"]["state"] == "ready", problem=str(table)
            )
        for op, ask in self.asks.items():
            done, cancels = self.done.get(op, {}), self.replies["cancel", op]
            accepted = {line["reply"]["job"] for line in self.replies["submit", op] if line["status"] == 200}
            accepted |= {line["event"]["job"] for line in self.seen(op, "started")}
            self.hold("P21 one job for each key", len(accepted | jobs[op]) <= 1, op, str(accepted | jobs[op]))
            if ask["via"] != "abandoned":
                self.hold(
                    "P22 no client hangs", done.get("outcome") not in (None, "gave up"), op, "it never heard an ending"
                )
            if done and ask["via"] in ("cli", "postgres"):
                promise = "P34 the command fails over" if ask["via"] == "cli" else "P35 PostgreSQL goes on"
                is_refused = done["outcome"] == "refused" or (done["outcome"] == "error" and not accepted)
                has_right_code = bool(done.get("code")) == (done["outcome"] == "error")
                self.hold(promise, self.is_excused(ask, done) if is_refused else has_right_code, op, str(done)[:300])
            if not accepted:
                continue
            is_read = any(line["reader"] == "last" for line in self.seen(op, "final", "stopped"))
            is_read |= not self.seen(op, "final", "stopped") and bool(self.seen(op, "error"))
            self.hold(
                "P16 jobs outlive a restart", accepted <= states.keys() and is_read, op, "it is lost or has not ended"
            )
            errors = [line["event"]["message"] for line in self.seen(op, "error")]
            self.hold("P23 no job fails", not errors, op, str(errors[:1]))
            for line in self.seen(op, "stopped")[:1]:
                self.hold("P23 only a client stops a job", cancels or "until_error" in ask["body"], op, "it stopped")
                if "stopped_reason" not in self.without:
                    reason, due = line["event"].get("reason"), "cancelled" if cancels else "until_error"
                    self.hold("P64 stopped says why", reason == due, op, f"its reason is {reason}, and not {due}")
                if "until_error" in ask["body"] and QUERIES[ask["query"]].keys:
                    self.hold("P32 stops when tight", not (loose := too_wide(ask, line["event"])), op, loose)
            for cancel in (line for line in cancels if line["status"] == 200):
                later = [line for line in self.seen(op, "estimate") if line["since"] > cancel["t"]]
                self.hold("P26 a cancel holds", not later, op, "it ran on after the cancel's 200")

    def is_excused(self, ask: dict, refusal: dict) -> bool:
        """A dropped table may be refused. A PostgreSQL session ends with its own node, and may be told to try again."""
        for drop in self.of["dropping"]:
            added = min((line["t"] for line in self.of["added"] if line["t"] > drop["t"]), default=1e9)
            if ask["table"] == "churn" and drop["t"] < refusal["t"] and added > ask["t"] and "churn" in str(refusal):
                return True
        faults = self.faults_in(ask["t"], refusal["t"]) if refusal["kind"] == "done" else []
        if ask["via"] == "cli":  # it waits only 3 s for a cluster that it has never reached
            return any(fault["fault"] == "kill_all" and fault["began"] < ask["t"] + 1 for fault in faults)
        is_again = refusal.get("state") in ("57P03", "53400")
        return any(is_again or refusal["node"] in fault["nodes"] for fault in faults)

    def replies_are_right(self) -> None:
        for line in self.of["reply"]:
            what, op, status = line["what"], line["op"], line["status"]
            endings = [x["event"] for x in self.seen(op, *ENDINGS)]
            if status in (None, 429, 503) and not (what == "result" and line is self.replies[what, op][-1]):
                continue
            problem = f"{what} at {line['node']}, at {line['t']:.0f} s, got {status} {str(line['reply'])[:300]}"
            if what == "conflict":
                self.hold(
                    "P21 another request gets 409", status == 409 or self.is_excused(self.asks[op], line), op, problem
                )
            elif what == "result" and endings and endings[0]["type"] != "error":
                rows, columns = endings[0]["rows"], self.seen(op, "started")[0]["event"]["columns"]
                values = digest([[row[column["name"]] for row in rows] for column in columns])
                wanted = {"exact": endings[0]["type"] == "final", "rows": len(rows), "digest": values}
                self.hold("P29 Arrow result is the same", line["reply"] == wanted, op, problem)
            elif what != "result":
                is_new = what == "submit" and line["t"] <= self.accepted_at(op) and self.is_excused(self.asks[op], line)
                is_repeat = what == "drop" and status == 404  # an earlier try may have dropped it
                self.hold("P33 a fault is never a final status", status < 300 or is_new or is_repeat, op, problem)

    def outputs_are_whole(self) -> None:
        last = {line["op"]: line["files"] for line in self.of["output"] if line["when"] == "last"}
        for line in self.of["output"]:
            op, files = line["op"], line["files"]
            is_whole = "_SUCCESS" in files and files == last.get(op, files)
            problem = f"{line['when']} it held {files}"
            self.hold("P27 output whole or absent", is_whole if self.seen(op, "final") else not files, op, problem)

    def nodes_are_well(self) -> None:
        for line in self.of["recorder failed"] + ([] if self.of["end"] else [{"trace": "the record has no end"}]):
            self.hold("(the recorder itself worked)", False, problem=line["trace"])
        for line in self.of["cache"]:
            self.hold("(the cache of columns was used)", line["hits"], problem="no node took a column from it")
        for line in self.of["died"]:
            self.hold("P38 no node dies or panics", False, problem=str(line))
        for peak in {line["pid"]: line for line in self.of["memory"]}.values():
            hostile = [line["name"] for line in self.of["hostile"] if line["t"] < peak["t"]][-2:]
            self.hold("P38 memory within 1.25 budgets", peak["share"] <= 1.25, problem=f"{peak}, after {hostile}")
        for line in self.of["at rest"]:
            self.hold("P65 no ended statement keeps a thread", line["cores"] < 0.25, problem=str(line))
        for log in sorted((self.out / "logs").glob("*.log")):
            panics = re.findall(r".*panic.*", log.read_text(errors="replace"))
            self.hold("P38 no node dies or panics", not panics, problem=f"{log.name}: {panics[:2]}")
        for line in self.of["recovered"] + self.of["undrained"]:
            self.hold("P39 nodes come back", line.get("unready") == [], problem=str(line))
        for line in self.of["idle"]:
            left = [path for path in line["store"] if "checkpoint" in path]
            left += [f"{node}/{path}" for node, paths in line["folders"].items() for path in paths if "spill" in path]
            self.hold("P30 nothing is left", not left, problem=f"{len(left)} files, such as {left[:2]}")


def too_wide(ask: dict, stopped: dict) -> str:
    error, rows = float(ask["body"]["until_error"].strip("%")) / 100, stopped["rows"]
    if unestimated := set(stopped.get("so_far", [])) - set(QUERIES[ask["query"]].so_far_unsampled):
        return f"it stopped though {sorted(unestimated)} are only values so far"
    least = 0.002 * sum(row.get("n", 0) for row in rows)
    for row, intervals in zip(rows, stopped.get("intervals", []), strict=False):
        for name, (low, high) in intervals.items() if row.get("n", least) >= least else ():
            size = max(0.02, (row[name] * (1 - row[name])) ** 0.5) if name == "late_rate" else abs(row[name])
            size = max(0.2, size) if name == "r" else size
            if (high - low) / 2 > 1.01 * error * size and name not in stopped.get("so_far", []):
                return f"{name} of {row} is within {low} and {high}, for an error of {error}"
    return ""


def digest(value) -> str:
    return hashlib.sha1(json.dumps(value).encode()).hexdigest()


def check(out: Path, lines: list[dict]) -> dict[str, list]:
    """For each promise, a problem or None for each time that it was checked."""
    checker = Checker(out, lines)
    for part in ("answers_are_right", "statements_are_right", "one_history", "on_time", "ends_as_it_should"):
        getattr(checker, part)()
    for part in ("estimates_improve", "replies_are_right", "outputs_are_whole", "nodes_are_well"):
        getattr(checker, part)()
    checker.queued_jobs_go_on()
    checker.tables_and_builds_change_safely()
    return checker.verdicts


def report(verdicts: dict[str, list], out: Path) -> bool:
    """Prints the table and the first problems, and writes all of them to `problems.txt`."""
    order = sorted(verdicts, key=lambda promise: (int(re.match(r"P?(\d*)", promise)[1] or 99), promise))
    problems = {promise: [problem for problem in verdicts[promise] if problem is not None] for promise in order}
    print(f"{'promise':<60}{'checked':>8}{'broken':>8}")
    for promise in order:
        print(f"{promise:<60}{len(verdicts[promise]):>8}{len(problems[promise]):>8}")
    for promise in order:
        for problem in problems[promise][:6]:
            print(f"{promise}: {problem[:500]}")
    (out / "problems.txt").write_text("".join(f"{name}: {text}\n" for name in order for text in problems[name]))
    return not any(problems.values())
