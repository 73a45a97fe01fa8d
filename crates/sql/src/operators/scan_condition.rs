//! One condition of a scan's filter, and the ways to test it on a packed column without unpacking that.
//!
//! Invariant: a test on a packed column marks the rows that evaluating the condition would, or declines.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, NullArray, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::datatypes::DataType;
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator as Op, binary_expr, lit};
use firstlight_storage::tables::{PackedColumn, ScanColumn};

use crate::error::Result;
use crate::operators::{Expression, RowBatch};
use crate::semantics::unguarded;

type TextComparison = (Arc<str>, fn(Ordering) -> bool);

#[derive(Clone)]
pub(super) struct Condition {
    pub expression: Expression,
    /// Marks the scan's columns that it reads.
    pub inputs: Arc<[bool]>,
    /// The stored integers that pass, if the condition compares a column of those with a constant.
    range: Option<RangeInclusive<i64>>,
    /// The same for doubles: a limit, and whether those below it pass, or all the others.
    limit: Option<(f64, bool)>,
    /// The same for text: a constant, and which ways of comparing with it pass.
    text: Option<TextComparison>,
}

impl Condition {
    pub(super) fn compile(condition: &Expr, schema: &DFSchema) -> Result<Condition> {
        let (expression, mut inputs) = (Expression::compile(condition, schema)?, vec![false; schema.fields().len()]);
        expression.mark_inputs(&mut inputs);
        let (range, limit) = (integer_range(condition, schema), double_limit(condition));
        Ok(Condition { expression, inputs: inputs.into(), range, limit, text: text_comparison(condition) })
    }

    /// Marks the rows that pass, if the condition reads just one of `columns`, and that can be tested as it is packed. A
    /// dictionary is used only if it has fewer entries than the `rows` that would otherwise be tested.
    pub(super) fn test_packed(&self, columns: &[ScanColumn], rows: usize) -> Option<BooleanBuffer> {
        let mut read = columns.iter().zip(&*self.inputs).filter(|(_, is_read)| **is_read);
        let (Some((ScanColumn::Packed(column), _)), None) = (read.next(), read.next()) else { return None };
        (self.range.clone().and_then(|range| column.rows_within(range)))
            .or_else(|| self.limit.and_then(|(limit, is_below)| column.rows_beside(limit, is_below)))
            .or_else(|| self.test_entries(column, rows))
    }

    /// Tests each entry of the dictionary, and NULL. It declines if any fails, since no wanted row may have that one.
    fn test_entries(&self, column: &PackedColumn, rows: usize) -> Option<BooleanBuffer> {
        let entries = column.entries().filter(|entries| entries.rows() < rows)?.unpack(None).ok()?;
        if let Some(((constant, passes), texts)) = self.text.as_ref().zip(entries.as_string_opt::<i32>()) {
            let passed = BooleanBuffer::collect_bool(entries.len(), |entry| passes(texts.value(entry).cmp(constant)));
            return column.rows_with_entries(&passed, false);
        }
        let values = concat(&[&entries, &new_null_array(entries.data_type(), 1)]).ok()?;
        let unread: ArrayRef = Arc::new(NullArray::new(values.len()));
        let columns = self.inputs.iter().map(|&is_read| if is_read { &values } else { &unread }).cloned();
        let passed = self.expression.passes(&RowBatch::new(columns.collect(), values.len())).ok()?;
        column.rows_with_entries(&passed.slice(0, entries.len()), passed.value(entries.len()))
    }
}

/// `condition`, but on dates if it compares a date with a midnight, which is what a date plus an interval gives.
pub(super) fn on_dates(condition: &Expr, schema: &DFSchema) -> Expr {
    if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Op::Eq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq), right }) =
        condition
        && let (Expr::Cast(cast), Some(&ScalarValue::TimestampMicrosecond(Some(micros), None))) =
            (&**left, right.as_literal())
        && cast.expr.get_type(schema).is_ok_and(|it| it == DataType::Date32)
        && micros % MICROSECONDS_IN_DAY == 0
    {
        return binary_expr(
            Expr::clone(&cast.expr),
            *op,
            lit(ScalarValue::Date32(Some((micros / MICROSECONDS_IN_DAY) as i32))),
        );
    }
    condition.clone()
}

fn text_comparison(condition: &Expr) -> Option<TextComparison> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let (Expr::Column(_), ScalarValue::Utf8(Some(constant))) = (&**left, right.as_literal()?) else { return None };
    let passes = match op {
        Op::Eq => Ordering::is_eq,
        Op::NotEq => Ordering::is_ne,
        Op::Lt => Ordering::is_lt,
        Op::LtEq => Ordering::is_le,
        Op::Gt => Ordering::is_gt,
        Op::GtEq => Ordering::is_ge,
        _ => return None,
    };
    Some((constant.as_str().into(), passes))
}

fn double_limit(condition: &Expr) -> Option<(f64, bool)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let &ScalarValue::Float64(constant) = right.as_literal()? else { return None };
    let constant = constant.filter(|constant| constant.is_finite())?;
    unguarded(Expr::clone(left)).ok()?.try_as_col()?;
    match op {
        Op::Lt | Op::GtEq => Some((constant, *op == Op::Lt)),
        Op::LtEq | Op::Gt => Some((constant.next_up(), *op == Op::LtEq)),
        _ => None,
    }
}

fn integer_range(condition: &Expr, schema: &DFSchema) -> Option<RangeInclusive<i64>> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let (Expr::Column(_), Expr::Literal(constant, _)) = (&**left, &**right) else { return None };
    let integer = match *constant {
        _ if left.get_type(schema).ok()? != constant.data_type() => return None,
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value?.into(),
        ScalarValue::Int64(value)
        | ScalarValue::TimestampMicrosecond(value, _)
        | ScalarValue::TimestampNanosecond(value, _) => value?,
        ScalarValue::Decimal128(value, ..) => value?.try_into().ok()?,
        _ => return None,
    };
    match op {
        Op::Eq => Some(integer..=integer),
        Op::Lt => Some(i64::MIN..=integer.checked_sub(1)?),
        Op::LtEq => Some(i64::MIN..=integer),
        Op::Gt => Some(integer.checked_add(1)?..=i64::MAX),
        Op::GtEq => Some(integer..=i64::MAX),
        _ => None,
    }
}
