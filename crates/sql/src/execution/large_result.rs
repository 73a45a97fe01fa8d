//! Handles an exact answer that is too large to hold in memory, by an external merge sort.
//!
//! Each partition sorts its rows and writes them to the [`ResultSpill`], and the coordinator merges them from there.
//!
//! Invariant: the rows are those that the [`TopK`] would have given, in the same order.

use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::output::PartWriter;
use firstlight_compute::{ProgramAnswer, ResultSpill, runs};
use firstlight_model::api::Column;

use super::output::{Destination, for_a_client, named};
use super::parallel_merge::{Frame, SortedFrames, merge_in_parallel};
use super::partial_result::CandidateRows;
use super::top_k::TopK;
use crate::error::Result;
use crate::operators::sorter::{Keys, SortedBatches, Sorter};
use crate::operators::{Operator, RowLimit, Sink, local, page_of};

/// The most bytes that all partitions together send inline in their partial results. As JSON this grows severalfold.
const INLINE_BYTES: usize = 2 << 20;

/// Under a `LIMIT` more rows are buffered before spilling, since each row that the top-k discards need not be sorted.
const TOP_K_BUFFER_BYTES: usize = 8 << 20;

/// The target size of one batch in the result spill.
const FRAME_BYTES: usize = 128 << 10;

/// Produces an exact answer, spilling it if it turns out to be large.
pub(crate) struct LargeResult {
    top_k: Arc<TopK>,
    operators: Vec<Operator>,
    inline_bytes: usize,
    result_spill: ResultSpill,
}

impl LargeResult {
    /// Prepares for rows of `schema` that will go through `operators` on the coordinator. Returns `None` if one of
    /// those needs all the rows at once, so that they cannot be streamed.
    pub(crate) fn before(
        operators: &[Operator],
        schema: &DFSchema,
        partitions: u32,
        result_spill: &ResultSpill,
    ) -> Result<Option<LargeResult>> {
        let (top_k, inline_bytes) = (TopK::before(operators, schema)?, INLINE_BYTES / partitions as usize);
        let (operators, result_spill) = (operators.to_vec(), result_spill.clone());
        Ok(top_k.keeps_order().then(|| LargeResult { top_k: Arc::new(top_k), operators, inline_bytes, result_spill }))
    }

    /// Collects one partition's rows from `produce`: inline if they are few, and otherwise as a sorted spill.
    pub(crate) fn collect_candidates(&self, produce: impl FnOnce(Sink<'_>) -> Result<()>) -> Result<CandidateRows> {
        let held_bytes = if self.top_k.is_limited() { TOP_K_BUFFER_BYTES } else { self.inline_bytes };
        // Every thread of a node may be sorting a partition, and one run needs no merge.
        let buffer_bytes = ResultSpill::round_bytes() / 2;
        let mut sorter = Sorter::new(self.keys(), &self.result_spill.run_store).with_buffer(buffer_bytes);
        let mut best = self.top_k.start(true);
        let (mut offered, mut has_spilled) = (0, false);
        produce(&mut |rows| {
            offered += rows.count;
            best.offer(rows, Ok)?;
            if best.held_bytes > held_bytes {
                has_spilled = true;
                let full = std::mem::replace(&mut best, self.top_k.start(true));
                full.into_rows()?.into_iter().try_for_each(|rows| sorter.push(rows))?;
            }
            Ok(())
        })?;
        let rest = best.into_rows()?;
        if !has_spilled && rest.as_ref().is_none_or(|rows| rows.bytes() <= self.inline_bytes) {
            return CandidateRows::new(offered, rest);
        }
        rest.into_iter().try_for_each(|rows| sorter.push(rows))?;
        sorter.finish(&|| Ok(()))?;
        let key = self.result_spill.write(|put| {
            in_frames(first(sorter.read(), self.top_k.length(true)), &mut |rows| {
                // The rows are stored as pages to reuse their encoding. The hashes are unused.
                Ok(put(runs::encode(&page_of(vec![0; rows.count], rows)?)?)?)
            })
        })?;
        Ok(CandidateRows::spilled(offered, key))
    }

    /// Merges the partitions' rows into the answer. Returns `None` if none spilled, so the caller can merge in memory.
    pub(crate) fn finish(
        &self,
        candidate_sets: Vec<&CandidateRows>,
        columns: &[Column],
        destination: &Destination,
    ) -> Result<Option<ProgramAnswer>> {
        if candidate_sets.iter().all(|candidates| candidates.spilled.is_none()) {
            return Ok(None);
        }
        let sources = candidate_sets.into_iter().map(|candidates| self.open(candidates)).collect::<Result<Vec<_>>>()?;
        let merged = merge_in_parallel(self.keys(), sources, ResultSpill::round_bytes());
        let rows = self.operators.iter().try_fold(merged, pass)?;
        let mut count = 0;
        // With no output location, the merged rows go back to the result spill, and clients read them from there.
        let Some((output, format)) = destination else {
            let key = self.result_spill.write_answer(|put| {
                in_frames(rows, &mut |rows| {
                    count += rows.count as u64;
                    Ok(put(for_a_client(columns, &rows)?)?)
                })
            })?;
            return Ok(Some(ProgramAnswer::spilled(count, key)));
        };
        let mut writer = None;
        for rows in rows {
            let batch = named(columns, &rows?)?;
            count += batch.num_rows() as u64;
            let writer = match &mut writer {
                Some(writer) => writer,
                None => writer.insert(PartWriter::new(output, *format, batch.schema())?),
            };
            writer.write(&batch)?;
        }
        Ok(Some(ProgramAnswer::written(count, Vec::from_iter(writer.map(PartWriter::finish).transpose()?))))
    }

    fn keys(&self) -> Keys {
        let top_k = self.top_k.clone();
        Arc::new(move |rows| top_k.order.keys(rows))
    }

    /// Opens one partition's rows as a sorted input of the merge.
    fn open(&self, candidates: &CandidateRows) -> Result<SortedFrames> {
        Ok(match &candidates.spilled {
            Some(key) => Box::new(self.result_spill.read(key)?.map(|frame| Ok(Frame::Encoded(frame?)))),
            None => {
                // Inline rows are not sorted yet.
                let rows = candidates.rows()?.filter(|rows| rows.count > 0);
                Box::new(rows.map(|rows| self.top_k.rank(&rows, true).map(Frame::Decoded)).into_iter())
            }
        })
    }
}

/// Applies `operator` to a stream that is already sorted, so a sort only applies its limit.
fn pass(batches: SortedBatches, operator: &Operator) -> Result<SortedBatches> {
    let plan = operator.plan.clone();
    if !matches!(plan, LogicalPlan::Sort(_) | LogicalPlan::Limit(_)) {
        return Ok(Box::new(batches.map(move |rows| local::apply(&plan, vec![rows?]))));
    }
    let slice = RowLimit::of(&plan)?;
    let mut skip = slice.skip;
    Ok(Box::new(first(batches, slice.end()).map(move |rows| {
        let rows = rows?;
        let skipped = skip.min(rows.count);
        skip -= skipped;
        Ok(rows.slice(skipped, usize::MAX))
    })))
}

/// Truncates a stream to `count` rows, reading no further than it must.
fn first(mut batches: SortedBatches, mut count: usize) -> SortedBatches {
    Box::new(std::iter::from_fn(move || {
        let rows = (count > 0).then(|| batches.next())??.map(|rows| rows.slice(0, count));
        count -= rows.as_ref().map_or(0, |rows| rows.count);
        Some(rows)
    }))
}

fn in_frames(mut batches: SortedBatches, sink: Sink<'_>) -> Result<()> {
    batches.try_for_each(|rows| rows?.pieces(FRAME_BYTES).try_for_each(&mut *sink))
}
