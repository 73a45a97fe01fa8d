# An outage of a few seconds during a load of old records makes all the rest late

- **Status:** fixed
- **Class:** 2
- **Reported as:** streams 3
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/external/test_log_outages.py::test_a_load_of_old_records_survives_an_outage_of_a_few_seconds`, `crates/protocol/src/sequencer/tests/watermarks.rs::the_wait_for_silence_starts_again_after_an_outage`

**How it showed.** One partition was unreachable for 8 s while `stream send` loaded 1,000 old records. 732 were late,
and their window was published with 268.

**Cause.** The sender has one batch in flight, and it was stuck on the sick partition. The healthy ones took that for
silence, and leapt to the present.

**Fix.** The stream is silent only until the time at which its slowest partition last caught up with its log, and only
while that is recent. A sequencer that finds a gap of over 3 s in its partition's heartbeats starts the wait for
`--idle` again, for the whole stream, and for 5 s does not follow the other partitions either.

**Cost.** The clock takes over up to a heartbeat (1 s) later, and `--idle` later after each outage or failover.
`Head::heard` keeps its shape, and now counts records of any kind.

**Attacked.** During a `stream send` of 1,500 old records, all three nodes, and then two of the three, were killed or
frozen for 15 s. Every record was on time.
A log that refused appends but could still be read [broke it](streams-unwritable-log-taken-for-silence.md).
