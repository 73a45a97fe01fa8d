# While a service that a continuous program calls is down, its windows are published with errors, for good

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-bad-value-ends-query.md)
- **Tests:** `tests/streams/test_failed_windows.py::test_an_outage_of_what_a_program_calls_only_delays_its_windows`

**How it showed.** On three nodes, a mapper failed on every input for 25 s. Of 38 windows, 29 had an `error`. A reducer
gave 28.

**Cause.** The fix for `windows-bad-value-ends-query` took three failures in a row, which take milliseconds, to be the
doing of the window's records.

**Fix.** After a failure, the node runs the command on the last input that it took there. While that fails too, the task
waits and tries again, and no failure counts. The same run now gives every row, and no error.

**Cost.** A node keeps up to 4 MiB of input for each command of a continuous job, and a failure costs a further run. A
node that has no such input cannot tell an outage from a command that never works. It tries for 10 s from its first
failure, and then publishes errors as before.

**Attacked.** By running an outage of 22 s on three nodes, one of which was killed during it. A combiner, a reducer, a
mapper that failed after writing its output and one that was killed by a signal each gave all 280 rows, and no error. A
mapper that failed half of its calls [had errors](windows-flaky-service-fails-windows.md).
