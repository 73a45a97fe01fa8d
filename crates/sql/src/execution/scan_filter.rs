//! The filter that stands right on a scan, and what a block's statistics make unnecessary of it.
//!
//! Most queries ask for a span of time, and most of the blocks that they need lie wholly inside it. For those, the
//! condition is not evaluated, and a column that only it reads is not even decoded.
//!
//! Invariant: a condition is passed over only in a block whose statistics prove that every row meets it.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray, RecordBatch};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_model::{BlockId, Scan};

use crate::error::Result;
use crate::operators::{Expression, Operator, RowBatch, ScanPath};

pub(crate) struct ScanFilter {
    pub full: BlockFilter,
    /// What is left of it in the blocks that are marked.
    reduced: Option<(BlockFilter, Vec<bool>)>,
}

/// What to read of a block, and which of its rows to keep.
pub(crate) struct BlockFilter {
    /// The table's columns that must be decoded.
    pub columns: Vec<usize>,
    /// For each of the scan's columns, whether it is one of those.
    decoded: Vec<bool>,
    condition: Option<Expression>,
    /// The same for the columns that are read after the condition.
    live: Vec<bool>,
}

impl ScanFilter {
    /// The row-wise operators of `route` that come after its scan filter.
    pub(crate) fn operators_after(path: &ScanPath) -> &[Operator] {
        &path.row_wise()[usize::from(!conditions_of(path).is_empty())..]
    }

    /// `live` marks the scan's columns that those operators read.
    pub(crate) fn new(path: &ScanPath, scan: &Scan, live: &[bool]) -> Result<ScanFilter> {
        let conditions = conditions_of(path);
        let (mut unproven, mut is_implied) = (Vec::new(), vec![true; path.table.block_count() as usize]);
        for &condition in &conditions {
            let mostly = |met: &Vec<bool>| {
                2 * scan.needed().flatten().filter(|&block| met[block as usize]).count() > scan.len() as usize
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

    /// The rows that pass, of a batch of [`Mesh::columns`].
    pub(crate) fn apply(&self, batch: RecordBatch) -> Result<RowBatch> {
        let (_, columns, count) = batch.into_parts();
        let mut columns = columns.into_iter();
        let unread = || Arc::new(NullArray::new(count)) as ArrayRef;
        let placed =
            self.decoded.iter().map(|decoded| decoded.then(|| columns.next()).flatten().unwrap_or_else(unread));
        let rows = RowBatch::new(placed.collect(), count);
        let Some(condition) = &self.condition else { return Ok(rows) };
        let passed = condition.test(&rows)?;
        Ok(rows.keep(&self.live).filter(&passed)?)
    }
}

fn conditions_of(path: &ScanPath) -> Vec<&Expr> {
    match path.row_wise().first().map(|operator| &operator.plan) {
        Some(LogicalPlan::Filter(filter)) => split_conjunction(&filter.predicate),
        _ => Vec::new(),
    }
}
