# A file that expires, or a new one, can turn a text column into numbers, which merges codes or makes them NULL

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_types_that_new_files_change.py::test_an_expired_file_does_not_turn_codes_into_numbers`

**How it showed.** With `--follow-removals`, once the only file with the bay `A1` had gone, `1.1` and `1.10` were one bay. A column of only `NA`
became NULL when a new file had a number there. Neither gave a warning. A file with no header also swapped two columns when the file before it went.

**Cause.** Types are inferred again for each version. `refuse_other_reading` looks only for a change into text, and only if a file is new. (By reading.)

**Fix.** A check refuses a version in which text of unchanged files would get another type, whether files have come or gone (`source/reinterpretation.rs`).
