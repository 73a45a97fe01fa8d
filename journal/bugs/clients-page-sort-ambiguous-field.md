# The page does not sort structs by a field whose name has an unmatched parenthesis, or capitals before a comma

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-page-sort-unusual.md)
- **Tests:** `tests/api/test_web_answers.py::test_the_page_sorts_unusual_text_and_structs_as_sql_does`

**How it showed.** Structs that differed only in a field named `a(` stayed in the answer's order after a click on their
column. Their values are right. A name such as `weight KG, net` has the same effect.

**Cause.** [The page finds the fields in the type's text](clients-page-sort-unusual.md), where names are not quoted. The
first name hides the comma that follows it, and the second reads as a field `weight` of type `KG`, and another.

**Fix.** The page takes the names from the column's values, and puts numbers in their place before it splits the type.

**Cost.** One more pass over a column's values for each sort.

**Attacked.** By running the page's comparison on 24,822 random nested types, with 25 awkward names, empty lists and NULLs. Five
were sorted wrongly. Each had an unmatched parenthesis in [a field that no value shows](clients-page-sort-unseen-field.md), which has since been fixed.
