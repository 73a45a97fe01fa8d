# A submit whose plan etcd refuses counts as a running job for an hour

- **Status:** fixed
- **Class:** 3
- **Reported as:** protocol (by reading)
- **Found by:** the author of the `protocol` report on `96875c7`
- **Tests:** `tests/faults/test_job_endings.py::test_submits_whose_plans_etcd_refuses_take_no_job_slots`

**How it showed.** As many such submits as `--max-jobs` had every later query refused with 429.

**Cause.** A submit writes its hint beside its plan, and hints are what is counted.

**Fix.** A submit whose plan is refused deletes its hint.

**Cost.** None.

**Attacked.** By running: eight long queries whose texts the shared store refused, which leaves their hints, took no slots.
Reading the same code led to [a lost text](jobs-lost-text-stops-the-list.md) and [a lost hint](jobs-refused-submit-starts-an-hour-later.md).
