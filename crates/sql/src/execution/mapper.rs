//! The map phase: scans a block, runs the row-wise operators, and aggregates the rows into one page.
//!
//! Invariant: a chunk's page depends only on the plan and the block, so a retried map task produces the same bytes.

use std::sync::Arc;

use arrow::array::RecordBatch;
use firstlight_compute::aggregate::Observe;
use firstlight_compute::{Fetch, MapOutput, Page};
use firstlight_model::{BlockId, Chunk, Plan};
use firstlight_storage::tables::{Table, UnsampledRows};
use futures::FutureExt;

use super::sample_reader::{SampleReader, weight_in_scan};
use super::scan_filter::{BlockFilter, ScanFilter};
use super::top_k::TopK;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Grouping, Pipeline, Sink};

/// The map task's part of a single-stage query.
pub(crate) struct Mapper {
    table: Arc<Table>,
    scan_filter: ScanFilter,
    /// Present if the scan starts with the table's kept sample.
    sample: Option<SampleReader>,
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
            scan_filter: ScanFilter::new(&split.path, plan.scan.needed().flatten(), &pipeline.inputs)?,
            sample: SampleReader::new(&split.path, &plan.scan, &pipeline.inputs)?,
            pipeline,
            limit,
            grouping,
            observed_ranks: plan.scan.sample_len() + plan.observed_ranks,
        })
    }

    /// Describes the read-ahead for `block`, covering only the columns that will be decoded.
    pub(crate) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        let own = || self.table.fetch(block, &self.scan_filter.for_block(block).columns);
        let Some(sample) = &self.sample else { return own() };
        // The table and its sample may be in different stores, and a job must prefetch all its chunks or none.
        let nothing = || sample.is_any_remote().then(|| std::future::ready(Ok(())).boxed());
        sample.locate(block).map_or_else(own, |block| sample.fetch(block)).or_else(nothing)
    }

    pub(crate) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let mut grouper = self.grouping.aggregation.grouper();
        let sink: Sink<'_> = &mut |rows| self.grouping.update(&mut grouper, &rows);
        let in_sample = self.sample.as_ref().and_then(|sample| Some((sample, sample.locate(chunk.block)?)));
        let (skipped_records, observe) = match in_sample {
            Some((sample, block)) => {
                sample.read(block, &mut |rows| self.pipeline.run(rows, sink))?;
                (0, Some(Observe::Level(sample.level_of(block))))
            }
            None => (
                self.read(chunk.block, sink)?,
                (chunk.rank < self.observed_ranks).then_some(Observe::Block(chunk.block)),
            ),
        };
        let weight = weight_in_scan(&self.table, self.table.sample().filter(|_| self.sample.is_some()), chunk.block);
        Ok(MapOutput { page: grouper.finish_observing(observe)?, weight, skipped_records })
    }

    /// Whether each of the table's rows becomes at most one row to be grouped.
    pub(crate) fn is_at_most_one_to_one(&self) -> bool {
        self.pipeline.is_at_most_one_to_one()
    }

    /// The table columns that the batches given to [`Mapper::map_batches`] must have.
    pub(crate) fn columns(&self) -> &[usize] {
        &self.scan_filter.full.columns
    }

    /// Aggregates batches that come from a stream rather than from a block.
    pub(crate) fn map_batches(&self, batches: impl Iterator<Item = Result<RecordBatch>>) -> Result<Page> {
        let mut grouper = self.grouping.aggregation.grouper();
        self.pass(&self.scan_filter.full, batches, None, &mut |rows| self.grouping.update(&mut grouper, &rows))?;
        Ok(grouper.finish(None)?)
    }

    /// Sends `sink` the rows of a block that reach the aggregate. Returns how many malformed records were skipped.
    pub(crate) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<u64> {
        let filter = self.scan_filter.for_block(block);
        let mut batches = self.table.dictionary_batches(block, &filter.columns)?;
        let unsampled = self.sample.as_ref().map(|sample| sample.unsampled_rows(block)).transpose()?;
        self.pass(filter, batches.by_ref().map(|batch| Ok(batch?)), unsampled, sink)?;
        Ok(batches.skipped_records())
    }

    /// With `unsampled`, the rows that the table's sample holds are left out.
    fn pass(
        &self,
        filter: &BlockFilter,
        mut batches: impl Iterator<Item = Result<RecordBatch>>,
        mut unsampled: Option<UnsampledRows>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let mut run = |sink: Sink<'_>| {
            batches.try_for_each(|batch| {
                let batch = batch?;
                let wanted = unsampled.as_mut().map(|rows| rows.next_rows(batch.num_rows())).transpose()?;
                self.pipeline.run(filter.apply(batch, wanted)?, sink)
            })
        };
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
