# 104. Editions of SQL

Three wrong answers needed a change of meaning:

| Query | Was | Is, as in DuckDB |
| --- | --- | --- |
| `ts::VARCHAR >= '2026-12-30 12:00:00'` | true all day, since the text had a `T`: 1,200,000 rows | 600,000 |
| `SELECT (SELECT …), count(*) … GROUP BY ALL`, over no rows | no row | one |
| `median` of a `DECIMAL(38,0)` | a double, rounded past 15 digits | a decimal |

A continuous query is stored as text, and every node plans it again after an upgrade. A new meaning would change its keys or its column
types between two windows, and the plan's digest would stop it.

| Option | Verdict |
| --- | --- |
| Change the meaning for stored queries too | Their windows would no longer equal one query over the stream's table. |
| Store the logical plan | DataFusion's serialised plans are not stable between its releases. |
| Rewrite stored text to spell out the old meaning | Implicit casts have no text to rewrite. |
| **The plan names an edition** | Chosen. A plan with none is of the first. It costs two branches in `language/mod.rs`. |

## The three fixes

- **Timestamps** are written out after type coercion, so implicit casts, `||`, lists and structs are all covered by one pass.
- **`GROUP BY ALL`.** The text cannot show whether a subquery is correlated, and the bound plan cannot show which keys came from `ALL`. So the text
  is marked, and the plan is corrected where it has the mark.
- **Long decimals.** `HUGEINT` and `DECIMAL(38,0)` are one Arrow type. Making every such median a decimal
  [was tried, and undone](bugs/sql-median-of-a-long-decimal-is-rounded.md). Now the argument is traced down the plan, to a column, a cast or a constant.

## What is left

A list that is cast to `HUGEINT[]` is taken to hold decimals, so the median of its items loses its half. The digest hashes the
discriminants of DataFusion's types, so an upgrade of that library must be checked against the stored fixtures.
