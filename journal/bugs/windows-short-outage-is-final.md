# A short outage of a service that a program calls for only some records gives a window a final error

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_program_reruns.py::test_a_short_outage_of_a_programs_service_only_delays_a_window`

**How it showed.** The service was down for 5 s, and the window failed after three tries with no pause.

**Cause.** An outage was recognised only if the last input that had succeeded now failed too.

**Fix.** An input that alone fails is tried again for up to 30 s. Waits that end in an error draw on a token bucket, so that many bad records
cannot hold a job back for ever. A longer outage that the kept input does not meet still gives an error, and so can a short one amid many
bad records. [The decision](../655-what-a-window-may-claim.md) says why.

**Cost.** A bad record delays its window, and those after it, by up to 30 s.
