# A Python job makes separate groups of the keys `0`, `0.0` and `-0.0`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/programs/test_program_values.py::test_equal_numbers_are_one_key`

**How it showed.** `yield round(x, 0), 1` over 0.3 and -0.3 gave two groups of one, and `dict(answer.pairs)` kept only one of them.

**Cause.** Keys are grouped by their JSON text, and only decimals were brought to one spelling.

**Fix.** At any depth of a key, a whole float is written as an integer. A `Decimal` and a boolean keep their types, and so are still
other keys than the integers that Python finds equal to them. The guide now says so.

**Cost.** The key `2.0` reaches the reducer, and an output, as `2`.
