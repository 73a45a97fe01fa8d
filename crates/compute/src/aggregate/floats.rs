//! SQL has one NaN and takes the two zeros for equal, whereas Arrow compares floats by their bits.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, make_array};
use arrow::datatypes::{DataType, Float32Type, Float64Type};

/// Whether values of this type are floats, or hold some.
pub fn has_floats(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => has_floats(item.data_type()),
        Struct(fields) => fields.iter().any(|field| has_floats(field.data_type())),
        other => other.is_floating(),
    }
}

/// Normalises floats, also inside lists and structs, to one NaN and one zero. Other values are returned unchanged.
pub fn comparable(values: ArrayRef) -> ArrayRef {
    macro_rules! of {
        ($arrow:ty, $float:ty) => {{
            // Adding 0.0 turns -0.0 into 0.0.
            let plain = |value: $float| if value.is_nan() { <$float>::NAN } else { value + 0.0 };
            let floats = values.as_primitive::<$arrow>();
            // Most arrays are already normal, and need no copy.
            let differences =
                floats.values().iter().fold(0, |bits, &value| bits | plain(value).to_bits() ^ value.to_bits());
            if differences == 0 { values } else { Arc::new(floats.unary::<_, $arrow>(plain)) }
        }};
    }
    match values.data_type() {
        DataType::Float64 => of!(Float64Type, f64),
        DataType::Float32 => of!(Float32Type, f32),
        nested if has_floats(nested) => {
            let data = values.to_data();
            let children = data.child_data().iter().map(|child| comparable(make_array(child.clone())).to_data());
            // Each child keeps its type and its length, so this cannot fail.
            data.clone().into_builder().child_data(children.collect()).build().map_or(values, make_array)
        }
        _ => values,
    }
}
