# A Python counter is lost if its amount is a float, or its name has a line break

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](programs-counter-after-print.md)
- **Tests:** `tests/programs/test_program_values.py::test_a_python_counter_is_not_lost_for_its_name_or_the_type_of_its_amount`

**How it showed.** `count("input", "rows", 2.0)` left the answer with no such counter.

**Cause.** The node takes a line that it cannot parse as a counter for a line of the log.

**Fix.** A whole number of any type counts, a fraction fails the job, and a line break in a name becomes a space.

**Cost.** None.

**Attacked.** NumPy's integers and booleans, and a `Decimal`, count. A pyarrow scalar fails the job, as it did before.
