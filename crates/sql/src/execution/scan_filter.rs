//! The filter directly above a scan, less the conditions that a block's statistics already prove.
//!
//! Most queries ask for a time range, and most blocks that they read lie wholly inside it. For those the condition is
//! not evaluated, and a column that only the condition reads is not even decoded.
//!
//! The remaining conditions run in two steps. Plain comparisons are cheap and cannot fail, so each is tested on every row
//! and their bitmaps are joined, with no copying in between. The others see only the rows that passed those.
//!
//! Invariant: a condition is skipped only in a block whose statistics prove that every row meets it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, NullArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator as Op};
use firstlight_model::BlockId;

use crate::error::Result;
use crate::operators::{BoundsProof, Expression, Operator, RowBatch, ScanPath};
use crate::semantics::unguarded;

pub(crate) struct ScanFilter {
    /// The filter with all its conditions, which is correct for any block.
    pub full: BlockFilter,
    /// For each of `full`'s comparisons, how to tell from a block's statistics that every row meets it.
    proofs: Vec<Option<BoundsProof>>,
    /// The table's column behind each of the scan's.
    table_columns: Vec<usize>,
}

/// Which columns to decode from a block, and which of its rows to keep.
#[derive(Clone)]
pub(crate) struct BlockFilter {
    /// The table's columns that must be decoded.
    pub columns: Vec<usize>,
    /// For each of the scan's columns, whether it is decoded.
    decoded: Vec<bool>,
    comparisons: Vec<Condition>,
    /// The conjunction of the conditions that are not plain comparisons.
    rest: Option<Expression>,
    /// For each of the scan's columns, whether `rest` or a later operator reads it.
    live_for_rest: Vec<bool>,
    /// For each of the scan's columns, whether a later operator reads it. The others need not be filtered.
    live: Vec<bool>,
}

#[derive(Clone)]
struct Condition {
    expression: Expression,
    /// Marks the scan's columns that it reads.
    inputs: Arc<[bool]>,
}

impl ScanFilter {
    /// The row-wise operators of `path` that come after its scan filter.
    pub(crate) fn operators_after(path: &ScanPath) -> &[Operator] {
        &path.row_wise()[usize::from(!conditions_of(path).is_empty())..]
    }

    /// Compiles the filter of `path`. `live` marks the columns that later operators read.
    pub(crate) fn new(path: &ScanPath, live: &[bool]) -> Result<ScanFilter> {
        let (comparisons, rest): (Vec<&Expr>, Vec<&Expr>) = conditions_of(path).into_iter().partition(is_comparison);
        let compile = |condition: &&Expr| {
            let (expression, mut inputs) = (Expression::compile(condition, &path.schema)?, vec![false; live.len()]);
            expression.mark_inputs(&mut inputs);
            Ok(Condition { expression, inputs: inputs.into() })
        };
        let rest = conjunction(rest.into_iter().cloned());
        let rest = rest.map(|condition| Expression::compile(&condition, &path.schema)).transpose()?;
        let mut live_for_rest = live.to_vec();
        rest.iter().for_each(|condition| condition.mark_inputs(&mut live_for_rest));
        let full = BlockFilter {
            columns: Vec::new(),
            decoded: Vec::new(),
            comparisons: comparisons.iter().map(compile).collect::<Result<_>>()?,
            rest,
            live_for_rest,
            live: live.to_vec(),
        };
        Ok(ScanFilter {
            full: full.with_columns_from(&path.columns),
            proofs: comparisons.iter().map(|condition| BoundsProof::of(path, condition)).collect(),
            table_columns: path.columns.clone(),
        })
    }

    pub(crate) fn for_block(&self, block: BlockId) -> BlockFilter {
        let mut is_proven = self.proofs.iter().map(|test| test.as_ref().is_some_and(|test| test.all_rows_pass(block)));
        let mut filter = self.full.clone();
        filter.comparisons.retain(|_| is_proven.next() == Some(false));
        filter.with_columns_from(&self.table_columns)
    }
}

impl BlockFilter {
    /// Works out which columns the conditions and the later operators need.
    fn with_columns_from(self, table_columns: &[usize]) -> BlockFilter {
        let is_read = |place: usize| self.live_for_rest[place] || self.comparisons.iter().any(|it| it.inputs[place]);
        let decoded = Vec::from_iter((0..table_columns.len()).map(is_read));
        let columns = table_columns.iter().zip(&decoded).filter(|(_, decoded)| **decoded).map(|(&column, _)| column);
        BlockFilter { columns: columns.collect(), decoded, ..self }
    }

    /// Filters a batch of [`BlockFilter::columns`]. The result has all the scan's columns, with NULLs for unread ones.
    ///
    /// With `wanted`, only the rows that it marks may pass.
    pub(crate) fn apply(&self, batch: RecordBatch, wanted: Option<BooleanArray>) -> Result<RowBatch> {
        self.apply_carrying(batch, Vec::new(), wanted)
    }

    /// Whether testing a row may raise an error.
    pub(crate) fn can_fail(&self) -> bool {
        self.rest.is_some()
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
        let mut rows = RowBatch { columns: placed.collect(), carried, count };

        let mut passed = wanted.map(|wanted| wanted.values().clone());
        for comparison in &self.comparisons {
            if passed.as_ref().is_none_or(BooleanBuffer::has_true) {
                passed = Some(both(passed, &comparison.expression.test(&rows)?));
            }
        }
        if let Some(rest) = &self.rest {
            // With no comparison before it, few rows would be saved, and the columns would be copied twice.
            if let Some(passed) = passed.take_if(|_| !self.comparisons.is_empty()) {
                rows = rows.keep(&self.live_for_rest).filter(&passed.into())?;
            }
            if rows.count > 0 {
                passed = Some(both(passed, &rest.test(&rows)?));
            }
        }
        match passed {
            Some(passed) => Ok(rows.keep(&self.live).filter(&passed.into())?),
            None => Ok(rows),
        }
    }
}

/// The rows that have `passed` so far, and for which `outcome` is true rather than false or NULL.
fn both(passed: Option<BooleanBuffer>, outcome: &BooleanArray) -> BooleanBuffer {
    let known = outcome.nulls().map(|nulls| nulls.inner());
    passed.iter().chain(known).fold(outcome.values().clone(), |all, mask| &all & mask)
}

/// Whether a condition only compares columns and constants, and so is cheap and cannot fail.
fn is_comparison(condition: &&Expr) -> bool {
    let is_other = |node: &Expr| {
        Ok(match node {
            Expr::Column(_) | Expr::Literal(..) | Expr::InList(_) => false,
            Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Not(_) => false,
            Expr::BinaryExpr(binary) => {
                !matches!(binary.op, Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq | Op::And | Op::Or)
            }
            _ => true,
        })
    };
    unguarded((*condition).clone()).is_ok_and(|bare| matches!(bare.exists(is_other), Ok(false)))
}

fn conditions_of(path: &ScanPath) -> Vec<&Expr> {
    match path.row_wise().first().map(|operator| &operator.plan) {
        Some(LogicalPlan::Filter(filter)) => split_conjunction(&filter.predicate),
        _ => Vec::new(),
    }
}
