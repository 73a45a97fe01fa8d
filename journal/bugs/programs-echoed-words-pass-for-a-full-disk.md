# One record that says "No space left on device" can stop a continuous command for ever

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the upgrade's fixes
- **Tests:** none yet

**How it showed.** The mapper `cat > in.txt; grep ERROR in.txt >&2; cat in.txt` got one such record, on a disk with room. The query stayed `running` at 3 windows of 20, with no
error, through some 100 tries. A batch job gives up after 8. With other words, or on `6bb287f8`, both work.

**Cause.** `lacked_room` (`programs/src/shell.rs`) believes those words on standard error whenever the command has made a file in its folder. The failure is transient,
and a continuous job retries that without limit.

**Tried.** Nothing yet. [The fix that causes it](programs-full-disk-drops-records.md) stays, since the wrong answer was worse.
