use arrow::array::Int64Array;
use arrow::compute::cast;
use arrow::datatypes::{Field, TimeUnit};
use datafusion::common::DFSchema;
use datafusion::functions::core::expr_fn::{greatest, least};
use datafusion::functions::math::expr_fn::{ceil, floor};
use datafusion::logical_expr::{Expr, binary_expr, col, lit, when};
use firstlight_model::mix;

use super::*;
use crate::operators::{Expression, RowBatch};

/// The columns `a` and `b`, with every pair of some awkward values, at an offset within their buffers.
fn pairs(data_type: &DataType) -> (DFSchema, RowBatch) {
    let values = [None, Some(i64::MIN), Some(i32::MIN.into()), Some(-1), Some(0), Some(7), Some(i64::MAX)];
    let column = |step: usize| Int64Array::from_iter((0..200).map(|row| values[row / step % values.len()]));
    let columns = [1, values.len()].map(|step| cast(&column(step), data_type).unwrap().slice(3, 190));
    let schema = Schema::new(["a", "b"].map(|name| Field::new(name, data_type.clone(), true)).to_vec());
    (schema.try_into().unwrap(), RowBatch::new(columns.to_vec(), 190))
}

/// Returns whether the expression has a value.
fn assert_as_in_datafusion(expr: &Expr, (schema, rows): &(DFSchema, RowBatch)) -> bool {
    let theirs = Expression::physical(expr, schema).unwrap().evaluate(&rows.batch().unwrap());
    let ours = Expression::compile(expr, schema).unwrap().evaluate(rows).ok();
    assert_eq!(ours, theirs.and_then(|value| value.into_array(rows.count)).ok(), "{expr}");
    ours.is_some()
}

#[test]
fn comparisons_and_cases_give_what_datafusion_does() {
    for data_type in [DataType::Int32, DataType::Int64, DataType::Decimal128(24, 2), DataType::Float64] {
        let (input, a, b) = (pairs(&data_type), || col("a"), || col("b"));
        let constant = |value: Option<i64>| lit(ScalarValue::Int64(value).cast_to(&data_type).unwrap());
        let operands = [a(), b(), constant(Some(-1)), constant(None)];
        for (left, right) in operands.iter().flat_map(|left| operands.iter().map(move |right| (left, right))) {
            for op in [Op::Eq, Op::NotEq, Op::Lt, Op::LtEq, Op::Gt, Op::GtEq] {
                assert!(assert_as_in_datafusion(&binary_expr(left.clone(), op, right.clone()), &input));
            }
            let first = || when(a().lt(b()), left.clone());
            let second = || first().when(b().is_not_null(), right.clone());
            for case in [first().otherwise(right.clone()), second().end(), second().otherwise(a())] {
                assert!(assert_as_in_datafusion(&case.unwrap(), &input));
            }
        }
    }
}

#[test]
fn dictionaries_are_compared_as_their_values_are() {
    let column = |seed, entries: u64| {
        let value = |row| Some(mix(seed, row) % (entries + 1)).filter(|&it| it > 0).map(|it| (it * it) as i64 - 9);
        Int64Array::from_iter((0..2200).map(value))
    };
    let types = [DataType::Int32, DataType::Int64, DataType::Decimal128(24, 2), DataType::Utf8];
    for (data_type, entries) in types.iter().flat_map(|it| [0, 2, 7, 300].map(|entries| (it, entries))) {
        let coded = DataType::Dictionary(DataType::UInt16.into(), data_type.clone().into());
        let rows = |forms: [&DataType; 2]| {
            let side =
                |(seed, form)| cast(&cast(&column(seed, entries), data_type).unwrap(), form).unwrap().slice(3, 2190);
            RowBatch::new((0..).zip(forms).map(side).collect(), 2190)
        };
        let (schema, _) = pairs(data_type);
        let some_null = when(col("b").not_eq(lit(ScalarValue::from(-5).cast_to(data_type).unwrap())), col("b")).end();
        for right in [col("b"), some_null.unwrap()] {
            for op in [Op::Eq, Op::NotEq, Op::Lt, Op::LtEq, Op::Gt, Op::GtEq] {
                let expr = binary_expr(col("a"), op, right.clone());
                assert!(assert_as_in_datafusion(&expr, &(schema.clone(), rows([data_type; 2]))));
                let outcomes = |forms| Expression::compile(&expr, &schema).unwrap().test(&rows(forms)).unwrap();
                for forms in [[&coded, data_type], [data_type, &coded], [&coded; 2]] {
                    assert_eq!(outcomes(forms), outcomes([data_type; 2]), "{expr} of {forms:?}");
                }
            }
        }
    }
}

#[test]
fn a_branch_fails_only_on_the_rows_that_take_it() {
    let (input, quotient) = (pairs(&DataType::Int64), || lit(100_i64) / col("b"));
    assert!(assert_as_in_datafusion(&when(col("b").gt(lit(0_i64)), quotient()).end().unwrap(), &input));
    assert!(!assert_as_in_datafusion(&when(col("a").gt(lit(0_i64)), quotient()).end().unwrap(), &input));
}

#[test]
fn doubles_are_rounded_as_in_datafusion() {
    for round in [floor, ceil] {
        assert!(assert_as_in_datafusion(&round(col("a") / col("b")), &pairs(&DataType::Float64)));
    }
}

#[test]
fn products_and_extremes_are_those_of_datafusion() {
    for data_type in [DataType::Int32, DataType::Decimal128(18, 2), DataType::Decimal128(24, 2), DataType::Float64] {
        let constant = |value: Option<i64>| lit(ScalarValue::Int64(value).cast_to(&data_type).unwrap());
        let (input, operands) = (pairs(&data_type), [col("a"), -col("b"), constant(Some(-3)), constant(None)]);
        for (left, right) in operands.iter().flat_map(|left| operands.iter().map(move |right| (left, right))) {
            for extreme in [greatest, least] {
                assert_as_in_datafusion(&extreme(vec![left.clone(), right.clone()]), &input);
                assert!(assert_as_in_datafusion(&extreme(vec![col("a"), constant(None), col("b")]), &input));
            }
            if data_type.is_decimal() {
                let has_value = assert_as_in_datafusion(&(left.clone() * right.clone()), &input);
                assert!(has_value || data_type == DataType::Decimal128(24, 2));
            }
        }
    }
}

#[test]
fn times_are_shifted_as_in_datafusion() {
    let intervals =
        [(0, 0, 7_200_000_000_000), (0, -3, 1_000), (0, 1, -1), (1, 0, 0), (0, i32::MAX, 0), (0, 0, i64::MAX)];
    let zones = [None, Some("+00:00"), Some("Europe/Paris")];
    for (unit, per_second) in [(TimeUnit::Microsecond, 1_000_000), (TimeUnit::Nanosecond, 1_000_000_000)] {
        for (zone, last) in zones.into_iter().flat_map(|zone| [-1, i64::MAX].map(|last| (zone, last))) {
            // Paris turned its clocks forward an hour before the first.
            let ticks = Int64Array::from(vec![Some(1_774_749_600 * per_second), None, Some(last)]);
            let data_type = DataType::Timestamp(unit, zone.map(Into::into));
            let input = (pairs(&data_type).0, RowBatch::new(vec![cast(&ticks, &data_type).unwrap()], 3));
            for (months, days, nanoseconds) in intervals {
                let interval = || lit(ScalarValue::new_interval_mdn(months, days, nanoseconds));
                for shifted in [col("a") + interval(), col("a") - interval()] {
                    let is_huge = last == i64::MAX || days == i32::MAX || nanoseconds == i64::MAX;
                    assert!(assert_as_in_datafusion(&shifted, &input) || is_huge);
                }
            }
        }
    }
}
