//! Runs a continuous query over a window that has no records, and so has no state on any reducer.
//!
//! The query is run once for each window, so grouping by the window is the same as not grouping. An aggregate whose keys
//! are only the window's bounds therefore gives one row, as an aggregate with no keys does.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray, new_null_array};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::JoinType::{
    Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi,
};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use firstlight_model::SqlEdition;

use super::doubtful_order::packed_values;
use super::reach::RANKINGS;
use crate::error::Result;
use crate::execution::finisher::Apply;
use crate::language::calls_of;
use crate::operators::lineage::{Lineage, Origin, columns_of};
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
    /// If this aggregates the whole window: those of its keys that follow from a row of the scan, and the rest of its rows.
    total: Option<(Vec<Option<Expression>>, Total)>,
}

enum Total {
    /// The values of the calls over no rows.
    Plain(Vec<ArrayRef>),
    Sets(Box<Grouping>),
}

impl EmptyWindow {
    pub(super) fn new(path: &ScanPath, first_bound: usize, edition: SqlEdition) -> Result<EmptyWindow> {
        let totals = keys_of_totals(path, first_bound, edition);
        let mut steps = Vec::new();
        for (operator, keys) in path.operators.iter().zip(totals).skip(path.row_wise().len()) {
            let total = match (&operator.plan, keys) {
                (LogicalPlan::Aggregate(node), Some(keys)) => {
                    let keys =
                        keys.iter().map(|key| key.as_ref().map(|it| Expression::compile(it, &path.schema)).transpose());
                    let total = match node.group_expr[..] {
                        [Expr::GroupingSet(_)] => Total::Sets(Box::new(Grouping::new(node, false)?)),
                        _ => Total::Plain(values_of_no_rows(node)?),
                    };
                    Some((keys.collect::<Result<_, _>>()?, total))
                }
                _ => None,
            };
            let other_inputs = operator.other_inputs().into_iter().map(local::evaluate).collect::<Result<_>>()?;
            steps.push(Step { operator: operator.clone(), other_inputs, total });
        }
        Ok(EmptyWindow { path: path.clone(), first_bound, steps })
    }

    /// Whether the query has a condition on an aggregate, in a filter or a join. One on the ranks of groups only picks the
    /// top ones, and does not count.
    pub(super) fn filters_an_aggregate(path: &ScanPath, first_bound: usize) -> bool {
        let (mut is_total, mut any_filter_counts) = (false, false);
        // Whether an empty window may have rows at this point, for a condition to pass.
        let mut may_have_rows = false;
        // The lineage from the latest aggregate, and how many of that aggregate's columns are keys.
        let mut latest: Option<(Lineage, usize)> = None;
        for (operator, keys) in path.operators.iter().zip(keys_of_totals(path, first_bound, SqlEdition::LATEST)) {
            is_total |= keys.is_some();
            if let LogicalPlan::Aggregate(node) = &operator.plan {
                latest = Some((Lineage::new(&node.schema), node.schema.fields().len() - node.aggr_expr.len()));
                any_filter_counts = true;
                may_have_rows |= is_total || matches!(node.group_expr[..], [Expr::GroupingSet(_)]);
                continue;
            }
            let Some((lineage, key_count)) = &mut latest else { continue };
            let input = operator.plan.inputs()[operator.side].schema();
            let columns = operator.plan.expressions().into_iter().flat_map(|expr| columns_of(&expr, input));
            let sources = Vec::from_iter(columns.flat_map(|at| lineage.sources(&lineage.columns[at])));
            let is_condition = match &operator.plan {
                LogicalPlan::Filter(_) => any_filter_counts || !sources.is_empty(),
                LogicalPlan::Join(join) => match (join.join_type, operator.side) {
                    (Inner, _) => sources.iter().any(|source| source >= key_count),
                    // `IN` and `EXISTS` are planned as these.
                    (LeftSemi | LeftAnti, 0) | (RightSemi | RightAnti, 1) => !sources.is_empty(),
                    (LeftAnti | RightAnti, _) => return true,
                    (LeftSemi | RightSemi, _) => true,
                    _ => false,
                },
                _ => false,
            };
            if is_condition && may_have_rows {
                return true;
            }
            may_have_rows |= match &operator.plan {
                LogicalPlan::Join(join) => {
                    matches!((join.join_type, operator.side), (Full, _) | (Left | LeftMark, 1) | (Right | RightMark, 0))
                }
                plan => matches!(plan, LogicalPlan::Union(_) | LogicalPlan::Extension(_)),
            };
            lineage.pass(operator);
            if let LogicalPlan::Window(node) = &operator.plan {
                any_filter_counts = is_total;
                for (origin, call) in lineage.columns[input.fields().len()..].iter_mut().zip(calls_of(node)) {
                    if RANKINGS.contains(&call.fun.name()) {
                        *origin = Origin::Opaque(Vec::new());
                    }
                }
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
                Some((keys, total)) if rows.count == 0 => {
                    let scanned = self.row_of_bounds(bounds);
                    let keys = keys.iter().map(|key| key.as_ref().map(|it| it.evaluate(&scanned)).transpose());
                    let keys = keys.collect::<Result<Vec<_>, _>>()?;
                    let totals = match total {
                        Total::Plain(values) => {
                            Some(RowBatch::new(keys.into_iter().flatten().chain(values.clone()).collect(), 1))
                        }
                        Total::Sets(grouping) => grouping.sets_of_no_rows(&keys)?,
                    };
                    totals.unwrap_or_else(|| RowBatch::empty(operator.plan.schema())).decoded()?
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

/// The keys of an aggregate, each as a formula over the scan if it reads only the window's bounds.
type KeysOfBounds = Vec<Option<Expr>>;

/// For each operator that is an aggregate of the whole window, its keys. Of grouping sets, only some need be.
pub(super) fn keys_of_totals(path: &ScanPath, first_bound: usize, edition: SqlEdition) -> Vec<Option<KeysOfBounds>> {
    let (mut lineage, sees_all) = (Lineage::new(&path.schema), edition >= SqlEdition::Fourth);
    let keys_of = |operator: &Operator| {
        let node = match &operator.plan {
            LogicalPlan::Aggregate(node) => node,
            LogicalPlan::Unnest(unnest) if sees_all => {
                let is_copied = |at: usize| {
                    !unnest.list_type_columns.iter().any(|&(list, _)| list == at)
                        && !unnest.struct_type_columns.contains(&at)
                };
                let copies =
                    unnest.dependency_indices.iter().map(|&at| is_copied(at).then(|| lineage.columns[at].clone()));
                let copies = Vec::from_iter(copies);
                lineage.pass(operator);
                for (origin, copy) in lineage.columns.iter_mut().zip(copies) {
                    *origin = copy.unwrap_or(origin.clone());
                }
                return None;
            }
            _ => {
                lineage.pass(operator);
                return None;
            }
        };
        let has_sets = matches!(node.group_expr[..], [Expr::GroupingSet(_)]);
        let keys =
            if has_sets { grouping_set_to_exprlist(&node.group_expr).ok()? } else { node.group_expr.iter().collect() };
        let keys = Vec::from_iter(keys.into_iter().map(|key| lineage.origin(key)));
        // `DISTINCT ON` picks one of its group's packed rows, and they all have the same bounds.
        let picked =
            node.aggr_expr.iter().map(|call| packer_of(call).filter(|_| sees_all).map(|it| lineage.origin(it)));
        let picked = Vec::from_iter(picked);
        lineage.pass(operator);
        if !has_sets {
            // A later aggregate may group by these again, as that of a distinct count does.
            for (origin, known) in lineage.columns.iter_mut().zip(keys.iter().cloned().map(Some).chain(picked)) {
                *origin = known.unwrap_or(origin.clone());
            }
        }
        let of_bounds = |key: Origin| {
            let formula = unpacked(key.formula()?);
            columns_of(&formula, &path.schema).iter().all(|&at| path.columns[at] >= first_bound).then_some(formula)
        };
        let keys = Vec::from_iter(keys.into_iter().map(of_bounds));
        let is_total =
            if has_sets { sees_all && keys.iter().any(Option::is_some) } else { keys.iter().all(Option::is_some) };
        is_total.then_some(keys)
    };
    path.operators.iter().map(keys_of).collect()
}

/// The expression that packs the rows which `call` picks from, if it does.
fn packer_of(call: &Expr) -> Option<&Expr> {
    match call {
        Expr::Alias(alias) => packer_of(&alias.expr),
        Expr::AggregateFunction(call) => call.params.args.first().filter(|row| packed_values(row).is_some()),
        _ => None,
    }
}

/// `formula`, with each value that it takes out of a packed row replaced by the one that went in.
fn unpacked(formula: Expr) -> Expr {
    let value = |part: &Expr| match part {
        Expr::ScalarFunction(call) => {
            let place = call.name().strip_prefix("value")?.parse::<usize>().ok()?;
            let Expr::ScalarFunction(unpacker) = call.args.first()? else { return None };
            packed_values(unpacker.args.first()?)?.get(place).cloned()
        }
        _ => None,
    };
    let replaced =
        formula.clone().transform_up(|part| Ok(value(&part).map_or(Transformed::no(part), Transformed::yes)));
    replaced.map_or(formula, |it| it.data)
}

fn values_of_no_rows(node: &Aggregate) -> Result<Vec<ArrayRef>> {
    if node.aggr_expr.is_empty() {
        return Ok(Vec::new());
    }
    let keyless = Aggregate::try_new(node.input.clone(), Vec::new(), node.aggr_expr.clone())?;
    Ok(Grouping::new(&keyless, false)?.finalize(&[])?.columns)
}
