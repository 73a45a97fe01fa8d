# Text that is compared with a decimal is rounded to that decimal's digits

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_text_is_not_rounded_for_a_comparison`

**How it showed.** `attrs ->> 'kg' > 2.5` missed 2.54.

**Cause.** DataFusion cast the text to the other side's type, `DECIMAL(2,1)`. (By reading.)

**Tried.** Nothing yet.
