//! Plans a whole query: which table is sampled, and which final step makes the answer.

use std::sync::Arc;

use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit};
use firstlight_model::{Input, Options};

use super::choice::{Choices, may_overload_coordinator, sampled_path, union_scan};
use super::grouping_sets::finest_aggregate;
use super::planner::{Fragment, Planner, Relation};
use super::side_estimates::add_estimates;
use crate::analysis::size_limits::SizeLimits;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::analysis::union_scan::UnionScan;
use crate::error::{Error, Result};
use crate::operators::limits::MAX_ROWS;
use crate::operators::{Operator, RowLimit, ScanPath, has_subquery, placeholder, with_inputs};
use crate::physical::{
    Branch, BranchSource, FinalStep, OutputMode, PhysicalPlan, Reduction, RowOrder, RowOutput, SortSpec, StagePlan,
};

/// Lays out any batch query. It reads no data.
pub(crate) fn physical_plan(plan: &LogicalPlan, options: &Options, choices: Choices) -> Result<PhysicalPlan> {
    let planner = |union_scan| Planner::new(SizeLimits::of(options), choices.has_long_lists, union_scan);
    for (paths, union_scan) in scans_to_try(plan, options, choices)? {
        let (path, mut planner) = (&paths[0], planner(union_scan));
        let split = PlanSplit::through_unions(path.clone())?;
        let is_reduced = can_be_reduced(&split, options, choices)?;
        planner.is_only_exact = !is_reduced && (options.blocking || choices.has_side_estimates);
        let final_step = match is_reduced {
            true => planner.reduction(plan, path, &split, choices.has_stages)?,
            false => planner.rows(plan, Some(&path.way()), options)?,
        };
        // Sampling would retain a huge table's raw rows as shuffle data, which early answers are not worth. Without it,
        // a stage streams through them.
        if planner.defers_mapping && paths.iter().map(|it| it.rows_in(&it.needed_blocks())).sum::<u64>() > MAX_ROWS {
            continue;
        }
        // For estimates from the maps' groups, each node evaluates all the other inputs.
        let are_small = |others: Vec<ScanPath>| others.iter().all(|it| SizeLimits::of(options).holds_in_one_stage(it));
        let has_side_estimates = choices.has_side_estimates
            && !planner.defers_mapping
            && (choices.has_long_lists || are_small(broadcast_paths(plan, Some(path))?));
        let mut physical = planner.ending_in(final_step, paths.into_iter().next());
        if has_side_estimates {
            add_estimates(&mut physical, &split);
        }
        if choices.has_side_estimates && matches!(&physical.final_step, FinalStep::Rows(it) if !it.is_estimated) {
            return physical_plan(plan, options, Choices { has_side_estimates: false, ..choices });
        }
        return Ok(physical);
    }
    let mut planner = planner(None);
    let final_step = if choices.has_stages { planner.rows(plan, None, options)? } else { FinalStep::Local };
    Ok(planner.ending_in(final_step, None))
}

/// What map tasks could read, best first: the paths of several branches of a union, or the path of one table.
fn scans_to_try(
    plan: &LogicalPlan,
    options: &Options,
    choices: Choices,
) -> Result<Vec<(Vec<ScanPath>, Option<UnionScan>)>> {
    let (union, single) = match choices.has_stages {
        true => (union_scan(plan, options)?, sampled_path(plan, options)),
        false => (None, PlanSplit::of(plan).map(|split| split.path)),
    };
    let union = union.map(|scan| (scan.paths.clone(), Some(scan).filter(UnionScan::has_several)));
    Ok(union.into_iter().chain(single.map(|path| (vec![path], None))).collect())
}

/// Whether reducers and the coordinator can run all that follows the sampled path's row-wise operators.
fn can_be_reduced(split: &PlanSplit, options: &Options, choices: Choices) -> Result<bool> {
    let Choices { has_stages, has_long_lists, gathers_unions, .. } = choices;
    if !has_stages {
        return Ok(true);
    }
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
    fn ending_in(self, final_step: FinalStep, sampled: Option<ScanPath>) -> PhysicalPlan {
        PhysicalPlan { sampled, map: self.map, stages: self.stages, final_step }
    }

    /// Plans a query that ends in [`FinalStep::Reduce`]. `split` is along the sampled `path`.
    fn reduction(
        &mut self,
        plan: &LogicalPlan,
        path: &ScanPath,
        split: &PlanSplit,
        has_stage: bool,
    ) -> Result<FinalStep> {
        let mapped = split.path.row_wise();
        let above = &path.operators[mapped.len() + usize::from(split.grouping.is_some())..];
        let (state, node, above) = if has_stage {
            let aggregate = &path.operators[mapped.len()].plan;
            let (state, node) = self.estimated_aggregate(aggregate, &path.way()[above.len()..], split)?;
            (state, Some(node), above.iter().map(|it| self.above_the_aggregate(it)).collect::<Result<_>>()?)
        } else {
            // Every other input is small, so there is nowhere to cut.
            let scan = path.operators.first().map_or(plan, Operator::input).clone();
            let branch =
                Branch { operators: mapped.to_vec(), ..Branch::new(BranchSource::Scan { scan, sampled: true }) };
            self.map = Some((branch, split.grouping.clone().map_or(OutputMode::Keep, OutputMode::Group)));
            (Input::State, split.grouping.clone(), above.to_vec())
        };
        Ok(FinalStep::Reduce(Reduction { path: path.clone(), node, state, above, has_stage }))
    }

    /// Plans the sampled table's `aggregate` and all beneath it. Returns where its state is, and the node that gives it.
    fn estimated_aggregate(
        &mut self,
        aggregate: &LogicalPlan,
        sampled: &[usize],
        split: &PlanSplit,
    ) -> Result<(Input, Aggregate)> {
        if let LogicalPlan::Aggregate(sets) = aggregate
            && let Some(finest) = finest_aggregate(sets, self.size_limits)
        {
            let (groups, finest) = self.estimated_aggregate(&LogicalPlan::Aggregate(finest), sampled, split)?;
            let mut sets = sets.clone();
            sets.input = finest.input.clone();
            let stage_plan = StagePlan::new(Vec::new(), OutputMode::Observe(sets.clone(), split.joint_calls()));
            let stage = self.add(StagePlan { rolled_up: Some((groups, finest)), ..stage_plan });
            return Ok((Input::Partitioned(stage), sets));
        }
        self.estimates = true;
        let groups = self.relation(aggregate, Some(sampled))?.into_fragment();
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
        Ok((state, node))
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

    /// Plans a query that ends in [`FinalStep::Rows`].
    fn rows(&mut self, plan: &LogicalPlan, sampled: Option<&[usize]>, options: &Options) -> Result<FinalStep> {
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
        Ok(final_step)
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
