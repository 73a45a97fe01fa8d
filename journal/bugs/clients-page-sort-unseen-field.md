# The page does not sort structs past an inner struct that is always NULL, if one of its fields has an unmatched parenthesis in its name

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-page-sort-ambiguous-field.md)
- **Tests:** `tests/api/test_web_answers.py::test_the_page_sorts_unusual_text_and_structs_as_sql_does`

**How it showed.** In a column of type `STRUCT(n STRUCT(a( BIGINT), z BIGINT)`, `n` was NULL in every row. The page left
the rows unsorted, where SQL sorts them by `z`. Their values are right.

**Cause.** [The page takes the fields' names from the values](clients-page-sort-ambiguous-field.md), and no value has
this one. So its parenthesis was read as part of the type, and hid the fields that follow.

**Fix.** The page no longer counts parentheses. It parses the type beside the values, with backtracking: a struct must have just
the names that its values show, within as many lists. One that no value shows may end wherever the rest can then be read.
On 300,000 random nested types, 200,000 of them with names such as `), z` or `STRUCT(`, every order was right.

The page alone can do no more. Unseen names that spell out whole fields of the outer struct could give two types the same text
and the same values, and the page would take the reading with the shorter names. No such case was drawn.

**Cost.** None in the API. Reading a type of 3,000 fields takes about 50 ms for each sort.

**Attacked.** A tester reran the test, and ran the page's ordering code outside a browser on 50,000 random nested types, against an order of their own.
Every order was right, and wide structs sorted in under twice the time that they took before. Nothing was found.
