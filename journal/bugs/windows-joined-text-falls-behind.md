# A continuous query that aggregates a large joined table's text falls ever further behind

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 7, when its case was run again
- **Tests:** `crates/compute/src/aggregate/tests/types.rs::a_chunk_of_few_rows_does_not_read_all_of_a_large_dictionary`

**How it showed.** The case of security 7 sometimes failed before its rival had begun. With ten records a second, `max(name)` of a joined
table of a million rows took 12 to over 40 s to publish three windows on busy cores, and its backlog only grew.

**Cause.** A joined table's text is one dictionary. Each chunk hashed and sorted all of it, even for a single row.

**Fix.** A chunk with fewer rows than the dictionary has entries looks up just its own values. The three windows then took 4 to 5 s in
12 runs of 12, and the node used 5 s of processor time in place of 14 to 37.

**Cost.** None.
