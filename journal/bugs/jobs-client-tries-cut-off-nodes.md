# A client waits 2 s for each node on the smaller side of a partition

- **Status:** fixed
- **Class:** 5
- **Reported as:** batch 9
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/faults/test_waits_around_faults.py::test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time`

**How it showed.** With four of nine nodes cut off from the rest, refreshes came up to 16 s apart.

**Cause.** The client tried nodes in the order of its list, and each took 2 s to find that it could not reach the
coordinator.

**Fix.** When it reconnects, the Rust or Python client, or the page, reads the coordinator's name from `started`, and goes
straight there.

**Cost.** A reconnect may take one more request.

**Attacked.** The same partition was tried with the web page, which waited 29.5 s. It now has the same fix, and its own case.
