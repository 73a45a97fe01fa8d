//! Lays a logical plan out as a [`PhysicalPlan`](crate::physical::PhysicalPlan), by cutting it at each shuffle. See
//! `journal/19-sql-stages.md` for the design.
//!
//! [`choice`] makes the decisions that need a look at the data. [`query`] picks the sampled table and the final step, and
//! [`planner`] walks the plan bottom-up, with [`joins`], [`small_sides`], [`top_ranks`], [`aggregates`], [`value_lists`]
//! and [`grouping_sets`] for the harder nodes. [`side_estimates`] gives estimates to some plans whose stages go on past their aggregate. Before
//! all that, [`united_aggregates`] may rewrite a union of aggregates, or [`united_totals`] a row of totals, as a
//! [`shared_aggregate`].
//!
//! Invariant: given the stored plan, the layout is deterministic, so every node derives the same stages. In those, no node
//! holds more of a large input than one range of its hashes.

mod aggregates;
pub(super) mod choice;
mod grouping_sets;
mod joins;
mod planner;
mod pushdown;
pub(super) mod query;
mod shared_aggregate;
mod side_estimates;
mod small_sides;
mod top_ranks;
pub(super) mod united_aggregates;
mod united_totals;
mod value_lists;
pub(super) mod window_totals;
