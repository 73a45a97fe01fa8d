//! Chunks of a real block's size, which take the radix sorts, the bitmap and the short strings' paths.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{AsArray, Float64Array, Int64Array, StringArray};
use arrow::datatypes::DataType::{Int64, Utf8};
use arrow::datatypes::Int64Type;
use rand::prelude::*;

use super::*;

/// The page of some rows, which must be the same if they come in five chunks.
fn page_however_chunked(aggregation: &Aggregation, keys: &[i64], values: ArrayRef) -> Page {
    let (keys, fifth) = (array(Int64Array::from(keys.to_vec())), keys.len() / 5);
    let part = |start, rows| page(aggregation, &[keys.slice(start, rows)], &[values.slice(start, rows)]);
    let whole = part(0, keys.len());
    assert!(aggregation.combine(&Vec::from_iter((0..5).map(|n| part(n * fifth, fifth)))).unwrap() == whole);
    whole
}

#[test]
fn distinct_values_of_any_range_are_counted_and_ranked() {
    let mut random = StdRng::seed_from_u64(1);
    let median = Function::Percentile { fraction: 0.5, interpolate: false, descending: false };
    let calls = [Function::CountDistinct, median].map(|function| call(function, &Int64, &Int64));
    let aggregation = Aggregation::new(&[Int64], &calls).unwrap();
    for bits in [1, 12, 18, 29, 30, 41, 42, 64] {
        let pool: Vec<i64> = (0..4000).map(|_| random.random::<i64>() >> (64 - bits)).collect();
        let keys: Vec<i64> = (0..20_000).map(|_| random.random_range(0..6)).collect();
        // One group has only NULLs.
        let values = keys.iter().map(|&key| pool.choose(&mut random).copied().filter(|it| key != 2 && it % 7 != 3));
        let values: Vec<Option<i64>> = values.collect();
        let page = page_however_chunked(&aggregation, &keys, array(Int64Array::from(values.clone())));
        let (groups, found) = aggregation.evaluate(&page).unwrap();
        assert_eq!(page.rows(), 6);
        for (row, group) in groups[0].as_primitive::<Int64Type>().values().iter().enumerate() {
            let mut own: Vec<i64> =
                keys.iter().zip(&values).filter_map(|(key, it)| it.filter(|_| key == group)).collect();
            own.sort_unstable();
            let cell = |call: usize| found[call].as_primitive::<Int64Type>().iter().nth(row).unwrap();
            assert_eq!(cell(0), Some(BTreeSet::from_iter(&own).len() as i64), "{bits} bits");
            assert_eq!(cell(1), own.get(own.len().saturating_sub(1) / 2).copied(), "{bits} bits");
        }
    }
}

#[test]
fn a_chunk_that_is_grouped_in_steps_gives_the_same_page() {
    let aggregation = Aggregation::new(&[Int64], &[call(Function::Sum, &Int64, &Int64)]).unwrap();
    let values = array(Int64Array::from_iter_values(0..1_500_000));
    let keys = array(Int64Array::from_iter_values((0..1_500_000).map(|row| row % 1_200_000 * 99)));
    let [at_once, in_steps] = [1_500_000, 100_000].map(|rows| {
        let mut grouper = aggregation.grouper();
        for start in (0..keys.len()).step_by(rows) {
            grouper.update(rows, &[keys.slice(start, rows)], &[values.slice(start, rows)], &[]).unwrap();
            grouper.mark_retired(&(start..start + rows).map(|row| row % 7 == 0).collect());
        }
        grouper.finish(None).unwrap()
    });
    assert!(at_once.rows() == 1_200_000 && in_steps == at_once);
}

#[test]
fn float_sums_have_the_same_bytes_on_either_side_of_128_bits() {
    let mut random = StdRng::seed_from_u64(3);
    let aggregation =
        Aggregation::new(&[Int64], &[call(Function::Sum, &DataType::Float64, &DataType::Float64)]).unwrap();
    for (least, span) in (-40..0).flat_map(|least| [0, 30, 42, 55, 68, 70, 72, 74].map(|span| (least, span))) {
        let keys = Vec::from_iter((0..100).map(|row| row % 7));
        let mut value = |key: i64| {
            let sign = if key == 0 || key > 1 && random.random() { -1.0 } else { 1.0 };
            let digits = *[0.0, 1.0, 2.0 - f64::EPSILON, 1.0 + random.random::<f64>()].choose(&mut random).unwrap();
            sign * digits * 2.0_f64.powi(least + span * random.random_range(0..2))
        };
        let mut values = Vec::from_iter(keys.iter().map(|&key| value(key)));
        values[..8].fill(0.0);
        let quick = page_however_chunked(&aggregation, &keys, array(Float64Array::from(values.clone())));
        // Two far values that cancel leave only the general way.
        (values[0], values[7]) = (1e300, -1e300);
        let keys = array(Int64Array::from(keys));
        assert!(quick == page(&aggregation, &[keys], &[array(Float64Array::from(values))]), "{least} + {span}");
    }
}

#[test]
fn so_many_keys_that_hashes_collide_each_keep_their_least_string() {
    let mut random = StdRng::seed_from_u64(2);
    let strings = [None, Some(""), Some("express"), Some("express\0"), Some("é"), Some("fifteen letters")];
    let keys: Vec<i64> = (0..600_000).map(|_| random.random_range(0..400_000) << 20).collect();
    let values: Vec<Option<&str>> = keys.iter().map(|_| *strings.choose(&mut random).unwrap()).collect();
    let mut expected: BTreeMap<i64, Option<&str>> = BTreeMap::new();
    for (&key, &value) in keys.iter().zip(&values) {
        let least = expected.entry(key).or_default();
        *least = least.iter().copied().chain(value).min();
    }
    let aggregation = Aggregation::new(&[Int64], &[call(Function::Min, &Utf8, &Utf8)]).unwrap();
    let page = page_however_chunked(&aggregation, &keys, array(StringArray::from(values)));
    assert!(page.hashes().windows(2).any(|pair| pair[0] == pair[1]));
    let (groups, found) = aggregation.evaluate(&page).unwrap();
    let groups = groups[0].as_primitive::<Int64Type>().values().iter().copied();
    assert!(page.rows() == expected.len() && BTreeMap::from_iter(groups.zip(found[0].as_string::<i32>())) == expected);
}

#[test]
fn skewed_keys_are_counted_once_however_often_they_leave_the_cache() {
    let mut random = StdRng::seed_from_u64(3);
    let aggregation = Aggregation::new(&[Int64], &[call(Function::Count, &Int64, &Int64)]).unwrap();
    for step in [1, 1 << 33] {
        let keys: Vec<i64> =
            (0..120_000).map(|_| random.random_range(0..1_i64 << 20) >> random.random_range(0..20_u32)).collect();
        let keys: Vec<i64> = keys.iter().map(|key| key * step).collect();
        let mut expected = BTreeMap::new();
        keys.iter().for_each(|key| *expected.entry(*key).or_insert(0) += 1);
        let page = page_however_chunked(&aggregation, &keys, array(Int64Array::from(keys.clone())));
        let (groups, counts) = aggregation.evaluate(&page).unwrap();
        let [groups, counts] = [&groups[0], &counts[0]].map(|it| it.as_primitive::<Int64Type>().values().to_vec());
        assert!(page.rows() == expected.len() && BTreeMap::from_iter(groups.into_iter().zip(counts)) == expected);
    }
}
