//! The path from one table scan up to the root of a plan.

use std::sync::Arc;

use datafusion::common::{Column, DFSchemaRef};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_model::{BlockId, BlockSet};
use firstlight_storage::tables::Table;

use super::lineage::{Lineage, Origin};
use super::{Operator, Pruner};
use crate::semantics::CatalogTable;

/// A guess at the row width of text files, whose row counts are unknown until they are read.
const BYTES_IN_A_TEXT_ROW: u64 = 100;

/// A table scan, and the operators between it and the root.
#[derive(Clone)]
pub(crate) struct ScanPath {
    pub name: String,
    pub table: Arc<Table>,
    /// The indexes of the table's columns that are read. `schema` has their names in the plan.
    pub columns: Vec<usize>,
    pub schema: DFSchemaRef,
    /// The operators above the scan, lowest first.
    pub operators: Vec<Operator>,
}

impl ScanPath {
    /// The path from `plan` through `operators`, if `plan` scans a catalog table.
    pub(crate) fn from_scan(plan: &LogicalPlan, operators: Vec<Operator>) -> Option<ScanPath> {
        let (LogicalPlan::TableScan(scan), Some(source)) = (plan, CatalogTable::of(plan)) else { return None };
        let columns = scan.projection.clone().unwrap_or_else(|| (0..source.table.schema().fields().len()).collect());
        let schema = scan.projected_schema.clone();
        Some(ScanPath { name: source.name.clone(), table: source.table.clone(), columns, schema, operators })
    }

    /// The path of each scan in `plan`, from left to right. Scans inside scalar subqueries are left out.
    pub(crate) fn all_in(plan: &LogicalPlan) -> Vec<ScanPath> {
        let mut paths = Vec::from_iter(ScanPath::from_scan(plan, Vec::new()));
        for (side, input) in plan.inputs().into_iter().enumerate() {
            for mut path in ScanPath::all_in(input) {
                path.operators.push(Operator { plan: plan.clone(), side });
                paths.push(path);
            }
        }
        paths
    }

    /// The input that leads to the scan at each operator, from the root down. A table may be scanned twice, so it is
    /// this that identifies a scan.
    pub(crate) fn way(&self) -> Vec<usize> {
        self.operators.iter().rev().map(|operator| operator.side).collect()
    }

    /// The leading operators that treat each row independently, and so can run block by block.
    pub(crate) fn row_wise(&self) -> &[Operator] {
        &self.operators[..self.operators.iter().take_while(|operator| operator.is_row_wise()).count()]
    }

    /// The conjuncts of the row-wise filters that can be restated over the table's own columns.
    pub(crate) fn conditions(&self) -> Vec<Expr> {
        let (mut lineage, mut conditions) = (Lineage::new(&self.schema), Vec::new());
        for operator in self.row_wise() {
            if let LogicalPlan::Filter(filter) = &operator.plan {
                for conjunct in split_conjunction(&filter.predicate) {
                    if let Origin::Formula(condition) = lineage.origin(conjunct) {
                        conditions.push(condition);
                    }
                }
            }
            lineage.pass(operator);
        }
        conditions
    }

    /// How an expression over the root's columns derives from the scan's.
    pub(crate) fn origin_at_root(&self, expr: &Expr) -> Origin {
        let mut lineage = Lineage::new(&self.schema);
        self.operators.iter().for_each(|operator| lineage.pass(operator));
        lineage.origin(expr)
    }

    /// The blocks that survive pruning by [`ScanPath::conditions`]. Of a very large table, some others may be left too.
    pub(crate) fn needed_blocks(&self) -> BlockSet {
        Pruner::new(self).needed_blocks()
    }

    /// The same with no others, for a reader that does not prune again. It may test every block.
    pub(crate) fn blocks_to_read(&self) -> Vec<BlockId> {
        let pruner = Pruner::new(self);
        let is_exact = self.table.zones().is_per_block();
        pruner.needed_blocks().iter().filter(|&block| is_exact || !pruner.rules_out(block)).collect()
    }

    /// The number of rows in `blocks`: exact for Parquet, and estimated from bytes for text.
    pub(crate) fn rows_in(&self, blocks: &BlockSet) -> u64 {
        self.rows_weighing(self.table.weight_of(blocks))
    }

    /// The same for one block.
    pub(crate) fn rows_in_block(&self, block: BlockId) -> u64 {
        self.rows_weighing(self.table.weight(block))
    }

    /// A `weight` of the table of `other`, as if that had this table's format.
    pub(crate) fn in_own_unit(&self, other: &ScanPath, weight: u64) -> u64 {
        match (self.is_weighed_in_rows(), other.is_weighed_in_rows()) {
            (true, _) => other.rows_weighing(weight),
            (false, true) => weight * BYTES_IN_A_TEXT_ROW,
            (false, false) => weight,
        }
    }

    pub(crate) fn table_rows(&self) -> u64 {
        self.rows_weighing(self.table.total_weight())
    }

    fn rows_weighing(&self, weight: u64) -> u64 {
        weight / if self.is_weighed_in_rows() { 1 } else { BYTES_IN_A_TEXT_ROW }
    }

    pub(crate) fn is_weighed_in_rows(&self) -> bool {
        self.table.format() == firstlight_storage::tables::Format::Parquet
    }

    /// The position in the table of one of the scan's columns.
    pub(crate) fn table_column(&self, column: &Column) -> Option<usize> {
        Some(self.columns[self.schema.index_of_column_by_name(None, &column.name)?])
    }
}
