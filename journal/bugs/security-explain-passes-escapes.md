# `explain` passes the escape sequences in a column's name on to the terminal

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](security-terminal-escapes.md)
- **Tests:** `tests/api/test_terminal.py::test_an_explanation_does_not_pass_a_columns_escapes_to_the_terminal`

**How it showed.** A key of a JSON file that held `ESC ]52` reached the terminal from `explain SELECT *`, and from the shell's `EXPLAIN`.

**Cause.** [The earlier fix](security-terminal-escapes.md) left out explanations.

**Fix.** They are escaped too.

**Cost.** None.

**Attacked.** By running. A carriage return, a DEL and the one-character CSI in a name were escaped. Accents and the plan's lines were kept.
