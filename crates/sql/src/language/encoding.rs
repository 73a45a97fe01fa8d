//! Values as bytes that are equal only if the values are the same in every bit.
//!
//! `-0.0` equals `0.0`, but `1 / x` tells them apart. So a rewrite that takes equal values to be interchangeable must
//! compare floats by their bytes.

use std::sync::Arc;

use arrow::array::{AsArray, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::logical_expr::Expr;

use super::kernel::kernel;
use crate::semantics::floats::has_floats;

/// Whether equal values of this type can differ, and can be [`encoded`].
pub(super) fn is_needed(data_type: &DataType) -> bool {
    has_floats(data_type) && RowConverter::supports_fields(&[SortField::new(data_type.clone())])
}

/// The bytes of `value`, which are not NULL even if it is.
pub(super) fn encoded(value: Expr, data_type: &DataType) -> Expr {
    let from = data_type.clone();
    let function = kernel(format!("encode {from}"), DataType::Binary, move |values| {
        let rows =
            RowConverter::new(vec![SortField::new(from.clone())])?.convert_columns(&[cast(&values[0], &from)?])?;
        Ok(Arc::new(rows.try_into_binary()?))
    });
    function.call(vec![value])
}

/// The inverse of [`encoded`]. The NULL of an outer join's unmatched row stays NULL.
pub(super) fn decoded(bytes: Expr, data_type: &DataType) -> Expr {
    let to = data_type.clone();
    let function = kernel("decode_value", to.clone(), move |values| {
        let converter = RowConverter::new(vec![SortField::new(to.clone())])?;
        let (parser, null) = (converter.parser(), converter.convert_columns(&[new_null_array(&to, 1)])?);
        let bytes = cast(&values[0], &DataType::Binary)?;
        let rows = bytes.as_binary::<i32>().iter().map(|bytes| bytes.map_or(null.row(0), |bytes| parser.parse(bytes)));
        Ok(cast(&converter.convert_rows(rows)?[0], &to)?)
    });
    function.call(vec![bytes])
}
