# A client that runs for long dies once the nodes that it first knew have been replaced

- **Status:** fixed
- **Class:** 5
- **Reported as:** clients 1
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/faults/test_changing_members.py::test_stream_send_carries_on_at_a_node_that_joined_after_it_started`, `tests/faults/test_changing_members.py::test_a_reader_of_windows_carries_on_at_a_node_that_joined_after_it_started`, `tests/faults/test_changing_members.py::test_idle_clients_hear_of_a_node_that_joined_just_before_theirs_was_drained`

**How it showed.** `stream send`, `watch` and Python's `windows()` were stuck after the only node that they knew was
drained, although another had joined.

**Cause.** They asked for the members only when they connected.

**Fix.** The Rust client, the shell and the Python package ask every 5 s for as long as they live. Nodes that have left go
to the back of the queue. A draining node whose successors have all just joined stays until one has been a member for 7 s.
A client is still stranded if every node that it knows crashes within 5 s of the first new one joining.

**Attacked.** By running: the only node was replaced twice in a row, each drained as soon as its successor was up, under
a `stream send` and an idle Python connection. Both went on, and all four records were stored.

**Cost.** One `GET /v1/nodes` every 5 s for each such client, and a thread for each Python connection. Such a drain takes up
to 7 s longer.
