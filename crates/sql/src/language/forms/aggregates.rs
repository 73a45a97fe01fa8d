//! Aggregates that are written in terms of others: those that depend on an order in terms of
//! [`first`, `last` and `list`](crate::language::ordered_aggregates), and regressions in terms of covariances.

use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArgumentList,
    FunctionArguments, Ident, OrderByExpr, OrderByOptions, OrderBySort, Spanned,
};

use super::templates::{all_of, expression};
use crate::error::{Error, Result};
use crate::language::snippets;
use crate::language::walk::visit_own_expressions_mut;

/// The names of the aggregates here that are not also declared to DataFusion.
#[rustfmt::skip]
pub(in crate::language) const NAMES: [&str; 18] = [
    "arg_max", "argmax", "max_by", "arg_max_null", "arg_min", "argmin", "min_by", "arg_min_null", "arbitrary", "listagg",
    "group_concat", "collect_list", "collect_set", "percentile_approx", "geomean", "geometric_mean", "weighted_avg",
    "wavg",
];

/// A call, taken apart.
#[derive(Clone)]
struct Call<'a> {
    written: &'a Function,
    arguments: Vec<&'a Expr>,
    is_distinct: bool,
    order: Vec<OrderByExpr>,
}

impl<'a> Call<'a> {
    fn of(expr: &'a Expr) -> Option<Call<'a>> {
        let Expr::Function(written @ Function { args: FunctionArguments::List(list), .. }) = expr else { return None };
        let orders = list.clauses.iter().flat_map(|clause| match clause {
            FunctionArgumentClause::OrderBy(keys) => &keys[..],
            _ => &[],
        });
        Some(Call {
            written,
            arguments: list.args.iter().map(snippets::plain_argument).collect::<Option<_>>()?,
            is_distinct: list.duplicate_treatment == Some(DuplicateTreatment::Distinct),
            order: orders.chain(&written.within_group).cloned().collect(),
        })
    }

    /// A call of `function` with this one's clauses, which also skips the rows in which one of `needed` is NULL.
    fn of_function(&self, function: &str, arguments: &[&Expr], needed: &[&Expr]) -> Expr {
        // In brackets, a number is not taken for an ordinal.
        let bracketed = |expr: &Expr| Expr::Nested(Box::new(expr.clone()));
        let order =
            Vec::from_iter(self.order.iter().map(|key| OrderByExpr { expr: bracketed(&key.expr), ..key.clone() }));
        let tests = needed
            .iter()
            .filter(|it| !matches!(it, Expr::Tuple(_)))
            .map(|value| Expr::IsNotNull(Box::new(bracketed(value))));
        Expr::Function(Function {
            name: Ident::with_span(self.written.name.span(), function).into(),
            args: FunctionArguments::List(FunctionArgumentList {
                duplicate_treatment: self.is_distinct.then_some(DuplicateTreatment::Distinct),
                args: arguments.iter().map(|&it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it.clone()))).collect(),
                clauses: Vec::from_iter((!order.is_empty()).then_some(FunctionArgumentClause::OrderBy(order))),
            }),
            filter: all_of(self.written.filter.as_deref().cloned().into_iter().chain(tests)).map(Box::new),
            within_group: Vec::new(),
            ..self.written.clone()
        })
    }

    /// The same call, ordered by `key`. A row of keys is ordered by each in turn, with a NULL as the greatest value.
    fn by(&self, key: &Expr, sort: OrderBySort) -> Call<'a> {
        let parts = if let Expr::Tuple(parts) = key { &parts[..] } else { std::slice::from_ref(key) };
        let options = OrderByOptions { nulls_first: Some(sort == OrderBySort::Desc), sort: Some(sort) };
        let order =
            parts.iter().map(|part| OrderByExpr { expr: part.clone(), options: options.clone(), with_fill: None });
        Call { order: order.collect(), ..self.clone() }
    }

    fn refuse(&self, why: &str) -> Result<Option<Expr>> {
        Err(Error::refusal_at(self.written.name.span(), format!("{}() {why}", self.written.name)))
    }
}

/// The aggregates that pick or collect values.
pub(super) fn ordered(expr: &Expr) -> Result<Option<Expr>> {
    let Some(mut call) = Call::of(expr) else { return Ok(None) };
    let written = call.written.name.to_string();
    let name = match written.as_str() {
        "argmax" | "max_by" | "arg_max_null" => "arg_max",
        "argmin" | "min_by" | "arg_min_null" => "arg_min",
        "arbitrary" => "first",
        "array_agg" | "collect_list" | "collect_set" => "list",
        "listagg" | "group_concat" => "string_agg",
        name => name,
    };
    call.is_distinct |= written == "collect_set";
    let (arguments, comma) = (call.arguments.clone(), &snippets::parse("','")?);
    // The arguments whose NULLs are skipped.
    let needed = match (written.as_str(), &arguments[..]) {
        ("arg_max_null" | "arg_min_null", [_, key]) => &[*key][..],
        ("first" | "last" | "arbitrary" | "list" | "array_agg", _) => &[],
        ("arg_max" | "argmax" | "max_by" | "arg_min" | "argmin" | "min_by", [_, _, ..]) => &arguments[..2],
        _ => &arguments[..arguments.len().min(1)],
    };
    if call.written.over.is_some() {
        return over_a_window(&call, name, needed, comma);
    }
    if call.is_distinct
        && matches!(name, "list" | "string_agg")
        && call.order.iter().any(|it| arguments.first() != Some(&&it.expr))
    {
        return call.refuse("with DISTINCT can be ordered only by its own value");
    }
    let top = |value: &Expr, key: &Expr, count: &Expr| {
        let sort = if name.ends_with("max") { OrderBySort::Desc } else { OrderBySort::Asc };
        let all = call.by(key, sort).of_function("list", &[value], needed);
        expression("array_slice($1, 1, CASE WHEN $2 > 0 THEN $2 END)", &[&all, count])
    };
    let unordered = Call { order: Vec::new(), ..call.clone() };
    Ok(Some(match (name, &arguments[..]) {
        ("arg_max" | "arg_min", _) if call.is_distinct || !call.order.is_empty() => {
            return call.refuse("takes no DISTINCT or ORDER BY. To break ties, rank by a row of keys, as in (a, b)");
        }
        ("arg_min", &[value, key]) => call.by(key, OrderBySort::Asc).of_function("first", &[value], needed),
        ("arg_max", &[value, key]) => call.by(key, OrderBySort::Asc).of_function("last", &[value], needed),
        ("arg_max" | "arg_min", &[value, key, count]) => top(value, key, count)?,
        ("arg_max" | "arg_min", _) => return call.refuse("takes a value, and then the key to rank it by"),
        ("max" | "min", &[value, count]) if !call.is_distinct || call.order.is_empty() => top(value, value, count)?,
        ("any_value", &[value]) if call.order.is_empty() => unordered.of_function("min", &[value], &[]),
        ("any_value", &[value]) => call.of_function("first", &[value], needed),
        ("first" | "last" | "list", &[value]) => call.of_function(name, &[value], needed),
        ("string_agg", &[value] | &[value, _]) => {
            let texts = call.of_function("list", &[&expression("CAST($1 AS VARCHAR)", &[value])?], needed);
            expression("array_to_string($1, CAST($2 AS VARCHAR))", &[&texts, arguments.get(1).unwrap_or(&comma)])?
        }
        ("string_agg", _) => return call.refuse("takes a value and a separator"),
        ("any_value" | "first" | "last" | "list", _) => return call.refuse("takes one value"),
        // The standard's `mode() WITHIN GROUP (ORDER BY x)`. Of equally common values it takes the first in that order.
        ("mode", [])
            if let [key] = &call.order[..]
                && key.options.sort != Some(OrderBySort::Desc) =>
        {
            unordered.of_function("mode", &[&key.expr], &[])
        }
        ("mode", _) if call.is_distinct || !call.order.is_empty() => {
            return call.refuse("takes one value, as in mode(x)");
        }
        // Spark's last argument is an accuracy, which an exact percentile has no use for.
        ("percentile_approx", &[value, at] | &[value, at, _]) => {
            let exact = call.of_function("percentile_disc", &[value, at], &[]);
            list_of_percentiles(&exact)?.unwrap_or(exact)
        }
        _ => return Ok(None),
    }))
}

/// The same aggregates with `OVER`, in terms of DataFusion's window functions.
fn over_a_window(call: &Call<'_>, name: &str, needed: &[&Expr], comma: &Expr) -> Result<Option<Expr>> {
    let written = call.written.name.to_string();
    Ok(Some(match (name, &call.arguments[..]) {
        ("first" | "last", &[value]) if call.written.filter.is_none() && !call.is_distinct => {
            call.of_function(&format!("{name}_value"), &[value], &[])
        }
        ("list", &[value]) if written != "array_agg" => call.of_function("array_agg", &[value], needed),
        ("string_agg", &[value]) => call.of_function(name, &[value, comma], &[]),
        ("string_agg", &[value, separator]) if written != name => call.of_function(name, &[value, separator], &[]),
        ("arg_max" | "arg_min", &[value, key]) if !call.is_distinct => {
            // DataFusion would take a NULL in a row of keys as equal to any value, and not as the greatest.
            let parts = if let Expr::Tuple(parts) = key { &parts[..] } else { std::slice::from_ref(key) };
            let keys = (2..parts.len() + 2).map(|n| format!("'no{n}', (${n}) IS NULL, 'key{n}', ${n}, "));
            let pair = format!("named_struct({}'value', $1)", String::from_iter(keys));
            let pair = expression(&pair, &Vec::from_iter([value].into_iter().chain(parts)))?;
            expression("get_field($1, 'value')", &[&call.of_function(&name["arg_".len()..], &[&pair], needed)])?
        }
        ("first" | "last" | "arg_max" | "arg_min" | "mode" | "percentile_approx", _) => {
            return call.refuse("cannot be used like this over a window. Aggregate in a subquery, and join to that");
        }
        _ => return Ok(None),
    }))
}

/// `lag(x IGNORE NULLS) OVER …`, which DataFusion takes only with those words after the brackets.
pub(super) fn ignore_nulls(expr: &Expr) -> Result<Option<Expr>> {
    let Expr::Function(call @ Function { over: Some(_), null_treatment: None, .. }) = expr else { return Ok(None) };
    let FunctionArguments::List(list) = &call.args else { return Ok(None) };
    let [FunctionArgumentClause::IgnoreOrRespectNulls(treatment)] = list.clauses[..] else { return Ok(None) };
    let args = FunctionArguments::List(FunctionArgumentList { clauses: Vec::new(), ..list.clone() });
    Ok(Some(Expr::Function(Function { args, null_treatment: Some(treatment), ..call.clone() })))
}

/// `regr_slope(y, x)` and its kin, from exact sums. Over a window they are DataFusion's.
pub(super) fn regression(expr: &Expr) -> Result<Option<Expr>> {
    let Expr::Function(call @ Function { over: None, .. }) = expr else { return Ok(None) };
    let Some(arguments) = snippets::plain_arguments(call).filter(|it| it.len() == 2) else { return Ok(None) };
    let definition = match call.name.to_string().as_str() {
        "regr_count" => "count($x)",
        "regr_avgx" => "avg($x)",
        "regr_avgy" => "avg($y)",
        "regr_sxx" => "count($x) * var_pop($x)",
        "regr_syy" => "count($x) * var_pop($y)",
        "regr_sxy" => "count($x) * covar_pop($y, $x)",
        "regr_slope" => "covar_pop($y, $x) / var_pop($x)",
        "regr_intercept" => "avg($y) - avg($x) * covar_pop($y, $x) / nullif(var_pop($x), 0)",
        "regr_r2" => "CASE WHEN var_pop($x) = 0 THEN NULL WHEN var_pop($y) = 0 THEN 1 ELSE power(corr($y, $x), 2) END",
        _ => return Ok(None),
    };
    // A row counts only if it has both values.
    let value = |own, other| format!("CASE WHEN {other} IS NOT NULL THEN CAST({own} AS DOUBLE) END");
    expanded(&definition.replace("$y", &value("$1", "$2")).replace("$x", &value("$2", "$1")), call, &arguments)
}

/// The geometric and the weighted mean.
pub(super) fn other_means(expr: &Expr) -> Result<Option<Expr>> {
    let Expr::Function(call) = expr else { return Ok(None) };
    let arguments = snippets::plain_arguments(call).unwrap_or_default();
    let definition = match (call.name.to_string().as_str(), arguments.len()) {
        ("geomean" | "geometric_mean", 1) => "exp(avg(ln($1)))",
        ("weighted_avg" | "wavg", 2) => "sum($1 * $2) / sum(CASE WHEN $1 IS NOT NULL THEN $2 ELSE 0 END)",
        _ => return Ok(None),
    };
    expanded(definition, call, &arguments)
}

/// A `definition` with these `arguments`, each of whose aggregates has the `FILTER` and the `OVER` of `call`.
fn expanded(definition: &str, call: &Function, arguments: &[&Expr]) -> Result<Option<Expr>> {
    let mut expansion = snippets::parse(definition)?;
    visit_own_expressions_mut(&mut expansion, |part| {
        if let Expr::Function(inner) = part
            && !["nullif", "power", "exp", "ln"].contains(&inner.name.to_string().as_str())
        {
            inner.filter.clone_from(&call.filter);
            inner.over.clone_from(&call.over);
        }
    });
    Ok(Some(Expr::Nested(Box::new(snippets::substitute(expansion, arguments)))))
}

/// A percentile at a list of fractions is the list of the percentiles, which all share one state.
pub(super) fn list_of_percentiles(expr: &Expr) -> Result<Option<Expr>> {
    let Expr::Function(call) = expr else { return Ok(None) };
    let name = call.name.to_string();
    let is_percentile = (name.contains("percentile") || name.contains("quantile")) && name != "percentile_approx";
    let arguments = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
    let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(last))) = arguments.last().filter(|_| is_percentile) else {
        return Ok(None);
    };
    let Expr::Array(fractions) = snippets::without_brackets(last) else { return Ok(None) };
    let at = |fraction: &Expr| {
        let mut single = call.clone();
        if let FunctionArguments::List(list) = &mut single.args {
            list.args[arguments.len() - 1] = FunctionArg::Unnamed(FunctionArgExpr::Expr(fraction.clone()));
        }
        Expr::Function(single)
    };
    let mut list = fractions.clone();
    list.elem = fractions.elem.iter().map(at).collect();
    let Some(first) = list.elem.first().cloned() else { return Ok(None) };
    expression("CASE WHEN $1 IS NOT NULL THEN $2 END", &[&first, &Expr::Array(list)]).map(Some)
}
