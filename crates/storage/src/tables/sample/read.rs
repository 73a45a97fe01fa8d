//! Reads a block of a sample: from its file, or from the table if that file is lost or damaged.
//!
//! Invariant: both ways give the same rows in the same order, and neither gives a row of a file that the table lacks.

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder, Int64Array, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use firstlight_model::{BlockId, EXTREME_LEVEL, Failure};
use futures::FutureExt;

use super::writer::ROW_COLUMN;
use super::{Sample, SampledRow};
use crate::objects::{Address, without_waiting_for_outages};
use crate::tables::batches::{BlockBatches, Form};
use crate::tables::decoded::BlockKind;
use crate::tables::files::OpenFile;
use crate::tables::{Fetch, ScanBatch, Table};

impl Sample {
    /// These columns of a block, as [`Table::dictionary_batches`] gives them. `table` is the one that was sampled. The
    /// last of the columns may be [`Sample::position_column`].
    ///
    /// If the block is lost, damaged or out of reach, its rows are read from the table instead, which may take long. `check` is then
    /// called between the table's blocks, and may stop the read.
    pub fn read(
        &self,
        table: &Table,
        block: BlockId,
        columns: &[usize],
        check: &dyn Fn() -> Result<(), Failure>,
    ) -> Result<Vec<RecordBatch>, Failure> {
        self.read_packed(table, block, columns, check)?.iter().map(|batch| batch.unpack().map_err(unpickable)).collect()
    }

    /// Like [`Sample::read`], with cached columns still packed.
    pub fn read_packed(
        &self,
        table: &Table,
        block: BlockId,
        columns: &[usize],
        check: &dyn Fn() -> Result<(), Failure>,
    ) -> Result<Vec<ScanBatch>, Failure> {
        let read_file = || self.read_file(block, columns);
        let is_apart = self.store_apart_from(table).is_some();
        loop {
            match if is_apart { without_waiting_for_outages(read_file) } else { read_file() } {
                Ok(batches) => return self.without_gone_rows(block, batches).map_err(unpickable),
                Err(Failure::Permanent(why)) => {
                    self.index.segments[self.run_of(block).segment].note_damage(&why);
                    return self.read_from_table(table, block, columns, check);
                }
                Err(_) if self.is_out_of_reach(table) => {}
                Err(failure) => return Err(failure),
            }
            // Drawing the rows again may take far longer than the outage, so it is given up when the store is back.
            let is_back = Cell::new(false);
            let check_store = || {
                check()?;
                is_back.set(!self.is_out_of_reach(table));
                if is_back.get() { Err(Failure::Transient("the sample's store is back".to_owned())) } else { Ok(()) }
            };
            match self.read_from_table(table, block, columns, &check_store) {
                Err(_) if is_back.get() => {}
                outcome => return outcome,
            }
        }
    }

    /// Puts a block's columns in the node's cache, ahead of any query. A lost block is not drawn again for that.
    pub fn warm(&self, block: BlockId) -> Result<(), Failure> {
        // The cache admits a high level's column only at its second miss. One column at a time takes little memory.
        let columns = (0..self.position_column()).flat_map(|column| [[column]; 2]);
        columns.into_iter().try_for_each(|column| self.read_file(block, &column).map(drop))
    }

    fn read_file(&self, block: BlockId, columns: &[usize]) -> Result<Vec<ScanBatch>, Failure> {
        let kind = BlockKind::Sample(self.scan_level_of(block));
        let verify = |file: &OpenFile, columns: &[usize]| self.verify(block, file, columns);
        let mut batches = BlockBatches::open_verified(&self.files, block, columns, Form::Dictionary, kind, verify)?;
        std::iter::from_fn(|| batches.next_packed()).collect()
    }

    /// Whether the sample's store is away, while `table`, which was sampled, is somewhere else.
    pub fn is_out_of_reach(&self, table: &Table) -> bool {
        self.store_apart_from(table).is_some_and(|store| store.is_away())
    }

    /// The object store that has the sample, unless `table` is there too, or in another that is away.
    fn store_apart_from(&self, table: &Table) -> Option<Address> {
        let (own, tables) = (self.files.index.layout.folder.address()?, table.index.layout.folder.address());
        tables.is_none_or(|other| !other.is_in_store_of(&own) && !other.is_away()).then_some(own)
    }

    /// The prefetch of any block of a scan that starts with this sample of `table`, numbered as it is in that scan.
    pub fn fetch_in_scan(&self, table: &Table, block: BlockId, columns: &[usize]) -> Option<Fetch> {
        let fetch = match block.checked_sub(table.block_count()) {
            None => table.fetch(block, columns),
            // A failure here must not fail the chunk, since `read` draws a lost block from the table again.
            Some(sample_block) => {
                self.files.fetch(sample_block, columns).map(|fetch| match self.store_apart_from(table) {
                    Some(store) => async move { store.unless_away(fetch).await.or(Ok(())) }.boxed(),
                    None => fetch.map(|_| Ok(())).boxed(),
                })
            }
        };
        // The table and its sample may be in different stores, and a job must prefetch all its chunks or none.
        let is_any_remote = table.is_remote() || self.files.is_remote();
        fetch.or_else(|| is_any_remote.then(|| std::future::ready(Ok(())).boxed()))
    }

    /// The column of the sample's files that holds each row's position in its own file.
    pub fn position_column(&self) -> usize {
        self.files.schema().fields().len() - 1
    }

    /// Checks what decoding these columns of a block depends on. Its file may be from before the table gained some.
    fn verify(&self, block: BlockId, file: &OpenFile, columns: &[usize]) -> Result<(), Failure> {
        let (run, checksums) = (self.run_of(block), &self.group(block).checksums);
        let schema = self.index.segments[run.segment].files[run.place].schema();
        let stored =
            columns.iter().filter_map(|&it| Some(schema.fields().find(self.files.schema().field(it).name())?.0));
        if columns.is_empty() { Ok(()) } else { checksums.verify(file, stored) }
    }

    fn without_gone_rows(&self, block: BlockId, batches: Vec<ScanBatch>) -> Result<Vec<ScanBatch>, ArrowError> {
        if self.stored_sources(block).all(|(source, _)| source.is_some()) {
            return Ok(batches);
        }
        let mut remains = BooleanBufferBuilder::new(0);
        self.stored_sources(block).for_each(|(source, rows)| remains.append_n(rows as usize, source.is_some()));
        let (remains, mut first_row) = (remains.finish(), 0);
        let filter = |batch: &ScanBatch| {
            first_row += batch.num_rows();
            batch.filter(&remains.slice(first_row - batch.num_rows(), batch.num_rows()))
        };
        batches.iter().map(filter).collect()
    }

    /// Draws a block's rows again. Those from each source are the first so many of their level in that source, except
    /// that earlier blocks of the sample may hold some rows of the first source.
    fn read_from_table(
        &self,
        table: &Table,
        block: BlockId,
        columns: &[usize],
        check: &dyn Fn() -> Result<(), Failure>,
    ) -> Result<Vec<ScanBatch>, Failure> {
        let own_columns = columns.strip_suffix(&[self.position_column()]).unwrap_or(columns);
        let (level, mut rows_before) = (self.level_of(block), self.group(block).rows_before);
        let mut batches = Vec::new();
        for runs in Vec::from_iter(self.stored_sources(block)).chunk_by(|a, b| a.0 == b.0) {
            let first = std::mem::take(&mut rows_before);
            let wanted = first..first + runs.iter().map(|&(_, rows)| u64::from(rows)).sum::<u64>();
            let Some(source) = runs[0].0 else { continue };
            check()?;
            let (mut ranks, mut seen) = (self.design().ranks(table, source)?, 0);
            let mut extremes = self.extreme_cursor(source);
            for batch in table.batches(source, own_columns)? {
                let batch = batch?;
                let is_extreme = extremes.next_rows(batch.num_rows());
                let mut rows = ranks.next_by_level(&is_extreme);
                rows.retain(|row| {
                    let is_of_level =
                        row.level == level && is_extreme.value(row.place as usize) == (level == EXTREME_LEVEL);
                    seen += u64::from(is_of_level);
                    is_of_level && wanted.contains(&(seen - 1))
                });
                if !rows.is_empty() {
                    batches
                        .push(take_rows(&batch, &rows, own_columns.len() < columns.len()).map_err(unpickable)?.into());
                }
            }
            if seen < wanted.end {
                let why = "a table has fewer rows than its sample was drawn from; drop it and add it again";
                return Err(Failure::Permanent(why.to_owned()));
            }
        }
        Ok(batches)
    }
}

/// Unlike Arrow's own, this keeps the count of rows in a batch that has no columns.
fn take_rows(batch: &RecordBatch, rows: &[SampledRow], with_positions: bool) -> Result<RecordBatch, ArrowError> {
    let places = UInt32Array::from_iter_values(rows.iter().map(|row| row.place));
    let (mut fields, mut columns) = (batch.schema().fields().to_vec(), take_arrays(batch.columns(), &places, None)?);
    if with_positions {
        fields.push(Arc::new(Field::new(ROW_COLUMN, DataType::Int64, true)));
        columns.push(Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.position as i64))) as ArrayRef);
    }
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)
}

fn unpickable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot pick the rows of a table's sample: {error}"))
}
