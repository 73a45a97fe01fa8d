//! Prunes a scan's blocks by their min/max statistics.
//!
//! Invariant: a block is pruned only if its statistics prove that none of its rows can reach the answer.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use firstlight_model::{BlockId, BlockSet, Memo};

use super::{Expression, ScanPath};
use crate::semantics::unguarded;

/// A scan's conditions, compiled to be tested on statistics.
pub(crate) struct Pruner {
    path: ScanPath,
    predicates: Vec<PruningPredicate>,
    needed: Memo<BlockSet>,
}

impl Pruner {
    pub(crate) fn new(path: &ScanPath) -> Pruner {
        // A condition that cannot be evaluated on statistics prunes nothing.
        let compile = |condition: Expr| {
            let builder = PruningPredicateBuilder::new().with_file_schema(path.schema.inner().clone());
            builder.try_build(Expression::physical(&unguarded(condition).ok()?, &path.schema).ok()?).ok()
        };
        let predicates = path.conditions().into_iter().filter(keeps_order).filter_map(compile).collect();
        Pruner { path: path.clone(), predicates, needed: Memo::default() }
    }

    pub(crate) fn needed_blocks(&self) -> BlockSet {
        let verdicts = Vec::from_iter(self.predicates.iter().filter_map(|it| it.prune(&self.path).ok()));
        (0..self.path.table.block_count()).filter(|&block| verdicts.iter().all(|it| it[block as usize])).collect()
    }

    pub(crate) fn rules_out(&self, block: BlockId) -> bool {
        !self.needed.get_or_make(|| self.needed_blocks()).contains(block)
    }
}

/// Whether each cast in `condition` keeps the order of values, so that a block's bounds still bound them after it.
fn keeps_order(condition: &Expr) -> bool {
    let breaks_order = |part: &Expr| match part {
        Expr::Cast(cast) => Ok(cast.field.data_type() == &DataType::Boolean),
        _ => Ok(matches!(part, Expr::TryCast(_))),
    };
    matches!(condition.exists(breaks_order), Ok(false))
}

impl PruningStatistics for ScanPath {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        Some(self.statistics(column)?.min.clone())
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        Some(self.statistics(column)?.max.clone())
    }

    fn num_containers(&self) -> usize {
        self.table.block_count() as usize
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        Some(Arc::new(self.statistics(column)?.null_counts.clone()))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(self.table.row_counts().clone()))
    }

    fn contained(&self, _column: &Column, _values: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
