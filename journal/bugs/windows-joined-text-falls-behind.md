# A continuous query that aggregates a large joined table's text falls ever further behind

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 7, when its case was run again
- **Found by:** whoever ran the case of `security` 7 again; who that was is not recorded
- **Tests:** `crates/compute/src/aggregate/tests/types.rs::a_chunk_of_few_rows_does_not_read_all_of_a_large_dictionary`, `crates/compute/src/aggregate/tests/types.rs::a_long_entry_of_a_large_dictionary_is_not_copied_for_each_row`

**How it showed.** The case of security 7 sometimes failed before its rival had begun. With ten records a second, `max(name)` of a joined
table of a million rows took 12 to over 40 s to publish three windows on busy cores, and its backlog only grew.

**Cause.** A joined table's text is one dictionary. Each chunk hashed and sorted all of it, even for a single row.

**Fix.** A chunk with fewer rows than the dictionary has entries first drops the entries that it does not use. The three windows
then took 5 and 6 s in two runs on busy cores, and the node used 7 s of processor time in place of 14 to 37.

**Cost.** Each batch of such a chunk still scans one bit for each entry.

**Attacked.** By running. The first fix decoded each row's value, so a joined name of 30 KB took a node past 1 GiB where it had stayed
below before. That is mended. Then 45 aggregates of text, integers and floats, over inner and outer joins and sparse filters, with NULL
keys, NULL entries and chunks of only NULLs, agreed with DuckDB.

Another reader ran that mend in 16 batch queries over a joined table of 100,000 rows, as keys and as arguments, with NULL and empty entries, one of 40 KB,
and filters that left from one row to all. All agreed with DuckDB. Memory was not measured.
