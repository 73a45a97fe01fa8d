//! An aggregate whose input follows from each key's rows, once a reducer has brought those together.
//!
//! Invariant: only what follows from the sample's whole keys is scaled up, just as if it were sampled rows.

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use bytes::Bytes;
use firstlight_compute::{Coverage, Page, ProgramAnswer};
use firstlight_estimator::Estimator;
use firstlight_model::api::Column;
use firstlight_model::{Failure, Plan};

use super::answers::AnswerBuilder;
use super::partial_result::CandidateRows;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::Grouping;

/// Reducers start this aggregate, and the coordinator completes it.
pub(super) struct OuterAggregate {
    pub grouping: Grouping,
    answers: AnswerBuilder,
    /// Whether a group that only partial keys have is shown, with its values so far.
    shows_partial_keys: bool,
    receipt: bool,
}

/// The aggregate's state, over three kinds of keys.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct OuterState<T> {
    /// Whole keys, observed by random group. For the exact answer these are all of them.
    pub whole: T,
    /// Heavy hitters, with their inner aggregates scaled up.
    pub heavy: T,
    /// All but the whole ones, as they stand. With those, they make the receipt.
    pub partial: T,
}

impl OuterAggregate {
    /// `outer` is the plan from this aggregate up.
    pub(super) fn new(
        outer: &PlanSplit,
        plan: &Plan,
        columns: &[Column],
        estimator: Estimator,
        shows_partial_keys: bool,
    ) -> Result<OuterAggregate> {
        let node = outer.grouping.as_ref().ok_or_else(|| Failure::Permanent("an aggregate is missing".to_owned()))?;
        Ok(OuterAggregate {
            grouping: Grouping::new(node, true)?.with_joint_calls(&outer.joint_calls()),
            answers: AnswerBuilder::unscaled(outer, plan, columns.to_vec())?.scaled_by(estimator),
            shows_partial_keys,
            receipt: plan.options.receipt,
        })
    }

    /// Whether an early answer needs [`OuterState::partial`].
    pub(super) fn needs_partial_keys(&self) -> bool {
        self.shows_partial_keys || self.receipt
    }

    /// A partition's partial result, given the `outcome` of aggregating its keys.
    pub(super) fn encode(&self, outcome: Result<OuterState<Vec<Page>>>, coverage: &Coverage) -> Result<Bytes, Failure> {
        let rows = |pages: &[Page]| {
            CandidateRows::new(0, Some(self.grouping.aggregation.combine(pages)?.batch().clone().into()))
        };
        let state = outcome.and_then(|pages| {
            Ok(OuterState { whole: rows(&pages.whole)?, heavy: rows(&pages.heavy)?, partial: rows(&pages.partial)? })
        });
        // As in any early answer, an error over part of the input withholds only this one.
        let outcome = match state.map_err(Failure::from) {
            Err(Failure::Permanent(why)) if !coverage.complete => Err(why),
            outcome => Ok(outcome?),
        };
        let bytes = postcard::to_stdvec(&outcome).map(Bytes::from);
        bytes.map_err(|error| Failure::Permanent(format!("could not encode an answer: {error}")))
    }

    /// Whether a partition's state can be [`changed`](Self::changed).
    pub(super) fn can_follow(&self) -> bool {
        !self.needs_partial_keys() || self.grouping.aggregation.can_subtract()
    }

    /// The state of an `earlier` partial result, once some keys give the `new` state in place of the `removed`. All the heavy
    /// hitters must be among those keys. `None` if a whole key has changed, or a sum cannot be taken back.
    pub(super) fn changed(
        &self,
        earlier: &Bytes,
        removed: OuterState<Vec<Page>>,
        mut new: OuterState<Vec<Page>>,
    ) -> Result<Option<OuterState<Vec<Page>>>> {
        let (aggregation, old) = (&self.grouping.aggregation, decode(earlier)?);
        let unobserved = |pages: &[Page]| aggregation.retain_observations(&aggregation.combine(pages)?, |_| false);
        if unobserved(&removed.whole)? != unobserved(&new.whole)? {
            return Ok(None);
        }
        if self.needs_partial_keys() {
            new.partial.push(self.merged([&old.partial])?);
            let Some(partial) = aggregation.subtract(new.partial, &removed.partial)? else { return Ok(None) };
            new.partial = vec![partial];
        }
        Ok(Some(OuterState { whole: vec![self.merged([&old.whole])?], ..new }))
    }

    /// What the whole keys gave an `earlier` partial result.
    pub(super) fn of_whole_keys(&self, earlier: &Bytes) -> Result<Page> {
        self.merged([&decode(earlier)?.whole])
    }

    fn merged<'a>(&self, states: impl IntoIterator<Item = &'a CandidateRows>) -> Result<Page> {
        let (aggregation, mut pages) = (&self.grouping.aggregation, Vec::new());
        for rows in states.into_iter().filter_map(|state| state.rows().transpose()) {
            pages.push(Page::new(RecordBatch::try_new(aggregation.schema().clone(), rows?.columns)?));
        }
        Ok(aggregation.combine(&pages)?)
    }

    /// The answer from every partition's partial result.
    pub(super) fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer, Failure> {
        Ok(self.answer(&partitions.iter().map(decode).collect::<Result<Vec<_>, _>>()?, coverage)?)
    }

    fn answer(&self, partitions: &[OuterState<CandidateRows>], coverage: &Coverage) -> Result<ProgramAnswer> {
        let aggregation = &self.grouping.aggregation;
        let merged = |kind: fn(&OuterState<CandidateRows>) -> &CandidateRows| self.merged(partitions.iter().map(kind));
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
        if self.receipt && !coverage.complete {
            answer.unscaled_rows = answer_from(aggregation.combine(&[whole, partial])?)?.unscaled_rows;
        }
        Ok(answer)
    }
}

fn decode(bytes: &Bytes) -> Result<OuterState<CandidateRows>, Failure> {
    let outcome = postcard::from_bytes::<Result<_, String>>(bytes);
    let damaged = |error| Failure::Transient(format!("a reducer's answer is damaged: {error}"));
    outcome.map_err(damaged)?.map_err(Failure::Permanent)
}
