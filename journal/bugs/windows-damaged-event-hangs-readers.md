# A damaged window makes its readers reconnect for ever, with no error

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** not recorded; it was found by reading
- **Tests:** `tests/faults/test_stream_damage.py::test_a_damaged_window_gives_its_readers_an_error_and_later_ones_can_be_read`

**How it showed.** Found by reading, beside the damaged page of decisions.

**Cause.** Damage in the shared store counted as temporary, so each node gave up the reader's stream for another to try.

**Fix.** The reader is told which window is damaged, and can read on after it.

**Cost.** None.

**Attacked.** By running: with one window's file emptied and another's deleted, each gave its own error, the others could be read, and a
new coordinator went on publishing. A query of the table of windows fails, and names the window.
