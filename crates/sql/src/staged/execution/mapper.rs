//! The map phase of a multi-stage query: scans a block, runs the operators that need no stage, and builds one page.
//!
//! Invariant: if the plan observes chunks and their aggregate is in a later stage, every row carries its
//! [sampling unit](crate::execution::units) there.

use std::sync::Arc;

use firstlight_compute::{Fetch, HashRange, MapOutput, Page};
use firstlight_model::{BlockId, Chunk, Plan, mix};

use super::broadcast::fill_broadcasts;
use super::chain::{self, OperatorChain, PreparedSegment};
use super::page_builder::PageBuilder;
use super::placement::Placement;
use crate::analysis::union_scan::UnionScan;
use crate::error::{Error, Result};
use crate::execution::scan_filter::ScanFilter;
use crate::execution::scan_reader::ScanReader;
use crate::execution::units::{aggregate_chunk, as_read_whole, needs_replicates, with_units};
use crate::operators::{RowBatch, ScanPath, Sink, page_of};
use crate::staged::physical_plan::{Branch, BranchSource, OutputMode};

pub(super) struct StagedMapper {
    /// One for the sampled table, or one for each branch of `union_scan`.
    tables: Vec<MappedTable>,
    union_scan: Option<UnionScan>,
    /// The operators above that union.
    shared_segments: Vec<Arc<PreparedSegment>>,
    /// The blocks whose bad records an earlier branch counts, in rising order.
    repeated_blocks: Vec<BlockId>,
    page_builder: PageBuilder,
    /// The page for a block whose rows were all filtered out.
    no_rows: Page,
    partitions: u32,
    observes: bool,
}

/// A scan, and the operators that only its rows pass.
struct MappedTable {
    reader: ScanReader,
    segments: Vec<Arc<PreparedSegment>>,
}

impl MappedTable {
    fn new(branch: &Branch, plan: &Plan, page_builder: &PageBuilder) -> Result<MappedTable> {
        let mut path = path_of(branch)?;
        let in_scan_filter = path.row_wise().len() - ScanFilter::operators_after(&path).len();
        for filter in &mut path.operators[..in_scan_filter] {
            filter.plan = fill_broadcasts(&filter.plan, None)?;
        }
        let segments = OperatorChain::new(&branch.operators[in_scan_filter..])?.prepare(None)?;
        let needs_units = match page_builder {
            PageBuilder::Group(grouping) => needs_replicates(grouping, chain::may_repeat_rows(&segments)),
            _ => true,
        };
        let reader = ScanReader::new(&path, plan, &vec![true; path.columns.len()])?.assigning_units(needs_units);
        Ok(MappedTable { reader, segments })
    }
}

impl StagedMapper {
    pub(super) fn new(branch: &Branch, output_mode: &OutputMode, plan: &Plan) -> Result<StagedMapper> {
        let (union_scan, branches, shared) = match &branch.source {
            BranchSource::Union(scan, branches) => (Some(scan.clone()), &branches[..], &branch.operators[..]),
            _ => (None, std::slice::from_ref(branch), &[][..]),
        };
        let observes = plan.is_observed();
        let page_builder = PageBuilder::new(output_mode, observes, None)?;
        let no_rows = match shared.last().or(branches[0].operators.last()) {
            Some(last) => RowBatch::empty(last.plan.schema()),
            None => RowBatch::empty(&path_of(&branches[0])?.schema),
        };
        Ok(StagedMapper {
            tables: branches
                .iter()
                .map(|branch| MappedTable::new(branch, plan, &page_builder))
                .collect::<Result<_>>()?,
            repeated_blocks: union_scan.as_ref().map(|scan| scan.repeated_blocks(&plan.scan)).unwrap_or_default(),
            union_scan,
            shared_segments: OperatorChain::new(shared)?.prepare(None)?,
            page_builder,
            // With no rows any unit will do. It is there to give the page the same columns as the others.
            no_rows: page_of(Vec::new(), if observes { as_read_whole(no_rows) } else { no_rows })?,
            partitions: plan.reducers,
            observes,
        })
    }

    pub(super) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        let (table, block) = self.locate(block);
        table.reader.fetch(block)
    }

    pub(super) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let reader = &self.locate(chunk.block).0.reader;
        let observe = reader.observation(chunk);
        let (page, skipped_records) = match &self.page_builder {
            PageBuilder::Group(grouping) => {
                aggregate_chunk(grouping, observe, |sink, retired| self.read(chunk, |rows| rows, sink, retired))?
            }
            page_builder => {
                let mark = |rows| if self.observes { with_units(rows, observe) } else { rows };
                let (mut batches, mut retired) = (Vec::new(), Vec::new());
                let skipped_records = self.read(chunk, mark, &mut keep_in(&mut batches), &mut keep_in(&mut retired))?;
                batches.append(&mut retired);
                let seed = mix(0, chunk.block.into());
                let placement = Placement { partitions: self.partitions, own_range: HashRange::ALL, seed };
                (page_builder.page(&batches, &placement)?.unwrap_or_else(|| self.no_rows.clone()), skipped_records)
            }
        };
        let weight = self.union_scan.as_ref().map_or_else(|| reader.weight(chunk.block), |it| it.weight(chunk.block));
        let is_repeated = self.repeated_blocks.binary_search(&chunk.block).is_ok();
        Ok(MapOutput { page, weight, skipped_records: if is_repeated { 0 } else { skipped_records } })
    }

    pub(super) fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        match &self.page_builder {
            PageBuilder::Group(grouping) => grouping.aggregation.combine(pages),
            _ if pages.is_empty() => Ok(self.no_rows.clone()),
            _ => Page::interleave(pages),
        }
    }

    /// The table of one of the scan's blocks, and the block's number in it.
    fn locate(&self, block: BlockId) -> (&MappedTable, BlockId) {
        let (branch, block) = self.union_scan.as_ref().map_or((0, block), |scan| scan.locate(block));
        (&self.tables[branch], block)
    }

    /// Like [`ScanReader::read`], with the operators applied. The chunk's own rows go through `mark` before those.
    fn read(
        &self,
        chunk: &Chunk,
        mark: impl Fn(RowBatch) -> RowBatch,
        sink: Sink<'_>,
        retired: Sink<'_>,
    ) -> Result<u64> {
        let (table, block) = self.locate(chunk.block);
        let segments = [&table.segments[..], &self.shared_segments].concat();
        let own: Sink<'_> = &mut |rows| chain::pass(&segments, mark(rows), sink);
        table.reader.read(block, own, &mut |rows| chain::pass(&segments, rows, retired))
    }
}

fn keep_in(batches: &mut Vec<RowBatch>) -> impl FnMut(RowBatch) -> Result<()> {
    |rows| {
        batches.push(rows);
        Ok(())
    }
}

fn path_of(branch: &Branch) -> Result<ScanPath> {
    branch.path().ok_or_else(|| Error::refusal("a map has no table; please report this bug"))
}
