# A job is `finished` although its output is partial, or is another job's

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables 11, tables (by reading), tables (seen once)
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_output.py::test_a_job_stays_finished_if_its_output_is_moved_and_its_node_dies_at_once`, `tests/programs/test_output.py::test_of_submits_that_race_for_one_output_exactly_one_is_admitted`, `tests/programs/test_output_contents.py::test_an_s3_output_is_whole_or_absent_after_a_short_refusal`, `tests/programs/test_output_contents.py::test_of_two_jobs_that_commit_to_one_output_only_one_is_finished`, `crates/storage/src/output/tests.rs::a_node_that_sees_no_staging_folder_does_not_take_the_output_for_published`

**How it showed.** After three seconds of 403, an S3 target kept three parts of four for good. Two jobs that committed
to one path were both `finished`. A node with no mount took the missing staging folder for success.

**Cause.** Clean-up gave up at a permanent failure to publish, and recorded the end. Equal targets were admitted.

**Fix.** After the commit every failure is retried, the job's hint stays, and `jobs` says `running` until the output is
in place. If an outsider took the target, or a successor finds no output, the job is recorded as `failed`. An equal
target is refused at the submit. Of submits that race, the one with the least id goes first, so that they do not all
refuse each other.

**Cost.** A job whose store refuses for good is retried for good. A racing submit waits up to 2 s. The `final` of a job with an
output waits for one more write to the metadata store.

**Attacked.** A client that was told `final` moved the output, and the node was killed before its clean-up. The successor
found no output, and recorded the job as `failed`. The end is now recorded before a client is told. Three submits that
raced for one target had exactly one winner in each of ten rounds.
