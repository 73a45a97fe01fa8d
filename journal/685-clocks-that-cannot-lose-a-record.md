# Clocks that cannot keep a record out of its window

**The problem.** Testers found five ways in which a slow clock made fresh records `future`. The design took an early time for a safe one. That is true of
the watermark, and the reverse is true of `future`, so no single number is safe for both.

| Option | Why not, or why |
| --- | --- |
| Notice each fault: a lost lease, a drift, a second build | Each needs its own detector, and a pause that stops both clocks shows nothing until a peer is asked. |
| Refuse batches whenever the time is in doubt | A pair with one bad clock, or the smaller build in an upgrade, would take no records. |
| Call `future` only what is so by every clock, always | One fast clock would let misdated records count, even when it is outvoted. |
| Tell clocks apart by their readings, and give each one vote | Machines with good time read alike, and would share one vote. |
| **Two bounds, and a new vote before any record is `future`** | Chosen. A batch with no such record pays nothing. |

**The rule.** [`ClockVote`](../crates/protocol/src/clock_vote.rs) has no I/O. Its panel is up to seven members of any build, and a kernel's nodes share one vote. A time is confirmed by a majority of
the whole panel, or by the store with most of those that answer. Otherwise the bounds span every clock that was heard, provided that the store or a majority is among them.

A batch has its arrival, which bounds the watermark, and its latest arrival, which decides `future`. The sequencer's clock caps only the first. A replay tries that rule and then the earlier one,
and keeps the one that gives the decision's counts. An existing topic's chunk has one time, so it waits while one of its records depends on which clock is right.

**What is left.** With two machines and a store on one of them, no rule can tell which is right. Nothing here was timed.
