# Every user of the machine can read a `--store` folder

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/api/test_private_data.py::test_a_stores_contents_are_private_even_if_an_earlier_release_wrote_them`

**How it showed.** The sample of a table whose file had mode 0600 could be read by anyone.

**Cause.** The store's folders took the umask. So did the spills and cache of a node that was started by hand.

**Fix.** Each node closes every `cluster-ID` folder that it can at its start, and does not start if its own stays open. One folder's mode hides all that is below
it, so nothing is walked. The store's root is left alone: it may hold other users' clusters, or outputs. Spills and the cache are closed too.

**Cost.** Nodes that share a folder must run as one user.
