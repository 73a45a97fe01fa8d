# A continuous program's windows get errors if what it calls is down for over 10 s before it has ever succeeded

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/streams/test_failed_windows.py::test_a_long_outage_only_delays_the_windows_of_a_program_that_has_yet_to_succeed_on_its_node`

**How it showed.** It is what [the last fix](windows-program-outage-on-new-node.md) leaves: a job that is submitted during
an outage. The same holds if every input has begun with a line, or for a Python program a batch, of over 4 MiB,
or if every input has been larger than that and the command fails without its end.

**Cause.** While its service is down, `test ! -e down && cat` does just what `false` does, on every input. The user of
`false` must be shown its error, and a window's error is final. So no wait serves both.

**Tried.** The command is tried for 10 s. An empty input tells nothing, since both commands fail on it. To wait for as long
as the empty input fails would hold a job for ever behind one bad first record: `grep x` fails on both, and a map's chunks go in order.

Only the command could say which it is. Waiting for one that exits with status 75, `EX_TEMPFAIL`, was built, worked, and was
taken out again: it is a new feature, and does nothing for a command that does not say. No record is lost: submit the job again, with `--since`.

**Cost.** The first error of a command that never works comes 10 s later.
