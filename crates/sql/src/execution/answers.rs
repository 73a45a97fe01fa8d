//! Turns the state of a query's first aggregate into its exact answer, or into an estimate.
//!
//! Invariant: an error over part of the input costs only that early answer, and never fails the job.

use std::collections::BTreeSet;

use arrow::array::Array;
use bytes::Bytes;
use firstlight_compute::{ArrowRows, Coverage, Pages, Precision, ProgramAnswer, ResultSpill};
use firstlight_estimator::{Estimator, MIN_ROWS_FOR_ALL_GROUPS, unseen_share};
use firstlight_model::api::Column;
use firstlight_model::{Failure, Plan};

use super::estimator_setup::{estimator_for, union_estimator};
use super::finisher::{AnswerRows, Finisher};
use super::known_count;
use super::large_result::LargeResult;
use super::output::{Destination, destination, encoded, exact};
use super::partial_result::{CandidateRows, PartialResult};
use super::reducer::Reducer;
use super::undecided::Undecided;
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::split::PlanSplit;
use crate::analysis::union_scan::UnionScan;
use crate::error::Result;
use crate::operators::Grouping;

const NOTHING_YET: &str = "no row has qualified yet";

/// Builds answers from the state of a query's first aggregate: the reduce and finish phases.
///
/// Single-stage, multi-stage and continuous queries all share this.
pub(crate) struct AnswerBuilder {
    columns: Vec<Column>,
    destination: Destination,
    reducer: Reducer,
    finisher: Finisher,
    /// Absent if the coordinator's operators need all their rows at once.
    large_result: Option<LargeResult>,
    analysis: IntervalAnalysis,
    /// Scales early answers up. Without it, an early answer is the result over the blocks read so far.
    estimator: Option<Estimator>,
    /// Whether the scan starts with the table's kept sample.
    has_sample: bool,
    /// Whether the first aggregate has keys, so that a group could be missing from an estimate.
    has_keys: bool,
    /// The table's rows, if they are all that the query counts.
    known_count: Option<u64>,
    may_stop_early: bool,
    /// Whether early answers also include their unscaled rows, which a client can verify.
    receipt: bool,
}

impl AnswerBuilder {
    /// `most_copies` gives the most rows that joins can make of one of the sampled table's.
    pub(crate) fn new(
        split: &PlanSplit,
        plan: &Plan,
        columns: Vec<Column>,
        result_spill: &ResultSpill,
        most_copies: impl FnOnce() -> Result<f64>,
    ) -> Result<AnswerBuilder> {
        AnswerBuilder::with_estimator(split, plan, columns, result_spill, || estimator_for(split, plan, most_copies()?))
    }

    /// Like [`AnswerBuilder::new`], for a scan of several branches of a union. `split` is along the first.
    pub(crate) fn of_union(
        split: &PlanSplit,
        plan: &Plan,
        columns: Vec<Column>,
        result_spill: &ResultSpill,
        scan: &UnionScan,
    ) -> Result<AnswerBuilder> {
        AnswerBuilder::with_estimator(split, plan, columns, result_spill, || union_estimator(scan, plan))
    }

    fn with_estimator(
        split: &PlanSplit,
        plan: &Plan,
        columns: Vec<Column>,
        result_spill: &ResultSpill,
        estimator: impl FnOnce() -> Result<Estimator>,
    ) -> Result<AnswerBuilder> {
        let estimator = (split.is_estimated() && !plan.options.blocking).then(estimator).transpose()?;
        let large_result =
            LargeResult::before(&split.on_coordinator, split.reduced_schema(), plan.reducers, result_spill)?;
        // Under a second aggregate reducers send aggregate state, which cannot be merged as sorted rows.
        let large_result = large_result.filter(|_| split.regrouping.is_none());
        Ok(AnswerBuilder { estimator, large_result, ..AnswerBuilder::unscaled(split, plan, columns)? })
    }

    /// A builder that never scales or spills, as continuous queries need.
    pub(crate) fn unscaled(split: &PlanSplit, plan: &Plan, columns: Vec<Column>) -> Result<AnswerBuilder> {
        Ok(AnswerBuilder {
            reducer: Reducer::new(split, plan.reducers)?,
            finisher: Finisher::new(split)?,
            large_result: None,
            analysis: IntervalAnalysis::new(split, &columns)?,
            estimator: None,
            has_sample: plan.scan.has_sample(),
            has_keys: split.grouping.as_ref().is_some_and(|node| !node.group_expr.is_empty()),
            known_count: known_count::of(split),
            may_stop_early: plan.options.until_error.is_some(),
            receipt: plan.options.receipt,
            columns,
            destination: destination(plan),
        })
    }

    /// The same builder, for an aggregate of inner groups, with early answers scaled up by `estimator`.
    pub(super) fn scaled_by(self, estimator: Estimator) -> AnswerBuilder {
        // The index knows how many rows the table has, but not how many groups they make.
        AnswerBuilder { estimator: Some(estimator), known_count: None, ..self }
    }

    /// Turns one partition's state into its encoded partial result.
    pub(crate) fn reduce(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
    ) -> firstlight_compute::Result<Bytes> {
        match self.partial(grouping, state, coverage).map_err(Failure::from) {
            // An error over part of the input may vanish once all of it is in, so it must not fail the reducer. It
            // travels in the partial result, and `finish` then withholds only this answer.
            Err(Failure::Permanent(why)) if !coverage.complete => {
                PartialResult { failure: Some(why), ..PartialResult::default() }.to_bytes()
            }
            outcome => outcome?.to_bytes(),
        }
    }

    /// Merges every partition's partial result into an answer.
    pub(crate) fn finish(
        &self,
        grouping: &Grouping,
        partitions: &[Bytes],
        coverage: &Coverage,
    ) -> firstlight_compute::Result<ProgramAnswer> {
        let partials = partitions
            .iter()
            .map(|bytes| PartialResult::from_bytes(bytes))
            .collect::<firstlight_compute::Result<Vec<_>>>()?;
        if let Some(large_result) = &self.large_result
            && let candidate_sets = partials.iter().map(|partial| &partial.plain).collect()
            && let Some(finished) = large_result.finish(candidate_sets, &self.columns, &self.destination)?
        {
            return Ok(finished);
        }
        if coverage.complete {
            return Ok(exact(
                &self.columns,
                &self.merge(grouping, &partials, |partial| &partial.plain, true)?,
                &self.destination,
            )?);
        }
        if let Some(why) = partials.iter().find_map(|partial| partial.failure.as_ref()) {
            return Err(Failure::Permanent(why.clone()));
        }
        if !coverage.windows.is_empty() {
            // An open window's records are not a random sample of it, so its result is shown unscaled.
            return Ok(exact(
                &self.columns,
                &self.merge(grouping, &partials, |partial| &partial.plain, false)?,
                &None,
            )?);
        }
        Ok(self.early_answer(grouping, &partials, coverage)?)
    }

    fn partial(&self, grouping: &Grouping, state: Pages<'_>, coverage: &Coverage) -> Result<PartialResult> {
        let mut state: Pages<'_> = Box::new(state.map(|page| grouping.aggregation.without_empty_groups(page?)));
        if let Some(large_result) = self.large_result.as_ref().filter(|_| coverage.complete) {
            let mut groups = 0;
            let plain = large_result.collect_candidates(|sink| {
                state.try_for_each(|page| {
                    let page = page?;
                    groups += page.rows();
                    self.reducer.pipeline.run(grouping.evaluate(&page)?, sink)
                })
            })?;
            return Ok(PartialResult { groups, plain, ..PartialResult::default() });
        }
        match self.estimator.as_ref().filter(|_| !coverage.complete) {
            Some(estimator) => {
                self.reducer.scaled(grouping, state, (&self.analysis, &estimator.at(coverage)?), self.receipt)
            }
            None => self.reducer.plain(grouping, state, coverage.complete),
        }
    }

    fn merge(
        &self,
        grouping: &Grouping,
        partials: &[PartialResult],
        candidates: fn(&PartialResult) -> &CandidateRows,
        exact: bool,
    ) -> Result<AnswerRows> {
        if partials.iter().all(|partial| partial.groups == 0) {
            return self.finisher.of_no_groups(grouping, &self.reducer, exact);
        }
        self.finisher.merge(&self.reducer, partials.iter().map(candidates), exact)
    }

    /// Assembles an estimate: its rows, their intervals, and the reasons for any that are missing.
    fn early_answer(
        &self,
        grouping: &Grouping,
        partials: &[PartialResult],
        coverage: &Coverage,
    ) -> Result<ProgramAnswer> {
        let plain = || self.merge(grouping, partials, |partial| &partial.plain, false);
        let unscaled_rows = self.receipt.then(|| encoded(&self.columns, &plain()?.rows)).transpose()?;
        if let Some(count) = self.known_count.filter(|_| self.estimator.is_some()) {
            let shown = self.finisher.of_groups(known_count::group(grouping, count), &self.reducer, false)?;
            return Ok(ProgramAnswer {
                unseen_share: self.has_sample.then_some(0.0),
                intervals: Some(known_count::intervals(&self.columns, &self.analysis, &shown.rows)?),
                unscaled_rows,
                precision: if self.may_stop_early { Precision::Sufficient } else { Precision::Usable },
                is_usable: true,
                ..ProgramAnswer::plain(shown.row_count as u64, encoded(&self.columns, &shown.rows)?)
            });
        }
        let shown = if self.estimator.is_some() {
            self.merge(grouping, partials, |partial| &partial.scaled, false)?
        } else {
            plain()?
        };

        let (mut no_interval, mut so_far) = (self.analysis.no_interval.clone(), BTreeSet::new());
        for (place, name) in self.analysis.estimated().enumerate() {
            // Partitions may give different reasons. Taking the least makes the choice independent of their order.
            if let Some(reason) = partials.iter().filter_map(|partial| *partial.reasons.get(place)?).min() {
                no_interval.insert(name.to_owned(), reason.to_string());
                so_far.extend(reason.is_value_so_far().then(|| name.to_owned()));
            } else if partials.iter().all(|partial| partial.groups == 0) {
                no_interval.insert(name.to_owned(), NOTHING_YET.to_owned());
                so_far.insert(name.to_owned());
            }
        }
        let sampled_rows = self
            .has_sample
            .then(|| partials.iter().map(|partial| partial.sampled_rows).sum::<u64>() / grouping.sets() as u64);
        // Narrow intervals on the groups that are shown say nothing of a group that the sample has not met yet.
        let may_lack_groups = self.has_keys && sampled_rows.is_some_and(|rows| rows < MIN_ROWS_FOR_ALL_GROUPS);
        let for_all_groups =
            sampled_rows.filter(|_| may_lack_groups).map_or(1.0, |rows| MIN_ROWS_FOR_ALL_GROUPS as f64 / rows as f64);
        let undecided = self.reducer.membership.as_ref().map_or_else(Undecided::default, |membership| {
            let offered: usize = partials.iter().map(|partial| partial.scaled.offered).sum();
            let contenders = partials.iter().flat_map(|partial| &partial.contenders);
            Undecided::among(membership, contenders, offered.saturating_sub(shown.row_count))
        });
        // An estimate that holds only its first rows cannot stand for the whole answer.
        let is_cut_short = shown.row_count > shown.rows.count;
        let bounds = self.analysis.bounds(&shown.rows);
        let has_intervals =
            |name: &str| bounds.iter().any(|(own, [low, _])| *own == name && low.null_count() < low.len());
        let without_intervals = Vec::from_iter(no_interval.keys().filter(|name| !has_intervals(name)));
        // A value so far is marked as one. Any other would be taken to be within `until_error`, which nothing vouches for.
        let has_unknown_error = without_intervals.iter().any(|&name| !so_far.contains(name));
        let at_most = match (may_lack_groups, undecided.forbids_stopping || is_cut_short || has_unknown_error) {
            (true, _) => Precision::Imprecise,
            (false, true) => Precision::Usable,
            (false, false) => Precision::Sufficient,
        };
        let precision = self.analysis.precision(&shown.rows).min(at_most);
        let is_usable = precision > Precision::Imprecise
            && without_intervals.is_empty()
            && self.analysis.has_few_loose_rows(&shown.rows);
        let excess_variance = self.analysis.shortfall(&shown.rows);
        let forecast = |estimator: &Estimator| estimator.rows_needed(coverage, excess_variance, for_all_groups);
        Ok(ProgramAnswer {
            shortfall: self.estimator.as_ref().map_or(excess_variance, forecast),
            // Without `GROUP BY` there is no group that could be missing.
            unseen_share: sampled_rows.map(|rows| if self.has_keys { unseen_share(rows) } else { 0.0 }),
            intervals: Some(ArrowRows::intervals(&bounds, shown.rows.count)?),
            no_interval,
            so_far,
            undecided_groups: undecided.hidden_groups,
            unscaled_rows,
            precision,
            is_usable,
            ..ProgramAnswer::plain(shown.row_count as u64, encoded(&self.columns, &shown.rows)?)
        })
    }
}
