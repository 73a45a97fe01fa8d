# One analyst's long queries fill etcd, and break the list of jobs

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 13, protocol 6
- **Found by:** the authors of the `security` and `protocol` reports on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_one_users_queries_do_not_fill_etcd`, `tests/faults/test_fair_shares.py::test_jobs_can_be_listed_after_many_long_queries`

**How it showed.** After 200 queries of 500 KB the list was 503 for everybody, and after about 2,000 so was every
submit.

**Cause.** The text was kept for a day in the plan and in the ended job's record, and each prefix was listed in one
request.

**Fix.** A text of over 8 KiB is a blob in the shared store, which its plan pins. Listings keep 4 KiB of it, and an
output's intent none. etcd is listed in pages of 2,048 keys at one revision.

**Cost.** A new variant of the stored `PlanRecord`; old records read as before. A query of over 8 KiB needs the shared
store to be submitted or found.

**Attacked.** A query with a list of 20,000 ids gave the right count on three nodes.
