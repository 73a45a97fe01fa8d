# 852. Estimates only where they are marked

**The problem.** [A token's `--until-error`](192-estimates-for-dashboards.md) gave Superset 4,984,335 for 5,000,000. It shows no notice, and charts only the columns that it asked for.

| Option | Against |
| --- | --- |
| Always add the intervals' columns | Superset drops them. |
| Mark the columns' names | A tool that reads by name breaks, and one that labels its own columns hides the mark. |
| Estimates only for clients that give a known `application_name` | It fails safely, but the token exists for tools that can set nothing. |
| The query asks, as by a schema of estimated tables | It is the only mark that a chart's author must see. It ends "no change to the SQL". Not built. |
| **The token's setting needs intervals, and a client that is not known to drop them** | It is a list of known clients, so [it does not close the bug](bugs/clients-token-estimates-are-unmarked.md). |

SQLAlchemy gives no name, but an engine begins with `pg_catalog.version()`. A wrong guess was that its probe for `hstore` would mark every connection: that too is made only once.
