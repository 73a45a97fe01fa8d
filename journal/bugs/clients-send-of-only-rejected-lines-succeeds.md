# `stream send` succeeds when every line is rejected

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review from outside
- **Tests:** `tests/streams/test_unknown_keys.py::test_the_command_fails_only_if_every_line_is_rejected`

**How it showed.** A file whose time column had another name gave exit code 0, with no record stored.

**Cause.** The exit code said only that every line was on disk.

**Fix.** It exits with 1 if there were lines and none was accepted. Python, which returns the rejections, also warns.
