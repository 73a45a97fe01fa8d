//! Decides what is small, and whether a query needs stages at all.
//!
//! Invariant: the choice follows from the query, its tables and `small_rows`. It owes nothing to the seed or the cluster,
//! so neither can change the order of an answer's rows. A query too costly to [look at](briefly) is taken to be large.

use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit};
use firstlight_model::Options;

use super::lists::{VALUE, counted_values, ranked_values};
use super::planner::shared_partition_keys;
use crate::distinct::may_have_long_lists;
use crate::error::Result;
use crate::operators::{Grouping, Operator, Pipeline, Sink};
use crate::planning_sample::{PlanningSample, briefly};
use crate::route::Route;
use crate::shape::{Shape, whole_routes};
use firstlight_compute::Page;

const SMALL_ROWS: u64 = 4_000_000;

/// Values that recur only in nearby blocks are overcounted several times, so this is generous.
const LONGEST_LIST: u64 = 50_000_000;

/// A percentile's list also has counts, and grows for longer, since its values are seldom ids.
const LONGEST_RANKED_LIST: u64 = 8_000_000;

/// A table that would take more than this on every node is not small, however few its rows.
const SMALL_BYTES: u64 = 256 << 20;

/// A guess, for a value with no fixed width.
const BYTES_IN_A_STRING: usize = 24;

/// How much one node may be asked to read or hold by itself.
#[derive(Clone, Copy)]
pub(super) struct Smallness(Option<u64>);

impl Smallness {
    pub(super) fn of(options: &Options) -> Smallness {
        Smallness(options.small_rows)
    }

    pub(super) fn rows_in_stages(self) -> u64 {
        self.0.unwrap_or(SMALL_ROWS)
    }

    /// Whether a query that has stages anyway reads this table whole.
    pub(super) fn holds_in_stages(self, route: &Route) -> bool {
        let rows = route.table_rows();
        rows <= self.rows_in_stages() && rows * row_bytes(route) <= SMALL_BYTES
    }

    /// Here only the blocks that are needed count, and rows that are aggregated at once take no room.
    fn holds_in_one_stage(self, route: &Route) -> bool {
        let rows = route.rows_in(route.needed_blocks());
        let mut barriers = route.operators.iter().filter(|it| it.plan.inputs().len() > 1 || !it.is_row_wise());
        let is_held = !barriers.next().is_some_and(Operator::is_aggregate);
        rows <= self.rows_in_stages() && !(is_held && rows * row_bytes(route) > SMALL_BYTES)
    }
}

fn row_bytes(route: &Route) -> u64 {
    let widths = route.schema.fields().iter().map(|field| field.data_type().primitive_width());
    widths.map(|width| width.unwrap_or(BYTES_IN_A_STRING) as u64).sum()
}

/// Whether one stage would leave something large to a single node.
pub(crate) fn is_needed(plan: &LogicalPlan, options: &Options) -> Result<bool> {
    let (smallness, shape) = (Smallness::of(options), Shape::of(plan));
    let whole = whole_routes(plan, shape.as_ref().map(|shape| &shape.route))?;
    if !whole.iter().all(|route| smallness.holds_in_one_stage(route)) || has_long_lists(plan, options)? {
        return Ok(true);
    }
    let Some(shape) = shape else { return Ok(false) };
    let burdens_coordinator = may_burden_coordinator(&shape, options)?;
    let regroups = shape.regrouping.as_ref().is_some_and(|node| !node.group_expr.is_empty());
    let small = smallness.rows_in_stages();
    if !(burdens_coordinator || regroups) || shape.route.rows_in(shape.needed_blocks()?) <= small {
        return Ok(false);
    }
    if shape.grouping.is_none() {
        return Ok(true);
    }
    let look = || {
        let Some(planning_sample) = PlanningSample::of(plan)? else { return Ok(false) };
        Ok(groups_reaching_coordinator(&planning_sample)? > small)
    };
    Ok(briefly(look)?.unwrap_or(true))
}

/// Whether the coordinator would do, with any number of rows, something that stages could spread.
pub(super) fn may_burden_coordinator(shape: &Shape, options: &Options) -> Result<bool> {
    let can_be_spread = |operator: &Operator| match &operator.plan {
        LogicalPlan::Window(window) => !shared_partition_keys(window).is_empty(),
        LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Union(_) | LogicalPlan::Unnest(_) => true,
        _ => false,
    };
    let does_more_than_merge = options.output.is_some() || shape.on_coordinator.iter().any(can_be_spread);
    Ok(does_more_than_merge && !shape.is_limited()?)
}

/// Whether a typical group of the first aggregate would have more distinct values to count or rank than one node should hold.
pub(super) fn has_long_lists(plan: &LogicalPlan, options: &Options) -> Result<bool> {
    let Some(node) = Shape::of(plan).and_then(|shape| shape.grouping) else { return Ok(false) };
    let is_suspect = |value: &Expr| {
        let by_index = |route: &Route| may_have_long_lists(route, &node.group_expr, value);
        options.small_rows.is_some() || Route::all_in(&node.input).iter().any(by_index)
    };
    if !lists(&node).any(|(value, _)| is_suspect(&value)) {
        return Ok(false);
    }
    Ok(briefly(|| sees_long_lists(plan, options))?.unwrap_or(true))
}

/// The values of which an aggregate keeps lists, and how long each list may be.
fn lists(node: &Aggregate) -> impl Iterator<Item = (Expr, u64)> {
    let counted = counted_values(node).into_iter().flatten().map(|value| (value, LONGEST_LIST));
    counted.chain(ranked_values(node).into_iter().flatten().map(|(value, _)| (value, LONGEST_RANKED_LIST)))
}

fn sees_long_lists(plan: &LogicalPlan, options: &Options) -> Result<bool> {
    let Some(planning_sample) = PlanningSample::of(plan)? else { return Ok(false) };
    let Some(node) = &planning_sample.shape.grouping else { return Ok(false) };
    let groups_by = |extra: Expr| {
        let keys = node.group_expr.iter().cloned().chain([extra.alias(VALUE)]).collect();
        count_groups(&planning_sample, &Aggregate::try_new(node.input.clone(), keys, Vec::new())?, |page| {
            Ok(page.clone())
        })
    };
    let groups = groups_by(lit(0))?;
    for (value, longest) in lists(node) {
        if groups_by(value)? > options.small_rows.unwrap_or(longest).saturating_mul(groups) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn groups_reaching_coordinator(planning_sample: &PlanningSample) -> Result<u64> {
    let Some(first) = &planning_sample.shape.grouping else { return Ok(0) };
    let Some(second) = &planning_sample.shape.regrouping else {
        return count_groups(planning_sample, first, |page| Ok(page.clone()));
    };
    let (first_grouping, second) = (Grouping::new(first, false)?, Grouping::new(second, false)?);
    let pipeline = Pipeline::new(&planning_sample.shape.on_reducers)?;
    count_groups(planning_sample, first, |page| {
        // A query may fail on part of its input, as at an early cut. That says nothing of its size.
        page_of(&second, |sink| pipeline.run(first_grouping.evaluate(page)?, sink))
            .or_else(|_| page_of(&second, |_| Ok(())))
    })
}

/// Estimates how many keys the whole table would give, as one counts fish: from how many of those in one block are
/// seen again in another. `then` makes the page whose keys are counted out of `node`'s.
fn count_groups(
    planning_sample: &PlanningSample,
    node: &Aggregate,
    then: impl Fn(&Page) -> Result<Page>,
) -> Result<u64> {
    let (grouping, blocks) = (Grouping::new(node, false)?, planning_sample.shape.needed_blocks()?);
    let seen_in = |place: usize| then(&page_of(&grouping, |sink| planning_sample.read(blocks[place], sink))?);
    let (here, there) = (seen_in(blocks.len() / 4)?, seen_in(blocks.len() * 3 / 4)?);
    let again = here.hashes().iter().filter(|hash| there.hashes().binary_search(hash).is_ok()).count();
    let if_none_recur = here.rows().max(there.rows()) * blocks.len();
    Ok((here.rows() * there.rows()).checked_div(again).map_or(if_none_recur, |it| it.min(if_none_recur)) as u64)
}

fn page_of(grouping: &Grouping, produce: impl FnOnce(Sink<'_>) -> Result<()>) -> Result<Page> {
    let mut grouper = grouping.aggregation.grouper();
    produce(&mut |rows| grouping.update(&mut grouper, &rows))?;
    Ok(grouper.finish(None)?)
}
