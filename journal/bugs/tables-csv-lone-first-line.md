# Without `--header`, the first line of a lone CSV file can still be misjudged, so that a count is off by one

- **Status:** open
- **Class:** 2
- **Reported as:** tables 3
- **Tests:** `tests/sql/test_csv.py::test_the_first_line_of_a_lone_file_is_not_guessed_wrongly`

**How it showed.** `Ann,Leeds` above `Bob,York` is taken for a header, and so is `Ann,absent` above `Bob,3`. The header
`Name,10` above `Ann,7` is taken for a record. Two more kinds were misread, and are now refused: the header `Name,10,20,50` above
`Ann,1,7,3`, and `Name,City` under a declared schema of text with other names.

**Cause.** The bytes do not tell. For each of these there are two default exports with the same bytes and different counts:

| Bytes | One record, by pandas' `to_csv(index=False)` | Two records, from a sheet with no header row |
| --- | --- | --- |
| `Ann,Leeds` `Bob,York` | columns `Ann` and `Leeds` | two people and their towns |
| `Ann,absent` `Bob,3` | columns `Ann` and `absent`, as `name,absent` would be | a mark that is missing |
| `Name,10` `Ann,7` | a pivot table with one size | a person called Name |

Any reader gives both the same outcome, so it either misreads one or refuses both. In the first two rows, the file on the left has the
form of every ordinary CSV with a header: words above words, or a word above numbers. To refuse it is to demand `--header` for all of those. In the
last row, the file on the right has the form of every file with no header and a name in its first column. So does a
wider pivot table whose names are out of order, or whose every row also ascends.

**Tried.** [Many signs of doubt](tables-csv-header-guessed-per-file.md) lead to a refusal. Since then, so do these:

- more words for a missing number, such as `unknown` and `#DIV/0!`, and now also in the first column;
- labels and then numbers, as a pivot table's header has, if a label is cased like no value below it (`depot` above `A`), or
  if every file starts with that line;
- labels and then two or more ascending numbers, as pandas sorts a pivot table's names, if some record below does not ascend;
- under a declared schema of text, a word that is cased like no value below it, or any line of words in a lone file, unless
  one of them recurs below or has the form of the codes below it. Without the schema that line would be a header.

Each only turns a guess into a refusal. What is left differs from a file that must be read only in what its words mean.

**Attacked.** Of 31 small tables, no answer changed, and eight that were read are now refused. Three have a header whose only name above
numbers is a word for a missing one (`unknown`, `Na`, `-`). Five have none, and a first word that is cased like no other (`USA,331` above `France,68`).
Text above text, one column, and the indexes of pandas and R are read as before. `country,2019,2020` was and is refused.

**Cost.** A file with no header whose first record happens to show such a sign needs `--header none`. That includes up to half of the
lone files of a label and two numbers of the same size, and a lone file of nothing but words under a declared schema. Spark's files never do.
