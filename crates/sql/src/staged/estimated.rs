//! The end of a query whose stages lead up to an aggregate that can be estimated.
//!
//! Invariant: each row that reaches the aggregate stems from one row of the sampled table, and from nothing else that
//! changes between cuts. So its state is a sum over blocks, just as in one stage, and is scaled and judged by the same code.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use firstlight_model::api::Column;
use firstlight_model::{Failure, Input, Plan, StageId};

use super::inlet;
use super::layout::Summit;
use crate::error::{Error, Result};
use crate::operators::{Grouping, Operator, Rows, rows_of};
use crate::program::Answers;
use crate::reducer::Listing;
use crate::route::Route;
use crate::shape::Shape;
use firstlight_compute::{Coverage, HashRange, Pages, ProgramAnswer, ResultSpill, Stage, Task};

/// The last stage, which hands on the aggregate's state, and what `reduce` and `finish` then make of it.
pub(super) struct Estimated {
    summit: Summit,
    plan: Plan,
    columns: Vec<Column>,
    grouping: Grouping,
    result_spill: ResultSpill,
    /// It has to wait for the values of the subqueries above the aggregate.
    prepared: OnceLock<Prepared>,
}

struct Prepared {
    answers: Answers,
    /// The rows of each inlet, encoded. Every yield repeats them, since the coordinator may have run no stage.
    inlets: Bytes,
}

impl Estimated {
    pub(super) fn new(
        summit: Summit,
        plan: &Plan,
        columns: Vec<Column>,
        result_spill: &ResultSpill,
    ) -> Result<Arc<Estimated>> {
        let grouping = Grouping::new(&summit.node, plan.observed_ranks > 0)?;
        Ok(Arc::new(Estimated {
            summit,
            plan: plan.clone(),
            columns,
            grouping,
            result_spill: result_spill.clone(),
            prepared: OnceLock::new(),
        }))
    }

    pub(super) fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        let unprepared = || Error::refusal("a partition was reduced before its last stage; please report this bug");
        let Prepared { answers, inlets } = self.prepared.get().ok_or_else(unprepared)?;
        encode(&(inlets, answers.reduce(&self.grouping, state, coverage)?))
    }

    pub(super) fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let (inlets, shares): (Vec<Bytes>, Vec<Bytes>) =
            partitions.iter().map(|bytes| decode::<(Bytes, Bytes)>(bytes)).collect::<Result<_>>()?;
        let prepared = self.prepare(|| Ok(inlets.first().cloned().unwrap_or_default()))?;
        Ok(prepared.answers.finish(&self.grouping, &shares, coverage)?)
    }

    fn prepare(&self, inlets: impl FnOnce() -> Result<Bytes>) -> Result<&Prepared> {
        if let Some(prepared) = self.prepared.get() {
            return Ok(prepared);
        }
        let inlets = inlets()?;
        let listings: BTreeMap<StageId, Listing> = decode(&inlets)?;
        let Summit { route, above, .. } = &self.summit;
        let mut operators = route.operators[..route.operators.len() - above.len()].to_vec();
        for Operator { plan, side } in above {
            let rows = |stage| listings.get(&stage).map_or(Ok(None), Listing::rows);
            operators.push(Operator { plan: inlet::fill_from(plan, rows)?, side: *side });
        }
        let shape = Shape::along(Route { operators, ..route.clone() });
        let answers = Answers::new(&shape, &self.plan, self.columns.clone(), &self.result_spill)?;
        // What a stopped task has made may be incomplete, and must not be kept for others.
        firstlight_compute::budget::check()?;
        Ok(self.prepared.get_or_init(|| Prepared { answers, inlets }))
    }

    fn read_inlets(&self, task: &Task) -> Result<Bytes> {
        let mut listings = BTreeMap::new();
        for (input, feed) in self.summit.inputs()?.into_iter().zip(&task.inputs) {
            if let Input::Broadcast(stage) = input {
                let batches = feed.read(HashRange::ALL).map(|page| Ok(rows_of(&page?))).collect::<Result<Vec<_>>>()?;
                listings.insert(stage, Listing::new(0, Rows::concat(&batches)?)?);
            }
        }
        encode(&listings)
    }
}

impl Stage for Estimated {
    fn run(&self, task: Task) -> firstlight_compute::Result<Pages<'_>> {
        self.prepare(|| self.read_inlets(&task))?;
        let share = HashRange::of(task.partition, task.partitions);
        Ok(Box::new(task.inputs.into_iter().take(1).flat_map(move |state| state.read(share))))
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
