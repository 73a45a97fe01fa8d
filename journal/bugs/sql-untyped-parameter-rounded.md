# On the PostgreSQL port, a parameter of no stated type can be rounded to the scale of a decimal beside it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_parameter_of_no_stated_type_is_not_rounded_to_the_scale_beside_it`

**How it showed.** With a `charge` of 1.25 and `$1` of `1.251`, `greatest(charge, $1)` was 1.25, and `charge >= $1 AND kg < $1` was true.

**Cause.** A parameter whose type was not inferred was bound as text, which is read at the other side's scale. Nothing was inferred inside a
call or a `CASE`, or from another parameter's stated type, and one parameter with two types discarded every inference.

**Fix.** The planner is told the stated types. Each parameter is inferred by itself, and one that coercion casts to a decimal is `numeric`.

**Cost.** Preparing a statement with such parameters also runs the type analysis.
