# Four functions give a value where NULL is due, and `len` of a list of structs fails

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the comparison of every function with DuckDB
- **Tests:** `tests/sql/test_exposed_functions.py::test_a_function_gives_its_references_values_or_an_error`

**How it showed.** `regexp_like` and `regexp_match` ignored flags that were NULL. `array_ndims([])` gave 1, and `array_to_string([NULL], '-')` gave empty text.
`len` of a list of structs was an internal error. `arrow_metadata` did not find what `with_metadata` had set.

**Cause.** DataFusion's functions were exposed as they are.

**Fix.** `language/edge_values.rs` and `language/overloads.rs` correct them. The two functions of metadata are withdrawn, and so is
`approx_percentile_cont_with_weight`, which ran only over a window and has no reference.

**Cost.** None.
