# One job that is late with a refresh takes all of a node's time, and under load refreshes come over 10 s apart

- **Status:** fixed
- **Class:** 3
- **Reported as:** protocol 1, protocol 4
- **Found by:** the author of the `protocol` report on `96875c7`
- **Tests:** `tests/faults/test_deadlines.py::test_a_query_that_takes_a_second_to_plan_is_answered_beside_80_other_users`, `tests/faults/test_deadlines.py::test_a_query_that_takes_a_while_to_plan_is_answered_beside_one_long_job`, `tests/faults/test_deadlines.py::test_a_blocking_query_gets_its_share_beside_one_long_job`, `tests/faults/test_deadlines.py::test_a_sample_is_built_beside_one_long_job`, `tests/faults/test_deadlines.py::test_a_job_that_asks_for_a_refresh_every_9_s_gets_one_within_10`, `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load`, `tests/faults/test_deadlines.py::test_a_continuous_query_that_has_fallen_behind_catches_up_beside_other_users_jobs`

**How it showed.** Beside a query whose last stage took minutes, another user's planning, a blocking query and a
sample's build got no time at all. Under 80 analysts, heavy jobs were refreshed up to 18 s apart with no fault.

**Cause.** A job whose cut was 3 s old was *overdue*, and overdue jobs had strict priority in the background, for any
work and without limit. Until then, the work that its answer needed had only a fair share.

**Fix.** That rule is gone. From the moment that it is queued, only the work that a job's next answer needs goes by
earliest deadline: sends, evaluation, stages, finishing, and, 3 s after a cut, a chunk if the node has nothing to offer.
A quarter of the background is kept for the fair shares. An answer that has had 1 s of a node goes behind cheaper ones,
and one that has had 8 s gets only its fair share. Those two limits count time that the job has had, and not time that
has passed, so a pause or a recovery does not use them up. A live continuous query has them anew every 10 s. See `crates/node/src/scheduler/run_queue/`. Planning that is preempted
stays in the foreground for its next 2 s.

**Cost.** Work that is done by deadline is not charged to its user's share, so on a busy node blocking jobs and exact
answers get less. While a stage runs, its own job maps for about an eighth of the time, and no longer half. Neither was
measured.

**Attacked.** The chaos test of a stream was run on starved cores, with this build and with 96875c7. In both, a continuous program
fell ever further behind. The limit of 8 s made that worse: a cut that needed 18 s beside eight other users had no window
in 50 s. With its claim renewed it has, and the chaos test passed once on two busy cores.
