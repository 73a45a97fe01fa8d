# A topic whose Avro schema is a union of records has all its messages rejected

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/external/test_topic_specs.py::test_a_topic_may_have_a_union_of_records_as_its_schema`

**How it showed.** Each was rejected with "its Avro schema cannot be used".

**Cause.** The decoder wants a record at the top.

**Fix.** A union is decoded as the only field of a record, which has the same bytes. Chunks from before format 6 replay as they were decided.

**Cost.** None.
