# One long query whose text is lost, or out of reach, breaks the list of jobs for everybody

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](jobs-refused-plan-keeps-its-slot.md)
- **Tests:** `tests/faults/test_long_query_texts.py::test_a_lost_text_fails_only_its_own_running_job`, `tests/faults/test_long_query_texts.py::test_jobs_are_listed_while_a_long_query_runs_and_the_store_is_away`

**How it showed.** While a query of over 8 KiB ran and S3 was away, `GET /v1/jobs` took 45 s and gave 503. If the text was
deleted or damaged, it gave 503 for ever. By reading, that job could then be neither taken over nor cancelled, an ended one's
answer could not be read, and garbage collection stopped, as did submits once the cluster was near `--max-jobs`.

**Cause.** [Long texts moved to the shared store](security-long-queries-fill-etcd.md), and every reader of a plan fetched the
text, and took its loss for temporary.

**Fix.** Whatever looks at every running job does without the texts, and the list shows a note in place of one that is not at
hand. A job whose text is lost can be read, cancelled and collected. If it still has to run, a batch job fails with the cause,
and a continuous one waits, as it does for anything else that it cannot load.

**Cost.** A continuous query whose text is restored goes on only once the nodes that found it lost have restarted.

**Attacked.** By running: a long query's coordinator was killed while the store was unmounted, unreadable, or a stalled S3. The
list answered throughout, and the job went on once the store was back. A continuous query that had lost its text kept its
windows, could be cancelled, and could be submitted again under its name. By reading, a request about that one long query, even
to cancel it, still needs the store to be in reach.
