//! Limits constant folding, in which the optimiser calls functions with none of the checks that a running query has.
//!
//! Invariant: the optimiser makes only calls whose arguments show them to be cheap, and passes a budget check before
//! each. Any other call stays in the plan, and is metered when the query runs. That choice depends only on the
//! arguments, so every node derives the same plan.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExpressionPlacement, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature,
};
use firstlight_compute::budget::check_or_unwind;

use crate::operators::is_cheap_call;

/// Runs `optimize` with every function wrapped in the limit. The plan that comes back has no wrapper left.
pub(super) fn limited(
    plan: LogicalPlan,
    optimize: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    // These recognise each other by their types, which a wrapper would hide, and give no more than they are given.
    let is_exempt =
        |function: &ScalarUDF| ["get_field", "make_array", "named_struct", "struct"].contains(&function.name());
    let wrap = |function: &Arc<ScalarUDF>| (!is_exempt(function)).then(|| Arc::new(Limited(function.clone()).into()));
    let unwrap = |function: &Arc<ScalarUDF>| Some(function.inner().downcast_ref::<Limited>()?.0.clone());
    replace_functions(optimize(replace_functions(plan, wrap)?)?, unwrap)
}

fn replace_functions(
    plan: LogicalPlan,
    replacement: impl Fn(&Arc<ScalarUDF>) -> Option<Arc<ScalarUDF>>,
) -> Result<LogicalPlan> {
    let replace = |expr| match expr {
        Expr::ScalarFunction(mut call) => {
            call.func = replacement(&call.func).unwrap_or(call.func);
            Ok(Transformed::yes(Expr::ScalarFunction(call)))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(plan.transform_up_with_subqueries(|node| node.map_expressions(|expr| expr.transform_up(replace)))?.data)
}

/// A function that is the same in all that the optimiser asks of it, but for when it may be folded.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Limited(Arc<ScalarUDF>);

impl ScalarUDFImpl for Limited {
    fn should_evaluate_const(&self, arguments: &[&ScalarValue]) -> bool {
        check_or_unwind();
        is_cheap_call(self.name(), arguments) && self.0.inner().should_evaluate_const(arguments)
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        self.0.inner().schema_name(arguments)
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        self.0.inner().coerce_types(arguments)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn is_strict(&self) -> bool {
        self.0.inner().is_strict()
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(call)
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.0.inner().simplify(arguments, context)
    }

    fn preimage(&self, arguments: &[Expr], value: &Expr, context: &SimplifyContext) -> Result<PreimageResult> {
        self.0.inner().preimage(arguments, value, context)
    }

    fn short_circuits(&self) -> bool {
        self.0.inner().short_circuits()
    }

    fn conditional_arguments<'a>(&self, arguments: &'a [Expr]) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.0.inner().conditional_arguments(arguments)
    }

    fn placement(&self, arguments: &[ExpressionPlacement]) -> ExpressionPlacement {
        self.0.inner().placement(arguments)
    }
}
