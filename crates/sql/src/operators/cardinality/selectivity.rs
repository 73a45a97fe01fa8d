//! Selectivity: the share of the rows that a condition is expected to pass.

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator as Op};

use super::values::{Values, numbers};

pub(super) const UNKNOWN_SHARE: f64 = 1.0 / 3.0;

/// The share for a pattern, or for an equality on a column with no bounds.
const EQUAL_SHARE: f64 = 0.1;

/// No range is taken to hold a smaller share, since values crowd together.
const RANGE_SHARE_MIN: f64 = 1e-4;

/// Tells what is expected of an expression.
type ValuesOf<'a> = &'a dyn Fn(&Expr) -> Values;

/// The share that passes all the `conditions`. The two ends of a range are judged together.
pub(super) fn share_passing(conditions: &[&Expr], values_of: ValuesOf<'_>) -> f64 {
    let (mut share, mut ranges) = (1.0, Vec::<(&Expr, [f64; 2])>::new());
    for &condition in conditions {
        match range_passing(condition, values_of) {
            Some((column, [from, to])) => match ranges.iter_mut().find(|(other, _)| *other == column) {
                Some((_, range)) => *range = [range[0].max(from), range[1].min(to)],
                None => ranges.push((column, [from, to])),
            },
            None => share *= share_of(condition, values_of),
        }
    }
    ranges.iter().fold(share, |share, (_, [from, to])| share * (to - from).max(RANGE_SHARE_MIN))
}

fn share_of(condition: &Expr, values_of: ValuesOf<'_>) -> f64 {
    let of_part = |part: &Expr| share_passing(&split_conjunction(part), values_of);
    let equal = |value: &Expr| values_of(bare(value)).span().map_or(EQUAL_SHARE, |span| 1.0 / span.max(1.0));
    let unless = |negated: bool, share: f64| if negated { (1.0 - share).max(EQUAL_SHARE) } else { share.min(1.0) };
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Op::Or, right }) => (of_part(left) + of_part(right)).min(1.0),
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Op::Eq | Op::NotEq), .. }) => {
            unless(*op == Op::NotEq, equal(left))
        }
        Expr::InList(list) => unless(list.negated, list.list.len() as f64 * equal(&list.expr)),
        Expr::Like(like) => unless(like.negated, EQUAL_SHARE),
        Expr::IsNull(_) => EQUAL_SHARE,
        Expr::IsNotNull(_) => 1.0,
        Expr::Not(opposite) => unless(true, of_part(opposite)),
        _ => UNKNOWN_SHARE,
    }
}

/// If `condition` compares a column that has bounds with a constant: the column, and the part of its range that passes, on
/// a scale from 0 to 1.
fn range_passing<'a>(condition: &'a Expr, values_of: ValuesOf<'_>) -> Option<(&'a Expr, [f64; 2])> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Op::Lt | Op::LtEq | Op::Gt | Op::GtEq), right }) = condition
    else {
        return None;
    };
    let (column, constant) = (values_of(bare(left)), right.as_literal()?);
    let source = column.source.as_ref()?;
    let (least, greatest) = source.bounds()?;
    let constant = numbers(&constant.cast_to(source.data_type()).ok()?.to_array().ok()?)?.iter().next()??;
    let step = if column.span().is_some() { 1.0 } else { f64::MIN_POSITIVE };
    let border = constant + if matches!(op, Op::LtEq | Op::Gt) { step } else { 0.0 };
    let border = ((border - least) / (greatest - least + step)).clamp(0.0, 1.0);
    Some((bare(left), if matches!(op, Op::Lt | Op::LtEq) { [0.0, border] } else { [border, 1.0] }))
}

/// `value` without its casts, and without the guard that floats have in a comparison.
fn bare(value: &Expr) -> &Expr {
    match value {
        Expr::Cast(cast) => bare(&cast.expr),
        Expr::ScalarFunction(call) if call.name() == "comparable" => bare(&call.args[0]),
        _ => value,
    }
}
