//! The build side of a broadcast join: its rows, indexed by their keys.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, Int32Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::NullEquality;
use datafusion::logical_expr::{Expr, Join};
use firstlight_compute::budget;

use super::batch::decode;
use super::join_index::JoinIndex;
use super::{Expression, RowBatch};
use crate::error::Result;

/// So many of a column's first strings show whether they repeat.
const STRINGS_TRIED: usize = 1 << 12;

pub(super) struct BuildSide {
    /// Its strings are dictionary-encoded, so that later operators copy and group by codes.
    pub rows: RowBatch,
    pub keys: Vec<ArrayRef>,
    pub index: JoinIndex,
}

impl BuildSide {
    /// Indexes the decoded `rows` of this `side` of `join`.
    pub(super) fn new(join: &Join, side: usize, mut rows: RowBatch) -> Result<BuildSide> {
        let schema = [&join.left, &join.right][side].schema();
        let key = |key: &Expr| Ok(decode(&Expression::compile(key, schema)?.evaluate(&rows)?)?);
        let keys = keys_of(join, side).map(key).collect::<Result<Vec<_>>>()?;
        let index = JoinIndex::new(&keys, rows.count, join.null_equality == NullEquality::NullEqualsNull)?;
        let columns = std::mem::take(&mut rows.columns).into_iter();
        rows.columns = match rows.count {
            ..=STRINGS_TRIED => columns.map(encoded).collect::<Result<_>>()?,
            _ => budget::in_parallel(columns, encoded)?,
        };
        Ok(BuildSide { rows, keys, index })
    }
}

/// The keys of one side of a join.
pub(crate) fn keys_of(join: &Join, side: usize) -> impl Iterator<Item = &Expr> {
    join.on.iter().map(move |(left, right)| [left, right][side])
}

/// Encodes a column of strings. If they seldom repeat, each row gets an entry of its own, which takes no hashing.
fn encoded(column: ArrayRef) -> Result<ArrayRef> {
    if column.data_type() != &DataType::Utf8 {
        return Ok(column);
    }
    let coded = DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8));
    if column.len() <= STRINGS_TRIED
        || cast(&column.slice(0, STRINGS_TRIED), &coded)?.as_any_dictionary().values().len() < STRINGS_TRIED * 3 / 4
    {
        return Ok(cast(&column, &coded)?);
    }
    let codes = Int32Array::new((0..column.len() as i32).collect(), column.nulls().cloned());
    let (offsets, text, _) = column.as_string::<i32>().clone().into_parts();
    Ok(Arc::new(DictionaryArray::try_new(codes, Arc::new(arrow::array::StringArray::try_new(offsets, text, None)?))?))
}
