//! The last stage of a multi-stage query that ends in an aggregate which can be estimated.
//!
//! Invariant: each row that reaches the aggregate derives from one row of the sampled table, and from nothing else that
//! changes between cuts, or else is marked as read whole. So its state is a sum over blocks, as in a single-stage query, and the same code scales it and
//! computes its intervals.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use bytes::Bytes;
use firstlight_compute::{Coverage, HashRange, Page, Pages, ProgramAnswer, ResultSpill, Stage, Task};
use firstlight_model::api::Column;
use firstlight_model::{Failure, Input, Plan, StageId};

use super::broadcast::fill_broadcasts_from;
use crate::analysis::joined_tables;
use crate::analysis::split::PlanSplit;
use crate::analysis::union_scan::UnionScan;
use crate::error::{Error, Result};
use crate::execution::answers::AnswerBuilder;
use crate::execution::partial_result::CandidateRows;
use crate::operators::{Grouping, Operator, RowBatch, ScanPath, rows_of};
use crate::physical::Reduction;

/// The column of the page that holds the encoded rows of each broadcast input. The coordinator may have run no stage,
/// so the first partition puts such a page ahead of its state, and sends its contents with its partial result.
const BROADCASTS: &str = "broadcasts";

/// A stage that passes the aggregate's state through unchanged, together with the reduce and finish phases after it.
pub(super) struct EstimatingStage {
    aggregate: Reduction,
    union_scan: Option<UnionScan>,
    plan: Plan,
    columns: Vec<Column>,
    grouping: Grouping,
    result_spill: ResultSpill,
    /// Built on first use, because it needs the subqueries and branches above the aggregate, which are stages.
    answers: OnceLock<AnswerBuilder>,
}

impl EstimatingStage {
    pub(super) fn new(
        aggregate: Reduction,
        union_scan: Option<UnionScan>,
        plan: &Plan,
        columns: Vec<Column>,
        result_spill: &ResultSpill,
    ) -> Result<Arc<EstimatingStage>> {
        let no_aggregate = || Error::refusal("the last stage has no aggregate; please report this bug");
        let node = aggregate.node.as_ref().ok_or_else(no_aggregate)?;
        let grouping = Grouping::new(node, plan.is_observed())?.with_joint_calls(&aggregate.split()?.joint_calls());
        Ok(Arc::new(EstimatingStage {
            aggregate,
            union_scan,
            plan: plan.clone(),
            columns,
            grouping,
            result_spill: result_spill.clone(),
            answers: OnceLock::new(),
        }))
    }

    pub(super) fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        let unprepared = || Error::refusal("a partition was reduced before its last stage; please report this bug");
        let (answers, mut state) = (self.answers.get().ok_or_else(unprepared)?, state.peekable());
        let first = state.next_if(|page| page.as_ref().is_ok_and(|page| broadcasts_in(page).is_some())).transpose()?;
        let broadcasts = first.as_ref().and_then(broadcasts_in).unwrap_or_default();
        encode(&(broadcasts, answers.reduce(&self.grouping, Box::new(state), coverage)?))
    }

    pub(super) fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let (broadcasts, partials): (Vec<Bytes>, Vec<Bytes>) =
            partitions.iter().map(|bytes| decode::<(Bytes, Bytes)>(bytes)).collect::<Result<_>>()?;
        let answers = self.prepare(|| Ok(broadcasts.first().cloned().unwrap_or_default()))?;
        Ok(answers.finish(&self.grouping, &partials, coverage)?)
    }

    /// Builds the answer builder once, substituting the broadcast rows into the operators above the aggregate.
    fn prepare(&self, broadcasts: impl FnOnce() -> Result<Bytes>) -> Result<&AnswerBuilder> {
        if let Some(answers) = self.answers.get() {
            return Ok(answers);
        }
        let candidate_sets: BTreeMap<StageId, CandidateRows> = decode(&broadcasts()?)?;
        let Reduction { path, above, .. } = &self.aggregate;
        let mut operators = path.operators[..path.operators.len() - above.len()].to_vec();
        for Operator { plan, side } in above {
            let rows = |stage| candidate_sets.get(&stage).map_or(Ok(None), CandidateRows::rows);
            operators.push(Operator { plan: fill_broadcasts_from(plan, rows)?, side: *side });
        }
        let split = PlanSplit::through_unions(ScanPath { operators, ..path.clone() })?;
        let copies = || joined_tables::most_copies(&split.path);
        let answers = match &self.union_scan {
            Some(scan) => AnswerBuilder::of_union(&split, &self.plan, self.columns.clone(), &self.result_spill, scan),
            None => AnswerBuilder::new(&split, &self.plan, self.columns.clone(), &self.result_spill, copies),
        }?;
        // A cancelled task may have built something incomplete, which must not be cached for other tasks.
        firstlight_compute::budget::check()?;
        Ok(self.answers.get_or_init(|| answers))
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
        let broadcasts =
            (task.partition == 0).then(|| page_of_broadcasts(&self.read_broadcasts(&task)?)).transpose()?;
        let hash_range = HashRange::of(task.partition, task.partitions);
        // The first input is the aggregate's state. The others are the broadcasts, which have now been read.
        let state = task.inputs.into_iter().take(1).flat_map(move |state| state.read(hash_range));
        Ok(Box::new(broadcasts.into_iter().map(Ok).chain(state)))
    }
}

fn page_of_broadcasts(encoded: &[u8]) -> Result<Page> {
    let (hash, encoded) = (UInt32Array::from(vec![0]), BinaryArray::from(vec![encoded]));
    Ok(Page::new(RecordBatch::try_from_iter([("hash", Arc::new(hash) as ArrayRef), (BROADCASTS, Arc::new(encoded))])?))
}

fn broadcasts_in(page: &Page) -> Option<&[u8]> {
    Some(page.batch().column_by_name(BROADCASTS)?.as_binary::<i32>().value(0))
}

pub(super) fn encode(value: &impl serde::Serialize) -> Result<Bytes> {
    let bytes = postcard::to_stdvec(value).map(Vec::into_boxed_slice);
    bytes.map(Bytes::from).map_err(|error| Error::refusal(format!("could not encode an answer: {error}")))
}

pub(super) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let damaged = |error| Failure::Transient(format!("a reducer's answer is damaged: {error}")).into();
    postcard::from_bytes(bytes).map_err(damaged)
}
