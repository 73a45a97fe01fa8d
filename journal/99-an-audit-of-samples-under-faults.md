# 99. An audit of samples under faults

An auditor who had written none of the code listed what the design and the guides promise, recorded what clients sent and got
back while nodes and samples were struck under load, and checked the record with a checker of their own. Nodes were killed,
frozen and restarted with empty disks. Samples were deleted, truncated, corrupted and rebuilt, and files were added, replaced and
removed under running jobs. It ran on one machine, with the embedded stores: not with etcd, Kafka or S3.

| | `9524108` | `996611a`, after the fixes |
| --- | --- | --- |
| Faults | 95 | 60 |
| Jobs | 2,393 | 1,713 |
| Estimates | 4,927 | 3,557 |
| Wrong exact answers | none | none |

**The repeat failed on two of its three seeds**, for the second and third findings below. Neither is mended.

## Findings

1. **A client that hung up during a submit could orphan its job.** The submit now finishes storing the job whatever the client
   does (`2879ae1`). In the repeat, none of 100 such submits waited over 2 s.
2. **Intervals from blocks are too narrow when only some of a table's files are sorted by the group key.** On one seed of the
   repeat, 419 of 18,062 intervals from blocks were far off, all in queries grouped by that key. [Estimates](../docs/estimates.md#limits) lists it.
3. **The receipt of a `UNION ALL` can fail the outside verifier.** The verifier expects `n` to be within a factor of two of the receipt's
   count divided by the coverage. One estimate was within 1% of the truth, but had a ratio of 0.494. Its receipt included the other
   branch's 71,612 rows, which the coverage leaves out. A coverage that counted every branch would be the thing to try.
4. In the repeat, four jobs waited over 10 s for an answer. The longest wait was 13.7 s, across several faults.

The auditor also read the tests that had been changed along with the code, and found two less strict than before: one no longer
required a union's first interval to come early, and one excused checkpoints in every run of a warm query. Both checks are restored.
