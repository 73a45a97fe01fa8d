# `--until-error` stops with the wrong groups if an aggregate is a later key of `ORDER BY`, or an `OFFSET` hides groups

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/sql/test_early_ranking.py::test_a_job_does_not_stop_with_rows_that_noise_has_picked`

**How it showed.** Under `ORDER BY region DESC, sum(v) DESC LIMIT 3`, a job stopped with groups that are not in the exact answer, and
with no `undecided`. Under `ORDER BY sum(v) DESC LIMIT 3` it went on, as [the guide](../../docs/estimates.md#--until-error) promises.
The last page, `LIMIT 3 OFFSET 17` of 20 groups, was as wrong, and so were an `OFFSET` with no `LIMIT`, and a second ranking of a subquery's top rows.

**Cause.** `Membership::of` looks only at a sort's first key, and so finds no ranking if that is a group's key. Only the lowest ranking is judged, and only
at its lower end, as if the rows that `OFFSET` skips were shown.

**Fix.** A cut by a later key that is estimated, by an `OFFSET`, or by a second `LIMIT` is never taken as decided. Every group that it drops
counts as `undecided`.

**Cost.** Such a job does not stop early, even if its ranks are far apart.

**Attacked.** A tester ran 26 rankings with `--until-error` on this build and the one before. Later keys, offsets and second limits now go on to the exact answer,
and so does `ORDER BY k, count(*) LIMIT 5`, whose first key has no ties. [A cut by `row_number() OVER ()`](estimates-ranking-by-a-bare-row-number.md) still stops with the wrong groups.
