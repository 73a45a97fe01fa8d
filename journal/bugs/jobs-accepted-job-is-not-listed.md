# A job that has just been accepted is missing from the list

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/api/test_job_list.py`

**How it showed.** On busy cores, 14 of 100 jobs were not in `GET /v1/jobs` just after their submit.

**Cause.** The list left out a job that had no job state, and a submit is answered before the first one is stored.

**Fix.** Such a job is listed as running, with the coordinator that its hint names.

**Cost.** None.

**Attacked.** A tester submitted 200 jobs to two nodes on busy cores, and each was listed at once. In 15 races of four submits for one name, no
refused job was listed, and none was left running.
