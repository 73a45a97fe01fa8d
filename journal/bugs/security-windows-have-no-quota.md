# Windows, logs and outputs count against no quota

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** By reading. It was reported with [the load through `/readyz`](security-readyz-loads-etcd.md), and is what that fix left.

**Cause.** Only a batch job's answer is counted against `--kept-answers`. (By reading.)

**Tried.** Nothing yet.
