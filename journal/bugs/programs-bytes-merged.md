# Keys that are not UTF-8 are merged into one

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 21
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/programs/test_program_values.py::test_a_python_job_does_not_merge_words_that_are_not_utf8`, `tests/programs/test_program_values.py::test_a_commands_keys_that_are_not_utf8_are_not_sent_as_one`

**How it showed.** Latin-1 `Müller` and `Möller` were one word.

**Cause.** Both Python's input and a command's sent rows replaced such bytes.

**Fix.** Python gets surrogates, as for file names. A command's line that is not UTF-8 cannot be sent, so the job fails
and asks for `--output`.

**Cost.** None.

**Attacked.** A Python job kept lines with `\xff`, `\x85`, NUL and a lone CR apart. [Partition
folders](tables-partition-bytes-merged.md) had the same fault.
