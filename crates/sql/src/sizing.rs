//! Makes the stored plan: which blocks, how many maps and reducers, and how many blocks to observe.
//!
//! The last two depend on how large the state will grow, which is judged from a *pilot*: a few thousand rows of the
//! first block. A wrong judgement costs time or intervals, and never a right answer.

use arrow::array::AsArray;
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Float64Type};
use firstlight_model::{BlockId, PinnedTable, Plan, Scan, StageGraph, Work};

use super::clues::clues;
use super::error::Result;
use super::language::Query;
use super::mapper::Mapper;
use super::operators::whole::{self, MOST_ROWS};
use super::operators::{Rows, too_many_rows};
use super::route::Route;
use super::shape::{Shape, whole_routes};
use super::{Request, Tables, planning_sample};
use firstlight_compute::Page;
use firstlight_estimator::Role;

pub(super) const MOST_REDUCERS: u32 = 200;
const STATE_BYTES_FOR_A_REDUCER: f64 = (4 << 20) as f64;
/// State that stays small only because its keys recur still comes from every node, and takes some reducers to merge.
const REDUCERS_FOR_RECURRING_KEYS: u32 = 32;

const PILOT_ROWS: usize = 1 << 14;
/// With fewer rows than this, a pilot cannot tell how fast the state grows.
const LEAST_TELLING_PILOT_ROWS: usize = 16;
/// A pilot must read whatever is read whole, so it is left out when that would hold up the job.
const MOST_WHOLE_ROWS_FOR_A_PILOT: u64 = 1 << 20;

/// How large a job's state is expected to be.
struct Forecast {
    groups_in_a_block: u64,
    state_bytes: f64,
    group_bytes: f64,
}

impl Forecast {
    /// For when nothing is known: a guess that is not far wrong for either small or large state.
    const MIDDLING: Forecast =
        Forecast { groups_in_a_block: 1_000, state_bytes: 8.0 * STATE_BYTES_FOR_A_REDUCER, group_bytes: 0.0 };
    const TINY: Forecast = Forecast { groups_in_a_block: 1, state_bytes: 0.0, group_bytes: 0.0 };
}

pub(super) fn plan(request: &Request, query: &Query, tables: &Tables) -> Result<Plan> {
    let shape = Shape::of(&query.plan);
    let sampled = shape.as_ref().map(|shape| &shape.route);
    let whole = whole_routes(&query.plan, sampled)?;
    let whole_rows = whole.iter().map(|route| route.rows_in(route.needed_blocks())).sum::<u64>();

    let (options, mut plan) = (&request.options, outline(request, query, tables, sampled, &whole));
    let Some(shape) = shape else { return Ok(plan) };

    let needed = planning_sample::needed_blocks(&query.plan, &shape)?;
    if shape.passes_every_row() && !shape.is_limited()? && shape.route.rows_in(needed.clone()) > MOST_ROWS {
        return Err(too_many_rows());
    }
    set_scan(&mut plan, request, &shape.route, needed);

    let run_pilot = || {
        let settled = Shape::of(&whole::settle_subqueries(query.plan.clone())?);
        let mapper = Mapper::new(settled.as_ref().unwrap_or(&shape), &plan)?;
        // A bad block is the job's to report. Were it the planner's, a submit would be refused or not by its seed.
        let forecast = pilot(&mapper, &shape, &plan).unwrap_or(Forecast::MIDDLING);
        Ok((forecast, !mapper.grouping.aggregation.measures().is_empty()))
    };
    let may_pilot = whole_rows <= MOST_WHOLE_ROWS_FOR_A_PILOT && !request.skip_planning_sample;
    let piloted = if may_pilot { planning_sample::briefly(run_pilot)? } else { None };
    let (forecast, estimable) = piloted.unwrap_or((Forecast::MIDDLING, true));
    let reducers_for = |bytes: f64| (bytes / STATE_BYTES_FOR_A_REDUCER).ceil() as u32;
    let mut wanted = reducers_for(forecast.state_bytes);
    if wanted.min(request.threads) > REDUCERS_FOR_RECURRING_KEYS
        && let Some(most) = most_groups(&shape)
    {
        wanted = wanted.min(reducers_for(forecast.group_bytes * most).max(REDUCERS_FOR_RECURRING_KEYS));
    }
    plan.reducers = options.reducers.unwrap_or(wanted.min(request.threads).min(MOST_REDUCERS)).max(1);
    if estimable && shape.is_estimated() && !options.blocking {
        return Ok(for_estimates(plan, &shape, forecast.groups_in_a_block));
    }
    Ok(plan)
}

/// The plan with its scan in the order that suits the estimator, and its first chunks observed.
fn for_estimates(mut plan: Plan, shape: &Shape, groups_in_a_block: u64) -> Plan {
    plan.scan =
        firstlight_estimator::prioritize_scan(plan.scan, |block| shape.route.table.weight(block), &clues(shape));
    // The estimator tells the take-all blocks' rows from the rest by their observations.
    plan.observed_ranks = firstlight_estimator::observed_ranks(groups_in_a_block) + plan.scan.take_all().len() as u32;
    plan
}

/// The same when there can be no pilot.
pub(super) fn for_estimates_without_a_pilot(plan: Plan, shape: &Shape) -> Plan {
    for_estimates(plan, shape, Forecast::MIDDLING.groups_in_a_block)
}

/// A plan with its tables pinned, and as yet no chunks.
pub(super) fn outline(
    request: &Request,
    query: &Query,
    tables: &Tables,
    sampled: Option<&Route>,
    whole: &[Route],
) -> Plan {
    let sampled = sampled.map(|route| &route.name);
    let pin = |name: &String| PinnedTable { name: name.clone(), version: tables[name].version() };
    // A table that the optimiser dropped is pinned too, since every node plans the text again.
    let is_whole = |name: &&String| Some(*name) != sampled || whole.iter().any(|route| &route.name == *name);
    let options = &request.options;
    let seed = options.seed.unwrap_or_default();
    Plan {
        nonce: rand::random(),
        user: request.user.clone(),
        submitted: request.submitted,
        work: Work::Sql(request.sql.clone()),
        options: options.clone(),
        sampled: sampled.map(pin),
        whole: query.mentioned.iter().filter(is_whole).map(pin).collect(),
        scan: Scan::new(seed, 1, []),
        weight: 0,
        reducers: 1,
        stage_graph: StageGraph::default(),
        has_long_lists: false,
        observed_ranks: 0,
        continuous: None,
    }
}

pub(super) fn set_scan(plan: &mut Plan, request: &Request, route: &Route, needed: Vec<BlockId>) {
    let maps = request.options.maps.unwrap_or(Scan::maps_for(request.nodes, route.table.block_count()));
    plan.weight = route.weight_of(needed.iter().copied());
    plan.scan = Scan::new(plan.scan.seed(), maps, needed)
        .numbered_from(route.table.first_number())
        .in_order_of_table(route.table.block_count());
}

/// Sees how much the state grows from a quarter of the pilot's rows to all of them, and supposes that it goes on so.
fn pilot(mapper: &Mapper, shape: &Shape, plan: &Plan) -> Result<Forecast> {
    let Some(first) = plan.scan.in_order().next() else { return Ok(Forecast::TINY) };
    if shape.grouping.as_ref().is_some_and(|node| node.group_expr.is_empty()) {
        return Ok(Forecast::TINY);
    }
    let (mut passed, mut kept) = (0, Vec::<Rows>::new());
    mapper.read(first.block, &mut |rows| {
        kept.push(rows.slice(0, PILOT_ROWS.saturating_sub(passed)));
        passed += rows.count;
        Ok(())
    })?;
    if passed < LEAST_TELLING_PILOT_ROWS {
        // The filter may be rare, or may only match in other blocks.
        return Ok(Forecast::MIDDLING);
    }
    let state_of = |mut wanted: usize| -> Result<Page> {
        let mut grouper = mapper.grouping.aggregation.grouper();
        for rows in &kept {
            mapper.grouping.update(&mut grouper, &rows.slice(0, wanted))?;
            wanted = wanted.saturating_sub(rows.count);
        }
        Ok(grouper.finish(None)?)
    };
    let rows = passed.min(PILOT_ROWS);
    let (quarter, all) = (state_of(rows / 4)?, state_of(rows)?);
    let extrapolate = |size: fn(&Page) -> usize, to_rows: f64| {
        let exponent = (size(&all) as f64 / size(&quarter) as f64).log(4.0).clamp(0.0, 1.0);
        size(&all) as f64 * (to_rows / rows as f64).powf(exponent)
    };
    let rows_in_job = passed as f64 * plan.weight as f64 / shape.route.table.weight(first.block) as f64;
    let state_bytes = extrapolate(|page| Rows::from(page.batch().clone()).bytes(), rows_in_job);
    Ok(Forecast {
        groups_in_a_block: extrapolate(Page::rows, passed as f64) as u64,
        state_bytes,
        group_bytes: state_bytes / extrapolate(Page::rows, rows_in_job),
    })
}

/// How many groups there can be, if each key is made from one column of integers whose bounds the index knows.
///
/// A pilot sees every customer as new, and would give 40 billion rows 200 reducers for two million keys.
fn most_groups(shape: &Shape) -> Option<f64> {
    let clues = clues(shape).expressions;
    let values = |key| {
        let clue = clues.iter().find(|clue| clue.role == Role::Key(key) && clue.min.data_type().is_integer())?;
        let floats = |bounds| cast(bounds, &DataType::Float64).ok();
        Some(
            max(floats(&clue.max)?.as_primitive::<Float64Type>())?
                - min(floats(&clue.min)?.as_primitive::<Float64Type>())?
                + 1.0,
        )
    };
    (0..shape.grouping.as_ref()?.group_expr.len()).map(values).product()
}
