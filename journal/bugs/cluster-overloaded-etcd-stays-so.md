# An overloaded etcd can stall a large cluster until it is restarted

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a run on 400 machines
- **Tests:** none yet

**How it showed.** [The cluster](../213-an-etcd-that-stayed-overloaded.md) had not recovered after 7 minutes.

**Cause.** Retries keep up the load. Their backoff is untried at that size. (By reading.)

**Tried.** Nothing yet.
