# One user can take every place for a job by submitting to each node in turn

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 18
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_one_user_cannot_take_every_place_for_a_job`

**How it showed.** With `--max-jobs 8` on six nodes, one user had 12 running, and another got 429.

**Cause.** A user's half was counted over the jobs that this node took part in, and the total dated from this node's
last submit.

**Fix.** A count that is over 250 ms old is renewed before it is used. Once the cluster runs half of `--max-jobs`, a
node counts by user from the hints and the plans, and before it refuses it leaves out the jobs that have ended.

**Cost.** One submit in each 250 ms waits for a read of the metadata store. Beyond half of `--max-jobs`, each submit
lists the hints.

**Attacked.** 80 queries at once under one token, and a small job with `maps: 6000, reducers: 200`, were all admitted.
