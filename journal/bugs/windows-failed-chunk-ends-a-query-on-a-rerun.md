# A continuous program ends as "not deterministic" if a chunk that failed in an outage is mapped again

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_programs_after_outages.py::test_a_chunk_that_failed_in_an_outage_can_be_mapped_again`

**How it showed.** A mapper's service was down for the job's first 25 s, which [costs a window](windows-program-outage-before-first-success.md). While that window was still open,
the nodes restarted without their checkpoints, and the whole job failed.

**Cause.** A chunk that failed is committed with the digest of no lines (`compute/src/windows/mod.rs`). Its rerun succeeds, and so has another. (By reading.)

**Tried.** Nothing yet.
