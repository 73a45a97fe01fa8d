# A Python job makes separate groups of equal keys of different types, such as `0` and `0.0`

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/programs/test_program_values.py::test_equal_numbers_are_one_key`

**How it showed.** `yield round(x, 0), 1` over 0.3 and -0.3 gave the groups `0.0` and `-0.0`, and `dict(answer.pairs)` kept only one of
them. A mapper that yields both `0` and `0.0` does the same.

**Cause.** Keys are grouped by their JSON text, and only decimals were brought to one spelling.

**Tried.** `-0.0` is now written as `0.0`, at any depth, which mends the first case. Writing each whole float as an integer mended the
second, but [gave reducers of batches wrong answers](programs-float-keys-in-batches.md), and was undone. A key would have to be grouped by one
text and delivered as another, which changes the shuffle's lines. Yield one type of number in each place of a key.

**Cost.** None.

**Attacked.** A tester reran the test, and ran jobs with huge, infinite, nested and decimal keys. Equal numbers were one key, except as the names in a dict.
The fix [broke reducers of batches over float keys](programs-float-keys-in-batches.md).
