# An outage of over 30 s of a service that a program calls for only some records gives a window a final error

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/streams/test_program_reruns.py::test_a_long_outage_of_a_programs_service_only_delays_a_window`

**How it showed.** It is what [the last fix](windows-short-outage-is-final.md) leaves. By reading, a shorter outage does the same amid many bad records, which use up the time for retries.

**Cause.** The command still succeeds on its kept input, so the outage looks like a bad record, which must fail only its window.

**Tried.** The input is tried for up to 30 s. [The decision](../655-what-a-window-may-claim.md) has the other options. No record is lost: submit the job again, with `--since`.
