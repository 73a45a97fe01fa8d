# A sink stalls for ever on a topic whose `max.message.bytes` is below 512 KiB

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/external/test_topic_specs.py::test_a_sink_keeps_within_its_topics_limit`

**How it showed.** With a limit of 100,000, a window of 3,000 short rows was never delivered.

**Cause.** Parts and batches are sized for the default limit.

**Fix.** A sink reads the topic's limit when it opens, and keeps its parts and batches to half of that.

**Cost.** It needs `DESCRIBE_CONFIGS` for this, and otherwise assumes the default.
