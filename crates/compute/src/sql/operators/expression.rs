//! DataFusion's physical expressions, made to fail on overflow and to take advantage of dictionaries.
//!
//! Invariant: whether a string column arrives as a dictionary changes how fast an expression is, never its value.
//! DataFusion plans for plain strings, so every use of a string column is wrapped in an [`OfOneString`].

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, DictionaryArray, Int32Array, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, FieldRef, Int32Type, Schema};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{ColumnarValue, Expr};
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use super::rows::{Rows, decode};
use crate::sql::language::CONFIG;

type Physical = Arc<dyn PhysicalExpr>;

/// An expression, ready to be evaluated.
#[derive(Clone, Debug)]
pub(in crate::sql) struct Expression(Physical);

impl Expression {
    pub(in crate::sql) fn compile(expr: &Expr, schema: &DFSchema) -> Result<Expression> {
        let checked = Expression::physical(expr, schema)?.transform_up(|node| {
            Ok(match node.downcast_ref::<BinaryExpr>() {
                Some(binary) => Transformed::yes(Arc::new(binary.clone().with_fail_on_overflow(true))),
                None => Transformed::no(node),
            })
        })?;
        Ok(Expression(checked.data.transform_down(|node| OfOneString::wrap(node, schema.as_arrow()))?.data))
    }

    /// The expression just as DataFusion plans it.
    pub(in crate::sql) fn physical(expr: &Expr, schema: &DFSchema) -> Result<Physical> {
        let mut properties = ExecutionProps::new();
        properties.config_options = Some(CONFIG.clone());
        create_physical_expr(expr, schema, &properties, &PhysicalPlanningContext::default())
    }

    /// Marks the columns that it reads.
    pub(in crate::sql) fn mark_inputs(&self, live: &mut [bool]) {
        collect_columns(&self.0).iter().for_each(|column| live[column.index()] = true);
    }

    /// Its value for each row. Strings may come as a dictionary, whose values need not be distinct.
    pub(in crate::sql) fn evaluate(&self, rows: &Rows) -> Result<ArrayRef> {
        match self.0.downcast_ref::<OfOneString>() {
            Some(root) => root.encoded(&rows.batch()?),
            None => self.0.evaluate(&rows.batch()?)?.into_array(rows.count),
        }
    }

    /// The value of a condition for each row.
    pub(in crate::sql) fn test(&self, rows: &Rows) -> Result<BooleanArray> {
        let value = self.evaluate(rows)?;
        match value.data_type() {
            DataType::Null => Ok(BooleanArray::new_null(rows.count)),
            _ => as_boolean_array(&value).cloned(),
        }
    }
}

/// A function of one string column, worked out once for each entry of its dictionary instead of once for each row.
#[derive(Debug, Eq)]
struct OfOneString {
    column: Physical,
    /// Reads the strings as column 0.
    function: Physical,
    field: FieldRef,
}

impl OfOneString {
    fn wrap(node: Physical, schema: &Schema) -> Result<Transformed<Physical>> {
        let columns = Vec::from_iter(collect_columns(&node));
        let [column] = &columns[..] else { return Ok(Transformed::no(node)) };
        if schema.field(column.index()).data_type() != &DataType::Utf8 {
            return Ok(Transformed::no(node));
        }
        let field = node.return_field(schema)?;
        let function = node.transform_up(|node| {
            Ok(if node.is::<Column>() { Transformed::yes(Arc::new(Column::new("", 0))) } else { Transformed::no(node) })
        })?;
        let wrapped = OfOneString { column: Arc::new(column.clone()), function: function.data, field };
        Ok(Transformed::new(Arc::new(wrapped), true, TreeNodeRecursion::Jump))
    }

    fn encoded(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let strings = self.column.evaluate(batch)?.into_array(batch.num_rows())?;
        if self.function.is::<Column>() {
            return Ok(strings);
        }
        // A dictionary may hold entries that no row uses. If one of those fails, say in a cast, the rows decide.
        let dictionary = strings.as_dictionary_opt().filter(|dictionary| dictionary.values().len() < strings.len());
        match dictionary.map(|dictionary| self.through_codes(dictionary)) {
            Some(Ok(values)) => Ok(values),
            _ => self.apply(decode(&strings)?),
        }
    }

    fn through_codes(&self, dictionary: &DictionaryArray<Int32Type>) -> Result<ArrayRef> {
        let (mut codes, mut entries) = (dictionary.keys().clone(), dictionary.values().clone());
        if codes.null_count() > 0 {
            // A function of NULL need not be NULL, so NULL gets an entry of its own.
            codes = Int32Array::from_iter_values(codes.iter().map(|code| code.unwrap_or(entries.len() as i32)));
            entries = concat(&[&entries, &new_null_array(entries.data_type(), 1)])?;
        }
        let results = self.apply(entries)?;
        Ok(match results.data_type() {
            DataType::Utf8 => Arc::new(DictionaryArray::try_new(codes, results)?),
            DataType::Boolean => {
                let results = results.as_boolean();
                let nulls = results.nulls().filter(|nulls| nulls.null_count() > 0);
                let nulls = nulls.map(|nulls| gather_bits(nulls.inner(), codes.values()).into());
                Arc::new(BooleanArray::new(gather_bits(results.values(), codes.values()), nulls))
            }
            _ => take(&results, &codes, None)?,
        })
    }

    fn apply(&self, strings: ArrayRef) -> Result<ArrayRef> {
        let count = strings.len();
        self.function.evaluate(&Rows::new(vec![strings], count).batch()?)?.into_array(count)
    }
}

/// For each code, its bit. This is the inner loop of most filters.
fn gather_bits(bits: &BooleanBuffer, codes: &[i32]) -> BooleanBuffer {
    let table: Vec<u8> = bits.iter().map(u8::from).collect();
    let pack = |codes: &[i32]| codes.iter().rev().fold(0, |byte, &code| byte << 1 | table[code as usize]);
    let (eights, rest) = codes.as_chunks::<8>();
    let bytes: Vec<u8> = eights.iter().map(|eight| pack(eight)).chain([pack(rest)]).collect();
    BooleanBuffer::new(bytes.into(), 0, codes.len())
}

impl PhysicalExpr for OfOneString {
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
        Ok(Arc::new(OfOneString { column: children[0].clone(), function, field }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.function.fmt_sql(f)
    }
}

impl fmt::Display for OfOneString {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {}", self.function, self.column)
    }
}

impl PartialEq for OfOneString {
    fn eq(&self, other: &Self) -> bool {
        (&self.column, &self.function) == (&other.column, &other.function)
    }
}

impl Hash for OfOneString {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.column, &self.function).hash(state);
    }
}
