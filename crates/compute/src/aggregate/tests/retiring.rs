//! Marking retired rows gives the page that aggregating them apart does.

use arrow::array::{AsArray, BooleanArray, Float64Array, Int64Array};
use arrow::compute::{cast, filter, not};
use arrow::datatypes::DataType::{Dictionary, Float64, Int64, UInt16};
use rand::prelude::*;

use super::*;
use crate::aggregate::{Observe, RETIRED};

#[test]
fn one_pass_gives_the_page_of_two() {
    let mut random = StdRng::seed_from_u64(1);
    let mut calls = Vec::from(
        [Function::Mean, STDDEV, Function::Max, Function::Mode].map(|function| call(function, &Float64, &Float64)),
    );
    calls.push(call(Function::CountDistinct, &Float64, &Int64));
    calls.push(Call { filter: Some(0), ..call(Function::Sum, &Float64, &Float64) });
    let aggregation = Aggregation::new(&[Int64], &calls).unwrap();
    assert!(aggregation.can_mark_retired());
    // A percentile keeps its retired values, which only a second pass collects.
    assert!(!Aggregation::new(&[Int64], &[call(MEDIAN, &Float64, &Float64)]).unwrap().can_mark_retired());
    for (keys, retired_share) in [1, 40, 9000].into_iter().flat_map(|it| [0.0, 0.1, 1.0].map(|share| (it, share))) {
        let [mut together, mut own, mut retired] = [(); 3].map(|()| aggregation.grouper());
        for rows in [0, 7000, 3] {
            let key = array(Int64Array::from_iter_values((0..rows).map(|_| random.random_range(0..keys) << 20)));
            let mut value = || random.random_bool(0.9).then(|| f64::from(random.random_range(-50..50)) / 7.0);
            let values = array(Float64Array::from_iter((0..rows).map(|_| value())));
            let values = cast(&values, &Dictionary(UInt16.into(), Float64.into())).unwrap();
            let mut passes = || random.random_bool(0.9).then(|| random.random());
            let passed = array(BooleanArray::from_iter((0..rows).map(|_| passes())));
            let marks = BooleanArray::from(Vec::from_iter((0..rows).map(|_| random.random_bool(retired_share))));
            let every = BooleanArray::from(vec![true; rows]);
            for (grouper, mask) in [(&mut together, &every), (&mut own, &not(&marks).unwrap()), (&mut retired, &marks)]
            {
                let [key, values, passed] = [&key, &values, &passed].map(|column| filter(column, mask).unwrap());
                grouper.update(key.len(), &[key], &[values], &[passed.as_boolean().clone()]).unwrap();
            }
            together.mark_retired(marks.values());
        }
        let apart = [own.finish(None).unwrap(), retired.finish_observing(Some(Observe::Level(RETIRED))).unwrap()];
        assert!(together.finish(None).unwrap() == aggregation.combine(&apart).unwrap(), "{keys}, {retired_share}");
    }
}
