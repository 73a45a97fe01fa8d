//! `COLUMNS(*)` and `COLUMNS('pattern')`, which repeat the expression around them for each column of the `FROM`.

use datafusion::common::Column;
use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Select,
    SelectItem, Spanned, Visit, VisitMut, WildcardAdditionalOptions,
};
use regex::RegexBuilder;

use super::templates;
use crate::error::{Error, Result};
use crate::language::walk::{find_own_expression, visit_own_expressions_mut};
use crate::language::{snippets, text_limits};

pub(in crate::language) const NAME: &str = "columns";

const USAGE: &str = "Write COLUMNS(*), COLUMNS(* EXCLUDE (a, b)) or COLUMNS('pattern'), in the \
    SELECT list or in WHERE, and only one of them in each expression";

/// Whether a `SELECT` has a `COLUMNS` to [`expand`].
pub(in crate::language) fn is_used(select: &Select) -> bool {
    call_in(&select.projection).or_else(|| call_in(&select.selection)).is_some()
}

/// The first `COLUMNS` in `syntax` that is not in a subquery.
pub(in crate::language) fn call_in(syntax: &impl Visit) -> Option<Function> {
    find_own_expression(syntax, |expr| match expr {
        Expr::Function(call) if snippets::last_part(&call.name).eq_ignore_ascii_case(NAME) => Some(call.clone()),
        _ => None,
    })
}

/// Fails if there is a `COLUMNS` in a clause that takes none.
pub(in crate::language) fn refuse_in(clause: &impl Visit) -> Result<()> {
    call_in(clause).map_or(Ok(()), |call| Err(Error::refusal_at(call.name.span(), USAGE)))
}

/// Spells out each `COLUMNS` of `select`, given the columns that `*` stands for.
pub(in crate::language) fn expand(select: &mut Select, columns: &[(&Column, Expr)]) -> Result<()> {
    for item in std::mem::take(&mut select.projection) {
        let (expr, pattern, call) = match (&item, call_in(&item)) {
            (SelectItem::UnnamedExpr(expr), Some(call)) => (expr, r"\0", call),
            (SelectItem::ExprWithAlias { expr, alias }, Some(call)) => (expr, &*alias.value, call),
            _ => {
                select.projection.push(item);
                continue;
            }
        };
        for (column, read) in chosen(&call, columns)? {
            select.projection.push(templates::named(replaced(expr, &call, read), pattern.replace(r"\0", &column.name)));
        }
        text_limits::check_tree(&select.projection)?;
    }
    if let (Some(condition), Some(call)) = (&select.selection, call_in(&select.selection)) {
        let tests = chosen(&call, columns)?.into_iter().map(|(_, read)| replaced(condition, &call, read));
        select.selection = templates::all_of(tests);
        text_limits::check_tree(&select.selection)?;
    }
    refuse_in(&select.projection).and(refuse_in(&select.selection))
}

fn chosen<'a>(call: &Function, columns: &'a [(&'a Column, Expr)]) -> Result<Vec<&'a (&'a Column, Expr)>> {
    let refusal = |why: String| Error::refusal_at(call.name.span(), why);
    let arguments = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
    let [FunctionArg::Unnamed(argument)] = arguments else { return Err(refusal(USAGE.to_owned())) };
    let chosen = match argument {
        FunctionArgExpr::Wildcard => Vec::from_iter(columns),
        FunctionArgExpr::WildcardWithOptions(star @ WildcardAdditionalOptions { opt_exclude: Some(excluded), .. })
            if star.opt_replace.is_none() && star.opt_rename.is_none() && star.opt_except.is_none() =>
        {
            let excluded = match excluded {
                ExcludeSelectItem::Single(name) => std::slice::from_ref(name),
                ExcludeSelectItem::Multiple(names) => names,
            };
            if let Some(unknown) = excluded.iter().find(|name| !columns.iter().any(|(it, _)| is_named(it, name))) {
                return Err(refusal(format!("There is no column named {unknown} to exclude")));
            }
            columns.iter().filter(|(column, _)| !excluded.iter().any(|name| is_named(column, name))).collect()
        }
        FunctionArgExpr::Expr(Expr::Value(literal)) if let Some(pattern) = literal.value.clone().into_string() => {
            // Names have no case.
            let pattern = RegexBuilder::new(&pattern).case_insensitive(true).build();
            let pattern = pattern.map_err(|why| refusal(why.to_string()))?;
            columns.iter().filter(|(column, _)| pattern.is_match(&column.name)).collect()
        }
        _ => return Err(refusal(USAGE.to_owned())),
    };
    if chosen.is_empty() { Err(refusal(format!("No column matches {call}"))) } else { Ok(chosen) }
}

/// Whether `name`, which may have a table's before it, is that of `column`.
pub(in crate::language) fn is_named(column: &Column, name: &ObjectName) -> bool {
    let table = name.0.iter().rev().nth(1).and_then(|part| part.as_ident());
    let is_its_table = |table: &Ident| column.relation.as_ref().is_some_and(|own| own.table() == table.value);
    snippets::last_part(name) == column.name && table.is_none_or(is_its_table)
}

/// The expression that reads `column`.
pub(in crate::language) fn reference_to(column: &Column) -> Expr {
    let name = Ident::with_quote('"', &column.name);
    match &column.relation {
        Some(table) => Expr::CompoundIdentifier(vec![Ident::with_quote('"', table.table()), name]),
        None => Expr::Identifier(name),
    }
}

fn replaced<T: VisitMut + Clone>(syntax: &T, call: &Function, column: &Expr) -> T {
    let mut copy = syntax.clone();
    visit_own_expressions_mut(&mut copy, |expr| {
        if matches!(expr, Expr::Function(own) if own == call) {
            *expr = column.clone();
        }
    });
    copy
}
