# A continuous Python mapper of batches ends as "not deterministic" when a chunk is mapped again

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_program_reruns.py::test_a_python_mapper_of_batches_can_be_run_again`

**How it showed.** A mapper that counts each batch by key failed its job after a kill.

**Cause.** A chunk's batches differ between memory and the table, and are passed to the program as they are.

**Fix.** A chunk's records in one pane are joined, and cut into batches of 8,192, wherever they were read.

**Cost.** One copy of those records; not measured.
