"""Injects one fault after another, heals each, and then demands progress, like Jepsen's nemesis.

Progress is demanded after every fault, since a later fault could unblock a job that an earlier one had hung. If a
lasting fault can be worked around, progress is demanded before it heals too.
"""

import math
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from itertools import cycle, product
from pathlib import Path
from random import Random

from faults.chaos.checks import kinds_still_needed
from faults.chaos.faults import KINDS, Kind
from faults.chaos.flow import LATENESS_S
from faults.chaos.record import Fault, Record, Request, now
from faults.chaos.rigs import Rig
from faults.chaos.targeting import Strike, running
from support.processes import wait_until
from support.windows import bounds_of

# After every kind has run alone, this share of the faults that kill no process is overlapped by a crash or a pause.
DOUBLED_SHARE = 0.5
DOUBLED = (
    "partition_",
    "flip_bits_on",
    "flip_bits_in_spills",
    "fill_shared",
    "kill_etcd",
    "jump_",
    "kill_broker",
    "pause_broker",
)
SECOND_KINDS = ("kill_any", "pause_any")
# An answer that comes sooner than this after a fault may have been on its way already.
NOTICE_S = 2.0
SECOND_CHANCES = 3


class Nemesis:
    def __init__(self, rig: Rig, record: Record, random: Random, attic: Path):
        self.rig, self.record, self.random, self.attic = rig, record, random, attic
        self.folders = cycle(["intact", "empty", "old"])
        self.ran_out_of_time = False
        for node in rig.nodes:
            shutil.copytree(node.dir, attic / node.name)

    def inject_faults(self, kinds: list[Kind], faults: int, may_double: bool, seconds: float = math.inf) -> None:
        """Injects `kinds` in shuffled rounds: at least one round, and until the given number of faults is reached.

        No round goes on after `seconds`."""
        deadline = now() + seconds
        self._demand_windows(now(), "before any fault")
        is_first_round = True
        while is_first_round or len(self.record.faults) < faults:
            for kind in self.random.sample(kinds, len(kinds)):
                if not is_first_round and len(self.record.faults) >= faults:
                    break
                if now() > deadline:
                    self.ran_out_of_time = True
                    return
                doubles = may_double and not is_first_round and kind.name.startswith(DOUBLED)
                self.strike(
                    kind, kind.lasts_s, SECOND_KINDS if doubles and self.random.random() < DOUBLED_SHARE else ()
                )
            is_first_round = False
        # A fault can miss, as when it cuts an unused link. Every kind must take effect, so it is repeated.
        for _ in range(SECOND_CHANCES):
            for kind in map(KINDS.get, sorted(kinds_still_needed(self.record))):
                self._strike_again(kind, [it for it in kinds if it.name.startswith(DOUBLED)])

    def _strike_again(self, kind: Kind, firsts: list[Kind]) -> None:
        """Repeats a fault that missed. A kind that belongs inside another fault is repeated there, not alone."""
        before = len(self.record.faults)
        first, second_kinds = (self.random.choice(firsts), (kind.name,)) if kind.name in SECOND_KINDS else (kind, ())
        self.strike(first, first.lasts_s, second_kinds)
        for fault in self.record.faults[before:]:
            fault.is_repeat = True

    def strike(self, kind: Kind, lasts_s: float, second_kinds: tuple[str, ...] = ()) -> Fault:
        """Injects one fault. One of `second_kinds`, if there are any, is injected while it lasts."""
        with self._struck(kind) as fault:
            if second_kinds:
                time.sleep(self.random.uniform(0, lasts_s))
                second = KINDS[self.random.choice(second_kinds)]
                with self._struck(second):
                    time.sleep(second.lasts_s)
            time.sleep(max(0.0, fault.struck + lasts_s - now()))
            if lasts_s > NOTICE_S and not second_kinds and not kind.stops_everything:
                self._demand_progress_during_fault(fault)
        self.rig.wait_until_healthy()
        self._demand_progress(fault)
        return fault

    @contextmanager
    def _struck(self, kind: Kind) -> Iterator[Fault]:
        fault = Fault(kind.name, now())
        strike = Strike(self.rig, self.record, self.random, fault, self.folders, self.attic)
        # A stream's fault picks its victim by the stream alone, yet must strike a batch job too. After a fault that
        # held up every job, the clients can all be between jobs at the same moment.
        if "stream" in kind.needs:
            strike.wait_for_young_job()
        with kind.strike(strike):
            yield fault
        fault.healed = now()

    def _demand_progress_during_fault(self, fault: Fault) -> None:
        """Demands progress while the fault lasts.

        The job must go on, and the client that submitted it must see that.
        """
        for request in (it for it in self.record.watched() if it.job and not it.options.get("blocking")):
            owner = request.exchanges[0].client
            wait_until(
                lambda it=request, by=owner: _hears(by, it, after=fault.struck + NOTICE_S),
                f"{owner} hears of job {request.job} ({request.question}) during {fault.kind} of {fault.victims}",
            )
        self._demand_windows(fault.struck + NOTICE_S, f"during {fault.kind} of {fault.victims}")

    def _demand_progress(self, fault: Fault) -> None:
        """A blocking job shows no progress but its end, so it is given until the next fault has healed."""
        earlier = [it.struck for it in self.record.faults if it.struck < fault.struck]
        for request in running(self.record):
            if request.options.get("blocking") and request.exchanges[0].sent > max(earlier, default=0):
                continue
            wait_until(
                lambda it=request: it.has_ended or max(it.refreshes(), default=0) > fault.healed,
                f"job {request.job} ({request.question}) goes on after {fault.kind}",
            )
        self._demand_windows(fault.healed, f"after {fault.kind} of {fault.victims}")

    def _demand_windows(self, after: float, when: str) -> None:
        """Each query's command, and its follower, must get a window that could not have closed before then."""
        flow = self.record.flow
        for query, reader in product(flow.queries if flow else [], ("watcher", "follower")):
            wait_until(
                lambda it=query, by=f"{query.name}-{reader}": (
                    by in it.latest and bounds_of(it.latest[by])[1].timestamp() + LATENESS_S > flow.date_s(after)
                ),
                f"the {reader} of {query.name} (job {query.job}) gets a new window {when}",
            )


def _hears(client: str, request: Request, after: float) -> bool:
    own = replace(request, exchanges=[it for it in list(request.exchanges) if it.client == client])
    return own.has_ended or max(own.refreshes(), default=0) > after
