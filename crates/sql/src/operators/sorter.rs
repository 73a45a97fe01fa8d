//! An external merge sort.
//!
//! Invariant: only one input buffer, or one batch of each run being merged, is in memory. The rest is in the node's run
//! store.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{SortColumn, interleave};
use arrow::row::{self, RowConverter, SortField};
use firstlight_compute::HashRange;
use firstlight_compute::runs::{Purpose, Run, RunStore, RunWriter};

use super::RowBatch;
use super::batch::{page_of, rows_of};
use super::byte_order::sorted_indexes;
use crate::error::Result;

const BUFFER_BYTES: usize = 4 << 20;
const FAN_IN: usize = 64;

/// Runs are ordered by hash, so the sorter uses row numbers as hashes, with this many rows to each. A run can be cut
/// into pages wherever the hash changes.
const ROWS_WITH_ONE_HASH: u64 = 16;

/// Computes a batch's sort keys. The sort is not stable, so the keys should end with every column.
pub(crate) type Keys = Arc<dyn Fn(&RowBatch) -> Result<Vec<SortColumn>> + Send + Sync>;

pub(crate) type SortedBatches = Box<dyn Iterator<Item = Result<RowBatch>> + Send>;

pub(crate) struct Sorter {
    keys: Keys,
    store: RunStore,
    buffer: Vec<RowBatch>,
    buffer_bytes: usize,
    buffer_bytes_max: usize,
    runs: Vec<Run>,
}

impl Sorter {
    pub(crate) fn new(keys: Keys, store: &RunStore) -> Sorter {
        Sorter {
            keys,
            store: store.clone(),
            buffer: Vec::new(),
            buffer_bytes: 0,
            buffer_bytes_max: BUFFER_BYTES,
            runs: Vec::new(),
        }
    }

    /// Sorts so many `bytes` at a time, if that is more than usual.
    pub(crate) fn with_buffer(self, bytes: usize) -> Sorter {
        Sorter { buffer_bytes_max: bytes.max(BUFFER_BYTES), ..self }
    }

    /// Adds decoded rows.
    pub(crate) fn push(&mut self, rows: RowBatch) -> Result<()> {
        for piece in rows.pieces(BUFFER_BYTES / 4) {
            self.buffer_bytes += piece.bytes() + piece.count * size_of::<usize>();
            self.buffer.push(piece);
            if self.buffer_bytes >= self.buffer_bytes_max {
                self.spill_buffer()?;
            }
        }
        Ok(())
    }

    /// Ends the input, and merges runs until one pass can read them all. `pause` is called for each merged batch.
    pub(crate) fn finish(&mut self, pause: &dyn Fn() -> firstlight_compute::Result<()>) -> Result<()> {
        self.spill_buffer()?;
        while self.runs.len() > FAN_IN {
            // Merge no more runs than it takes to get down to the fan-in.
            let oldest: Vec<Run> = self.runs.drain(..FAN_IN.min(self.runs.len() - FAN_IN + 1)).collect();
            let merged = merge(self.keys.clone(), oldest.iter().map(batches_of));
            self.add_run(merged.map(|rows| Ok(pause()?).and(rows)))?;
        }
        Ok(())
    }

    /// Reads all the rows in order. This may be called any number of times after [`Sorter::finish`].
    pub(crate) fn read(&self) -> SortedBatches {
        match &self.runs[..] {
            [only] => batches_of(only),
            runs => merge(self.keys.clone(), runs.iter().map(batches_of)),
        }
    }

    fn spill_buffer(&mut self) -> Result<()> {
        self.buffer_bytes = 0;
        let Some(rows) = RowBatch::concat(&std::mem::take(&mut self.buffer))? else { return Ok(()) };
        let keys = encode(&self.keys, &mut None, &rows)?;
        let order = sorted_indexes(rows.count, |row| keys.row(row).data()).map(|row| row as u32);
        self.add_run([Ok(rows.take(&UInt32Array::from_iter_values(order))?)].into_iter())
    }

    fn add_run(&mut self, sorted: impl Iterator<Item = Result<RowBatch>>) -> Result<()> {
        let (mut writer, mut start) = (RunWriter::new(&self.store, Purpose::Reducing), 0);
        for rows in sorted {
            let rows = rows?;
            let end = start + rows.count as u64;
            writer.push(page_of((start..end).map(|row| (row / ROWS_WITH_ONE_HASH) as u32).collect(), rows)?)?;
            start = end.next_multiple_of(ROWS_WITH_ONE_HASH);
        }
        self.runs.push(writer.finish()?);
        Ok(())
    }
}

fn batches_of(run: &Run) -> SortedBatches {
    Box::new(run.read(HashRange::ALL).map(|page| Ok(rows_of(&page?))))
}

/// Encodes each row's keys in Arrow's row format, which compares bytewise. The bytes depend only on the keys' types and
/// directions, so keeping the `converter` only saves making it again.
pub(crate) fn encode(keys: &Keys, converter: &mut Option<RowConverter>, rows: &RowBatch) -> Result<row::Rows> {
    let field =
        |key: &SortColumn| SortField::new_with_options(key.values.data_type().clone(), key.options.unwrap_or_default());
    let keys = keys(rows)?;
    let converter = match converter {
        Some(converter) => converter,
        None => converter.insert(RowConverter::new(keys.iter().map(field).collect())?),
    };
    Ok(converter.convert_columns(&Vec::from_iter(keys.into_iter().map(|key| key.values)))?)
}

/// Merges `sources`, each of which must be sorted and have no empty batch.
pub(crate) fn merge(keys: Keys, sources: impl Iterator<Item = SortedBatches>) -> SortedBatches {
    let mut merge = SortedMerge { keys, converter: None, heads: Vec::new(), exhausted: sources.collect() };
    Box::new(std::iter::from_fn(move || merge.next_batch().transpose()))
}

struct SortedMerge {
    keys: Keys,
    converter: Option<RowConverter>,
    heads: Vec<Head>,
    /// The sources whose next batch has yet to be read.
    exhausted: Vec<SortedBatches>,
}

/// The current batch of one source, and how many of its rows have been output.
struct Head {
    source: SortedBatches,
    batch: KeyedBatch,
    taken: usize,
}

impl SortedMerge {
    /// Outputs all buffered rows up to the smallest last key of any current batch. No unread row can come before those.
    fn next_batch(&mut self) -> Result<Option<RowBatch>> {
        while let Some(mut source) = self.exhausted.pop() {
            if let Some(rows) = source.next().transpose()? {
                let batch = KeyedBatch::new(&self.keys, &mut self.converter, rows)?;
                self.heads.push(Head { source, batch, taken: 0 });
            }
        }
        let Some(bound) = self.heads.iter().map(|head| head.batch.last_key()).min() else { return Ok(None) };
        let ends = Vec::from_iter(self.heads.iter().map(|head| head.batch.rows_through(bound, head.taken)));
        let parts = self.heads.iter().zip(&ends).map(|(head, &end)| (&head.batch, head.taken..end));
        let rows = merge_parts(&Vec::from_iter(parts))?;

        self.heads.iter_mut().zip(ends).for_each(|(head, end)| head.taken = end);
        let spent = self.heads.extract_if(.., |head| head.taken == head.batch.rows.count);
        self.exhausted.extend(spent.map(|head| head.source));
        Ok(Some(rows))
    }
}

/// A sorted batch that is not empty, with its rows' encoded keys.
pub(crate) struct KeyedBatch {
    pub rows: RowBatch,
    keys: row::Rows,
}

impl KeyedBatch {
    pub(crate) fn new(keys: &Keys, converter: &mut Option<RowConverter>, rows: RowBatch) -> Result<KeyedBatch> {
        Ok(KeyedBatch { keys: encode(keys, converter, &rows)?, rows })
    }

    pub(crate) fn last_key(&self) -> &[u8] {
        self.keys.row(self.rows.count - 1).data()
    }

    /// How many of the rows are not after `bound`, given that the first `low` are not.
    pub(crate) fn rows_through(&self, bound: &[u8], mut low: usize) -> usize {
        let mut high = self.rows.count;
        while low < high {
            let middle = low.midpoint(high);
            if self.keys.row(middle).data() <= bound { low = middle + 1 } else { high = middle }
        }
        low
    }
}

/// These rows of one or more batches, as one sorted batch.
pub(crate) fn merge_parts(parts: &[(&KeyedBatch, Range<usize>)]) -> Result<RowBatch> {
    let mut due = Vec::with_capacity(parts.iter().map(|(_, rows)| rows.len()).sum());
    for (at, (batch, rows)) in parts.iter().enumerate() {
        due.extend(rows.clone().map(|row| ((at, row), batch.keys.row(row).data())));
    }
    let order = sorted_indexes(due.len(), |index| due[index].1);
    let places = Vec::from_iter(order.map(|index| due[index].0));
    let pick = |part: fn(&RowBatch) -> &[ArrayRef]| {
        let of_each = |column: usize| parts.iter().map(|it| &*part(&it.0.rows)[column]).collect::<Vec<&dyn Array>>();
        (0..part(&parts[0].0.rows).len()).map(|column| interleave(&of_each(column), &places)).collect::<Result<_, _>>()
    };
    Ok(RowBatch { columns: pick(|it| &it.columns)?, carried: pick(|it| &it.carried)?, count: places.len() })
}
