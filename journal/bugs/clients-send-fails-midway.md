# A `db.send` that fails midway hides what it stored, so a retry doubles it

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 3
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/streams/test_senders.py::test_a_send_that_fails_midway_says_what_it_stored`, `tests/streams/test_senders.py::test_python_halves_a_batch_that_is_too_large_and_resumes_within_it`

**How it showed.** After 20,000 good records and one that cannot be encoded, 19,368 were stored, and the error said
nothing of them or of the random key.

**Cause.** Only `UnavailableError` carried the count and the key.

**Fix.** Every exception does, in its text or a note, and as `resume_key`. That key holds the position, so the next call
leaves out what is stored, however much later, and sends only the batch that was in flight again.

**Attacked.** By running: a source of 40,000 records, some of them bad, failed four times, once before it reached the
position in its key. The last key was then used twice. Each good record was stored once. A record that is no mapping
gave the advice too.

**Cost.** None.
