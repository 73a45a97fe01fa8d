//! Casts to `BIGNUMERIC`, which is what the PostgreSQL port makes of a `numeric` with no precision.
//!
//! A decimal's scale is fixed when the query is planned, so it is chosen from the operand's type and the cast's use.
//!
//! Invariant: the cast gives PostgreSQL's value or fails. It drops only digits that a `round` around it would not see.

mod operators;

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array, Float64Array, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, DecimalType, Float64Type, i256,
};
use datafusion::common::{Result, exec_err, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, CastKind, ExactNumberInfo, Expr, FunctionArguments, Ident, Query, Value,
};
use firstlight_model::abridge;
use firstlight_storage::tables::sql_type_name;

pub(super) use self::operators::Operators;
use super::casts::item_of;
use super::walk::visit_expressions_mut;
use super::{snippets, text_limits};

/// The least scale. A product of two such decimals still has 14 digits before the point.
const SCALE: i8 = 12;
/// The scale for floats and text. It holds all 15 digits of any float from 1e-24 up, and so the residues of arithmetic.
const WIDE_SCALE: i8 = 38;
/// Their scale in a product, which holds them from 0.000001 up.
const FACTOR_SCALE: i8 = 20;

// The functions that stand for the cast. A query cannot name them, since its names are in lower case.
const ALONE: &str = "NUMERIC";
const MULTIPLIED: &str = "NUMERIC_FACTOR";
const DIVIDED: &str = "NUMERIC_TO_DIVIDE";
const ROUNDED: &str = "NUMERIC_TO_ROUND";

pub(crate) fn is_cast(function: &str) -> bool {
    [ALONE, MULTIPLIED, DIVIDED, ROUNDED].contains(&function)
}

pub(super) fn functions() -> [Arc<ScalarUDF>; 4] {
    [ALONE, MULTIPLIED, DIVIDED, ROUNDED].map(function)
}

fn function(name: &'static str) -> Arc<ScalarUDF> {
    Arc::new(ToNumeric(name, Signature::any(1, Volatility::Immutable)).into())
}

/// Replaces each cast by a call. The query's names must be in lower case already.
pub(super) fn casts_into_calls(query: &mut Query) -> crate::error::Result<()> {
    let call = snippets::parse(&format!("\"{ALONE}\"($1)"))?;
    let attempt =
        snippets::parse(&format!("CASE WHEN TRY_CAST($1 AS DECIMAL(38,{SCALE})) IS NOT NULL THEN {call} END"))?;
    let visited = visit_expressions_mut(query, |expr| {
        match expr {
            Expr::Cast { kind, expr: operand, data_type, .. } => {
                let leaf @ ast::DataType::BigNumeric(ExactNumberInfo::None) = leaf_of(data_type) else {
                    return ControlFlow::Continue(());
                };
                match unnested(operand) {
                    // A parameter that has no value yet takes its type from the cast.
                    Expr::Value(value) if matches!(value.value, Value::Placeholder(_)) => {
                        *leaf = ast::DataType::Decimal(ExactNumberInfo::PrecisionAndScale(38, SCALE.into()));
                    }
                    _ if matches!(kind, CastKind::Cast | CastKind::DoubleColon) => {
                        *expr = snippets::substitute(call.clone(), &[operand]);
                    }
                    // This repeats its operand, which may be such a cast itself.
                    _ => {
                        *expr = snippets::substitute(attempt.clone(), &[operand]);
                        return text_limits::check_tree(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue);
                    }
                }
            }
            Expr::Function(outer) if keeps_few_places(outer) => {
                if let FunctionArguments::List(list) = &mut outer.args
                    && let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) = &mut list.args[0]
                    && let Expr::Function(call) = unnested(value)
                    && snippets::last_part(&call.name) == ALONE
                {
                    call.name = Ident::with_quote('"', ROUNDED).into();
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    });
    visited.break_value().map_or(Ok(()), Err)
}

fn leaf_of(data_type: &mut ast::DataType) -> &mut ast::DataType {
    match data_type {
        ast::DataType::Array(ArrayElemTypeDef::SquareBracket(item, _)) => leaf_of(item),
        other => other,
    }
}

fn unnested(expr: &mut Expr) -> &mut Expr {
    match expr {
        Expr::Nested(inner) => unnested(inner),
        other => other,
    }
}

/// Whether this is a `round` or a `trunc` to fewer than [`SCALE`] places.
fn keeps_few_places(call: &ast::Function) -> bool {
    ["round", "trunc"].contains(&&*snippets::last_part(&call.name))
        && match snippets::plain_arguments(call).as_deref() {
            Some([_]) => true,
            Some([_, places]) => places.to_string().parse::<i8>().is_ok_and(|places| places < SCALE),
            _ => false,
        }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ToNumeric(&'static str, Signature);

impl ToNumeric {
    fn result_for(&self, operand: &DataType) -> Result<DataType> {
        let scale = match operand {
            _ if self.0 == DIVIDED => return Ok(DataType::Float64),
            _ if let Some(item) = item_of(operand) => return Ok(DataType::new_list(self.result_for(item)?, true)),
            DataType::Decimal256(..) => return Ok(operand.clone()),
            DataType::Decimal32(_, scale) | DataType::Decimal64(_, scale) | DataType::Decimal128(_, scale) => *scale,
            _ if is_spelled_out(operand) && self.0 != ROUNDED => {
                let scale = if self.0 == MULTIPLIED { FACTOR_SCALE } else { WIDE_SCALE };
                return Ok(DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale));
            }
            _ if is_spelled_out(operand) || operand.is_integer() || operand.is_null() => SCALE,
            _ => return plan_err!("Cannot use {} as a numeric", sql_type_name(operand)),
        };
        Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.max(SCALE)))
    }

    fn convert(&self, values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
        let cast = |to: &DataType| cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() });
        match (values.data_type(), to) {
            (from, DataType::List(field)) if let Some(item) = item_of(from) => {
                let lists = cast(&DataType::new_list(item.clone(), true))?;
                let (_, offsets, items, nulls) = lists.as_list::<i32>().clone().into_parts();
                // The items of a slice lie among those of other rows, which must not fail the cast.
                let (first, last) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
                let items = self.convert(&items.slice(first, last - first), field.data_type())?;
                let offsets = OffsetBuffer::from_lengths(offsets.lengths());
                Ok(Arc::new(ListArray::try_new(field.clone(), offsets, items, nulls)?))
            }
            (from, DataType::Float64) => {
                let shorten = |float: f64| significant_digits(float, from).parse().unwrap_or(float);
                let floats: Float64Array = cast(to)?.as_primitive::<Float64Type>().unary(shorten);
                Ok(Arc::new(floats))
            }
            (from, &DataType::Decimal128(digits, scale) | &DataType::Decimal256(digits, scale))
                if is_spelled_out(from) =>
            {
                let read = |text: &str| self.read(text, digits, scale);
                let decimals: Result<Decimal256Array> = if from.is_floating() {
                    let floats = cast(&DataType::Float64)?;
                    let floats = floats.as_primitive::<Float64Type>().iter();
                    floats.map(|float| float.map(|float| read(&significant_digits(float, from))).transpose()).collect()
                } else {
                    cast(&DataType::Utf8)?.as_string::<i32>().iter().map(|text| text.map(read).transpose()).collect()
                };
                Ok(arrow::compute::cast(&decimals?.with_precision_and_scale(digits, scale)?, to)?)
            }
            _ => Ok(cast(to)?),
        }
    }

    fn read(&self, text: &str, digits: u8, scale: i8) -> Result<i256> {
        match truncated(text.trim(), digits, scale) {
            Some((units, is_exact)) if is_exact || self.0 == ROUNDED => Ok(units),
            _ => exec_err!(
                "Cannot cast '{}' to numeric, which here is a number with {} digits before the point and {scale} after \
                 it; write the precision and scale that you want, as in numeric(38,6)",
                abridge(text.to_owned(), 100),
                digits as i8 - scale
            ),
        }
    }
}

impl ScalarUDFImpl for ToNumeric {
    fn name(&self) -> &str {
        self.0
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.result_for(&arguments[0])
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = ColumnarValue::values_to_arrays(&call.args)?;
        self.convert(&values[0], call.return_type()).map(ColumnarValue::Array)
    }
}

/// Whether values of this type are converted by way of their decimal digits.
fn is_spelled_out(data_type: &DataType) -> bool {
    data_type.is_floating() || data_type.is_string()
}

/// PostgreSQL keeps 15 significant digits of a double, and 6 of a single. It has no negative zero.
fn significant_digits(float: f64, data_type: &DataType) -> String {
    let places = if *data_type == DataType::Float64 { 14 } else { 5 };
    format!("{:.places$e}", float + 0.0)
}

/// A number in units of its `scale`th decimal place, and whether it has only zeros after that place. `None` if `text`
/// is not a number, or needs more than `precision` digits.
fn truncated(text: &str, precision: u8, scale: i8) -> Option<(i256, bool)> {
    let (number, power) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let unsigned = number.strip_prefix(['-', '+']).unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let mut digits = whole.bytes().chain(fraction.bytes());
    if whole.len() + fraction.len() == 0 || !digits.clone().all(|digit| digit.is_ascii_digit()) {
        return None;
    }
    let kept = whole.len().saturating_add_signed(isize::from(power.parse::<i16>().ok()?) + isize::from(scale));
    let mut units = i256::ZERO;
    for _ in 0..kept {
        let digit = i256::from(i32::from(digits.next().unwrap_or(b'0') - b'0'));
        units = units.checked_mul(i256::from(10))?.checked_add(digit)?;
    }
    let units = if number.starts_with('-') { -units } else { units };
    Decimal256Type::is_valid_decimal_precision(units, precision).then(|| (units, digits.all(|digit| digit == b'0')))
}
