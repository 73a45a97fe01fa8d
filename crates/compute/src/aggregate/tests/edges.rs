//! Numbers at the limits of their types, hashes that collide, and aggregations with nothing in them.

use arrow::array::*;
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Float64Type, Int64Type, i256};
use firstlight_model::Failure;

use super::{MEDIAN, STDDEV, VARIANCE, apply, array, call, page};
use crate::aggregate::{Aggregation, Argument, Call, Function};

fn of_floats(function: Function, values: &[f64]) -> Option<f64> {
    let result = apply(function, array(Float64Array::from(values.to_vec())), &DataType::Float64).unwrap();
    result.as_primitive::<Float64Type>().iter().next().unwrap()
}

fn of_cents(function: Function, cents: &[i128], output: DataType) -> i128 {
    let values = array(Decimal128Array::from(cents.to_vec()).with_precision_and_scale(12, 2).unwrap());
    apply(function, values, &output).unwrap().as_primitive::<Decimal128Type>().value(0)
}

#[test]
fn a_sum_fails_only_if_the_whole_of_it_overflows() {
    let sum = |values: &[i64]| apply(Function::Sum, array(Int64Array::from(values.to_vec())), &DataType::Int64);
    assert_eq!(sum(&[i64::MAX, i64::MAX, i64::MIN]).unwrap().as_primitive::<Int64Type>().value(0), i64::MAX - 1);
    let wide = array(Decimal128Array::from(vec![10i128.pow(38) - 1; 4]).with_precision_and_scale(38, 0).unwrap());
    let failures = [
        sum(&[i64::MAX, 1]),
        sum(&[i64::MIN, -1]),
        apply(Function::Sum, array(UInt64Array::from(vec![u64::MAX, 1])), &DataType::UInt64),
        apply(Function::Sum, wide.slice(0, 2), wide.data_type()),
        apply(Function::Sum, wide.clone(), wide.data_type()),
    ];
    for result in failures {
        assert!(matches!(&result, Err(Failure::Permanent(why)) if why.contains("overflows")), "{result:?}");
    }
}

#[test]
fn the_widest_decimals_are_summed_exactly() {
    let most = i256::from_i128(10).wrapping_pow(76) - i256::ONE;
    let values = [vec![most; 9], vec![-most; 9], vec![-i256::ONE]].concat();
    let values = array(Decimal256Array::from(values).with_precision_and_scale(76, 0).unwrap());
    let sum = apply(Function::Sum, values.clone(), values.data_type()).unwrap();
    assert_eq!(sum.as_primitive::<Decimal256Type>().value(0), -i256::ONE);
    assert!(apply(Function::Sum, values.slice(0, 9), values.data_type()).is_err());
}

#[test]
fn averages_of_decimals_round_to_the_nearest() {
    assert_eq!(of_cents(Function::Mean, &[1, 1, 0], DataType::Decimal128(16, 6)), 6667);
    assert_eq!(of_cents(Function::Mean, &[-1, -1, 0], DataType::Decimal128(16, 6)), -6667);
    assert_eq!(of_cents(Function::MeanDistinct, &[1, 1, 0], DataType::Decimal128(16, 6)), 5000);
}

#[test]
fn float_sums_lose_nothing_on_the_way() {
    assert_eq!(of_floats(Function::Sum, &[1e300, 1e-300, -1e300]), Some(1e-300));
    assert_eq!(of_floats(Function::Sum, &[f64::MAX, f64::MAX, f64::MIN]), Some(f64::MAX));
    assert_eq!(of_floats(Function::Sum, &[5e-324, 5e-324]), Some(1e-323));
    assert_eq!(of_floats(Function::Mean, &[f64::MAX, f64::MAX]), Some(f64::MAX));
    // Without the last term these are ties, which go to the even neighbour.
    let tie = f64::EPSILON / 2.0;
    assert_eq!(of_floats(Function::Sum, &[1.0, tie, 1e-200]), Some(1.0 + f64::EPSILON));
    assert_eq!(of_floats(Function::Sum, &[1.0 + f64::EPSILON, tie, -1e-200]), Some(1.0 + f64::EPSILON));
    assert_eq!(of_floats(Function::Sum, &[f64::NEG_INFINITY, 1.0]), Some(f64::NEG_INFINITY));
    assert!(of_floats(Function::Sum, &[f64::NEG_INFINITY, f64::INFINITY]).unwrap().is_nan());
}

#[test]
fn variance_survives_any_mean_and_any_scale() {
    for mean in [0.0, -1e9, 1.8e15] {
        assert_eq!(of_floats(VARIANCE, &[mean - 1.0, mean, mean + 1.0]), Some(1.0));
    }
    for scale in [2f64.powi(1000), 2f64.powi(-1000), 5e-324] {
        assert_eq!(of_floats(STDDEV, &[scale, 2.0 * scale, 3.0 * scale]), Some(scale));
    }
    assert_eq!(of_floats(VARIANCE, &[0.1; 7]), Some(0.0));
    assert_eq!(of_floats(VARIANCE, &[0.1]), None);
    assert_eq!(of_floats(Function::Variance { sample: false, sqrt: false }, &[1.0, 2.0]), Some(0.25));
    assert!(of_floats(VARIANCE, &[1.0, f64::INFINITY]).unwrap().is_nan());
}

#[test]
fn covariance_uses_only_rows_with_both_values() {
    let x = array(Float64Array::from(vec![Some(1.0), Some(2.0), Some(3.0), None, Some(50.0)]));
    let y = array(Int32Array::from(vec![Some(-1), Some(-3), Some(-2), Some(9), None]));
    let arguments =
        [(0, DataType::Float64), (1, DataType::Int32)].map(|(index, data_type)| Argument { index, data_type });
    let call = |function| Call { function, arguments: arguments.to_vec(), filter: None, output: DataType::Float64 };
    let calls = [Function::Covariance { sample: true }, Function::Covariance { sample: false }, Function::Correlation];
    let aggregation = Aggregation::new(&[], &calls.map(call)).unwrap();
    let (_, values) = aggregation.evaluate(&page(&aggregation, &[], &[x, y])).unwrap();
    let values: Vec<f64> = values.iter().map(|value| value.as_primitive::<Float64Type>().value(0)).collect();
    assert_eq!(values, [-0.5, -1.0 / 3.0, -0.5]);
}

/// The expected values are DuckDB's.
#[test]
fn percentiles_round_as_duckdb_does() {
    let at = |fraction, interpolate, descending| Function::Percentile { fraction, interpolate, descending };
    let hundred: Vec<f64> = (0..100).map(f64::from).collect();
    let cases = [(at(0.07, false, false), 6.0), (at(0.07, false, true), 93.0), (at(0.25, true, true), 74.25)];
    let ends = [(at(0.0, false, false), 0.0), (at(1.0, false, false), 99.0), (at(1.0, true, false), 99.0)];
    for (function, expected) in cases.into_iter().chain(ends) {
        assert_eq!(of_floats(function, &hundred), Some(expected), "{function:?}");
    }
    assert_eq!(of_floats(MEDIAN, &[1.0, 1.0, 1.0, 2.0, 9.0, 9.0]), Some(1.5));
    assert_eq!(of_cents(at(0.87, true, false), &[101, 104], DataType::Decimal128(12, 2)), 103);
    assert_eq!(of_cents(at(0.3, true, false), &[-101, -104], DataType::Decimal128(12, 2)), -103);

    let times = |micros: &[i64]| array(TimestampMicrosecondArray::from(micros.to_vec()));
    assert_eq!(&apply(MEDIAN, times(&[1, 4]), times(&[]).data_type()).unwrap(), &times(&[3]));
    let letters = array(StringArray::from(vec!["b", "a"]));
    assert_eq!(&apply(MEDIAN, letters.clone(), &DataType::Utf8).unwrap(), &letters.slice(1, 1));
    assert!(Aggregation::new(&[], &[call(at(1.5, true, false), &DataType::Int64, &DataType::Float64)]).is_err());
}

#[test]
fn sketches_are_close_and_merge_exactly_on_both_sides_of_becoming_dense() {
    let aggregation =
        Aggregation::new(&[], &[call(Function::ApproxDistinct, &DataType::Int64, &DataType::Int64)]).unwrap();
    let sketch = |values: std::ops::Range<i64>| page(&aggregation, &[], &[array(Int64Array::from_iter_values(values))]);
    for distinct in [3, 30, 6_000, 8_000, 40_000, 1_000_000] {
        let parts = [sketch(0..distinct * 2 / 3), sketch(distinct / 3..distinct), sketch(0..1)];
        let merged = aggregation.combine(&parts).unwrap();
        assert_eq!(merged, sketch(0..distinct));
        let estimate = aggregation.evaluate(&merged).unwrap().1[0].as_primitive::<Int64Type>().value(0);
        assert!((estimate - distinct).abs() <= distinct / 40, "{estimate} for {distinct}");
    }
    assert!(sketch(0..30).batch().column(1).as_binary::<i32>().value(0).len() < 100);
}

#[test]
fn keys_that_share_a_hash_stay_apart_and_in_order() {
    const KEYS: i64 = 300_000;
    let numbers = array(Int64Array::from_iter_values(0..KEYS));
    let count = Call { function: Function::Count, arguments: vec![], filter: None, output: DataType::Int64 };
    for data_type in [DataType::Int32, DataType::Int64, DataType::Utf8] {
        let keys = arrow::compute::cast(&numbers, &data_type).unwrap();
        let aggregation = Aggregation::new(&[data_type], std::slice::from_ref(&count)).unwrap();
        let reversed = arrow::compute::take(&keys, &Int64Array::from_iter_values((0..KEYS).rev()), None).unwrap();
        let (forward, backward) = (page(&aggregation, &[keys], &[]), page(&aggregation, &[reversed], &[]));
        assert!(forward.hashes().windows(2).any(|pair| pair[0] == pair[1]), "no hashes collide");
        assert_eq!(forward, backward);

        let merged = aggregation.combine(&[forward.clone(), backward]).unwrap();
        let (keys, counts) = aggregation.evaluate(&merged).unwrap();
        assert_eq!(keys, aggregation.evaluate(&forward).unwrap().0);
        assert_eq!(&counts[0], &array(Int64Array::from(vec![2; KEYS as usize])));
    }
}

#[test]
fn no_rows_give_one_result_without_keys_and_none_with_them() {
    let functions = [Function::Count, Function::CountDistinct, Function::Sum, Function::Min, MEDIAN];
    let calls = functions.map(|function| call(function, &DataType::Int64, &DataType::Int64));
    let global = Aggregation::new(&[], &calls).unwrap();
    assert_eq!(global.grouper().finish(Some(0)).unwrap().rows(), 0);
    let expected = [Some(0), Some(0), None, None, None].map(|value| array(Int64Array::from(vec![value])));
    assert_eq!(global.empty_result().unwrap().1, expected);
    let only_nulls = page(&global, &[], &[new_null_array(&DataType::Int64, 3)]);
    assert_eq!(global.evaluate(&only_nulls).unwrap().1, expected);

    let (keys, values) = Aggregation::new(&[DataType::Utf8], &calls).unwrap().empty_result().unwrap();
    assert_eq!(keys.iter().chain(&values).map(|column| column.len()).collect::<Vec<_>>(), [0; 6]);
}

#[test]
fn calls_share_state_and_only_those_that_can_be_estimated_are_observed() {
    let columns = |functions: &[Function]| {
        let calls: Vec<_> = functions.iter().map(|&f| call(f, &DataType::Float64, &DataType::Float64)).collect();
        let aggregation = Aggregation::new(&[], &calls).unwrap();
        [aggregation.schema().fields().len(), aggregation.without_observations().schema().fields().len()]
    };
    assert_eq!(columns(&[STDDEV, Function::Sum, Function::Mean, Function::Count, VARIANCE]), columns(&[STDDEV]));
    assert_eq!(columns(&[STDDEV]), [6, 5]);
    assert_eq!(columns(&[Function::CountDistinct, Function::SumDistinct]), [2, 2]);
}

/// An expected failure: see `journal/bugs/estimates-one-seq-two-versions.md`.
#[test]
#[should_panic(expected = "the order of the merges shows")]
fn observations_do_not_depend_on_the_order_of_the_merges() {
    let aggregation = Aggregation::new(&[], &[call(Function::Sum, &DataType::Float64, &DataType::Float64)]).unwrap();
    let [a, b, c] = [0.1, 0.2, 0.3].map(|value| {
        let mut grouper = aggregation.grouper();
        grouper.update(1, &[], &[array(Float64Array::from(vec![value]))], &[]).unwrap();
        grouper.finish(Some(0)).unwrap()
    });
    let merge = |one, other| aggregation.combine(&[one, other]).unwrap();
    let left_first = merge(merge(a.clone(), b.clone()), c.clone());
    assert!(left_first == merge(a, merge(b, c)), "the order of the merges shows");
}
