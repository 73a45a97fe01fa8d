//! Reads the blocks of a table's kept sample for a query, and accounts for the rows that they take from the table's own.
//!
//! Invariant: a job whose scan starts with the sample leaves the sampled rows out of every block of the table, so each
//! record is mapped once. In a scan, the sample's blocks are numbered after the table's.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, UInt32Array};
use arrow::compute::filter_record_batch;
use firstlight_compute::aggregate::{Observe, READ_WHOLE, replicate_number, single_row_number};
use firstlight_compute::{Fetch, budget};
use firstlight_model::{BlockId, EXTREME_LEVEL, Level, Scan, mix};
use firstlight_storage::tables::{Sample, Table, UnsampledRows};
use futures::FutureExt;

use super::scan_filter::ScanFilter;
use crate::error::Result;
use crate::operators::{ScanPath, Sink};

pub(crate) struct SampleReader {
    table: Arc<Table>,
    sample: Sample,
    /// The sample has block statistics of its own, and so its own conditions that need no testing.
    scan_filter: ScanFilter,
    /// The table's own blocks that the scan reads.
    needed: Vec<Range<BlockId>>,
}

impl SampleReader {
    /// The reader for a scan that starts with the sample. `live` marks the columns that are read after the filter.
    pub(crate) fn new(path: &ScanPath, scan: &Scan, live: &[bool]) -> Result<Option<SampleReader>> {
        let Some(sample) = sample_of(&path.table, scan) else { return Ok(None) };
        let scan_filter = ScanFilter::new(&over_sample(path, sample), live)?;
        let needed = scan.needed().collect();
        Ok(Some(SampleReader { table: path.table.clone(), sample: sample.clone(), scan_filter, needed }))
    }

    /// The number of a scan's block within the sample, if it is one of the sample's.
    pub(crate) fn locate(&self, block: BlockId) -> Option<BlockId> {
        block.checked_sub(self.table.block_count())
    }

    /// What a chunk of the sample records for the estimator. Extreme rows count only for themselves.
    pub(crate) fn observation(&self, sample_block: BlockId) -> Observe {
        match self.sample.level_of(sample_block) {
            EXTREME_LEVEL => Observe::Block(READ_WHOLE),
            level => Observe::Level(level),
        }
    }

    /// What one of the scan's blocks adds to a cut's coverage.
    pub(crate) fn weight(&self, block: BlockId) -> u64 {
        weight_in_scan(&self.table, Some(&self.sample), block)
    }

    /// The rows of one of the table's own blocks that are still to be mapped.
    pub(crate) fn unsampled_rows(&self, own_block: BlockId) -> Result<UnsampledRows> {
        Ok(self.sample.unsampled_rows(&self.table, own_block)?)
    }

    /// A fetch that fails is no reason to fail the chunk: `read` makes a lost block again from the table.
    pub(crate) fn fetch(&self, sample_block: BlockId) -> Option<Fetch> {
        let columns = self.with_key(&self.scan_filter.for_block(sample_block).columns);
        Some(self.sample.files().fetch(sample_block, &columns)?.map(|_| Ok(())).boxed())
    }

    /// The column by which the table is sampled, if any.
    pub(crate) fn key_column(&self) -> Option<usize> {
        self.sample.design().key.as_ref().map(|key| key.column)
    }

    /// These columns and the sample's key, which is read whatever the query needs.
    pub(crate) fn with_key(&self, columns: &[usize]) -> Vec<usize> {
        columns.iter().copied().chain(self.key_column().filter(|key| !columns.contains(key))).collect()
    }

    /// Whether the sample or the table is in an object store, so that some of the job's chunks are worth prefetching.
    pub(crate) fn is_any_remote(&self) -> bool {
        self.table.is_remote() || self.sample.files().is_remote()
    }

    /// Gives `sink` the rows of one of the sample's blocks that pass the scan filter. In a sample of keys, they carry
    /// their sampling units.
    pub(crate) fn read(&self, sample_block: BlockId, sink: Sink<'_>) -> Result<()> {
        let filter = self.scan_filter.for_block(sample_block);
        let batches = self.sample.read(&self.table, sample_block, &filter.columns, &budget::check)?;
        let (wanted, mut first_row) = (self.rows_of_needed_blocks(sample_block), 0);
        let units = self.units_by_key(sample_block)?;
        for mut batch in batches {
            let rows = batch.num_rows();
            let mut carried = units.as_ref().map(|all| all.slice(first_row, rows));
            let mut wanted = wanted.as_ref().map(|all| all.slice(first_row, rows));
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
        let Some(key_bytes) = self.sample.key_bytes(&self.table, sample_block, &budget::check)? else {
            return Ok(None);
        };
        let level = self.sample.level_of(sample_block);
        // A rank's high bits decide its level, so its low ones are free to pick a random group.
        let units = key_bytes.iter().zip(0..).map(|(key_byte, row)| match key_byte {
            Some(byte) => replicate_number(level, byte.into()),
            None => single_row_number(level, mix(sample_block.into(), row)),
        });
        Ok(Some(Arc::new(UInt32Array::from_iter_values(units))))
    }

    /// Marks the rows of a sample's block that are not from skipped blocks, or gives `None` if that is all of them.
    ///
    /// The filter would reject the others, but might first fail on one, as a cast does on a value from before a column
    /// was cleaned up. A query that succeeds without the sample must succeed with it.
    fn rows_of_needed_blocks(&self, sample_block: BlockId) -> Option<BooleanArray> {
        let sources = || self.sample.sources(sample_block);
        sources().any(|(block, _)| self.is_skipped(block)).then(|| {
            let mut wanted = BooleanBufferBuilder::new(0);
            sources().for_each(|(block, rows)| wanted.append_n(rows as usize, !self.is_skipped(block)));
            wanted.finish().into()
        })
    }

    /// Whether the statistics of one of the table's own blocks show that the query needs none of its rows.
    fn is_skipped(&self, own_block: BlockId) -> bool {
        let range = self.needed.get(self.needed.partition_point(|range| range.end <= own_block));
        // A block that is wholly in the sample is left out of the scan even if its rows are needed.
        range.is_none_or(|range| own_block < range.start) && self.weight(own_block) > 0
    }
}

/// The levels of the table's sample that `scan` starts with, if any.
pub(crate) fn sample_of<'a>(table: &'a Table, scan: &Scan) -> Option<&'a Sample> {
    table.sample_with_levels(scan.levels().len() as Level).filter(|_| scan.has_sample())
}

/// The weight of a block of a scan, given the sample that the scan starts with, if any.
pub(crate) fn weight_in_scan(table: &Table, sample: Option<&Sample>, block: BlockId) -> u64 {
    sample.map_or_else(|| table.weight(block), |sample| sample.weight_in_scan(table, block))
}

/// The same path, starting from the sample's files. Their first columns are the table's.
pub(crate) fn over_sample(path: &ScanPath, sample: &Sample) -> ScanPath {
    ScanPath { table: sample.files().clone(), ..path.clone() }
}
