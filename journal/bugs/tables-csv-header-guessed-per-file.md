# Among several CSV files, one's first record is taken for a header, and the rest of that file is hidden

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 3
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_csv.py::test_a_csv_files_first_record_is_not_mistaken_for_a_header`, `tests/sql/test_csv.py::test_headers_and_delimiters_are_decided_for_the_whole_table`, `tests/sql/test_csv.py::test_what_cannot_be_told_is_refused_with_the_option_that_settles_it`, `tests/sql/test_csv.py::test_the_numbers_that_pandas_gives_as_names_are_not_counted_as_a_record`

**How it showed.** A later part that began `C,` lost that record, and its other rows went into made-up columns. One that
began `2,a|b|c` got the delimiter `|`.

**Cause.** The header and the delimiter were guessed for each file alone, and a guess was never refused.

**Fix.** Both are decided for the whole table (`text/syntax.rs`, `text/header.rs`). A later file has a header only if it
shares names with the table's. Files that disagree, and first records with evidence both ways, are refused with the
option that settles it: `--header` or `--delimiter`. [A lone file that shows no sign either way](tables-csv-lone-first-line.md) is still
guessed.

**Cost.** Some tables that were guessed right now need an option. Adding a CSV table again reads the first 48 KiB of
every file, changed or not. The index (`Layout`, `Dialect`, `TableDefinition`) has encoding 5; encoding 4 is still read,
and a user's table in it is indexed and sampled afresh when it is next added.

**Attacked.** About 100 small tables were read by this build and by 96875c7. Still misread were: pandas' default names
(`,0` for a Series, `depot,0` for group sizes), a year above words, a later file whose first record has a word of the
header, Spark's parts of one equal row each, and a lone file that starts with codes or addresses. All
are now refused with `--header`. What is newly refused, such as `1,a;b`, can truly be read in two ways.
