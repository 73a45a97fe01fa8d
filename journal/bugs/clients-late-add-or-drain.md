# A late `table add` can bring back a dropped table, and a hedged `drain` can stop a newer node

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** By reading.

**Cause.** These requests name no id. (By reading.)

**Tried.** A stalled add that a second attempt had replaced did not bring back the table once it was dropped. No other order was tried.
