//! Sideways information passing: a scan drops the rows whose key a later broadcast join lacks, before it unpacks their
//! other columns. It does not even read a block whose bounds hold none of the join's keys.
//!
//! Invariant: only rows that the join would drop are dropped, and the others keep their order.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable};
use firstlight_model::BlockId;
use firstlight_storage::tables::{ScanColumn, Selection, Table};

use super::ScanPath;
use super::cardinality::TableColumn;
use super::integer_keys::{KeySet, integers};
use crate::error::Result;
use crate::semantics::is_widening;

/// A filter that is expected to pass more of the rows is not worth its test.
const PASSING_SHARE_MAX: f64 = 0.7;

/// Once under one row in this many is left, only those rows are tested.
const SPARSE_ONE_IN: usize = 6;

/// The values that one column must have for its row to survive a join.
#[derive(Clone)]
pub(crate) struct KeyFilter {
    pub(super) column: usize,
    pub(super) keys: Arc<KeySet>,
}

impl KeyFilter {
    /// Those of the `filters` on the columns of a scan that are worth testing, the most selective first.
    pub(super) fn selective(filters: Vec<KeyFilter>, path: &ScanPath) -> Vec<KeyFilter> {
        let share = |filter: &KeyFilter| {
            let bounds = TableColumn(path.table.clone(), path.columns[filter.column]).bounds();
            let (least, greatest) = bounds.unwrap_or((f64::NEG_INFINITY, f64::INFINITY));
            let values = (greatest - least + 1.0).min(path.table_rows() as f64);
            filter.keys.count_in(least as i64..=greatest as i64) as f64 / values
        };
        let mut rated = Vec::from_iter(filters.into_iter().map(|filter| (share(&filter), filter)));
        rated.sort_by(|one, other| one.0.total_cmp(&other.0));
        rated.into_iter().filter_map(|(share, filter)| (share <= PASSING_SHARE_MAX).then_some(filter)).collect()
    }

    /// Whether the bounds of the zone of `block` show that none of its rows passes. `column` is the table's number for the key.
    pub(super) fn rules_out(&self, table: &Table, column: usize, block: BlockId) -> bool {
        let (statistics, zone) = (table.zone_statistics(column), table.zones().of(block));
        let bound = |bounds: &ArrayRef| {
            let is_known = bounds.data_type() == table.schema().field(column).data_type() && bounds.is_valid(zone);
            is_known.then(|| integers(&bounds.slice(zone, 1)).ok()?.iter().next()?).flatten()
        };
        let bounds = bound(&statistics.min).zip(bound(&statistics.max));
        bounds.is_some_and(|(least, greatest)| least <= greatest && self.keys.count_in(least..=greatest) == 0)
    }

    /// Marks the rows that pass. It need not mark those that are not among the ones that have `passed` so far.
    pub(super) fn test(&self, column: &ScanColumn, passed: Option<&BooleanBuffer>) -> Result<BooleanBuffer> {
        let Some(passed) = passed.filter(|passed| passed.count_set_bits() * SPARSE_ONE_IN < passed.len()) else {
            return self.keys.contains(&column.unpack()?);
        };
        let selection = Selection::new(passed);
        let found = self.keys.contains(&match column {
            ScanColumn::Decoded(column) => selection.filter(column)?,
            ScanColumn::Packed(column) => column.unpack(Some(&selection))?,
        })?;
        let mut marked = BooleanBufferBuilder::new(passed.len());
        marked.advance(passed.len());
        let rows = Vec::from_iter(passed.set_indices_u32());
        found.set_indices().for_each(|place| marked.set_bit(rows[place] as usize, true));
        Ok(marked.finish())
    }
}

/// The column of `schema` whose values `expr` has, perhaps as wider integers.
pub(super) fn column_behind(expr: &Expr, schema: &DFSchema) -> Option<usize> {
    match expr {
        Expr::Column(column) => schema.maybe_index_of_column(column),
        Expr::Alias(alias) => column_behind(&alias.expr, schema),
        Expr::Cast(cast) => {
            let (from, to) = (cast.expr.get_type(schema).ok()?, cast.field.data_type());
            column_behind(&cast.expr, schema).filter(|_| from.is_integer() && to.is_integer() && is_widening(&from, to))
        }
        _ => None,
    }
}
