# A CSV file's first record is taken for a header, and the rest of that file is hidden

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 3
- **Tests:** `tests/sql/test_csv.py::test_a_csv_files_first_record_is_not_mistaken_for_a_header`, `tests/sql/test_csv.py::test_headers_and_delimiters_are_decided_for_the_whole_table`, `tests/sql/test_csv.py::test_what_cannot_be_told_is_refused_with_the_option_that_settles_it`

**How it showed.** A later part that began `C,` lost that record, and its other rows went into made-up columns. One that
began `2,a|b|c` got the delimiter `|`.

**Cause.** The header and the delimiter were guessed for each file alone, and a guess was never refused.

**Fix.** Both are decided for the whole table (`text/syntax.rs`, `text/header.rs`). A later file has a header only if it
shares names with the table's. Files that disagree, and first records with evidence both ways, are refused with the
option that settles it: `--header` or `--delimiter`. One convention remains, since nothing in the bytes can tell: in a
lone file of nothing but text, whose first values do not recur and which Spark did not name, the first line is a header.

**Cost.** Some tables that were guessed right now need an option. Adding a CSV table again reads the first 48 KiB of
every file, changed or not. The index (`Layout`, `Dialect`, `TableDefinition`) has encoding 5; encoding 4 is still read,
and a user's table in it is indexed and sampled afresh when it is next added.
