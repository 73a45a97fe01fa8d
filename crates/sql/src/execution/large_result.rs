//! An exact answer that is too large to hold. Each partition sorts its rows onto the [`ResultSpill`], and the coordinator
//! merges them from there.
//!
//! Invariant: the rows are those that the [`TopK`] would have given, in the same order.

use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::output::PartWriter;
use firstlight_compute::{ProgramAnswer, ResultSpill, runs};
use firstlight_model::api::Column;

use super::output::{Destination, encoded, named};
use super::partial_result::CandidateRows;
use super::top_k::TopK;
use crate::error::Result;
use crate::operators::sorter::{Batches, Keys, Sorter, merge};
use crate::operators::{Operator, RowLimit, Sink, local, page_of, rows_of};

/// What all the partitions together may put in their yields. As JSON for a client it grows several times.
const INLINE_BYTES: usize = 2 << 20;

/// Rows that compete under a `LIMIT` are held for longer, since they spare the sorting of all that lose to them.
const TOP_K_BUFFER_BYTES: usize = 8 << 20;

const FRAME_BYTES: usize = 128 << 10;

pub(crate) struct LargeResult {
    top_k: Arc<TopK>,
    operators: Vec<Operator>,
    inline_bytes: usize,
    result_spill: ResultSpill,
}

impl LargeResult {
    /// For rows of `schema` that are to go through `operators`, unless one of those needs them all at once.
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

    /// One partition's rows, which `produce` gives.
    pub(crate) fn list(&self, produce: impl FnOnce(Sink<'_>) -> Result<()>) -> Result<CandidateRows> {
        let held_bytes = if self.top_k.is_limited() { TOP_K_BUFFER_BYTES } else { self.inline_bytes };
        let (mut best, mut sorter) = (self.top_k.start(true), Sorter::new(self.keys(), &self.result_spill.space));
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
                Ok(put(runs::encode(&page_of(vec![0; rows.count], rows)?)?)?)
            })
        })?;
        Ok(CandidateRows::spilled(offered, key))
    }

    /// The answer, if any partition has spilled its rows.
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
        let rows = self.operators.iter().try_fold(merge(self.keys(), sources.into_iter()), pass)?;
        let mut count = 0;
        let Some((output, format)) = destination else {
            let key = self.result_spill.write(|put| {
                in_frames(rows, &mut |rows| {
                    count += rows.count as u64;
                    Ok(put(encoded(columns, &rows)?.bytes().clone())?)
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

    fn open(&self, candidates: &CandidateRows) -> Result<Batches> {
        Ok(match &candidates.spilled {
            Some(key) => Box::new(self.result_spill.read(key)?.map(|frame| Ok(rows_of(&runs::decode(frame?)?)))),
            None => {
                let rows = candidates.rows()?.filter(|rows| rows.count > 0);
                Box::new(rows.map(|rows| self.top_k.rank(&rows, true)).into_iter())
            }
        })
    }
}

/// What `operator` makes of rows that are already in order.
fn pass(batches: Batches, operator: &Operator) -> Result<Batches> {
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

fn first(mut batches: Batches, mut count: usize) -> Batches {
    Box::new(std::iter::from_fn(move || {
        let rows = (count > 0).then(|| batches.next())??.map(|rows| rows.slice(0, count));
        count -= rows.as_ref().map_or(0, |rows| rows.count);
        Some(rows)
    }))
}

fn in_frames(mut batches: Batches, sink: Sink<'_>) -> Result<()> {
    batches.try_for_each(|rows| rows?.pieces(FRAME_BYTES).try_for_each(&mut *sink))
}
