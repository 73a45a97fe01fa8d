# One rule for a CSV header

**Problem.** `header.rs` had grown a dozen signs of doubt: years, ascending numbers, casing, the forms of codes and addresses. Each turned
some guesses into refusals, nobody could predict them, and [four small files](bugs/tables-csv-lone-first-line.md) were still misread in silence.

| Option | Outcome |
| --- | --- |
| Always a header, as in pandas | Misreads Spark's parts and every other file with no header, which were read rightly. |
| Refuse whatever is in doubt | Refuses every lookup table of words, and every file with no header. Two such signs had refused eight of nine ordinary files. |
| One rule, and a warning where the bytes cannot tell | Chosen. |

[The rule](../docs/text-files.md#the-header) has one special case, pandas' unnamed row numbers, since those files were read rightly.
Files that contradict each other are still refused. A title is a sparse or short line above one that the same rule calls a header.

**Gain and cost,** on the cases of `tests/sql/test_csv.py`. All that were read rightly still are. Of the 27 that were refused and no longer are,
9 now have the right count, and 18 a count that is off by a line in each file, beside a warning that says so. Most of those are pivot tables with
numbers for names; their columns are then `column0` and so on, so a query that names one fails. Of the four silent misreadings, three
now have the warning. The fourth, a word above numbers, is what a header is.

**Left to do.** A title above a table of nothing but words needs `--skip-lines`, and a row of totals is a record. Both have a warning.
