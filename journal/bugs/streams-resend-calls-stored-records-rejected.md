# A resend calls its stored records rejected, if the batch was acknowledged just before `--add-columns`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the upgrade's fixes
- **Tests:** `tests/streams/test_resends_after_new_columns.py::test_a_batch_that_is_acknowledged_just_before_new_columns_keeps_its_reply`

**How it showed.** A batch with a key and an unknown `"w": "x"` got `accepted: 1`. Only then did `stream alter --add-columns 'w BIGINT'` begin. Seconds later the same batch got
`accepted: 0`, though its record is in the table. A sender that mends and sends its rejected lines would count it twice. This showed in 3 of 6 tries, and in
none of 3 with 1.5 s before the alteration. `docs/streams.md` allows it only for a batch that was first sent during the alteration.

**Cause.** `Ingest::reply_if_stored` parses the lines by the revision of the sequencer's decision (`find_key`), which can come after both the acknowledgement and the alteration.
(By reading.)

**Fix.** Before it adds a column, an alteration waits until every batch in the log has its decision, which is then of the revision that parsed it.

**Cost.** While a partition is over 10 s behind its log, `--add-columns` fails, changes nothing, and says to try again.
