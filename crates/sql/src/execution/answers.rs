//! Turns the state of a query's first aggregate into its exact answer, or into an estimate.
//!
//! Invariant: an error over part of the input costs only that early answer, and never fails the job.

use bytes::Bytes;
use firstlight_compute::{Coverage, Pages, Precision, ProgramAnswer, ResultSpill, budget};
use firstlight_estimator::{
    CensusDesign, CutSample, Estimator, MIN_GROUP_SHARE, MIN_ROWS_FOR_ALL_GROUPS, unseen_share,
};
use firstlight_model::api::Column;
use firstlight_model::{Failure, Plan};

use super::early_answer::Errors;
use super::estimator_setup::{estimator_for, union_estimator};
use super::finisher::{AnswerRows, Apply, Finisher};
use super::known_count;
use super::large_result::LargeResult;
use super::missing_groups::MissingGroups;
use super::output::{Destination, destination, encoded, exact};
use super::partial_result::{CandidateRows, PartialResult, Tally};
use super::reducer::Reducer;
use super::replication::{ReplicatedGroups, Spread};
use super::undecided::Undecided;
use crate::analysis::derived::{DerivedColumns, is_scaled_roll_up};
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::split::PlanSplit;
use crate::analysis::union_scan::UnionScan;
use crate::analysis::weighted_sums::WeightedSum;
use crate::error::Result;
use crate::operators::{Grouping, RowBatch, local};

/// Builds answers from the state of a query's first aggregate: the reduce and finish phases.
///
/// Single-stage, multi-stage and continuous queries all share this.
pub(crate) struct AnswerBuilder {
    columns: Vec<Column>,
    destination: Destination,
    pub(super) reducer: Reducer,
    finisher: Finisher,
    /// Absent if the coordinator's operators need all their rows at once.
    pub(super) large_result: Option<LargeResult>,
    analysis: IntervalAnalysis,
    pub(super) derived: Option<DerivedColumns>,
    weighted_sums: Vec<WeightedSum>,
    /// Scales early answers up. Without it, an early answer is the result over the blocks read so far.
    pub(super) estimator: Option<Estimator>,
    /// Whether the scan starts with the table's kept sample.
    has_sample: bool,
    /// Whether the first aggregate has keys, so that a group could be missing from an estimate.
    has_keys: bool,
    /// The table's rows, if they are all that the query counts.
    known_count: Option<u64>,
    until_error: Option<f64>,
    /// Whether early answers also include their unscaled rows, which a client can verify.
    pub(super) receipt: bool,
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
        let is_scaled = split.is_estimated() || is_scaled_roll_up(split, plan);
        let estimator = (is_scaled && !plan.options.blocking).then(estimator).transpose()?;
        let large_result =
            LargeResult::before(&split.on_coordinator, split.reduced_schema(), plan.reducers, result_spill)?;
        // Under a second aggregate reducers send aggregate state, which cannot be merged as sorted rows.
        let large_result = large_result.filter(|_| split.regrouping.is_none());
        let derived = DerivedColumns::of(split, plan);
        let is_replicated = derived.is_some() && estimator.is_some();
        let weighted_sums = if is_replicated { WeightedSum::all_in(split)? } else { Vec::new() };
        let unscaled = AnswerBuilder::unscaled(split, plan, columns)?;
        Ok(AnswerBuilder { estimator, large_result, derived, weighted_sums, ..unscaled })
    }

    /// A builder that never scales or spills, as continuous queries need.
    pub(crate) fn unscaled(split: &PlanSplit, plan: &Plan, columns: Vec<Column>) -> Result<AnswerBuilder> {
        Ok(AnswerBuilder {
            reducer: Reducer::new(split, plan)?,
            finisher: Finisher::new(split)?,
            large_result: None,
            analysis: IntervalAnalysis::new(split, &columns)?,
            derived: None,
            weighted_sums: Vec::new(),
            estimator: None,
            has_sample: plan.scan.has_sample(),
            has_keys: split.grouping.as_ref().is_some_and(|node| !node.group_expr.is_empty()),
            known_count: known_count::of(split),
            until_error: plan.options.until_error.map(|share| share.fraction()),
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

    /// The same builder, for mappers that take this `census`.
    pub(super) fn with_census(self, census: Option<CensusDesign>) -> AnswerBuilder {
        AnswerBuilder { estimator: self.estimator.map(|estimator| estimator.with_census(census)), ..self }
    }

    /// Turns one partition's state into its encoded partial result.
    pub(crate) fn reduce(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
    ) -> firstlight_compute::Result<Bytes> {
        self.partial_or_failure(grouping, state, coverage)?.to_bytes()
    }

    pub(super) fn partial_or_failure(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
    ) -> Result<PartialResult, Failure> {
        match self.partial(grouping, state, coverage, Tally::default()).map_err(Failure::from) {
            // An error over part of the input may vanish once all of it is in, so it must not fail the reducer. It
            // travels in the partial result, and `finish` then withholds only this answer.
            Err(Failure::Permanent(why)) if !coverage.complete => {
                Ok(PartialResult { failure: Some(why), ..PartialResult::default() })
            }
            outcome => outcome,
        }
    }

    /// Merges every partition's partial result into an answer.
    pub(crate) fn finish(
        &self,
        grouping: &Grouping,
        partitions: &[Bytes],
        coverage: &Coverage,
    ) -> firstlight_compute::Result<ProgramAnswer> {
        // Each is copied once as it is read, and once more for its rows.
        budget::reserve_if_large(2 * partitions.iter().map(Bytes::len).sum::<usize>())?;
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
        let partials = self.counts_of_nothing(grouping, &partials, coverage)?.map_or(partials, |zeros| vec![zeros]);
        Ok(self.early_answer(grouping, &partials, coverage)?)
    }

    /// The one row of counts that no sampled row has reached. No reducer has a group for it, but it has intervals.
    fn counts_of_nothing(
        &self,
        grouping: &Grouping,
        partials: &[PartialResult],
        coverage: &Coverage,
    ) -> Result<Option<PartialResult>> {
        let is_empty = self.has_sample && partials.iter().all(|partial| partial.groups == 0);
        let Some(estimator) = self.estimator.as_ref().filter(|_| is_empty) else { return Ok(None) };
        let sample = estimator.at(coverage)?;
        let Some(zeros) = grouping.aggregation.zero_counts()?.filter(|_| sample.has_whole_level()) else {
            return Ok(None);
        };
        let state = Box::new(std::iter::once(Ok(zeros)));
        self.reducer.scaled(grouping, state, (&self.analysis, &sample), self.receipt, Tally::default()).map(Some)
    }

    /// The rows of a window that has records, with the coordinator's operators run by `apply`. An open window's records
    /// are not a random sample of it, so nothing is scaled.
    pub(crate) fn rows_of_window(&self, partitions: &[Bytes], is_closed: bool, apply: Apply<'_>) -> Result<AnswerRows> {
        let partials = partitions.iter().map(|bytes| PartialResult::from_bytes(bytes));
        let partials = partials.collect::<firstlight_compute::Result<Vec<_>>>()?;
        if let Some(why) = partials.iter().find_map(|partial| partial.failure.clone()) {
            return Err(Failure::Permanent(why).into());
        }
        self.finisher.merge(&self.reducer, partials.iter().map(|partial| &partial.plain), is_closed, apply)
    }

    /// `others` counts the partition's groups that are not in `state`, none of which can be in the answer.
    pub(super) fn partial(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
        others: Tally,
    ) -> Result<PartialResult> {
        if let Some(estimator) = self.estimator.as_ref().filter(|_| !coverage.complete) {
            return self.scaled_partial(grouping, state, &estimator.at(coverage)?, others);
        }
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
        let partial = self.reducer.plain(grouping, state, coverage.complete)?;
        Ok(PartialResult { groups: others.groups + partial.groups, ..partial })
    }

    fn scaled_partial(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        sample: &CutSample<'_>,
        others: Tally,
    ) -> Result<PartialResult> {
        let (aggregation, mut replicated) = (&grouping.aggregation, ReplicatedGroups::default());
        let (mut counted_rows, mut largest_unread_group) = (0.0, 0.0);
        let read_groups = state.map(|page| {
            let page = page?;
            if let census @ [_, ..] = &sample.census(aggregation, &page)[..] {
                counted_rows += census.iter().map(|group| group.rows).sum::<f64>();
                let unread = census.iter().zip(aggregation.totals(&page).swap_remove(0)).filter(|it| it.1 == 0.0);
                largest_unread_group = unread.map(|it| it.0.rows).fold(largest_unread_group, f64::max);
            }
            let page = aggregation.without_empty_groups(page)?;
            if let Some(derived) = &self.derived {
                replicated.add(&derived.calls, sample, aggregation, &page)?;
            }
            Ok(page)
        });
        let partial =
            self.reducer.scaled(grouping, Box::new(read_groups), (&self.analysis, sample), self.receipt, others)?;
        Ok(PartialResult { replicated: replicated.encode()?, counted_rows, largest_unread_group, ..partial })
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
        self.finisher.merge(&self.reducer, partials.iter().map(candidates), exact, &mut local::apply)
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
                precision: if self.until_error.is_some() { Precision::Sufficient } else { Precision::Usable },
                is_usable: true,
                ..ProgramAnswer::plain(shown.row_count as u64, encoded(&self.columns, &shown.rows)?)
            });
        }
        let shown = if self.estimator.is_some() {
            self.merge(grouping, partials, |partial| &partial.scaled, false)?
        } else {
            plain()?
        };

        let offered: usize = partials.iter().map(|partial| partial.scaled.offered).sum();
        // Reducers mark the copies that their own joins make of a group. The coordinator's are only counted.
        let repeats = grouping.sets() * shown.row_count.div_ceil(offered.max(1)).max(1);
        let mut errors = Errors::new(&self.analysis, partials, &shown.rows, repeats);
        let spread = self.spread(grouping, partials, &shown.rows, coverage)?;
        for &(place, _) in self.derived.iter().flat_map(|derived| &derived.columns) {
            let own = spread.columns.iter().find(|column| column.place == place);
            errors.add_derived(&self.columns[place].name, own, self.until_error);
        }
        let sampled_rows = self
            .has_sample
            .then(|| partials.iter().map(|partial| partial.sampled_rows).sum::<u64>() / grouping.sets() as u64);
        // Narrow intervals on the groups that are shown say nothing of a group that the sample has not met yet.
        let may_lack_groups = self.has_keys && sampled_rows.is_some_and(|rows| rows < MIN_ROWS_FOR_ALL_GROUPS);
        let for_all_groups =
            sampled_rows.filter(|_| may_lack_groups).map_or(1.0, |rows| MIN_ROWS_FOR_ALL_GROUPS as f64 / rows as f64);
        let counted_rows = partials.iter().map(|partial| partial.counted_rows).sum::<f64>() / grouping.sets() as f64;
        let lacks_group = partials.iter().any(|partial| partial.largest_unread_group > MIN_GROUP_SHARE * counted_rows);
        let undecided = self.reducer.membership.as_ref().map_or_else(Undecided::default, |membership| {
            let contenders = partials.iter().flat_map(|partial| &partial.contenders);
            Undecided::among(membership, contenders, offered.saturating_sub(shown.row_count))
        });
        // An estimate that holds only its first rows cannot stand for the whole answer.
        let is_cut_short = shown.row_count > shown.rows.count;
        // Where the reducers judge which groups are shown, they allow for near ties, and the replicates do not.
        let unjudged = if self.reducer.membership.is_none() { spread.hidden_rows } else { 0 };
        let at_most = match (may_lack_groups || lacks_group, undecided.forbids_stopping || unjudged > 0 || is_cut_short)
        {
            (true, _) => Precision::Imprecise,
            (false, true) => Precision::Usable,
            (false, false) => Precision::Sufficient,
        };
        let answer = ProgramAnswer {
            // Without `GROUP BY` there is no group that could be missing.
            unseen_share: sampled_rows.map(|rows| if self.has_keys { unseen_share(rows) } else { 0.0 }),
            undecided_groups: undecided.hidden_groups + unjudged,
            unscaled_rows,
            ..ProgramAnswer::plain(shown.row_count as u64, encoded(&self.columns, &shown.rows)?)
        };
        let mut answer = errors.describe(answer, shown.rows.count, at_most)?;
        answer.is_usable &= !undecided.forbids_use;
        if let Some(estimator) = &self.estimator {
            answer.shortfall = estimator.rows_needed(coverage, answer.shortfall, for_all_groups);
        }
        Ok(answer)
    }

    /// How the `shown` rows vary between the replicates, if the answer has derived columns.
    fn spread(
        &self,
        grouping: &Grouping,
        partials: &[PartialResult],
        shown: &RowBatch,
        coverage: &Coverage,
    ) -> Result<Spread> {
        let (Some(derived), Some(estimator)) = (&self.derived, &self.estimator) else { return Ok(Spread::default()) };
        let rows = if self.weighted_sums.is_empty() { 0.0 } else { estimator.at(coverage)?.unseen_rows() };
        let missing = MissingGroups { sums: &self.weighted_sums, rows };
        if !missing.are_bounded() {
            return Ok(Spread::default());
        }
        let finish = |groups, replicate: Option<usize>| {
            let answer =
                self.finisher.of_groups_adjusted(groups, &self.reducer, false, &|schema, rows| match replicate {
                    Some(replicate) => missing.moved(schema, rows, replicate),
                    None => Ok(rows),
                });
            Ok(answer?.rows)
        };
        match Spread::of(derived, partials, (grouping.aggregation.functions().len(), shown), finish)
            .map_err(Failure::from)
        {
            // An expression that fails only at a replicate's values costs the intervals, and not the answer.
            Err(Failure::Permanent(_)) => Ok(Spread::default()),
            outcome => Ok(outcome?),
        }
    }
}
