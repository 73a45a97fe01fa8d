# A chain with a combiner fails as "not deterministic" after a node's death, if a reducer's lines come in another order

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/programs/test_unordered_chains.py::test_a_chain_with_a_combiner_outlives_a_node_whatever_the_order_of_its_lines`

**How it showed.** The first reducer wrote 5 MB in a random order, as one that walks a hash table may. The second step summed, with a combiner. One kill failed the job,
though the guide says that the order of lines may differ freely.

**Cause.** A reducer's output is cut by position into runs of 4 MiB for the next mapper, and each run is combined before its digest is taken (`programs/src/chain.rs`).

**Tried.** Nothing yet.
