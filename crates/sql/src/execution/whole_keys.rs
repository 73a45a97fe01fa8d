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

use arrow::array::{ArrayRef, BooleanArray, UInt32Array};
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
use super::sampled_scan::sample_of;
use super::units::{UnitGrouper, as_read_whole, carrying};
use crate::analysis::block_statistics::outer_statistics;
use crate::analysis::sample_key::{KeyUse, Nested};
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Grouping, Pipeline, RowBatch};

/// Builds the early answers of a query that counts keys.
pub(super) struct WholeKeys {
    design: SampleDesign,
    scan: Scan,
    retires: bool,
    /// Absent if the query has one aggregate, with distinct counts of the key.
    nested: Option<InnerGroups>,
}

/// How much of a key the whole levels of a cut hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holding {
    /// All its rows. This is the number of its random group.
    Whole(BlockId),
    /// A sample of its rows: it is a heavy hitter, or NULL.
    Heavy,
    /// None.
    Nothing,
}

/// The reducers' part of an aggregate of aggregates.
struct InnerGroups {
    key_place: usize,
    /// Scales the inner aggregates of heavy hitters.
    estimator: Estimator,
    /// The row-wise operators between the two aggregates.
    pipeline: Pipeline,
    outer: OuterAggregate,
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
        let Some(nested) = &self.nested else {
            let number = |holding| match holding {
                Holding::Whole(unit) => Some(unit),
                Holding::Heavy => Some(READ_WHOLE),
                Holding::Nothing => None,
            };
            let numbers = |keys: &ArrayRef| Ok(holdings(&self.design, keys, levels)?.into_iter().map(number).collect());
            let observed = state.map(|page| grouping.aggregation.observe_keys(page?, numbers));
            return Ok(EarlyResult::alone(answers.reduce(grouping, Box::new(observed), coverage)?, coverage));
        };
        let holdings = |keys: &ArrayRef| holdings(&self.design, keys, levels);
        let mut heavy = Vec::new();
        let outcome = nested.reduce(grouping, state, coverage, holdings, &mut heavy);
        // Retiring a key changes what is observed of it, and observations cannot be taken back.
        let watched = outcome.is_ok().then_some(heavy).filter(|_| nested.outer.can_follow() && !self.retires);
        Ok(EarlyResult { bytes: nested.outer.encode(outcome, coverage)?, coverage: coverage.clone(), watched })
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
        let (holdings, mut heavy) = (|keys: &ArrayRef| holdings(&self.design, keys, levels), Vec::new());
        let removed = nested.reduce(grouping, before, coverage, holdings, &mut Vec::new());
        // The whole pass will meet any failure too, and knows what to make of it.
        let (Ok(removed), Ok(new)) = (removed, nested.reduce(grouping, after, coverage, holdings, &mut heavy)) else {
            return Ok(None);
        };
        let Some(state) = nested.outer.changed(&earlier.bytes, removed, new)? else { return Ok(None) };
        let bytes = nested.outer.encode(Ok(state), coverage)?;
        Ok(Some(EarlyResult { bytes, coverage: coverage.clone(), watched: Some(heavy) }))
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

/// What the first so many `levels` of a sample of this `design` hold of each of these keys.
pub(super) fn holdings(design: &SampleDesign, keys: &ArrayRef, levels: Level) -> Result<Vec<Holding>, Failure> {
    let Some(highest) = levels.checked_sub(1) else { return Ok(vec![Holding::Nothing; keys.len()]) };
    let limit = design.rank_limit(highest);
    let holding = |rank: Option<u64>| match rank {
        None => Holding::Heavy,
        // Only sums over all the whole levels are used, so every key is observed as if it were of the lowest.
        Some(rank) if rank < limit => Holding::Whole(replicate_number(0, rank)),
        Some(_) => Holding::Nothing,
    };
    Ok(design.ranks_of_keys(keys)?.into_iter().map(holding).collect())
}

/// The sampled ones of a page's inner `groups` that a block has shown, each carrying its random group of retired keys.
fn retired(groups: &RowBatch, holdings: &[Holding], retirements: &[i64]) -> Result<RowBatch> {
    let units = holdings.iter().enumerate().filter_map(|(row, holding)| match holding {
        Holding::Whole(unit) if retirements[row] > 0 => {
            Some((row as u32, unit - level_number(0) + level_number(RETIRED)))
        }
        _ => None,
    });
    let (rows, units): (Vec<_>, Vec<_>) = units.unzip();
    Ok(carrying(groups.take(&rows.into())?, units.into()))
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
        let Nested { key_place, outer, is_grouped_by_totals } = nested;
        let estimator = |statistics| estimator_with(split, plan, statistics).by_keys(design.clone());
        let node = outer.grouping.as_ref().ok_or_else(|| Failure::Permanent("an aggregate is missing".to_owned()))?;
        let below = (&split.path, split.path.operators.len() - outer.path.operators.len());
        let sample = sample_of(&split.path.table, &plan.scan);
        let of_inner_groups = outer_statistics(below, node, sample, design.largest_key_rows * copies)?;
        Ok(InnerGroups {
            key_place,
            estimator: estimator(BlockStatistics::default()),
            pipeline: Pipeline::new(&split.on_reducers)?,
            outer: OuterAggregate::new(&outer, plan, columns, estimator(of_inner_groups), !is_grouped_by_totals)?,
        })
    }

    /// Also appends the hashes of the heavy hitters' groups to `heavy_hashes`.
    fn reduce(
        &self,
        inner: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
        holdings: impl Fn(&ArrayRef) -> firstlight_compute::Result<Vec<Holding>>,
        heavy_hashes: &mut Vec<u32>,
    ) -> Result<OuterState<Vec<Page>>> {
        let sample = self.estimator.at(coverage)?;
        let mut pages = OuterState::<Vec<Page>>::default();
        for page in state {
            let page = page?;
            let groups = inner.evaluate(&page)?;
            let holdings = holdings(&groups.columns[self.key_place])?;
            let mask = |test: fn(&Holding) -> bool| BooleanArray::from_iter(holdings.iter().map(|it| Some(test(it))));

            let units = holdings.iter().filter_map(|holding| match holding {
                Holding::Whole(unit) => Some(*unit),
                _ => None,
            });
            let whole = groups.filter(&mask(|it| matches!(it, Holding::Whole(_))))?;
            self.fold(&mut pages.whole, carrying(whole, UInt32Array::from_iter_values(units)))?;

            let heavy = Page::new(filter_record_batch(page.batch(), &mask(|it| *it == Holding::Heavy))?);
            heavy_hashes.extend(heavy.hashes());
            let (keys, values) = sample.evaluate(&inner.aggregation, &heavy)?;
            let scaled = RowBatch::new([keys, values].concat(), heavy.rows());
            self.fold(&mut pages.heavy, as_read_whole(scaled))?;

            let mut is_partial = mask(|it| !matches!(it, Holding::Whole(_)));
            if sample.is_narrowing {
                self.fold(&mut pages.whole, retired(&groups, &holdings, inner.aggregation.retirements(&page))?)?;
                let unsampled = groups.filter(&mask(|it| *it == Holding::Nothing))?;
                self.pipeline.run(unsampled, &mut |rows| self.outer.grouping.fold(&mut pages.whole, &rows))?;
                is_partial = mask(|it| *it == Holding::Heavy);
            }
            if self.outer.needs_partial_keys() {
                let partial = groups.filter(&is_partial)?;
                self.pipeline.run(partial, &mut |rows| self.outer.grouping.fold(&mut pages.partial, &rows))?;
            }
        }
        Ok(pages)
    }

    /// Aggregates inner `groups`, which carry their sampling units, onto `pages`.
    fn fold(&self, pages: &mut Vec<Page>, groups: RowBatch) -> Result<()> {
        let mut grouper = UnitGrouper::new(&self.outer.grouping);
        self.pipeline.run(groups, &mut |rows| grouper.update(&rows))?;
        self.outer.grouping.fold_page(pages, grouper.finish()?)
    }
}
