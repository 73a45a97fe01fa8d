# After a node's clock is set right, its requests to S3 wait for up to a minute

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the full suite, before a release
- **Tests:** `tests/faults/test_slow_clocks.py::test_a_slow_clock_that_the_store_cannot_correct_makes_no_record_future`

**How it showed.** A stream's records were decided, but not in its table 12 s later, in the four of six runs in which that node had the partition.

**Cause.** A refusal for the time [became a passing trouble](jobs-one-wrong-clock-on-s3.md), and the gate repeats a request with its first signature.

**Fix.** A request that was signed by a clock which has been set since fails at once, as an outage, and its caller makes another. No cost.
