//! Random tables, aggregated by this module and by the plainest code that could do it.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use num_bigint::BigInt;
use rand::prelude::*;

use super::random::{self, RandomTable, bytes, merge_somehow};
use super::{MEDIAN, STDDEV, call};
use crate::aggregate::{Aggregation, Argument, Call, Formula, Function, Measure};

/// A value that compares as in SQL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum SqlValue {
    Null,
    Integer(i128),
    /// A finite float, in units of the least one.
    Float(BigInt),
    Text(String),
}

fn cell(column: &ArrayRef, row: usize) -> SqlValue {
    match column.data_type() {
        _ if column.is_null(row) => SqlValue::Null,
        DataType::Int32 => SqlValue::Integer(column.as_primitive::<Int32Type>().value(row).into()),
        DataType::Int64 => SqlValue::Integer(column.as_primitive::<Int64Type>().value(row).into()),
        DataType::Decimal128(..) => SqlValue::Integer(column.as_primitive::<Decimal128Type>().value(row)),
        DataType::Float64 => SqlValue::Float(exactly(column.as_primitive::<Float64Type>().value(row))),
        _ => SqlValue::Text(column.as_string::<i32>().value(row).into()),
    }
}

/// In units of 2⁻¹⁰⁷⁴. Infinities and NaN lie beyond all the rest.
fn exactly(value: f64) -> BigInt {
    let value = if value.is_nan() { f64::NAN.abs() } else { value };
    let (exponent, fraction) = (value.abs().to_bits() >> 52, value.to_bits() % (1 << 52));
    let magnitude = if exponent == 0 { fraction.into() } else { BigInt::from(fraction + (1 << 52)) << (exponent - 1) };
    if value < 0.0 { -magnitude } else { magnitude }
}

/// The double nearest to `units` × 2⁻¹⁰⁷⁴, by way of the standard library's correctly rounded parser.
fn nearest(units: &BigInt) -> f64 {
    format!("{}e-1074", units * BigInt::from(5).pow(1074)).parse().unwrap()
}

fn random_table(random: &mut StdRng) -> RandomTable {
    let rows = *[1, 30, 400, 3000].choose(random).unwrap();
    let keys = random.random_range(0..4);
    let column = |kind: usize, random: &mut StdRng| match kind {
        0 => random::integers(rows, random),
        1 => random::small_integers(rows, random),
        2 => random::decimals(rows, 12, random),
        3 => random::decimals(rows, 33, random),
        4 => random::floats(rows, random),
        _ => random::strings(rows, random),
    };
    let mut columns: Vec<_> = (0..keys).map(|_| column(random.random_range(0..6), random)).collect();
    columns.extend((0..6).map(|kind| column(kind, random)));
    RandomTable { columns, keys, filter: random::booleans(rows, random) }
}

/// Every function that has an exact answer, on every argument that it takes, with and without the filter.
fn every_call(table: &RandomTable) -> Vec<Call> {
    use Function::*;
    let lower_quartile = Percentile { fraction: 0.25, interpolate: false, descending: false };
    let mut calls = vec![Call { function: Count, arguments: vec![], filter: None, output: DataType::Int64 }];
    for (index, column) in table.columns[table.keys..].iter().enumerate() {
        let input = column.data_type();
        let sum = match input {
            DataType::Float64 => Some(DataType::Float64),
            DataType::Decimal128(..) => Some(DataType::Decimal128(38, 2)),
            DataType::Utf8 => None,
            _ => Some(DataType::Decimal128(38, 0)),
        };
        let mut own = [Min, Max, lower_quartile].map(|function| call(function, input, input)).to_vec();
        own.extend([Count, CountDistinct].map(|function| call(function, input, &DataType::Int64)));
        own.extend(sum.iter().flat_map(|sum| [Sum, SumDistinct].map(|function| call(function, input, sum))));
        calls.extend(own.into_iter().map(|call| Call { arguments: arguments(table, &[index]), ..call }));
    }
    let filtered: Vec<Call> = calls.iter().map(|call| Call { filter: Some(0), ..call.clone() }).collect();
    [calls, filtered].concat()
}

fn arguments(table: &RandomTable, indices: &[usize]) -> Vec<Argument> {
    let argument =
        |&index: &usize| Argument { index, data_type: table.columns[table.keys + index].data_type().clone() };
    indices.iter().map(argument).collect()
}

fn plan(table: &RandomTable, calls: &[Call]) -> Aggregation {
    let key_types: Vec<_> = table.columns[..table.keys].iter().map(|key| key.data_type().clone()).collect();
    Aggregation::new(&key_types, calls).unwrap()
}

fn naive_groups(table: &RandomTable) -> BTreeMap<Vec<SqlValue>, Vec<usize>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for row in 0..table.filter.len() {
        groups.entry(table.columns[..table.keys].iter().map(|key| cell(key, row)).collect()).or_default().push(row);
    }
    groups
}

fn naive_value(table: &RandomTable, call: &Call, rows: &[usize]) -> SqlValue {
    let passes = |row: &&usize| call.filter.is_none() || (table.filter.is_valid(**row) && table.filter.value(**row));
    let value = |&row: &usize| match call.arguments.first() {
        Some(argument) => cell(&table.columns[table.keys + argument.index], row),
        None => SqlValue::Integer(1),
    };
    let mut values: Vec<SqlValue> =
        rows.iter().filter(passes).map(value).filter(|value| *value != SqlValue::Null).collect();
    values.sort();
    if matches!(call.function, Function::CountDistinct | Function::SumDistinct) {
        values.dedup();
    }
    match call.function {
        Function::Count | Function::CountDistinct => SqlValue::Integer(values.len() as i128),
        _ if values.is_empty() => SqlValue::Null,
        Function::Min => values[0].clone(),
        Function::Max => values[values.len() - 1].clone(),
        Function::Percentile { .. } => values[values.len().div_ceil(4) - 1].clone(),
        _ => naive_sum(&values),
    }
}

fn naive_sum(values: &[SqlValue]) -> SqlValue {
    let (mut integer, mut finite, mut special) = (0, BigInt::ZERO, 0.0);
    let specials = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY].map(|value| (exactly(value), value));
    for value in values {
        match value {
            SqlValue::Float(units) => match specials.iter().find(|special| special.0 == *units) {
                Some((_, value)) => special += value,
                None => finite += units,
            },
            SqlValue::Integer(value) => integer += value,
            other => panic!("{other:?} cannot be added"),
        }
    }
    match values[0] {
        SqlValue::Integer(_) => SqlValue::Integer(integer),
        _ => SqlValue::Float(exactly(if special == 0.0 { nearest(&finite) } else { special })),
    }
}

#[test]
fn every_value_is_the_naive_one_to_the_bit() {
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = random_table(random);
        let calls = every_call(&table);
        let aggregation = plan(&table, &calls);
        let page = table.aggregate(&aggregation, random);
        let (keys, values) = aggregation.evaluate(&page).unwrap();

        let mut groups = naive_groups(&table);
        for group in 0..page.rows() {
            let key: Vec<SqlValue> = keys.iter().map(|key| cell(key, group)).collect();
            let rows = groups.remove(&key).unwrap_or_else(|| panic!("seed {seed}: {key:?} is false or repeated"));
            for (call, values) in calls.iter().zip(&values) {
                assert_eq!(values.data_type(), &call.output);
                assert_eq!(cell(values, group), naive_value(&table, call, &rows), "seed {seed}: {call:?}");
            }
        }
        assert!(groups.is_empty(), "seed {seed}: groups are missing");
    }
}

#[test]
fn a_page_has_the_same_bytes_however_it_came_about() {
    for seed in 100..160 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = random_table(random);
        let mut calls = every_call(&table);
        let more = [(STDDEV, &[4][..]), (MEDIAN, &[4]), (Function::Correlation, &[4, 1])];
        for (function, indices) in more.into_iter().chain([(Function::ApproxDistinct, &[5][..])]) {
            calls.push(Call {
                function,
                arguments: arguments(&table, indices),
                filter: None,
                output: DataType::Float64,
            });
        }
        let aggregation = plan(&table, &calls);
        let first = bytes(&table.aggregate(&aggregation, random));
        for _ in 0..3 {
            assert!(bytes(&table.aggregate(&aggregation, random)) == first, "seed {seed}");
        }
    }
}

#[test]
fn observations_say_what_each_observed_block_added() {
    for seed in 200..230 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = random_table(random);
        let on = |function, index| Call {
            function,
            arguments: arguments(&table, &[index]),
            filter: None,
            output: DataType::Float64,
        };
        let aggregation = plan(&table, &[on(Function::Max, 1), on(STDDEV, 1), on(Function::Mean, 2)]);
        let variance = Formula::Variance { count: 1, sum: 2, squares: 3, sample: true, sqrt: true };
        assert_eq!(aggregation.formulas(), [None, Some(variance), Some(Formula::Mean { count: 4, sum: 5 })]);
        assert_eq!(aggregation.measures()[..4], [Measure::Rows, Measure::Count, Measure::Sum, Measure::SumOfSquares]);

        let rows: Vec<u32> = (0..table.filter.len() as u32).collect();
        let block_rows = rows.len().div_ceil(9);
        let is_observed = |block: &u32| block % 3 != 1;
        let chunk = |(rows, block)| table.chunk(&aggregation, rows, Some(block).filter(is_observed), random);
        let pages = rows.chunks(block_rows).zip(0..).map(chunk).collect();
        let page = merge_somehow(&aggregation, pages, random);

        let table = &table;
        let measure = |rows: &[usize]| {
            let numbers = |index: usize| {
                rows.iter().filter_map(move |&row| match cell(&table.columns[table.keys + index], row) {
                    SqlValue::Integer(value) => Some(value),
                    _ => None,
                })
            };
            let (x, cents): (Vec<_>, Vec<_>) = (numbers(1).collect(), numbers(2).collect());
            let (sum, squares) = (x.iter().sum::<i128>() as f64, x.iter().map(|x| x * x).sum::<i128>() as f64);
            let money = cents.iter().sum::<i128>() as f64 / 100.0;
            vec![rows.len() as f64, x.len() as f64, sum, squares, cents.len() as f64, money]
        };
        let (groups, keys) = (naive_groups(table), aggregation.evaluate(&page).unwrap().0);
        let (totals, observations) = (aggregation.totals(&page), aggregation.observations(&page).unwrap());
        for group in 0..page.rows() {
            let rows = &groups[&keys.iter().map(|key| cell(key, group)).collect::<Vec<_>>()];
            assert_eq!(totals.iter().map(|measure| measure[group]).collect::<Vec<_>>(), measure(rows));
            let block_of = |row: &usize| (row / block_rows) as u32;
            let blocks: BTreeSet<u32> = rows.iter().map(block_of).filter(is_observed).collect();
            let within = |block| rows.iter().copied().filter(|row| block_of(row) == block).collect::<Vec<_>>();
            let expected: Vec<_> = blocks.into_iter().map(|block| (block, measure(&within(block)))).collect();
            let found: Vec<_> = observations.of(group).map(|entry| (entry.block, entry.measures.to_vec())).collect();
            assert_eq!(found, expected, "seed {seed}");
        }
    }
}
