# 932. More cliffs

**Not compiled, tested or timed**, as [930](930-loading-a-new-table.md) says. The causes were found by reading. These are left from [872](872-cliffs.md).

| Cliff | The change | Its test, not yet run |
| --- | --- | --- |
| One member of a struct costs the whole struct | The scan's table leaves out the leaves that no operator reads | `tests/external/test_struct_members.py` |
| `(a, b) IN (…)` is quadratic | DataFusion's `push_down_filter` turns our balanced `OR`s into a chain. A rule balances them again, and so does the scan's filter. | `test_cliffs.py::test_long_lists_of_pairs`, and `balance_chains` in `exposed/rules.txt` |
| Many sums of a column plus constants | Four or more become `sum(x) + c * count(x)`, if the index shows that no row overflows | `test_cliffs.py::test_sums_of_a_column_plus_constants` |
| Two ids that are unique to their rows crowd out the user's | The second place goes to a named id that repeats | `test_id_samples.py` |

**A struct keeps its type, and its unread members are NULL.** Narrowing the type would have changed every schema above the scan. The choice is made where the reader is built, from the operators that
its rows really pass, and not in the plan, where a shared subplan could have carried one reader's NULLs to another. A narrowed column has its own key in the cache.
This is the change here that could give a wrong answer if it is faulty, so run `make fuzz` as well, also with `--cached` and `--reused`.

The tests of lists and of sums check answers only. Whether the chain is the whole cause of the first, and whether rewritten sums keep their intervals, is still to be seen.

## What remains

- A struct is still read whole if it reaches a join, a sort or a stage's own scan, is in a sample's block, or has a UUID or an enum. So is a list of structs.
- A list of pairs is still tested pair by pair for each row.
- **Long chains of `WITH` are still refused.** Stopping the inlining needs a limit in `Lineage` and in `push_down_filter`, and a proof that nothing else inlines. The refusal also guards against greedy queries.
- **Each Kafka partition still has its own client.** Several readers may be at different offsets of one partition, which one consumer cannot serve, so it needs a pool.
- A mean of a text's length has no interval, and a bare count, millions of groups and distinct counts by text were not looked at.
