//! The reduce phase: turns one partition's state into its partial result.
//!
//! Invariant: the state is read once, a page at a time, and only rows that can appear in the answer are kept.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{sort_to_indices, take};
use arrow::datatypes::UInt32Type;
use arrow::error::ArrowError;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::aggregate::Aggregation;
use firstlight_compute::runs::used_bytes;
use firstlight_compute::{Page, Pages, budget};
use firstlight_estimator::CutSample;
use firstlight_model::Plan;

use super::early_rows::EarlyRows;
use super::partial_result::{CandidateRows, PartialResult, Tally};
use super::top_k::{ROWS_IN_AN_ESTIMATE, TopK, TopKBuffer};
use super::total_ranking::TotalRanking;
use super::undecided::{Judge, LargestGroups};
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::membership::Membership;
use crate::analysis::size_limits::window_row_bytes;
use crate::analysis::split::PlanSplit;
use crate::error::{Error, Result};
use crate::operators::limits::{MAX_BYTES, too_many_rows};
use crate::operators::{Grouping, Pipeline, RowBatch};

/// All the partitions' state of a second aggregate may take one of this many parts of a node's memory.
const NODE_PARTS_FOR_REGROUPED: u32 = 4;
/// The same for an early answer. Merging takes three times the state.
const NODE_PARTS_FOR_EARLY_REGROUPED: u32 = 8;
/// However many the partitions, each may take the share of one in this many, since a few large groups fall unevenly.
const UNEVEN_PARTITIONS_MAX: u32 = 32;
/// The rows that an early answer skips may take one of this many parts.
const NODE_PARTS_FOR_SKIPPED: u32 = 16;
/// So may its window function.
const NODE_PARTS_FOR_A_WINDOW: u64 = 8;

/// The reduce task's part of a single-stage query.
pub(crate) struct Reducer {
    /// The row-wise operators above the first aggregate, such as `HAVING`.
    pub pipeline: Pipeline,
    pub regrouping: Option<Grouping>,
    pub top_k: TopK,
    early_rows: EarlyRows,
    /// Present if estimates decide which groups are shown.
    pub membership: Option<Membership>,
    total_ranking: Option<TotalRanking>,
    reducers: u32,
    /// What each row takes in the coordinator's window function, if the planner has not made sure that they all fit.
    window_row_bytes: Option<u64>,
    /// The most that one partial result may hold. The coordinator holds all of them at once, so each gets twice its
    /// even part of [`MAX_BYTES`], which allows for skew.
    max_bytes: usize,
}

impl Reducer {
    pub(crate) fn new(split: &PlanSplit, plan: &Plan) -> Result<Reducer> {
        let has_window = split.on_coordinator.iter().any(|operator| matches!(operator.plan, LogicalPlan::Window(_)));
        let (reducers, has_stages) = (plan.reducers, !plan.stage_graph.is_empty());
        let membership = Membership::of(split);
        // Without stages a refresh may reuse the last one's rows, and would miss those that were dropped.
        let top_k = TopK::new(split)?.within_partitions(if has_stages { &split.on_coordinator } else { &[] });
        Ok(Reducer {
            pipeline: Pipeline::new(&split.on_reducers)?,
            regrouping: split.regrouping.as_ref().map(|node| Grouping::new(node, false)).transpose()?,
            early_rows: EarlyRows::new(&top_k, plan),
            top_k,
            total_ranking: membership.as_ref().and_then(|membership| TotalRanking::of(split, membership)),
            membership,
            reducers,
            window_row_bytes: (has_window && has_stages).then(|| window_row_bytes(split.reduced_schema())),
            max_bytes: (MAX_BYTES / reducers as usize * 2).clamp(MAX_BYTES / 32, MAX_BYTES),
        })
    }

    /// Builds a partial result in which nothing is scaled.
    pub(crate) fn plain(&self, grouping: &Grouping, state: Pages<'_>, exact: bool) -> Result<PartialResult> {
        self.plain_within(grouping, state, exact, u64::MAX)
    }

    /// The same, but it fails rather than hold over `bytes_max`.
    pub(super) fn plain_within(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        exact: bool,
        bytes_max: u64,
    ) -> Result<PartialResult> {
        let (mut groups, mut best, mut regrouped) = (0, self.top_k.start(exact), Vec::new());
        for page in state {
            let page = page?;
            groups += page.rows();
            self.pipeline.run(grouping.evaluate(&page)?, &mut |rows| match &self.regrouping {
                Some(regrouping) => regrouping.fold(&mut regrouped, &rows),
                None => best.offer(rows, Ok),
            })?;
            self.check_size(best.held_bytes)?;
            self.check_regrouped(&regrouped, exact)?;
            check_bucket(best.held_bytes, &regrouped, bytes_max)?;
            if !exact {
                self.check_early_rows(&best)?;
            }
        }
        let plain = match &self.regrouping {
            Some(regrouping) => state_of(regrouping, &regrouped)?,
            None if exact => CandidateRows::new(best.offered, best.into_rows()?)?,
            None => self.early_rows.candidates(&self.top_k, best.offered, best.into_rows()?)?,
        };
        Ok(PartialResult { groups, plain, ..PartialResult::default() })
    }

    /// Builds the partial result of an estimate, including the unscaled rows if a `receipt` is wanted.
    pub(crate) fn scaled(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        (analysis, sample): (&IntervalAnalysis, &CutSample<'_>),
        receipt: bool,
        others: Tally,
    ) -> Result<PartialResult> {
        if let Some(regrouping) = &self.regrouping {
            return self.rolled_up((grouping, regrouping), state, sample, receipt);
        }
        let aggregation = &grouping.aggregation;
        let mut best = self.top_k.start(false);
        let mut largest = self.membership.as_ref().map(|it| (it, LargestGroups::new(aggregation, it, self.reducers)));
        let (Tally { mut groups, mut sampled_rows, offered }, mut best_plain) = (others, self.top_k.start(false));
        best.offered = offered;
        for page in state {
            let page = page?;
            groups += page.rows();
            sampled_rows += sample.sampled_rows(aggregation, &page).unwrap_or(0);
            let candidates = self.total_ranking.as_ref().map(|it| it.candidates((aggregation, sample), &page, &best));
            let candidates = candidates.transpose()?.flatten().unwrap_or_else(|| page.clone());
            best.offered += page.rows() - candidates.rows();
            let (keys, values) = sample.evaluate(aggregation, &candidates)?;
            let estimates = RowBatch::new([keys, values].concat(), candidates.rows());
            let passed = self.offer_with_state(estimates, &candidates, &mut best)?;
            self.check_size(best.held_bytes)?;
            self.check_early_rows(&best)?;
            if let Some((membership, largest)) = &mut largest {
                largest.offer(&page, |row| membership.ranking.is_some() || !passed[row])?;
            }
            if receipt {
                self.pipeline.run(grouping.evaluate(&page)?, &mut |rows| best_plain.offer(rows, Ok))?;
            }
        }

        // Intervals are costly, so they are computed only for the groups that survived the top-k.
        let survivors = Survivors::of(best, aggregation)?;
        let plain = CandidateRows::new(best_plain.offered, best_plain.into_rows()?)?;
        let mut partial = PartialResult { groups, plain, sampled_rows, ..PartialResult::default() };
        if let Some((membership, largest)) = largest {
            let judge = Judge { membership, sample, aggregation, pipeline: &self.pipeline };
            let shown = survivors.as_ref().map(|survivors| &survivors.state);
            for page in shown.into_iter().chain([&largest.without(shown)?]) {
                partial.contenders.extend(judge.contenders(page)?);
                partial.leaders.extend(page.hashes());
            }
        }
        if let Some(Survivors { offered, mut rows, state }) = survivors {
            partial.leaders.extend(state.hashes());
            let selection = analysis.selection(groups, offered > rows.count);
            (rows.carried, partial.reasons) = analysis.intervals(sample, aggregation, &state, &selection)?;
            partial.scaled = self.early_rows.candidates(&self.top_k, offered, Some(rows))?;
        }
        Ok(partial)
    }

    /// Like [`Reducer::scaled`], for a second aggregate that adds up the scaled totals of the first.
    fn rolled_up(
        &self,
        (grouping, regrouping): (&Grouping, &Grouping),
        state: Pages<'_>,
        sample: &CutSample<'_>,
        receipt: bool,
    ) -> Result<PartialResult> {
        let (mut partial, mut scaled, mut plain) = (PartialResult::default(), Vec::new(), Vec::new());
        for page in state {
            let page = page?;
            partial.groups += page.rows();
            partial.sampled_rows += sample.sampled_rows(&grouping.aggregation, &page).unwrap_or(0);
            let (keys, values) = sample.evaluate(&grouping.aggregation, &page)?;
            let groups = RowBatch::new([keys, values].concat(), page.rows());
            self.pipeline.run(groups, &mut |rows| regrouping.fold(&mut scaled, &rows))?;
            self.check_regrouped(&scaled, false)?;
            if receipt {
                self.pipeline.run(grouping.evaluate(&page)?, &mut |rows| regrouping.fold(&mut plain, &rows))?;
            }
        }
        Ok(PartialResult { scaled: state_of(regrouping, &scaled)?, plain: state_of(regrouping, &plain)?, ..partial })
    }

    pub(super) fn check_size(&self, bytes: usize) -> Result<()> {
        if bytes > self.max_bytes { Err(too_many_rows()) } else { Ok(()) }
    }

    /// One partition's share of one of so many `parts` of a node's memory.
    fn share_of_node(&self, parts: u32) -> u64 {
        let shares = parts * self.reducers.min(UNEVEN_PARTITIONS_MAX);
        budget::node_limit_bytes().map_or(u64::MAX, |bytes| bytes / u64::from(shares))
    }

    /// Withholds an early answer whose large `OFFSET` or window function could run the coordinator out of memory.
    /// Only the exact answer can spill those rows.
    fn check_early_rows(&self, best: &TopKBuffer<'_>) -> Result<()> {
        if let Some((row_bytes, node_bytes)) = self.window_row_bytes.zip(budget::node_limit_bytes())
            && best.held_rows() as u64 * u64::from(self.reducers) * row_bytes > node_bytes / NODE_PARTS_FOR_A_WINDOW
        {
            return Err(Error::refusal("The window function has too many rows for an early answer"));
        }
        let skips_most = self.top_k.length(false).min(best.offered) > 2 * ROWS_IN_AN_ESTIMATE;
        if self.top_k.keeps_order() && skips_most && best.held_bytes as u64 > self.share_of_node(NODE_PARTS_FOR_SKIPPED)
        {
            return Err(Error::refusal("The OFFSET is too large for an early answer"));
        }
        Ok(())
    }

    /// Fails if the coordinator could not hold as much of a second aggregate's state from every partition. Partial results
    /// arrive there outside any query's budget, so they must be stopped here.
    pub(super) fn check_regrouped(&self, pages: &[Page], exact: bool) -> Result<()> {
        let of_node = self.share_of_node(if exact { NODE_PARTS_FOR_REGROUPED } else { NODE_PARTS_FOR_EARLY_REGROUPED });
        if pages.iter().map(used_bytes).sum::<u64>() <= of_node.min(self.max_bytes as u64) {
            return Ok(());
        }
        Err(Error::refusal(
            "The second aggregate is too large for one node; spread it with a lower --small-rows, or raise --memory",
        ))
    }

    /// Offers a page's `groups` to the top-k. Those that it keeps carry their aggregate state, to compute intervals
    /// from. Returns whether each group passed the filters on the way.
    fn offer_with_state(&self, mut groups: RowBatch, page: &Page, best: &mut TopKBuffer<'_>) -> Result<Vec<bool>> {
        // Only a row number goes through the pipeline. The wider state is attached once the row has been kept.
        groups.carried.push(Arc::new(UInt32Array::from_iter_values(0..page.rows() as u32)));
        let attach_state = |rows: RowBatch| {
            let places = rows.carried[0].as_primitive::<UInt32Type>();
            // The state may be long lists, so it is not copied needlessly.
            let is_whole = places.values().iter().copied().eq(0..page.rows() as u32);
            let of_rows = |column: &ArrayRef| if is_whole { Ok(column.clone()) } else { take(column, places, None) };
            let state = page.batch().columns().iter().map(of_rows);
            Ok(RowBatch { carried: state.collect::<Result<_, ArrowError>>()?, ..rows })
        };
        let mut passed = vec![false; page.rows()];
        self.pipeline.run(groups, &mut |rows| {
            rows.carried[0].as_primitive::<UInt32Type>().values().iter().for_each(|&row| passed[row as usize] = true);
            best.offer(rows, attach_state)
        })?;
        Ok(passed)
    }
}

/// Fails if the rows and the aggregate `state` that a bucket has given so far take over `bytes_max`.
pub(super) fn check_bucket(rows_bytes: usize, state: &[Page], bytes_max: u64) -> Result<()> {
    let fits = rows_bytes as u64 + state.iter().map(used_bytes).sum::<u64>() <= bytes_max;
    if fits { Ok(()) } else { Err(Error::refusal("a bucket's result is too large to wait for the others")) }
}

/// The state of a second aggregate, as the coordinator is sent it.
pub(super) fn state_of(regrouping: &Grouping, pages: &[Page]) -> Result<CandidateRows> {
    CandidateRows::new(0, Some(regrouping.aggregation.combine(pages)?.batch().clone().into()))
}

/// The groups of one partition that may appear in an estimate.
struct Survivors {
    /// How many rows competed.
    offered: usize,
    rows: RowBatch,
    /// The aggregate state of `rows`, in the same order.
    state: Page,
}

impl Survivors {
    fn of(best: TopKBuffer<'_>, aggregation: &Aggregation) -> Result<Option<Survivors>> {
        let offered = best.offered;
        let Some(mut rows) = best.into_rows()? else { return Ok(None) };
        // The rows carry their state. A page must be sorted by its first column, the hash.
        if !rows.carried[0].as_primitive::<UInt32Type>().values().is_sorted() {
            rows = rows.take(&sort_to_indices(&rows.carried[0], None, None)?)?;
        }
        let state = RecordBatch::try_new(aggregation.schema().clone(), std::mem::take(&mut rows.carried))?;
        Ok(Some(Survivors { offered, rows, state: Page::new(state) }))
    }
}
