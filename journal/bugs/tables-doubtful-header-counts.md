# A CSV header such as `depot,2025,2026` counts as a record, with a warning

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_header_of_years_is_not_counted_as_a_record`, `tests/sql/test_csv.py::test_what_cannot_be_told_is_refused_with_the_option_that_settles_it`

**How it showed.** Two records counted 3. Format 4 refused the file.

**Cause.** The refusal of a doubtful header was replaced by a guess.

**Fix.** Where the files do not prove what a first line is, and [its looks](../695-asking-about-doubtful-files.md#first-lines) contradict the guess, the table is refused
until `--header` is given.

**Cost.** A few small files that were guessed rightly now need the option.
