//! The planner of batch queries: turns one into the stored [`Plan`](firstlight_model::Plan), once, at submission.
//!
//! | In this order | Role |
//! | --- | --- |
//! | [`constants`] | reads the few values by which more blocks can be skipped |
//! | [`forms`] | picks the form of the query that can be estimated, in which [`joins`] are rearranged by their cost |
//! | [`layout`] | cuts that into maps, any stages, and a final step. Every node does this again. |
//! | [`stored`], [`sizing`] | choose the blocks, and the numbers of maps and reducers |
//!
//! The last measures a [`sample`] of the data with the query's own mapper, and so builds on [`execution`](crate::execution).

pub(crate) mod constants;
pub(crate) mod depth;
pub(crate) mod derivation;
pub(crate) mod forecast;
pub(crate) mod forms;
mod joins;
mod kept_sample;
mod layout;
mod lookup;
mod neediest;
pub(crate) mod sample;
pub(crate) mod sizing;
mod small_keys;
mod stored;
mod union_sample;
pub(crate) mod within_keys;
