//! The map phase of a multi-stage query: scans a block, runs the operators that need no stage, and builds one page.
//!
//! Invariant: if the plan observes chunks and their aggregate is in a later stage, every row carries its
//! [sampling unit](crate::execution::units) there.

use std::sync::Arc;

use firstlight_compute::aggregate::Detail;
use firstlight_compute::{Fetch, MapOutput, Page};
use firstlight_model::{BlockId, Chunk, Plan, Scan};

use super::broadcast::fill_broadcasts;
use super::chain::{self, OperatorChain, PreparedSegment};
use super::page_builder::PageBuilder;
use super::placement::{Buckets, Placement};
use crate::analysis::union_scan::UnionScan;
use crate::error::{Error, Result};
use crate::execution::scan_reader::ScanReader;
use crate::execution::union_sample::{BranchBlock, UnionSample};
use crate::execution::units::{AS_RETIRED, aggregate_chunk, as_read_whole, needs_replicates, with_units};
use crate::operators::scan_filter::ScanFilter;
use crate::operators::{RowBatch, ScanPath, Sink, page_of};
use crate::physical::{Branch, BranchSource, OutputMode};

pub(super) struct StagedMapper {
    /// One for the sampled table, or one for each branch of `union_scan`.
    tables: Vec<MappedTable>,
    union_scan: Option<UnionScan>,
    union_sample: Option<UnionSample>,
    /// The blocks whose bad records an earlier branch counts, in rising order.
    repeated_blocks: Vec<BlockId>,
    page_builder: PageBuilder,
    /// The page for a block whose rows were all filtered out.
    no_rows: Page,
    total_weight: u64,
    buckets: Buckets,
    observes: bool,
}

/// A scan, and the operators that its rows pass, including any above a union.
struct MappedTable {
    reader: ScanReader,
    segments: Vec<Arc<PreparedSegment>>,
}

impl MappedTable {
    fn new(
        branch: &Branch,
        plan: &Plan,
        scan: &Scan,
        page_builder: &PageBuilder,
        shared: &[Arc<PreparedSegment>],
    ) -> Result<MappedTable> {
        let mut path = path_of(branch)?;
        let in_scan_filter = path.row_wise().len() - ScanFilter::operators_after(&path).len();
        for filter in &mut path.operators[..in_scan_filter] {
            filter.plan = fill_broadcasts(&filter.plan, None)?;
        }
        let segments = [&OperatorChain::new(&branch.operators[in_scan_filter..])?.prepare(None)?, shared].concat();
        let needs_units = match page_builder {
            PageBuilder::Group(grouping) => needs_replicates(grouping, chain::may_repeat_rows(&segments)),
            _ => true,
        };
        let reader = ScanReader::of_branch(&path, plan, scan, &chain::inputs(&segments, path.columns.len()))?
            .with_key_filters(chain::key_filters(&segments), &path);
        Ok(MappedTable { reader: reader.assigning_units(needs_units), segments })
    }
}

impl StagedMapper {
    pub(super) fn new(
        branch: &Branch,
        output_mode: &OutputMode,
        plan: &Plan,
        buckets: Buckets,
    ) -> Result<StagedMapper> {
        let (union_scan, branches, shared) = match &branch.source {
            BranchSource::Union(scan, branches) => (Some(scan.clone()), &branches[..], &branch.operators[..]),
            _ => (None, std::slice::from_ref(branch), &[][..]),
        };
        let observes = plan.is_observed();
        let no_rows = match shared.last().or(branches[0].operators.last()) {
            Some(last) => RowBatch::empty(last.plan.schema()),
            None => RowBatch::empty(&path_of(&branches[0])?.schema),
        };
        let union_sample = union_scan.as_ref().and_then(|union| UnionSample::of(union, plan));
        let scan_of = |branch: usize| union_sample.as_ref().map_or(&plan.scan, |sample| &sample.branches[branch].0);
        let (page_builder, shared) =
            (PageBuilder::new(output_mode, observes, None)?, OperatorChain::new(shared)?.prepare(None)?);
        let tables = branches
            .iter()
            .enumerate()
            .map(|(place, branch)| MappedTable::new(branch, plan, scan_of(place), &page_builder, &shared));
        Ok(StagedMapper {
            tables: tables.collect::<Result<_>>()?,
            union_sample,
            repeated_blocks: union_scan.as_ref().map(|scan| scan.repeated_blocks(&plan.scan)).unwrap_or_default(),
            union_scan,
            page_builder,
            // With no rows any unit will do. It is there to give the page the same columns as the others.
            no_rows: page_of(Vec::new(), if observes { as_read_whole(no_rows) } else { no_rows })?,
            total_weight: plan.weight,
            buckets,
            observes,
        })
    }

    pub(super) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        let (table, part) = self.locate(block);
        table.reader.fetch(part.block)
    }

    pub(super) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let (MappedTable { reader, segments }, part) = self.locate(chunk.block);
        let (observe, weight) = match (&self.union_sample, &self.union_scan) {
            (Some(sample), _) => {
                (sample.observation(chunk).or(reader.observation_of_own(chunk)), sample.weight(chunk.block))
            }
            (None, Some(union)) => (reader.observation_of_own(chunk), union.weight(chunk.block)),
            (None, None) => (reader.observation(chunk), reader.weight(chunk.block)),
        };
        let read = |own: Sink<'_>, retired: Sink<'_>| reader.read(part.block, &part.fractions, own, retired);
        let (page, skipped_records) = match &self.page_builder {
            PageBuilder::Group(grouping) => aggregate_chunk(grouping, observe, |own, retired| {
                read(&mut |rows| chain::pass(segments, rows, own), &mut |rows| chain::pass(segments, rows, retired))
            })?,
            page_builder => {
                let keep = |batches: &mut Vec<RowBatch>, rows, observe| {
                    chain::pass(segments, if self.observes { with_units(rows, observe) } else { rows }, &mut |rows| {
                        batches.push(rows);
                        Ok(())
                    })
                };
                let (mut own, mut retired) = (Vec::new(), Vec::new());
                let skipped_records =
                    read(&mut |rows| keep(&mut own, rows, observe), &mut |rows| keep(&mut retired, rows, AS_RETIRED))?;
                let placement = Placement::of_chunk(self.buckets, chunk, weight, self.total_weight);
                let page = page_builder.page(&[own, retired].concat(), &placement)?;
                (page.unwrap_or_else(|| self.no_rows.clone()), skipped_records)
            }
        };
        let is_repeated = self.repeated_blocks.binary_search(&chunk.block).is_ok();
        Ok(MapOutput { page, weight, skipped_records: if is_repeated { 0 } else { skipped_records } })
    }

    pub(super) fn combine(&self, pages: &[Page], detail: Detail) -> firstlight_compute::Result<Page> {
        match &self.page_builder {
            PageBuilder::Group(grouping) => grouping.aggregation.combine_keeping(pages, detail),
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
}

fn path_of(branch: &Branch) -> Result<ScanPath> {
    branch.path().ok_or_else(|| Error::refusal("a map has no table; please report this bug"))
}
