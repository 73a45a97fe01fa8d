//! Finds out which column chunks hold a NaN. Parquet's bounds leave it out, though one NaN decides a sum.
//!
//! Few writers count NaNs, and then only the values tell. Invariant: a chunk is said to have none only if that is
//! certain, and one indexing reads at most [`BYTES_MAX`] to be so.

use std::collections::HashMap;

use firstlight_model::Failure;
use parquet::column::reader::{ColumnReaderImpl, get_column_reader, get_typed_column_reader};
use parquet::data_type::{DataType, DoubleType, FloatType};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use rayon::prelude::*;

use super::{bounds, footer, guarded};
use crate::tables::decoder::BATCH_ROWS;
use crate::tables::files::OpenFile;

/// This takes seconds to read, and so leaves time for a first estimate.
pub const BYTES_MAX: u64 = 4 << 30;

/// By row group and leaf, whether a flat column chunk of floats holds a NaN. One of which that is unknown has no entry.
pub type Nans = HashMap<(usize, usize), bool>;

/// What a file's footer says of its NaNs. The chunks of which it says nothing are read too, if they have at most
/// `bytes_max` in all. Each thread calls `open`, since readers of one remote file would wait for each other.
pub fn find(
    open: impl Fn() -> Result<OpenFile, Failure> + Send + Sync,
    metadata: &ParquetMetaData,
    bytes_max: u64,
) -> Result<Nans, Failure> {
    let chunk_at = |&(group, leaf): &(usize, usize)| metadata.row_group(group).column(leaf);
    let bounds_rule_out_nan = gives_no_bounds_beside_nan(metadata.file_metadata().created_by().unwrap_or_default());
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
    let bytes = uncounted.iter().map(|place| chunk_at(place).compressed_size().unsigned_abs());
    if bytes.fold(0, u64::saturating_add) <= bytes_max {
        let read = uncounted.into_par_iter().map_init(open, |file, place| {
            match read_for_nan(file.as_ref().map_err(Failure::clone)?, chunk_at(&place)) {
                Ok(has_nan) => Ok(Some((place, has_nan))),
                // A corrupt chunk fails the queries that need it, and no others.
                Err(Failure::Permanent(_)) => Ok(None),
                Err(failure) => Err(failure),
            }
        });
        nans.extend(read.collect::<Result<Vec<_>, _>>()?.into_iter().flatten());
    }
    Ok(nans)
}

/// Whether this writer leaves out the bounds of a chunk that holds a NaN, as DuckDB has done since 1.3.
fn gives_no_bounds_beside_nan(created_by: &str) -> bool {
    let version = created_by.strip_prefix("DuckDB version v").unwrap_or_default();
    let mut numbers = version.split('.').map(|number| number.parse::<u32>().ok());
    (numbers.next().flatten(), numbers.next().flatten()) >= (Some(1), Some(3))
}

fn read_for_nan(file: &OpenFile, chunk: &ColumnChunkMetaData) -> Result<bool, Failure> {
    guarded(file, || {
        let rows = chunk.num_values().try_into()?;
        let pages = SerializedPageReader::new(file.clone().into(), chunk, rows, None)?;
        let reader = get_column_reader(chunk.column_descr_ptr(), Box::new(pages));
        match chunk.statistics() {
            Some(Statistics::Float(_)) => has_any::<FloatType>(get_typed_column_reader(reader), rows, |it| it.is_nan()),
            _ => has_any::<DoubleType>(get_typed_column_reader(reader), rows, |it| it.is_nan()),
        }
    })
}

fn has_any<T: DataType>(
    mut reader: ColumnReaderImpl<T>,
    rows: usize,
    is_wanted: impl Fn(&T::T) -> bool,
) -> Result<bool, ParquetError> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    for _ in 0..rows.div_ceil(BATCH_ROWS) {
        reader.read_records(BATCH_ROWS, Some(&mut levels), None, &mut values)?;
        if values.iter().any(&is_wanted) {
            return Ok(true);
        }
        levels.clear();
        values.clear();
    }
    Ok(false)
}
