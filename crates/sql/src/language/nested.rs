//! `<`, `<=`, `>` and `>=` of lists and structs. DataFusion puts a NULL inside one below every value, and DuckDB and
//! PostgreSQL put it above.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, Int8Array, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use datafusion::common::utils::take_function_args;
use datafusion::common::{DFSchema, Result, plan_datafusion_err};
use datafusion::functions_nested::expr_fn::{array_compact, make_array};
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, SortExpr,
    Volatility, binary_expr, lit,
};

static COMPARE: LazyLock<ScalarUDF> = LazyLock::new(|| Compare(Signature::user_defined(Volatility::Immutable)).into());

/// Rewrites a comparison of lists or structs so that a NULL inside an operand is the greatest value.
pub(super) fn with_nulls_last(BinaryExpr { left, op, right }: BinaryExpr) -> Expr {
    binary_expr(COMPARE.call(vec![*left, *right]), op, lit(0_i8))
}

/// Makes a NULL inside a list or a struct sort as the greatest value. Arrow puts it where it puts a key that is NULL as a
/// whole. So where such a key must be the least, it becomes an empty list, and any other key a list of one item.
pub(super) fn sort_with_nulls_greatest(keys: &mut [SortExpr], schema: &DFSchema) {
    for key in keys.iter_mut().filter(|key| key.asc == key.nulls_first) {
        if key.expr.get_type(schema).is_ok_and(|found| found.is_nested()) {
            key.expr = array_compact(make_array(vec![std::mem::take(&mut key.expr)]));
            key.nulls_first = !key.asc;
        }
    }
}

/// A three-way comparison, which returns -1, 0 or 1, or NULL if either operand is NULL as a whole.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Compare(Signature);

impl ScalarUDFImpl for Compare {
    fn name(&self) -> &str {
        "compare"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let [left, right] = take_function_args(self.name(), types)?;
        let common = comparison_coercion(left, right);
        Ok(vec![common.ok_or_else(|| plan_datafusion_err!("Cannot compare {left} with {right}"))?; 2])
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [left, right] = take_function_args(self.name(), ColumnarValue::values_to_arrays(&call.args)?)?;
        let compare = make_comparator(&left, &right, SortOptions { descending: false, nulls_first: false })?;
        let signs =
            (0..left.len()).map(|row| (left.is_valid(row) && right.is_valid(row)).then(|| compare(row, row) as i8));
        Ok(ColumnarValue::Array(Arc::new(signs.collect::<Int8Array>())))
    }
}
