//! Aggregation against a naive reference, under any split into chunks and any order of merges, and at the edges.

mod edges;
mod large;
mod random;
mod reference;
mod retiring;
mod sparse;
mod types;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;

use super::{Aggregation, Argument, Call, Function};
use crate::error::Result;
use crate::page::Page;

const VARIANCE: Function = Function::Variance { sample: true, sqrt: false };
const STDDEV: Function = Function::Variance { sample: true, sqrt: true };
const MEDIAN: Function = Function::Percentile { fraction: 0.5, interpolate: true, descending: false };

fn array(array: impl Array + 'static) -> ArrayRef {
    Arc::new(array)
}

/// A call on argument 0.
fn call(function: Function, input: &DataType, output: &DataType) -> Call {
    let arguments = vec![Argument { index: 0, data_type: input.clone() }];
    Call { function, arguments, filter: None, output: output.clone() }
}

/// The page of a chunk of one batch.
fn page(aggregation: &Aggregation, keys: &[ArrayRef], arguments: &[ArrayRef]) -> Page {
    let mut grouper = aggregation.grouper();
    grouper.update(keys.iter().chain(arguments).next().unwrap().len(), keys, arguments, &[]).unwrap();
    grouper.finish(None).unwrap()
}

/// One function of some values, which must be the same whether they come as one chunk or as a chunk each.
fn apply(function: Function, values: ArrayRef, output: &DataType) -> Result<ArrayRef> {
    let aggregation = Aggregation::new(&[], &[call(function, values.data_type(), output)])?;
    let singles: Vec<Page> = (0..values.len()).map(|row| page(&aggregation, &[], &[values.slice(row, 1)])).collect();
    let whole = page(&aggregation, &[], &[values]);
    assert_eq!(aggregation.combine(&singles)?, whole);
    Ok(aggregation.evaluate(&whole)?.1.remove(0))
}
