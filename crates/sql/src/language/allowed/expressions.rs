//! The allow-list of expressions and calls. Operators, literals and types need no list, because the planner itself
//! refuses those that it does not know.

use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast::{
    Array, BinaryOperator, CaseWhen, CeilFloorKind, DateTimeField, DuplicateTreatment, Expr, Function, FunctionArg,
    FunctionArgExpr, FunctionArgumentClause, FunctionArgumentList, FunctionArguments, Interval, Map, Spanned,
    TypedString, WindowFrame, WindowSpec, WindowType,
};

use super::{refuse_any, unsupported};
use crate::error::{Error, Result};
use crate::language::catalog::FUNCTIONS;
use crate::language::forms::{advice, columns};
use crate::language::{catalog, snippets};

/// The window functions that accept `IGNORE NULLS`.
const SKIP_NULLS: [&str; 5] = ["first_value", "last_value", "nth_value", "lag", "lead"];

pub(super) fn check(expr: &Expr) -> Result<()> {
    const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    match expr {
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::CompoundFieldAccess { root: _, access_chain: _ }
        | Expr::JsonAccess { value: _, path: _ }
        | Expr::Value(_)
        | Expr::TypedString(TypedString { data_type: _, value: _, uses_odbc_syntax: _ })
        | Expr::Nested(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsUnknown(_)
        | Expr::IsNotUnknown(_)
        | Expr::IsDistinctFrom(_, _)
        | Expr::IsNotDistinctFrom(_, _)
        | Expr::InList { expr: _, list: _, negated: _ }
        | Expr::Between { expr: _, negated: _, low: _, high: _ }
        | Expr::Like { negated: _, any: false, expr: _, pattern: _, escape_char: _ }
        | Expr::ILike { negated: _, any: false, expr: _, pattern: _, escape_char: _ }
        | Expr::SimilarTo { negated: _, expr: _, pattern: _, escape_char: _ }
        | Expr::UnaryOp { op: _, expr: _ }
        | Expr::Cast { kind: _, expr: _, data_type: _, format: None }
        | Expr::AtTimeZone { timestamp: _, time_zone: _ }
        | Expr::Extract { field: _, syntax: _, expr: _ }
        | Expr::Position { expr: _, r#in: _ }
        | Expr::Substring { expr: _, substring_from: _, substring_for: _, special: _, shorthand: _ }
        | Expr::Overlay { expr: _, overlay_what: _, overlay_from: _, overlay_for: _ }
        | Expr::Subquery(_)
        | Expr::Exists { subquery: _, negated: _ }
        | Expr::InSubquery { expr: _, subquery: _, negated: _ }
        | Expr::AnyOp { left: _, compare_op: _, right: _, is_some: _ }
        | Expr::AllOp { left: _, compare_op: _, right: _ }
        | Expr::GroupingSets(_)
        | Expr::Cube(_)
        | Expr::Rollup(_)
        | Expr::Tuple(_)
        | Expr::Dictionary(_)
        | Expr::Map(Map { entries: _ })
        | Expr::Array(Array { elem: _, named: _ })
        | Expr::Interval(Interval {
            value: _,
            leading_field: _,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }) => Ok(()),
        Expr::Case { case_token: _, end_token: _, operand: _, conditions, else_result: _ } => {
            conditions.iter().try_for_each(|CaseWhen { condition: _, result: _ }| Ok(()))
        }
        Expr::Ceil { expr: _, field } | Expr::Floor { expr: _, field } if *field == WHOLE => Ok(()),
        Expr::Trim { trim_where: _, trim_what: _, expr: _, trim_characters } => {
            let has_several = trim_characters.as_ref().is_some_and(|sets| sets.len() > 1);
            refuse_any(expr, &[(has_several, "trim() with more than two arguments")])
        }
        Expr::BinaryOp { left, op, right } => check_precedence(left, op, right),
        Expr::Function(call) => check_call(call),
        Expr::Collate { .. } => Err(unsupported(expr, "COLLATE")),
        _ => Err(unsupported(expr, expr)),
    }
}

/// Refuses operators that the parser has grouped otherwise than DuckDB and PostgreSQL do, such as `1 | 2 & 4`.
fn check_precedence(left: &Expr, op: &BinaryOperator, right: &Expr) -> Result<()> {
    use BinaryOperator::*;
    let precedence = |op: &BinaryOperator| match op {
        Multiply | Divide | DuckIntegerDivide | Modulo => Some(3),
        Plus | Minus => Some(2),
        StringConcat | BitwiseAnd | BitwiseOr | PGBitwiseShiftLeft | PGBitwiseShiftRight => Some(1),
        _ => None,
    };
    // All of these associate to the left, so only a left operand may have the same precedence without brackets.
    for (operand, margin) in [(left, 0), (right, 1)] {
        if let Expr::BinaryOp { op: inner, .. } = operand
            && precedence(inner).zip(precedence(op)).is_some_and(|(inner, outer)| inner < outer + margin)
        {
            let why = format!("Databases differ on whether {inner} or {op} applies first; add brackets");
            return Err(Error::refusal_at(operand.span(), why));
        }
    }
    Ok(())
}

fn check_call(call: &Function) -> Result<()> {
    let Function { name, uses_odbc_syntax: _, parameters, args, within_group, filter, null_treatment, over } = call;
    let function = snippets::last_part(name).to_lowercase();
    crate::language::windows::refuse_other_kinds(name)?;
    if let Some(why) = why_refused(&function, call) {
        return Err(Error::refusal_at(name.span(), why));
    }
    let (is_distinct, arguments, clauses) = match args {
        FunctionArguments::None => (false, &[][..], &[][..]),
        FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }) => {
            (*duplicate_treatment == Some(DuplicateTreatment::Distinct), &args[..], &clauses[..])
        }
        FunctionArguments::Subquery(_) => return Err(unsupported(call, format!("{function}(SELECT ...)"))),
    };
    let (mut is_ordered, mut treats_nulls) = (!within_group.is_empty(), null_treatment.is_some());
    for clause in clauses {
        match clause {
            FunctionArgumentClause::OrderBy(_) => is_ordered = true,
            FunctionArgumentClause::IgnoreOrRespectNulls(_) => treats_nulls = true,
            _ => return Err(unsupported(call, format!("{clause} in a call"))),
        }
    }
    for argument in arguments {
        let (FunctionArg::Unnamed(value)
        | FunctionArg::Named { name: _, arg: value, operator: _ }
        | FunctionArg::ExprNamed { name: _, arg: value, operator: _ }) = argument;
        match value {
            FunctionArgExpr::Expr(_) => {}
            _ if function == columns::NAME => {}
            FunctionArgExpr::Wildcard | FunctionArgExpr::QualifiedWildcard(_)
                if function == "count" && !is_distinct && matches!(arguments, [FunctionArg::Unnamed(_)]) => {}
            _ => return Err(unsupported(call, format!("{function}{args}"))),
        }
    }
    match over {
        Some(WindowType::WindowSpec(window)) => check_window(window),
        Some(WindowType::NamedWindow(_)) | None => {}
    }

    // The planner silently ignores each of these clauses on a function that has no use for it.
    let is_aggregate = catalog::is_aggregate(&function) && !SKIP_NULLS.contains(&&*function);
    let is_window_function = FUNCTIONS.window.contains_key(&function);
    let misplaced = [
        (*parameters != FunctionArguments::None, "a second list of arguments"),
        (is_distinct && !is_aggregate, "DISTINCT"),
        (filter.is_some() && !is_aggregate, "FILTER"),
        (is_ordered && !is_aggregate, "ORDER BY or WITHIN GROUP"),
        (over.is_some() && !is_aggregate && !is_window_function, "OVER"),
        (treats_nulls && !SKIP_NULLS.contains(&&*function), "IGNORE NULLS or RESPECT NULLS"),
    ];
    let misplaced = misplaced.into_iter().find(|(is_present, _)| *is_present);
    misplaced.map_or(Ok(()), |(_, clause)| Err(unsupported(call, format!("{function}() with {clause}"))))
}

/// Checks nothing at run time, since the planner implements every part of a window. The exhaustive patterns break the
/// build if the parser gains a new part, such as `EXCLUDE`.
pub(super) fn check_window(window: &WindowSpec) {
    let WindowSpec { window_name: _, partition_by: _, order_by: _, window_frame } = window;
    let (None | Some(WindowFrame { units: _, start_bound: _, end_bound: _ })) = window_frame;
}

/// Why a function is refused, if it is known to be.
fn why_refused(function: &str, call: &Function) -> Option<String> {
    if FUNCTIONS.scalar.get(function).is_some_and(|known| known.signature().volatility == Volatility::Volatile) {
        Some(format!(
            "{function}() gives another value each time, so a piece of work that is retried would change the answer"
        ))
    } else if call.null_treatment.is_some() && call.over.is_none() {
        Some("IGNORE NULLS goes just before OVER, as in last_value(x) IGNORE NULLS OVER (...)".to_owned())
    } else {
        advice::on_function(function).filter(|_| call.over.is_none() || !catalog::is_aggregate(function))
    }
}
