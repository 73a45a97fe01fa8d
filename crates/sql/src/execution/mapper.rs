//! The map phase: scans a block, runs the row-wise operators, and aggregates the rows into one page.
//!
//! Invariant: a chunk's page depends only on the plan and the block, so a retried map task produces the same bytes.

use std::sync::Arc;

use arrow::array::RecordBatch;
use firstlight_compute::{Fetch, MapOutput, Page};
use firstlight_model::{BlockId, Chunk, Plan};
use firstlight_storage::tables::Table;

use super::scan_filter::{BlockFilter, ScanFilter};
use super::top_k::TopK;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Grouping, Pipeline, Sink};

/// The map task's part of a single-stage query.
pub(crate) struct Mapper {
    table: Arc<Table>,
    scan_filter: ScanFilter,
    pipeline: Pipeline,
    /// For a query with a `LIMIT` and no aggregate, the top-k that is pushed down into each chunk.
    limit: Option<TopK>,
    pub grouping: Grouping,
    /// Chunks of a lower rank than this also record their own block's contribution, for the estimator's variances.
    observed_ranks: u32,
}

impl Mapper {
    pub(crate) fn new(split: &PlanSplit, plan: &Plan) -> Result<Mapper> {
        let (grouping, limit) = match &split.grouping {
            Some(node) => (Grouping::new(node, plan.observed_ranks > 0)?, None),
            None => (Grouping::of_rows(split.mapped_schema())?, Some(TopK::new(split)?).filter(TopK::is_limited)),
        };
        // Column pruning runs backwards: from what the aggregate reads, through the pipeline, to the scan.
        let live = grouping.inputs(split.mapped_schema().fields().len());
        let pipeline = Pipeline::feeding(ScanFilter::operators_after(&split.path), live)?;
        Ok(Mapper {
            table: split.path.table.clone(),
            scan_filter: ScanFilter::new(&split.path, &plan.scan, &pipeline.inputs)?,
            pipeline,
            limit,
            grouping,
            observed_ranks: plan.observed_ranks,
        })
    }

    /// Describes the read-ahead for `block`, covering only the columns that will be decoded.
    pub(crate) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        self.table.fetch(block, &self.scan_filter.for_block(block).columns)
    }

    pub(crate) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let mut grouper = self.grouping.aggregation.grouper();
        let skipped_records = self.read(chunk.block, &mut |rows| self.grouping.update(&mut grouper, &rows))?;
        let page = grouper.finish((chunk.rank < self.observed_ranks).then_some(chunk.block))?;
        Ok(MapOutput { page, weight: self.table.weight(chunk.block), skipped_records })
    }

    /// The table columns that the batches given to [`Mapper::map_batches`] must have.
    pub(crate) fn columns(&self) -> &[usize] {
        &self.scan_filter.full.columns
    }

    /// Aggregates batches that come from a stream rather than from a block.
    pub(crate) fn map_batches(&self, batches: impl Iterator<Item = Result<RecordBatch>>) -> Result<Page> {
        let mut grouper = self.grouping.aggregation.grouper();
        self.pass(&self.scan_filter.full, batches, &mut |rows| self.grouping.update(&mut grouper, &rows))?;
        Ok(grouper.finish(None)?)
    }

    /// Sends `sink` the rows of a block that reach the aggregate. Returns how many malformed records were skipped.
    pub(crate) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<u64> {
        let filter = self.scan_filter.for_block(block);
        let mut batches = self.table.dictionary_batches(block, &filter.columns)?;
        self.pass(filter, batches.by_ref().map(|batch| Ok(batch?)), sink)?;
        Ok(batches.skipped_records())
    }

    fn pass(
        &self,
        filter: &BlockFilter,
        mut batches: impl Iterator<Item = Result<RecordBatch>>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let mut run = |sink: Sink<'_>| batches.try_for_each(|batch| self.pipeline.run(filter.apply(batch?)?, sink));
        match &self.limit {
            None => run(sink)?,
            Some(top_k) => {
                let mut best = top_k.start(true);
                run(&mut |rows| best.offer(rows, Ok))?;
                best.into_rows()?.map_or(Ok(()), sink)?;
            }
        }
        Ok(())
    }
}
