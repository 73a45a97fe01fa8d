# A job with a combiner gives another result once its table's sample is built

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables 28
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_a_python_job_over_a_table_gives_the_same_result_with_and_without_its_sample`

**How it showed.** A mean of means was 13,689,658,468 with the sample and 13,333,233,333 without.

**Cause.** The sample groups records into other blocks, and the combiner sees one block.

**Fix.** A job whose first step has a combiner does not use the sample.

**Cost.** Its early answers are of blocks, not of random rows.

**Attacked.** By reading. At 96875c7 the guide promised both that such a job starts with the sample and that its
result does not depend on timing. Both cannot hold, and the exact result matters more.
