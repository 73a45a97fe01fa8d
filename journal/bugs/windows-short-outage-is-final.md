# A short outage of a service that a program calls for only some records gives a window a final error

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_program_reruns.py::test_a_short_outage_of_a_programs_service_only_delays_a_window`

**How it showed.** The service was down for 5 s, and the window failed after three tries with no pause.

**Cause.** An outage was recognised only if the last input that had succeeded now failed too. (By reading.)

**Tried.** Nothing yet.
