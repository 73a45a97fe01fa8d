# 57. Large state: the exchange could not keep up with the maps

**The problem.** [22](22-what-did-not-fit.md) left `transit_by_service` on 300 million rows with waits of 17 to 22 s for a
refresh, and one run in which every partition was moved. We had blamed spilling. Sampling the runs' memory by purpose
showed otherwise: 13 of 15.5 GB were parcels that had not been sent.

Four nodes on a quiet virtual machine of 8 cores and 32 GB. Each row adds to the one above. The ranges are of 4 to 7 runs.

| | Early answers: seconds | Longest wait | `--blocking`: seconds | Unsent parcels, GB | Spilled |
| --- | --- | --- | --- | --- | --- |
| Before | 20.4 to 33.2 | 11.5 to 18.5 | 20.1 to 29.7 | 10.5 to 13.8 | 3 to 5 GB |
| Full parcels leave, and slices stay encoded | 25.7 to 35.8 | 6.9 to 8.5 | 20.0 to 22.2 | 10.5 to 13.1 | 0 to 4 GB |
| **A load of pages at each turn** | **10.3 to 17.4** | **5.2 to 6.4** | **9.3 to 15.5** | 2.9 to 4.0 | none |

The rows also differ by some minutes of others' work, and the first job of a process pays for fresh memory. With 2 GiB a
node, so that 5 to 7 GB spill, the job took 24.4 to 28.9 s with a longest wait of 7.2 to 8.2 s, and 19.8 to 26.1 s blocking.

## What was changed

- **A load of pages at each turn.** A sender merged one page, found the call's window full, and so its thread took a chunk,
  which makes twenty pages. The receiver did the same. The maps therefore outran the exchange severalfold even over loopback,
  and most was sent only after the last chunk. Now each turn at either end handles about a chunk's worth, and the network's
  threads do the waiting. Entry 22 had tried this at the receiver alone.
- **A parcel of keys that do not recur leaves at 64 chunks.** Holding it saved little, and each refresh had more to send than
  the last. Its repeats are known from the runs' sample of hashes. They grow at most in proportion to its chunks, so they
  bound what a whole map would have combined, and it leaves only if that is under a fifth. `top_customers` never qualifies.
  The price: this job shuffles as much as `--blocking`, 5.5 GB, where it sent 3.5 to 4.4. While two parcels are in
  flight the next still stays open, so a slow network gets that combining back; this was not measured.
- **Slices are held as they were sent,** at both ends: 20 bytes a row in place of 47, and spilling them needs no encoding.
  Kept parcels of `top_customers` on 600 million rows fell from 3.2 GB to 0.2, since they are now merged too.

Wrong guess: that the second and third would be enough. They mended the wait, and left the memory where it was.

## Moves that spread

Six blocking runs on the quiet machine moved nothing. On an overloaded one, a run of 150 million rows gave up on two nodes of
four at once, and had not finished after 100 s. We did not catch which rule blamed them, so starvation is still only a suspect.
But all three rules for slowness had one flaw: they gave a node with gigabytes of state the 1 to 3 s that they give one with
none, although moving it costs far more, and stalls the others in turn.

A node that can be reached now keeps its homes until an answer is as late as their rebuilding would make it, taken as 1 s for
100 MB, times the cluster's usual slowdown. That costs at most about twice the better choice. In the simulator, four nodes with
1 GiB each that stall in turn for 6 s lose partitions in every run without this rule, and in none with it. One that stays slow
holds a refresh up for 12.5 s, which is **over the limit**. One that is silent or cut off is given up as soon as before.

## Also

- **Answers back to back.** On an overloaded node of one thread, an answer took longer than the 7 s between two, so the maps got a
  few chunks each time. An answer of over 4 s is now followed by a quarter as long of mapping, and one of over 10 s by as long.
  This came after the runs above, and only the simulator has checked it.
- **Combining** is as it was: `top_customers` on 120 million rows shuffles 0.48 to 0.77 times what `--blocking` does.
- **Drains.** [33](33-ray-and-turnover.md) saw two of four tell clients of a recovery, at a load of 90 to 190. On the quiet
  machine, with these changes, none of twelve did, and the longest wait was 1.6 to 2.4 s. Nothing was changed for this.
- **A damaged shelf.** If the exact answer cannot be made from the yields after 20 s of trying, every partition gets a new home
  and yields again, once. A new message would have spared the rebuild, but this is rare, and rebuilding is already tested.

## Not solved

- Early answers still cost this job 1.1 to 1.3 times `--blocking`, between neighbouring runs. Each reads the whole state, and the last may come a second
  before the exact one.
- A node of 128 MiB now holds 88 MB of its own code after a query in stages, and peaks at 157 to 164 MiB where 160 is allowed,
  with these changes or without.
- The open parcels of `top_customers` still peak at 2.4 GB on four nodes of eight threads. We suppose that several compactions are
  under way at once, each with its own copy of the keys.
