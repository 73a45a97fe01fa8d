//! The map phase of a multi-stage query: scans a block, runs the operators that need no stage, and builds one page.
//!
//! Invariant: if the plan observes chunks and their aggregate is in a later stage, every row carries its
//! [sampling unit](crate::execution::units) there.

use std::sync::Arc;

use firstlight_compute::aggregate::Observe;
use firstlight_compute::{Fetch, HashRange, MapOutput, Page};
use firstlight_model::{BlockId, Chunk, Plan, Scan, mix};

use super::broadcast::fill_broadcasts;
use super::chain::{self, OperatorChain, PreparedSegment};
use super::page_builder::{PageBuilder, group};
use super::placement::Placement;
use crate::analysis::union_scan::UnionScan;
use crate::error::{Error, Result};
use crate::execution::scan_filter::ScanFilter;
use crate::execution::scan_reader::ScanReader;
use crate::execution::union_sample::{BranchBlock, UnionSample};
use crate::execution::units::{UnitGrouper, as_read_whole, needs_replicates, read_block_with_units};
use crate::operators::{RowBatch, ScanPath, Sink, page_of};
use crate::staged::physical_plan::{Branch, BranchSource, OutputMode};

pub(super) struct StagedMapper {
    /// One for the sampled table, or one for each branch of `union_scan`.
    tables: Vec<MappedTable>,
    union_scan: Option<UnionScan>,
    union_sample: Option<UnionSample>,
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
    fn new(branch: &Branch, plan: &Plan, scan: &Scan) -> Result<MappedTable> {
        let mut path = path_of(branch)?;
        let in_scan_filter = path.row_wise().len() - ScanFilter::operators_after(&path).len();
        for filter in &mut path.operators[..in_scan_filter] {
            filter.plan = fill_broadcasts(&filter.plan, None)?;
        }
        Ok(MappedTable {
            reader: ScanReader::of_branch(&path, plan, scan, &vec![true; path.columns.len()])?,
            segments: OperatorChain::new(&branch.operators[in_scan_filter..])?.prepare(None)?,
        })
    }
}

impl StagedMapper {
    pub(super) fn new(branch: &Branch, output_mode: &OutputMode, plan: &Plan) -> Result<StagedMapper> {
        let (union_scan, branches, shared) = match &branch.source {
            BranchSource::Union(scan, branches) => (Some(scan.clone()), &branches[..], &branch.operators[..]),
            _ => (None, std::slice::from_ref(branch), &[][..]),
        };
        let observes = plan.observed_ranks > 0;
        let no_rows = match shared.last().or(branches[0].operators.last()) {
            Some(last) => RowBatch::empty(last.plan.schema()),
            None => RowBatch::empty(&path_of(&branches[0])?.schema),
        };
        let union_sample = union_scan.as_ref().and_then(|union| UnionSample::of(union, &plan.scan));
        let scan_of = |branch: usize| union_sample.as_ref().map_or(&plan.scan, |sample| &sample.branches[branch].0);
        let tables = branches.iter().enumerate().map(|(place, branch)| MappedTable::new(branch, plan, scan_of(place)));
        Ok(StagedMapper {
            tables: tables.collect::<Result<_>>()?,
            union_sample,
            repeated_blocks: union_scan.as_ref().map(|scan| scan.repeated_blocks(&plan.scan)).unwrap_or_default(),
            union_scan,
            shared_segments: OperatorChain::new(shared)?.prepare(None)?,
            page_builder: PageBuilder::new(output_mode, observes, None)?,
            // With no rows any unit will do. It is there to give the page the same columns as the others.
            no_rows: page_of(Vec::new(), if observes { as_read_whole(no_rows) } else { no_rows })?,
            partitions: plan.reducers,
            observes,
        })
    }

    pub(super) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        let (table, part) = self.locate(block);
        table.reader.fetch(part.block)
    }

    pub(super) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let (MappedTable { reader, segments }, _) = self.locate(chunk.block);
        let (observe, weight) = match (&self.union_sample, &self.union_scan) {
            (Some(sample), _) => {
                (sample.observation(chunk).or(reader.observation_of_own(chunk)), sample.weight(chunk.block))
            }
            (None, Some(union)) => (reader.observation_of_own(chunk), union.weight(chunk.block)),
            (None, None) => (reader.observation(chunk), reader.weight(chunk.block)),
        };
        let observe = observe.filter(|_| self.observes);
        let carries_units = match &self.page_builder {
            PageBuilder::Group(grouping) => {
                let may_repeat_rows = chain::may_repeat_rows(segments) || chain::may_repeat_rows(&self.shared_segments);
                needs_replicates(reader, observe, grouping, may_repeat_rows)
            }
            _ => self.observes,
        };
        let (batches, skipped_records) = self.read(chunk, observe, carries_units)?;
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
    fn locate(&self, block: BlockId) -> (&MappedTable, BranchBlock) {
        let part = match &self.union_sample {
            Some(sample) => sample.locate(block),
            None => BranchBlock::whole(self.union_scan.as_ref().map_or((0, block), |scan| scan.locate(block))),
        };
        (&self.tables[part.branch], part)
    }

    /// A chunk's rows after the operators, and how many malformed records were skipped.
    fn read(&self, chunk: &Chunk, observe: Option<Observe>, with_units: bool) -> Result<(Vec<RowBatch>, u64)> {
        let (table, part) = self.locate(chunk.block);
        let (segments, mut batches) = ([&table.segments[..], &self.shared_segments].concat(), Vec::new());
        let sink: Sink<'_> = &mut |rows| {
            chain::pass(&segments, rows, &mut |rows| {
                batches.push(rows);
                Ok(())
            })
        };
        let skipped_records = if with_units {
            read_block_with_units(&table.reader, chunk, &part, observe, sink)?
        } else {
            table.reader.read_part(part.block, &part.fractions, sink)?
        };
        Ok((batches, skipped_records))
    }
}

fn path_of(branch: &Branch) -> Result<ScanPath> {
    branch.path().ok_or_else(|| Error::refusal("a map has no table; please report this bug"))
}
