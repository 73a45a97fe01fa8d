//! A partition's exact partial result, from [buckets](firstlight_compute::reduce_in_buckets) of it that were reduced apart.
//!
//! Invariant: buckets merge as partitions do, so the answer is the same for any number of them.

use arrow::array::RecordBatch;
use bytes::Bytes;
use firstlight_compute::{Page, Pages};

use super::answers::AnswerBuilder;
use super::partial_result::{CandidateRows, PartialResult};
use super::reducer::state_of;
use crate::error::Result;
use crate::operators::{Grouping, Sink};

impl AnswerBuilder {
    /// See [`Program::reduce_bucket`](firstlight_compute::Program::reduce_bucket). Its rows are never spilled.
    pub(super) fn reduce_bucket(&self, grouping: &Grouping, state: Pages<'_>, bytes_max: u64) -> Result<Bytes> {
        let state = Box::new(state.map(|page| grouping.aggregation.without_empty_groups(page?)));
        Ok(self.reducer.plain_within(grouping, state, true, bytes_max)?.to_bytes()?)
    }

    /// See [`Program::merge_buckets`](firstlight_compute::Program::merge_buckets).
    pub(super) fn merge_buckets(&self, buckets: &[Bytes]) -> Result<Bytes> {
        let buckets = buckets.iter().map(|bytes| PartialResult::from_bytes(bytes)).collect::<Result<Vec<_>, _>>()?;
        let feed = |sink: Sink<'_>| -> Result<()> {
            buckets.iter().filter_map(|bucket| bucket.plain.rows().transpose()).try_for_each(|rows| sink(rows?))
        };
        let mut plain = match (&self.reducer.regrouping, &self.large_result) {
            (Some(outer), _) => {
                let mut pages = Vec::new();
                feed(&mut |rows| {
                    let state = RecordBatch::try_new(outer.aggregation.schema().clone(), rows.columns)?;
                    outer.fold_page(&mut pages, Page::new(state))
                })?;
                let merged = [outer.aggregation.combine(&pages)?];
                self.reducer.check_regrouped(&merged, true)?;
                state_of(outer, &merged)?
            }
            (None, Some(large_result)) => large_result.collect_candidates(feed)?,
            (None, None) => {
                let mut best = self.reducer.top_k.start(true);
                feed(&mut |rows| best.offer(rows, Ok))?;
                self.reducer.check_size(best.held_bytes)?;
                CandidateRows::new(0, best.into_rows()?)?
            }
        };
        plain.offered = buckets.iter().map(|bucket| bucket.plain.offered).sum();
        let groups = buckets.iter().map(|bucket| bucket.groups).sum();
        Ok(PartialResult { groups, plain, ..PartialResult::default() }.to_bytes()?)
    }
}
