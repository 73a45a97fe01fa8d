//! Finds a struct's member by its name in any case, as a column is found. Names after a dot arrive in lower case.
//!
//! In a subquery, `depot.id` is a member if the column `depot` has members, and otherwise a column of the outer table
//! `depot`. The binder knows no types, so it writes [both meanings](member_or_outer_column), and one is picked here.

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Column, DFSchema, Result, TableReference};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawFieldAccessExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Ident};

/// An operator that no query can spell.
const MEMBER_OR: &str = "MEMBER OR";

/// The column `table.name`, spelled so that DataFusion cannot take it for a member. A table matches under any schema.
pub(super) fn outer_column(table: Ident, name: Ident) -> ast::Expr {
    ast::Expr::CompoundIdentifier(vec![Ident::with_quote('"', "OUTER"), table, name])
}

/// The member `name` of the column `holder`, or else the column `name` of the outer table `holder`.
pub(super) fn member_or_outer_column(holder: &Ident, name: &Ident) -> ast::Expr {
    ast::Expr::Nested(Box::new(ast::Expr::BinaryOp {
        left: Box::new(ast::Expr::Identifier(holder.clone())),
        op: BinaryOperator::Custom(MEMBER_OR.to_owned()),
        right: Box::new(outer_column(holder.clone(), name.clone())),
    }))
}

#[derive(Debug)]
pub(super) struct Members;

impl ExprPlanner for Members {
    fn plan_binary_op(&self, both: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let name = match (&both.op, &both.right) {
            (BinaryOperator::Custom(op), Expr::OuterReferenceColumn(_, it) | Expr::Column(it)) if op == MEMBER_OR => {
                &it.name
            }
            _ => return Ok(PlannerResult::Original(both)),
        };
        let holder = both.left.get_type(schema).ok();
        let found = holder.as_ref().and_then(|holder| member(holder, name));
        let inner = get_field(both.left, found.map_or(name, |it| it.name()));
        let has_members = matches!(holder, Some(DataType::Struct(_))) || inner.get_type(schema).is_ok();
        Ok(PlannerResult::Planned(if has_members { inner } else { both.right }))
    }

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
