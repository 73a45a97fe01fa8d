//! The reduce phase: turns one partition's state into its partial result.
//!
//! Invariant: the state is read once, a page at a time, and only rows that can appear in the answer are kept.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{sort_to_indices, take};
use arrow::datatypes::UInt32Type;
use arrow::error::ArrowError;
use firstlight_compute::{Page, Pages};
use firstlight_estimator::BlockSample;

use super::partial_result::{CandidateRows, PartialResult};
use super::top_k::{TopK, TopKBuffer};
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::limits::{MAX_BYTES, too_many_rows};
use crate::operators::{Grouping, Pipeline, RowBatch};

/// The reduce task's part of a single-stage query.
pub(crate) struct Reducer {
    /// The row-wise operators above the first aggregate, such as `HAVING`.
    pub pipeline: Pipeline,
    pub regrouping: Option<Grouping>,
    pub top_k: TopK,
    /// The most that one partial result may hold. The coordinator holds all of them at once, so each gets twice its
    /// even part of [`MAX_BYTES`], which allows for skew.
    max_bytes: usize,
}

impl Reducer {
    pub(crate) fn new(split: &PlanSplit, reducers: u32) -> Result<Reducer> {
        Ok(Reducer {
            pipeline: Pipeline::new(&split.on_reducers)?,
            regrouping: split.regrouping.as_ref().map(|node| Grouping::new(node, false)).transpose()?,
            top_k: TopK::new(split)?,
            max_bytes: (MAX_BYTES / reducers as usize * 2).clamp(MAX_BYTES / 32, MAX_BYTES),
        })
    }

    /// Builds a partial result in which nothing is scaled.
    pub(crate) fn plain(&self, grouping: &Grouping, state: Pages<'_>, exact: bool) -> Result<PartialResult> {
        let (mut groups, mut best, mut regrouped) = (0, self.top_k.start(exact), Vec::new());
        for page in state {
            let page = page?;
            groups += page.rows();
            self.pipeline.run(grouping.evaluate(&page)?, &mut |rows| match &self.regrouping {
                Some(regrouping) => regrouping.fold(&mut regrouped, &rows),
                None => best.offer(rows, Ok),
            })?;
            self.check_size(
                best.held_bytes
                    + regrouped.iter().map(|page| RowBatch::from(page.batch().clone()).bytes()).sum::<usize>(),
            )?;
        }
        let plain = match &self.regrouping {
            Some(regrouping) => {
                CandidateRows::new(0, Some(regrouping.aggregation.combine(&regrouped)?.batch().clone().into()))?
            }
            None => CandidateRows::new(best.offered, best.into_rows()?)?,
        };
        Ok(PartialResult { groups, plain, ..PartialResult::default() })
    }

    /// Builds the partial result of an estimate, including the unscaled rows if a `receipt` is wanted.
    pub(crate) fn scaled(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        (analysis, sample): (&IntervalAnalysis, &BlockSample<'_>),
        receipt: bool,
    ) -> Result<PartialResult> {
        let (mut groups, mut best, mut best_plain) = (0, self.top_k.start(false), self.top_k.start(false));
        for page in state {
            let page = page?;
            groups += page.rows();
            let (keys, values) = sample.evaluate(&grouping.aggregation, &page)?;
            self.offer_with_state(RowBatch::new([keys, values].concat(), page.rows()), &page, &mut best)?;
            self.check_size(best.held_bytes)?;
            if receipt {
                self.pipeline.run(grouping.evaluate(&page)?, &mut |rows| best_plain.offer(rows, Ok))?;
            }
        }

        // Intervals are costly, so they are computed only for the groups that survived the top-k.
        let (offered, mut reasons) = (best.offered, Vec::new());
        let mut survivors = best.into_rows()?;
        if let Some(rows) = &mut survivors {
            // Rebuild a page from the state that the survivors carry. A page must be sorted by its first column, the
            // hash.
            *rows = rows.take(&sort_to_indices(&rows.carried[0], None, None)?)?;
            let state = RecordBatch::try_new(grouping.aggregation.schema().clone(), std::mem::take(&mut rows.carried))?;
            let selection = analysis.selection(groups, offered > rows.count);
            (rows.carried, reasons) =
                analysis.intervals(sample, &grouping.aggregation, &Page::new(state), &selection)?;
        }
        let plain = CandidateRows::new(best_plain.offered, best_plain.into_rows()?)?;
        Ok(PartialResult { groups, plain, scaled: CandidateRows::new(offered, survivors)?, reasons, failure: None })
    }

    fn check_size(&self, bytes: usize) -> Result<()> {
        if bytes > self.max_bytes { Err(too_many_rows()) } else { Ok(()) }
    }

    /// Offers a page's `groups` to the top-k. Those that it keeps carry their aggregate state, to compute intervals
    /// from.
    fn offer_with_state(&self, mut groups: RowBatch, page: &Page, best: &mut TopKBuffer<'_>) -> Result<()> {
        // Only a row number goes through the pipeline. The wider state is attached once the row has been kept.
        groups.carried.push(Arc::new(UInt32Array::from_iter_values(0..page.rows() as u32)));
        let attach_state = |rows: RowBatch| {
            let places = rows.carried[0].as_primitive::<UInt32Type>();
            let state = page.batch().columns().iter().map(|column| take(column, places, None));
            Ok(RowBatch { carried: state.collect::<Result<_, ArrowError>>()?, ..rows })
        };
        self.pipeline.run(groups, &mut |rows| best.offer(rows, attach_state))
    }
}
