//! Keeps the optimiser from making a `LIKE` of a regular expression that matches a backslash. It would not escape it.

use std::sync::Arc;

use arrow::array::{AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, cast};
use regex_syntax::hir::{Hir, HirKind};

use super::kernel::kernel;
use super::times::constant_text;
use crate::semantics::rewrite::rewrite_plan;

/// This must run after coercion. It covers patterns that are not literals too, since the optimiser may fold them to one.
pub(super) fn protect_patterns(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, protect)
}

fn protect(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let pattern = match &mut expr {
        Expr::BinaryExpr(BinaryExpr {
            op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch, right, ..
        }) => &mut **right,
        Expr::ScalarFunction(call) if call.name() == "regexp_like" => &mut call.args[1],
        _ => return Ok(expr),
    };
    if let Ok(own) = pattern.get_type(schema)
        && own.is_string()
        && constant_text(pattern).is_none_or(matches_a_backslash)
    {
        // An empty group matches anywhere, and no `LIKE` stands for a pattern that has one.
        let function = kernel("unlike_like", DataType::Utf8, |patterns| {
            let protect = |pattern| format!("{}{pattern}", if matches_a_backslash(pattern) { "()" } else { "" });
            Ok(Arc::new(StringArray::from_iter(patterns[0].as_string::<i32>().iter().map(|it| it.map(protect)))))
        });
        *pattern = cast(function.call(vec![cast(std::mem::take(pattern), DataType::Utf8)]), own);
    }
    Ok(expr)
}

fn matches_a_backslash(pattern: &str) -> bool {
    fn has_one(part: &Hir) -> bool {
        match part.kind() {
            HirKind::Literal(text) => text.0.contains(&b'\\'),
            other => other.subs().iter().any(has_one),
        }
    }
    pattern.contains('\\') && regex_syntax::parse(pattern).is_ok_and(|tree| has_one(&tree))
}
