//! Reads what an expression says of the distance between two times, as `b.time <= a.time + INTERVAL '6 hours'` does.
//!
//! Invariant: a [`Bound`] holds exactly when its comparison is true. Whatever is not understood gives none, which can only
//! get a query refused.

use std::ops::{Add, Neg, Range};

use arrow::datatypes::{DataType, TimeUnit};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

/// No longer interval is of use, and sums of such cannot overflow.
const INTERVAL_MICROS_MAX: i64 = 10_000 * MICROSECONDS_IN_DAY;

/// The times, or the distances from some time, from `least` to `greatest` inclusive, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Span {
    pub least: i64,
    pub greatest: i64,
}

impl Span {
    pub(super) fn at(micros: i64) -> Span {
        Span { least: micros, greatest: micros }
    }

    pub(super) fn of(times: &Range<i64>) -> Span {
        Span { least: times.start, greatest: times.end.saturating_sub(1) }
    }

    /// The least span that holds both.
    pub(super) fn hull(self, other: Span) -> Span {
        Span { least: self.least.min(other.least), greatest: self.greatest.max(other.greatest) }
    }

    pub(super) fn contains(self, micros: i64) -> bool {
        (self.least..=self.greatest).contains(&micros)
    }
}

impl Add for Span {
    type Output = Span;

    fn add(self, other: Span) -> Span {
        Span { least: self.least.saturating_add(other.least), greatest: self.greatest.saturating_add(other.greatest) }
    }
}

impl Neg for Span {
    type Output = Span;

    fn neg(self) -> Span {
        Span { least: self.greatest.saturating_neg(), greatest: self.least.saturating_neg() }
    }
}

/// Limits on `later - earlier`, inclusive. The names say only which is subtracted.
pub(super) struct Bound<'a> {
    pub later: &'a Column,
    pub earlier: &'a Column,
    pub least: Option<i64>,
    pub greatest: Option<i64>,
}

impl<'a> Bound<'a> {
    pub(super) fn of(condition: &'a Expr) -> Option<Bound<'a>> {
        match condition {
            Expr::Alias(alias) => Bound::of(&alias.expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => Bound::of_comparison(left, *op, right),
            _ => None,
        }
    }

    pub(super) fn of_comparison(left: &'a Expr, op: Operator, right: &'a Expr) -> Option<Bound<'a>> {
        let mut sum = Sum::default();
        sum.add(left, 1)?;
        sum.add(right, -1)?;
        let (&[later], &[earlier], limit) = (&sum.added[..], &sum.subtracted[..], -sum.micros) else { return None };
        let (least, greatest) = match op {
            Operator::Eq => (Some(limit), Some(limit)),
            Operator::Lt => (None, Some(limit - 1)),
            Operator::LtEq => (None, Some(limit)),
            Operator::Gt => (Some(limit + 1), None),
            Operator::GtEq => (Some(limit), None),
            _ => return None,
        };
        Some(Bound { later, earlier, least, greatest })
    }

    /// The same condition, as limits on the opposite difference.
    pub(super) fn reversed(&self) -> Bound<'a> {
        Bound {
            later: self.earlier,
            earlier: self.later,
            least: self.greatest.map(i64::neg),
            greatest: self.least.map(i64::neg),
        }
    }
}

/// The column and the fixed length, if `expr` is their sum.
pub(super) fn shifted_column(expr: &Expr) -> Option<(&Column, i64)> {
    let mut sum = Sum::default();
    sum.add(expr, 1)?;
    let (&[column], []) = (&sum.added[..], &sum.subtracted[..]) else { return None };
    Some((column, sum.micros))
}

/// The length of an interval that counts no months.
pub(super) fn micros_of(value: &ScalarValue) -> Option<i64> {
    let micros = match *value {
        ScalarValue::IntervalMonthDayNano(Some(it)) if it.months == 0 && it.nanoseconds % 1000 == 0 => {
            i64::from(it.days).checked_mul(MICROSECONDS_IN_DAY)?.checked_add(it.nanoseconds / 1000)?
        }
        ScalarValue::DurationMicrosecond(Some(micros)) => micros,
        _ => return None,
    };
    (-INTERVAL_MICROS_MAX..=INTERVAL_MICROS_MAX).contains(&micros).then_some(micros)
}

/// Some columns, less some others, plus a fixed length of time.
#[derive(Default)]
struct Sum<'a> {
    added: Vec<&'a Column>,
    subtracted: Vec<&'a Column>,
    micros: i64,
}

impl<'a> Sum<'a> {
    fn add(&mut self, expr: &'a Expr, sign: i64) -> Option<()> {
        match expr {
            Expr::Alias(alias) => self.add(&alias.expr, sign)?,
            // Only times in microseconds are ever bounded, so this changes no value that matters.
            Expr::Cast(cast) if cast.field.data_type() == &DataType::Duration(TimeUnit::Microsecond) => {
                self.add(&cast.expr, sign)?;
            }
            Expr::Column(column) if sign > 0 => self.added.push(column),
            Expr::Column(column) => self.subtracted.push(column),
            Expr::Literal(value, _) => self.micros = self.micros.checked_add(sign * micros_of(value)?)?,
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => {
                self.add(left, sign)?;
                self.add(right, if *op == Operator::Plus { sign } else { -sign })?;
            }
            _ => return None,
        }
        Some(())
    }
}
