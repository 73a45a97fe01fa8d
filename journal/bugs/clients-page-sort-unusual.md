# The page misplaces emoji when it sorts, and ignores a struct's field that has a comma in its name

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-page-sort.md)
- **Tests:** `tests/api/test_web_answers.py::test_the_page_sorts_unusual_text_and_structs_as_sql_does`

**How it showed.** An emoji came before a full-width letter, unlike in `ORDER BY`. Structs that differed only in a field
named `kg, net` were left unsorted.

**Cause.** JavaScript compares text by its UTF-16 units. A struct's type was split at every comma.

**Fix.** Text is compared by its code points, and a type is split only at a comma that follows a whole field.

**Cost.** None.

**Attacked.** By running the page's comparison: 6,561 pairs of strings around the edges of UTF-16 agreed with the order
of their bytes, and structs were tried with eleven kinds of field. [Two kinds of
name](clients-page-sort-ambiguous-field.md) defeated it, and are mended.
