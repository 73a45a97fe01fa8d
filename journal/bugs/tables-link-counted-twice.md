# A link to a folder of the same table counts it twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 18
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_a_link_to_a_folder_of_the_same_table_does_not_count_it_twice`, `tests/sql/test_file_values.py::test_two_links_to_one_folder_outside_the_table_are_refused`

**How it showed.** With `latest -> day=2`, that day's rows counted twice.

**Cause.** Links were followed, and their targets never compared.

**Fix.** A path through a link is left out if its file is also listed under its own name. Two links to one file outside
the table are refused.

**Cost.** Listing a folder that has links resolves every path.

**Attacked.** Run with a link to a file, a link to a link, a link into a hidden folder, a table that is named by a link,
a loop, a dangling link, and a file outside that is reached by a folder's link and its own. No file counted twice, in
SQL or in `mapreduce`.
