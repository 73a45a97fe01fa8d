//! Evaluates a function such as `year(born)` once for each integer or date that a batch spans, if those are few.
//!
//! The column is made a dictionary of its whole range, so [an entry that no row has](super::of_one_column) fails no query.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, PrimitiveArray, UInt16Array};
use arrow::datatypes::{
    ArrowNativeType, ArrowNativeTypeOp, DataType, Date32Type, Int8Type, Int16Type, Int32Type, Int64Type,
};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use firstlight_storage::simd;
use firstlight_storage::tables::dictionary_of;

const ROWS_PER_ENTRY_MIN: usize = 4;

/// The columns of integers or dates that an outermost function call or `CASE` in `expr` reads, with no other.
pub(super) fn columns_in(expr: &Expr, schema: &DFSchema) -> Arc<[usize]> {
    let mut columns = Vec::new();
    _ = expr.apply(|node| {
        if !matches!(node, Expr::ScalarFunction(_) | Expr::Case(_)) {
            return Ok(TreeNodeRecursion::Continue);
        }
        if let [only] = Vec::from_iter(node.column_refs())[..] {
            columns.extend(schema.maybe_index_of_column(only).filter(|column| !columns.contains(column)));
        }
        Ok(TreeNodeRecursion::Jump)
    });
    columns.into_iter().filter(|&column| encoder(schema.field(column).data_type()).is_some()).collect()
}

/// The same values as a dictionary, unless their range is too wide to be worth one.
pub(super) fn encode(column: &ArrayRef) -> Option<ArrayRef> {
    encoder(column.data_type())?(column)
}

fn encoder(data_type: &DataType) -> Option<fn(&ArrayRef) -> Option<ArrayRef>> {
    Some(match data_type {
        DataType::Int8 => encode_as::<Int8Type>,
        DataType::Int16 => encode_as::<Int16Type>,
        DataType::Int32 => encode_as::<Int32Type>,
        DataType::Int64 => encode_as::<Int64Type>,
        DataType::Date32 => encode_as::<Date32Type>,
        _ => return None,
    })
}

fn encode_as<T: ArrowPrimitiveType<Native: Ord + Into<i64>>>(column: &ArrayRef) -> Option<ArrayRef> {
    let values = column.as_primitive::<T>().values();
    let (least, greatest) = simd::bounds(values)?;
    let last = u16::try_from(greatest.into().abs_diff(least.into())).ok()?;
    if usize::from(last) >= values.len() / ROWS_PER_ENTRY_MIN || last == u16::MAX {
        return None;
    }
    let codes = simd::mapped(values, move |value| (value.into() - least.into()) as u16);
    let entries = (0..=last).map(|code| least.add_wrapping(T::Native::usize_as(code.into())));
    let entries = Arc::new(PrimitiveArray::<T>::from_iter_values(entries));
    Some(Arc::new(dictionary_of(UInt16Array::new(codes.into(), column.nulls().cloned()), entries).ok()?))
}
