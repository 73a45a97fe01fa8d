//! The ways to read a block of a [`Table`]. The work itself is in `batches.rs`.

use std::sync::Arc;

use arrow::array::RecordBatch;
use firstlight_model::{BlockId, Failure};

use super::batches::{BlockBatches, Form};
use super::caches::Caches;
use super::{Format, Table};

/// Reads these columns of a block from a copy of it, or gives `None` if the copy lacks any of them.
pub type CopyReader = dyn Fn(BlockId, &[usize]) -> Result<Option<BlockRows>, Failure> + Send + Sync;

/// The decoded contents of one block.
#[derive(Debug)]
pub struct BlockRows {
    /// The block's rows, as [`Table::batches`] yields them.
    pub batches: Vec<RecordBatch>,
    /// How many bad records were left out. It does not depend on which columns were read.
    pub skipped_records: u64,
}

impl Table {
    /// The same table, for which [`Table::read`] tries `copy` before the files. Nothing is prefetched from the files.
    pub fn with_copy(&self, copy: Arc<CopyReader>) -> Table {
        Table { copy: Some(copy), caches: Caches { disk: None, ..self.caches.clone() }, ..self.clone() }
    }

    /// Decodes these columns of a block, in the order given, one batch at a time.
    ///
    /// **A `Utf8` column may come as `Dictionary(Int32, Utf8)`**, in some blocks and not in others. Every other column
    /// has its type in [`Table::schema`]. Batches of a block share their dictionary's values where the file does.
    /// The key under a null is not a valid code. With no columns, the batches carry only their row counts.
    pub fn batches(&self, block: BlockId, columns: &[usize]) -> Result<BlockBatches, Failure> {
        BlockBatches::open(self, block, columns, Form::Plain)
    }

    /// Like [`Table::batches`], but the batches are larger, and **any flat column may come as `Dictionary(UInt16,
    /// _)`**. Whether it does depends only on the file. Such a dictionary has no NULL entry, and every key is valid,
    /// even under a null.
    pub fn dictionary_batches(&self, block: BlockId, columns: &[usize]) -> Result<BlockBatches, Failure> {
        BlockBatches::open(self, block, columns, Form::Dictionary)
    }

    /// Whether [`Table::dictionary_batches`] may stand in for [`Table::read`], which tries a copy and counts bad records.
    pub fn can_be_read_packed(&self) -> bool {
        self.copy.is_none() && self.format() == Format::Parquet
    }

    /// Collects [`Table::batches`]. Prefer that where a block may be large: a compressed text file is one block.
    pub fn read(&self, block: BlockId, columns: &[usize]) -> Result<BlockRows, Failure> {
        if let Some(rows) = self.copy.as_ref().map_or(Ok(None), |copy| copy(block, columns))? {
            return Ok(rows);
        }
        let mut reader = self.batches(block, columns)?;
        let batches = reader.by_ref().collect::<Result<_, _>>()?;
        if self.definition().skip_bad_records {
            self.bad_records.lock().insert(block, reader.skipped_records());
        }
        Ok(BlockRows { batches, skipped_records: reader.skipped_records() })
    }

    /// How many records the block skips, if that is known without reading it again: [`Table::read`] remembers.
    pub fn known_bad_records(&self, block: BlockId) -> Option<u64> {
        let may_skip = self.definition().skip_bad_records && self.format() != Format::Parquet;
        if may_skip { self.bad_records.lock().get(&block).copied() } else { Some(0) }
    }
}
