//! Finds the place in a query of the unknown name on which planning failed.
//!
//! The planner's error gives it, unless an operator such as `-` or `NOT` asked for the name's type first. The query is then
//! planned once more, with each use of the name inside a call that checks it.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, DataFusionError, Diagnostic, Result, SchemaError, Span};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{ExprSchemable, ScalarUDF};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{Expr, Statement};

use super::catalog::Catalog;
use super::kernel::stand_in;
use super::macros;
use super::walk::visit_expressions_mut;

/// A query cannot name this function, since its names are in lower case.
const CHECKED: &str = "CHECKED_NAME";

pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(stand_in(CHECKED, DataType::Null))
}

pub(super) fn locate(error: &DataFusionError, statement: &Statement, catalog: &Catalog) -> Option<Span> {
    if let Some((place, _)) = unknown_name(error) {
        return Some(place);
    }
    let DataFusionError::SchemaError(cause, _) = error.iter().next()?.find_root() else { return None };
    let SchemaError::FieldNotFound { field, .. } = &**cause else { return None };
    let (mut checked, call) = (statement.clone(), macros::parse(&format!("\"{CHECKED}\"($1)")).ok()?);
    let _: ControlFlow<()> = visit_expressions_mut(&mut checked, |expr| {
        if matches!(expr, Expr::Identifier(name) if name.value == field.name) {
            *expr = macros::substitute(call.clone(), &[expr]);
        }
        ControlFlow::Continue(())
    });
    Some(unknown_name(&SqlToRel::new(catalog).sql_statement_to_plan(checked).err()?)?.0)
}

/// If `error` is an unknown column, its location and the columns that are in scope there.
pub(super) fn unknown_name(error: &DataFusionError) -> Option<(Span, &[Column])> {
    let first = error.iter().next()?;
    let DataFusionError::SchemaError(cause, _) = first.find_root() else { return None };
    let SchemaError::FieldNotFound { valid_fields, .. } = &**cause else { return None };
    Some((first.diagnostic()?.span?, valid_fields))
}

/// Plans the calls that check a name.
#[derive(Debug)]
pub(super) struct Locator;

impl ExprPlanner for Locator {
    fn plan_scalar(&self, mut call: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        if call.func.name() != CHECKED {
            return Ok(PlannerResult::Original(call));
        }
        let name = call.args.remove(0);
        let place = name.spans().and_then(|spans| spans.first());
        name.get_type(schema).map_err(|error| error.with_diagnostic(Diagnostic::new_error("unknown name", place)))?;
        Ok(PlannerResult::Planned(name))
    }
}
