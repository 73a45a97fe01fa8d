//! Finds a query that aggregates what happens *within* each key: self-joins, windows and inner aggregates by the column
//! that its table is sampled by.
//!
//! Invariant: each row of the aggregate's input follows from the rows of one key alone. So the input can be computed for
//! any set of keys apart, and what it is for the sample's keys is a random sample of it.

use std::sync::Arc;

use datafusion::common::{Column, JoinType};
use datafusion::logical_expr::utils::{conjunction, disjunction};
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan};
use firstlight_compute::aggregate::Function;
use firstlight_estimator::{InnerGroups, KeyDesign, Reason};

use super::joined_tables::most_matches;
use super::sample_key::{calls_of, has_grouping_sets};
use super::shared_scan::{has_subquery, restated, scan_of_all};
use super::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Operator, ScanPath};
use crate::semantics::CatalogTable;
use crate::semantics::can_fail;

/// All of a key's rows are in one page, and a self-join may pair each with every other.
const KEY_ROWS_MAX: u64 = 1000;
/// A table that is joined below the aggregate is read again for each batch of keys.
const JOINED_ROWS_MAX: u64 = 1 << 16;

/// The parts of such a query.
pub(crate) struct WithinKeys {
    /// The path of the sampled table's first scan, up to the aggregate's input.
    pub inner: ScanPath,
    /// The plan from the aggregate up, as if its input were a table's rows.
    pub outer: PlanSplit,
    pub aggregate: Aggregate,
    /// One scan that has the columns and the rows of all the query's own, and the key.
    pub scan: ScanPath,
    /// The key's place among the columns of `scan`.
    pub key_place: usize,
    /// What each of the query's own scans asks of a row of `scan`, if anything.
    pub conditions: Vec<Option<Expr>>,
}

impl WithinKeys {
    /// `None` unless `plan` is such a query, with a window or a self-join, and every key of its table is sampled whole.
    pub(crate) fn of(plan: &LogicalPlan) -> Result<Option<WithinKeys>> {
        let paths = ScanPath::all_in(plan);
        let Some((path, key)) = paths.iter().find_map(|path| Some((path, whole_key_of(path)?))) else {
            return Ok(None);
        };
        let (own, others): (Vec<_>, Vec<_>) = paths.iter().partition(|other| other.name == path.name);
        let is_within_keys = |operator: &&Operator| key_columns(&operator.plan, &path.name, key).is_some();
        let (inner, above) = path.operators.split_at(path.operators.iter().take_while(is_within_keys).count());
        let Some(LogicalPlan::Aggregate(aggregate)) = above.first().map(|operator| &operator.plan) else {
            return Ok(None);
        };
        let outer = PlanSplit::along(ScanPath { operators: above.to_vec(), ..path.clone() });
        let is_estimable = |(function, _): &(Function, _)| Reason::of(*function).is_none();
        let is_small = |call: &(Function, _)| is_estimable(call) || matches!(call.0, Function::Min | Function::Max);
        let suits = (own.len() > 1 || inner.iter().any(|operator| matches!(operator.plan, LogicalPlan::Window(_))))
            && ScanPath::all_in(&aggregate.input).iter().filter(|it| it.name == path.name).count() == own.len()
            && others.iter().all(|other| other.table_rows() <= JOINED_ROWS_MAX)
            && outer.is_estimated()
            && !above.iter().any(Operator::is_union)
            && !has_grouping_sets(aggregate)
            && calls_of(aggregate).is_some_and(|calls| calls.iter().any(is_estimable) && calls.iter().all(is_small))
            && !has_subquery(plan)?;
        if !suits {
            return Ok(None);
        }
        let (scan, conditions) = shared_scan(&own, key)?;
        Ok(Some(WithinKeys {
            inner: ScanPath { operators: inner.to_vec(), ..path.clone() },
            outer,
            aggregate: aggregate.clone(),
            key_place: scan.columns.partition_point(|&column| column < key),
            scan,
            conditions,
        }))
    }

    /// What the estimator is told. To it, the rows that one key gives the aggregate are a cluster.
    pub(crate) fn design(&self) -> Result<KeyDesign> {
        let key_rows = self.scan.table.sample().and_then(|sample| sample.largest_key_rows()).unwrap_or(KEY_ROWS_MAX);
        Ok(KeyDesign {
            largest_key_rows: (key_rows as f64).powi(self.conditions.len() as i32)
                * self.copies_in(&self.aggregate.input)?,
            table_rows: self.scan.table_rows() as f64,
            inner_groups: Some(InnerGroups { have_aggregates: false, are_one_for_a_key: true }),
            ..KeyDesign::default()
        })
    }

    /// The most rows that the joins to other tables in `plan` can make of one.
    fn copies_in(&self, plan: &LogicalPlan) -> Result<f64> {
        let mut copies = 1.0;
        for (side, input) in plan.inputs().into_iter().enumerate() {
            copies *= match plan {
                LogicalPlan::Join(join) if !reads(input, &self.scan.name) => {
                    let keys = join.on.iter().map(|(left, right)| if side == 0 { left } else { right });
                    most_matches(input, &Vec::from_iter(keys), join.null_equality)?.max(1.0)
                }
                _ => self.copies_in(input)?,
            };
        }
        Ok(copies)
    }
}

/// The column by which the table is sampled, if all its values are small and whole. The rows of a heavy hitter or of NULL
/// are sampled singly, and a window or a join over a part of them would be wrong.
fn whole_key_of(path: &ScanPath) -> Option<usize> {
    let sample = path.table.sample()?;
    let key = sample.design().key.as_ref().filter(|key| key.heavy_hitters.is_empty())?;
    let has_no_null = path.table.zone_statistics(key.column).null_counts.iter().all(|count| count == Some(0));
    (has_no_null && sample.largest_key_rows()? <= KEY_ROWS_MAX).then_some(key.column)
}

fn reads(plan: &LogicalPlan, table: &str) -> bool {
    CatalogTable::of(plan).is_some_and(|it| it.name == table) || plan.inputs().into_iter().any(|it| reads(it, table))
}

/// If each row of `plan` follows from the rows of `table` that have one `key`: the columns that hold that key.
fn key_columns(plan: &LogicalPlan, table: &str, key: usize) -> Option<Vec<Column>> {
    let named = |places: Vec<usize>| places.into_iter().map(|it| plan.schema().qualified_field(it).into()).collect();
    if let LogicalPlan::Join(join) = plan {
        return key_columns_of_join(join, table, key);
    }
    if let Some(path) = ScanPath::from_scan(plan, Vec::new()) {
        return (path.name == table).then(|| named(Vec::from_iter(path.columns.iter().position(|&it| it == key))));
    }
    let [input] = plan.inputs()[..] else { return None };
    let below = key_columns(input, table, key)?;
    let among = |exprs: &[Expr]| Vec::from_iter((0..exprs.len()).filter(|&place| is_one_of(&exprs[place], &below)));
    match plan {
        LogicalPlan::Filter(_) => Some(below),
        LogicalPlan::SubqueryAlias(_) => {
            Some(named(below.iter().filter_map(|it| input.schema().maybe_index_of_column(it)).collect()))
        }
        LogicalPlan::Projection(projection) => Some(named(among(&projection.expr))),
        LogicalPlan::Aggregate(node) => Some(among(&node.group_expr)).filter(|places| !places.is_empty()).map(named),
        LogicalPlan::Window(window) => {
            let is_by_key = |call: &Expr| match call.clone().unalias_nested().data {
                Expr::WindowFunction(call) => !among(&call.params.partition_by).is_empty(),
                _ => false,
            };
            window.window_expr.iter().all(is_by_key).then(|| below.clone())
        }
        _ => None,
    }
}

fn key_columns_of_join(join: &Join, table: &str, key: usize) -> Option<Vec<Column>> {
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi};
    let sides = [&join.left, &join.right];
    if let Some(other) = sides.iter().position(|side| !reads(side, table)) {
        let operator = Operator { plan: LogicalPlan::Join(join.clone()), side: 1 - other };
        return key_columns(sides[operator.side], table, key).filter(|_| operator.is_row_wise());
    }
    let (left, right) = (key_columns(&join.left, table, key)?, key_columns(&join.right, table, key)?);
    let is_by_key = !join.null_aware && join.on.iter().any(|(a, b)| is_one_of(a, &left) && is_one_of(b, &right));
    // A side that an outer join fills with NULLs no longer names its key.
    is_by_key.then(|| match join.join_type {
        Inner => [left, right].concat(),
        Left | LeftSemi | LeftAnti | LeftMark => left,
        Right | RightSemi | RightAnti | RightMark => right,
        JoinType::Full => Vec::new(),
    })
}

fn is_one_of(expr: &Expr, columns: &[Column]) -> bool {
    expr.clone().unalias_nested().data.try_as_col().is_some_and(|column| columns.contains(column))
}

/// A scan of the table of `paths`, with all their columns and the `key`, of the rows that any of them may need. Also
/// returns the condition of each.
pub(crate) fn shared_scan(paths: &[&ScanPath], key: usize) -> Result<(ScanPath, Vec<Option<Expr>>)> {
    let scan = scan_of_all(paths, Some(key))?;
    let of_path = |path: &&ScanPath| {
        let conditions = path.conditions().into_iter().filter_map(|condition| restated(condition, &path.name).ok());
        conjunction(conditions.filter(|condition| !can_fail(condition, scan.schema())))
    };
    let conditions = Vec::from_iter(paths.iter().map(of_path));
    let plan = match conditions.iter().cloned().collect::<Option<Vec<_>>>().and_then(disjunction) {
        Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, Arc::new(scan))?),
        None => scan,
    };
    Ok((ScanPath::all_in(&plan).swap_remove(0), conditions))
}
