//! From a block to a page.

use std::sync::Arc;

use arrow::array::RecordBatch;
use firstlight_model::{BlockId, Chunk, Plan};
use firstlight_storage::tables::Table;

use super::error::Result;
use super::operators::{Grouping, Pipeline, Sink};
use super::scan_filter::{Mesh, ScanFilter};
use super::shape::Shape;
use super::top_k::TopK;
use firstlight_compute::{Fetch, MapOutput, Page};

pub(super) struct Mapper {
    table: Arc<Table>,
    scan_filter: ScanFilter,
    pipeline: Pipeline,
    /// When rows go to the reducers as they are, a `LIMIT` applies to each chunk too.
    limit: Option<TopK>,
    pub grouping: Grouping,
    observed_ranks: u32,
}

impl Mapper {
    pub(super) fn new(shape: &Shape, plan: &Plan) -> Result<Mapper> {
        let (grouping, limit) = match &shape.grouping {
            Some(node) => (Grouping::new(node, plan.observed_ranks > 0)?, None),
            None => (Grouping::of_rows(shape.mapped_schema())?, Some(TopK::new(shape)?).filter(TopK::is_limited)),
        };
        let live = grouping.inputs(shape.mapped_schema().fields().len());
        let pipeline = Pipeline::feeding(ScanFilter::operators_after(&shape.route), live)?;
        Ok(Mapper {
            table: shape.route.table.clone(),
            scan_filter: ScanFilter::new(&shape.route, &plan.scan, &pipeline.inputs)?,
            pipeline,
            limit,
            grouping,
            observed_ranks: plan.observed_ranks,
        })
    }

    pub(super) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        self.table.fetch(block, &self.scan_filter.mesh_for(block).columns)
    }

    pub(super) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let mut grouper = self.grouping.aggregation.grouper();
        let skipped_records = self.read(chunk.block, &mut |rows| self.grouping.update(&mut grouper, &rows))?;
        let page = grouper.finish((chunk.rank < self.observed_ranks).then_some(chunk.block))?;
        Ok(MapOutput { page, weight: self.table.weight(chunk.block), skipped_records })
    }

    /// The table's columns that [`Mapper::map_batches`] is to be given.
    pub(super) fn columns(&self) -> &[usize] {
        &self.scan_filter.whole.columns
    }

    /// The state of rows that are in no block.
    pub(super) fn map_batches(&self, batches: impl Iterator<Item = Result<RecordBatch>>) -> Result<Page> {
        let mut grouper = self.grouping.aggregation.grouper();
        self.pass(&self.scan_filter.whole, batches, &mut |rows| self.grouping.update(&mut grouper, &rows))?;
        Ok(grouper.finish(None)?)
    }

    /// Gives `sink` the rows of a block that are to be grouped. Says how many bad records were skipped.
    pub(super) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<u64> {
        let mesh = self.scan_filter.mesh_for(block);
        let mut batches = self.table.dictionary_batches(block, &mesh.columns)?;
        self.pass(mesh, batches.by_ref().map(|batch| Ok(batch?)), sink)?;
        Ok(batches.skipped_records())
    }

    fn pass(&self, mesh: &Mesh, mut batches: impl Iterator<Item = Result<RecordBatch>>, sink: Sink<'_>) -> Result<()> {
        let mut run = |sink: Sink<'_>| batches.try_for_each(|batch| self.pipeline.run(mesh.sift(batch?)?, sink));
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
