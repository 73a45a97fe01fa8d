//! The [`Program`] of a batch query: what a node calls to map a chunk, reduce a partition and finish an answer.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::aggregate::Detail;
use firstlight_compute::memos::Memos;
use firstlight_compute::{
    ArrowRows, Changes, Coverage, EarlyResult, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, ResultSpill,
};
use firstlight_model::api::Column;
use firstlight_model::profile::Tally;
use firstlight_model::{BlockId, Chunk, Failure, Plan};
use firstlight_storage::tables::Table;

use super::answers::AnswerBuilder;
use super::caveats::Caveats;
use super::finisher::AnswerRows;
use super::mapper::Mapper;
use super::output::{Destination, destination, exact};
use super::stages;
use super::whole_keys::WholeKeys;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::language::Query;
use crate::operators::{Order, is_in_hash_order, local};
use crate::physical::{FinalStep, PhysicalPlan};

/// Compiles a query's program. This evaluates its scalar subqueries and reads its broadcast tables.
pub(crate) fn load(
    query: Query,
    physical: PhysicalPlan,
    plan: &Plan,
    result_spill: &ResultSpill,
    memos: Option<Arc<Memos>>,
) -> Result<Arc<dyn Program>> {
    let (schema, caveats) = (query.answer_schema(), Caveats::of(&physical, plan, &query.columns)?);
    if !plan.stage_graph.is_empty() {
        return stages::program::load(query, physical, caveats, plan, result_spill);
    }
    let columns = query.columns;
    if let FinalStep::Local = physical.final_step {
        let (logical, destination) = (query.plan, destination(plan));
        let answer = move || Ok(evaluate_locally(&logical, &columns, &destination)?);
        return Ok(Arc::new(LocalProgram { schema, answer: Box::new(answer) }));
    }
    let split = PlanSplit::of(&local::evaluate_subqueries(query.plan)?)
        .ok_or_else(|| Failure::Permanent("the maps have no table; please report this bug".into()))?;
    let mapper = Mapper::new(&split, plan)?.reusing(memos, &split, plan)?;
    Ok(Arc::new(SampledProgram {
        schema,
        whole_keys: WholeKeys::new(&split, plan, &columns, mapper.most_copies())?,
        answers: AnswerBuilder::new(&split, plan, columns, result_spill, || Ok(mapper.most_copies()))?
            .with_census(mapper.census()),
        mapper,
        partitions: plan.reducers,
        caveats,
    }))
}

/// The program of a job whose plan holds its answer.
pub(crate) fn of_known_answer(rows: ArrowRows) -> firstlight_compute::Result<Arc<dyn Program>> {
    let batch = rows.decode()?;
    let row_count = batch.num_rows() as u64;
    let answer = move || {
        Tally::add(|tally| tally.usage.reused_answers += 1);
        Ok(ProgramAnswer::plain(row_count, rows.clone()))
    };
    Ok(Arc::new(LocalProgram { schema: batch.schema(), answer: Box::new(answer) }))
}

/// The program of a query that scans one table in chunks.
struct SampledProgram {
    schema: SchemaRef,
    mapper: Mapper,
    partitions: u32,
    answers: AnswerBuilder,
    /// Builds the early answers instead, if the query counts the keys by which its table is sampled.
    whole_keys: Option<WholeKeys>,
    caveats: Caveats,
}

impl SampledProgram {
    fn aggregated<'a>(&'a self, state: Pages<'a>) -> Pages<'a> {
        Box::new(state.map(|page| self.mapper.grouping.aggregation.aggregated(page?)))
    }
}

impl Program for SampledProgram {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        self.mapper.fetch(chunk)
    }

    fn scanned_table(&self) -> Option<&Table> {
        Some(&self.mapper.reader.table)
    }

    fn columns_read(&self, block: BlockId) -> Vec<usize> {
        self.mapper.reader.columns_of(block)
    }

    fn map(&self, chunk: &Chunk) -> firstlight_compute::Result<MapOutput> {
        Ok(self.mapper.map(chunk)?)
    }

    fn digest(&self, page: &Page) -> firstlight_compute::Result<u64> {
        self.mapper.grouping.aggregation.digest(page, self.partitions)
    }

    fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        self.mapper.grouping.aggregation.combine(pages)
    }

    fn combine_at(&self, pages: &[Page], coverage: &Coverage) -> firstlight_compute::Result<Page> {
        let detail = match &self.answers.estimator {
            _ if coverage.complete => Detail::Nothing,
            Some(estimator) => Detail::AboveLevels(estimator.whole_levels(coverage)),
            None => Detail::AboveLevels(0),
        };
        self.mapper.grouping.aggregation.combine_keeping(pages, detail)
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> firstlight_compute::Result<Bytes> {
        let state = self.aggregated(state);
        match self.whole_keys.as_ref().filter(|_| !coverage.complete) {
            Some(whole_keys) => Ok(whole_keys.reduce((&self.answers, &self.mapper.grouping), state, coverage)?.bytes),
            None => self.answers.reduce(&self.mapper.grouping, state, coverage),
        }
    }

    fn reduce_early(&self, state: Pages<'_>, coverage: &Coverage) -> firstlight_compute::Result<EarlyResult> {
        let state = self.aggregated(state);
        match &self.whole_keys {
            Some(whole_keys) => whole_keys.reduce((&self.answers, &self.mapper.grouping), state, coverage),
            None => self.answers.reduce_early(&self.mapper.grouping, state, coverage),
        }
    }

    fn still_holds(&self, earlier: &EarlyResult, added: Pages<'_>) -> firstlight_compute::Result<bool> {
        let Some(whole_keys) = &self.whole_keys else { return Ok(false) };
        whole_keys.still_holds(&self.mapper.grouping, earlier, self.aggregated(added))
    }

    fn reduce_changes(
        &self,
        earlier: &EarlyResult,
        changes: Changes<'_>,
        coverage: &Coverage,
    ) -> firstlight_compute::Result<Option<EarlyResult>> {
        let changes = Changes { before: self.aggregated(changes.before), after: self.aggregated(changes.after) };
        match &self.whole_keys {
            Some(whole_keys) => whole_keys.reduce_changes(&self.mapper.grouping, earlier, changes, coverage),
            None => self.answers.reduce_changes(&self.mapper.grouping, earlier, changes, coverage),
        }
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> firstlight_compute::Result<ProgramAnswer> {
        let answer = match self.whole_keys.as_ref().filter(|_| !coverage.complete) {
            Some(whole_keys) => whole_keys.finish((&self.answers, &self.mapper.grouping), partitions, coverage),
            None => self.answers.finish(&self.mapper.grouping, partitions, coverage),
        }?;
        Ok(if coverage.complete { answer } else { self.caveats.apply(answer)? })
    }
}

/// The program of a query with no table to sample, or whose answer is known. It has no chunks, so the coordinator answers alone.
struct LocalProgram {
    schema: SchemaRef,
    answer: Box<dyn Fn() -> firstlight_compute::Result<ProgramAnswer> + Send + Sync>,
}

impl Program for LocalProgram {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn map(&self, chunk: &Chunk) -> firstlight_compute::Result<MapOutput> {
        Err(Failure::Permanent(format!("{:?} is not a chunk of this job, which has none", chunk.id)))
    }

    fn combine(&self, _pages: &[Page]) -> firstlight_compute::Result<Page> {
        firstlight_compute::aggregate::Aggregation::new(&[], &[])?.combine(&[])
    }

    fn reduce(&self, _state: Pages<'_>, _coverage: &Coverage) -> firstlight_compute::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn finish(&self, _partitions: &[Bytes], _coverage: &Coverage) -> firstlight_compute::Result<ProgramAnswer> {
        (self.answer)()
    }
}

fn evaluate_locally(plan: &LogicalPlan, columns: &[Column], destination: &Destination) -> Result<ProgramAnswer> {
    let mut rows = local::evaluate(&local::evaluate_subqueries(plan.clone())?)?;
    if is_in_hash_order(plan) {
        rows = Order::canonical(&[], plan.schema())?.first(&rows, usize::MAX)?;
    }
    exact(columns, &AnswerRows { row_count: rows.count, rows }, destination)
}
