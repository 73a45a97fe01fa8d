//! Compares a timestamp in nanoseconds exactly with a coarser time, which DataFusion would convert to nanoseconds.
//! That would fail for one such as `9999-12-31`, and a written time would have lost its last digits by then.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, cast};

use super::casts::HUGEINT;
use super::correlation::has_subquery;
use super::kernel::kernel;

/// The years that 64 bits of nanoseconds reach, from their start to their end.
const YEARS: RangeInclusive<u16> = 1678..=2261;

/// The name of the function that [`counted`] calls.
pub(super) const COUNTED: &str = "nanoseconds_since_1970";

pub(super) fn has_nanoseconds(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, _))
}

/// Makes the comparison of `peers` exact, if one has nanoseconds. They are [`counted`] only if another may be beyond the
/// reach of nanoseconds, since no block is skipped by such a comparison.
pub(super) fn fit(peers: &mut [&mut Expr], schema: &DFSchema) {
    let type_of = |peer: &&mut Expr| peer.get_type(schema).unwrap_or(DataType::Null);
    let Some(DataType::Timestamp(_, zone)) = peers.iter().map(type_of).find(has_nanoseconds) else { return };
    peers.iter_mut().for_each(|peer| read_written(peer, &zone));
    let types = Vec::from_iter(peers.iter().map(type_of));
    let varies = |is_wanted: fn(&DataType) -> bool| {
        let varies = |peer: &Expr| peer.any_column_refs() || peer.contains_outer() || has_subquery(peer);
        peers.iter().zip(&types).any(|(peer, own)| is_wanted(own) && varies(peer))
    };
    // The optimiser gives a constant such as `now()` the unit of the column that it meets.
    let may_be_far = varies(has_nanoseconds) && varies(is_coarse) || peers.iter().any(|peer| is_far(peer));
    if have_no_common_type(&types) && may_be_far {
        peers.iter_mut().for_each(|peer| **peer = counted(std::mem::take(*peer)));
    }
}

/// Whether these are all the types of times, some in nanoseconds and some coarser.
pub(super) fn have_no_common_type(types: &[DataType]) -> bool {
    types.iter().any(has_nanoseconds)
        && types.iter().any(is_coarse)
        && types.iter().all(|it| has_nanoseconds(it) || is_coarse(it) || it.is_null())
}

fn is_coarse(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..)) && !has_nanoseconds(data_type)
}

/// A time as a count of nanoseconds in 128 bits, which hold any time.
pub(super) fn counted(time: Expr) -> Expr {
    let function = kernel(COUNTED, HUGEINT, |times| {
        let tick = match times[0].data_type() {
            DataType::Timestamp(TimeUnit::Nanosecond, _) => 1,
            DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000,
            DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000_000,
            DataType::Timestamp(TimeUnit::Second, _) => 1_000_000_000,
            _ => i128::from(NANOSECONDS_IN_DAY),
        };
        let ticks = arrow::compute::cast(&times[0], &DataType::Int64)?;
        let counts = ticks.as_primitive::<Int64Type>().unary::<_, Decimal128Type>(|ticks| i128::from(ticks) * tick);
        Ok(Arc::new(counts.with_data_type(HUGEINT)))
    });
    function.call(vec![time])
}

/// Whether a time that is beyond the reach of nanoseconds, or may be, is written anywhere in `expr`.
fn is_far(expr: &Expr) -> bool {
    expr.exists(|part| Ok(written_year(part).is_some_and(|year| !YEARS.contains(&year)))).unwrap_or(true)
}

/// Reads a written time in nanoseconds if they reach it, and otherwise in microseconds.
fn read_written(written: &mut Expr, zone: &Option<Arc<str>>) {
    let Some(year) = written_year(written) else { return };
    let unit = if YEARS.contains(&year) { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
    match written {
        Expr::Cast(Cast { expr: text, field }) => {
            if let DataType::Timestamp(TimeUnit::Microsecond, own_zone) = field.data_type() {
                *written = cast(std::mem::take(text), DataType::Timestamp(unit, own_zone.clone()));
            }
        }
        text => *text = cast(std::mem::take(text), DataType::Timestamp(unit, zone.clone())),
    }
}

/// The year with which a string literal starts, with or without a cast.
fn written_year(expr: &Expr) -> Option<u16> {
    let text = if let Expr::Cast(cast) = expr { &cast.expr } else { expr };
    text.as_literal()?.try_as_str()??.trim_start().get(..4)?.parse().ok()
}
