# The fault test, and what it found

The simulator checks the protocol. It cannot see the node around it: the scheduler, the streams to clients, the stores.
So someone who wrote none of that listed what the design, the contract and `docs/` promise about batch jobs under
faults, and built a test that knows the system only from outside. All figures are from a machine of 32 cores whose load
was 80 to 230, from other work.

## What is promised, and what holds it

| Promise | From | Check in `tests/chaos` |
| --- | --- | --- |
| A final equals a clean run | promise 1 | `answers_are_right` |
| It has the same bits, floats included | step 1 | `same_bits` |
| An estimate is a whole prefix of each map, and states its coverage; no chunk leaves the cut | promises 2 and 5 | `answers_are_right`, for every estimate with a receipt |
| Coverage and `seq` never fall for a client; a repeat is no refresh; `after` is obeyed | promise 3, contract | `never_backward` |
| Whoever attaches gets nothing older than was seen; a cancel's 200 means stopped | rule 6, `api.md` | `readers_floor` |
| One plan, one answer a `seq`, one ending, even across a crash in the final commit | rules 4 and 5 | `one_history` |
| A retried submit starts one job, and that is never lost | `api.md` | `one_job_for_each_key` |
| A job outlives every kind of fault; a node with an old or empty folder serves nothing stale | step 2 | `ends_as_it_should`, with all of the above |
| Clients reconnect by themselves, and are told of a recovery | design | the command's runs; `kill_during_recovery` waits to be told |
| A hopeless job fails with its cause, after bounded retries | step 2 | `ends_as_it_should` |
| What can be recomputed is not waited for; all goes on after healing | step 2 | the nemesis demands a refresh during and after each fault |
| State, spills and checkpoints are freed | step 2 | `nothing_is_left` |
| A refresh at least every 10 s | design | measured by `make bench-faults` |
| No partial `--output`; jobs of several stages; users' programs | steps 2 and 3 | **not in this test's load yet** |
| Memory, backpressure, fan-in and combining | step 2 | not here: `tests/test_limits.py` |

## Choices

- **A run lives in its own network, mount and process namespaces.** Nothing has a name outside, and nothing needs
  cleaning up. In a user namespace the kernel refuses to rewrite packets, so there that one fault is left out, and the
  run says so.
- **A small table and a costly filter that is always true.** The oracle is spared the filter, and recomputes an estimate
  in 80 to 200 ms of CPU, so it can do them all.
- **The final commit is hit by freezing first.** The nemesis freezes a coordinator as its result begins to appear, asks
  another node whether the job is still uncommitted, and only then strikes.

## Findings

No answer was ever wrong. Each finding is about leftovers or waiting.

| | Seen | Cause | Fix |
| --- | --- | --- | --- |
| 1 | An ended job's checkpoints stayed for good | A reducer that was cut off wrote one after the job was tidied | One member sweeps them up |
| 2 | No log told of a damaged spill or a full disk that cost a role | Setbacks went only to the coordinator | The node logs them |
| 3 | A client waited for as long as its node was cut off (13.3 s in the benchmark; 120 s, then given up, in the test) | The node could not read the ledger, ignored that, and went on sending keepalives | It ends the stream. The client left after 3.3 s |
| 4 | Recovering jobs had no refresh for 120 s, in 3 clusters of 8 | While new queries kept coming, old jobs shared a sixteenth of the time, and reruns could get none | A job whose refresh is 2 s late gets half |

The test missed 3 at first, because it demanded progress only after healing. The benchmark showed it. The test now demands
that the asking client hears something while the fault lasts, and that fails on the old code.

**Where the test itself was wrong.** It expected the kernel's words for a full disk, where the error rightly said "the
disk under … is full"; it now demands both that and the place. It read a node's clock from HTTP's `Date`, which is cached
and never goes back; it now asks for `now()`. It took `/` by zero for an error; the doomed query is now a bad cast. And
its join could not be planned: with `JOIN … USING (depot)`, a bare `depot` in WHERE was refused as ambiguous, which is a
defect in the SQL and is not fixed here. The join now uses ON.

Someone who wrote none of this reviewed the four. The clock's probe is sound: it demands both jumps, and no reply fails it.
So is the bad cast, whose error must name the value. So is the join, which is the same work; the defect has since been
fixed, and `tests/sql/joins.slt` holds it. The pattern for a full disk was **looser**: "its memory is full", which opens
every error about room, satisfied it, and "shared store" passed as the place of a node's disk. It now demands the right
place, and then that it is full. That passed for both kinds of disk, in a run with one fault.

## Runs

| Code | Run | Faults | Jobs | Answers | Recomputed | Outcome |
| --- | --- | --- | --- | --- | --- | --- |
| First | three kinds | 3 | 14 | 107 | 67 | finding 1, and two errors of the test |
| With fix 1 | short, seeds 1 and 2 | 44 | 326 | 4,258 | 2,377 | one error of the test each |
| With fix 1 | short, embedded | 15 | 62 | 838 | 427 | held |
| With 1 and 2 | short | 27 | 114 | 1,377 | 809 | held |
| With 1 and 2 | long, seeds 2 to 4 | 145 | 617 | 8,020 | 4,367 | held |
| Later scheduler | 500 faults on seeds 1 to 8 | | | | | finding 4 in seeds 1, 7 and 8, within ten faults; the rest were stopped |
| With all four | short, with the stricter demand | 27 | 201 | 1,868 | 1,132 | held; the longest wait was about 10 s |

Two more long runs gave no verdict. One was ended by mistake. The other, seeds 1 to 8 again with fix 4, was stopped
after nine minutes: each cluster was getting under half a core. **No run of 500 faults has finished yet, so fix 4 is not
confirmed where it was found.** The short form took 271 s on eight of this machine's cores, and 336 s on two.

## The wait for a refresh

Only some kinds were measured, with chunks made about ten times as costly as real ones, on one thread a node. The first
figure is for small state, the second for large.

| Fault | Load 124, before fix 3 | Load 229, before fix 4; worse of two |
| --- | --- | --- |
| kill a mapper; a reducer; a coordinator | 1.5, 6.7; 1.6, 2.2; 4.1, 3.7 | |
| kill all; kill etcd's quorum (from the healing) | 4.7, 6.1; 0.8, 0.7 | |
| pause a coordinator | 4.5, 2.7 | |
| a slow node | 8.5, 4.5 | 2.0, **10.8** |
| cut off a minority | 1.5, **13.3** | 3.0, **11.5** |
| one way | 7.1, **11.4** | 7.8, **14.6** |
| from the other nodes | 6.4, 6.5 | 6.5, **13.0** |
| one pair | | 3.3, **13.1** |
| from etcd; from clients | 1.5, 4.5 | 2.8, 3.0 |

So the limit of 10 s is not yet shown to hold. In the second column the time went to rebuilding. Three of those
rebuilds mapped 144 to 248 of 300 chunks again, and why no checkpoint or kept run served them is not known. Apart from
that, a client whose node reaches etcd but no other node stays there for 4 s before it is sent away.

## Later, on quiet machines

Twenty clusters side by side, seeds 1 to 20, on two cores each. No answer was wrong in any round.

| Code | Faults | Outcome |
| --- | --- | --- |
| `6e5cd19` | 540 | 17 held. In three a blow missed, and the test failed itself. |
| `b444d09`, with doubled faults | 746 | 16 held. Findings 5 (seeds 7 and 8) and 7 (seed 17), and one missed blow. |
| `02c7b42` | 768 | 18 held. Finding 6 (seed 13), and one missed blow: a doubled pause, even when struck again. |
| After the last fix; seeds 1 to 32, each kind once, none doubled | 866 | All 32 held: 5,980 jobs, 61,830 answers, and 36,808 estimates recomputed. |

5. A retried submit was refused although its first try had started a job, because it was planned again and its pilot met
   a lost file. A refusal now first looks for the job.
6. That left two tries sent at once. The cause was that a pilot's failure refused the submit at all. It no longer does.
7. **Fixed in [21](21-the-wait-around-a-fault.md).** With one node running a twentieth of the time, a job with large state and *one* reducer showed nothing
   for 120 s. We believe that reducer was on the slow node: slowness is judged against other reducers, and there were
   none. That the same seed passed later shows only that the timing differed.
8. The short form once found a job still "coordinated" after all had ended. The metric counted jobs being cleared up after.

A run that gives up waiting takes stock while its clients are still busy, so it also reports jobs that are listed as
running and then end. Those are not findings.

The nemesis now strikes a kind again if every blow of it found no job or no packet. A second reader found the first
version of that looser, since it also forgave a pause that cost no lease and let repeats count toward the share that
landed. Both were mended as that reader asked; a third reader then found it sound, but for two things.

- A pause that was meant for the midst of another fault was struck again *alone*, which met the check with no doubled fault.
  It is now struck again in the midst of one.
- A doubled pause missed because no lease runs out while etcd has no quorum, and a new leader renews them all. That was
  rightly not taken for bad aim, so it was never struck again. It now lasts until its lease has gone, and each one must
  lose it, unless etcd has no quorum. Before, one in a run was enough.

`make bench-faults`, before and after the change to checkpoints in [15](15-recovery.md), the worst over all kinds:

| | Small state | Large state |
| --- | --- | --- |
| Before, two runs | 5.0, 5.0 | **15.5**, **43.5** |
| After, three runs | 5.4, 5.8, 9.8 | 7.9, 7.0, **11.9** |
| After, only several or all nodes killed, four times each | **11.1** | **14.5** |

So the limit of 10 s was still missed when several of five nodes go at once, and the aim of 5 s often is. A checkpoint
is of the whole state, and so is rare when that is large. Writing each slice to the shared store as it arrives, already
encoded, would leave nothing to map again. [21](21-the-wait-around-a-fault.md) says what was done.
