//! Plans a whole query: which table is sampled, and how its last rows become the answer.

use std::cmp::Reverse;
use std::sync::Arc;

use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit};
use firstlight_model::Options;

use super::choice::{Smallness, may_burden_coordinator};
use super::layout::{Arrival, Conclusion, Ending, Layout, Outlet, Ranking, Source, Summit};
use super::planner::{Flow, Planner, Stream, has_subquery, stand_in, with_inputs};
use crate::error::{Error, Result};
use crate::operators::whole::MOST_ROWS;
use crate::operators::{Operator, Slice};
use crate::route::Route;
use crate::shape::{Shape, whole_routes};

/// The layout of `plan`, and the route of the table that it samples.
pub(super) fn lay_out(plan: &LogicalPlan, options: &Options, has_long_lists: bool) -> Result<(Layout, Option<Route>)> {
    let smallness = Smallness::of(options);
    let rows = |route: &Route| route.table_rows();
    // Of two scans of one table, the one whose rows add to the answer is better than one whose rows are looked for.
    let is_looked_in = |route: &Route| {
        route.operators.iter().any(|operator| matches!(operator.plan, LogicalPlan::Join(_)) && !operator.is_row_wise())
    };
    let large = Route::all_in(plan).into_iter().filter(|route| !smallness.holds_in_stages(route));
    if let Some(route) = large.min_by_key(|route| (Reverse(rows(route)), is_looked_in(route))) {
        let way: Vec<usize> = route.operators.iter().rev().map(|operator| operator.side).collect();
        let (shape, planner) = (Shape::along(route.clone()), Planner::new(smallness, has_long_lists));
        let (layout, defers_mapping) = match !has_long_lists && can_be_estimated(&shape, options)? {
            true => planner.estimated_query(shape.route, &way)?,
            false => planner.query(plan, Some(&way), options)?,
        };
        // Early answers are not worth holding a huge table's rows that a stage could stream through.
        if !defers_mapping || route.rows_in(route.needed_blocks()) <= MOST_ROWS {
            return Ok((layout, Some(route)));
        }
    }
    Ok((Planner::new(smallness, has_long_lists).query(plan, None, options)?.0, None))
}

/// Whether the stages can end with the route's aggregate, and leave the rest to the code that one stage uses.
fn can_be_estimated(shape: &Shape, options: &Options) -> Result<bool> {
    if !shape.is_estimated() || may_burden_coordinator(shape, options)? {
        return Ok(false);
    }
    for other in shape.on_reducers.iter().chain(&shape.on_coordinator).flat_map(Operator::other_inputs) {
        if !whole_routes(other, None)?.iter().all(|route| Smallness::of(options).holds_in_stages(route)) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Planner {
    fn estimated_query(mut self, route: Route, sampled: &[usize]) -> Result<(Layout, bool)> {
        let (aggregate, above) =
            (&route.operators[route.row_wise().len()], &route.operators[route.row_wise().len() + 1..]);
        let groups = self.flow(&aggregate.plan, Some(&sampled[above.len()..]))?.into_stream();
        let (Some(Source::Groups(state, node)), Some((_, mapped))) =
            (groups.branches.into_iter().next().map(|it| it.source), &mut self.map)
        else {
            return Err(Error::refusal("the sampled table does not reach its aggregate; please report this bug"));
        };
        *state.stage().map_or(mapped, |stage| &mut self.steps[stage as usize].outlet) = Outlet::Observe(node.clone());

        let above = above.iter().map(|operator| {
            let mut inputs: Vec<LogicalPlan> = operator.plan.inputs().into_iter().cloned().collect();
            inputs[operator.side] = stand_in(operator.input().schema());
            Ok(Operator { plan: with_inputs(self.with_small_subqueries(operator.plan.clone())?, inputs)?, ..*operator })
        });
        let conclusion = Conclusion::Groups(Summit { above: above.collect::<Result<_>>()?, route, node, state });
        Ok((Layout { map: self.map, steps: self.steps, conclusion }, self.defers_mapping))
    }

    fn query(mut self, plan: &LogicalPlan, sampled: Option<&[usize]>, options: &Options) -> Result<(Layout, bool)> {
        let mut operators = last_operators(plan);
        let body = operators.first().map_or(plan, Operator::input);
        let mut flow = self.flow(body, sampled.map(|way| &way[operators.len()..]))?;
        let slices = operators.iter().map(|operator| Slice::of(&operator.plan)).collect::<Result<Vec<_>>>()?;
        let takes_all = slices.iter().all(|slice| slice.skip == 0 && slice.fetch == usize::MAX);

        let (stream, arrival) = match flow {
            Flow::Small(_) => {
                for operator in operators.drain(..) {
                    flow = self.apply(operator.plan, vec![flow])?;
                }
                (flow.into_stream(), Arrival::Whole)
            }
            Flow::Large(stream) if options.output.is_some() && takes_all && stream.rows > 1 => {
                (self.sort(stream, operators.first())?, Arrival::Ranged)
            }
            Flow::Large(stream) => (stream, Arrival::Unordered),
        };
        let conclusion = Conclusion::Rows(Ending { schema: stream.schema.clone(), operators, arrival });
        self.stage(stream, Outlet::Answer)?;
        Ok((Layout { map: self.map, steps: self.steps, conclusion }, self.defers_mapping))
    }

    /// Divides the rows among the partitions at some of their own values. Equal rows are counted first, so there is no
    /// flood of them that could not be divided.
    fn sort(&mut self, stream: Stream, first: Option<&Operator>) -> Result<Stream> {
        let (schema, rows) = (stream.schema.clone(), stream.rows);
        let columns = schema.columns().into_iter().map(Expr::Column).collect();
        let node = Aggregate::try_new(Arc::new(stream.stand_in()), columns, vec![count(lit(1)).alias("COPIES")])?;
        let counted = self.exchange(stream, Outlet::Group(node.clone()))?;

        let keys = match first.map(|first| &first.plan) {
            Some(LogicalPlan::Sort(sort)) => sort.expr.clone(),
            _ => Vec::new(),
        };
        let ranking = Ranking { keys, schema: node.schema.clone() };
        let sample = Stream::new(Source::SomeGroups(counted, node.clone()), &node.schema, rows);
        let outlet = Outlet::Range(ranking.clone(), self.gather(Flow::Large(sample))?);
        let ranged = self.exchange(Stream::new(Source::Groups(counted, node.clone()), &node.schema, rows), outlet)?;
        Ok(Stream::new(Source::Sorted { counted: (counted, node), ranged, ranking }, &schema, rows))
    }
}

/// The query's last sort or limit, and what follows it, from the bottom.
fn last_operators(mut plan: &LogicalPlan) -> Vec<Operator> {
    let (mut operators, mut wanted) = (Vec::new(), 0);
    while !has_subquery(plan) {
        match plan {
            LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => wanted = operators.len() + 1,
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {}
            _ => break,
        }
        operators.push(Operator { plan: plan.clone(), side: 0 });
        if matches!(plan, LogicalPlan::Sort(_)) {
            break;
        }
        plan = plan.inputs()[0];
    }
    operators.truncate(wanted);
    operators.reverse();
    operators
}
