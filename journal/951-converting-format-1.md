# 951. Converting format 1

**The problem.** [A cluster of `03708d3` is refused](bugs/upgrade-format-1-is-refused.md). The conversion below is written and reverted, since it has never been run. All of this is by reading.

| What it stores | Against format 4 | The conversion |
| --- | --- | --- |
| Tokens, seats, hints, ended jobs' lines, pins, manifests | the same | none |
| Every object | at the store's root, not in `cluster-ID/` | copied; the originals stay |
| Streams' entries, heads and pages | fewer fields, and keys with no digest of the body | rewritten, with a body that matches any |
| Batches in the log | a shorter header | read as they are |
| Indexes | a version that nothing reads | tables are added again, and a stream's indexes made from their files |
| Plans and ledgers | other fields | queries are planned again; a continuous job restarts at its base |
| Results and windows | JSON, with no types | Arrow, in the types that the planner gives, or else inferred ones |

**Why not as records are read,** as for later formats? Neither format 1 nor 4 has a header, so a reader could not tell them apart. So a node converts before it serves. A converted record
has a header, which makes each step safe to repeat, and to run on two nodes.

**Why copy?** Using the root as the cluster's folder would save the time and the space, but put other clusters' folders inside this one's, and replace the only copy of each page.

**What it refuses.** An existing topic's chunk that is decided and not yet in the table. Producers' timestamps have since been believed otherwise, so its replay could differ from its decision.

**What it loses.** Receipts, and any table that today's rules refuse, which is named in the log.
