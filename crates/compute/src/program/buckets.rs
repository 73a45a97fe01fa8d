//! Makes a partition's exact partial result on all of a node's free threads.
//!
//! A *bucket* is a range of the partition's hashes. Any thread merges and reduces any bucket, and the program then merges
//! their results. So a job with fewer partitions than the cluster has threads still uses all of those for its last pass.
//!
//! Invariant: the answer, or the error, is the one that reducing the whole state on one thread would give.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::Failure;

use super::{Coverage, Program};
use crate::budget;
use crate::error::Result;
use crate::page::HashRange;
use crate::runs::{RunStore, Snapshot};

/// With several buckets for each thread, one that starts late or is slow holds up little.
const BUCKETS_PER_THREAD: usize = 4;

/// All the buckets' results together may take as much as this many pages.
const RESULT_PAGES_MAX: u64 = 256;

/// The partial result of `state` at the last cut. Up to so many `threads` share the work, if it is large.
pub fn reduce_in_buckets(
    program: Arc<dyn Program>,
    state: &Snapshot,
    coverage: &Coverage,
    run_store: &RunStore,
    threads: usize,
) -> Result<Bytes> {
    let buckets = state.buckets(BUCKETS_PER_THREAD * threads);
    if threads > 1 && buckets.len() > 1 {
        let bytes_max = RESULT_PAGES_MAX * run_store.page_bytes() / buckets.len() as u64;
        let (shared, state, at) = (program.clone(), state.clone(), coverage.clone());
        let reduce = move |bucket: HashRange| shared.reduce_bucket(state.read(bucket, &*shared), &at, bytes_max);
        match budget::in_parallel(buckets.into_iter(), reduce) {
            Ok(results) => {
                tracing::debug!(buckets = results.len(), "reduced a partition in buckets");
                return program.merge_buckets(&results, coverage);
            }
            // The whole pass can spill a large result. It will meet any other failure too.
            Err(Failure::Permanent(why)) => tracing::debug!(why, "reducing a partition on one thread"),
            Err(failure) => return Err(failure),
        }
    }
    program.reduce(state.read(HashRange::ALL, &*program), coverage)
}
