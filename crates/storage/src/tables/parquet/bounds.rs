//! Extracts block statistics from a footer, keeping only those that are true under SQL's comparisons.
//!
//! Statistics are dropped if [their writer](super::writers) is known to get them wrong, or if they contradict themselves.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Float64Array};
use arrow::compute::kernels::cmp::gt;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Field, Float32Type, Float64Type};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::basic::{ColumnOrder, SortOrder, Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::statistics::Statistics;

use super::nans::Nans;
use super::writers::Writer;
use crate::tables::ColumnStatistics;

/// Longer strings would swell the index, and are seldom what a query filters on.
const LONGEST_BOUND_BYTES: usize = 128;

/// The statistics of a flat column. Each of `blocks` is a row group and the number of its rows that are in the block.
/// A chunk that holds a NaN gets an infinite upper bound, since SQL orders NaN above every number. Floats have sure bounds
/// only where they are known to hold none.
pub fn statistics(
    metadata: &ParquetMetaData,
    field: &Field,
    leaf: usize,
    blocks: &[(usize, u64)],
    nans: &Nans,
) -> Result<ColumnStatistics, ParquetError> {
    let file = metadata.file_metadata();
    let groups = || blocks.iter().map(|&(group, _)| metadata.row_group(group));
    let writer = Writer::parse(file.created_by());
    let null_counts = blocks.iter().map(|&(group, rows)| null_count(metadata.row_group(group), leaf, rows, &writer));
    let null_counts = null_counts.collect();
    let unbounded =
        |null_counts| ColumnStatistics { null_counts, ..ColumnStatistics::unknown(field.data_type(), blocks.len()) };
    let is_trusted = |chunk| has_bounds(chunk, field, file.column_order(leaf)) && writer.has_true_bounds(chunk);
    let untrusted: BooleanArray = groups().map(|group| Some(!is_trusted(group.column(leaf)))).collect();
    if untrusted.false_count() == 0 {
        return Ok(unbounded(null_counts));
    }
    let converter = StatisticsConverter::from_column_index(leaf, field, file.schema_descr())?;
    let mins = nullif(&with_zero_as(converter.row_group_mins(groups())?, -0.0), &untrusted)?;
    let mut maxes = with_zero_as(converter.row_group_maxes(groups())?, 0.0);
    // A writer that has put one minimum above its maximum orders the column wrongly, in the other row groups too.
    if gt(&mins, &maxes)?.true_count() > 0 {
        return Ok(unbounded(null_counts));
    }
    let by_block = || blocks.iter().map(|&(group, _)| nans.get(&(group, leaf)).copied());
    let has_nan: BooleanArray = by_block().map(|has_nan| Some(has_nan == Some(true))).collect();
    if has_nan.true_count() > 0 {
        let infinities = cast(&Float64Array::from_value(f64::INFINITY, blocks.len()), maxes.data_type())?;
        maxes = zip(&has_nan, &infinities, &maxes)?;
    }
    let loose_bounds = [mins, nullif(&maxes, &untrusted)?];
    let is_float = matches!(file.schema_descr().column(leaf).physical_type(), Type::FLOAT | Type::DOUBLE);
    let may_hide_values: BooleanArray = by_block().map(|has_nan| Some(is_float && has_nan != Some(false))).collect();
    Ok(ColumnStatistics::new(loose_bounds, &may_hide_values, null_counts)?)
}

/// A block's null count. For part of a row group, it is known only if the group has no nulls or only nulls.
fn null_count(group: &RowGroupMetaData, leaf: usize, rows: u64, writer: &Writer) -> Option<u64> {
    let column = group.column(leaf);
    if column.column_descr().max_def_level() == 0 {
        return Some(0);
    }
    match column.statistics()?.null_count_opt()? {
        nulls if nulls > group.num_rows() as u64 || !writer.has_true_null_count(column) => None,
        nulls if nulls == 0 || rows == group.num_rows() as u64 => Some(nulls),
        nulls => (nulls == group.num_rows() as u64).then_some(rows),
    }
}

/// Whether the column chunk has a min and a max in SQL's order. A truncated string is still a bound, because the format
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
        Type::FLOAT | Type::DOUBLE => float_bounds(statistics).is_some_and(|[min, max]| !min.is_nan() && !max.is_nan()),
        Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY if is_signed_only || field.data_type().is_floating() => false,
        Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY => order.sort_order() != SortOrder::UNDEFINED,
    }
}

/// Gives each bound of zero the sign of `zero`, since a writer's may hide a zero of the other sign.
fn with_zero_as(bounds: ArrayRef, zero: f32) -> ArrayRef {
    match bounds.data_type() {
        DataType::Float32 => {
            let signed = |bound| if bound == 0.0 { zero } else { bound };
            Arc::new(bounds.as_primitive::<Float32Type>().unary::<_, Float32Type>(signed))
        }
        DataType::Float64 => {
            let signed = |bound| if bound == 0.0 { f64::from(zero) } else { bound };
            Arc::new(bounds.as_primitive::<Float64Type>().unary::<_, Float64Type>(signed))
        }
        _ => bounds,
    }
}

pub(super) fn float_bounds(statistics: &Statistics) -> Option<[f64; 2]> {
    match statistics {
        Statistics::Float(floats) => Some([*floats.min_opt()?, *floats.max_opt()?].map(f64::from)),
        Statistics::Double(doubles) => Some([*doubles.min_opt()?, *doubles.max_opt()?]),
        _ => None,
    }
}
