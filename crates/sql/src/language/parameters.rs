//! Infers the types of a prepared statement's parameters, such as `$1`, from their places.
//!
//! Invariant: a parameter's type holds any value that one of its places could use, so binding it drops no digit.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, NullEquality};
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Between, BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::Analyzer;
use firstlight_compute::budget::check_or_unwind;
use firstlight_model::SqlEdition;
use firstlight_storage::tables::{TIMESTAMP, sql_type_name};

use super::catalog::Catalog;
use super::{Syntax, Tables, arithmetic, binder, hidden_columns};
use crate::error::Result;
use crate::semantics::CONFIG;

/// Stands for the type of a parameter whose place could not be examined, because the query cannot be coerced without values.
pub const UNDECIDED_TYPE: &str = "UNKNOWN";

/// The SQL types of the parameters whose types can be inferred from their context, by name.
pub(crate) fn parameter_types(sql: &str, tables: &Tables) -> Result<HashMap<String, String>> {
    let Syntax { mut statement, mentioned, aliases, .. } = Syntax::parse(sql)?;
    hidden_columns::exclude_from_stars(&mut statement, tables);
    let plan = binder::plan(statement, &aliases, &Catalog::new(&mentioned, tables, SqlEdition::LATEST)?)?;
    // `None` where two places disagree. Such a parameter is bound as text, which each place reads in its own way.
    let mut types: HashMap<String, Option<DataType>> = HashMap::new();
    let mut decimals = HashMap::new();
    let mut undecided = HashSet::new();
    for_each_expr(&plan, |expr| {
        undecided.extend(parameter_in(expr).0.map(str::to_owned));
        if let Expr::Placeholder(parameter) = expr
            && let Some(found) = parameter.field.as_ref().map(|field| field.data_type()).filter(|it| !it.is_null())
        {
            types.entry(parameter.id.clone()).or_insert(Some(found.clone())).take_if(|known| known != found);
            decimals.extend(found.is_decimal().then(|| (parameter.id.clone(), found.clone())));
        }
    })?;

    // DataFusion infers nothing inside a call or a CASE, and takes a date plus an interval for a date. The casts that
    // coercion adds show what is really wanted there.
    let mut local_times = HashMap::new();
    let mut note_cast = |expr: &Expr| {
        if let (Some(name), Some(wanted)) = parameter_in(expr)
            && wanted.is_decimal()
        {
            decimals.insert(name.to_owned(), wanted.clone());
        }
        // Any other function's cast says only what it accepts, and not that the parameter is a local time.
        for choice in choices_in(expr) {
            if let (Some(name), Some(wanted @ DataType::Timestamp(_, None))) = parameter_in(choice) {
                local_times.insert(name.to_owned(), wanted.clone());
            }
        }
    };
    if let Ok(coerced) = arithmetic::coerce_like_duckdb(plan) {
        // As in PostgreSQL, the first comparison decides.
        let mut compared = HashSet::new();
        for_each_expr(&coerced, |expr| {
            for (operand, peer) in compared_in(expr) {
                if let (Some(name), cast_to) = parameter_in(operand)
                    && compared.insert(name.to_owned())
                    && let Some(found @ Some(DataType::Date32)) = types.get_mut(name)
                    && matches!(cast_to, Some(DataType::Timestamp(..)))
                    // A peer that was cast too is a real date, as in `day BETWEEN $1 AND now()`.
                    && !matches!(peer, Expr::Cast(_))
                {
                    *found = cast_to.cloned();
                }
            }
        })?;
        for_each_expr(&coerced, &mut note_cast)?;
        note_set_operations(&coerced, &mut types)?;
        if let Ok(analysed) = Analyzer::new().execute_and_check(coerced, &CONFIG, |_, _| check_or_unwind()) {
            for_each_expr(&analysed, &mut note_cast)?;
            note_coerced_peers(&analysed, &mut types)?;
            undecided.clear();
        }
    }
    // Text would be rounded to the scale of a decimal beside it, whereas a numeric parameter keeps its own.
    for (name, decimal) in decimals {
        types.entry(name).or_default().get_or_insert(decimal);
    }
    // Text with an offset would be moved to UTC beside a record's time, whereas a timestamp parameter ignores its offset.
    for (name, local_time) in local_times {
        types.entry(name).or_insert(Some(local_time));
    }
    undecided.retain(|name| !types.contains_key(name));
    let decided = types.into_iter().filter_map(|(name, data_type)| Some((name, sql_type_name(&data_type?))));
    Ok(decided.chain(undecided.into_iter().map(|name| (name, UNDECIDED_TYPE.to_owned()))).collect())
}

/// Gives a parameter that is a whole column of one side of a set operation the type of the other sides.
fn note_set_operations(coerced: &LogicalPlan, types: &mut HashMap<String, Option<DataType>>) -> Result<()> {
    coerced.apply_with_subqueries(|node| {
        let sides = match node {
            LogicalPlan::Union(union) => Vec::from_iter(union.inputs.iter().map(|side| (side, &union.schema))),
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
                vec![(&join.left, join.right.schema()), (&join.right, join.left.schema())]
            }
            _ => Vec::new(),
        };
        for (side, others) in sides {
            for (place, other) in others.fields().iter().enumerate().filter(|(_, it)| !it.data_type().is_null()) {
                if let Some(name) = parameter_at(side, place) {
                    types.entry(name.to_owned()).or_insert_with(|| Some(other.data_type().clone()));
                }
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(())
}

/// The name of the parameter that a column of `plan` is, if it is one.
fn parameter_at(plan: &LogicalPlan, place: usize) -> Option<&str> {
    match plan {
        LogicalPlan::Projection(projection) => {
            let mut value = projection.expr.get(place)?;
            let mut is_cast = false;
            while let Expr::Alias(Alias { expr, .. }) | Expr::Cast(Cast { expr, .. }) = value {
                is_cast |= matches!(value, Expr::Cast(_));
                value = expr;
            }
            match value {
                Expr::Column(column) => {
                    parameter_at(&projection.input, projection.input.schema().maybe_index_of_column(column)?)
                }
                // Coercion casts only a side's columns, so this cast is the query's own.
                _ => parameter_in(value).0.filter(|_| !is_cast),
            }
        }
        LogicalPlan::Distinct(_) | LogicalPlan::Limit(_) | LogicalPlan::Sort(_) | LogicalPlan::SubqueryAlias(_) => {
            parameter_at(plan.inputs()[0], place)
        }
        _ => None,
    }
}

/// Corrects the type of each parameter by the coerced value that it is first compared with. Before coercion, DataFusion takes a
/// choice between an instant and a date for a local time, and the root of a `REAL` for a `REAL`.
fn note_coerced_peers(analysed: &LogicalPlan, types: &mut HashMap<String, Option<DataType>>) -> Result<()> {
    let mut compared = HashSet::new();
    analysed.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let mut note = |expr: &Expr| {
            for (operand, peer) in compared_in(expr) {
                // A local time is cast to an instant too, in `at BETWEEN $1 AND now()`.
                let peer = match peer {
                    Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::Timestamp(_, Some(_))) => &cast.expr,
                    _ => peer,
                };
                if let (Some(name), _) = parameter_in(operand)
                    && compared.insert(name.to_owned())
                    && let Some(found @ Some(DataType::Timestamp(_, None))) = types.get_mut(name)
                    && let Ok(instant @ DataType::Timestamp(_, Some(_))) = peer.get_type(&schema)
                {
                    *found = Some(instant);
                }
            }
            let operands = match expr {
                Expr::BinaryExpr(BinaryExpr { left, right, .. }) => vec![&**left, right],
                Expr::ScalarFunction(call) => call.args.iter().collect(),
                _ => compared_in(expr).into_iter().flat_map(<[_; 2]>::from).collect(),
            };
            note_operands(&operands, &schema, types);
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(&mut note))
    })?;
    Ok(())
}

/// Types the parameters among the coerced operands of one operator or call by the others.
fn note_operands(operands: &[&Expr], schema: &DFSchema, types: &mut HashMap<String, Option<DataType>>) {
    let (mut has_double, mut has_local_time) = (false, false);
    for mut other in operands.iter().copied().filter(|operand| parameter_in(operand).0.is_none()) {
        // A local time that is cast to an instant meets the parameter as one.
        if let Expr::Cast(cast) = other
            && !matches!(cast.field.data_type(), DataType::Timestamp(_, Some(_)))
        {
            other = &cast.expr;
        }
        has_double |= matches!(other.get_type(schema), Ok(DataType::Float64));
        has_local_time |= matches!(other.get_type(schema), Ok(DataType::Timestamp(_, None)));
    }
    for operand in operands {
        match parameter_in(operand) {
            (Some(name), Some(DataType::Timestamp(..))) if has_local_time => {
                types.entry(name.to_owned()).or_insert(Some(TIMESTAMP));
            }
            (Some(name), _) if has_double && let Some(found @ Some(DataType::Float32)) = types.get_mut(name) => {
                *found = Some(DataType::Float64);
            }
            _ => {}
        }
    }
}

/// The name of the parameter that `expr` is, if it is one, and the type to which it is cast.
fn parameter_in(expr: &Expr) -> (Option<&str>, Option<&DataType>) {
    match expr {
        Expr::Placeholder(parameter) => (Some(&parameter.id), None),
        Expr::Cast(Cast { expr: value, field }) if let Expr::Placeholder(parameter) = &**value => {
            (Some(&parameter.id), Some(field.data_type()))
        }
        _ => (None, None),
    }
}

/// The values from which `expr` picks its own, and those that it compares in places where DataFusion infers nothing.
fn choices_in(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Case(case) => {
            let arms = case.when_then_expr.iter().flat_map(|(when, then)| [when, then]);
            arms.chain(&case.expr).chain(&case.else_expr).map(AsRef::as_ref).collect()
        }
        Expr::Between(Between { expr: value, .. }) => vec![value],
        Expr::InList(test) => vec![&test.expr],
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => call.params.args.iter().collect(),
        Expr::ScalarFunction(call) if call.name().starts_with("array_") => call.args.iter().collect(),
        Expr::ScalarFunction(call)
            if ["coalesce", "nvl", "nullif", "greatest", "least", "make_array"].contains(&call.name()) =>
        {
            call.args.iter().collect()
        }
        _ => Vec::new(),
    }
}

/// Each operand of a comparison, with what it is compared to.
fn compared_in(expr: &Expr) -> Vec<(&Expr, &Expr)> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => vec![(left, right), (right, left)],
        Expr::Between(Between { expr: value, low, high, .. }) => vec![(value, low), (low, value), (high, value)],
        Expr::InList(test) => test.list.iter().map(|item| (item, &*test.expr)).collect(),
        _ => Vec::new(),
    }
}

fn for_each_expr(plan: &LogicalPlan, mut visit: impl FnMut(&Expr)) -> Result<()> {
    let mut visit = |expr: &Expr| {
        visit(expr);
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut visit)))?;
    Ok(())
}
