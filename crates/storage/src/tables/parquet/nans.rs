//! Finds the column chunks that hold a NaN. Parquet's bounds leave it out, though one NaN decides a sum.
//!
//! Few writers count NaNs, and then only the values tell. Invariant: one indexing reads at most [`VALUES_MAX`] of them.

use std::collections::HashSet;

use firstlight_model::Failure;
use parquet::column::reader::{ColumnReaderImpl, get_column_reader, get_typed_column_reader};
use parquet::data_type::{DataType, DoubleType, FloatType};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use rayon::prelude::*;

use super::{footer, guarded};
use crate::tables::decoder::BATCH_ROWS;
use crate::tables::files::OpenFile;

/// As doubles, these are as many bytes as the inference of text's types reads.
pub const VALUES_MAX: u64 = 32 << 20;

/// The row group and the leaf of each flat column chunk that is known to hold a NaN. Those whose NaNs are not counted
/// are read, if the file is on a disk and has at most `values_max` such values.
pub fn chunks_with_nan(file: &OpenFile, metadata: &ParquetMetaData, values_max: u64) -> HashSet<(usize, usize)> {
    let chunk_at = |&(group, leaf): &(usize, usize)| metadata.row_group(group).column(leaf);
    let (mut found, mut uncounted) = (HashSet::new(), Vec::new());
    for leaf in footer::flat_leaves(metadata).into_iter().flatten() {
        for place in (0..metadata.num_row_groups()).map(|group| (group, leaf)) {
            let floats =
                chunk_at(&place).statistics().filter(|it| matches!(it, Statistics::Float(_) | Statistics::Double(_)));
            match floats.map(Statistics::nan_count_opt) {
                Some(Some(1..)) => _ = found.insert(place),
                Some(None) => uncounted.push(place),
                _ => {}
            }
        }
    }
    let values = uncounted.iter().map(|place| chunk_at(place).num_values().unsigned_abs()).fold(0, u64::saturating_add);
    if values <= values_max && file.remote().is_none() {
        // A chunk that cannot be read fails the queries that need it, and no others.
        let holds_nan = |place: &(usize, usize)| read_for_nan(file, chunk_at(place)).unwrap_or(false);
        found.par_extend(uncounted.into_par_iter().filter(holds_nan));
    }
    found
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
