# Without `--header`, the first line of a lone CSV file can still be misjudged, so that a count is off by one

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 3
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_csv.py::test_an_answer_says_what_was_assumed_of_a_first_line_until_the_option_settles_it`, `tests/sql/test_csv.py::test_a_word_above_numbers_is_a_name_unless_the_option_says_otherwise`

**How it showed.** `Ann,Leeds` above `Bob,York` is taken for a header, and so is `Ann,absent` above `Bob,3`. The header
`Name,10,50` above `Ann,7,1` is taken for a record, and so is `Name,City` under a declared schema of text with other names.

**Cause.** The bytes do not tell. For each of these there are two default exports with the same bytes and different counts:

| Bytes | One record, by pandas' `to_csv(index=False)` | Two records, from a sheet with no header row |
| --- | --- | --- |
| `Ann,Leeds` `Bob,York` | columns `Ann` and `Leeds` | two people and their towns |
| `Ann,absent` `Bob,3` | columns `Ann` and `absent`, as `name,absent` would be | a mark that is missing |
| `Name,10,50` `Ann,7,1` | a pivot table by size | a person called Name |

Any reader gives both the same outcome, so it either misreads one or refuses both. In the first two rows, the file on the left has the
form of every ordinary CSV with a header: words above words, or a word above numbers. To refuse it is to demand `--header` for all of those. In the
last row, the file on the right has the form of every file with no header and a name in its first column. A declared schema
adds nothing, since its names need not be the header's.

**Fix.** [One rule](../102-one-rule-for-a-header.md) replaces the signs below, and each answer says what was assumed, and which option
changes it, unless the line has names and no data. That tells of three of the four files above. `Ann,absent` above `Bob,3` has the bytes of
every ordinary header, so it is one, by the documented rule and with no warning. The rest of this entry is about the signs that are gone.

**Tried.** [Many signs of doubt](tables-csv-header-guessed-per-file.md) lead to a refusal. Since then, so do these:

- more words for a missing number, such as `unknown` and `#DIV/0!`, and now also in the first column;
- labels and then numbers, as a pivot table's header has, if a label is cased like no value below it (`depot` above `A`), or
  if every file starts with that line;
- labels and then three or more ascending numbers, as pandas sorts a pivot table's names (`Name,10,20,50` above `Ann,1,7,3`), if no
  record below ascends, and no label recurs or has the form of the codes below it;
- under a declared schema of text, a word that is cased like no value below it.

Each only turns a guess into a refusal. What is left differs from a file that must be read only in what its words mean.

Two wider signs were built and taken out again: two ascending numbers above any record that does not ascend, and any line of words
in a lone file under a declared schema of text. They refused eight of nine ordinary files with no header, which had been read rightly:
lookup tables, a list of words, coordinates, and 5,000 parcels with a weight and a price.

**Attacked.** Of 31 small tables, no answer changed, and eight that were read are now refused. Three have a header whose only name above
numbers is a word for a missing one (`unknown`, `Na`, `-`). Five have none, and a first word that is cased like no other (`USA,331` above `France,68`).
Text above text, one column, and the indexes of pandas and R are read as before. `country,2019,2020` was and is refused.
The sign of ascending numbers refuses none of the nine ordinary files.

**Cost.** A file with no header whose first record happens to show such a sign needs `--header none`. If its records are in no
special order, the chance that the first is the only one of n to ascend is at most 1 in n.
