//! The last stage of a multi-stage query that ends in an aggregate which can be estimated.
//!
//! Invariant: each row that reaches the aggregate derives from one row of the sampled table, and from nothing else that
//! changes between cuts. So its state is a sum over blocks, as in a single-stage query, and the same code scales it and
//! computes its intervals.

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

/// A stage that passes the aggregate's state through unchanged, together with the reduce and finish phases after it.
pub(super) struct EstimatingStage {
    aggregate: FinalAggregate,
    plan: Plan,
    columns: Vec<Column>,
    grouping: Grouping,
    result_spill: ResultSpill,
    /// Built on first use, because it needs the values of the subqueries above the aggregate, which are stages.
    prepared: OnceLock<Prepared>,
}

struct Prepared {
    answers: AnswerBuilder,
    /// The encoded rows of each broadcast input. Every partial result repeats them, since the coordinator may have run
    /// no stage.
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

    /// Builds the answer builder once, substituting the broadcast rows into the operators above the aggregate.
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
        // A cancelled task may have built something incomplete, which must not be cached for other tasks.
        firstlight_compute::budget::check()?;
        Ok(self.prepared.get_or_init(|| Prepared { answers, broadcasts }))
    }

    fn read_broadcasts(&self, task: &Task) -> Result<Bytes> {
        let mut candidate_sets = BTreeMap::new();
        for (input, source) in self.aggregate.inputs()?.into_iter().zip(&task.inputs) {
            if let Input::Broadcast(stage) = input {
                let batches =
                    source.read(HashRange::ALL).map(|page| Ok(rows_of(&page?))).collect::<Result<Vec<_>>>()?;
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
        // The first input is the aggregate's state. The others are the broadcasts, which have now been read.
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
