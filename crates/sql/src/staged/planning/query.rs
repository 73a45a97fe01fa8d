//! Plans a whole multi-stage query: which table is sampled, and how the last stage's output becomes the answer.

use std::sync::Arc;

use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit};
use firstlight_model::Options;

use super::choice::{Choices, may_overload_coordinator, sampled_path, union_scan};
use super::planner::{Fragment, Planner, Relation, has_subquery};
use super::sampled_percentiles::add_estimates;
use crate::analysis::size_limits::SizeLimits;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::analysis::union_scan::UnionScan;
use crate::error::{Error, Result};
use crate::operators::limits::MAX_ROWS;
use crate::operators::{Operator, RowLimit, ScanPath, placeholder, with_inputs};
use crate::staged::physical_plan::{
    BranchSource, FinalAggregate, FinalStep, OutputMode, PhysicalPlan, RowOrder, RowOutput, SortSpec,
};

/// Returns the physical plan of `plan`, and the scan path of the table that it samples, if any.
pub(crate) fn plan_stages(
    plan: &LogicalPlan,
    options: &Options,
    choices: Choices,
) -> Result<(PhysicalPlan, Option<ScanPath>)> {
    let planner = |union_scan| Planner::new(SizeLimits::of(options), choices.has_long_lists, union_scan);
    let of_union =
        union_scan(plan, options)?.map(|scan| (scan.paths.clone(), Some(scan).filter(UnionScan::has_several)));
    for (paths, union_scan) in of_union.into_iter().chain(sampled_path(plan, options).map(|path| (vec![path], None))) {
        let (path, planner) = (paths[0].clone(), planner(union_scan));
        let (way, split) = (path.way(), PlanSplit::through_unions(path.clone())?);
        let (mut physical, defers_mapping) = match can_be_estimated(&split, options, choices)? {
            true => planner.estimated_query(path.clone(), &split, &way)?,
            false => planner.query(plan, Some(&way), options)?,
        };
        if choices.samples_percentiles && !defers_mapping {
            add_estimates(&mut physical, &split);
        }
        // Sampling would retain a huge table's raw rows as shuffle data, which early answers are not worth. Without it,
        // a stage streams through them.
        if !defers_mapping || paths.iter().map(|path| path.rows_in(&path.needed_blocks())).sum::<u64>() <= MAX_ROWS {
            return Ok((physical, Some(path)));
        }
    }
    Ok((planner(None).query(plan, None, options)?.0, None))
}

/// Whether the stages can end at the sampled path's aggregate, and leave the rest to the single-stage reduce and
/// finish.
fn can_be_estimated(split: &PlanSplit, options: &Options, choices: Choices) -> Result<bool> {
    let Choices { has_long_lists, gathers_unions, .. } = choices;
    if has_long_lists || !split.is_estimated() || !gathers_unions && may_overload_coordinator(split, options)? {
        return Ok(false);
    }
    let above = split.on_reducers.iter().chain(&split.on_coordinator);
    for other in above.filter(|operator| !(gathers_unions && operator.is_union())).flat_map(Operator::other_inputs) {
        if !broadcast_paths(other, None)?.iter().all(|path| SizeLimits::of(options).holds_in_stages(path)) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Planner {
    /// Plans a query that ends in [`FinalStep::Groups`]. The flag returned is [`Planner::defers_mapping`].
    fn estimated_query(mut self, path: ScanPath, split: &PlanSplit, sampled: &[usize]) -> Result<(PhysicalPlan, bool)> {
        self.estimates = true;
        let place = split.path.row_wise().len();
        let (aggregate, above) = (&path.operators[place], &path.operators[place + 1..]);
        let groups = self.relation(&aggregate.plan, Some(&sampled[above.len()..]))?.into_fragment();
        let (Some(BranchSource::Groups(state, node)), Some((_, mapped))) =
            (groups.branches.into_iter().next().map(|it| it.source), &mut self.map)
        else {
            return Err(Error::refusal("the sampled table does not reach its aggregate; please report this bug"));
        };
        // Whichever steps feed the aggregate, the maps or stages, must record the sampling units' contributions.
        let observe = OutputMode::Observe(node.clone(), split.joint_calls());
        let relayed = state.stage().map(|stage| self.stages[stage as usize].relayed.clone()).unwrap_or_default();
        for input in relayed.into_iter().chain([state]) {
            *input.stage().map_or(&mut *mapped, |stage| &mut self.stages[stage as usize].output_mode) = observe.clone();
        }

        let above = above.iter().map(|operator| self.above_the_aggregate(operator)).collect::<Result<_>>()?;
        let final_step = FinalStep::Groups(FinalAggregate { above, path, node, state });
        Ok((PhysicalPlan { map: self.map, stages: self.stages, final_step }, self.defers_mapping))
    }

    /// Plans an operator that the final step runs. Its large subqueries and a union's other branches become stages.
    fn above_the_aggregate(&mut self, operator: &Operator) -> Result<Operator> {
        let mut inputs = Vec::new();
        for (side, input) in operator.plan.inputs().into_iter().enumerate() {
            inputs.push(if side == operator.side {
                placeholder(input.schema())
            } else if operator.is_union() {
                self.relation(input, None).and_then(|branch| self.gather(branch))?
            } else {
                input.clone()
            });
        }
        Ok(Operator { plan: with_inputs(self.with_small_subqueries(operator.plan.clone())?, inputs)?, ..*operator })
    }

    /// Plans a query that ends in [`FinalStep::Rows`]. The flag returned is [`Planner::defers_mapping`].
    fn query(
        mut self,
        plan: &LogicalPlan,
        sampled: Option<&[usize]>,
        options: &Options,
    ) -> Result<(PhysicalPlan, bool)> {
        let mut operators = last_operators(plan);
        let body = operators.first().map_or(plan, Operator::input);
        let mut relation = self.relation(body, sampled.map(|way| &way[operators.len()..]))?;
        let limits = operators.iter().map(|operator| RowLimit::of(&operator.plan)).collect::<Result<Vec<_>>>()?;
        let takes_all = limits.iter().all(|limit| limit.skip == 0 && limit.fetch == usize::MAX);

        let (fragment, row_order) = match relation {
            Relation::Small(_) => {
                for operator in operators.drain(..) {
                    relation = self.apply(operator.plan, vec![relation])?;
                }
                (relation.into_fragment(), RowOrder::SinglePartition)
            }
            // A large result that goes to files is sorted and written in parallel, and never reaches the coordinator.
            Relation::Large(fragment) if options.output.is_some() && takes_all && fragment.rows > 1 => {
                (self.sort(fragment, operators.first())?, RowOrder::Ranged)
            }
            Relation::Large(fragment) => (fragment, RowOrder::Unordered),
        };
        let final_step =
            FinalStep::Rows(RowOutput { schema: fragment.schema.clone(), operators, row_order, is_estimated: false });
        self.stage(fragment, OutputMode::Answer)?;
        Ok((PhysicalPlan { map: self.map, stages: self.stages, final_step }, self.defers_mapping))
    }

    /// Plans a distributed sample sort, which range-partitions the rows at boundaries sampled from them. Equal rows are
    /// first collapsed into a count, since no boundary could divide them.
    fn sort(&mut self, fragment: Fragment, first: Option<&Operator>) -> Result<Fragment> {
        let (schema, rows) = (fragment.schema.clone(), fragment.rows);
        let columns = schema.columns().into_iter().map(Expr::Column).collect();
        let node = Aggregate::try_new(Arc::new(fragment.placeholder()), columns, vec![count(lit(1)).alias("COPIES")])?;
        let counted = self.exchange(fragment, OutputMode::Group(node.clone()))?;

        let keys = match first.map(|first| &first.plan) {
            Some(LogicalPlan::Sort(sort)) => sort.expr.clone(),
            _ => Vec::new(),
        };
        let sort_spec = SortSpec { keys, schema: node.schema.clone() };
        let sample = Fragment::new(BranchSource::SomeGroups(counted, node.clone()), &node.schema, rows);
        let output_mode = OutputMode::Range(sort_spec.clone(), self.gather(Relation::Large(sample))?);
        let ranged =
            self.exchange(Fragment::new(BranchSource::Groups(counted, node.clone()), &node.schema, rows), output_mode)?;
        Ok(Fragment::new(BranchSource::Sorted { counted: (counted, node), ranged, sort_spec }, &schema, rows))
    }
}

/// The query's final sort or limit and the operators above it, lowest first.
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
