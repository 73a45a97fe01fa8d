//! Values that the planner reads from the data, so that a query skips the blocks that it would with literals in their place.
//!
//! | In the query | What is read | What it becomes |
//! | --- | --- | --- |
//! | `t > (SELECT max(t) FROM scans) - INTERVAL 7 DAY` | the block that has the greatest bound | a literal |
//! | the same subquery as one side of a join | the same | a filter, with no join |
//! | a subquery of small tables, in a filter | those tables | a literal |
//! | a join to a small, filtered table | its keys | a further filter on the other side's key |
//!
//! Invariant: the plan stores each value under the number of the place at which it was looked for. Every node makes the same
//! walk, and puts in just those values, so it needs no data to derive the same plan. The answer is the same with none of them.

mod extremes;
pub(super) mod filters;
mod join_keys;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, NullEquality, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection};
use firstlight_compute::ArrowRows;
use firstlight_model::{Failure, Plan};

use self::filters::{folded, rows_read_by, with_filter};
use self::join_keys::may_prune_by;
use super::sample::{MAX_BROADCAST_ROWS, within_work_limit};
use crate::analysis::split::broadcast_paths;
use crate::error::{Error, Result};
use crate::language::{Query, Tables};
use crate::operators::{RowBatch, local};

/// A plan holds so many values at most, each of so many bytes.
const VALUES_MAX: usize = 32;
const VALUE_BYTES_MAX: usize = 4 << 10;

/// What the planner has read for a query.
#[derive(Default)]
pub(crate) struct Constants {
    /// See [`Plan::constants`].
    values: Vec<(u32, Vec<u8>)>,
    /// The tables that were read for them.
    tables: BTreeSet<String>,
}

impl Constants {
    /// Reads the values that are quick to find, and returns them with the query that has them.
    pub(crate) fn find(query: Query) -> Result<(Query, Constants)> {
        if query.window_call.is_some() {
            return Ok((query, Constants::default()));
        }
        let mut walk = Walk { constants: Constants::default(), places: 0, may_read: true };
        Ok(match within_work_limit(|| walk.rewrite(query.plan.clone()))? {
            Some(plan) if !walk.constants.values.is_empty() => (Query { plan, ..query }, walk.constants),
            _ => (query, Constants::default()),
        })
    }

    /// The query with the values that `plan` holds.
    pub(crate) fn restore(query: Query, plan: &Plan) -> Result<Query> {
        if plan.constants.is_empty() {
            return Ok(query);
        }
        let constants = Constants { values: plan.constants.clone(), tables: BTreeSet::new() };
        Ok(Query { plan: Walk { constants, places: 0, may_read: false }.rewrite(query.plan)?, ..query })
    }

    /// Stores the values in the plan that was made with them. To a receipt, a table that gave one was read whole.
    pub(crate) fn store_in(self, plan: &mut Plan, tables: &Tables) {
        plan.branches.iter_mut().for_each(|branch| branch.also_whole |= self.tables.contains(&branch.table));
        for name in self.tables {
            if !plan.whole.iter().any(|pin| pin.name == name) {
                let sampled = plan.sampled.clone().filter(|pin| pin.name == name);
                plan.whole.push(sampled.unwrap_or_else(|| tables[&name].pin(&name)));
            }
        }
        plan.constants = self.values;
    }
}

/// One pass over a plan, from its leaves up.
struct Walk {
    constants: Constants,
    /// How many places have been passed at which a value may be.
    places: u32,
    may_read: bool,
}

impl Walk {
    fn rewrite(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut at_node = |node| -> Result<LogicalPlan> {
            match self.replace_subqueries(node)? {
                LogicalPlan::Join(join) => match self.replace_total(&join)? {
                    Some(replaced) => Ok(replaced),
                    None => join_keys::restrict(join, |source, read| self.rows(source, read)),
                },
                other => Ok(other),
            }
        };
        Ok(plan.transform_up_with_subqueries(|node| Ok(Transformed::yes(at_node(node)?)))?.data)
    }

    /// The rows for the next place: those that `read` gives from `source`, or else those that were stored.
    fn rows(
        &mut self,
        source: &LogicalPlan,
        read: impl FnOnce() -> Result<Option<RowBatch>>,
    ) -> Result<Option<RowBatch>> {
        let (place, Constants { values, tables }) = (self.places, &mut self.constants);
        self.places += 1;
        if self.may_read && values.len() < VALUES_MAX {
            let encoded = read().and_then(|rows| rows.map(|rows| encode(&rows)).transpose());
            match encoded.map_err(Failure::from) {
                Ok(Some(bytes)) if bytes.len() <= VALUE_BYTES_MAX => {
                    values.push((place, bytes));
                    tables.extend(broadcast_paths(source, None)?.into_iter().map(|path| path.name));
                }
                Err(failure) if failure.is_retryable() => return Err(Error::Engine(failure)),
                // If the rows themselves fail, it is for the job to say so.
                _ => {}
            }
        }
        let stored = values.iter().find(|(at, _)| *at == place);
        stored.map(|(_, bytes)| Ok(ArrowRows::from(bytes::Bytes::from(bytes.clone())).decode()?.into())).transpose()
    }

    /// The one row of a subquery, if it takes only a few blocks, or if it is small and `is_useful`.
    fn row_of(&mut self, subquery: &LogicalPlan, is_useful: impl FnOnce() -> bool) -> Result<Option<Vec<Expr>>> {
        let read = || match extremes::search(subquery)? {
            None if rows_read_by(subquery)? <= MAX_BROADCAST_ROWS && is_useful() => {
                Ok(Some(local::evaluate(&local::evaluate_subqueries(subquery.clone())?)?).filter(|it| it.count == 1))
            }
            found => Ok(found),
        };
        let Some(row) = self.rows(subquery, read)? else { return Ok(None) };
        let literal = |column: &ArrayRef| Ok(Expr::Literal(ScalarValue::try_from_array(column, 0)?, None));
        row.columns.iter().map(literal).collect::<Result<_>>().map(Some)
    }

    fn replace_subqueries(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let (names, before) = (NamePreserver::new(&node), node.clone());
        let is_useful = |subquery: &Expr| {
            let LogicalPlan::Filter(filter) = &before else { return false };
            let conditions = split_conjunction(&filter.predicate).into_iter();
            let mut with_it = conditions.filter(|it| it.exists(|part| Ok(part == subquery)).unwrap_or(false));
            with_it.any(|condition| may_prune_by(condition, &filter.input))
        };
        let mut replace = |part: Expr| match &part {
            Expr::ScalarSubquery(inner) if inner.outer_ref_columns.is_empty() => {
                let value = self.row_of(&inner.subquery, || is_useful(&part))?.and_then(|mut row| row.pop());
                Ok(value.map_or(Transformed::no(part), Transformed::yes))
            }
            _ => Ok(Transformed::no(part)),
        };
        let is_filter = matches!(node, LogicalPlan::Filter(_));
        let replaced = node.map_expressions(|expr| {
            // The keys of a grouping set are named one by one, and gain nothing.
            if matches!(expr, Expr::GroupingSet(_)) {
                return Ok(Transformed::no(expr));
            }
            let (name, replaced) = (names.save(&expr), expr.transform_up(&mut replace)?);
            let folds = is_filter && replaced.transformed;
            Ok(replaced.update_data(|expr| if folds { folded(expr) } else { name.restore(expr) }))
        });
        Ok(replaced?.data)
    }

    /// An inner join to a total, as a filter and a projection of its other side.
    fn replace_total(&mut self, join: &Join) -> Result<Option<LogicalPlan>> {
        let sides = [&join.left, &join.right];
        let has_plain_keys = join.null_equality == NullEquality::NullEqualsNothing || join.on.is_empty();
        let total = sides.iter().position(|side| extremes::total_in(side).is_some());
        let Some(total) = total.filter(|_| join.join_type == JoinType::Inner && has_plain_keys) else {
            return Ok(None);
        };
        let (schema, other) = (sides[total].schema(), sides[1 - total]);
        let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
        let condition = conjunction(keys.chain(join.filter.clone()));
        let is_useful = || condition.as_ref().is_some_and(|condition| may_prune_by(condition, other));
        let Some(values) = self.row_of(sides[total], is_useful)? else { return Ok(None) };

        let with_values = |part: Expr| match part.try_as_col().and_then(|it| schema.maybe_index_of_column(it)) {
            Some(index) => Ok(Transformed::yes(values[index].clone())),
            None => Ok(Transformed::no(part)),
        };
        let mut rows = LogicalPlan::clone(other);
        if let Some(condition) = condition {
            rows = with_filter(rows, folded(condition.transform_up(with_values)?.data))?;
        }
        let columns = join.schema.columns().into_iter().map(|column| match schema.maybe_index_of_column(&column) {
            Some(index) => values[index].clone().alias_qualified(column.relation, column.name),
            None => Expr::Column(column),
        });
        let projection = Projection::try_new_with_schema(columns.collect(), Arc::new(rows), join.schema.clone())?;
        Ok(Some(LogicalPlan::Projection(projection)))
    }
}

fn encode(rows: &RowBatch) -> Result<Vec<u8>> {
    let columns = rows.decoded()?.columns.into_iter().enumerate().map(|(index, it)| (index.to_string(), it, true));
    Ok(ArrowRows::encode(&RecordBatch::try_from_iter_with_nullable(columns)?)?.bytes().to_vec())
}
