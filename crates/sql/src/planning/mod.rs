//! The single-stage planner: turns a query into the stored [`Plan`](firstlight_model::Plan), once, at submission.
//!
//! [`sizing`] chooses the blocks and the numbers of maps and reducers. It measures a [`sample`] of the data by running
//! the query's own mapper, which is why this module builds on [`execution`](crate::execution). Before that,
//! [`constants`] reads the few values by which more blocks can be skipped, and [`joins`] rearranges the joins by their cost.

pub(crate) mod constants;
pub(crate) mod depth;
pub(crate) mod forecast;
pub(crate) mod joins;
mod kept_sample;
mod lookup;
mod neediest;
pub(crate) mod sample;
pub(crate) mod sizing;
mod union_sample;
pub(crate) mod within_keys;
