//! The map phase of a multi-stage query: scans a block, runs the operators that need no stage, and builds one page.
//!
//! Invariant: if the plan observes chunks and their aggregate is in a later stage, every row carries its
//! [sampling unit](crate::execution::units) there.

use std::sync::Arc;

use firstlight_compute::{Fetch, HashRange, MapOutput, Page};
use firstlight_model::{BlockId, Chunk, Plan, mix};

use super::broadcast::fill_broadcasts;
use super::chain::{self, OperatorChain, PreparedSegment};
use super::page_builder::{PageBuilder, group};
use super::placement::Placement;
use crate::error::{Error, Result};
use crate::execution::scan_filter::ScanFilter;
use crate::execution::scan_reader::ScanReader;
use crate::execution::units::{UnitGrouper, as_read_whole, needs_replicates, read_with_units};
use crate::operators::{RowBatch, Sink, page_of};
use crate::staged::physical_plan::{Branch, OutputMode};

pub(super) struct StagedMapper {
    reader: ScanReader,
    segments: Vec<Arc<PreparedSegment>>,
    page_builder: PageBuilder,
    /// The page for a block whose rows were all filtered out.
    no_rows: Page,
    partitions: u32,
    observes: bool,
}

impl StagedMapper {
    pub(super) fn new(branch: &Branch, output_mode: &OutputMode, plan: &Plan) -> Result<StagedMapper> {
        let mut path = branch.path().ok_or_else(|| Error::refusal("a map has no table; please report this bug"))?;
        let in_scan_filter = path.row_wise().len() - ScanFilter::operators_after(&path).len();
        for filter in &mut path.operators[..in_scan_filter] {
            filter.plan = fill_broadcasts(&filter.plan, None)?;
        }
        let observes = plan.observed_ranks > 0;
        let no_rows = RowBatch::empty(branch.operators.last().map_or(&path.schema, |last| last.plan.schema()));
        Ok(StagedMapper {
            reader: ScanReader::new(&path, plan, &vec![true; path.columns.len()])?,
            segments: OperatorChain::new(&branch.operators[in_scan_filter..])?.prepare(None)?,
            page_builder: PageBuilder::new(output_mode, observes, None)?,
            // With no rows any unit will do. It is there to give the page the same columns as the others.
            no_rows: page_of(Vec::new(), if observes { as_read_whole(no_rows) } else { no_rows })?,
            partitions: plan.reducers,
            observes,
        })
    }

    pub(super) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        self.reader.fetch(block)
    }

    pub(super) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let observe = self.reader.observation(chunk).filter(|_| self.observes);
        let carries_units = match &self.page_builder {
            PageBuilder::Group(grouping) => {
                needs_replicates(&self.reader, observe, grouping, chain::may_repeat_rows(&self.segments))
            }
            _ => self.observes,
        };
        let (batches, skipped_records) = self.read(chunk, carries_units)?;
        let page = match &self.page_builder {
            PageBuilder::Group(grouping) if carries_units => {
                let mut grouper = UnitGrouper::new(grouping);
                batches.iter().try_for_each(|rows| grouper.update(rows))?;
                grouper.finish()?
            }
            PageBuilder::Group(grouping) => group(grouping, &batches, observe)?,
            page_builder => {
                let seed = mix(0, chunk.block.into());
                let placement = Placement { partitions: self.partitions, own_range: HashRange::ALL, seed };
                page_builder.page(&batches, &placement)?.unwrap_or_else(|| self.no_rows.clone())
            }
        };
        Ok(MapOutput { page, weight: self.reader.weight(chunk.block), skipped_records })
    }

    pub(super) fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        match &self.page_builder {
            PageBuilder::Group(grouping) => grouping.aggregation.combine(pages),
            _ if pages.is_empty() => Ok(self.no_rows.clone()),
            _ => Page::interleave(pages),
        }
    }

    /// A chunk's rows after the operators, and how many malformed records were skipped.
    fn read(&self, chunk: &Chunk, with_units: bool) -> Result<(Vec<RowBatch>, u64)> {
        let mut batches = Vec::new();
        let sink: Sink<'_> = &mut |rows| {
            chain::pass(&self.segments, rows, &mut |rows| {
                batches.push(rows);
                Ok(())
            })
        };
        let skipped_records = if with_units {
            read_with_units(&self.reader, chunk, sink)?
        } else {
            self.reader.read(chunk.block, sink)?
        };
        Ok((batches, skipped_records))
    }
}
