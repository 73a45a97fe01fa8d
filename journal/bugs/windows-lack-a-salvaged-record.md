# After `stream resume`, windows can lack a record that the stream's table has as on time

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** an audit
- **Tests:** none yet

**How it showed.** `python -m audit.streams --setup embedded --seed 11 --seconds 70` broke "windows agree with a resumed table" in three of six rounds. Each time,
the record's batch was appended just after a lost offset, got no 200, and was sent again with its key after the resumption. The table has it once, as on time. A query
with `--since start` has its neighbours, and not it.

**Cause.** Not traced. Probably the table salvaged the batch, the log then lost it too, and the resend was dropped as a repeat, so that no decided chunk holds it.

**Tried.** Nothing yet.
