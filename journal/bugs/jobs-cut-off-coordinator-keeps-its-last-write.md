# A job with a large result waits for as long as its coordinator alone cannot reach the shared store

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/external/test_cut_off_coordinators.py::test_a_large_result_comes_though_one_node_cannot_reach_the_shared_store`

**How it showed.** One node of three was cut off from S3, and at once took a `SELECT` of 100,000 rows. It gave up its roles after 3 s, and
was listed as draining, but kept the job for all 75 s of the cut. At another node, during such a cut, the query took under a second.

**Cause.** The result is saved as part of the write that ends the job (`store` in `node/src/coordinator/runner.rs`), which waits out any
outage. While a write is in flight the coordinator decides nothing (`is_storing` in `protocol/src/coordinator/mod.rs`), so it cannot hand
over, and nobody takes a job from a node that is heard and has a lease. By reading, `output::assemble` is the same, so an `--output` in S3
and a saved table are too.

**Fix.** A coordinator whose write has lasted 5 s [asks a peer to take its job](../691-a-node-that-alone-cannot-write.md), if it is saving a
result or an output and its node has stood aside.

**Cost.** About 8 s for that job. Its successor finishes the answer again.
