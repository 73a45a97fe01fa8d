//! The [`Program`] of a multi-stage query.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::aggregate::Detail;
use firstlight_compute::{Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, ResultSpill, Stage, digest};
use firstlight_model::{Chunk, Failure, Plan};

use super::estimating::EstimatingStage;
use super::mapper::StagedMapper;
use super::placement::Buckets;
use super::row_finalizer::RowFinalizer;
use super::stage::SqlStage;
use crate::analysis::joined_tables;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::error::{Error, Result};
use crate::execution::answers::AnswerBuilder;
use crate::execution::caveats::Caveats;
use crate::language::Query;
use crate::operators::{Grouping, ScanPath, has_subquery, local};
use crate::physical::{FinalStep, PhysicalPlan};

/// Compiles the maps, the stages and the final step.
pub(crate) fn load(
    query: Query,
    physical: PhysicalPlan,
    caveats: Caveats,
    plan: &Plan,
    result_spill: &ResultSpill,
) -> Result<Arc<dyn Program>> {
    let union_scan = physical.union_scan().cloned();
    let largest_rows = broadcast_paths(&query.plan, None)?.iter().map(ScanPath::table_rows).max();
    let buckets = Buckets::new(plan.reducers, largest_rows.unwrap_or(0));
    let stages = physical
        .stages
        .into_iter()
        .zip(0..)
        .map(|(stage_plan, stage)| Ok(Arc::new(SqlStage::new(stage_plan, stage, plan, buckets)?) as _));
    let mut stages: Vec<Arc<dyn Stage>> = stages.collect::<Result<_>>()?;
    let mut estimates = None;
    let finalizer = match physical.final_step {
        FinalStep::Rows(row_output) => {
            if let Some(path) = physical.sampled.filter(|_| row_output.is_estimated)
                && let split = PlanSplit::along(with_subqueries_evaluated(path)?)
                && let Some(node) = &split.grouping
            {
                let grouping = Grouping::new(node, true)?.with_joint_calls(&split.joint_calls());
                let copies = || joined_tables::most_copies(&split.path);
                let answers = AnswerBuilder::new(&split, plan, query.columns.clone(), result_spill, copies)?;
                estimates = Some((answers, grouping));
            }
            Finalizer::Rows(Box::new(RowFinalizer::new(row_output, plan, query.columns.clone(), result_spill)?))
        }
        FinalStep::Local => return Err(Error::refusal("a plan with stages has no last one; please report this bug")),
        FinalStep::Reduce(aggregate) => {
            let estimated = EstimatingStage::new(aggregate, union_scan, plan, query.columns.clone(), result_spill)?;
            stages.push(estimated.clone());
            Finalizer::Groups(estimated)
        }
    };
    let mapper = physical
        .map
        .map(|(branch, output_mode)| StagedMapper::new(&branch, &output_mode, plan, buckets))
        .transpose()?;
    Ok(Arc::new(StagedProgram {
        schema: query.answer_schema(),
        mapper,
        partitions: plan.reducers,
        stages,
        finalizer,
        estimates,
        caveats,
    }))
}

fn with_subqueries_evaluated(mut path: ScanPath) -> Result<ScanPath> {
    for operator in path.operators.iter_mut().filter(|operator| has_subquery(&operator.plan)) {
        operator.plan = local::evaluate_subqueries(operator.plan.clone())?;
    }
    Ok(path)
}

struct StagedProgram {
    schema: SchemaRef,
    mapper: Option<StagedMapper>,
    partitions: u32,
    stages: Vec<Arc<dyn Stage>>,
    finalizer: Finalizer,
    /// Builds the early answers instead, if the last stage then gives the state of this aggregate.
    estimates: Option<(AnswerBuilder, Grouping)>,
    caveats: Caveats,
}

/// The reduce and finish phases, for each kind of [`FinalStep`].
enum Finalizer {
    Rows(Box<RowFinalizer>),
    Groups(Arc<EstimatingStage>),
}

impl StagedProgram {
    fn mapper(&self) -> Result<&StagedMapper, Failure> {
        self.mapper.as_ref().ok_or_else(|| Failure::Permanent("this job samples no table, so it has no chunks".into()))
    }
}

impl Program for StagedProgram {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        self.mapper.as_ref()?.fetch(chunk.block)
    }

    fn map(&self, chunk: &Chunk) -> firstlight_compute::Result<MapOutput> {
        Ok(self.mapper()?.map(chunk)?)
    }

    fn digest(&self, page: &Page) -> firstlight_compute::Result<u64> {
        digest::in_steps(page, self.partitions)
    }

    fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        self.mapper()?.combine(pages, Detail::All)
    }

    fn combine_at(&self, pages: &[Page], coverage: &Coverage) -> firstlight_compute::Result<Page> {
        self.mapper()?.combine(pages, if coverage.complete { Detail::Nothing } else { Detail::All })
    }

    fn stages(&self) -> &[Arc<dyn Stage>] {
        &self.stages
    }

    fn reduce(&self, pages: Pages<'_>, coverage: &Coverage) -> firstlight_compute::Result<Bytes> {
        if let Some((answers, grouping)) = self.estimates.as_ref().filter(|_| !coverage.complete) {
            return answers.reduce(grouping, pages, coverage);
        }
        Ok(match &self.finalizer {
            Finalizer::Rows(finalizer) => finalizer.reduce(pages, coverage),
            Finalizer::Groups(estimated) => estimated.reduce(pages, coverage),
        }?)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> firstlight_compute::Result<ProgramAnswer> {
        let answer = match (self.estimates.as_ref().filter(|_| !coverage.complete), &self.finalizer) {
            (Some((answers, grouping)), _) => answers.finish(grouping, partitions, coverage)?,
            (None, Finalizer::Rows(finalizer)) => finalizer.finish(partitions, coverage)?,
            (None, Finalizer::Groups(estimated)) => estimated.finish(partitions, coverage)?,
        };
        Ok(if coverage.complete { answer } else { self.caveats.apply(answer)? })
    }
}
