//! Extracts block statistics from a footer, keeping only those that are true under SQL's comparisons.

use std::collections::HashSet;

use arrow::array::{ArrayRef, BooleanArray, Float64Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, nullif};
use arrow::datatypes::Field;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::basic::{ColumnOrder, SortOrder, Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::statistics::Statistics;

use crate::tables::ColumnStatistics;

/// Longer strings would swell the index, and are seldom what a query filters on.
const LONGEST_BOUND_BYTES: usize = 128;

/// The statistics of a flat column. Each of `blocks` is a row group and the number of its rows that are in the block.
/// The chunks `with_nan`, by row group and leaf, get an infinite upper bound, since SQL orders NaN above every number.
pub fn statistics(
    metadata: &ParquetMetaData,
    field: &Field,
    leaf: usize,
    blocks: &[(usize, u64)],
    with_nan: &HashSet<(usize, usize)>,
) -> Result<ColumnStatistics, ParquetError> {
    let file = metadata.file_metadata();
    let groups = || blocks.iter().map(|&(group, _)| metadata.row_group(group));
    let null_counts = blocks.iter().map(|&(group, rows)| null_count(metadata.row_group(group), leaf, rows)).collect();
    let untrusted: BooleanArray =
        groups().map(|group| Some(!has_bounds(group.column(leaf), field, file.column_order(leaf)))).collect();
    if untrusted.false_count() == 0 {
        return Ok(ColumnStatistics { null_counts, ..ColumnStatistics::unknown(field.data_type(), blocks.len()) });
    }
    let converter = StatisticsConverter::from_column_index(leaf, field, file.schema_descr())?;
    let trusted = |bounds: ArrayRef| nullif(&bounds, &untrusted);
    let mut maxes = converter.row_group_maxes(groups())?;
    let has_nan: BooleanArray = blocks.iter().map(|&(group, _)| Some(with_nan.contains(&(group, leaf)))).collect();
    if has_nan.true_count() > 0 {
        let infinities = cast(&Float64Array::from_value(f64::INFINITY, blocks.len()), maxes.data_type())?;
        maxes = zip(&has_nan, &infinities, &maxes)?;
    }
    let loose_bounds = [trusted(converter.row_group_mins(groups())?)?, trusted(maxes)?];
    let may_hide_values: BooleanArray =
        groups().map(|group| Some(group.column(leaf).statistics().is_some_and(may_hide_floats))).collect();
    Ok(ColumnStatistics::new(loose_bounds, &may_hide_values, null_counts)?)
}

/// A block's null count. For part of a row group, it is known only if the group has no nulls or only nulls.
fn null_count(group: &RowGroupMetaData, leaf: usize, rows: u64) -> Option<u64> {
    let column = group.column(leaf);
    if column.column_descr().max_def_level() == 0 {
        return Some(0);
    }
    match column.statistics()?.null_count_opt()? {
        nulls if nulls == 0 || rows == group.num_rows() as u64 => Some(nulls),
        nulls => (nulls == group.num_rows() as u64).then_some(rows),
    }
}

/// Whether the column chunk's min and max can be trusted. A truncated string is still a bound, because the format
/// requires the writer to round a maximum up.
fn has_bounds(column: &ColumnChunkMetaData, field: &Field, order: ColumnOrder) -> bool {
    let Some(statistics) = column.statistics() else { return false };
    let (Some(min), Some(max)) = (statistics.min_bytes_opt(), statistics.max_bytes_opt()) else { return false };
    if order == ColumnOrder::UNKNOWN || min.len().max(max.len()) > LONGEST_BOUND_BYTES {
        return false;
    }
    // Old writers compared everything as signed, even unsigned numbers and the bytes of strings.
    let is_signed_only = statistics.is_min_max_deprecated();
    match column.column_type() {
        Type::BOOLEAN => true,
        Type::INT32 | Type::INT64 => !is_signed_only || !field.data_type().is_unsigned_integer(),
        Type::INT96 => false,
        Type::FLOAT | Type::DOUBLE => float_bounds(statistics).is_some_and(|[min, max]| min <= max),
        Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY if is_signed_only || field.data_type().is_floating() => false,
        Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY => match order.sort_order() {
            SortOrder::UNDEFINED => false,
            _ => field.data_type().is_numeric() || min <= max,
        },
    }
}

/// Whether float bounds may miss a value. Writers leave NaN out, though SQL orders it beyond every number, and a bound
/// of zero may hide a zero of the other sign.
fn may_hide_floats(statistics: &Statistics) -> bool {
    let Some([min, max]) = float_bounds(statistics) else { return false };
    let may_hide_a_zero = (min == 0.0 && min.is_sign_positive()) || (max == 0.0 && max.is_sign_negative());
    statistics.nan_count_opt() != Some(0) || may_hide_a_zero
}

fn float_bounds(statistics: &Statistics) -> Option<[f64; 2]> {
    match statistics {
        Statistics::Float(floats) => Some([*floats.min_opt()?, *floats.max_opt()?].map(f64::from)),
        Statistics::Double(doubles) => Some([*doubles.min_opt()?, *doubles.max_opt()?]),
        _ => None,
    }
}
