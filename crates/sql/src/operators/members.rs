//! Finds which members of a scan's structs its operators read, so that the others need not be fetched or decoded.
//!
//! Invariant: a member is left out only if the struct itself goes no further than filters, projections and one aggregate,
//! and those use it only to take out other members.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_storage::tables::{MemberPath, Table};

use super::{Operator, ScanPath};

/// The table of `path`, for a reader whose rows go to just the path's operators.
pub(super) fn table_to_read(path: &ScanPath) -> Arc<Table> {
    let fields = path.schema.fields().iter().zip(&path.columns).enumerate();
    let structs = fields.filter(|(_, (field, _))| matches!(field.data_type(), DataType::Struct(_)));
    let members = Vec::from_iter(
        structs.filter_map(|(place, (_, &column))| Some((column, members_read(&path.operators, place)?))),
    );
    if members.is_empty() { path.table.clone() } else { Arc::new(path.table.needing_only(&members)) }
}

/// What `operators` read of the struct at this `place` in their input. `None` if that may be all of it.
fn members_read(operators: &[Operator], mut place: usize) -> Option<Vec<MemberPath>> {
    let mut members = Vec::new();
    for operator in operators {
        let input = operator.input().schema();
        // A name that cannot be looked up may be the struct's.
        let is_struct = |expr: &Expr| {
            expr.try_as_col().is_some_and(|column| input.index_of_column(column).ok().is_none_or(|it| it == place))
        };
        let (readers, next_place): (Vec<&Expr>, _) = match &operator.plan {
            LogicalPlan::SubqueryAlias(_) => continue,
            LogicalPlan::Filter(filter) => (vec![&filter.predicate], Some(place)),
            LogicalPlan::Projection(projection) => {
                let own = Expr::Column(input.qualified_field(place).into());
                let passed = projection.expr.iter().position(|expr| *expr == own);
                let others = projection.expr.iter().enumerate().filter(|&(at, _)| Some(at) != passed);
                (others.map(|(_, expr)| expr).collect(), passed)
            }
            LogicalPlan::Aggregate(aggregate) => {
                (aggregate.group_expr.iter().chain(&aggregate.aggr_expr).collect(), None)
            }
            _ => return None,
        };
        if !readers.into_iter().all(|expr| add_members(expr, &is_struct, &mut members)) {
            return None;
        }
        let Some(next_place) = next_place else { return Some(members) };
        place = next_place;
    }
    None
}

/// Adds the members that `expr` takes out of a struct, and says whether it has no other use for that struct.
fn add_members(expr: &Expr, is_struct: &dyn Fn(&Expr) -> bool, members: &mut Vec<MemberPath>) -> bool {
    let walked = expr.apply(|part| {
        Ok(match part {
            Expr::ScalarFunction(call)
                if let ("get_field", [holder, names @ ..]) = (call.name(), &call.args[..])
                    && is_struct(holder)
                    && let Some(path) = names.iter().map(name_in).collect::<Option<MemberPath>>() =>
            {
                members.push(path);
                TreeNodeRecursion::Jump
            }
            Expr::ScalarSubquery(subquery) if subquery.outer_ref_columns.is_empty() => TreeNodeRecursion::Continue,
            Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => {
                TreeNodeRecursion::Stop
            }
            _ if is_struct(part) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    });
    walked.is_ok_and(|it| it != TreeNodeRecursion::Stop)
}

fn name_in(expr: &Expr) -> Option<String> {
    expr.as_literal()?.try_as_str().flatten().map(str::to_owned)
}
