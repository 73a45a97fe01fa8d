# The page does not sort structs past an inner struct that is always NULL, if one of its fields has an unmatched parenthesis in its name

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/api/test_web_answers.py::test_the_page_sorts_unusual_text_and_structs_as_sql_does`

**How it showed.** In a column of type `STRUCT(n STRUCT(a( BIGINT), z BIGINT)`, `n` was NULL in every row. The page left
the rows unsorted, where SQL sorts them by `z`. Their values are right.

**Cause.** [The page takes the fields' names from the values](clients-page-sort-ambiguous-field.md), and no value has
this one. So its parenthesis is read as part of the type, and hides the fields that follow.

**Tried.** Taking the names from the values mended every other case that was tried. For this one the API must quote the
names in a type, which changes what every client is sent.
