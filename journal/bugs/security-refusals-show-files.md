# A refused output tells an analyst which files exist on the node

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 21
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/api/test_overreach.py::test_a_refused_output_does_not_say_which_files_exist`

**How it showed.** `/etc/passwd/x` gave "Not a directory", and a missing path another message.

**Cause.** The path's error was reported before its place was checked.

**Fix.** Every path outside the allowed places gets the same refusal.

**Cost.** None.

**Attacked.** By running. Files, folders, missing paths, dangling and looping links, and names that are too long all got one message. But
a very long path [held a thread](security-long-output-paths.md).
