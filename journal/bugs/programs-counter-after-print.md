# A Python counter is lost after a `print` with no newline

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 27
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_a_python_counter_survives_a_print_with_no_newline`

**How it showed.** After `print(".", end="")` the job had no counters.

**Cause.** The counter did not start its line.

**Fix.** The worker ends the line first, and the log drops the blank line that this may make.

**Cost.** None.

**Attacked.** A command's last counter with no line break was counted. [A float amount, and a line break in a
name](programs-counter-name-or-amount.md), lost the counter.
