# A record's keys that are not columns are acknowledged and thrown away

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a review from outside
- **Tests:** `tests/streams/test_unknown_keys.py::test_the_table_has_each_value_as_it_was_written`, `tests/external/test_topic_history.py::test_a_topic_of_old_records_keeps_unknown_keys_waits_out_a_pause_and_tells_of_its_halt`

**How it showed.** A producer renamed `depot` to `depotCode`. Every batch got 200, the column was null, and the values were nowhere.

**Cause.** Records were parsed like the files of a table with a declared schema. Files keep what is left out, and a log does not.

**Fix.** They are kept in the hidden column `_unknown_keys`, and named to the sender and in the status. [The options](../106-keys-that-are-not-columns.md).
