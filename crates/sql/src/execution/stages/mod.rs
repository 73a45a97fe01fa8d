//! Runs the stages of a [`PhysicalPlan`](crate::physical::PhysicalPlan). [`program`] is the place to start reading.
//!
//! Each [`stage`] pulls rows from its [`sources`], passes them through a [`chain`] of row-wise operators, and gives
//! them to a [`page_builder`]. The last stage's output becomes the answer in [`row_finalizer`] or [`estimating`].

mod broadcast;
mod chain;
mod context;
mod estimating;
mod hash_windows;
mod key_list;
mod mapper;
mod page_builder;
mod percentiles;
mod placement;
pub(super) mod program;
mod row_finalizer;
mod sources;
mod stage;
mod windows;
