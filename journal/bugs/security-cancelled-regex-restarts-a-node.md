# An analyst can make a node restart by cancelling one `regexp_replace` of a long value

- **Status:** fixed
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/faults/test_weakened_guards.py::test_a_cancelled_regular_expression_restarts_no_node`, `tests/sql/test_long_replacements.py::test_every_match_in_a_long_text_is_replaced`

**How it showed.** The node restarted itself after a cancel over 3 million characters.

**Cause.** Nothing checks for a cancel between matches. (By reading.)

**Fix.** A text of over 16 KiB has its matches replaced by a loop of our own, which checks between them.
