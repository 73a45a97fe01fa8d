//! Embeds our own [`Expression`]s, as user-defined functions, in the nodes that DataFusion's executor runs.
//!
//! So inside a window or a join too, arithmetic fails on overflow, costly functions are metered, and a join that tests
//! many pairs without passing any can be cancelled.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, lit,
};

use super::batch::decode;
use super::{Expression, RowBatch};

/// Replaces each scalar expression of `node` with a call that evaluates it through [`Expression`].
pub(super) fn embed_expressions(mut node: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Join(join) = &mut node
        && join.null_aware
        && join.on.len() > 1
    {
        // A multi-column `NOT IN` compares a row that has a NULL with every other row. An always-true filter puts a
        // budget check inside that loop.
        join.filter.get_or_insert_with(|| lit(true).is_true());
    }
    let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
    let mut numbers = 0..;
    let mut embed = |expr: Expr| match expr {
        Expr::Alias(_) | Expr::Column(_) | Expr::Literal(..) => Ok(Transformed::no(expr)),
        _ if expr.exists(|part| Ok(matches!(part, Expr::WindowFunction(_))))? => Ok(Transformed::no(expr)),
        _ => Ok(Transformed::new(
            call_of(expr, &schema, numbers.next().unwrap_or_default())?,
            true,
            TreeNodeRecursion::Jump,
        )),
    };
    let rewritten = node.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(Transformed::yes(name.restore(expr.transform_down(&mut embed)?.data)))
    });
    Ok(rewritten?.data)
}

/// Wraps `expr` in a function whose arguments are the columns that it reads.
fn call_of(expr: Expr, schema: &DFSchema, number: usize) -> Result<Expr> {
    let mut columns = Vec::from_iter(expr.column_refs().into_iter().cloned());
    columns.sort();
    let fields = columns.iter().map(|column| Expr::Column(column.clone()).to_field(schema));
    let read = DFSchema::new_with_metadata(fields.collect::<Result<_>>()?, schema.metadata().clone())?;
    let signature = match columns.len() {
        0 => Signature::nullary(Volatility::Immutable),
        count => Signature::any(count, Volatility::Immutable),
    };
    let (compiled, field) = (Expression::compile(&expr, &read)?, expr.to_field(schema)?.1);
    let field = Arc::new(field.as_ref().clone().with_nullable(true));
    let function = ScalarUDF::from(Embedded { name: format!("expression{number}"), expr, compiled, field, signature });
    Ok(function.call(columns.into_iter().map(Expr::Column).collect()))
}

#[derive(Debug)]
struct Embedded {
    /// Unique within a node, since DataFusion tells the keys of a join apart by their names.
    name: String,
    expr: Expr,
    compiled: Expression,
    field: FieldRef,
    signature: Signature,
}

impl ScalarUDFImpl for Embedded {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.field.data_type().clone())
    }

    fn return_field_from_args(&self, _: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(self.field.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.into_iter().map(|column| column.into_array(call.number_rows));
        let rows = RowBatch::new(columns.collect::<Result<_>>()?, call.number_rows);
        Ok(ColumnarValue::Array(decode(&self.compiled.evaluate(&rows)?)?))
    }
}

impl PartialEq for Embedded {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, &self.expr) == (&other.name, &other.expr)
    }
}

impl Eq for Embedded {}

impl Hash for Embedded {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.expr.hash(state);
    }
}
