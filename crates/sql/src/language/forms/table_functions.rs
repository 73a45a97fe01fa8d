//! `generate_series`, `range` and `unnest` in `FROM`, as subqueries that unnest one list.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, NullHandling, UnnestOptions};
use datafusion::logical_expr::{EmptyRelation, Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::{self, Ident, Spanned, TableFactor, TableFunctionArgs};

use super::templates;
use crate::error::{Error, Result};
use crate::language::build::{Names, columns_of, project, renamed};
use crate::language::snippets::plain_argument;
use crate::language::walk::{visit_expressions, visit_expressions_mut};

pub(super) fn into_subquery(factor: &TableFactor) -> Result<Option<TableFactor>> {
    let (name, arguments, alias, is_numbered) = match factor {
        TableFactor::Table {
            name,
            args: Some(TableFunctionArgs { args, settings: None }),
            alias,
            with_hints,
            with_ordinality,
            version: None,
            sample: None,
            ..
        } if with_hints.is_empty() => (name, args, alias, *with_ordinality),
        TableFactor::Function { lateral: _, name, args, alias, with_ordinality } => {
            (name, args, alias, *with_ordinality)
        }
        _ => return Ok(None),
    };
    let function = name.to_string().to_lowercase();
    let refuse = |why: &str| Err(Error::refusal_at(name.span(), why));
    let arguments = arguments.iter().map(plain_argument).collect::<Option<Vec<_>>>().unwrap_or_default();
    let list = match (function.as_str(), &arguments[..]) {
        ("unnest" | "range" | "generate_series", _) if is_numbered => {
            return refuse(
                "Not supported: WITH ORDINALITY. Join to range(1, len(list) + 1) AS r(n), and select list[n]",
            );
        }
        ("unnest", [_]) => "$1".to_owned(),
        ("unnest", _) => {
            return refuse("In FROM, unnest() takes one list. For several, write SELECT unnest(a), unnest(b)");
        }
        ("range" | "generate_series", [_] | [_, _] | [_, _, _]) => {
            format!("{function}({})", ["$1", "$2", "$3"][..arguments.len()].join(", "))
        }
        ("range" | "generate_series", _) => return refuse("A series takes a stop, or a start, a stop and a step"),
        _ => return Ok(None),
    };
    // As in PostgreSQL, the column has the table's name unless it is given one.
    let table = alias.as_ref().map_or_else(|| Ident::new(&function), |alias| alias.name.clone());
    let column = match alias.as_ref().map(|alias| &alias.columns[..]) {
        None | Some([]) => &table,
        Some([column]) if column.data_type.is_none() => &column.name,
        Some(_) => return refuse("This function gives one column; name it as in AS t(x)"),
    };
    let mut item = templates::named(templates::expression(&format!("unnest({list})"), &arguments)?, &column.value);
    let is_name = |expr: &ast::Expr| matches!(expr, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_));
    let find_name = |expr: &ast::Expr| if is_name(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    // A name may be a column of a table to the left.
    let lateral = visit_expressions(&item, find_name).is_break();
    if lateral {
        spell_out_lists(&mut item)?;
    }
    let subquery = templates::query("SELECT 1", |select| select.projection = vec![item])?;
    Ok(Some(TableFactor::Derived { lateral, subquery, alias: Some(templates::alias(table)), sample: None }))
}

/// Makes a call of each `[a, b]`, inside which DataFusion would not look for the columns of another table.
fn spell_out_lists(item: &mut ast::SelectItem) -> Result<()> {
    let visited = visit_expressions_mut(item, |expr| {
        if let ast::Expr::Array(list) = expr {
            let places = Vec::from_iter((1..=list.elem.len()).map(|place| format!("${place}"))).join(", ");
            let call = templates::expression(&format!("make_array({places})"), &Vec::from_iter(&list.elem));
            *expr = call.map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
        }
        ControlFlow::Continue(())
    });
    visited.break_value().map_or(Ok(()), Err)
}

/// Where a table is joined to the items of a list from its own row, unnests that list in the row, with no join.
pub(in crate::language) fn unnest_in_place(
    plan: LogicalPlan,
    names: &Names,
) -> datafusion::common::Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Join(join @ Join { left, right, on, filter, .. }) = &node else {
            return Ok(Transformed::no(node));
        };
        let Some(list) = unnested_list(right).filter(|list| list.contains_outer() && on.is_empty()) else {
            return Ok(Transformed::no(node));
        };
        let filter = filter.clone().filter(|filter| *filter != lit(true));
        let null_handling = match (join.join_type, &filter) {
            (JoinType::Inner, _) => NullHandling::Drop,
            (JoinType::Left, None) => NullHandling::PreserveAndExpandEmpty,
            _ => return Ok(Transformed::no(node)),
        };
        let list = list.transform_up(|part| match part {
            Expr::OuterReferenceColumn(_, own) if left.schema().has_column(&own) => Ok(Transformed::yes(own.into())),
            other => Ok(Transformed::no(other)),
        });
        let item: Column = names.column("ITEM");
        let lists = project(left.clone(), columns_of(left.schema()).into_iter().chain([list?.data.alias(&item.name)]))?;
        let options = UnnestOptions::new().with_null_handling(null_handling);
        let items = LogicalPlanBuilder::from(lists).unnest_column_with_options(item, options)?.build()?;
        let rows = project(items.clone(), renamed(columns_of(items.schema()), &join.schema))?;
        Ok(Transformed::yes(match filter {
            Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, Arc::new(rows))?),
            None => rows,
        }))
    });
    Ok(rewritten?.data)
}

/// The list, if `plan` is `SELECT unnest(list)` and no more.
fn unnested_list(plan: &LogicalPlan) -> Option<Expr> {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => unnested_list(&alias.input),
        LogicalPlan::Subquery(inner) => unnested_list(&inner.subquery),
        LogicalPlan::Projection(projection) if let [only] = &projection.expr[..] => {
            only.clone().unalias_nested().data.try_as_col().and_then(|_| unnested_list(&projection.input))
        }
        LogicalPlan::Unnest(unnest)
            if let [(_, items)] = &unnest.list_type_columns[..]
                && items.depth == 1
                && unnest.options.null_handling == NullHandling::Drop
                && let LogicalPlan::Projection(lists) = &*unnest.input
                && let ([list], LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, .. })) =
                    (&lists.expr[..], &*lists.input) =>
        {
            Some(list.clone().unalias())
        }
        _ => None,
    }
}
