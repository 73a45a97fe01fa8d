//! The standard `PIVOT` and `UNPIVOT`, as subqueries that read their table once and can be estimated.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, CaseWhen, Expr, ExprWithAlias, Ident, NullInclusion, PivotValueSource, SelectItem, Spanned, TableFactor,
    Value,
};

use super::templates::{self, expression};
use crate::error::{Error, Result};
use crate::language::snippets;
use crate::language::walk::visit_expressions;

/// Marks a column's name, which the binder spells as the column's table or alias does.
pub(in crate::language) const SPELLING: &str = "spelling of";

/// Stands before a `PIVOT`'s aggregates, with the keys of the statement's `GROUP BY` as its arguments.
pub(super) const GROUPED_BY: &str = "__grouped_by";

pub(super) const PIVOT_USAGE: &str = "A query's columns must be known before it runs, so list the values, as in \
    PIVOT t ON service IN ('ground', 'express') USING sum(charge) GROUP BY depot";
pub(super) const UNPIVOT_USAGE: &str = "Write FROM t UNPIVOT (value FOR name IN (a, b)), with one column of values";

/// Each aggregate is filtered by each value, and grouped by all the columns that the clause does not name.
pub(super) fn pivot(factor: &TableFactor) -> Result<Option<TableFactor>> {
    let TableFactor::Pivot { table, aggregate_functions, value_column, value_source, default_on_null, alias } = factor
    else {
        return Ok(None);
    };
    let refuse = |why: &str| Err(Error::refusal_at(factor.span(), why));
    let PivotValueSource::List(values) = value_source else { return refuse(PIVOT_USAGE) };
    let mut used = Vec::new();
    for expr in aggregate_functions.iter().map(|it| &it.expr).chain(value_column) {
        let _: ControlFlow<()> = visit_expressions(expr, |part| {
            used.extend(column_in(part).cloned());
            ControlFlow::Continue(())
        });
    }
    let (mut columns, aggregate_functions) = match &aggregate_functions[..] {
        [ExprWithAlias { expr: Expr::Function(mark), .. }, rest @ ..]
            if snippets::last_part(&mark.name) == GROUPED_BY =>
        {
            let keys = snippets::plain_arguments(mark).filter(|keys| keys.iter().all(|key| column_in(key).is_some()));
            let Some(keys @ [_, ..]) = keys.as_deref() else {
                return refuse("The GROUP BY of a PIVOT takes names of columns");
            };
            (Vec::from_iter(keys.iter().map(|&key| SelectItem::UnnamedExpr(key.clone()))), rest)
        }
        all => (vec![templates::star_without(used)], all),
    };
    for ExprWithAlias { expr: value, alias: value_alias } in values {
        let parts = if let Expr::Tuple(parts) = value { &parts[..] } else { std::slice::from_ref(value) };
        if parts.len() != value_column.len() {
            return refuse("Each value of a PIVOT needs one part for each column after FOR");
        }
        let tests =
            value_column.iter().zip(parts).map(|(own, part)| expression("$1 IS NOT DISTINCT FROM $2", &[own, part]));
        let tests = tests.collect::<Result<Vec<_>>>()?;
        let label = value_alias.as_ref().map(|it| it.value.clone());
        let label = label.unwrap_or_else(|| Vec::from_iter(parts.iter().map(label_of)).join("_"));
        for ExprWithAlias { expr: aggregate, alias: own_alias } in aggregate_functions {
            let Expr::Function(mut call) = aggregate.clone() else { return refuse(PIVOT_USAGE) };
            call.filter = templates::all_of(call.filter.map(|it| *it).into_iter().chain(tests.clone())).map(Box::new);
            let cell = match default_on_null {
                Some(default) => expression("coalesce($1, $2)", &[&Expr::Function(call), default])?,
                None => Expr::Function(call),
            };
            let name = match own_alias {
                Some(own) => format!("{label}_{}", own.value),
                None if aggregate_functions.len() == 1 => label.clone(),
                None => format!("{label}_{}", aggregate.to_string().replace("count(*)", "count_star()")),
            };
            columns.push(templates::named(cell, name));
        }
    }
    let subquery = templates::query("SELECT 1 FROM t GROUP BY ALL", |select| {
        select.projection = columns;
        select.from[0].relation = (**table).clone();
    })?;
    Ok(Some(templates::derived(subquery, alias.clone())))
}

/// Each row is paired with each column's number, which picks the name and the value.
pub(super) fn unpivot(factor: &TableFactor) -> Result<Option<TableFactor>> {
    const NUMBER: &str = "unpivoted column";
    let TableFactor::Unpivot { table, value, name, columns, null_inclusion, alias } = factor else { return Ok(None) };
    let sources = columns.iter().map(|column| column_in(&column.expr).cloned()).collect::<Option<Vec<_>>>();
    let (Expr::Identifier(value_name), Some(sources)) = (value, sources) else {
        return Err(Error::refusal_at(factor.span(), UNPIVOT_USAGE));
    };
    let pick = |results: Vec<Expr>| {
        let mut case = snippets::parse(&format!("CASE \"{NUMBER}\" WHEN 0 THEN 0 END"))?;
        if let Expr::Case { conditions, .. } = &mut case {
            let number = |place: usize| Expr::value(Value::Number(place.to_string(), false));
            let arms = results.into_iter().enumerate();
            *conditions = arms.map(|(place, result)| CaseWhen { condition: number(place), result }).collect();
        }
        Ok::<_, Error>(case)
    };
    let labels = columns.iter().zip(&sources).map(|(column, source)| match &column.alias {
        Some(label) => Ok(Expr::value(Value::SingleQuotedString(label.value.clone()))),
        None => {
            let name = Value::SingleQuotedString(source.value.to_lowercase()).with_span(source.span);
            expression(&format!("\"{SPELLING}\"($1)"), &[&Expr::Value(name)])
        }
    });
    let labels = pick(labels.collect::<Result<_>>()?)?;
    let values = pick(columns.iter().map(|column| column.expr.clone()).collect())?;
    let numbers = Vec::from_iter((0..columns.len()).map(|place| format!("({place})"))).join(", ");
    let text = format!("SELECT 1 FROM t CROSS JOIN (VALUES {numbers}) AS \"{NUMBER}s\"(\"{NUMBER}\")");
    let subquery = templates::query(&text, |select| {
        select.from[0].relation = (**table).clone();
        if *null_inclusion != Some(NullInclusion::IncludeNulls) {
            select.selection = Some(Expr::IsNotNull(Box::new(values.clone())));
        }
        select.projection = vec![
            templates::star_without(sources.into_iter().chain([Ident::with_quote('"', NUMBER)])),
            SelectItem::ExprWithAlias { expr: labels, alias: name.clone() },
            SelectItem::ExprWithAlias { expr: values, alias: value_name.clone() },
        ];
    })?;
    Ok(Some(templates::derived(subquery, alias.clone())))
}

fn column_in(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(path) => path.last(),
        _ => None,
    }
}

/// The name of the column for a value: its text, without quotes or a type.
fn label_of(value: &Expr) -> String {
    match value {
        Expr::Value(literal) | Expr::TypedString(ast::TypedString { value: literal, .. }) => {
            literal.value.clone().into_string().unwrap_or_else(|| literal.to_string())
        }
        Expr::Cast { expr, .. } | Expr::Nested(expr) => label_of(expr),
        other => other.to_string(),
    }
}
