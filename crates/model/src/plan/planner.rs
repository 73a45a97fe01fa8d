//! The SQL planner's choices. Every node plans a query again from its text, and these make all of them plan it alike.

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use crate::stored;

/// The choices that depend on more than a query's text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerFlags {
    /// Whether each group's distinct values are spread over the nodes.
    pub has_long_lists: bool,
    /// Whether stages send the branches of a `UNION ALL` of aggregates to the coordinator.
    pub gathers_unions: bool,
    /// What the query's text meant when it was submitted.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub edition: SqlEdition,
    /// Whether the scan may list blocks that their statistics rule out, so that mappers should look before they read.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub mappers_prune: bool,
    /// Whether each chunk of the table's own blocks retires that block's sampled rows, so that estimates keep narrowing.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub retires: bool,
    /// Whether a continuous query's `OVER (ORDER BY window_start)` sees earlier windows. Otherwise it sees only its own.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub reaches_across_windows: bool,
    /// Whether the lists of an id have left so few blocks that the scan does without the table's sample.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub is_lookup: bool,
    /// Whether reducers run the query's self-joins and windows key by key, on rows that one scan gives them.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub is_within_keys: bool,
    /// Whether the query is rewritten so that a sample can estimate it, as by merging the aggregates that it joins.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub is_in_estimable_form: bool,
    /// If the job takes the place of one that outlived its build, the value that `now()` had there.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub former_now: Option<DateTime<Utc>>,
    /// Whether window functions that total a few large partitions are rewritten as joins with an aggregate.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    pub joins_window_totals: bool,
}

/// A meaning of SQL. A stored query is always planned in its own edition, so that an upgrade does not change its
/// answers. A release that changes the answer of a valid continuous query adds an edition, at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SqlEdition {
    /// That of the plans that name none.
    #[default]
    First,
    /// A timestamp as text has no `T`, `GROUP BY ALL` ignores uncorrelated subqueries, a percentile of a
    /// `DECIMAL(38,0)` is a decimal, and `ANY` of an empty list is always false.
    Second,
    /// A pattern matches a backslash, a `range` of dates has its last step, text is not rounded for a comparison,
    /// functions that read text as a time keep all of it, and a frame's end does not overflow.
    Third,
    /// An empty window has its total after `DISTINCT ON` or `unnest`, and in grouping sets.
    Fourth,
}

impl SqlEdition {
    /// The edition of new queries.
    pub const LATEST: SqlEdition = SqlEdition::Fourth;
}

/// A branch of a `UNION ALL` that is read by map tasks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScannedBranch {
    /// Its table's name.
    pub table: String,
    /// Whether the query also reads that table whole somewhere else.
    pub also_whole: bool,
}
