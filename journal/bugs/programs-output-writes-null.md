# `--output` writes NULL for infinity, NaN and the empty string

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 16
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_a_command_gets_a_windows_infinity_and_not_null`, `tests/programs/test_output_contents.py::test_an_output_does_not_turn_a_value_into_null`, `tests/programs/test_output_contents.py::test_an_output_is_read_back_with_the_same_values`

**How it showed.** JSON lines had `null` for infinity and NaN. CSV had the same bytes for `''` and NULL.

**Cause.** Those are the defaults of Arrow's writers.

**Fix.** They are written as in a sent answer: `"Infinity"`, `"NaN"` and `""`. A table of such files reads them back.

**Cost.** A NULL in CSV of one column is now a blank line.

**Attacked.** About 40 columns of edge values and 20 expressions were written in the three formats, and read back or
inspected. None became NULL. [Timestamps in seconds](programs-output-seconds-as-integers.md) became integers in Parquet.
