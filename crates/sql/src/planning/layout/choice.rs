//! Decides whether a query needs several stages, and those parts of their layout that depend on the data.
//!
//! Invariant: the choice depends on the query, its tables and the `small_rows` option, and not on the seed or the
//! cluster, so neither can change the order of an answer's rows. A query that is too costly to
//! [sample](within_work_limit) is assumed to be large.

use std::cmp::Reverse;

use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit};
use firstlight_compute::Page;
use firstlight_model::{Options, Plan};

use super::grouping_sets::{finest_aggregate, pays_to_roll_up};
use super::value_lists::{VALUE, counted_values, ranked_values};
use crate::analysis::size_limits::SizeLimits;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::analysis::union_scan::UnionScan;
use crate::error::Result;
use crate::language::count_distinct::may_have_long_lists;
use crate::operators::{Grouping, Operator, Pipeline, ScanPath, SharedInput, Sink, shared_partition_keys};
use crate::planning::sample::{PlanningSample, within_work_limit};

/// The most distinct values that one group may list. Capture-recapture overcounts values that recur only in nearby
/// blocks several times over, so this is generous.
const LONGEST_LIST: u64 = 50_000_000;

/// The limit for a percentile, whose list also holds counts and keeps growing, since its values are seldom ids.
const LONGEST_RANKED_LIST: u64 = 8_000_000;

/// The most groups that a query with two aggregates, or a branch of a `UNION ALL`, may send to the coordinator. That merges a copy
/// from every partition for every estimate, and cannot spill them.
const MAX_GATHERED_GROUPS: u64 = 1_000_000;

/// The most groups over which the coordinator runs a window function for an estimate.
const MAX_ESTIMATED_GROUPS: u64 = 4_000_000;

/// The choices that need a planning sample. They are made at submission and stored in the plan, so that every node lays
/// the stages out alike.
#[derive(Clone, Copy)]
pub(crate) struct Choices {
    /// Whether maps, reducers and the coordinator alone would leave too much work or data to one node.
    pub has_stages: bool,
    pub has_long_lists: bool,
    pub gathers_unions: bool,
    /// Whether stages that go on past the aggregate have [a path for estimates](super::side_estimates) beside them.
    pub has_side_estimates: bool,
}

impl Choices {
    pub(crate) fn make(plan: &LogicalPlan, options: &Options) -> Result<Choices> {
        let split = PlanSplit::of(plan);
        let has_long_lists = has_long_lists(plan, split.as_ref().and_then(|it| it.grouping.as_ref()), options)?;
        let fit = if has_long_lists { Fit::Nothing } else { fit_without_stages(plan, split.as_ref(), options)? };
        let has_stages = fit != Fit::Everything;
        // A receipt is the result over the whole cut, which for percentiles only the sorting stages can give.
        let has_side_estimates = !options.blocking && (fit == Fit::Estimates || has_long_lists && !options.receipt);
        let gathers_unions = has_stages && gathers_unions(plan, options)?;
        Ok(Choices { has_stages, has_long_lists, gathers_unions, has_side_estimates })
    }

    pub(crate) fn stored_in(plan: &Plan) -> Choices {
        Choices {
            has_stages: !plan.stage_graph.is_empty(),
            has_long_lists: plan.planner.has_long_lists,
            gathers_unions: plan.planner.gathers_unions,
            has_side_estimates: plan.is_observed(),
        }
    }
}

/// Which of a query's answers can do without stages.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fit {
    Everything,
    /// The coordinator may lack the memory for a window function. It can skip an estimate, but not the exact answer.
    Estimates,
    Nothing,
}

/// The path of the table that a multi-stage plan samples: the largest, unless all are small. Then it is the
/// largest that [overloads a window function](overloads_window), since a sampled table's rows are always spread.
pub(super) fn sampled_path(plan: &LogicalPlan, options: &Options) -> Option<ScanPath> {
    // Between two scans of one table, prefer the one whose rows drive the result to one that a join only looks up.
    let is_looked_in = |path: &ScanPath| {
        path.operators.iter().any(|operator| matches!(operator.plan, LogicalPlan::Join(_)) && !operator.is_row_wise())
    };
    let large = ScanPath::all_in(plan).into_iter().filter(|path| !SizeLimits::of(options).holds_in_stages(path));
    let is_windowed = |path: &ScanPath| overloads_window(path, options) || groups_may_overload_window(path, options);
    let windowed = || ScanPath::all_in(plan).into_iter().filter(is_windowed);
    let rank = |path: &ScanPath| (Reverse(path.table_rows()), is_looked_in(path));
    large.min_by_key(rank).or_else(|| windowed().min_by_key(rank))
}

/// Whether the table's rows go straight to a window function that stages could spread, and are too many for one node.
fn overloads_window(path: &ScanPath, options: &Options) -> bool {
    let barrier = path.operators.get(path.row_wise().len()).map(|operator| &operator.plan);
    barrier.is_some_and(is_partitioned_window)
        && path.rows_in(&path.needed_blocks()) > SizeLimits::of(options).rows_in_a_window(&path.schema)
}

/// Whether the table's groups go to such a function, and could be too many.
fn groups_may_overload_window(path: &ScanPath, options: &Options) -> bool {
    let above = &path.operators[path.row_wise().len()..];
    let window = above.iter().find(|operator| is_partitioned_window(&operator.plan));
    window.filter(|_| above[0].is_aggregate()).is_some_and(|window| {
        path.rows_in(&path.needed_blocks()) > SizeLimits::of(options).rows_in_a_window(window.input().schema())
    })
}

fn is_partitioned_window(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Window(window) if !shared_partition_keys(window).is_empty())
}

/// The branches of a union that are sampled in place of the largest table, which is one of them. It may be small.
pub(super) fn union_scan(plan: &LogicalPlan, options: &Options) -> Result<Option<UnionScan>> {
    let largest_small = || ScanPath::all_in(plan).into_iter().min_by_key(|path| Reverse(path.table_rows()));
    let Some(largest) = sampled_path(plan, options).or_else(largest_small) else { return Ok(None) };
    UnionScan::around(&largest, SizeLimits::of(options))
}

/// Whether the sampled table's aggregate goes on to a `UNION ALL` whose branches are all small enough for the
/// coordinator. The sampled branch is then estimated as if it stood alone, and the others are exact.
fn gathers_unions(plan: &LogicalPlan, options: &Options) -> Result<bool> {
    let first_branch = union_scan(plan, options)?.map(|mut scan| scan.paths.swap_remove(0));
    let split = first_branch.or_else(|| sampled_path(plan, options)).map(PlanSplit::through_unions).transpose()?;
    let Some(split) = split.filter(|split| split.is_estimated() && options.output.is_none()) else { return Ok(false) };
    let unions = split.on_coordinator.iter().filter(|operator| operator.is_union());
    let branches = Vec::from_iter(unions.flat_map(|union| union.plan.inputs()));
    let look = || branches.iter().try_fold(true, |all, branch| Ok(all && has_few_rows(branch)?));
    Ok(!branches.is_empty() && within_work_limit(look)?.unwrap_or(false))
}

fn has_few_rows(branch: &LogicalPlan) -> Result<bool> {
    // The `small_rows` option is no guide here: it limits what a node reads, and these rows are results.
    let is_small = |path: &ScanPath| SizeLimits::of(&Options::default()).holds_in_stages(path);
    if branch.max_rows().is_some_and(|rows| rows as u64 <= MAX_GATHERED_GROUPS)
        || ScanPath::all_in(branch).iter().all(is_small)
    {
        return Ok(true);
    }
    match PlanningSample::of(branch)? {
        Some(sample) if sample.split.grouping.is_some() => {
            Ok(groups_reaching_coordinator(&sample)? <= MAX_GATHERED_GROUPS)
        }
        _ => Ok(false),
    }
}

fn fit_without_stages(plan: &LogicalPlan, split: Option<&PlanSplit>, options: &Options) -> Result<Fit> {
    let broadcast = broadcast_paths(plan, split.map(|split| &split.path))?;
    if !broadcast.iter().all(|path| SizeLimits::of(options).holds_in_one_stage(path))
        || union_scan(plan, options)?.is_some_and(|scan| scan.needs_stages)
        || split.is_some_and(|split| overloads_window(&split.path, options))
        || split.map_or(Ok(false), |split| is_better_rolled_up(plan, split, options))?
    {
        return Ok(Fit::Nothing);
    }
    split.map_or(Ok(Fit::Everything), |split| fit_on_coordinator(plan, split, options))
}

/// Whether a stage should make [the grouping sets](super::grouping_sets) of the first aggregate.
fn is_better_rolled_up(plan: &LogicalPlan, split: &PlanSplit, options: &Options) -> Result<bool> {
    let limits = SizeLimits::of(options);
    let Some(finest) = split.grouping.as_ref().and_then(|node| finest_aggregate(node, limits)) else {
        return Ok(false);
    };
    let rows = split.path.rows_in(&split.needed_blocks()?);
    // Stages would cost any other query its estimates.
    let keeps_estimates = split.is_estimated()
        && lists(&finest).next().is_none()
        && split.on_coordinator.iter().all(|operator| SharedInput::of(&operator.plan).is_none())
        && !may_overload_coordinator(split, options)?;
    if rows <= limits.rows_in_stages() || !keeps_estimates {
        return Ok(false);
    }
    let look = || PlanningSample::of(plan)?.map_or(Ok(0), |it| count_groups(&it, &finest, |page| Ok(page.clone())));
    Ok(within_work_limit(look)?.is_some_and(|groups| pays_to_roll_up(groups, rows, limits)))
}

fn fit_on_coordinator(plan: &LogicalPlan, split: &PlanSplit, options: &Options) -> Result<Fit> {
    let (size_limits, overloads_coordinator) = (SizeLimits::of(options), may_overload_coordinator(split, options)?);
    let regroups = split.regrouping.as_ref().is_some_and(|node| !node.group_expr.is_empty());
    let window = split.on_coordinator.iter().find(|it| is_partitioned_window(&it.plan));
    let small = window.map_or(size_limits.rows_in_stages(), |it| size_limits.rows_in_a_window(it.input().schema()));
    let unnests =
        split.grouping.is_none() && split.on_coordinator.iter().any(|it| matches!(it.plan, LogicalPlan::Unnest(_)));
    let small = if unnests { small.min(size_limits.rows_to_unnest()) } else { small };
    if !(overloads_coordinator || regroups) || split.path.rows_in(&split.needed_blocks()?) <= small {
        return Ok(Fit::Everything);
    }
    // With no aggregate to shrink them, all of those rows may reach the coordinator.
    if split.grouping.is_none() {
        return Ok(Fit::Nothing);
    }
    // Stages cost a query that is not estimated nothing, so it takes them sooner.
    let most = if regroups || window.is_none() && !split.is_estimated() {
        options.small_rows.unwrap_or(MAX_GATHERED_GROUPS)
    } else {
        small
    };
    let look = || PlanningSample::of(plan)?.map_or(Ok(0), |sample| groups_reaching_coordinator(&sample));
    Ok(match within_work_limit(look)? {
        Some(groups) if groups <= most => Fit::Everything,
        Some(..=MAX_ESTIMATED_GROUPS) if window.is_some() && split.is_estimated() => Fit::Estimates,
        _ => Fit::Nothing,
    })
}

/// Whether the coordinator would run, on an unlimited number of rows, an operator that stages could distribute.
pub(super) fn may_overload_coordinator(split: &PlanSplit, options: &Options) -> Result<bool> {
    let can_be_spread = |operator: &Operator| match &operator.plan {
        LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Union(_) | LogicalPlan::Unnest(_) => true,
        other => is_partitioned_window(other),
    };
    let does_more_than_merge = options.output.is_some() || split.on_coordinator.iter().any(can_be_spread);
    Ok(does_more_than_merge && !split.is_limited()?)
}

/// Whether a typical group of the first aggregate would have more distinct values to count or rank than one node should
/// hold.
fn has_long_lists(plan: &LogicalPlan, first: Option<&Aggregate>, options: &Options) -> Result<bool> {
    let Some(node) = first else { return Ok(false) };
    // Consult the index first, so that most queries need no planning sample.
    let is_suspect = |value: &Expr| {
        let by_index = |path: &ScanPath| may_have_long_lists(path, &node.group_expr, value);
        options.small_rows.is_some() || ScanPath::all_in(&node.input).iter().any(by_index)
    };
    if !lists(node).any(|(value, _)| is_suspect(&value)) {
        return Ok(false);
    }
    Ok(within_work_limit(|| sees_long_lists(plan, options))?.unwrap_or(true))
}

/// The expressions whose values an aggregate keeps in lists, each with the longest list allowed.
fn lists(node: &Aggregate) -> impl Iterator<Item = (Expr, u64)> {
    let counted = counted_values(node).into_iter().flatten().map(|value| (value, LONGEST_LIST));
    counted.chain(ranked_values(node).into_iter().flatten().map(|(value, _)| (value, LONGEST_RANKED_LIST)))
}

fn sees_long_lists(plan: &LogicalPlan, options: &Options) -> Result<bool> {
    let Some(planning_sample) = PlanningSample::of(plan)? else { return Ok(false) };
    let Some(node) = &planning_sample.split.grouping else { return Ok(false) };
    let groups_by = |extra: Expr| {
        let keys = node.group_expr.iter().cloned().chain([extra.alias(VALUE)]).collect();
        count_groups(&planning_sample, &Aggregate::try_new(node.input.clone(), keys, Vec::new())?, |page| {
            Ok(page.clone())
        })
    };
    // A list's average length is the number of (keys, value) pairs divided by the number of groups.
    let groups = groups_by(lit(0))?;
    for (value, longest) in lists(node) {
        if groups_by(value)? > options.small_rows.unwrap_or(longest).saturating_mul(groups) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Estimates the number of groups in the last aggregate that the reducers run.
fn groups_reaching_coordinator(planning_sample: &PlanningSample) -> Result<u64> {
    let Some(first) = &planning_sample.split.grouping else { return Ok(0) };
    let Some(second) = &planning_sample.split.regrouping else {
        return count_groups(planning_sample, first, |page| Ok(page.clone()));
    };
    let (first_grouping, second) = (Grouping::new(first, false)?, Grouping::new(second, false)?);
    let pipeline = Pipeline::new(&planning_sample.split.on_reducers)?;
    count_groups(planning_sample, first, |page| {
        // A query may fail on part of its input, as at an early cut. That says nothing of its size, so count no groups.
        page_of(&second, |sink| pipeline.run(first_grouping.evaluate(page)?, sink))
            .or_else(|_| page_of(&second, |_| Ok(())))
    })
}

/// Estimates the number of groups in the whole table by capture-recapture (the Lincoln-Petersen estimator) on two
/// blocks. `then` maps a page of `node`'s state to the page whose keys are counted.
fn count_groups(
    planning_sample: &PlanningSample,
    node: &Aggregate,
    then: impl Fn(&Page) -> Result<Page>,
) -> Result<u64> {
    let Recapture { here, there, again, blocks, .. } = Recapture::of(planning_sample, node, then)?;
    // There can be no more groups than if no key recurred in any other block.
    let if_none_recur = here.max(there) * blocks;
    Ok((here * there).checked_div(again).map_or(if_none_recur, |it| it.min(if_none_recur)) as u64)
}

/// About how many rows `node` aggregates, and a high estimate of its groups: as if every block had as many new ones as one of
/// the two that are looked at. Unlike capture-recapture, that is not misled by a few common keys among many rare ones. `None`
/// if no sample can be taken.
pub(super) fn rows_and_most_groups(node: &Aggregate) -> Result<Option<(u64, u64)>> {
    let Some(sample) = PlanningSample::of(&LogicalPlan::Aggregate(node.clone()))? else { return Ok(None) };
    let Some(node) = &sample.split.grouping else { return Ok(None) };
    let Recapture { here, there, again, blocks, rows } = Recapture::of(&sample, node, |page| Ok(page.clone()))?;
    Ok(Some(((rows * blocks / 2) as u64, (again + here.max(there).saturating_sub(again) * blocks) as u64)))
}

/// The numbers of keys in two of so many `blocks`, and in both, with the `rows` that the two gave.
struct Recapture {
    here: usize,
    there: usize,
    again: usize,
    blocks: usize,
    rows: usize,
}

impl Recapture {
    fn of(
        planning_sample: &PlanningSample,
        node: &Aggregate,
        then: impl Fn(&Page) -> Result<Page>,
    ) -> Result<Recapture> {
        let (grouping, blocks) = (Grouping::new(node, false)?, planning_sample.split.needed_blocks()?);
        let mut rows = 0;
        let mut seen_in = |place: usize| {
            let block = blocks.iter().nth(place).expect("a planning sample has blocks");
            let count_and_group = |sink: Sink<'_>| {
                planning_sample.read(block, &mut |batch| {
                    rows += batch.count;
                    sink(batch)
                })
            };
            then(&page_of(&grouping, count_and_group)?)
        };
        let (here, there) = (seen_in(blocks.len() / 4)?, seen_in(blocks.len() * 3 / 4)?);
        let again = here.hashes().iter().filter(|hash| there.hashes().binary_search(hash).is_ok()).count();
        Ok(Recapture { here: here.rows(), there: there.rows(), again, blocks: blocks.len(), rows })
    }
}

fn page_of(grouping: &Grouping, produce: impl FnOnce(Sink<'_>) -> Result<()>) -> Result<Page> {
    let mut grouper = grouping.aggregation.grouper();
    produce(&mut |rows| grouping.update(&mut grouper, &rows))?;
    Ok(grouper.finish(None)?)
}
