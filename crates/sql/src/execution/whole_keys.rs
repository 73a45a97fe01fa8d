//! Estimates that count keys, from a sample of keys: distinct counts of the key, and aggregates of aggregates by it.
//!
//! The state at a cut also holds keys of which only some rows have been read, from part of a level or from the table's
//! own blocks. A key's level follows from its value, so a reducer can tell them from the keys of the whole levels, which
//! are complete, and are a random sample. Only those are scaled.
//!
//! ```text
//! reduce   inner groups -> whole, heavy or partial -> HAVING, projections, joins -> the outer aggregate's state
//! finish   the partitions' outer state, merged -> an estimate, just as if the inner groups were sampled rows
//! ```

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::filter_record_batch;
use bytes::Bytes;
use firstlight_compute::aggregate::{READ_WHOLE, replicate_number};
use firstlight_compute::{Coverage, Page, Pages, ProgramAnswer};
use firstlight_estimator::{BlockStatistics, Estimator, KeyDesign};
use firstlight_model::api::Column;
use firstlight_model::{BlockId, Failure, Level, Plan, Scan};
use firstlight_storage::tables::SampleDesign;

use super::answers::AnswerBuilder;
use super::estimator_setup::estimator_with;
use super::partial_result::CandidateRows;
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
    /// Absent if the query has one aggregate, with distinct counts of the key.
    outer: Option<OuterAggregate>,
}

/// How much of a key the whole levels of a cut hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Holding {
    /// All its rows. This is the number of its random group.
    Whole(BlockId),
    /// A sample of its rows: it is a heavy hitter, or NULL.
    Heavy,
    /// None.
    Nothing,
}

struct OuterAggregate {
    key_place: usize,
    /// Scales the inner aggregates of heavy hitters.
    estimator: Estimator,
    /// The row-wise operators between the two aggregates.
    pipeline: Pipeline,
    grouping: Grouping,
    answers: AnswerBuilder,
    /// Whether an outer group that only partial keys have is shown, with its values so far.
    shows_partial_keys: bool,
    receipt: bool,
}

/// The outer aggregate's state, over three kinds of inner groups.
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct OuterState<T> {
    /// Those of whole keys, observed by random group.
    whole: T,
    /// Those of heavy hitters, with their aggregates scaled up.
    heavy: T,
    /// All but the whole ones, as they stand. With those, they make the receipt.
    partial: T,
}

impl WholeKeys {
    /// `None` unless the query counts keys, and its scan starts with a sample of them.
    pub(super) fn new(split: &PlanSplit, plan: &Plan, columns: &[Column], copies: f64) -> Result<Option<WholeKeys>> {
        let key_use = KeyUse::of(split).filter(|it| it.design.counts_keys());
        let Some((KeyUse { design, nested }, sample)) = key_use.zip(sample_of(&split.path.table, &plan.scan)) else {
            return Ok(None);
        };
        let outer =
            nested.map(|nested| OuterAggregate::new(split, nested, &design, plan, columns, copies)).transpose()?;
        Ok(Some(WholeKeys { design: sample.design().clone(), scan: plan.scan.clone(), outer }))
    }

    /// Like [`AnswerBuilder::reduce`], at an incomplete cut. `answers` and `grouping` are those of the exact answer.
    pub(super) fn reduce(
        &self,
        (answers, grouping): (&AnswerBuilder, &Grouping),
        state: Pages<'_>,
        coverage: &Coverage,
    ) -> firstlight_compute::Result<Bytes> {
        let levels = self.scan.whole_levels(&coverage.cut);
        let Some(outer) = &self.outer else {
            let number = |holding| match holding {
                Holding::Whole(unit) => Some(unit),
                Holding::Heavy => Some(READ_WHOLE),
                Holding::Nothing => None,
            };
            let numbers = |keys: &ArrayRef| Ok(self.holdings(keys, levels)?.into_iter().map(number).collect());
            let observed = state.map(|page| grouping.aggregation.observe_keys(page?, numbers));
            return answers.reduce(grouping, Box::new(observed), coverage);
        };
        let holdings = |keys: &ArrayRef| self.holdings(keys, levels);
        // As in any early answer, an error over part of the input withholds only this one.
        let outcome = match outer.reduce(grouping, state, coverage, holdings).map_err(Failure::from) {
            Err(Failure::Permanent(why)) => Err(why),
            outcome => Ok(outcome?),
        };
        let bytes = postcard::to_stdvec(&outcome).map(Bytes::from);
        bytes.map_err(|error| Failure::Permanent(format!("could not encode an answer: {error}")))
    }

    /// Like [`AnswerBuilder::finish`], for what [`WholeKeys::reduce`] gave.
    pub(super) fn finish(
        &self,
        (answers, grouping): (&AnswerBuilder, &Grouping),
        partitions: &[Bytes],
        coverage: &Coverage,
    ) -> firstlight_compute::Result<ProgramAnswer> {
        let Some(outer) = &self.outer else { return answers.finish(grouping, partitions, coverage) };
        let decode = |bytes: &Bytes| {
            let outcome = postcard::from_bytes::<std::result::Result<_, String>>(bytes);
            let damaged = |error| Failure::Transient(format!("a reducer's answer is damaged: {error}"));
            outcome.map_err(damaged)?.map_err(Failure::Permanent)
        };
        Ok(outer.finish(&partitions.iter().map(decode).collect::<firstlight_compute::Result<Vec<_>>>()?, coverage)?)
    }

    /// What the first so many `levels` hold of each of these keys.
    fn holdings(&self, keys: &ArrayRef, levels: Level) -> firstlight_compute::Result<Vec<Holding>> {
        let Some(highest) = levels.checked_sub(1) else { return Ok(vec![Holding::Nothing; keys.len()]) };
        let limit = self.design.rank_limit(highest);
        let holding = |rank: Option<u64>| match rank {
            None => Holding::Heavy,
            // Only sums over all the whole levels are used, so every key is observed as if it were of the lowest.
            Some(rank) if rank < limit => Holding::Whole(replicate_number(0, rank)),
            Some(_) => Holding::Nothing,
        };
        Ok(self.design.ranks_of_keys(keys)?.into_iter().map(holding).collect())
    }
}

impl OuterAggregate {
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
        let of_inner_groups =
            outer_statistics(split, sample_of(&split.path.table, &plan.scan), design.largest_key_rows * copies)?;
        let node = outer.grouping.as_ref().ok_or_else(|| Failure::Permanent("an aggregate is missing".to_owned()))?;
        Ok(OuterAggregate {
            key_place,
            estimator: estimator(BlockStatistics::default()),
            pipeline: Pipeline::new(&split.on_reducers)?,
            grouping: Grouping::new(node, true)?.with_joint_calls(&outer.joint_calls()),
            answers: AnswerBuilder::unscaled(&outer, plan, columns.to_vec())?.scaled_by(estimator(of_inner_groups)),
            shows_partial_keys: !is_grouped_by_totals,
            receipt: plan.options.receipt,
        })
    }

    fn reduce(
        &self,
        inner: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
        holdings: impl Fn(&ArrayRef) -> firstlight_compute::Result<Vec<Holding>>,
    ) -> Result<OuterState<CandidateRows>> {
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
            let (keys, values) = sample.evaluate(&inner.aggregation, &heavy)?;
            let scaled = RowBatch::new([keys, values].concat(), heavy.rows());
            self.fold(&mut pages.heavy, as_read_whole(scaled))?;

            if self.shows_partial_keys || self.receipt {
                let partial = groups.filter(&mask(|it| !matches!(it, Holding::Whole(_))))?;
                self.pipeline.run(partial, &mut |rows| self.grouping.fold(&mut pages.partial, &rows))?;
            }
        }
        let encoded = |pages: &[Page]| {
            CandidateRows::new(0, Some(self.grouping.aggregation.combine(pages)?.batch().clone().into()))
        };
        Ok(OuterState {
            whole: encoded(&pages.whole)?,
            heavy: encoded(&pages.heavy)?,
            partial: encoded(&pages.partial)?,
        })
    }

    /// Aggregates inner `groups`, which carry their sampling units, onto `pages`.
    fn fold(&self, pages: &mut Vec<Page>, groups: RowBatch) -> Result<()> {
        let mut grouper = UnitGrouper::new(&self.grouping);
        self.pipeline.run(groups, &mut |rows| grouper.update(&rows))?;
        self.grouping.fold_page(pages, grouper.finish()?)
    }

    fn finish(&self, partitions: &[OuterState<CandidateRows>], coverage: &Coverage) -> Result<ProgramAnswer> {
        let aggregation = &self.grouping.aggregation;
        let merged = |kind: fn(&OuterState<CandidateRows>) -> &CandidateRows| -> Result<Page> {
            let mut pages = Vec::new();
            for rows in partitions.iter().filter_map(|state| kind(state).rows().transpose()) {
                pages.push(Page::new(RecordBatch::try_new(aggregation.schema().clone(), rows?.columns)?));
            }
            Ok(aggregation.combine(&pages)?)
        };
        let answer_from = |state: Page| {
            let pages = Box::new((state.rows() > 0).then_some(Ok(state)).into_iter());
            self.answers.finish(&self.grouping, &[self.answers.reduce(&self.grouping, pages, coverage)?], coverage)
        };
        let (whole, partial) = (merged(|it| &it.whole)?, merged(|it| &it.partial)?);
        let mut shown = aggregation.combine(&[whole.clone(), merged(|it| &it.heavy)?])?;
        if self.shows_partial_keys {
            // Partial keys must not touch a group that has an estimate: their aggregates are not yet what they will be.
            let is_new = partial.hashes().iter().map(|hash| Some(shown.hashes().binary_search(hash).is_err()));
            let new_groups = Page::new(filter_record_batch(partial.batch(), &is_new.collect())?);
            shown = aggregation.combine(&[shown, new_groups])?;
        }
        let mut answer = answer_from(shown)?;
        if self.receipt {
            answer.unscaled_rows = answer_from(aggregation.combine(&[whole, partial])?)?.unscaled_rows;
        }
        Ok(answer)
    }
}
