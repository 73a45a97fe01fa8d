# The page sorts lengths of time, lists and structs as text

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 11
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_web_answers.py::test_the_page_sorts_a_column_by_its_values`

**How it showed.** `10 days` came before `2 days` and `3 hours`.

**Cause.** All but numbers were compared as labels.

**Fix.** Values are compared by their SQL type, at any depth.

**Attacked.** By running, against `ORDER BY`: NaN and infinities, integers and decimals beyond a float's digits,
booleans, times, distant dates, negative intervals, blobs and nested lists all held. [Emoji, and a comma in a field's
name](clients-page-sort-unusual.md), did not.

**Cost.** None.
