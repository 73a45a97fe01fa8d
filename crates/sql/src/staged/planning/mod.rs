//! The multi-stage planner: cuts a logical plan into a [`PhysicalPlan`](super::physical_plan::PhysicalPlan).
//!
//! [`choice`] decides whether a query needs stages. [`query`] picks the sampled table and the final step, and
//! [`planner`] walks the plan bottom-up, with [`joins`], [`small_sides`], [`top_ranks`], [`aggregates`] and [`value_lists`]
//! for the harder nodes.
//! [`sampled_percentiles`] gives estimates to the plans that sort their percentiles. Before all that,
//! [`united_aggregates`] may rewrite a union of aggregates, or [`united_totals`] a row of totals, as a
//! [`shared_aggregate`].
//!
//! Invariant: given the stored plan, planning is deterministic, so every node derives the same stages.

mod aggregates;
pub(crate) mod choice;
mod joins;
mod planner;
mod pushdown;
pub(crate) mod query;
mod sampled_percentiles;
mod shared_aggregate;
mod small_sides;
mod top_ranks;
pub(crate) mod united_aggregates;
mod united_totals;
mod value_lists;

pub(super) use self::planner::has_subquery;
