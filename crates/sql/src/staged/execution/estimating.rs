//! The end of a query whose stages lead up to an aggregate that can be estimated.
//!
//! Invariant: each row that reaches the aggregate stems from one row of the sampled table, and from nothing else that
//! changes between cuts. So its state is a sum over blocks, just as in one stage, and is scaled and judged by the same code.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use firstlight_compute::{Coverage, HashRange, Pages, ProgramAnswer, ResultSpill, Stage, Task};
use firstlight_model::api::Column;
use firstlight_model::{Failure, Input, Plan, StageId};

use super::broadcast::fill_broadcasts_from;
use crate::analysis::split::PlanSplit;
use crate::error::{Error, Result};
use crate::execution::partial_result::CandidateRows;
use crate::execution::program::AnswerBuilder;
use crate::operators::{Grouping, Operator, RowBatch, ScanPath, rows_of};
use crate::staged::physical_plan::FinalAggregate;

/// The last stage, which hands on the aggregate's state, and what `reduce` and `finish` then make of it.
pub(super) struct EstimatingStage {
    aggregate: FinalAggregate,
    plan: Plan,
    columns: Vec<Column>,
    grouping: Grouping,
    result_spill: ResultSpill,
    /// It has to wait for the values of the subqueries above the aggregate.
    prepared: OnceLock<Prepared>,
}

struct Prepared {
    answers: AnswerBuilder,
    /// The rows of each inlet, encoded. Every yield repeats them, since the coordinator may have run no stage.
    broadcasts: Bytes,
}

impl EstimatingStage {
    pub(super) fn new(
        aggregate: FinalAggregate,
        plan: &Plan,
        columns: Vec<Column>,
        result_spill: &ResultSpill,
    ) -> Result<Arc<EstimatingStage>> {
        let grouping = Grouping::new(&aggregate.node, plan.observed_ranks > 0)?;
        Ok(Arc::new(EstimatingStage {
            aggregate,
            plan: plan.clone(),
            columns,
            grouping,
            result_spill: result_spill.clone(),
            prepared: OnceLock::new(),
        }))
    }

    pub(super) fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        let unprepared = || Error::refusal("a partition was reduced before its last stage; please report this bug");
        let Prepared { answers, broadcasts } = self.prepared.get().ok_or_else(unprepared)?;
        encode(&(broadcasts, answers.reduce(&self.grouping, state, coverage)?))
    }

    pub(super) fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let (broadcasts, partials): (Vec<Bytes>, Vec<Bytes>) =
            partitions.iter().map(|bytes| decode::<(Bytes, Bytes)>(bytes)).collect::<Result<_>>()?;
        let prepared = self.prepare(|| Ok(broadcasts.first().cloned().unwrap_or_default()))?;
        Ok(prepared.answers.finish(&self.grouping, &partials, coverage)?)
    }

    fn prepare(&self, broadcasts: impl FnOnce() -> Result<Bytes>) -> Result<&Prepared> {
        if let Some(prepared) = self.prepared.get() {
            return Ok(prepared);
        }
        let broadcasts = broadcasts()?;
        let candidate_sets: BTreeMap<StageId, CandidateRows> = decode(&broadcasts)?;
        let FinalAggregate { path, above, .. } = &self.aggregate;
        let mut operators = path.operators[..path.operators.len() - above.len()].to_vec();
        for Operator { plan, side } in above {
            let rows = |stage| candidate_sets.get(&stage).map_or(Ok(None), CandidateRows::rows);
            operators.push(Operator { plan: fill_broadcasts_from(plan, rows)?, side: *side });
        }
        let split = PlanSplit::along(ScanPath { operators, ..path.clone() });
        let answers = AnswerBuilder::new(&split, &self.plan, self.columns.clone(), &self.result_spill)?;
        // What a stopped task has made may be incomplete, and must not be kept for others.
        firstlight_compute::budget::check()?;
        Ok(self.prepared.get_or_init(|| Prepared { answers, broadcasts }))
    }

    fn read_broadcasts(&self, task: &Task) -> Result<Bytes> {
        let mut candidate_sets = BTreeMap::new();
        for (input, feed) in self.aggregate.inputs()?.into_iter().zip(&task.inputs) {
            if let Input::Broadcast(stage) = input {
                let batches = feed.read(HashRange::ALL).map(|page| Ok(rows_of(&page?))).collect::<Result<Vec<_>>>()?;
                candidate_sets.insert(stage, CandidateRows::new(0, RowBatch::concat(&batches)?)?);
            }
        }
        encode(&candidate_sets)
    }
}

impl Stage for EstimatingStage {
    fn run(&self, task: Task) -> firstlight_compute::Result<Pages<'_>> {
        self.prepare(|| self.read_broadcasts(&task))?;
        let hash_range = HashRange::of(task.partition, task.partitions);
        Ok(Box::new(task.inputs.into_iter().take(1).flat_map(move |state| state.read(hash_range))))
    }
}

pub(super) fn encode(value: &impl serde::Serialize) -> Result<Bytes> {
    let bytes = postcard::to_stdvec(value);
    bytes.map(Bytes::from).map_err(|error| Error::refusal(format!("could not encode an answer: {error}")))
}

pub(super) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let damaged = |error| Failure::Transient(format!("a reducer's answer is damaged: {error}")).into();
    postcard::from_bytes(bytes).map_err(damaged)
}
