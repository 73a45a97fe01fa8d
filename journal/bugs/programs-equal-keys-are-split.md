# A Python job makes separate groups of equal keys of different types, such as `0` and `0.0`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/programs/test_program_values.py::test_equal_numbers_are_one_key`, `tests/programs/test_program_values.py::test_equal_keys_arrive_in_one_fixed_spelling_with_their_values_in_order`

**How it showed.** `yield round(x, 0), 1` over 0.3 and -0.3 gave the groups `0.0` and `-0.0`, and `dict(answer.pairs)` kept only one of
them. A mapper that yields both `0` and `0.0` does the same.

**Cause.** Keys are grouped by their JSON text, and only decimals were brought to one spelling.

**Tried.** `-0.0` is now written as `0.0`, at any depth, which mends the first case. Writing each whole float as an integer mended the
second, but [gave reducers of batches wrong answers](programs-float-keys-in-batches.md), and was undone.

**Fix.** A key is grouped by its plainest spelling, and its own spelling travels in one more line. See [109](../109-watching-users-commands.md#equal-keys).

**Cost.** One more line for each distinct key of a block that has a whole float, a whole decimal or a boolean.

**Attacked.** After the first try, a tester reran the test, and ran jobs with huge, infinite, nested and decimal keys. Equal numbers were one key, except as the names in a dict.
That try [broke reducers of batches over float keys](programs-float-keys-in-batches.md).
