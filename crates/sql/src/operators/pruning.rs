//! Prunes a scan's blocks by their min/max statistics.
//!
//! A very large table is pruned zone by zone. The planner looks into only a few zones, and leaves the rest to mappers.
//!
//! Invariant: a block is pruned only if its statistics prove that none of its rows can reach the answer.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, Field};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use firstlight_model::{BlockId, BlockSet, Memo};
use firstlight_storage::tables::ColumnStatistics;

use super::{Expression, Monotone, ScanPath};
use crate::semantics::unguarded;

/// The most zones whose blocks the planner tests one by one. Each takes about a tenth of a millisecond.
const OPENED_ZONES_MAX: usize = 32;

/// A scan's conditions, compiled to be tested on statistics.
pub(crate) struct Pruner {
    path: ScanPath,
    predicates: Vec<PruningPredicate>,
    /// The functions of time that the predicates take for further columns, with their names there.
    functions: Vec<(String, Monotone)>,
    /// The needed blocks of each zone, or of the whole table if each block is a zone.
    needed: Memo<Vec<Memo<BlockSet>>>,
}

impl Pruner {
    pub(crate) fn new(path: &ScanPath) -> Pruner {
        let mut functions = Vec::new();
        // A condition that cannot be evaluated on statistics prunes nothing.
        let compile = |condition: Expr| {
            let (condition, schema) = over_functions(unguarded(condition).ok()?, &path.schema, &mut functions).ok()?;
            let builder = PruningPredicateBuilder::new().with_file_schema(schema.inner().clone());
            builder.try_build(Expression::physical(&Some(condition).filter(keeps_order)?, &schema).ok()?).ok()
        };
        let predicates = path.conditions().into_iter().filter_map(compile).collect();
        Pruner { path: path.clone(), predicates, functions, needed: Memo::default() }
    }

    /// The blocks that are left after testing every zone, and the blocks of a few: all that are left, or else those at
    /// the ends of each stretch, where a range of time begins and ends.
    pub(crate) fn needed_blocks(&self) -> BlockSet {
        let (table, zones) = (&self.path.table, self.path.table.zones());
        if self.predicates.is_empty() {
            return (0..table.block_count()).into();
        }
        let possible = self.test(None);
        if zones.is_per_block() {
            return possible;
        }
        let (opens_all, opens_ends) =
            (possible.len() <= OPENED_ZONES_MAX, 2 * possible.ranges().len() <= OPENED_ZONES_MAX);
        let mut needed = BlockSet::default();
        for stretch in possible.ranges() {
            for zone in stretch.clone() {
                let blocks = zones.blocks(zone as usize);
                if opens_all || opens_ends && (zone == stretch.start || zone + 1 == stretch.end) {
                    self.test(Some(blocks)).ranges().iter().for_each(|blocks| needed.push(blocks.clone()));
                } else {
                    needed.push(blocks);
                }
            }
        }
        needed
    }

    /// Whether a block's own statistics rule it out.
    pub(crate) fn rules_out(&self, block: BlockId) -> bool {
        if self.predicates.is_empty() {
            return false;
        }
        let zones = self.path.table.zones();
        let zone = Some(zones.of(block)).filter(|_| !zones.is_per_block());
        let needed =
            self.needed.get_or_make(|| vec![Memo::default(); zone.map_or(1, |_| self.path.table.zone_rows().len())]);
        !needed[zone.unwrap_or(0)].get_or_make(|| self.test(zone.map(|zone| zones.blocks(zone)))).contains(block)
    }

    /// Those of `blocks` that may have a row which meets the conditions. With none, the zones that may.
    fn test(&self, blocks: Option<Range<BlockId>>) -> BlockSet {
        let first = blocks.as_ref().map_or(0, |blocks| blocks.start);
        let entries = Entries {
            path: &self.path,
            functions: &self.functions,
            of_functions: vec![Memo::default(); self.functions.len()],
            blocks,
            columns: vec![Memo::default(); self.path.table.schema().fields().len()],
        };
        let verdicts = Vec::from_iter(self.predicates.iter().filter_map(|it| it.prune(&entries).ok()));
        let possible = (0..entries.num_containers()).filter(|&entry| verdicts.iter().all(|it| it[entry]));
        possible.map(|entry| first + entry as BlockId).collect()
    }
}

/// The statistics of some of a table's blocks, or else of all its zones.
struct Entries<'a> {
    path: &'a ScanPath,
    blocks: Option<Range<BlockId>>,
    /// What has been decoded for `blocks`.
    columns: Vec<Memo<Box<ColumnStatistics>>>,
    functions: &'a [(String, Monotone)],
    /// What has been computed for each of those.
    of_functions: Vec<Memo<Option<ColumnStatistics>>>,
}

impl Entries<'_> {
    fn statistics(&self, column: &Column) -> Option<&ColumnStatistics> {
        if let Some(((_, function), derived)) =
            self.functions.iter().zip(&self.of_functions).find(|((name, _), _)| *name == column.name)
        {
            return derived.get_or_make(|| function.statistics(self.statistics(&function.column)?)).as_ref();
        }
        let (table, column) = (&self.path.table, self.path.table_column(column)?);
        let Some(blocks) = self.blocks.clone() else { return Some(table.zone_statistics(column)) };
        Some(&**self.columns[column].get_or_make(|| table.block_statistics(column, blocks).into()))
    }
}

/// Replaces each function of time in `condition` by a column, which it adds to `functions` and to the schema. DataFusion
/// itself sees through a cast of a column.
fn over_functions(
    condition: Expr,
    schema: &DFSchemaRef,
    functions: &mut Vec<(String, Monotone)>,
) -> Result<(Expr, DFSchemaRef)> {
    let mut fields = Vec::new();
    let replaced = condition.transform_down(|part| {
        let bare = if let Expr::Cast(cast) = &part { &*cast.expr } else { &part };
        let function = bare.try_as_col().is_none().then(|| Monotone::of(&part, schema)).flatten();
        let Some(function) = function else { return Ok(Transformed::no(part)) };
        // The query's own names are in lower case.
        let name = format!("FUNCTION_{}", functions.len());
        fields.push(Field::new(&name, part.get_type(schema)?, true));
        functions.push((name.clone(), function));
        Ok(Transformed::yes(Expr::Column(Column::new_unqualified(name))))
    })?;
    if fields.is_empty() {
        return Ok((replaced.data, schema.clone()));
    }
    let added = DFSchema::from_unqualified_fields(fields.into(), HashMap::new())?;
    Ok((replaced.data, Arc::new(schema.join(&added)?)))
}

/// Whether each cast in `condition` keeps the order of values, so that a block's bounds still bound them after it.
fn keeps_order(condition: &Expr) -> bool {
    let breaks_order = |part: &Expr| match part {
        Expr::Cast(cast) => Ok(cast.field.data_type() == &DataType::Boolean),
        _ => Ok(matches!(part, Expr::TryCast(_))),
    };
    matches!(condition.exists(breaks_order), Ok(false))
}

impl PruningStatistics for Entries<'_> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        Some(self.statistics(column)?.min.clone())
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        Some(self.statistics(column)?.max.clone())
    }

    fn num_containers(&self) -> usize {
        self.blocks.as_ref().map_or(self.path.table.zone_rows().len(), Range::len)
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        Some(Arc::new(self.statistics(column)?.null_counts.clone()))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        let table = &self.path.table;
        Some(Arc::new(self.blocks.clone().map_or_else(|| table.zone_rows().clone(), |blocks| table.block_rows(blocks))))
    }

    fn contained(&self, _column: &Column, _values: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
