# A command whose output is redirected dies at a hang-up without cleaning up

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](programs-hidden-folder-after-sigterm.md)
- **Tests:** `tests/programs/test_output_contents.py::test_a_hang_up_is_cleaned_up_after_although_the_output_is_no_terminal`

**How it showed.** After SIGHUP, `mapreduce --output out > log` left its hidden folder. `stream send` listens in the
same way, so it would [drop what it had read](clients-stream-send-stopped.md).

**Cause.** SIGHUP was heard only if the output was a terminal, which stood for not running under `nohup`.

**Fix.** It is heard with any other output too, unless the process was started with it ignored.

**Cost.** None.

**Attacked.** By reading, and by running its test. A node now also cleans up at a hang-up, which killed it before.
