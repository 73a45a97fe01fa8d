//! Forecasts how large a job's aggregate state will grow, from a planning sample of a few thousand rows.
//!
//! A bad forecast costs time or intervals, but never correctness.

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::logical_expr::Expr;
use firstlight_compute::Page;
use firstlight_compute::aggregate::Observe;
use firstlight_estimator::Role;
use firstlight_model::{BlockId, Plan, mix};

use super::depth::{affordable_share, relative_variance, rows_for_usable, share_to_take};
use super::kept_sample::NeededSample;
use super::sample::WORK_MAX;
use super::sizing::{STATE_BYTES_FOR_A_REDUCER, reducers_for};
use crate::analysis::block_statistics::block_statistics;
use crate::analysis::sample_key::KeyUse;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::execution::mapper::Mapper;
use crate::execution::units::aggregate_chunk;
use crate::operators::{RowBatch, work};

const SAMPLE_ROWS: usize = 1 << 14;
/// Fewer rows of a block cannot tell how fast the state grows.
const MIN_BLOCK_ROWS: usize = 16;
/// Rows that lie far apart repeat their keys less often, so it takes more of them.
const MIN_RANDOM_ROWS: usize = 512;
/// About the size of a group with a short key and a few sums.
const USUAL_GROUP_BYTES: f64 = 64.0;
/// However wrong a guess is, no reducer gets more groups than this, which take some 2 GiB.
const ENTRIES_FOR_A_REDUCER_MAX: f64 = (32 << 20) as f64;

/// The expected size of a job's aggregate state.
pub(crate) struct StateForecast {
    pub(super) groups_in_a_block: u64,
    pub(super) state_bytes: f64,
    pub(super) group_bytes: f64,
    /// The rows that will reach the aggregate, if the planning sample was random enough to tell.
    rows: Option<f64>,
    /// The share of them that a usable estimate needs, likewise.
    pub(super) needed_share: Option<f64>,
    /// If the planning sample was one of keys by which the query groups, the figures above are too low. These are then the
    /// groups of all the table's keys, and their size. Otherwise they are zero.
    groups_of_all_keys: f64,
    bytes_of_all_keys: f64,
}

impl StateForecast {
    /// The forecast for a state that may well be large.
    pub(super) const DEFAULT: StateForecast = StateForecast {
        groups_in_a_block: 1_000,
        state_bytes: 8.0 * STATE_BYTES_FOR_A_REDUCER,
        group_bytes: 0.0,
        rows: None,
        needed_share: None,
        groups_of_all_keys: 0.0,
        bytes_of_all_keys: 0.0,
    };
    const TINY: StateForecast = StateForecast { groups_in_a_block: 1, state_bytes: 0.0, ..StateForecast::DEFAULT };

    /// The forecast for a job of at most this many `rows`, if its planning sample showed that few of them qualify. Most
    /// queries have few groups, and each needless reducer slows every estimate. So the state is taken to be small unless
    /// there is a sign that it is not.
    fn from_statistics(split: &PlanSplit, rows: f64) -> StateForecast {
        let entries = max_entries(split, rows).unwrap_or(0.0);
        let state_bytes = StateForecast::DEFAULT.state_bytes.min(entries * USUAL_GROUP_BYTES);
        StateForecast { state_bytes, ..StateForecast::DEFAULT }
    }

    /// The forecast with no planning sample at all. Too many reducers make a job slower, but too few can keep it from ever
    /// finishing. So it has enough for the most state that statistics allow. `is_costly` says that the query was too costly
    /// to sample, and so is seldom small.
    pub(crate) fn unsampled(split: &PlanSplit, rows: f64, is_costly: bool) -> StateForecast {
        let likely = if is_costly { StateForecast::DEFAULT } else { StateForecast::from_statistics(split, rows) };
        let reducers = max_entries(split, rows).unwrap_or(rows) / ENTRIES_FOR_A_REDUCER_MAX;
        StateForecast { state_bytes: likely.state_bytes.max(reducers * STATE_BYTES_FOR_A_REDUCER), ..likely }
    }

    /// How many reducers the state calls for.
    pub(crate) fn reducers(&self) -> u32 {
        reducers_for(self.state_bytes.max(self.bytes_of_all_keys))
    }

    /// How much state so many `nodes` will send in all, for a job of at most so many `rows`, if each has met every group.
    /// It is zero if no planning sample showed the size of a group.
    pub(super) fn bytes_sent_by(&self, nodes: u32, rows: f64) -> f64 {
        (self.state_bytes * f64::from(nodes)).min(self.rows.unwrap_or(rows) * self.group_bytes)
    }

    /// How many groups there will be. It is not finite if no planning sample showed that.
    pub(super) fn groups(&self) -> f64 {
        self.state_bytes / self.group_bytes
    }

    /// The same, with those of the keys that a sample of keys hides.
    pub(super) fn groups_in_table(&self) -> f64 {
        if self.groups_of_all_keys > self.groups() { self.groups_of_all_keys } else { self.groups() }
    }

    /// The largest share of the table's rows that is worth reading from its kept sample.
    pub(super) fn affordable_share(&self, split: &PlanSplit) -> f64 {
        let Some(rows) = self.rows else { return 1.0 };
        match affordable_share(self.groups(), rows) {
            // The keys' ranges take a pass over the index, so they are consulted only when they could matter.
            ..1.0 => affordable_share(max_groups(split).unwrap_or(f64::MAX), rows),
            whole => whole,
        }
    }

    /// Reads a planning sample: from the lowest level of `kept` if that is given, and otherwise from the scan's first block.
    pub(super) fn measure(
        mapper: &Mapper,
        split: &PlanSplit,
        plan: &Plan,
        kept: Option<&NeededSample<'_>>,
    ) -> Result<StateForecast> {
        let Some(first) = plan.scan.in_order().next() else { return Ok(StateForecast::TINY) };
        let has_keys = split.grouping.as_ref().is_none_or(|node| !node.group_expr.is_empty());
        match kept {
            Some(kept) if has_keys || is_deep(split) => of_random_rows(mapper, split, plan, kept, has_keys),
            None if has_keys => of_a_block(mapper, split, plan, first.block),
            _ => Ok(StateForecast::TINY),
        }
    }
}

/// The first rows that reach the aggregate, and how many there were in all.
#[derive(Default)]
struct PassedRows {
    kept: Vec<RowBatch>,
    count: usize,
}

impl PassedRows {
    fn read(&mut self, mapper: &Mapper, block: BlockId) -> Result<u64> {
        mapper.read(block, &mut |rows| {
            work::spend(|| rows.bytes())?;
            self.kept.push(rows.slice(0, SAMPLE_ROWS.saturating_sub(self.count)));
            self.count += rows.count;
            Ok(())
        })
    }

    /// The [`relative_variance`] of the first kept rows.
    fn relative_variance(&self, mapper: &Mapper) -> Result<f64> {
        let (page, ()) = aggregate_chunk(&mapper.grouping, Some(Observe::Level(0)), |sink, _| {
            self.kept.iter().try_for_each(|rows| sink(rows.slice(0, 2 * MIN_RANDOM_ROWS)))
        })?;
        Ok(relative_variance(&mapper.grouping.aggregation, &page))
    }

    /// The state of the kept rows that `is_wanted` picks by their numbers, and how many those are.
    fn state_of(&self, mapper: &Mapper, is_wanted: impl Fn(usize) -> bool) -> Result<(Page, f64)> {
        let (mut grouper, mut first, mut count) = (mapper.grouping.aggregation.grouper(), 0, 0);
        for rows in &self.kept {
            let wanted = BooleanArray::from(Vec::from_iter((first..first + rows.count).map(&is_wanted)));
            mapper.grouping.update(&mut grouper, &rows.filter(&wanted)?)?;
            first += rows.count;
            count += wanted.true_count();
        }
        Ok((grouper.finish(None)?, count as f64))
    }
}

/// Whether the table's sample has more levels than a job usually takes.
fn is_deep(split: &PlanSplit) -> bool {
    let usual_share = share_to_take(None, split.path.table_rows());
    split.path.table.sample().is_some_and(|it| f64::from(it.design().one_in) * usual_share < 1.0)
}

fn bytes_of(page: &Page) -> f64 {
    RowBatch::from(page.batch().clone()).bytes() as f64
}

/// Fits a power law (as in Heaps' law) to a size at a quarter of the rows and at all of them, and follows it to `times`
/// the rows. An exponent of 0 means that every group has been seen, and 1 that every row starts a new group.
pub(super) fn extrapolate([quarter, all]: [f64; 2], times: f64) -> f64 {
    all * times.powf((all / quarter).log(4.0).clamp(0.0, 1.0))
}

fn of_a_block(mapper: &Mapper, split: &PlanSplit, plan: &Plan, block: BlockId) -> Result<StateForecast> {
    let mut passed = PassedRows::default();
    passed.read(mapper, block)?;
    if passed.count < MIN_BLOCK_ROWS {
        // The filter may be rare, or may only match in other blocks.
        return Ok(StateForecast::from_statistics(split, plan.weight as f64));
    }
    let (all, rows) = passed.state_of(mapper, |_| true)?;
    let (quarter, _) = passed.state_of(mapper, |row| row < rows as usize / 4)?;
    let groups = [&quarter, &all].map(|page| page.rows() as f64);
    let to_block = passed.count as f64 / rows;
    let to_job = to_block * plan.weight as f64 / split.path.table.weight(block) as f64;
    let state_bytes = extrapolate([&quarter, &all].map(bytes_of), to_job);
    Ok(StateForecast {
        groups_in_a_block: extrapolate(groups, to_block) as u64,
        state_bytes,
        group_bytes: state_bytes / extrapolate(groups, to_job),
        ..StateForecast::DEFAULT
    })
}

/// Among random rows nearly every group looks new, even if there are only thousands. So what is extrapolated is not the
/// groups seen, but the number of equally likely groups that would repeat as often (capture-recapture). That number stays
/// level if the groups are few, and grows if they have a long tail.
fn of_random_rows(
    mapper: &Mapper,
    split: &PlanSplit,
    plan: &Plan,
    kept: &NeededSample<'_>,
    has_keys: bool,
) -> Result<StateForecast> {
    let (blocks, share) = kept.lowest_level();
    let (mut passed, mut read) = (PassedRows::default(), 0);
    while read < blocks.len() && passed.count < if has_keys { SAMPLE_ROWS } else { MIN_RANDOM_ROWS } {
        passed.read(mapper, blocks[read])?;
        read += 1;
        // A forecast from fewer blocks is better than none.
        if work::left() < WORK_MAX / 2 {
            break;
        }
    }
    let rows_in_job = (passed.count + 1) as f64 * blocks.len() as f64 / read.max(1) as f64 / share;
    let variance = if is_deep(split) { passed.relative_variance(mapper)? } else { 1.0 };
    let share_for = |sizes: &[f64]| is_deep(split).then(|| rows_for_usable(sizes, variance) / rows_in_job);
    if !has_keys {
        return Ok(StateForecast { needed_share: share_for(&[rows_in_job]), ..StateForecast::TINY });
    }
    if passed.count < MIN_RANDOM_ROWS {
        return Ok(StateForecast {
            needed_share: share_for(&[]),
            ..StateForecast::from_statistics(split, rows_in_job)
        });
    }
    let all = passed.state_of(mapper, |_| true)?;
    let quarter = passed.state_of(mapper, |row| mix(0, row as u64).is_multiple_of(4))?;
    let implied = [&quarter, &all].map(|(page, rows)| implied_groups(page.rows() as f64, *rows));
    let to_job = rows_in_job / all.1;
    let groups = extrapolate(implied, to_job).min(rows_in_job);
    let sizes = [&quarter, &all].map(|(page, _)| bytes_of(page) / page.rows() as f64);
    let mut group_bytes = extrapolate(sizes, to_job);
    let key_design = KeyUse::of(split).map(|it| it.design).unwrap_or_default();
    if key_design.counts_keys() {
        // A level has only its share of the keys, so their lists seem to stop growing. Scaling is capped, since it also
        // scales the heavy hitters, which are all in this level.
        let scaled = extrapolate(sizes, to_job * share) / share;
        group_bytes = group_bytes.max(scaled.min(StateForecast::DEFAULT.state_bytes / groups));
    }
    // A sample of keys repeats its own keys as often as the table does, and hides all the others but for the heavy hitters.
    let to_level = (to_job * share).max(1.0);
    let in_level = extrapolate(implied, to_level).min(rows_in_job * share);
    let in_table = (in_level - key_design.heavy_hitters as f64).max(0.0) / share;
    let groups_of_all_keys = if key_design.is_grouped_by_key { in_table } else { 0.0 };
    Ok(StateForecast {
        groups_of_all_keys,
        bytes_of_all_keys: groups_of_all_keys * extrapolate(sizes, to_level),
        groups_in_a_block: implied[1].min(rows_in_job / f64::from(plan.scan.len())) as u64,
        state_bytes: group_bytes * groups,
        group_bytes,
        rows: Some(rows_in_job),
        needed_share: mapper.grouping.aggregation.totals(&all.0).first().and_then(|sizes| share_for(sizes)),
    })
}

/// About how many equally likely groups there are, if `rows` draws found `seen` of them.
fn implied_groups(seen: f64, rows: f64) -> f64 {
    let repeats = (rows - seen).max(1.0);
    seen * (1.0 + seen * seen / (2.0 * rows * repeats))
}

/// The most groups, distinct values or kept rows that so many `rows` can make. `None` for keys of which nothing is known.
fn max_entries(split: &PlanSplit, rows: f64) -> Option<f64> {
    let keeps_values = |call: &Expr| match call.clone().unalias() {
        Expr::AggregateFunction(call) => call.params.distinct || call.func.name() == "list",
        _ => false,
    };
    let most = match &split.grouping {
        Some(node) if node.aggr_expr.iter().any(keeps_values) => rows,
        Some(_) => max_groups(split)?,
        None => split.rows_kept().map_or(rows, |kept| kept as f64),
    };
    Some(most.min(rows))
}

/// An upper bound on the number of groups, if each key derives from one integer column with known bounds.
///
/// In a small sample every customer looks new, so the forecast alone would give 200 reducers to 40 billion rows that
/// have only two million keys.
pub(super) fn max_groups(split: &PlanSplit) -> Option<f64> {
    let expressions = block_statistics(split).expressions;
    let values = |key| {
        let known = expressions.iter().find(|it| it.role == Role::Key(key) && it.min.data_type().is_integer())?;
        let floats = |bounds| cast(bounds, &DataType::Float64).ok();
        Some(
            max(floats(&known.max)?.as_primitive::<Float64Type>())?
                - min(floats(&known.min)?.as_primitive::<Float64Type>())?
                + 1.0,
        )
    };
    (0..split.grouping.as_ref()?.group_expr.len()).map(values).product()
}
