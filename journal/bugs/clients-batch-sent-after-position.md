# After a second signal, `stream send` can store a batch beyond the position that it prints, so `--resume` doubles it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/streams/test_senders.py::test_stream_send_stores_nothing_beyond_the_position_that_it_prints`

**How it showed.** A sender got two signals within a millisecond, just after a line. In 35 of 569 tries it printed `--resume 1`, with no batch in flight,
and yet the second line was stored. Resuming stored it again. With one signal that never happened, nor in 200 sends that `timeout` ended.

**Cause.** The thread that handles signals prints the position, releases the backlog's lock, and then exits. If it is held up between those, the main thread
takes the lock, makes a key and sends the next batch. The test makes that certain by giving that thread the lowest priority.

**Fix.** Whichever thread prints the position keeps the backlog's lock until the process has ended. No batch gets a key without that lock.

**Cost.** None.

**Attacked.** A tester reran the test, and [stopped and resumed 504 sends](clients-resume-skips-a-torn-line.md), some with two signals in a row. No record was doubled,
and no sender hung on the lock.
