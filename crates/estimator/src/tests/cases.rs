//! Tests of single answers: what is scaled, what gets no interval, and when a job may stop.

use std::sync::Arc;

use arrow::array::{Array, TimestampSecondArray};
use firstlight_compute::Precision;

use super::log::{Rng, Row, log};
use super::query::{COUNT, JOB, Job, LATE_RATE, MAX, MEAN, SUM, TestQuery, day_bounds, formula, plain};
use crate::strata::Strata;
use crate::{Reason, precision};

fn steady() -> TestQuery {
    TestQuery::new(log(&[1000; 300], 1, |rng, _| Some(rng.row(4))), false)
}

#[test]
fn totals_are_scaled_and_the_rest_is_as_read() {
    let (query, outputs) = (steady(), [plain("n", COUNT), plain("mean", MEAN), plain("max", MAX)]);
    let (exact, (shown, _)) = (query.exact(&outputs), query.estimate(JOB, 30, &outputs, None));
    assert_eq!(shown.values[0].iter().sum::<f64>(), 300_000.0);
    for row in 0..4 {
        assert!((shown.values[1][row] / exact.values[1][row] - 1.0).abs() < 0.05);
        assert!(shown.values[2][row] <= exact.values[2][row]);
    }
}

#[test]
fn a_missing_interval_has_its_reason() {
    let query = steady();
    let reason = |chunks, output| {
        let column = query.estimate(JOB, chunks, &[output], None).1.columns.remove(0);
        assert_eq!(column.reason.is_some(), column.low.null_count() > 0);
        column.reason
    };
    assert_eq!(reason(15, plain("n", COUNT)), Some(Reason::FewBlocks));
    assert_eq!(reason(16, plain("n", COUNT)), None);
    assert_eq!(reason(1, formula("range", &[MEAN, MAX], |calls| calls[1] - calls[0])), Some(Reason::Extreme));
    assert_eq!(reason(32, formula("pole", &[MEAN], |calls| 1.0 / (calls[0] - 10.0))), Some(Reason::Erratic));
    assert_eq!(reason(32, formula("nan", &[MEAN], |calls| (-calls[0]).sqrt())), Some(Reason::NoValue));

    let lone =
        TestQuery::new(log(&[10; 300], 1, |rng, at| Some(Row { key: (at * 300.0) as i64, ..rng.row(1) })), false);
    assert_eq!(lone.estimate(JOB, 64, &[plain("n", COUNT)], None).1.columns[0].reason, Some(Reason::RareGroup));
    let heavy_tailed = |groups| {
        TestQuery::new(log(&[100; 300], 1, |rng, _| Some(Row { amount: rng.pareto(0.5), ..rng.row(groups) })), false)
    };
    let sum = [plain("sum", SUM)];
    // The extreme blocks hold nearly all of such a sum, so it can be bounded once they are in.
    let few = heavy_tailed(4);
    let [before, after] = [47, 48].map(|chunks| few.estimate(JOB, chunks, &sum, None).1.columns.remove(0));
    assert_eq!([before.reason, after.reason], [Some(Reason::ExtremeBlocks), None]);
    for (row, exact) in few.exact(&sum).values[0].iter().enumerate() {
        assert!((after.low.value(row)..=after.high.value(row)).contains(exact));
    }
    let unbounded = heavy_tailed(16).estimate(Job { has_statistics: false, ..JOB }, 48, &sum, None).1;
    assert_eq!(unbounded.columns[0].reason, Some(Reason::Unbounded));
}

#[test]
fn a_rate_that_has_only_been_zero_is_not_certain() {
    let query = TestQuery::new(log(&[100; 300], 1, |rng, _| Some(Row { is_late: false, ..rng.row(1) })), false);
    let column = query.estimate(JOB, 100, &[plain("late_rate", LATE_RATE)], None).1.columns.remove(0);
    assert_eq!(column.low.value(0), 0.0);
    assert!((2.0..4.0).contains(&(column.high.value(0) * 100.0)), "about three in the blocks read");
}

#[test]
fn a_mean_is_a_proportion_only_if_its_values_are_zero_or_one() {
    // Either way the mean is 0.02, and each block's sum is a whole number that is less than its count of rows.
    let precision_with = |amount: f64| {
        let row = |rng: &mut Rng, _| {
            Some(Row { amount: if rng.unit() < 0.02 / amount { amount } else { 0.0 }, ..rng.row(1) })
        };
        let (query, job) = (TestQuery::new(log(&[400; 300], 1, row), false), Job { until_error: Some("3%"), ..JOB });
        precision(&query.estimate(job, 290, &[plain("mean", MEAN)], None).1.grades, crate::MIN_GROUP_SHARE)
    };
    assert_eq!(precision_with(1.0), Precision::Sufficient);
    assert_ne!(precision_with(2.0), Precision::Sufficient);
}

#[test]
fn a_day_of_one_block_is_read_at_once_and_is_then_exact() {
    let mut blocks = log(&[500; 1200], 1, |rng, _| Some(rng.row(1)));
    blocks.truncate(20 * 40 + 1);
    let (query, outputs) = (TestQuery::new(blocks, true), [plain("mean", MEAN)]);
    let exact = query.exact(&outputs);
    for seed in 0..20 {
        let (shown, intervals) = query.estimate(Job { seed, ..JOB }, 32, &outputs, None);
        assert_eq!(shown.groups.len(), 21);
        let (row, mean) = (shown.places()[&(0, 20)], exact.values[0][exact.places()[&(0, 20)]]);
        assert_eq!([&intervals.columns[0].low, &intervals.columns[0].high].map(|end| end.value(row)), [mean; 2]);
    }
}

#[test]
fn two_million_blocks_are_apportioned_to_their_days() {
    // Blocks of one row, each lasting two seconds, of which every 43,200th straddles midnight.
    let times =
        |offset: i64| Arc::new(TimestampSecondArray::from_iter_values((0..2_000_000).map(|it| 2 * it + offset)));
    let needed = Vec::from_iter(0..2_000_000);
    let strata = Strata::new(
        &[day_bounds(times(1), times(2))],
        &crate::BlockStatistics::default().pieces(&needed.iter().copied().collect(), &|_| 1),
    )
    .unwrap()
    .unwrap();
    assert_eq!(strata.block_totals().len(), 47);
    assert_eq!(strata.block_totals().iter().filter(|day| (day.weight - 43_200.0).abs() < 1e-6).count(), 45);
    assert_eq!([43_198, 43_199, 43_200].map(|block| strata.shares_of(block, 1).count()), [1, 2, 1]);
}

#[test]
fn precision_rises_with_the_blocks_read() {
    let query = steady();
    let at = |chunks, until_error, outputs: &[_]| {
        precision(&query.estimate(Job { until_error, ..JOB }, chunks, outputs, None).1.grades, crate::MIN_GROUP_SHARE)
    };
    let outputs = [plain("n", COUNT), plain("max", MAX)];
    assert_eq!(at(8, Some("50%"), &outputs), Precision::Imprecise);
    assert_eq!(at(200, Some("50%"), &outputs), Precision::Usable, "a whole group could still be unread");
    assert_eq!(at(200, Some("1%"), &outputs), Precision::Usable);
    assert_eq!(at(290, Some("1%"), &outputs), Precision::Sufficient);
    assert_eq!(at(290, None, &outputs), Precision::Usable);
    assert_eq!(at(1, Some("50%"), &outputs[1..]), Precision::Usable, "nothing to wait for, and nothing to stop at");
}
