# Without `--header`, the first line of a lone CSV file can still be misjudged, so that a count is off by one

- **Status:** open
- **Class:** 2
- **Reported as:** tables 3
- **Tests:** `tests/sql/test_csv.py::test_the_first_line_of_a_lone_file_is_not_guessed_wrongly`

**How it showed.** `Ann,Leeds` above `Bob,York` is taken for a header, and so is `Ann,unknown` above `Bob,3`. The header
`depot,10,20,50` is taken for a record, and so is `Site,Kind` under a declared schema of text with other names.

**Cause.** The bytes do not tell. `Ann,Leeds` has the form of `name,city`, and `depot,10,20,50` that of any record.

**Tried.** [Many signs of doubt](tables-csv-header-guessed-per-file.md) now lead to a refusal. The only whole
fix is to demand `--header` for every lone file. That would refuse the default output of pandas, DuckDB and Excel, which
is read rightly today, so it has not been done.

**Cost.** None.
