# The timer of refreshes lets over 10 s pass by its own choice, and after an outage is silent for as long again

- **Status:** fixed
- **Class:** 5
- **Reported as:** protocol 8, batch 8
- **Found by:** the authors of the `protocol` and `batch` reports on `96875c7`
- **Tests:** `tests/faults/test_deadlines.py::test_refreshes_resume_once_etcd_is_back`, `tests/faults/test_deadlines.py::test_a_job_whose_stages_take_4_s_is_refreshed_every_10`, `tests/faults/test_deadlines.py::test_a_chain_whose_last_step_takes_seconds_is_refreshed_in_time`

**How it showed.** A job whose stages took 4 s was refreshed every 12.5 s. After etcd was away for 18 s, one estimate
came, and then none for 17 s.

**Cause.** The rest after an answer was a multiple of the time that it had taken, faults included, and the time for
collecting came on top.

**Fix.** The next cut is timed backwards, by the last times for collecting and answering, so that the next answer is
expected 6 s after the last. Only when two answers in a row take over 4 s is some rest kept for mapping: an eighth to a
quarter of their time.

**Cost.** Answers that take over 2 s now take more than a third of a job's time, so its exact answer comes later. In the
simulator, with stages of 6 s, estimates took over 60% of a long job, where they took a third. A longer `--every`
restores that.

**Attacked.** By running programs for a minute each, on busy cores. With a reducer of 5 s the longest gap was 8.2 s, and
with one that took 0 and 3.5 s by turns, 8.3 s. With the shared store away for 15 s it was 4.6 s. An outage of etcd was
not run again.
