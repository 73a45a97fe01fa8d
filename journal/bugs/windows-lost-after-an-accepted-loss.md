# Windows that are published after an accepted loss are lost at the next takeover

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_windows_that_are_published_after_an_accepted_loss_stay`

**How it showed.** Windows 3 and 4 were read after the acceptance. After a restart they were "gone from the shared store".

**Cause.** A coordinator saves its epoch's start once. That went with the loss, and the coordinator never hears of an acceptance.

**Fix.** Every check of the store tells its node how many losses have been accepted. When that count has risen, a coordinator saves its epoch's start and its reserved numbers
again, and also the whole of a cut that it was saving.

**Cost.** None.
