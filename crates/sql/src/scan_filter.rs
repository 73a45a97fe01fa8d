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

use super::error::Result;
use super::operators::{Expression, Operator, Rows};
use super::route::Route;

pub(super) struct ScanFilter {
    pub whole: Mesh,
    /// What is left of it in the blocks that are marked.
    rest: Option<(Mesh, Vec<bool>)>,
}

/// What to read of a block, and which of its rows to keep.
pub(super) struct Mesh {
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
    pub(super) fn operators_after(route: &Route) -> &[Operator] {
        &route.row_wise()[usize::from(!conditions_of(route).is_empty())..]
    }

    /// `live` marks the scan's columns that those operators read.
    pub(super) fn new(route: &Route, scan: &Scan, live: &[bool]) -> Result<ScanFilter> {
        let conditions = conditions_of(route);
        let (mut doubtful, mut foregone) = (Vec::new(), vec![true; route.table.block_count() as usize]);
        for &condition in &conditions {
            let mostly = |met: &Vec<bool>| {
                2 * scan.needed().flatten().filter(|&block| met[block as usize]).count() > scan.len() as usize
            };
            match route.surely_meets(condition).filter(mostly) {
                Some(met) => foregone.iter_mut().zip(met).for_each(|(foregone, met)| *foregone &= met),
                None => doubtful.push(condition),
            }
        }
        let rest = (doubtful.len() < conditions.len()).then(|| Mesh::new(route, &doubtful, live)).transpose()?;
        Ok(ScanFilter { whole: Mesh::new(route, &conditions, live)?, rest: rest.map(|mesh| (mesh, foregone)) })
    }

    pub(super) fn mesh_for(&self, block: BlockId) -> &Mesh {
        match &self.rest {
            Some((rest, foregone)) if foregone[block as usize] => rest,
            _ => &self.whole,
        }
    }
}

impl Mesh {
    fn new(route: &Route, conditions: &[&Expr], live: &[bool]) -> Result<Mesh> {
        let condition = conjunction(conditions.iter().copied().cloned());
        let condition = condition.map(|condition| Expression::compile(&condition, &route.schema)).transpose()?;
        let mut decoded = live.to_vec();
        condition.iter().for_each(|condition| condition.mark_inputs(&mut decoded));
        let columns = route.columns.iter().zip(&decoded).filter(|(_, decoded)| **decoded).map(|(&column, _)| column);
        Ok(Mesh { columns: columns.collect(), decoded, condition, live: live.to_vec() })
    }

    /// The rows that pass, of a batch of [`Mesh::columns`].
    pub(super) fn sift(&self, batch: RecordBatch) -> Result<Rows> {
        let (_, columns, count) = batch.into_parts();
        let mut columns = columns.into_iter();
        let unread = || Arc::new(NullArray::new(count)) as ArrayRef;
        let placed =
            self.decoded.iter().map(|decoded| decoded.then(|| columns.next()).flatten().unwrap_or_else(unread));
        let rows = Rows::new(placed.collect(), count);
        let Some(condition) = &self.condition else { return Ok(rows) };
        let passed = condition.test(&rows)?;
        Ok(rows.keep(&self.live).filter(&passed)?)
    }
}

fn conditions_of(route: &Route) -> Vec<&Expr> {
    match route.row_wise().first().map(|operator| &operator.plan) {
        Some(LogicalPlan::Filter(filter)) => split_conjunction(&filter.predicate),
        _ => Vec::new(),
    }
}
