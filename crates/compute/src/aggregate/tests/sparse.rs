//! Sparse pages give the state and the observations that aggregating each chunk does, in far fewer bytes.

use arrow::array::{BooleanArray, Decimal128Array, Float64Array, Int32Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType::{Decimal128, Dictionary, Float64, Int32, UInt16, Utf8};
use rand::prelude::*;

use super::*;
use crate::aggregate::sparse::is_sparse;
use crate::aggregate::{Detail, Observe, READ_WHOLE, replicate_number};
use crate::runs::{decode, encode, used_bytes};

const MONEY: DataType = Decimal128(12, 2);

/// One random chunk of `rows` with so many `keys`, as an ordinary page and as one that may be sparse.
fn chunk(
    aggregation: &Aggregation,
    (rows, keys): (usize, i32),
    (observe, has_units): (Option<Observe>, bool),
    random: &mut StdRng,
) -> [Page; 2] {
    let mut draw =
        |end| Vec::from_iter((0..rows).map(|_| random.random_bool(0.97).then(|| random.random_range(0..end))));
    let ids = draw(keys);
    let names = StringArray::from_iter(ids.iter().map(|id| id.map(|id| "x".repeat(id as usize % 3))));
    let keys = [array(Int32Array::from(ids)), array(names)];
    let weights = array(Float64Array::from_iter(draw(4000).iter().map(|it| it.map(|it| f64::from(it) / 100.0))));
    let charges = Decimal128Array::from_iter(draw(4000).iter().map(|it| it.map(i128::from))).with_data_type(MONEY);
    let arguments = [cast(&weights, &Dictionary(UInt16.into(), Float64.into())).unwrap(), array(charges)];
    let filters = [BooleanArray::from_iter(draw(2).iter().map(|it| it.map(|it| it == 0)))];
    let units = match observe {
        Some(Observe::Level(level)) if has_units => {
            (0..rows).map(|_| replicate_number(level, random.random())).collect()
        }
        _ => Vec::new(),
    };
    [aggregation.grouper(), aggregation.sparse_grouper()].map(|mut grouper| {
        grouper.update(rows, &keys[..aggregation.keys.len()], &arguments, &filters).unwrap();
        grouper.assign_units(&units);
        grouper.finish_observing(observe).unwrap()
    })
}

#[test]
fn any_merges_of_sparse_pages_give_the_same_state_and_observations() {
    let mut calls = Vec::from([Function::Mean, STDDEV, Function::Max].map(|it| call(it, &Float64, &Float64)));
    let arguments = vec![Argument { index: 1, data_type: MONEY }];
    calls.push(Call { function: Function::Sum, arguments, filter: Some(0), output: Decimal128(22, 2) });
    let (mut sparse_chunks, mut sparse_results) = (0, 0);
    for seed in 0..48 {
        let random = &mut StdRng::seed_from_u64(seed);
        let aggregation = Aggregation::new(&[Int32, Utf8][..seed as usize % 3], &calls).unwrap();
        let (keys, has_units) = (*[30, 3000].choose(random).unwrap(), random.random());
        let (mut ordinary, mut sparse) = (Vec::new(), Vec::new());
        for _ in 0..12 {
            let observe = match random.random_range(0..30) {
                0 => None,
                1..4 => Some(Observe::Block(READ_WHOLE)),
                other => Some(Observe::Level(other % 4)),
            };
            let [one, other] = chunk(&aggregation, (random.random_range(0..300), keys), (observe, has_units), random);
            sparse_chunks += usize::from(is_sparse(&other));
            ordinary.push(one);
            sparse.push(other);
        }
        while sparse.len() > 1 {
            sparse.shuffle(random);
            let merged = aggregation.combine(&sparse.split_off(sparse.len().saturating_sub(3))).unwrap();
            sparse.push(decode(encode(&merged).unwrap()).unwrap());
        }
        sparse_results += usize::from(is_sparse(&sparse[0]));

        let range = crate::HashRange::of(u32::from(seed % 3 > 0), 2);
        let expected = aggregation.combine(&ordinary).unwrap().within(range);
        let found = aggregation.aggregated(sparse[0].within(range)).unwrap();
        assert_eq!(aggregation.evaluate(&found).unwrap(), aggregation.evaluate(&expected).unwrap(), "seed {seed}");
        let [found, expected] = [&found, &expected].map(|page| {
            let observations = aggregation.observations(page).unwrap();
            Vec::from_iter((0..page.rows()).flat_map(|row| observations.of(row).map(move |it| (row, it))))
        });
        assert_eq!(found.len(), expected.len(), "seed {seed}");
        for ((row, found), (expected_row, expected)) in found.into_iter().zip(expected) {
            assert_eq!((row, found.block), (expected_row, expected.block), "seed {seed}");
            let mut pairs = found.measures.iter().zip(expected.measures);
            assert!(pairs.all(|(a, b)| (a - b).abs() <= 1e-13 * b), "seed {seed}: {found:?}, {expected:?}");
        }
    }
    assert!(sparse_chunks > 200 && sparse_results > 4, "{sparse_chunks}, {sparse_results}");
}

#[test]
fn whole_levels_that_are_counted_as_one_have_the_same_moments() {
    let aggregation = Aggregation::new(&[Int32], &[call(Function::Mean, &Float64, &Float64)]).unwrap();
    let random = &mut StdRng::seed_from_u64(1);
    for has_units in [false, true] {
        let of_level =
            |level: u8| chunk(&aggregation, (900, 300), (Some(Observe::Level(level % 5)), has_units), random);
        let (ordinary, sparse): (Vec<_>, Vec<_>) = (0..10).map(of_level).map(|[one, other]| (one, other)).unzip();
        let expected = aggregation.combine(&ordinary).unwrap();
        let mixed = [&ordinary[..5], &sparse[5..]].concat();
        let found = aggregation.combine_keeping(&mixed, Detail::AboveLevels(3)).unwrap();
        assert!(used_bytes(&found) < used_bytes(&expected));
        for (row, levels) in (0..expected.rows()).flat_map(|row| [3, 4, 5].map(|levels| (row, levels))) {
            let [found, expected] = [&found, &expected].map(|page| {
                let it = aggregation.moments().sum(aggregation.observations(page).unwrap().of(row), 0..levels);
                [it.total(0), it.total(2), it.product(2, 2), it.cube(2), it.clusters_seen as f64]
            });
            assert!(
                found.iter().zip(expected).all(|(a, b)| (a - b).abs() <= 1e-12 * b.abs()),
                "{found:?}, {expected:?}"
            );
        }
    }
}

#[test]
fn a_group_of_a_row_or_two_costs_about_what_its_key_and_its_rows_do() {
    let aggregation = Aggregation::new(&[Int32], &[call(STDDEV, &Float64, &Float64)]).unwrap();
    let random = &mut StdRng::seed_from_u64(1);
    let [_, page] = chunk(&aggregation, (60_000, 50_000), (Some(Observe::Level(3)), false), random);
    assert!(encode(&page).unwrap().len() < 3 * (page.rows() + 60_000));

    let [ordinary, dense] = chunk(&aggregation, (60_000, 500), (Some(Observe::Level(3)), false), random);
    assert_eq!(ordinary, dense);
}
