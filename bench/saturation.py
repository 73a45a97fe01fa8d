"""Arrivals at one, two and four times what the cluster can finish: early stops, exact answers, lookups and heavy jobs.

No arrival waits for an earlier job. A submit that gets 429 is counted, and not sent again.
"""

import argparse
import math
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import islice
from random import Random

from bench.analysts import longest_gap_s
from bench.driver import Analyst, Ask, Conversation, Played, play
from bench.lookups import lookups
from bench.questions import heavy_question, questions
from bench.scoring import Judge, percentile, print_slowest, print_table
from bench.stage import Stage, common_options, set_stage
from support.accuracy import Truth
from support.api import Api
from support.processes import last_cores, raise_open_file_limit
from support.timed_clients import as_user

SHARES = {"stops": 0.67, "exact": 0.25, "lookup": 0.05, "heavy": 0.03}
CALM_CLIENTS, CALM_S = 6, 20
SETTLING_S = 10
"""This long after the last arrival, a few more questions show whether waits are back to normal."""
PROBES = 10
GOAL_S = 2
WORK = ("opening", "finishing", "refresh", "overdue")

Mix = dict[str, list[Ask]]


def mix_of(stage: Stage) -> Mix:
    truths = [Truth(query, stage.peer) for query in questions(stage.random, 60)]
    return {
        "stops": [Ask(0, truth, "stops") for truth in truths],
        "exact": [Ask(0, truth) for truth in truths],
        "lookup": [Ask(0, Truth(query, stage.peer)) for _, query in islice(lookups(stage), 6)],
        "heavy": [Ask(0, Truth(heavy_question(stage.random), stage.peer)) for _ in range(4)],
    }


def draws(random: Random, mix: Mix) -> Iterator[Ask]:
    while True:
        yield random.choice(mix[random.choices(list(SHARES), list(SHARES.values()))[0]])


def kind_of(ask: Ask, mix: Mix) -> str:
    return next(kind for kind in mix if any(it.truth is ask.truth and it.habit == ask.habit for it in mix[kind]))


def measure_capacity(mix: Mix, users: list[Api]) -> float:
    """The jobs a second that a few clients finish, if each waits for its last."""
    began = time.monotonic()

    def keep_asking(client: int) -> int:
        asks, finished = draws(Random(client), mix), 0
        while time.monotonic() < began + CALM_S:
            Conversation([users[client]], next(asks), time.monotonic()).hold()
            finished += 1
        return finished

    with ThreadPoolExecutor(CALM_CLIENTS) as clients:
        return sum(clients.map(keep_asking, range(CALM_CLIENTS))) / (time.monotonic() - began)


def script(random: Random, mix: Mix, users: list[Api], per_second: float, seconds: float) -> list[Analyst]:
    analysts, asks, at_s = [Analyst([user], []) for user in users], draws(random, mix), 0.0
    end_s = seconds + SETTLING_S + PROBES / 2

    def add(ask: Ask, at_s: float) -> None:
        random.choice(analysts).asks.append(replace(ask, at_s=at_s, patience_s=end_s - at_s))

    while (at_s := at_s + random.expovariate(per_second)) < seconds:
        add(next(asks), at_s)
    for number, ask in enumerate(mix["stops"][:PROBES]):
        add(ask, seconds + SETTLING_S + number / 4)
    return analysts


def spread(waits_s: list[float]) -> str:
    return "; ".join(f"{percentile(waits_s or [math.nan], share):.2f}" for share in (0.5, 0.9, 0.99))


def was_queued(played: Played) -> bool:
    return any(event.get("state") == "queued" for event in played.recording.events)


def summarise(judge: Judge, mix: Mix, played: list[Played], seconds: float, capacity: float) -> dict[str, str]:
    accepted = [it for it in played if it.recording.lines]
    waits_s: dict[str, list[float]] = {kind: [] for kind in SHARES}
    # A probe that is refused shows that the cluster is not back to normal.
    waits_s["afterwards"] = [math.inf for it in played if it.ask.at_s > seconds and not it.recording.lines]
    exact_by_minute, stops = [0] * max(1, round(seconds / 60)), []
    stops_by_minute: list[list[float]] = [[] for _ in exact_by_minute]
    late: list[Played] = []
    for it in accepted:
        kind, outcome = kind_of(it.ask, mix), judge.score(it.recording, it.ask.truth, "all queries")
        wait_s = outcome.usable_s if kind == "stops" else outcome.exact_s
        waits_s["afterwards" if it.ask.at_s > seconds else kind].append(wait_s)
        if kind == "stops":
            stops.append((outcome, it.ask.truth.query))
        if kind == "stops" and it.ask.at_s < seconds:
            stops_by_minute[int(len(stops_by_minute) * it.ask.at_s / seconds)].append(wait_s)
            late += [it] if wait_s > GOAL_S else []
        if kind == "exact" and it.ask.at_s + wait_s < seconds:
            exact_by_minute[int(len(exact_by_minute) * (it.ask.at_s + wait_s) / seconds)] += 1
    print_slowest(stops)

    large = [it for it in played if it.ask.truth.query.kind == "topk" or kind_of(it.ask, mix) == "heavy"]
    gaps_s = [longest_gap_s(it.recording) for it in accepted]
    when_calm = capacity * SHARES["exact"] * seconds / len(exact_by_minute)
    return {
        "exact jobs in each minute, % of the calm rate (goal: 80)": "; ".join(
            f"{100 * finished / when_calm:.0f}" for finished in exact_by_minute
        ),
        f"those who stop: median; p90; p99, s (goal at twice: {GOAL_S})": spread(waits_s["stops"]),
        "  their p99 in each minute": "; ".join(f"{percentile(it or [math.nan], 0.99):.2f}" for it in stops_by_minute),
        f"  how many waited over {GOAL_S} s; were queued meanwhile": f"{len(late)}; {sum(map(was_queued, late))}",
        f"new questions {SETTLING_S} s later: median; p90; p99, s (goal: as when idle)": spread(waits_s["afterwards"]),
        "lookups: the same": spread(waits_s["lookup"]),
        "exact answers: the same": spread(waits_s["exact"]),
        "offered; refused": f"{len(played)}; {len(played) - len(accepted)}",
        "  the same, of top-k and heavy jobs": f"{len(large)}; {sum(not it.recording.lines for it in large)}",
        "heavy jobs finished": f"{sum(map(math.isfinite, waits_s['heavy']))} of {len(waits_s['heavy'])}",
        "jobs with a refresh over 10 s; longest": f"{sum(gap_s > 10 for gap_s in gaps_s)}; {max(gaps_s):.1f}",
    }


def waits_when_idle(judge: Judge, mix: Mix, user: Api) -> list[float]:
    recordings = [(Conversation([user], ask, time.monotonic()).hold()[0], ask) for ask in mix["stops"][:PROBES]]
    return [judge.score(recording, ask.truth, "all queries").usable_s for recording, ask in recordings]


def compute_seconds(stage: Stage) -> Counter[str]:
    """The time that the nodes' threads have given to each kind of work."""
    seconds: Counter[str] = Counter()
    for node in stage.cluster.nodes:
        for name, value in node.api.metrics().items():
            if name.startswith("firstlight_compute_seconds_total"):
                seconds[name.split('"')[1]] += value
    return seconds


def shares_of_time(stage: Stage, seconds: float) -> str:
    """Watches the nodes for so many seconds."""
    before = compute_seconds(stage)
    time.sleep(seconds)
    spent = compute_seconds(stage) - before
    return "; ".join(f"{100 * spent[kind] / (spent.total() or math.nan):.0f}" for kind in WORK)


def parse_options() -> argparse.Namespace:
    parser = common_options(__doc__)
    add = parser.add_argument
    add("--cores", type=int, default=4, help="how many cores the nodes share; clients may use all (default: 4)")
    add("--seconds", type=float, default=300, help="how long each load lasts (default: 300)")
    add("--times", type=float, nargs="+", default=[1, 2, 4], help="the loads, in capacities (default: 1 2 4)")
    add("--capacity", type=float, help="in jobs a second, to give two builds the same load (default: measure it)")
    add("--users", type=int, default=80, help="(default: 80)")
    parser.set_defaults(rows=150_000_000, memory="2GiB")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    raise_open_file_limit()
    with set_stage(options, last_cores(options.cores)) as stage:
        users = [as_user(stage.cluster, f"user{number}", number % options.nodes) for number in range(options.users)]
        mix, judge, columns = mix_of(stage), Judge(stage.peer), []
        capacity = options.capacity or measure_capacity(mix, users)
        print(f"The capacity is {capacity:.1f} jobs a second. A wait of inf had not ended with the run.", flush=True)
        print(f"When idle, the new questions take {spread(waits_when_idle(judge, mix, users[0]))} s.")
        for times in options.times:
            analysts = script(stage.random, mix, users, times * capacity, options.seconds)
            with ThreadPoolExecutor(1) as watcher:
                shares = watcher.submit(shares_of_time, stage, options.seconds)
                played, _ = play(analysts)
            time_row = {f"% of the time: {'; '.join(WORK)}": shares.result()}
            columns.append(summarise(judge, mix, played, options.seconds, capacity) | time_row)
    header = ["times the capacity", *(f"{times:g}" for times in options.times)]
    print_table(header, [[name, *(column[name] for column in columns)] for name in columns[0]])
    judge.conclude([])


if __name__ == "__main__":
    main()
