# Clients that do not read their replies hold unlimited memory

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 12
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_readers_that_stall_stay_within_memory`, `tests/faults/test_fair_shares.py::test_senders_that_stall_stay_within_memory`

**How it showed.** 600 unread large answers held 1.4 GiB, and each unread reply to a batch of bad lines 8.5 MiB.

**Cause.** Nothing counted what a reply held while its socket was full.

**Fix.** HTTP connections that have taken no byte for a second share a quarter of `--memory`. Beyond that, the user who
holds the most loses the one that stalled first. A node also sends only one large answer for each 2 MiB of memory at
once, half of them to one user. A fixed deadline was rejected, since it would cut off a lone reader in a pager.

**Cost.** A stalled client may be disconnected, and must resume.

**Attacked.** 80 clients under one token each read an answer of 30,000 rows at once from a node of 512 MiB, and none was
cut off.
