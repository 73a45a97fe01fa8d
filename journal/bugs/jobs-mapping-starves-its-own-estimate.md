# A job's own mapping starves its estimate, so its refreshes stop

- **Status:** fixed
- **Class:** 3
- **Reported as:** protocol 2
- **Found by:** the author of the `protocol` report on `96875c7`
- **Tests:** `tests/faults/test_deadlines.py::test_refreshes_resume_after_a_node_pauses_in_the_middle_of_an_estimate`, `tests/faults/test_deadlines.py::test_a_jobs_own_mapping_does_not_starve_its_estimate`

**How it showed.** After a pause of 3.5 s during an evaluation, or with an evaluation of 3 s, a job mapped hundreds of
chunks and gave no estimate.

**Cause.** A quick task that was preempted was filed under no job. Its job became overdue for lack of it, and the job's
chunks then went first.

**Fix.** A quick task carries its job (`Priority::QuickOf`), and once preempted goes on as that job's answer, which is
before its chunks.

**Cost.** None.

**Attacked.** The estimate came after 3.6 to 5.3 s in seven runs on a busy machine, and after 9 to 18 s on a quarter of a
core. With still less, it missed the 20 s. When chunks are slow, the shuffle thread evaluates while mapping goes on beside
it, which at most doubles the wait.
