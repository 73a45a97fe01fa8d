# A sorted query of wide rows runs out of memory for its early answer, though its exact answer fits

- **Status:** fixed
- **Class:** 5
- **Reported as:** suite 4
- **Found by:** the author of the `suite` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_an_early_answer_does_not_hold_the_text_of_the_rows_that_it_leaves_out`

**How it showed.** On three nodes of 512 MiB with one reducer, `SELECT id, md5(a), md5(b) FROM t ORDER BY id` over 1.5
million rows failed with "ran out of memory", and was then refused for an hour. With `--blocking` it succeeded. The
reported 300,000 rows passed in 20 runs.

**Cause.** `md5` and `substr` give views, and a view keeps its whole batch's text alive. So a top-k held the text of every
row that it had discarded, and its partial result had a copy of it all.

**Fix.** A top-k copies out the text of the rows that it keeps, in a stage too. The reducer's peak fell from 737 to 380 MiB.

**Cost.** One copy of each kept row's views. It was not measured.

**Attacked.** 49 queries on two nodes against DuckDB and 96875c7: top-ks of views, dictionaries, blobs and NULLs, alone
and inside lists and structs, with offsets, filters and groups. All gave DuckDB's rows in its order. Memory was not measured.
