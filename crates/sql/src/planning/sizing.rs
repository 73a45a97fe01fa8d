//! Sizes the stored plan: the blocks to read, the numbers of maps and reducers, and how many blocks to observe.
//!
//! The last two depend on how large the aggregate state will grow: see [`StateForecast`].

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::Request;
use firstlight_model::{BlockId, BlockSet, Plan, PlannerFlags, Scan, StageGraph, Work};

use super::depth::{share_to_take, with_slack};
use super::forecast::{StateForecast, max_groups};
use super::kept_sample::NeededSample;
use super::lookup::listed_blocks;
use super::neediest::{neediest_first, small_blocks_first};
use super::sample;
use super::union_sample::starting_with_samples;
use crate::analysis::block_statistics::{block_statistics, union_statistics};
use crate::analysis::derived::is_roll_up;
use crate::analysis::sample_key::KeyUse;
use crate::analysis::split::PlanSplit;
use crate::analysis::union_scan::UnionScan;
use crate::error::Result;
use crate::execution::mapper::Mapper;
use crate::execution::replication::REPLICATED_GROUPS_MAX;
use crate::language::{Query, Tables};
use crate::operators::limits::{MAX_ROWS, too_many_rows};
use crate::operators::{Operator, ScanPath, SharedInput, local};

/// Every node sends a slice to every reducer for each estimate. So beyond this many, reducers are added only to keep each
/// one's state below [`LARGE_REDUCER_FACTOR`] times the usual.
pub(crate) const MANY_REDUCERS: u32 = 200;
const LARGE_REDUCER_FACTOR: u32 = 64;
pub(super) const STATE_BYTES_FOR_A_REDUCER: f64 = (4 << 20) as f64;
/// The reducers allowed for a state that stays small only because its keys recur. Every node still sends its own copy
/// of each group, and merging those takes several reducers.
const REDUCERS_FOR_RECURRING_KEYS: u32 = 32;
/// Up to that many, a reducer is to receive no more than this of those copies. Each further reducer is one more node
/// that every estimate waits for, and forecasts of small states are often several times too high.
const RECEIVED_BYTES_FOR_A_REDUCER: f64 = (64 << 20) as f64;
/// Among this many nodes some are always saturated, and each round waits for the slowest reducer. So there, a state that
/// calls for reducers in this range gets more than the fewest only to keep each one's copies below this.
const MANY_NODES: u32 = 128;
const MIDDLING_REDUCERS: RangeInclusive<u32> = 12..=64;
const RECEIVED_BYTES_AMONG_MANY: f64 = (256 << 20) as f64;

/// A plan lists at most so many stretches of its table, in about 20 KB. Mappers prune the blocks that lie between more.
const RANGES_MAX: usize = 2048;
/// Mappers have no lists of ids to prune by, so a lookup may list more.
const LOOKUP_RANGES_MAX: usize = 16 << 10;
/// An id that is in under one block in this many has too few sampled rows to be worth reading the sample for.
const LOOKUP_ONE_IN: u64 = 8;

/// A block that is wholly in the sample has no chunk, so its rows are never retired, and stay scaled up to the end. The
/// room for unseen rows covers so many.
const UNRETIRED_ROWS_MAX: u64 = 3;
/// Each refresh that narrows passes over all the distinct values. With more, that doubles the cost of the exact answer.
const RETIRED_GROUPS_MAX: f64 = 4e6;
/// A larger block is wholly in the sample only if its rows are extreme, and those are not scaled.
const WHOLLY_DRAWN_ROWS_MAX: u64 = 32;

/// Gives a plan that has no stages its scan, its reducers and its estimates.
pub(super) fn by_forecast(
    mut plan: Plan,
    request: &Request,
    query: &Query,
    split: PlanSplit,
    broadcast: &[ScanPath],
) -> Result<Plan> {
    let broadcast_rows = broadcast.iter().map(|path| path.rows_in(&path.needed_blocks())).sum::<u64>();
    let options = &request.options;

    let needed = sample::needed_blocks(&query.plan, &split)?;
    // A result that is certain to be too large is refused before any work is done.
    if split.passes_every_row() && !split.is_limited()? && split.path.rows_in(&needed) > MAX_ROWS {
        return Err(too_many_rows());
    }
    let rows = split.path.rows_in(&needed) as f64;
    let unsampled = |is_costly| StateForecast::unsampled(&split, rows, is_costly);
    set_scan(&mut plan, request, &split.path, needed);

    let rolls_up = is_roll_up(&split) && KeyUse::of(&split).is_none();
    let run_sample = || {
        let evaluated = PlanSplit::of(&local::evaluate_subqueries(query.plan.clone())?);
        // Every node holds the lowest level of the table's sample, and unlike a block it is typical of a sorted table.
        let kept = (split.is_estimated() || rolls_up).then(|| NeededSample::of(&split.path, &plan, 0.0)).flatten();
        let scanned = kept.as_ref().map_or_else(|| plan.clone(), |kept| kept.start(plan.clone()));
        let mapper = Mapper::new(evaluated.as_ref().unwrap_or(&split), &scanned)?;
        // A corrupt block is left for the job to report. Otherwise the seed, which picks the first block, would decide
        // whether a submission is refused.
        let forecast =
            StateForecast::measure(&mapper, &split, &plan, kept.as_ref()).unwrap_or_else(|_| unsampled(true));
        Ok((forecast, !mapper.grouping.aggregation.measures().is_empty()))
    };
    let may_sample = broadcast_rows <= sample::affordable_broadcast_rows(plan.weight) && !request.skip_planning_sample;
    let measured = if may_sample { sample::within_work_limit(run_sample)? } else { None };
    // Assuming that the query is estimable costs at most some observations that nobody reads.
    let (forecast, estimable) = measured.unwrap_or_else(|| (unsampled(!request.skip_planning_sample), true));
    let mut wanted = forecast.reducers();
    // Extrapolation overestimates when keys recur across blocks, so cap it by the keys' ranges if those are known.
    if wanted.min(request.threads) > REDUCERS_FOR_RECURRING_KEYS
        && forecast.group_bytes > 0.0
        && let Some(most) = max_groups(&split)
    {
        wanted = wanted.min(reducers_for(forecast.group_bytes * most).max(REDUCERS_FOR_RECURRING_KEYS));
    }
    let for_copies = forecast.bytes_sent_by(request.placement.node_count(), rows) / RECEIVED_BYTES_FOR_A_REDUCER;
    wanted = wanted.max((for_copies.ceil() as u32).min(REDUCERS_FOR_RECURRING_KEYS));
    wanted = fewer_among_many_nodes(wanted, &forecast, request.placement.node_count(), rows, || max_groups(&split));
    plan.reducers = options.reducers.unwrap_or(affordable_reducers(wanted, request.threads)).max(1);
    if let Some(key_use) = KeyUse::of(&split).filter(|it| it.design.counts_keys() && !options.blocking)
        && let Some(mut sampled) = starting_with_sample(&plan, request, &split.path, 1.0)
    {
        let can_retire = match key_use.nested {
            None => forecast.affordable_share(&split) >= 1.0,
            // Blocks split keys, so they retire no inner aggregate. A receipt could not tell which rows they have repeated.
            Some(_) if options.receipt || !key_use.design.has_distinct_inner_groups() => false,
            Some(_) => options.until_error.is_some() || forecast.groups_in_table() <= RETIRED_GROUPS_MAX,
        };
        // A block that is wholly in the sample could retire nothing.
        sampled.planner.retires = can_retire && unretired_blocks(&split.path, &plan.scan, &sampled.scan).is_empty();
        return Ok(sampled);
    }
    let can_replicate = forecast.groups() <= REPLICATED_GROUPS_MAX as f64;
    if rolls_up && !options.blocking && can_replicate {
        // Blocks give a roll-up no intervals.
        let estimated = with_estimates(plan.clone(), request, &split, Some(&forecast));
        return Ok(if estimated.scan.has_sample() { estimated } else { plan });
    }
    let shares_groups = split.on_coordinator.iter().any(|operator| SharedInput::of(&operator.plan).is_some());
    if !estimable || shares_groups && !can_replicate || !split.is_estimated() || options.blocking {
        return Ok(plan);
    }
    Ok(with_estimates(plan, request, &split, Some(&forecast)))
}

pub(super) fn reducers_for(state_bytes: f64) -> u32 {
    (state_bytes / STATE_BYTES_FOR_A_REDUCER).ceil() as u32
}

/// See [`MANY_NODES`], and `journal/500-what-saturated-nodes-cost.md`.
fn fewer_among_many_nodes(
    wanted: u32,
    forecast: &StateForecast,
    nodes: u32,
    rows: f64,
    max_groups: impl FnOnce() -> Option<f64>,
) -> u32 {
    if nodes < MANY_NODES || forecast.group_bytes == 0.0 || !MIDDLING_REDUCERS.contains(&wanted) {
        return wanted;
    }
    let most_bytes = max_groups().map_or(f64::MAX, |groups| groups * forecast.group_bytes * f64::from(nodes));
    let for_copies = forecast.bytes_sent_by(nodes, rows).min(most_bytes) / RECEIVED_BYTES_AMONG_MANY;
    (for_copies.ceil() as u32).clamp(*MIDDLING_REDUCERS.start(), wanted)
}

fn affordable_reducers(wanted: u32, threads: u32) -> u32 {
    wanted.min(threads).min((wanted / LARGE_REDUCER_FACTOR).clamp(MANY_REDUCERS, Request::REDUCERS_MAX))
}

/// Readies a plan's scan for estimates, which start with the table's kept sample if it has one. `forecast` is from the
/// planning sample, if one was taken.
pub(crate) fn with_estimates(
    plan: Plan,
    request: &Request,
    split: &PlanSplit,
    forecast: Option<&StateForecast>,
) -> Plan {
    let forecast = forecast.unwrap_or(&StateForecast::DEFAULT);
    // A job that is to stop early has no exact answer to delay.
    let (affordable, needed) = match request.options.until_error {
        Some(_) => (1.0, 1.0),
        None => (
            forecast.affordable_share(split),
            share_to_take(forecast.needed_share.map(|share| with_slack(share, plan.weight)), split.path.table_rows()),
        ),
    };
    // A block of the sample that cannot be read is left for the job to report.
    let order = |scan: Scan| match request.options.neediest_first {
        true => neediest_first(scan.clone(), split).unwrap_or(scan),
        false => small_blocks_first(scan, &split.path.table),
    };
    if let Some(mut sampled) = with_sample_and_order(&plan, request, &split.path, needed.min(affordable), order) {
        // Stages that sort long lists estimate from the lowest levels alone.
        sampled.planner.retires = affordable >= 1.0
            && !plan.planner.has_long_lists
            && unretired_rows(&split.path, &plan.scan, &sampled.scan) <= UNRETIRED_ROWS_MAX;
        return sampled;
    }
    // Only estimates that start from blocks need the extreme and the rare ones early.
    let weight = |block| split.path.table.weight(block);
    let scan = firstlight_estimator::prioritize_scan(plan.scan, weight, &block_statistics(split));
    Plan { observed_ranks: observed_ranks(&scan, forecast), scan, ..plan }
}

/// The blocks that a `plain` scan needs, and that have no chunk once it is `sampled`.
fn unretired_blocks(path: &ScanPath, plain: &Scan, sampled: &Scan) -> Vec<BlockId> {
    let left_out = BlockSet::from_iter(plain.needed()).minus(&sampled.needed().collect());
    left_out.iter().filter(|&block| path.table.is_covered_by_sample(block)).collect()
}

/// The drawn rows of those blocks.
fn unretired_rows(path: &ScanPath, plain: &Scan, sampled: &Scan) -> u64 {
    let rows = unretired_blocks(path, plain, sampled).into_iter().map(|block| path.rows_in_block(block).max(1));
    rows.filter(|&rows| rows <= WHOLLY_DRAWN_ROWS_MAX).sum()
}

/// Like [`with_estimates`], for a scan of several branches of a union.
pub(crate) fn with_union_estimates(plan: Plan, request: &Request, union_scan: &UnionScan) -> Result<Plan> {
    let rescan = |blocks| scan_of(&plan, request, &union_scan.paths[0], union_scan.block_count(), blocks);
    if let Some(plan) = starting_with_samples(&plan, union_scan, rescan)? {
        return Ok(plan);
    }
    let statistics = union_statistics(union_scan, |split| Ok(block_statistics(split)))?;
    let scan = firstlight_estimator::prioritize_scan(plan.scan, |block| union_scan.weight(block), &statistics);
    Ok(Plan { observed_ranks: observed_ranks(&scan, &StateForecast::DEFAULT), scan, ..plan })
}

fn observed_ranks(scan: &Scan, forecast: &StateForecast) -> u32 {
    // Take-all blocks must be observed too, since that is how the estimator separates their rows from the sampled ones.
    firstlight_estimator::observed_ranks(forecast.groups_in_a_block) + scan.take_all().len() as u32
}

/// The same plan, starting with at most about this `share` of the table's rows from its kept sample, if it has one to use.
pub(crate) fn starting_with_sample(plan: &Plan, request: &Request, path: &ScanPath, share: f64) -> Option<Plan> {
    with_sample_and_order(plan, request, path, share, |scan| scan)
}

/// The same, with the table's own blocks in the `order` that is made of their random one.
fn with_sample_and_order(
    plan: &Plan,
    request: &Request,
    path: &ScanPath,
    share: f64,
    order: impl FnOnce(Scan) -> Scan,
) -> Option<Plan> {
    let (kept, mut plan) = (NeededSample::of(path, plan, share)?, plan.clone());
    plan.scan = order(scan_of(&plan, request, path, path.table.block_count(), kept.later_blocks()));
    Some(kept.start(plan))
}

/// A plan with its tables pinned and an empty scan, which each planner then fills in.
pub(crate) fn base_plan(
    request: &Request,
    query: &Query,
    tables: &Tables,
    sampled: Option<&ScanPath>,
    broadcast: &[ScanPath],
) -> Plan {
    let whole_weight = sampled.map_or(0, weight_of_other_branches);
    let sampled = sampled.map(|path| &path.name);
    let pin = |name: &String| tables[name].pin(name);
    // A table that the optimiser eliminated is pinned too, because every node plans the text again and must resolve it.
    let is_broadcast = |name: &&String| Some(*name) != sampled || broadcast.iter().any(|path| &path.name == *name);
    let options = &request.options;
    let seed = options.seed.unwrap_or_default();
    Plan {
        nonce: rand::random(),
        user: request.user.clone(),
        submitted: request.submitted,
        work: Work::Sql(request.sql.clone()),
        digest: query.digest,
        options: options.clone(),
        sampled: sampled.map(pin),
        whole: query.mentioned.iter().filter(is_broadcast).map(pin).collect(),
        scan: Scan::new(seed, 1, 0..0),
        weight: 0,
        reducers: 1,
        stage_graph: StageGraph::default(),
        planner: PlannerFlags { edition: request.edition, former_now: request.former_now, ..PlannerFlags::default() },
        observed_ranks: 0,
        continuous: None,
        whole_weight,
        branches: Vec::new(),
        freshness: Default::default(),
        statement: None,
        change: None,
        constants: Vec::new(),
        is_private: false,
        explanation: None,
        known_answer: None,
    }
}

/// The needed rows of the other branches of each `UNION ALL` on the sampled `path`, in the unit of that path's weights.
fn weight_of_other_branches(path: &ScanPath) -> u64 {
    let unions = path.operators.iter().filter(|operator| operator.is_union());
    unions.flat_map(Operator::other_inputs).map(|branch| weight_of_branch(branch, path)).sum()
}

/// A join counts for its larger side, as it does in the sampled branch.
fn weight_of_branch(branch: &LogicalPlan, sampled: &ScanPath) -> u64 {
    let weight = |path: &ScanPath| sampled.in_own_unit(path, path.table.weight_of(&path.needed_blocks()));
    let paths = ScanPath::all_in(branch);
    let Some(largest) = paths.iter().min_by_key(|path| Reverse(path.table_rows())) else { return 0 };
    let unions = largest.operators.iter().filter(|operator| operator.is_union());
    weight(largest) + unions.flat_map(Operator::other_inputs).map(|it| weight_of_branch(it, sampled)).sum::<u64>()
}

/// Assigns the `needed` blocks to maps, in the random order that the plan's seed gives.
pub(crate) fn set_scan(plan: &mut Plan, request: &Request, path: &ScanPath, mut needed: BlockSet) {
    let mut ranges_max = RANGES_MAX;
    if let Some(listed) = listed_blocks(path) {
        let (unlisted_weight, listed) = (path.table.weight_of(&needed), needed.intersection(&listed));
        plan.planner.is_lookup = LOOKUP_ONE_IN * path.table.weight_of(&listed) <= unlisted_weight;
        (needed, ranges_max) = (listed, LOOKUP_RANGES_MAX);
    }
    plan.planner.mappers_prune |= needed.coarsen(ranges_max) || !path.table.zones().is_per_block();
    plan.weight = path.table.weight_of(&needed);
    plan.scan = scan_of(plan, request, path, path.table.block_count(), needed);
}

/// Like [`set_scan`], for the needed blocks of several branches of a union.
pub(crate) fn set_union_scan(plan: &mut Plan, request: &Request, union_scan: &UnionScan) -> Result<()> {
    let (first, mut needed) = (&union_scan.paths[0], union_scan.needed_blocks()?);
    plan.planner.mappers_prune |= needed.coarsen(RANGES_MAX) || !union_scan.zones().is_per_block();
    plan.weight = union_scan.weight_of(&needed);
    plan.scan = scan_of(plan, request, first, union_scan.block_count(), needed);
    let unions = union_scan.divide(first).1.iter().filter(|operator| operator.is_union());
    let whole = unions.flat_map(Operator::other_inputs).chain(&union_scan.rest);
    plan.whole_weight = whole.map(|branch| weight_of_branch(branch, first)).sum();
    Ok(())
}

/// A scan of the `needed` ones of so many `blocks`, the first of which are those of the table of `path`.
fn scan_of(plan: &Plan, request: &Request, path: &ScanPath, blocks: BlockId, needed: BlockSet) -> Scan {
    let maps = request.options.maps.unwrap_or(Scan::maps_for(&request.placement, blocks));
    Scan::new(plan.scan.seed(), maps, needed)
        .placed_on(&request.placement)
        .numbered_by(path.table.numbering())
        .in_order_of_table(blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_many_nodes_a_middling_state_has_few_reducers_unless_its_copies_are_large() {
        let forecast = |group_bytes| {
            let mut forecast = StateForecast::DEFAULT;
            forecast.group_bytes = group_bytes;
            forecast
        };
        let reducers = |nodes, groups| fewer_among_many_nodes(32, &forecast(50.0), nodes, 1e9, || groups);
        assert_eq!([reducers(400, Some(5e4)), reducers(400, None), reducers(100, Some(5e4))], [12, 32, 32]);
        assert_eq!(fewer_among_many_nodes(32, &forecast(0.0), 400, 1e9, || None), 32, "nothing is known of its size");
    }

    #[test]
    fn reducers_follow_the_state_and_the_threads() {
        let for_gib = |gib: u32, threads| affordable_reducers(gib * 256, threads);
        assert_eq!([1, 50, 200, 10_000].map(|gib| for_gib(gib, 6400)), [200, 200, 800, 2000]);
        assert_eq!([for_gib(200, 32), for_gib(200, 512), affordable_reducers(3, 6400)], [32, 512, 3]);
    }
}
