//! Reads the blocks of a table's kept sample for a query, and accounts for the rows that they take from the table's own.
//!
//! Invariant: a job whose scan starts with the sample leaves the sampled rows out of every block of the table, so each
//! record is mapped once. In a scan, the sample's blocks are numbered after the table's.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use firstlight_compute::aggregate::{Observe, READ_WHOLE, replicate_number, single_row_number};
use firstlight_compute::{Fetch, budget};
use firstlight_model::{BlockId, BlockSet, EXTREME_LEVEL, Scan, mix};
use firstlight_storage::tables::{DrawnRows, Sample, SampleDesign, ScanBatch, Table, UnsampledRows};

use super::sampled_scan::SampledScan;
use crate::error::Result;
use crate::operators::scan_filter::{BlockFilter, ScanFilter};
use crate::operators::{Pruner, RowBatch, ScanPath, Sink};

pub(crate) struct SampleReader {
    pub scan: SampledScan,
    /// The sample has block statistics of its own, and so its own conditions that need no testing.
    scan_filter: ScanFilter,
    /// The table's blocks that are wholly in the sample, and that statistics rule out. The plan lists no block of that
    /// kind, needed or not, so their rows count as covered. But they must not reach a filter that could fail on them.
    pruned: BlockSet,
    /// Whether drawn rows carry their random groups, as their [sampling units](super::units).
    pub assigns_units: bool,
}

impl SampleReader {
    /// The reader for a scan that starts with the sample. `live` marks the columns that are read after the filter.
    pub(crate) fn new(path: &ScanPath, scan: &Scan, live: &[bool]) -> Result<Option<SampleReader>> {
        let Some(scan) = SampledScan::of(&path.table, scan) else { return Ok(None) };
        let pruner = LazyCell::new(|| Pruner::new(path));
        let pruned = scan.sample.wholly_sampled(&path.table).iter().filter(|&block| pruner.rules_out(block)).collect();
        let scan_filter = ScanFilter::new(&over_sample(path, &scan.sample), live)?;
        // The rows of one key were drawn together.
        let assigns_units = scan.sample.design().key.is_some();
        Ok(Some(SampleReader { scan, scan_filter, pruned, assigns_units }))
    }

    /// What a chunk of the sample records for the estimator. Extreme rows count only for themselves.
    pub(crate) fn observation(&self, sample_block: BlockId) -> Observe {
        match self.scan.sample.level_of(sample_block) {
            EXTREME_LEVEL => Observe::Block(READ_WHOLE),
            level => Observe::Level(level),
        }
    }

    /// The rows of one of the table's own blocks that are still to be mapped.
    pub(crate) fn unsampled_rows(&self, own_block: BlockId) -> Result<UnsampledRows> {
        Ok(self.scan.sample.unsampled_rows(&self.scan.table, own_block)?)
    }

    /// The rows of one of the table's own blocks that the sample's levels hold.
    pub(crate) fn drawn_rows(&self, own_block: BlockId) -> Result<DrawnRows> {
        Ok(self.scan.sample.drawn_rows(&self.scan.table, own_block)?)
    }

    /// The `drawn` rows of a block's next `batch` that pass its `filter`, in the random groups that the sample gave them.
    pub(crate) fn retire(
        &self,
        (own_block, drawn): (BlockId, &mut DrawnRows),
        batch: &ScanBatch,
        is_unsampled: &BooleanArray,
        filter: &BlockFilter,
    ) -> Result<RowBatch> {
        let is_drawn = drawn.next_rows(is_unsampled);
        let units = self.assigns_units.then(|| {
            let unit = |(position, key_byte)| unit_of(self.scan.sample.design(), own_block, position, key_byte);
            Arc::new(UInt32Array::from_iter_values(drawn.identify(&is_drawn).map(unit))) as ArrayRef
        });
        filter.apply_carrying(batch.filter(is_drawn.values())?, Vec::from_iter(units), None)
    }

    /// The columns that the query decodes from one of the sample's blocks.
    pub(crate) fn columns_of(&self, sample_block: BlockId) -> Vec<usize> {
        self.scan_filter.for_block(sample_block).columns
    }

    /// The prefetch of any of the scan's blocks: these columns, and those that decide a row's rank and its unit. `table`
    /// is the sampled one, as its own blocks are read.
    pub(crate) fn fetch(&self, table: &Table, block: BlockId, mut columns: Vec<usize>) -> Option<Fetch> {
        columns.extend(self.key_column().filter(|key| !columns.contains(key)));
        let reads_positions = self.assigns_units && self.scan.locate(block).is_some();
        columns.extend(reads_positions.then(|| self.scan.sample.position_column()));
        self.scan.sample.fetch_in_scan(table, block, &columns)
    }

    /// The column by which the table is sampled, if any.
    pub(crate) fn key_column(&self) -> Option<usize> {
        self.scan.sample.design().key.as_ref().map(|key| key.column)
    }

    /// Gives `sink` the rows of a part of one of the sample's blocks that pass the scan filter.
    pub(crate) fn read(&self, sample_block: BlockId, fractions: &Range<f64>, sink: Sink<'_>) -> Result<()> {
        let filter = self.scan_filter.for_block(sample_block);
        let batches = self.scan.sample.read_packed(&self.scan.table, sample_block, &filter.columns, &budget::check)?;
        let needed = self.scan.needed_rows(sample_block, &self.pruned);
        let (wanted, mut first_row) = (self.scan.rows_of_part(sample_block, fractions, needed), 0);
        let units = self.units(sample_block)?;
        for mut batch in batches {
            let rows = batch.num_rows();
            let mut carried = units.as_ref().map(|all| all.slice(first_row, rows));
            let mut wanted = wanted.as_ref().map(|all| all.slice(first_row, rows));
            // The filter would reject the rows of skipped blocks, but might first fail on one, as a cast does on a value
            // from before a column was cleaned up. A query that succeeds without the sample must succeed with it.
            if let Some(wanted) = wanted.take_if(|_| filter.can_fail()) {
                batch = batch.filter(wanted.values())?;
                carried = carried.map(|it| arrow::compute::filter(&it, &wanted)).transpose()?;
            }
            first_row += rows;
            sink(filter.apply_carrying(batch, Vec::from_iter(carried), wanted)?)?;
        }
        Ok(())
    }

    /// The unit of each row of a block, if those are assigned here.
    fn units(&self, sample_block: BlockId) -> Result<Option<ArrayRef>> {
        let SampledScan { table, sample, .. } = &self.scan;
        if !self.assigns_units || sample.level_of(sample_block) == EXTREME_LEVEL {
            return Ok(None);
        }
        let key_bytes = sample.key_bytes(table, sample_block, &budget::check)?;
        let mut key_bytes = key_bytes.iter().flatten();
        let mut sources = sample.sources(sample_block).flat_map(|(it, rows)| std::iter::repeat_n(it, rows as usize));
        let mut units = Vec::new();
        for batch in sample.read(table, sample_block, &[sample.position_column()], &budget::check)? {
            let positions = cast(batch.column(0), &DataType::Int64)?;
            for (&position, source) in positions.as_primitive::<Int64Type>().values().iter().zip(&mut sources) {
                units.push(unit_of(sample.design(), source, position as u64, key_bytes.next().flatten()));
            }
        }
        Ok(Some(Arc::new(UInt32Array::from(units))))
    }
}

/// The number that a drawn row's random group has in the lowest level. It follows from the row's whole key if it has one,
/// and otherwise from its address, so it is the same whether the row is read from the sample or from the table.
fn unit_of(design: &SampleDesign, own_block: BlockId, position: u64, key_byte: Option<u8>) -> BlockId {
    let of_address = || mix(mix(design.seed, own_block.into()), position);
    match key_byte {
        // A rank's high bits decide its level, so its low ones are free to pick a random group.
        Some(byte) => replicate_number(0, byte.into()),
        None if design.key.is_some() => single_row_number(0, of_address()),
        None => replicate_number(0, of_address()),
    }
}

/// The same path, starting from the sample's files. Their first columns are the table's.
pub(crate) fn over_sample(path: &ScanPath, sample: &Sample) -> ScanPath {
    ScanPath { table: sample.files().clone(), ..path.clone() }
}
