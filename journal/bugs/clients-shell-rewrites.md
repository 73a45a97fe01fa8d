# The shell runs other SQL than it was given

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 16
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_terminal.py::test_the_shell_runs_the_statement_that_it_was_given`, `tests/api/test_terminal.py::test_the_shell_cuts_a_script_at_its_semicolons_alone`

**How it showed.** `SELECT 0x10` became a BLOB, and CRLF in a string became LF.

**Cause.** Statements were rebuilt from tokens, and scripts were read by lines.

**Fix.** The original text is cut at the semicolons.

**Cost.** None.

**Attacked.** A script with semicolons in strings, dollar quotes, quoted names and both kinds of comment ran as it was
written.
