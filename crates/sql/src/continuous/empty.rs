//! Runs a continuous query over a window that has no records, and so has no state on any reducer.
//!
//! The query is run once for each window, so grouping by the window is the same as not grouping. An aggregate whose keys
//! are only the window's bounds therefore gives one row, as an aggregate with no keys does.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray, new_null_array};
use datafusion::logical_expr::JoinType::{LeftAnti, LeftSemi, RightAnti, RightSemi};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use crate::error::Result;
use crate::execution::finisher::Apply;
use crate::operators::lineage::{Lineage, Origin};
use crate::operators::{Expression, Grouping, Operator, RowBatch, ScanPath, local};

/// The operators above the map phase, which gives an empty window no rows.
pub(super) struct EmptyWindow {
    path: ScanPath,
    /// The index of `window_start` in the windowed table.
    first_bound: usize,
    steps: Vec<Step>,
}

struct Step {
    operator: Operator,
    other_inputs: Vec<RowBatch>,
    /// If this aggregates the whole window: its keys, over a row of the scan, and the values of its calls over no rows.
    total: Option<(Vec<Expression>, Vec<ArrayRef>)>,
}

impl EmptyWindow {
    pub(super) fn new(path: &ScanPath, first_bound: usize) -> Result<EmptyWindow> {
        let totals = keys_of_totals(path, first_bound);
        let mut steps = Vec::new();
        for (operator, keys) in path.operators.iter().zip(totals).skip(path.row_wise().len()) {
            let total = match (&operator.plan, keys) {
                (LogicalPlan::Aggregate(node), Some(keys)) => {
                    let keys = keys.iter().map(|key| Expression::compile(key, &path.schema));
                    Some((keys.collect::<Result<_, _>>()?, values_of_no_rows(node)?))
                }
                _ => None,
            };
            let other_inputs = operator.other_inputs().into_iter().map(local::evaluate).collect::<Result<_>>()?;
            steps.push(Step { operator: operator.clone(), other_inputs, total });
        }
        Ok(EmptyWindow { path: path.clone(), first_bound, steps })
    }

    /// Whether the query has a condition, such as a `HAVING`, on an aggregate. One that follows a window function over
    /// groups only picks the top ones, and does not count.
    pub(super) fn filters_an_aggregate(path: &ScanPath, first_bound: usize) -> bool {
        let (mut is_total, mut is_aggregate) = (false, false);
        for (operator, keys) in path.operators.iter().zip(keys_of_totals(path, first_bound)) {
            is_total |= keys.is_some();
            match &operator.plan {
                LogicalPlan::Aggregate(_) => is_aggregate = true,
                LogicalPlan::Window(_) => is_aggregate = is_total,
                LogicalPlan::Filter(_) if is_aggregate => return true,
                // `IN` and `EXISTS` are planned as these.
                LogicalPlan::Join(join)
                    if is_aggregate && matches!(join.join_type, LeftSemi | RightSemi | LeftAnti | RightAnti) =>
                {
                    return true;
                }
                _ => {}
            }
        }
        false
    }

    /// The rows of the empty window that has these `bounds`.
    pub(super) fn rows(&self, bounds: &Range<i64>, apply: Apply<'_>) -> Result<RowBatch> {
        let mut rows =
            RowBatch::empty(self.path.row_wise().last().map_or(&self.path.schema, |last| last.plan.schema()));
        for Step { operator, other_inputs, total } in &self.steps {
            rows = match total {
                Some((keys, values)) if rows.count == 0 => {
                    let scanned = self.row_of_bounds(bounds);
                    let keys = keys.iter().map(|key| key.evaluate(&scanned)).collect::<Result<Vec<_>, _>>()?;
                    RowBatch::new([keys, values.clone()].concat(), 1).decoded()?
                }
                _ => {
                    let mut inputs = other_inputs.clone();
                    inputs.insert(operator.side, rows);
                    apply(&operator.plan, inputs)?
                }
            };
        }
        Ok(rows)
    }

    /// A row of the scan that has the window's bounds, and is otherwise null.
    fn row_of_bounds(&self, bounds: &Range<i64>) -> RowBatch {
        let columns = self.path.columns.iter().zip(self.path.schema.fields()).map(|(column, field)| {
            column.checked_sub(self.first_bound).map_or(new_null_array(field.data_type(), 1), |bound| {
                Arc::new(TimestampMicrosecondArray::from_value([bounds.start, bounds.end][bound], 1))
            })
        });
        RowBatch::new(columns.collect(), 1)
    }
}

/// For each operator that is an aggregate of the whole window, its keys as formulas over the scan.
fn keys_of_totals(path: &ScanPath, first_bound: usize) -> Vec<Option<Vec<Expr>>> {
    let mut lineage = Lineage::new(&path.schema);
    let keys_of = |operator: &Operator| {
        let keys = match &operator.plan {
            LogicalPlan::Aggregate(node) if !matches!(node.group_expr[..], [Expr::GroupingSet(_)]) => {
                Some(Vec::from_iter(node.group_expr.iter().map(|key| lineage.origin(key))))
            }
            _ => None,
        };
        lineage.pass(operator);
        let keys = keys?;
        // A later aggregate may group by these again, as that of a distinct count does.
        lineage.columns[..keys.len()].clone_from_slice(&keys);
        let of_bounds = |key: Origin| {
            let reads_only_bounds = lineage.sources(&key).iter().all(|&source| path.columns[source] >= first_bound);
            if let (Origin::Formula(formula), true) = (key, reads_only_bounds) { Some(formula) } else { None }
        };
        keys.into_iter().map(of_bounds).collect()
    };
    path.operators.iter().map(keys_of).collect()
}

fn values_of_no_rows(node: &Aggregate) -> Result<Vec<ArrayRef>> {
    if node.aggr_expr.is_empty() {
        return Ok(Vec::new());
    }
    let keyless = Aggregate::try_new(node.input.clone(), Vec::new(), node.aggr_expr.clone())?;
    Ok(Grouping::new(&keyless, false)?.finalize(&[])?.columns)
}
