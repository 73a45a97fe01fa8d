//! One side of a vectorised kernel: an array or a constant, of a fixed width.

use arrow::array::ArrayData;
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::logical_expr::ColumnarValue;

pub(super) struct Operand {
    data: ArrayData,
    is_constant: bool,
}

impl Operand {
    pub fn of(value: &ColumnarValue) -> Option<Operand> {
        Some(match value {
            ColumnarValue::Array(array) => Operand { data: array.to_data(), is_constant: false },
            ColumnarValue::Scalar(scalar) => Operand { data: scalar.to_array().ok()?.to_data(), is_constant: true },
        })
    }

    pub fn data_type(&self) -> &DataType {
        self.data.data_type()
    }

    /// The bits of the values, as any type of their width.
    pub fn values<T: ArrowNativeType>(&self) -> &[T] {
        &self.data.buffer(0)[..self.data.len()]
    }

    pub fn constant<T: ArrowNativeType>(&self) -> Option<T> {
        self.is_constant.then(|| self.values()[0])
    }

    /// The NULLs in a batch of so many `rows`.
    pub fn nulls(&self, rows: usize) -> Option<NullBuffer> {
        match self.is_constant {
            true => self.data.is_null(0).then(|| NullBuffer::new_null(rows)),
            false => self.data.nulls().cloned(),
        }
    }
}
