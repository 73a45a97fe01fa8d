//! Evaluates a function such as `date_trunc('day', t)` once for each day that a batch spans, and not for each row.
//!
//! Invariant: the expression reads a column only through functions that are known by name to give the same for all the
//! times in one *grain*: a minute, an hour or a day of UTC. So the column may be rounded down to that, and is a dictionary.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt16Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable};
use firstlight_storage::simd;
use firstlight_storage::tables::dictionary_of;

use super::ticks::{DAY_S, HOUR_S, ticks_of};

const MINUTE_S: i64 = 60;

/// Since 1980, every time zone has been a whole number of minutes from UTC.
const EARLIEST_S: i64 = 3652 * DAY_S;

/// Within so many ticks, a division in floating point cannot err by half a tick.
const SPAN_MAX: i64 = 1 << 49;

/// Each column takes a walk over the expression.
const COLUMNS_MAX: usize = 8;

/// A column of times, and how finely an expression tells them apart.
#[derive(Debug)]
pub(super) struct TimeGrain {
    pub column: usize,
    ticks: i64,
    earliest: i64,
}

impl TimeGrain {
    /// The grain of each column that has one in `expr`.
    pub(super) fn all_in(expr: &Expr, schema: &DFSchema) -> Arc<[TimeGrain]> {
        let columns = Some(expr.column_refs()).filter(|columns| columns.len() <= COLUMNS_MAX);
        columns.into_iter().flatten().filter_map(|name| TimeGrain::of(name, expr, schema)).collect()
    }

    fn of(name: &Column, expr: &Expr, schema: &DFSchema) -> Option<TimeGrain> {
        let column = schema.maybe_index_of_column(name)?;
        let (per_second, _) = ticks_of(schema.field(column).data_type()).filter(|&(_, seconds)| seconds == 1)?;
        // Two spellings may name one column.
        let is_own = |other: &Column| schema.maybe_index_of_column(other).is_none_or(|other| other == column);
        let mut grain_s = DAY_S;
        let visit = expr.apply(|node| {
            Ok(match grain_of(node, schema) {
                Some(seconds) => {
                    grain_s = grain_s.min(seconds);
                    TreeNodeRecursion::Jump
                }
                None if node.try_as_col().is_some_and(is_own) || node.is_volatile_node() => TreeNodeRecursion::Stop,
                None => TreeNodeRecursion::Continue,
            })
        });
        let grain = TimeGrain { column, ticks: grain_s * per_second, earliest: EARLIEST_S * per_second };
        (visit.ok()? != TreeNodeRecursion::Stop).then_some(grain)
    }

    /// The times rounded down, unless their grains are too many to be worth a dictionary.
    pub(super) fn encode(&self, times: &ArrayRef) -> Option<ArrayRef> {
        ticks_of(times.data_type())?;
        let ticks = cast(times, &DataType::Int64).ok()?;
        let ticks = ticks.as_primitive::<Int64Type>().values();
        let (least, greatest) = simd::bounds(ticks).filter(|&(least, _)| least >= self.earliest)?;
        let start = least - least % self.ticks;
        let count = (greatest - start) / self.ticks + 1;
        if greatest - start > SPAN_MAX || count > (ticks.len() as i64 / 4).min(u16::MAX.into()) {
            return None;
        }
        // Vectors have no division of integers, and few convert them. A double from 2⁵² up holds one in its low bits.
        const WHOLE: f64 = (1_u64 << 52) as f64;
        let inverse = 1.0 / self.ticks as f64;
        let codes = simd::mapped(ticks, move |time| {
            let distance = f64::from_bits(WHOLE.to_bits() | (time - start) as u64) - WHOLE;
            (((distance + 0.5) * inverse).floor() + WHOLE).to_bits() as u16
        });
        let grains = Int64Array::from_iter_values((0..count).map(|grain| start + grain * self.ticks));
        let codes = UInt16Array::new(codes.into(), times.nulls().cloned());
        Some(Arc::new(dictionary_of(codes, cast(&grains, times.data_type()).ok()?).ok()?))
    }
}

/// The seconds in the grain of a function that is applied to a column, or to its local time.
fn grain_of(node: &Expr, schema: &DFSchema) -> Option<i64> {
    let is_date = || node.get_type(schema).is_ok_and(|it| it == DataType::Date32);
    let (time, grain_s) = match node {
        Expr::Cast(cast) if is_date() => (&*cast.expr, DAY_S),
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("date_trunc" | "date_part", [Expr::Literal(unit, _), time]) => (time, grain_of_unit(unit.try_as_str()??)?),
            ("date_bin" | "time_bucket", [Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(width)), _), time]) => {
                (time, [DAY_S, HOUR_S, MINUTE_S].into_iter().find(|it| width.nanoseconds % (it * 1_000_000_000) == 0)?)
            }
            ("strftime", [time, Expr::Literal(format, _)]) => {
                // An instant is written in the query's time zone.
                let is_local = matches!(time.get_type(schema), Ok(DataType::Timestamp(_, None)));
                (time, grain_of_format(format.try_as_str()??)?.min(if is_local { DAY_S } else { MINUTE_S }))
            }
            (name, [time]) if name.starts_with("cast_to_") && is_date() => (time, DAY_S),
            _ => return None,
        },
        _ => return None,
    };
    match time {
        Expr::Column(_) => Some(grain_s),
        Expr::ScalarFunction(call) if call.name().starts_with("at_time_zone_") => {
            matches!(call.args[..], [Expr::Column(_)]).then_some(MINUTE_S)
        }
        _ => None,
    }
}

fn grain_of_format(format: &str) -> Option<i64> {
    format.split('%').skip(1).try_fold(DAY_S, |grain_s, field| match field.trim_start_matches('-').chars().next()? {
        'Y' | 'y' | 'm' | 'b' | 'B' | 'd' | 'j' | 'a' | 'A' | 'u' | 'w' | 'G' | 'V' | 'U' | 'W' => Some(grain_s),
        'H' | 'I' | 'p' => Some(grain_s.min(HOUR_S)),
        'M' => Some(MINUTE_S),
        _ => None,
    })
}

fn grain_of_unit(unit: &str) -> Option<i64> {
    match &*unit.to_lowercase() {
        "year" | "quarter" | "month" | "week" | "day" | "doy" | "dow" | "isodow" => Some(DAY_S),
        "hour" => Some(HOUR_S),
        "minute" => Some(MINUTE_S),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::TimestampMicrosecondArray;

    use super::*;
    use crate::operators::batch::decode;

    #[test]
    fn the_ticks_on_either_side_of_a_grains_edge_are_told_apart_over_the_widest_span() {
        for ticks in [MINUTE_S, HOUR_S, DAY_S].map(|seconds| seconds * 1_000_000) {
            let edges = (1..(SPAN_MAX / ticks).min(65_000)).map(|grain| 20_000 * DAY_S * 1_000_000 + grain * ticks);
            let times = edges.flat_map(|edge| [-2, -1, 0, 1, 2].map(|offset| edge + offset));
            let array = |times: Vec<i64>| Arc::new(TimestampMicrosecondArray::from(times)) as ArrayRef;
            let encoded = TimeGrain { column: 0, ticks, earliest: 0 }.encode(&array(times.clone().collect())).unwrap();
            assert_eq!(&decode(&encoded).unwrap(), &array(times.map(|time| time - time % ticks).collect()));
        }
    }
}
