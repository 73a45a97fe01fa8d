# A stream's retention deletes records early if most clocks jump ahead

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_stream_clocks.py::test_no_record_expires_early_when_every_clock_jumps_ahead`

**How it showed.** By reading: if a lone node, or most nodes, had a date that was ahead by the retention, the whole table expired within seconds. The guide said so.

**Cause.** A part's age was the difference of two readings of the cluster's clock.

**Fix.** [Only time that a monotonic clock has seen pass counts](../313-retention-by-witnessed-time.md).

**Cost.** Records stay longer by the length of any outage. A partition with a retention makes one more read and write of the metadata store every 10 s.
