# A rejected line that is not UTF-8 loses its bytes

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_odd_batches.py::test_different_rejected_lines_can_be_told_apart`

**How it showed.** Müller and Möller, in Latin-1, gave equal rows in `NAME_rejected`.

**Cause.** The line is converted to text lossily.

**Fix.** Each byte that is not UTF-8 is written like `\xFC`, which no JSON has, in batches and in an existing topic's messages.

**Cost.** None.
