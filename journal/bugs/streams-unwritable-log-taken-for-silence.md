# An embedded log that can be read but not written makes the rest of a load of old records late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-outage-taken-for-silence.md)
- **Tests:** `tests/external/test_log_outages.py::test_a_load_of_old_records_survives_an_outage_of_a_few_seconds`

**How it showed.** A second reader made one partition refuse appends for 8 s, as a full or read-only disk would, while
the metadata store went on working. The window was published with 109 of 1,000 records.

**Cause.** As in [an outage](streams-outage-taken-for-silence.md), the sender was held up. But the log still gave its
end, so the stream seemed to be silent.

**Fix.** The embedded log gives its end only if it can write a byte. Our own Kafka topics already find theirs by
appending. [A disk with room for that byte, but not for a batch](streams-nearly-full-log-taken-for-silence.md), was fixed later.

**Cost.** Each probe writes a temporary file, which it does not sync. Windows wait while the log's disk is full.

**Attacked.** By running `stream send` on old records, with two nodes and the default `--idle`, while the log's disk was read-only for 25 s, and
while it had no inodes for 25 s. All 200 records were on time, and in their window.
