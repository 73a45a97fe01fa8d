//! Facts derived from a logical plan without reading a block, which the planners and the executors both use.
//!
//! - [`split`]: which table is sampled, and which operators run in map tasks, on reducers and on the coordinator.
//! - [`union_scan`]: which branches of a `UNION ALL` are sampled together.
//! - [`branches`]: expressions that differ between the branches of a union of aggregates.
//! - [`intervals`]: which columns of an estimate can have confidence intervals.
//! - [`derived`]: which of those that are computed from several groups can too.
//! - [`weighted_sums`]: how much a group that the sample lacks could add to those.
//! - [`proportions`]: which of those columns are proportions, whose errors are judged in points.
//! - [`sample_key`]: what more can be estimated if the table is sampled by a column.
//! - [`within_keys`]: which self-joins and windows can be run key by key, on that sample.
//! - [`joined_aggregates`], [`merged_aggregate`] and [`shared_scan`]: how one scan feeds several aggregates of a table.
//! - [`outer_join`]: how the facts of an outer join from a dimension are aggregated first.
//! - [`estimable_form`]: which such rewrite lets a sample estimate a query.
//! - [`scaling`]: which values are only over the rows read so far, and which mix those with totals of the whole input.
//! - [`membership`]: how `HAVING` and `LIMIT` choose groups by their estimates.
//! - [`row_choice`]: whether anything bounds which rows an early answer has, and their order.
//! - [`block_statistics`]: what the table's index tells the estimator about the blocks that are still unread.
//! - [`argument_bounds`], [`interval_arithmetic`] and [`joined_tables`]: the most that one unread row can add. Only the
//!   last reads anything: the small side of a join.
//! - [`size_limits`]: which tables are small enough for one node to read.

mod argument_bounds;
pub(crate) mod block_statistics;
pub(crate) mod branches;
pub(crate) mod derived;
pub(crate) mod estimable_form;
mod interval_arithmetic;
pub(crate) mod intervals;
pub(crate) mod joined_aggregates;
pub(crate) mod joined_tables;
pub(crate) mod membership;
mod merged_aggregate;
mod outer_join;
mod proportions;
mod row_choice;
pub(crate) mod sample_key;
pub(crate) mod scaling;
pub(crate) mod shared_scan;
pub(crate) mod size_limits;
pub(crate) mod split;
pub(crate) mod union_scan;
pub(crate) mod weighted_sums;
pub(crate) mod within_keys;
