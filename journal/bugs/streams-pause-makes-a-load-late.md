# A pause of 8 s in a load of old records makes the rest of them late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review from outside
- **Tests:** `tests/streams/test_watermarks.py::test_a_pause_in_a_load_of_old_records_makes_none_late_and_a_live_record_ends_the_load`, `tests/external/test_topic_history.py::test_a_topic_of_old_records_keeps_unknown_keys_waits_out_a_pause_and_tells_of_its_halt`

**How it showed.** Half of an hour of yesterday's records were sent, and the rest 8 s later. Those were all late, and in no window.

**Cause.** After 5 s of silence the watermark moved to the present, however old the records were.

**Fix.** By default the wait grows with the last record's age. [The options](../105-a-pause-is-not-an-end.md).
