# One analyst's many small jobs fill etcd

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 13, by reading
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_one_users_small_answers_do_not_fill_etcd`, `tests/faults/test_fair_shares.py::test_a_user_whose_jobs_have_used_up_the_metadata_store_is_refused_alone`, `tests/faults/test_fair_shares.py::test_new_names_count_against_a_users_records`, `tests/faults/test_fair_shares.py::test_a_users_room_for_jobs_comes_back_after_the_retention`

**How it showed.** Under 160 answers of 60 KB filled an etcd of 8 MiB, and then every submit got 503. At that rate, 35,000 would fill
one of 2 GiB.

**Cause.** A job's plan, its last state and a result of up to 64 KiB stay in etcd for `--retention`, and a continuous query's
name stays for good. Nothing counted them.

**Fix.** Each user has a quota, `--kept-records`, of 4 GiB: half of the etcd that [the guide](../../docs/operations.md) asks
for, and room for a job every second, all day, at 49 KB each. Once a sixteenth is used, results of over 2 KiB go to the
shared store. Once all is used, that user's submits are refused until the oldest charges lapse.

A name's record must stay, so that its windows' numbers never start again. So a new name counts for 256 KiB, and a user
can add only about 16,000 in each `--retention`, which take about 2 MB.

**Cost.** A new record for each user, `recorded/DIGEST`, which a node updates in the background, once for each 256 KiB. So each node
may let about that much more through. A heavy user's results of 2 to 64 KiB need the shared store. A longer
`--retention` needs a larger quota, as it needs a larger etcd.

**Attacked.** A second node refuses the same user. Another user is served, and so is the repeat of an accepted submit. A name
that is used again costs nothing more.

A second reader found two faults by reading. The first quota, 2 GiB, would have refused a dashboard that asks every second, at
the guide's 30 KB a job. And a submit waited for its user's charge, which failed and was repeated at every submit while etcd
was away. Now only a user who seems to have no room waits, and a charge that fails is dropped.
