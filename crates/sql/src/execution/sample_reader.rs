//! Reads the blocks of a table's kept sample for a query, and accounts for the rows that they take from the table's own.
//!
//! Invariant: a job whose scan starts with the sample leaves the sampled rows out of every block of the table, so each
//! record is mapped once. In a scan, the sample's blocks are numbered after the table's.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::filter_record_batch;
use firstlight_compute::aggregate::{Observe, READ_WHOLE, replicate_number, single_row_number};
use firstlight_compute::{Fetch, budget};
use firstlight_model::{BlockId, BlockSet, EXTREME_LEVEL, Scan, mix};
use firstlight_storage::tables::{Sample, UnsampledRows};

use super::sampled_scan::SampledScan;
use super::scan_filter::ScanFilter;
use crate::error::Result;
use crate::operators::{Pruner, ScanPath, Sink};

pub(crate) struct SampleReader {
    pub scan: SampledScan,
    /// The sample has block statistics of its own, and so its own conditions that need no testing.
    scan_filter: ScanFilter,
    /// The table's blocks that are wholly in the sample, and that statistics rule out. The plan lists no block of that
    /// kind, needed or not, so their rows count as covered. But they must not reach a filter that could fail on them.
    pruned: BlockSet,
}

impl SampleReader {
    /// The reader for a scan that starts with the sample. `live` marks the columns that are read after the filter.
    pub(crate) fn new(path: &ScanPath, scan: &Scan, live: &[bool]) -> Result<Option<SampleReader>> {
        let Some(scan) = SampledScan::of(&path.table, scan) else { return Ok(None) };
        let pruner = LazyCell::new(|| Pruner::new(path));
        let pruned = scan.sample.wholly_sampled(&path.table).iter().filter(|&block| pruner.rules_out(block)).collect();
        Ok(Some(SampleReader { scan_filter: ScanFilter::new(&over_sample(path, &scan.sample), live)?, scan, pruned }))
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

    /// The columns that the query decodes from one of the sample's blocks.
    pub(crate) fn columns_of(&self, sample_block: BlockId) -> Vec<usize> {
        self.scan_filter.for_block(sample_block).columns
    }

    /// The prefetch of any of the scan's blocks: these columns, and the sample's key, which is read whatever the query needs.
    pub(crate) fn fetch(&self, block: BlockId, mut columns: Vec<usize>) -> Option<Fetch> {
        columns.extend(self.key_column().filter(|key| !columns.contains(key)));
        self.scan.sample.fetch_in_scan(&self.scan.table, block, &columns)
    }

    /// The column by which the table is sampled, if any.
    pub(crate) fn key_column(&self) -> Option<usize> {
        self.scan.sample.design().key.as_ref().map(|key| key.column)
    }

    /// Gives `sink` the rows of a part of one of the sample's blocks that pass the scan filter. In a sample of keys, they carry
    /// their sampling units.
    pub(crate) fn read(&self, sample_block: BlockId, fractions: &Range<f64>, sink: Sink<'_>) -> Result<()> {
        let filter = self.scan_filter.for_block(sample_block);
        let batches = self.scan.sample.read(&self.scan.table, sample_block, &filter.columns, &budget::check)?;
        let needed = self.scan.needed_rows(sample_block, &self.pruned);
        let (wanted, mut first_row) = (self.scan.rows_of_part(sample_block, fractions, needed), 0);
        let units = self.units_by_key(sample_block)?;
        for mut batch in batches {
            let rows = batch.num_rows();
            let mut carried = units.as_ref().map(|all| all.slice(first_row, rows));
            let mut wanted = wanted.as_ref().map(|all| all.slice(first_row, rows));
            // The filter would reject the rows of skipped blocks, but might first fail on one, as a cast does on a value
            // from before a column was cleaned up. A query that succeeds without the sample must succeed with it.
            if let Some(wanted) = wanted.take_if(|_| filter.can_fail()) {
                batch = filter_record_batch(&batch, &wanted)?;
                carried = carried.map(|it| arrow::compute::filter(&it, &wanted)).transpose()?;
            }
            first_row += rows;
            sink(filter.apply_carrying(batch, Vec::from_iter(carried), wanted)?)?;
        }
        Ok(())
    }

    /// The [sampling unit](super::units) of each row of a block, if the sample is of keys.
    fn units_by_key(&self, sample_block: BlockId) -> Result<Option<ArrayRef>> {
        let Some(key_bytes) = self.scan.sample.key_bytes(&self.scan.table, sample_block, &budget::check)? else {
            return Ok(None);
        };
        let level = self.scan.sample.level_of(sample_block);
        // A rank's high bits decide its level, so its low ones are free to pick a random group.
        let units = key_bytes.iter().zip(0..).map(|(key_byte, row)| match key_byte {
            Some(byte) => replicate_number(level, byte.into()),
            None => single_row_number(level, mix(sample_block.into(), row)),
        });
        Ok(Some(Arc::new(UInt32Array::from_iter_values(units))))
    }
}

/// The same path, starting from the sample's files. Their first columns are the table's.
pub(crate) fn over_sample(path: &ScanPath, sample: &Sample) -> ScanPath {
    ScanPath { table: sample.files().clone(), ..path.clone() }
}
