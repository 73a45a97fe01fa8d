# An early answer with a large `OFFSET` can run its job out of memory

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite
- **Tests:** `tests/faults/test_limits.py::test_an_exact_answer_larger_than_the_memory_is_sent_within_it`

**How it showed.** The test's slice, with an offset of 300,000, once needed 112 of a node's 128 MiB. `a54b7bf1` fails too with a refresh every 500 ms.
The test asks for one every 60 s, so it was probably a cut that was made for its size that exposed it.

**Cause.** For an early answer, each partition sent the coordinator every row that the offset skips. Only the exact answer can spill those.

**Fix.** A reducer withholds that early answer once the rows pass its share of a sixteenth of a node.

**Cost.** Such a query then gives only its exact answer. No test forces the early cut.
