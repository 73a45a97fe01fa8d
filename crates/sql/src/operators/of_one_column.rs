//! Evaluates a function of one column once for each entry of its dictionary.
//!
//! Invariant: an entry that no row uses cannot fail the query.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, DictionaryArray, PrimitiveArray, RecordBatch, new_null_array,
};
use arrow::buffer::NullBuffer;
use arrow::compute::concat;
use arrow::datatypes::{ArrowDictionaryKeyType, ArrowNativeType, DataType, FieldRef, Int32Type, Schema, UInt16Type};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use firstlight_storage::simd;
use firstlight_storage::tables::gather_bits;

use super::batch::{RowBatch, decode, may_be_dictionary};
use super::sizes::{reserve, scalar_bytes, take};

type Physical = Arc<dyn PhysicalExpr>;

pub(super) fn column_of(value: ColumnarValue, rows: usize) -> Result<ArrayRef> {
    if let ColumnarValue::Scalar(constant) = &value {
        reserve(scalar_bytes(constant) * rows)?;
    }
    value.into_array(rows)
}

/// A function of one column, evaluated once for each dictionary entry instead of once for each row.
#[derive(Debug, Eq)]
pub(super) struct OfOneColumn {
    column: Physical,
    /// The function, rewritten to read its input as column 0.
    pub function: Physical,
    field: FieldRef,
}

impl OfOneColumn {
    pub(super) fn wrap(node: Physical, schema: &Schema) -> Result<Transformed<Physical>> {
        let columns = Vec::from_iter(collect_columns(&node));
        let [column] = &columns[..] else { return Ok(Transformed::no(node)) };
        if !may_be_dictionary(schema.field(column.index()).data_type()) {
            return Ok(Transformed::no(node));
        }
        let field = node.return_field(schema)?;
        let function = node.transform_up(|node| {
            Ok(if node.is::<Column>() { Transformed::yes(Arc::new(Column::new("", 0))) } else { Transformed::no(node) })
        })?;
        let wrapped = OfOneColumn { column: Arc::new(column.clone()), function: function.data, field };
        Ok(Transformed::new(Arc::new(wrapped), true, TreeNodeRecursion::Jump))
    }

    /// Evaluates the function, leaving the result dictionary-encoded where possible.
    pub(super) fn encoded(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let values = self.column.evaluate(batch)?.into_array(batch.num_rows())?;
        if self.function.is::<Column>() {
            return Ok(values);
        }
        let results = values.as_dictionary_opt::<UInt16Type>().and_then(|dictionary| self.via_dictionary(dictionary));
        let results = results.or_else(|| self.via_dictionary(values.as_dictionary_opt::<Int32Type>()?));
        results.map_or_else(|| self.apply(decode(&values)?), Ok)
    }

    /// Evaluates the function on a dictionary's entries.
    ///
    /// Returns `None`, so that the caller evaluates it row by row, if that would be no slower or if any entry fails. An
    /// entry that no row uses must not fail the query, in a cast for instance.
    fn via_dictionary<K: ArrowDictionaryKeyType>(&self, dictionary: &DictionaryArray<K>) -> Option<ArrayRef> {
        let (codes, entries) = (dictionary.keys(), dictionary.values());
        if entries.len() >= dictionary.len() {
            return None;
        }
        let results = match codes.nulls().filter(|nulls| nulls.null_count() > 0) {
            None => dictionary.with_values(self.apply(entries.clone()).ok()?),
            // A function of NULL need not be NULL, so NULL gets an entry of its own.
            Some(nulls) => {
                let results = self.apply(concat(&[entries, &new_null_array(entries.data_type(), 1)]).ok()?).ok()?;
                if results.is_null(entries.len()) {
                    dictionary.with_values(results.slice(0, entries.len()))
                } else {
                    let (mut codes, null) = (codes.values().to_vec(), K::Native::from_usize(entries.len())?);
                    simd::fill_where(&mut codes, nulls.inner(), false, null);
                    DictionaryArray::try_new(PrimitiveArray::new(codes.into(), None), results).ok()?
                }
            }
        };
        // Keep the encoding only for the types that `RowBatch` allows to be dictionaries.
        match results.values().data_type() {
            DataType::Utf8 => Some(Arc::new(results)),
            other if other.is_primitive() && K::DATA_TYPE == DataType::UInt16 => Some(Arc::new(results)),
            _ => expand_dictionary(&results).ok(),
        }
    }

    fn apply(&self, values: ArrayRef) -> Result<ArrayRef> {
        let count = values.len();
        column_of(self.function.evaluate(&RowBatch::new(vec![values], count).batch()?)?, count)
    }
}

/// Decodes a dictionary. Booleans have a fast path, since this is the inner loop of most filters.
pub(super) fn expand_dictionary<K: ArrowDictionaryKeyType>(dictionary: &DictionaryArray<K>) -> Result<ArrayRef> {
    let Some(outcomes) = dictionary.values().as_boolean_opt() else {
        return Ok(take(dictionary.values(), dictionary.keys())?);
    };
    let codes = dictionary.keys().values();
    let nulls = outcomes.nulls().filter(|nulls| nulls.null_count() > 0);
    let nulls = nulls.map(|nulls| NullBuffer::new(gather_bits(nulls.inner(), codes)));
    let nulls = NullBuffer::union(nulls.as_ref(), dictionary.keys().nulls());
    Ok(Arc::new(BooleanArray::new(gather_bits(outcomes.values(), codes), nulls)))
}

impl PhysicalExpr for OfOneColumn {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        Ok(ColumnarValue::Array(decode(&self.encoded(batch)?)?))
    }

    fn return_field(&self, _input: &Schema) -> Result<FieldRef> {
        Ok(self.field.clone())
    }

    fn children(&self) -> Vec<&Physical> {
        vec![&self.column]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Physical>) -> Result<Physical> {
        let (function, field) = (self.function.clone(), self.field.clone());
        Ok(Arc::new(OfOneColumn { column: children[0].clone(), function, field }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.function.fmt_sql(f)
    }
}

impl fmt::Display for OfOneColumn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {}", self.function, self.column)
    }
}

impl PartialEq for OfOneColumn {
    fn eq(&self, other: &Self) -> bool {
        (&self.column, &self.function) == (&other.column, &other.function)
    }
}

impl Hash for OfOneColumn {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.column, &self.function).hash(state);
    }
}
