"""What the machines did with their time, from the records of `bench.scale.watch`. All times are Unix times."""

import time
from bisect import bisect_left, bisect_right
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from statistics import mean

from bench.scoring import percentile
from support.api import Api
from support.windows import REQUEST_ERRORS

SILENCE_S = 5
SHARES = ["computing", "node's other threads", "network, kernel and others", "on disk", "taken by hosts", "idle"]
# A node has ended a phase once it has done this share of its part. Background work keeps computing from ever ending.
DONE = {"chunks": 1, "compute": 0.95}
# The last nodes differ from the rest if they are this many times off.
MARKED = 1.3


@dataclass(frozen=True)
class Machine:
    cores: int
    period_s: float
    samples: list[dict]

    def between(self, start: float, end: float) -> list[dict]:
        """From the last reading before `start` to the first after `end`."""
        times = [sample["time"] for sample in self.samples]
        return self.samples[max(0, bisect_right(times, start) - 1) : bisect_left(times, end) + 1]


def _spent(samples: list[dict], node: str | None = None) -> Counter:
    """By a machine, and by one of its nodes or all of them."""
    first, last = samples[0], samples[-1]
    spent = Counter(last["machine"]) - Counter(first["machine"])
    for url in [node] if node else last["nodes"]:
        spent += Counter(last["nodes"][url]) - Counter(first["nodes"][url])
    spent["all"] = max(1e-9, spent["busy"] + spent["idle"] + spent["disk"] + spent["steal"])
    return spent


@dataclass(frozen=True)
class Usage:
    machines: list[Machine]

    @staticmethod
    def fetch(urls: list[str], since: float) -> "Usage":
        """Leaves out the machines that do not answer."""

        def fetch_one(url: str) -> Machine | None:
            try:
                return Machine(**Api(url, None, SILENCE_S).json("GET", f"/?since={since - 2}"))
            except REQUEST_ERRORS:
                return None

        # Each machine needs a reading from after the measurement.
        time.sleep(0.6 if urls else 0)
        with ThreadPoolExecutor(64) as threads:
            machines = [it for it in threads.map(fetch_one, urls) if it and it.samples]
        print(f"The counters of {len(machines)} of {len(urls)} machines were read.")
        return Usage(machines)

    def spent(self, start: float, end: float) -> Counter:
        return sum((_spent(machine.between(start, end)) for machine in self.machines), Counter())

    def shares(self, start: float, end: float) -> list[str]:
        """Of all the machines' time, in the order of `SHARES`."""
        spent = self.spent(start, end)
        parts = [spent["compute"], spent["cpu"] - spent["compute"], spent["busy"] - spent["cpu"]]
        parts += [spent["disk"], spent["steal"], spent["idle"]]
        return [f"{max(0, part) / spent['all']:.0%}" if self.machines else "" for part in parts]

    def idle_during(self, spans: list[tuple[float, float]]) -> float:
        spent = sum((self.spent(*span) for span in spans), Counter())
        return spent["idle"] / spent["all"]

    def peak_resident(self) -> float:
        return max(node["resident"] for it in self.machines for at in it.samples for node in at["nodes"].values())

    def phase(self, counter: str, start: float, end: float) -> "Phase":
        """When each node that took part had done its part of what `counter` counts."""
        ends = []
        for machine in self.machines:
            samples = machine.between(start, end)
            for url in samples[-1]["nodes"]:
                done = [sample["nodes"][url][counter] - samples[0]["nodes"][url][counter] for sample in samples]
                if done[-1] > 0:
                    last = next(place for place, it in enumerate(done) if it >= DONE[counter] * done[-1])
                    ends.append((min(end, samples[last]["time"]) - start, _spent(samples, url)))
        return Phase(sorted(ends, key=lambda it: it[0]))


@dataclass(frozen=True)
class Phase:
    ends: list[tuple[float, Counter]]
    """For each node, the earliest first: the seconds until it ended, and what it spent during the whole job."""

    def ended_s(self, share: float) -> float:
        return percentile([end_s for end_s, _ in self.ends], share)

    def __str__(self) -> str:
        return "; ".join(f"{self.ended_s(share):.1f}" for share in (0.5, 0.9, 1)) if self.ends else ""

    def why_last(self) -> str:
        """Compares the last tenth of the nodes with the rest."""
        if len(self.ends) < 2 or self.ended_s(0.5) == self.ended_s(1):
            return "none was later than the rest"
        count = max(1, len(self.ends) // 10)
        groups = [[spent for _, spent in some] for some in (self.ends[-count:], self.ends[:-count])]
        last, rest = ({name: mean(it[name] for it in group) for name in _COMPARED} for group in groups)
        work, cpu = (last[name] / max(rest[name], 1e-9) for name in ("chunks", "compute"))
        stolen, idle = ([it[name] / it["all"] for it in (last, rest)] for name in ("steal", "idle"))
        reasons = {
            "more work": work > MARKED,
            "a slower machine, or costlier work": cpu > MARKED * work or stolen[0] > stolen[1] + 0.1,
            "fetching": last["fetched"] > MARKED * rest["fetched"] + 1e6,
        }
        return (
            f"{' and '.join(reason for reason, holds in reasons.items() if holds) or 'waiting for others'} "
            f"(the last {count} against the rest: {work:.1f} x the chunks, {cpu:.1f} x the computing, "
            f"{last['fetched'] / 1e6:.0f} against {rest['fetched'] / 1e6:.0f} MB fetched, "
            f"{stolen[0]:.0%} against {stolen[1]:.0%} taken by hosts, {idle[0]:.0%} against {idle[1]:.0%} idle)"
        )


_COMPARED = ("chunks", "compute", "fetched", "steal", "idle", "all")
