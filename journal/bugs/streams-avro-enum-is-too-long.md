# Good Avro messages are rejected if an enum has more symbols than their batch has bytes

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/external/test_topic_specs.py::test_avro_with_an_enum_is_read_from_a_quiet_topic`, `tests/external/test_topic_specs.py::test_a_damaged_avro_message_takes_no_neighbour_with_it`

**How it showed.** Three messages that were sent one at a time were all rejected. In a busy topic, one damaged message took 30 neighbours
with it.

**Cause.** The guard against huge lists counted an enum's dictionary as a list.

**Fix.** Only lists whose items take no bytes are measured, since a message's size bounds all others. They are measured against the batch's shortest message, so a batch
passes only if each message would pass alone. A decision names the rules that decoded it, and an earlier one replays by the old rule.

**Cost.** A new field in decisions, in format 6.
