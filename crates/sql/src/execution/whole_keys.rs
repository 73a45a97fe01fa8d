//! Estimates that count keys, from a sample of keys: distinct counts of the key, and aggregates of aggregates by it.
//!
//! The state at a cut also holds keys of which only some rows have been read, from part of a level or from the table's
//! own blocks. A key's level follows from its value, so a reducer can tell them from the keys of the whole levels, which
//! are complete, and are a random sample. Only those are scaled.
//!
//! An inner group that has no aggregates is complete as soon as it is seen. So if the plan retires those, the groups that
//! the table's blocks have shown count exactly, and only the other sampled ones are scaled.
//!
//! ```text
//! reduce   inner groups -> whole, heavy or partial -> HAVING, projections, joins -> the outer aggregate's state
//! finish   the partitions' outer state, merged -> an estimate, just as if the inner groups were sampled rows
//! ```

use arrow::array::{ArrayRef, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use bytes::Bytes;
use firstlight_compute::aggregate::{READ_WHOLE, RETIRED, level_number, replicate_number};
use firstlight_compute::{Changes, Coverage, EarlyResult, Page, Pages, ProgramAnswer};
use firstlight_estimator::{BlockStatistics, Estimator, KeyDesign};
use firstlight_model::api::Column;
use firstlight_model::{BlockId, Failure, Level, Plan, Scan};
use firstlight_storage::tables::SampleDesign;

use super::answers::AnswerBuilder;
use super::estimator_setup::estimator_with;
use super::outer_aggregate::{OuterAggregate, OuterState};
use super::outgrown_keys::KeySizes;
use super::sampled_scan::sample_of;
use super::settled::{OuterKeys, PossibleGroups};
use super::units::{UnitGrouper, as_read_whole, carrying};
use crate::analysis::block_statistics::outer_statistics;
use crate::analysis::sample_key::{KeyUse, Nested};
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Grouping, Pipeline, RowBatch};

/// A page has a few sampled groups for each unit, and each unit is aggregated apart. So they wait until they take this much.
const WAITING_BYTES_MAX: usize = 1 << 20;
const WAITING_PAGES_MAX: usize = 256;

/// Builds the early answers of a query that counts keys.
pub(super) struct WholeKeys {
    design: SampleDesign,
    scan: Scan,
    retires: bool,
    /// Absent if the query has one aggregate, with distinct counts of the key.
    nested: Option<InnerGroups>,
}

/// A key that the whole levels of a cut hold rows of: its position among some keys, and its sampling unit. That is its random
/// group if they hold all its rows. It is [`READ_WHOLE`] if they hold a sample of them, as of a heavy hitter or of NULL.
type HeldKey = (u32, BlockId);

/// The reducers' part of an aggregate of aggregates.
struct InnerGroups {
    key_place: usize,
    /// Scales the inner aggregates of heavy hitters.
    estimator: Estimator,
    /// The row-wise operators between the two aggregates.
    pipeline: Pipeline,
    outer: OuterAggregate,
    /// Empty counts, if the sample lacks some files, with the design that ranks the keys.
    key_sizes: Option<(KeySizes, SampleDesign)>,
    /// Whether a result [may be settled](super::settled), and how to find the groups of partial keys, if those are shown.
    may_settle: bool,
    outer_keys: Option<OuterKeys>,
}

impl WholeKeys {
    /// `None` unless the query counts keys, and its scan starts with a sample of them.
    pub(super) fn new(split: &PlanSplit, plan: &Plan, columns: &[Column], copies: f64) -> Result<Option<WholeKeys>> {
        let key_use = KeyUse::of(split).filter(|it| it.design.counts_keys());
        let Some((KeyUse { design, nested }, sample)) = key_use.zip(sample_of(&split.path.table, &plan.scan)) else {
            return Ok(None);
        };
        let nested =
            nested.map(|nested| InnerGroups::new(split, nested, &design, plan, columns, copies)).transpose()?;
        Ok(Some(WholeKeys {
            design: sample.design().clone(),
            scan: plan.scan.clone(),
            retires: plan.planner.retires,
            nested,
        }))
    }

    /// Like [`AnswerBuilder::reduce_early`]. `answers` and `grouping` are those of the exact answer.
    pub(super) fn reduce(
        &self,
        (answers, grouping): (&AnswerBuilder, &Grouping),
        state: Pages<'_>,
        coverage: &Coverage,
    ) -> firstlight_compute::Result<EarlyResult> {
        let levels = self.scan.whole_levels(&coverage.cut);
        let held = |keys: &ArrayRef| held_keys(&self.design, keys, levels);
        let Some(nested) = &self.nested else {
            let observed = state.map(|page| grouping.aggregation.observe_keys(page?, held));
            return Ok(EarlyResult::alone(answers.reduce(grouping, Box::new(observed), coverage)?, coverage));
        };
        let mut heavy = Vec::new();
        let may_settle = nested.may_settle && levels > 0 && usize::from(levels) == self.scan.levels().len();
        let mut possible = PossibleGroups::new(nested.outer_keys.as_ref().filter(|_| may_settle));
        let outcome = nested.reduce(grouping, state, coverage, held, &mut heavy, &mut |groups| possible.add(groups));
        let is_settled = match &outcome {
            Ok(state) if may_settle && heavy.is_empty() => {
                possible.are_among(nested.outer.grouping.aggregation.combine(&state.whole)?.hashes())
            }
            _ => false,
        };
        // Retiring a key changes what is observed of it, and observations cannot be taken back.
        let watched = outcome.is_ok().then_some(heavy).filter(|_| nested.outer.can_follow() && !self.retires);
        Ok(EarlyResult {
            bytes: nested.outer.encode(outcome, coverage)?,
            coverage: coverage.clone(),
            watched,
            is_settled,
        })
    }

    /// See [`Program::still_holds`](firstlight_compute::Program::still_holds).
    pub(super) fn still_holds(
        &self,
        grouping: &Grouping,
        earlier: &EarlyResult,
        added: Pages<'_>,
    ) -> firstlight_compute::Result<bool> {
        let Some(nested) = &self.nested else { return Ok(false) };
        let levels = self.scan.whole_levels(&earlier.coverage.cut);
        let whole = nested.outer.of_whole_keys(&earlier.bytes)?;
        let mut possible = PossibleGroups::new(nested.outer_keys.as_ref());
        for page in added {
            // The whole pass will meet a failure too, or show that only a part had it.
            let Ok(groups) = grouping.evaluate(&page?) else { return Ok(false) };
            possible.add(&groups);
            // A heavy hitter or NULL may have had no row in the sample.
            let has_only_partial_keys = held_keys(&self.design, &groups.columns[nested.key_place], levels)?.is_empty();
            if !(has_only_partial_keys && possible.are_among(whole.hashes())) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Like [`AnswerBuilder::reduce_changes`]. Until another level is whole, only heavy hitters and partial keys change.
    pub(super) fn reduce_changes(
        &self,
        grouping: &Grouping,
        earlier: &EarlyResult,
        Changes { before, after }: Changes<'_>,
        coverage: &Coverage,
    ) -> firstlight_compute::Result<Option<EarlyResult>> {
        let is_alike = |nested: &&InnerGroups| nested.estimator.scales_alike(&earlier.coverage, coverage);
        let Some(nested) = self.nested.as_ref().filter(is_alike) else { return Ok(None) };
        let levels = self.scan.whole_levels(&coverage.cut);
        let (held, mut heavy) = (|keys: &ArrayRef| held_keys(&self.design, keys, levels), Vec::new());
        let removed = nested.reduce(grouping, before, coverage, held, &mut Vec::new(), &mut |_| ());
        // The whole pass will meet any failure too, and knows what to make of it.
        let (Ok(removed), Ok(new)) = (removed, nested.reduce(grouping, after, coverage, held, &mut heavy, &mut |_| ()))
        else {
            return Ok(None);
        };
        let Some(state) = nested.outer.changed(&earlier.bytes, removed, new)? else { return Ok(None) };
        let bytes = nested.outer.encode(Ok(state), coverage)?;
        Ok(Some(EarlyResult { bytes, coverage: coverage.clone(), watched: Some(heavy), is_settled: false }))
    }

    /// Like [`AnswerBuilder::finish`], for what [`WholeKeys::reduce`] gave.
    pub(super) fn finish(
        &self,
        (answers, grouping): (&AnswerBuilder, &Grouping),
        partitions: &[Bytes],
        coverage: &Coverage,
    ) -> firstlight_compute::Result<ProgramAnswer> {
        match &self.nested {
            Some(nested) => nested.outer.finish(partitions, coverage),
            None => answers.finish(grouping, partitions, coverage),
        }
    }
}

/// Those of `keys` that the first so many `levels` of a sample of this `design` hold rows of, in order.
pub(super) fn held_keys(design: &SampleDesign, keys: &ArrayRef, levels: Level) -> Result<Vec<HeldKey>, Failure> {
    let Some(highest) = levels.checked_sub(1) else { return Ok(Vec::new()) };
    let (limit, mut held) = (design.rank_limit(highest), Vec::new());
    design.for_each_rank(keys, |row, rank| match rank {
        None => held.push((row as u32, READ_WHOLE)),
        // Only sums over all the whole levels are used, so every key is observed as if it were of the lowest.
        Some(rank) if rank < limit => held.push((row as u32, replicate_number(0, rank))),
        Some(_) => {}
    })?;
    Ok(held)
}

/// The `groups` of these `keys`, each carrying its unit.
fn groups_of(groups: &RowBatch, keys: impl Iterator<Item = HeldKey>) -> Result<RowBatch> {
    let (rows, units): (Vec<_>, Vec<_>) = keys.unzip();
    Ok(carrying(groups.take(&rows.into())?.unshared()?, units.into()))
}

/// Marks these `keys` among so many.
fn marks_of<'a>(keys: impl IntoIterator<Item = &'a HeldKey>, count: usize) -> BooleanBuffer {
    let mut marks = BooleanBufferBuilder::new(count);
    marks.append_n(count, false);
    keys.into_iter().for_each(|&(row, _)| marks.set_bit(row as usize, true));
    marks.finish()
}

impl InnerGroups {
    fn new(
        split: &PlanSplit,
        nested: Nested,
        design: &KeyDesign,
        plan: &Plan,
        columns: &[Column],
        copies: f64,
    ) -> Result<Self> {
        let Nested { key_place, outer, is_grouped_by_totals, keys_of_a_part } = nested;
        let estimator = |statistics| estimator_with(split, plan, statistics).by_keys(design.clone());
        let node = outer.grouping.as_ref().ok_or_else(|| Failure::Permanent("an aggregate is missing".to_owned()))?;
        let below = (&split.path, split.path.operators.len() - outer.path.operators.len());
        let sample = sample_of(&split.path.table, &plan.scan);
        let of_inner_groups = outer_statistics(below, node, sample, design.largest_key_rows * copies)?;
        let inner_keys = keys_of_a_part.zip(split.grouping.as_ref());
        let outer_keys = inner_keys.and_then(|(keys, inner)| OuterKeys::new(keys, &inner.schema).ok());
        Ok(InnerGroups {
            key_place,
            // A receipt counts every partial key, and so does an estimate that retires them.
            may_settle: !plan.options.receipt
                && !plan.planner.retires
                && (is_grouped_by_totals || outer_keys.is_some()),
            outer_keys,
            key_sizes: sample.and_then(|it| Some((KeySizes::new(it, &plan.scan, copies)?, it.design().clone()))),
            estimator: estimator(BlockStatistics::default()),
            pipeline: Pipeline::new(&split.on_reducers)?,
            outer: OuterAggregate::new(&outer, plan, columns, estimator(of_inner_groups), !is_grouped_by_totals)?,
        })
    }

    /// Also appends the hashes of the heavy hitters' groups to `heavy_hashes`, and lets `inspect` see all the inner groups.
    fn reduce(
        &self,
        inner: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
        held: impl Fn(&ArrayRef) -> firstlight_compute::Result<Vec<HeldKey>>,
        heavy_hashes: &mut Vec<u32>,
        inspect: &mut dyn FnMut(&RowBatch),
    ) -> Result<OuterState<Vec<Page>>> {
        let sample = self.estimator.at(coverage)?;
        let mut pages = OuterState::<Vec<Page>>::default();
        let (mut waiting, mut waiting_bytes) = (Vec::new(), 0);
        let mut key_sizes = self.key_sizes.clone();
        for page in state {
            let page = page?;
            let groups = inner.evaluate(&page)?;
            inspect(&groups);
            if let Some((sizes, design)) = &mut key_sizes {
                // Only an aggregation that is observed counts its groups' rows.
                let rows = inner.aggregation.observations(&page).and_then(|_| inner.aggregation.totals_of(0, &page));
                for (group, rank) in design.ranks_of_keys(&groups.columns[self.key_place])?.into_iter().enumerate() {
                    rank.map_or(Ok(()), |rank| sizes.add(rank, rows.as_ref().map_or(1.0, |rows| rows[group])))?;
                }
            }
            let (heavy, whole): (Vec<_>, Vec<_>) =
                held(&groups.columns[self.key_place])?.into_iter().partition(|&(_, unit)| unit == READ_WHOLE);

            // A sampled group that a block has shown comes a second time, in its random group of retired keys.
            let is_retired = |row| sample.is_narrowing && inner.aggregation.retirements(&page)[row as usize] > 0;
            let retired = whole.iter().filter(|&&(row, _)| is_retired(row));
            let retired = retired.map(|&(row, unit)| (row, unit - level_number(0) + level_number(RETIRED)));
            let sampled = groups_of(&groups, whole.iter().copied().chain(retired))?;
            waiting_bytes += sampled.bytes();
            waiting.extend(Some(sampled).filter(|sampled| sampled.count > 0));
            if waiting_bytes >= WAITING_BYTES_MAX || waiting.len() >= WAITING_PAGES_MAX {
                self.fold(&mut pages.whole, &std::mem::take(&mut waiting))?;
                waiting_bytes = 0;
            }

            if !heavy.is_empty() {
                let heavy = Page::new(filter_record_batch(page.batch(), &marks_of(&heavy, page.rows()).into())?);
                heavy_hashes.extend(heavy.hashes());
                let (keys, values) = sample.evaluate(&inner.aggregation, &heavy)?;
                self.fold(&mut pages.heavy, &[as_read_whole(RowBatch::new([keys, values].concat(), heavy.rows()))])?;
            }

            if sample.is_narrowing {
                self.fold_all_but(&mut pages.whole, &groups, &marks_of(heavy.iter().chain(&whole), page.rows()))?;
            }
            if self.outer.needs_partial_keys() {
                let is_complete =
                    if sample.is_narrowing { !&marks_of(&heavy, page.rows()) } else { marks_of(&whole, page.rows()) };
                self.fold_all_but(&mut pages.partial, &groups, &is_complete)?;
            }
        }
        self.fold(&mut pages.whole, &waiting)?;
        Ok(pages)
    }

    /// Aggregates batches of inner `groups`, which carry their sampling units, onto `pages`.
    fn fold(&self, pages: &mut Vec<Page>, groups: &[RowBatch]) -> Result<()> {
        let Some(groups) = RowBatch::concat(groups)? else { return Ok(()) };
        let mut grouper = UnitGrouper::new(&self.outer.grouping);
        self.pipeline.run(groups, &mut |rows| grouper.update(&rows))?;
        self.outer.grouping.fold_page(pages, grouper.finish()?)
    }

    /// Aggregates the inner `groups` that are not `left_out` onto `pages`, and observes none.
    fn fold_all_but(&self, pages: &mut Vec<Page>, groups: &RowBatch, left_out: &BooleanBuffer) -> Result<()> {
        self.pipeline.run(groups.filter(&(!left_out).into())?, &mut |rows| self.outer.grouping.fold(pages, &rows))
    }
}
