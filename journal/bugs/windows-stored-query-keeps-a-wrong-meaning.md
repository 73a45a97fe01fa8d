# A running continuous query keeps an earlier release's wrong meaning, and its status does not say so

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `crates/sql/src/tests/editions.rs::a_stored_continuous_query_is_outdated_only_if_a_correction_touches_it`

**How it showed.** [The guide to SQL](../../docs/sql.md#stored-queries) admits it.

**Cause.** A stored query is planned in [its own edition](../104-editions-of-sql.md). (By reading.)

**Fix.** The job's status now has the warning that only its `started` event had. It is also given for a query that would now be refused.

**Cost.** The query keeps its meaning until it is submitted again, since its published windows are final.
