# A client's stream is ended while a starved coordinator is slow to hand its job over

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite, on a busy machine
- **Tests:** `crates/protocol/src/health/tests.rs::a_stream_waits_for_a_successor_that_is_in_reach_and_has_yet_to_start`, `tests/faults/test_limits.py::test_a_job_is_not_left_with_a_slow_node_that_coordinates_and_reduces_it`

**How it showed.** At a load of over 100, the second test failed once with "the job did not end". The client's node had logged
that it could not reach a node, which was itself.

**Cause.** The starved coordinator stored the name of its successor, and took 4.3 s more to tell it. The stream found no
coordinator there for 3.5 s, and took that to mean that its node was cut off.

**Fix.** A stream waits four times as long for a successor that has yet to begin, if that answers pings or is its own node.

**Cost.** If such a successor never begins, a client is sent elsewhere after 14 s instead of 3.5 s.

**Attacked.** The first version waited longer for any coordinator that was heard. The simulator's stories showed that a node
which can hear but not send then kept its client for 16 s.
The second test then passed 9 times of 9 with an optimised build on lightly loaded cores.
