# 702. A list of every function and rule

Testers kept finding wrong answers in functions of DataFusion's that nobody had compared with anything. `tests/sql/exposed` now lists every registered
function and every rule of the optimiser, each with a call or a query that DuckDB judges. A unit test fails if one is exposed and not listed.

Each call runs on edge values in New York's zone, over columns and as constants. Where DuckDB lacks a function, the reference spells out its
definition in DuckDB's SQL, so that the tests need no PostgreSQL. An error passes for fewer than half of a call's rows, and rows on which DuckDB fails are not judged.

The first run found [unpadded base64](bugs/sql-base64-lacks-padding.md), [a cast that truncates](bugs/sql-cast-to-type-truncates.md) and
[some edge values](bugs/sql-edge-values-differ.md). The list is by name: a new overload of a listed function, or a new macro, fails no test.

An allow-list in the planner was not built. It would need one list for each edition, and the unit test stops an unchecked upgrade just as well.

`make fuzz ARGS=--reused` tries repeated `WITH` queries over ties, frames of months, guards and chains of unions. A repeated plan is
[still evaluated at each use](640-one-order-for-peers.md).
