# 700. Typing parameters when they are bound

A parameter of no stated type became text whenever its statement could not be planned with placeholders. One parameter could do that to all the
others: `date_part(?, at)` needs its unit to have a type. JDBC's `setTimestamp` then counted 16 rows for 14, since text beside a record's time is moved by its offset.

| Option | Verdict |
| --- | --- |
| Keep values apart from the text, and put them into the syntax tree | Not built. A job is stored as its SQL, from which every node derives the plan. And it would not type them: a bare literal keeps the offset that a `timestamp` parameter must drop. |
| Refuse a statement whose inference fails | Not built. It would refuse `date_part(?, at)`, which is ordinary. |
| List the arguments that must be constants, and plan with dummies there | Not built. The next such function would be missed. |
| **Infer again at `Bind`, with values for the parameters that cannot stay open** | Chosen. Halving the open parameters finds those, with no list. |

A value is still written as one quoted constant in place of its token. A client that describes such a statement is told `text`.

`tests/api/test_parameter_places.py` compares a parameter with a typed literal in some 30 places. It found five more wrong answers after the reported
ones were fixed: in `date_diff`, `date_sub`, the origins of `date_bin` and `time_bucket`, and arithmetic on a root. So inference now looks at the other operands
of any call. A mistake on the way: the first version dropped the types that the client had stated, which SQLAlchemy's tests caught.
