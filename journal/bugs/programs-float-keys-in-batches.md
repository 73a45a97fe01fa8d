# A Python reducer of batches gets whole float keys as a column of integers, and fails on large ones

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](programs-equal-keys-are-split.md)
- **Tests:** `tests/programs/test_program_values.py::test_a_batch_of_float_keys_is_a_column_of_floats`

**How it showed.** With the keys 1.0 and 3.0, `pyarrow.compute.divide(batch["key"], 2)` gave 0 and 1. With 1.5 and 1e17 the job failed.
The package before the fix is right on both.

**Cause.** A whole float is written as an integer, and a batch's type is inferred from the keys that happen to share it.

**Fix.** That part of the fix was undone: a whole float stays a float. `0` and `0.0` were later [made one key in another way](programs-equal-keys-are-split.md).

**Cost.** None.

**Attacked.** A tester reran the test, and encoded and decoded eight keys with whole, large, infinite and negative floats, with no job. Nothing was found.
