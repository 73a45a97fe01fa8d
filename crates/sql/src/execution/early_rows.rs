//! Bounds the rows that all the partitions together send for an early answer.
//!
//! Each partition has a top k, but the answer shows only k rows in all. So one whose rows outgrow its share of the
//! coordinator's memory sends only its first. Hashing spreads rows evenly, so those nearly always make up the whole top k.
//!
//! Invariant: the rows that are shown are the first of the whole answer, with none missing between them.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use firstlight_compute::budget;
use firstlight_model::Plan;

use super::partial_result::CandidateRows;
use super::top_k::TopK;
use crate::error::Result;
use crate::operators::RowBatch;

/// The rows may take one of this many parts of a node's memory. Merging them takes several times as much.
const NODE_PARTS: u64 = 16;

/// One partition's share of the rows of an early answer.
pub(super) struct EarlyRows {
    /// It is one of this many parts of a node's memory. `None` if the answer needs each partition's whole top k.
    node_parts: Option<u64>,
}

impl EarlyRows {
    pub(super) fn new(top_k: &TopK, plan: &Plan) -> EarlyRows {
        // A receipt must have the rows that its verifier computes.
        let may_trim = top_k.shows_first_rows() && !plan.options.receipt;
        EarlyRows { node_parts: may_trim.then_some(NODE_PARTS * u64::from(plan.reducers)) }
    }

    /// What a partition sends of its top k `rows`.
    pub(super) fn candidates(&self, top_k: &TopK, offered: usize, rows: Option<RowBatch>) -> Result<CandidateRows> {
        let share_bytes = budget::node_limit_bytes().zip(self.node_parts).map_or(u64::MAX, |(all, parts)| all / parts);
        let fits = |rows: &RowBatch| {
            (rows.copied_bytes() + rows.count * rows.carried.len() * size_of::<f64>()) as u64 <= share_bytes
        };
        match rows {
            Some(rows) if rows.count > 1 && !fits(&rows) => {
                let rows = top_k.order.first(&rows, rows.count)?;
                let count = Vec::from_iter(1..rows.count).partition_point(|&count| fits(&rows.slice(0, count)));
                CandidateRows::trimmed(offered, rows.slice(0, count.max(1)).unshared()?)
            }
            rows => CandidateRows::new(offered, rows),
        }
    }
}

/// All the partitions' rows, less any that might come after a row that was not sent.
pub(super) fn gather<'a>(
    top_k: &TopK,
    candidate_sets: impl Iterator<Item = &'a CandidateRows>,
) -> Result<Option<RowBatch>> {
    let (mut batches, mut ends) = (Vec::new(), Vec::new());
    for candidates in candidate_sets {
        let Some(rows) = candidates.rows()? else { continue };
        ends.extend(candidates.is_trimmed.then(|| marked(&rows.slice(rows.count - 1, 1), true)));
        batches.push(rows);
    }
    let Some(rows) = RowBatch::concat(&batches)? else { return Ok(None) };
    let Some(ends) = RowBatch::concat(&std::mem::take(&mut ends))? else { return Ok(Some(rows)) };
    drop(batches);
    let rows = top_k.rank(&rows, false)?;
    // The sort is stable, so a row goes before an end that equals it.
    let Some(both) = RowBatch::concat(&[marked(&rows, false), ends])? else { return Ok(None) };
    let both = top_k.order.first(&both, both.count)?;
    let certain = both.carried[0].as_boolean().values().iter().take_while(|is_end| !is_end).count();
    Ok(Some(rows.slice(0, certain)))
}

fn marked(rows: &RowBatch, is_end: bool) -> RowBatch {
    RowBatch { carried: vec![Arc::new(BooleanArray::from(vec![is_end; rows.count]))], ..rows.clone() }
}
