# A sink whose destination hangs is mostly reported as failing by no node

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/streams/test_sinks.py::test_some_node_reports_a_failing_sink_while_the_next_in_turn_waits_for_a_reply`

**How it showed.** While the second node waited for a webhook's reply, neither had `firstlight_sink_failing`. The alert `SinkIsStuck` needs it for five minutes on end. No release had this.

**Cause.** A node dropped the metric soon after it had [passed the sink on](sinks-stay-on-a-cut-off-node.md).

**Fix.** It keeps the metric until the cursor has no error.

**Cost.** None.
