//! Runs a physical plan. [`program`] ties the three phases together, and is the place to start reading. [`answers`] drives
//! the last two, for continuous queries too. Any [`stages`] run between the first and the second.
//!
//! ```text
//! map      block -> scan_reader -> mapper -> page
//! reduce   partition state -> reducer, top_k -> partial_result
//! finish   partial results -> finisher (large_result, if they were spilled) -> output -> caveats
//! ```
//!
//! Invariant: the exact answer, including the order of its rows, does not depend on the number of maps or reducers.

pub(crate) mod answers;
pub(crate) mod caveats;
mod census;
mod count_ranking;
mod early_answer;
mod early_rows;
mod estimator_setup;
pub(crate) mod finisher;
mod fragment;
mod known_count;
pub(crate) mod large_result;
pub(crate) mod mapper;
mod missing_groups;
mod outer_aggregate;
mod outgrown_keys;
pub(crate) mod output;
mod parallel_merge;
pub(crate) mod partial_result;
pub(crate) mod program;
mod reducer;
mod refresh;
pub(crate) mod replication;
pub(crate) mod sample_reader;
pub(crate) mod sampled_scan;
pub(crate) mod scan_reader;
mod settled;
mod stages;
pub(crate) mod thinning;
pub(crate) mod top_k;
mod undecided;
pub(crate) mod union_sample;
pub(crate) mod units;
mod whole_keys;
pub(crate) mod within_keys;
