//! Finds a struct's member by its name in any case, as a column is found. Names after a dot arrive in lower case.

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Column, DFSchema, Result, TableReference};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawFieldAccessExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess};

#[derive(Debug)]
pub(super) struct Members;

impl ExprPlanner for Members {
    fn plan_compound_identifier(
        &self,
        field: &Field,
        qualifier: Option<&TableReference>,
        path: &[String],
    ) -> Result<PlannerResult<Vec<Expr>>> {
        let (mut expr, mut holder) = (Expr::Column(Column::from((qualifier, field))), Some(field));
        for name in path {
            holder = holder.and_then(|holder| member(holder.data_type(), name)).map(AsRef::as_ref);
            expr = get_field(expr, holder.map_or(name, Field::name));
        }
        Ok(PlannerResult::Planned(expr))
    }

    fn plan_field_access(
        &self,
        mut access: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        if let GetFieldAccess::NamedStructField { name } = &mut access.field_access
            && let Ok(holder) = access.expr.get_type(schema)
            && let Some(found) = name.try_as_str().flatten().and_then(|name| member(&holder, name))
        {
            *name = found.name().as_str().into();
        }
        Ok(PlannerResult::Original(access))
    }
}

/// `None` if several members have the name, which must then be spelled exactly.
fn member<'a>(holder: &'a DataType, name: &str) -> Option<&'a FieldRef> {
    let DataType::Struct(members) = holder else { return None };
    let mut namesakes = members.iter().filter(|member| member.name().to_lowercase() == name.to_lowercase());
    namesakes.next().filter(|_| namesakes.next().is_none())
}
