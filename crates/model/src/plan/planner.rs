//! The SQL planner's choices. Every node plans a query again from its text, and these make all of them plan it alike.

use serde::{Deserialize, Serialize};

/// The choices that depend on more than a query's text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerFlags {
    /// Whether each group's distinct values are spread over the nodes.
    pub has_long_lists: bool,
    /// Whether stages send the branches of a `UNION ALL` of aggregates to the coordinator.
    pub gathers_unions: bool,
}

/// A branch of a `UNION ALL` that is read by map tasks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScannedBranch {
    /// Its table's name.
    pub table: String,
    /// Whether the query also reads that table whole somewhere else.
    pub also_whole: bool,
}
