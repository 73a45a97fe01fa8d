//! Finds out which column chunks hold a NaN. Parquet's bounds leave it out, though one NaN decides a sum.
//!
//! Few writers count NaNs, and then only the values tell. Invariant: a chunk is said to have none only if that is
//! certain, and one indexing reads at most [`BYTES_MAX`] to be so, for about [`TIME_MAX`].

use std::collections::HashMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use parking_lot::{Condvar, Mutex};
use parquet::column::reader::{ColumnReader, get_column_reader, get_typed_column_reader};
use parquet::data_type::{DataType, DoubleType, FloatType};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use rayon::prelude::*;

use super::writers::Writer;
use super::{bounds, footer, guarded};
use crate::tables::decoder::BATCH_ROWS;
use crate::tables::files::OpenFile;

const BYTES_MAX: u64 = 4 << 30;

/// This leaves time for a first estimate, however slow the store is and however many files there are.
const TIME_MAX: Duration = Duration::from_secs(4);

/// So many values on a disk are read however long it takes, so that a small table's index does not depend on the load.
const UNTIMED_VALUES: u64 = 32 << 20;

/// Bounds the memory of the many threads that read a store, and what they must still receive once the time is up.
const IN_FLIGHT_BYTES_MAX: u64 = 64 << 20;
/// About what the reader of a large chunk holds.
const READER_BYTES: u64 = 4 << 20;
/// A request takes as long as the transfer of this much.
const REQUEST_BYTES: u64 = 1 << 20;

/// What one indexing may spend on reading floats.
pub struct ReadBudget {
    /// The size of all the files that share the budget.
    total_bytes: u64,
    /// Set by the first read.
    deadline: OnceLock<Instant>,
    in_flight_bytes: Mutex<u64>,
    has_room: Condvar,
}

impl ReadBudget {
    pub fn new(total_bytes: u64) -> ReadBudget {
        ReadBudget { total_bytes, deadline: OnceLock::new(), in_flight_bytes: Mutex::new(0), has_room: Condvar::new() }
    }

    /// A budget in which no file has a share.
    pub fn none() -> ReadBudget {
        ReadBudget::new(u64::MAX)
    }

    fn share_of(&self, whole: u64, file: &OpenFile) -> u64 {
        (whole as f64 * (file.size_bytes() as f64 / self.total_bytes as f64)) as u64
    }

    fn deadline(&self) -> Instant {
        *self.deadline.get_or_init(|| Instant::now() + TIME_MAX)
    }

    /// Calls `read` once there is room for `bytes` more in flight, unless the time is up first.
    fn with_room<T>(&self, bytes: u64, read: impl FnOnce() -> Option<T>) -> Option<T> {
        let mut in_flight = self.in_flight_bytes.lock();
        self.has_room.wait_while_until(&mut in_flight, |it| *it + bytes > IN_FLIGHT_BYTES_MAX, self.deadline());
        if Instant::now() >= self.deadline() {
            return None;
        }
        *in_flight += bytes;
        drop(in_flight);
        let found = read();
        *self.in_flight_bytes.lock() -= bytes;
        self.has_room.notify_all();
        found
    }
}

/// By row group and leaf, whether a flat column chunk of floats holds a NaN. One of which that is unknown has no entry.
pub type Nans = HashMap<(usize, usize), bool>;

/// What a file's footer says of its NaNs. The chunks of which it says nothing are read too, as far as `budget` allows.
/// Each chunk in a store is read through a file from `reopen`, since readers of one would wait for each other.
pub fn find(
    file: &OpenFile,
    reopen: impl Fn() -> Result<OpenFile, Failure> + Sync,
    metadata: &ParquetMetaData,
    budget: &ReadBudget,
) -> Nans {
    let chunk_at = |&(group, leaf): &(usize, usize)| metadata.row_group(group).column(leaf);
    let bounds_rule_out_nan = Writer::parse(metadata.file_metadata().created_by()).gives_no_bounds_beside_nan();
    let (mut nans, mut uncounted) = (Nans::new(), Vec::new());
    for leaf in footer::flat_leaves(metadata).into_iter().flatten() {
        for place in (0..metadata.num_row_groups()).map(|group| (group, leaf)) {
            let floats = chunk_at(&place).statistics().filter(|it| bounds::float_bounds(it).is_some());
            match floats.map(Statistics::nan_count_opt) {
                Some(Some(count)) => _ = nans.insert(place, count > 0),
                Some(None) if bounds_rule_out_nan => _ = nans.insert(place, false),
                Some(None) => uncounted.push(place),
                None => {}
            }
        }
    }
    let total = |size: fn(&ColumnChunkMetaData) -> i64| {
        uncounted.iter().map(|place| size(chunk_at(place)).unsigned_abs()).fold(0, u64::saturating_add)
    };
    if total(ColumnChunkMetaData::compressed_size) > budget.share_of(BYTES_MAX, file) {
        return nans;
    }
    let is_timed = total(ColumnChunkMetaData::num_values) > budget.share_of(UNTIMED_VALUES, file);
    // A chunk that cannot be read fails the queries that need it, and no others.
    let holds_nan = |chunk: &ColumnChunkMetaData| match file.remote() {
        None => read_for_nan(file, chunk, is_timed.then(|| budget.deadline())),
        Some(_) => budget.with_room(chunk.compressed_size().unsigned_abs().clamp(REQUEST_BYTES, READER_BYTES), || {
            read_for_nan(&reopen().ok()?, chunk, Some(budget.deadline()))
        }),
    };
    nans.par_extend(uncounted.into_par_iter().filter_map(|place| Some((place, holds_nan(chunk_at(&place))?))));
    nans
}

/// `None` if the chunk cannot be read, or not by the deadline.
fn read_for_nan(file: &OpenFile, chunk: &ColumnChunkMetaData, deadline: Option<Instant>) -> Option<bool> {
    let read = guarded(file, || {
        let (rows, (start, bytes)) = (chunk.num_values().try_into()?, chunk.byte_range());
        // One request then fetches the chunk, and none of the columns beside it.
        if let Some(remote) = file.remote().filter(|_| bytes <= READER_BYTES)
            && remote.buffer(Vec::from_iter(std::iter::once(start..start + bytes))).is_err()
        {
            return Ok(None);
        }
        let pages = SerializedPageReader::new(file.clone().into(), chunk, rows, None)?;
        let reader = get_column_reader(chunk.column_descr_ptr(), Box::new(pages));
        match chunk.statistics() {
            Some(Statistics::Float(_)) => has_any::<FloatType>(reader, rows, deadline, |it| it.is_nan()),
            _ => has_any::<DoubleType>(reader, rows, deadline, |it| it.is_nan()),
        }
    });
    read.ok()?
}

fn has_any<T: DataType>(
    reader: ColumnReader,
    rows: usize,
    deadline: Option<Instant>,
    is_wanted: impl Fn(&T::T) -> bool,
) -> Result<Option<bool>, ParquetError> {
    let (mut reader, mut levels, mut values) = (get_typed_column_reader::<T>(reader), Vec::new(), Vec::new());
    for _ in 0..rows.div_ceil(BATCH_ROWS) {
        if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return Ok(None);
        }
        reader.read_records(BATCH_ROWS, Some(&mut levels), None, &mut values)?;
        if values.iter().any(&is_wanted) {
            return Ok(Some(true));
        }
        levels.clear();
        values.clear();
    }
    Ok(Some(false))
}
