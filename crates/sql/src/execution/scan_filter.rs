//! The filter directly above a scan, with the conditions removed that a block's statistics already prove.
//!
//! Most queries ask for a time range, and most blocks that they read lie wholly inside it. For those the condition is
//! not evaluated, and a column that only the condition reads is not even decoded.
//!
//! Invariant: a condition is skipped only in a block whose statistics prove that every row meets it.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullArray, RecordBatch};
use arrow::compute::and;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_model::BlockId;

use crate::error::Result;
use crate::operators::{Expression, Operator, RowBatch, ScanPath};

pub(crate) struct ScanFilter {
    /// The filter with all its conditions, which is correct for any block.
    pub full: BlockFilter,
    /// The filter without the provable conditions, and for each block whether they are all proved there.
    reduced: Option<(BlockFilter, Vec<bool>)>,
}

/// Which columns to decode from a block, and which of its rows to keep.
pub(crate) struct BlockFilter {
    /// The table's columns that must be decoded.
    pub columns: Vec<usize>,
    /// For each of the scan's columns, whether it is decoded.
    decoded: Vec<bool>,
    condition: Option<Expression>,
    /// For each of the scan's columns, whether it is read after the condition. The others need not be filtered.
    live: Vec<bool>,
}

impl ScanFilter {
    /// The row-wise operators of `path` that come after its scan filter.
    pub(crate) fn operators_after(path: &ScanPath) -> &[Operator] {
        &path.row_wise()[usize::from(!conditions_of(path).is_empty())..]
    }

    /// Builds the filter for the blocks of `scan`. `live` marks the columns that later operators read.
    pub(crate) fn new(
        path: &ScanPath,
        needed: impl Iterator<Item = BlockId> + Clone,
        live: &[bool],
    ) -> Result<ScanFilter> {
        let conditions = conditions_of(path);
        let (mut unproven, mut is_implied) = (Vec::new(), vec![true; path.table.block_count() as usize]);
        for &condition in &conditions {
            // There is only one reduced filter, so a condition is left out of it only if most blocks prove that
            // condition.
            let mostly = |met: &Vec<bool>| {
                2 * needed.clone().filter(|&block| met[block as usize]).count() > needed.clone().count()
            };
            match path.always_matches(condition).filter(mostly) {
                Some(met) => is_implied.iter_mut().zip(met).for_each(|(is_implied, met)| *is_implied &= met),
                None => unproven.push(condition),
            }
        }
        let reduced =
            (unproven.len() < conditions.len()).then(|| BlockFilter::new(path, &unproven, live)).transpose()?;
        Ok(ScanFilter {
            full: BlockFilter::new(path, &conditions, live)?,
            reduced: reduced.map(|filter| (filter, is_implied)),
        })
    }

    pub(crate) fn for_block(&self, block: BlockId) -> &BlockFilter {
        match &self.reduced {
            Some((reduced, is_implied)) if is_implied[block as usize] => reduced,
            _ => &self.full,
        }
    }
}

impl BlockFilter {
    fn new(path: &ScanPath, conditions: &[&Expr], live: &[bool]) -> Result<BlockFilter> {
        let condition = conjunction(conditions.iter().copied().cloned());
        let condition = condition.map(|condition| Expression::compile(&condition, &path.schema)).transpose()?;
        let mut decoded = live.to_vec();
        condition.iter().for_each(|condition| condition.mark_inputs(&mut decoded));
        let columns = path.columns.iter().zip(&decoded).filter(|(_, decoded)| **decoded).map(|(&column, _)| column);
        Ok(BlockFilter { columns: columns.collect(), decoded, condition, live: live.to_vec() })
    }

    /// Filters a batch of [`BlockFilter::columns`]. The result has all the scan's columns, with NULLs for unread ones.
    ///
    /// With `wanted`, only the rows that it marks may pass.
    pub(crate) fn apply(&self, batch: RecordBatch, wanted: Option<BooleanArray>) -> Result<RowBatch> {
        self.apply_carrying(batch, Vec::new(), wanted)
    }

    /// Like [`BlockFilter::apply`], with hidden columns for the rows to carry.
    pub(crate) fn apply_carrying(
        &self,
        batch: RecordBatch,
        carried: Vec<ArrayRef>,
        wanted: Option<BooleanArray>,
    ) -> Result<RowBatch> {
        let (_, columns, count) = batch.into_parts();
        let mut columns = columns.into_iter();
        let unread = || Arc::new(NullArray::new(count)) as ArrayRef;
        let placed =
            self.decoded.iter().map(|decoded| decoded.then(|| columns.next()).flatten().unwrap_or_else(unread));
        let rows = RowBatch { columns: placed.collect(), carried, count };
        // The two masks are joined first, so that the columns are copied only once.
        let passed = match (self.condition.as_ref().map(|condition| condition.test(&rows)).transpose()?, wanted) {
            (Some(passed), Some(wanted)) => and(&passed, &wanted)?,
            (Some(only), None) | (None, Some(only)) => only,
            (None, None) => return Ok(rows),
        };
        Ok(rows.keep(&self.live).filter(&passed)?)
    }
}

fn conditions_of(path: &ScanPath) -> Vec<&Expr> {
    match path.row_wise().first().map(|operator| &operator.plan) {
        Some(LogicalPlan::Filter(filter)) => split_conjunction(&filter.predicate),
        _ => Vec::new(),
    }
}
