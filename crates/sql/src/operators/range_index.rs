//! Narrows a join's candidate pairs by its inequalities, such as `ip BETWEEN low AND high`, overlaps of periods, and the
//! ranges that `ASOF JOIN` becomes.
//!
//! Each bucket of the [`JoinIndex`] is sorted by one inequality's operand, so the rows that meet it are a prefix. A tree
//! of minima finds those among them that meet a second. A probe row thus costs a logarithm for each partner.
//!
//! Invariant: the candidates include every row that meets the join's condition, which is still tested on each of them.
//! They come in the bucket's own order, so the join's output is as it would be without this index.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, UInt64Type};
use datafusion::common::DFSchema;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, Operator as Op};
use firstlight_compute::budget;

use super::batch::decode;
use super::join_index::JoinIndex;
use super::{Expression, RowBatch, work};
use crate::error::Result;
use crate::semantics::unguarded;

/// Unless the typical build row shares its bucket with so many, testing every pair costs less than sorting.
const BUCKET_ROWS_MIN: usize = 32;

/// If more than one row in so many is a candidate, a pass over the bucket costs less than sorting the candidates.
const ROWS_PER_CANDIDATE_MIN: usize = 32;

/// The [`work`] of sorting one build row, or of searching for one probe row.
const ROW_UNITS: usize = 64;

/// A value of each of two inequalities' operands. A pair of rows can match only if neither of the build row's is greater
/// than the probe row's.
pub(super) type Point = [i128; 2];

/// One or two of a join's inequalities.
#[derive(Clone)]
pub(super) struct Inequalities(Vec<Inequality>);

/// `build <= probe`, or the reverse. Whether it is strict is left to the join's condition.
#[derive(Clone)]
struct Inequality {
    build: Operand,
    probe: Operand,
    is_reversed: bool,
}

#[derive(Clone)]
struct Operand {
    value: Expression,
    /// Whether a NULL meets the inequality, as in `until IS NULL OR time < until`.
    is_open: bool,
}

pub(super) struct RangeIndex {
    inequalities: Inequalities,
    /// Each build row's point.
    points: Vec<Point>,
    /// The rows of each bucket, at the same places as in the [`JoinIndex`], in the order of their first coordinates.
    sorted: Vec<u32>,
    /// A binary tree over `sorted`, of the least second coordinates. Node `n` has the children `2n` and `2n + 1`.
    minima: Vec<i128>,
}

impl Inequalities {
    /// `None` unless the join's condition compares the build `side` with the other by order.
    pub(super) fn of(join: &Join, side: usize) -> Option<Inequalities> {
        let schemas = [side, 1 - side].map(|side| &**[&join.left, &join.right][side].schema());
        let conditions = split_conjunction(join.filter.as_ref()?).into_iter();
        let mut all = conditions.filter_map(|condition| Inequality::of(condition, schemas));
        let (first, others) = (all.next()?, Vec::from_iter(all));
        let second = others.iter().find(|other| other.is_reversed != first.is_reversed).or(others.first()).cloned();
        Some(Inequalities([first].into_iter().chain(second).collect()))
    }

    /// Whether there are two. One alone usually leaves half of the pairs.
    pub(super) fn are_two(&self) -> bool {
        self.0.len() == 2
    }

    /// `None` if an operand fails for some row. The join's condition may have a guard that spares it that row.
    fn points(&self, rows: &RowBatch, is_build: bool) -> Option<Vec<Point>> {
        let mut points = vec![[0; 2]; rows.count];
        for (axis, inequality) in self.0.iter().enumerate() {
            let operand = if is_build { &inequality.build } else { &inequality.probe };
            let values = decode(&operand.value.evaluate(rows).ok()?).ok()?;
            let (keys, nulls) = (ordered_keys(&values)?, values.logical_nulls());
            let of_null = if operand.is_open == is_build { i128::MIN } else { i128::MAX };
            for (row, (point, key)) in points.iter_mut().zip(keys).enumerate() {
                point[axis] = match &nulls {
                    Some(nulls) if nulls.is_null(row) => of_null,
                    _ if inequality.is_reversed => !key,
                    _ => key,
                };
            }
        }
        Some(points)
    }
}

impl Inequality {
    /// `schemas` are those of the build side and the probe side.
    fn of(condition: &Expr, schemas: [&DFSchema; 2]) -> Option<Inequality> {
        let (comparison, nullable) = match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: Op::Or, right }) => match (&**left, &**right) {
                (Expr::IsNull(nullable), other) | (other, Expr::IsNull(nullable)) => (other, Some(bare(nullable)?)),
                _ => return None,
            },
            other => (other, None),
        };
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Op::Lt | Op::LtEq | Op::Gt | Op::GtEq), right }) = comparison
        else {
            return None;
        };
        let is_of = |expr: &Expr, side: usize| {
            let is_own = |column| schemas[side].has_column(column) && !schemas[1 - side].has_column(column);
            expr.any_column_refs() && !expr.is_volatile() && expr.column_refs().into_iter().all(is_own)
        };
        let is_less = matches!(op, Op::Lt | Op::LtEq);
        let mut ways = [(left, right, !is_less), (right, left, is_less)].into_iter();
        let (build, probe, is_reversed) = ways.find(|(build, probe, _)| is_of(build, 0) && is_of(probe, 1))?;
        if build.get_type(schemas[0]).ok()? != probe.get_type(schemas[1]).ok()? {
            return None;
        }
        let operand = |expr: &Expr, side: usize| {
            let is_open = nullable.is_some() && nullable == bare(expr);
            Some(Operand { value: Expression::compile(expr, schemas[side]).ok()?, is_open })
        };
        let (build, probe) = (operand(build, 0)?, operand(probe, 1)?);
        (nullable.is_none() || build.is_open || probe.is_open).then_some(Inequality { build, probe, is_reversed })
    }
}

/// `expr` without the conversions around it, each of which gives NULL for NULL and for nothing else.
fn bare(expr: &Expr) -> Option<Expr> {
    match unguarded(expr.clone()).ok()? {
        Expr::Cast(cast) => bare(&cast.expr),
        other => Some(other),
    }
}

/// An integer for each value, which never falls as the value rises. `None` for a type that has no such order here.
fn ordered_keys(values: &ArrayRef) -> Option<Vec<i128>> {
    use DataType::*;
    Some(match values.data_type() {
        Decimal128(..) => values.as_primitive::<Decimal128Type>().values().to_vec(),
        UInt64 => values.as_primitive::<UInt64Type>().values().iter().map(|&value| value.into()).collect(),
        other if other.is_integer() || matches!(other, Date32 | Timestamp(..) | Time64(_) | Duration(_)) => {
            let integers = cast(values, &Int64).ok()?;
            integers.as_primitive::<Int64Type>().values().iter().map(|&value| value.into()).collect()
        }
        Float32 | Float64 => {
            // The two zeros are equal, and a NaN is above every number.
            let key = |&float: &f64| match i128::from(float.abs().to_bits()) {
                _ if float.is_nan() => u64::MAX.into(),
                magnitude if float < 0.0 => -magnitude,
                magnitude => magnitude,
            };
            cast(values, &Float64).ok()?.as_primitive::<Float64Type>().values().iter().map(key).collect()
        }
        Utf8 => {
            let key = |text: Option<&str>| {
                let bytes = text.unwrap_or_default().as_bytes();
                i128::from_be_bytes(std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(0))) ^ i128::MIN
            };
            values.as_string::<i32>().iter().map(key).collect()
        }
        _ => return None,
    })
}

impl RangeIndex {
    /// Indexes the `build` rows, unless that would not pay.
    pub(super) fn new(inequalities: Inequalities, build: &RowBatch, index: &JoinIndex) -> Result<Option<RangeIndex>> {
        let pairs: usize = index.spans().map(|span| span.len().pow(2)).sum();
        if pairs <= BUCKET_ROWS_MIN * build.count {
            return Ok(None);
        }
        let (mut sorted, leaves) = (index.members().to_vec(), index.members().len().next_power_of_two());
        work::spend(|| build.count * ROW_UNITS)?;
        budget::reserve(2 * build.count * size_of::<Point>() + 2 * leaves * size_of::<i128>())?;
        let Some(points) = inequalities.points(build, true) else { return Ok(None) };
        index.spans().for_each(|span| sorted[span].sort_unstable_by_key(|&row| points[row as usize][0]));
        let mut minima = vec![i128::MAX; 2 * leaves];
        minima[leaves..].iter_mut().zip(&sorted).for_each(|(leaf, &row)| *leaf = points[row as usize][1]);
        (1..leaves).rev().for_each(|node| minima[node] = minima[2 * node].min(minima[2 * node + 1]));
        Ok(Some(RangeIndex { inequalities, points, sorted, minima }))
    }

    /// Adds to `found` the rows at the places `span` of `sorted` that may match, until it has `limit` rows.
    fn find(&self, span: Range<usize>, point: Point, limit: usize, found: &mut Vec<u32>) {
        let prefix = self.sorted[span.clone()].partition_point(|&row| self.points[row as usize][0] <= point[0]);
        let leaves = self.minima.len() / 2;
        // The prefix is covered by at most two subtrees of each height.
        let (mut start, mut end) = (leaves + span.start, leaves + span.start + prefix);
        while start < end {
            if start % 2 == 1 {
                self.descend(start, point[1], limit, found);
            }
            if end % 2 == 1 {
                self.descend(end - 1, point[1], limit, found);
            }
            (start, end) = (start.div_ceil(2), end / 2);
        }
    }

    fn descend(&self, node: usize, most: i128, limit: usize, found: &mut Vec<u32>) {
        if self.minima[node] > most || found.len() >= limit {
            return;
        }
        match node.checked_sub(self.minima.len() / 2) {
            Some(leaf) => found.push(self.sorted[leaf]),
            None => (2 * node..2 * node + 2).for_each(|child| self.descend(child, most, limit, found)),
        }
    }
}

/// The build rows that each of a batch's probe rows may match.
pub(super) struct Partners<'a> {
    index: &'a JoinIndex,
    pub buckets: Vec<u32>,
    ranges: Option<(&'a RangeIndex, Vec<Point>)>,
}

impl<'a> Partners<'a> {
    /// `keys` are those of the probe `rows`.
    pub(super) fn new(
        (index, ranges): (&'a JoinIndex, Option<&'a RangeIndex>),
        rows: &RowBatch,
        keys: &[ArrayRef],
    ) -> Result<Partners<'a>> {
        let ranges = ranges.and_then(|ranges| Some((ranges, ranges.inequalities.points(rows, false)?)));
        work::spend(|| ranges.as_ref().map_or(0, |_| rows.count * ROW_UNITS))?;
        Ok(Partners { index, buckets: index.look_up(keys, rows.count)?, ranges })
    }

    /// All of a row's partners, in order. They may be written to `buffer`.
    pub(super) fn of<'b>(&'b self, row: usize, buffer: &'b mut Vec<u32>) -> &'b [u32] {
        let all = self.index.rows_in(self.buckets[row]);
        let Some((ranges, points)) = &self.ranges else { return all };
        let limit = all.len() / ROWS_PER_CANDIDATE_MIN;
        if self.some_of(row, limit, buffer).len() < limit {
            buffer.sort_unstable();
        } else {
            let may_match =
                |partner: u32| (0..2).all(|axis| ranges.points[partner as usize][axis] <= points[row][axis]);
            buffer.clear();
            buffer.extend(all.iter().copied().filter(|&partner| may_match(partner)));
        }
        buffer
    }

    /// At most `limit` of them, in an order that does not depend on the limit.
    pub(super) fn some_of<'b>(&'b self, row: usize, limit: usize, buffer: &'b mut Vec<u32>) -> &'b [u32] {
        let span = self.index.span_of(self.buckets[row]);
        let Some((ranges, points)) = &self.ranges else {
            return &self.index.members()[span.clone()][..limit.min(span.len())];
        };
        buffer.clear();
        ranges.find(span, points[row], limit, buffer);
        buffer
    }
}
