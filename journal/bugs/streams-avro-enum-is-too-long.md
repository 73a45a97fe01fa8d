# Good Avro messages are rejected if an enum has more symbols than their batch has bytes

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/external/test_topic_specs.py::test_avro_with_an_enum_is_read_from_a_quiet_topic`, `tests/external/test_topic_specs.py::test_a_damaged_avro_message_takes_no_neighbour_with_it`

**How it showed.** Three messages that were sent one at a time were all rejected. In a busy topic, one damaged message took 30 neighbours
with it.

**Cause.** The guard against huge lists counted an enum's dictionary as a list. (By reading.)

**Tried.** Nothing yet.
