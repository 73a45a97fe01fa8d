# 792. Work that is only in the history

Branches have [been lost twice](790-attempts-that-did-not-land.md). So these were merged with `git merge -s ours`: their commits are ancestors of main, and **none of their changes is in the tree**.
To take one up, cherry-pick its commits, since a merge would now bring nothing. Each has its own journal entries. A second reader read every commit, and ran nothing; the defects below are by reading.
**No gain has been measured on processes or machines for any of them.** They were written on a base that still had [the admission by work](810-admitting-by-work.md).

| Head | What it has | How far it has run | Take first | Defects |
| --- | --- | --- | --- | --- |
| `7187b1a0` | Tests of [three open bugs](960-where-the-new-features-meet.md) | Once each | Its tests | |
| `93a4afd0` | Hedges that count their fetch; about eight scans at once; top-k on one node for each lane | Simulator only: on 400 nodes, 4,166 hedges fell to 54, and the exact median from 14.1 s to 5.5. Its head was not compiled. | `3f29119a` with `41f6d6a8` | A newcomer can displace a wide shuffle that has begun. Heavy jobs progress 15 to 35% less. |
| `7c681831` | The same, with assignments sent down a tree | Simulator only, with no clear gain | | A slow relay gets its healthy nodes suspected. |
| `a02cd3ba` | Rows ordered by counting; a last pass shared among threads; top-k that skips hopeless groups | Compiles | `55f0e59f`, `fa50e624`, `0349691c` | Buckets can pass their cap of memory. Its cap on a spill's margin is superseded. |
| `06330188` | Reuse of chunks and of whole answers, on by default | Compiles | `43fb135d`, with the tests of `06330188` | A plan's name hashes functions' addresses, so repeats may miss. A memo that is evicted leaves a thread waiting for the store. |
| `8ac81499` | One pass for the samples of ids; a first sample in parts; pruned struct members | Never compiled | `d84e93f6`, then `587261b3` under the fuzzer | One id's failure fails the samples that share its build. Lists of blocks may take 12% of a table. |
| `a22a8219` | `TABLE(TUMBLE(…))`, views as sources, `EMIT FINAL`, interval joins, `CUMULATE`, `SESSION` | 34 of 35 fixed cases, and 24 of 40 random ones compared | `4eb66c54`, `0f87deeb`, `b054fd32` | **Wrong answers:** in `78352924`, `lag` over tied times depends on the order of arrival. A `WITH` query named `session` drops `EMIT FINAL`. |
| `4904d7bf` | Nine fixes of open bugs; a conversion of format 1 (`199a7f08`, reverted there) | Four fixes tested once | `359bfc16`, `853fa028` | Stored batches also get 409. The conversion deletes a table that it cannot add. One test of upgrades is looser. |

**Stored records.** `06330188`, `a22a8219` and `4904d7bf` add fields marked `since::<7>`, and `8ac81499` changes `Work::Sample`. Records that today's main writes as format 7 would then not decode.
Whoever takes them must keep those records readable.

## Runs of the whole suite

| Commit | Outcome |
| --- | --- |
| `0bbefb63` | 31 minutes. Two tests failed, since they relied on a bug that had been fixed ([changed tests](bugs/changed-tests.md)). |
| `1228c410` | Stopped after 20 minutes, with two failures, both mended in the product: `cluster down` returned before a node's last thread had ended, and [a small query waited for a spill](860-refreshes-that-merge-nothing.md). |
| `966a8248` | **Passed**, in 32 minutes, of which 6 went to compiling: 6,245 tests of the binary, and 82 expected failures. The goal of 25 is missed; the computing lane takes 18, and the measured one 8 after it. |
