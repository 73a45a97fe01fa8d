//! The gate on the intervals' coverage probability, by Monte Carlo: over many seeds, at least 90% of the intervals
//! contain the exact value, and at most 1% miss it by over three half-widths. Run with `--nocapture` to see the
//! figures.

use std::f64::consts::TAU;

use arrow::array::Array;
use firstlight_compute::Precision;

use super::log::{Rng, Row, log};
use super::query::{self, COUNT, Evaluated, Job, LATE_RATE, MEAN, STDDEV, SUM, TestQuery, formula, plain};
use crate::{Intervals, OutputColumn, precision};

const SEEDS: u64 = 200;
/// The gate is meant for a few dozen runs, so the first seeds must pass it by themselves too.
const FEW_SEEDS: u64 = 40;
const JOB: Job = Job { until_error: Some("10%"), ..query::JOB };
const EVEN: [u64; 600] = [1500; 600];
/// How many chunks are in each of a job's answers.
const CUTS: [u32; 12] = [1, 8, 16, 24, 32, 48, 64, 96, 128, 200, 300, 450];

/// For each of some intervals, the distance from its midpoint to the exact value, in half-widths.
#[derive(Default)]
pub struct Misses(pub Vec<f64>);

impl Misses {
    pub fn of(exact: &Evaluated, (shown, intervals): &(Evaluated, Intervals)) -> Misses {
        let (places, mut misses) = (exact.places(), Vec::new());
        for (column, exact) in intervals.columns.iter().zip(&exact.values) {
            for (row, group) in shown.groups.iter().enumerate().filter(|(row, _)| column.low.is_valid(*row)) {
                let (low, high, exact) = (column.low.value(row), column.high.value(row), exact[places[group]]);
                misses.push((exact - (low + high) / 2.0).abs() / ((high - low) / 2.0 + 1e-9 * exact.abs() + 1e-300));
            }
        }
        Misses(misses)
    }

    pub fn covered_and_far_off(&self) -> (f64, f64) {
        (self.share(|miss| miss <= 1.0), self.share(|miss| miss > 3.0))
    }

    fn share(&self, test: fn(f64) -> bool) -> f64 {
        self.0.iter().filter(|&&miss| test(miss)).count() as f64 / self.0.len() as f64
    }
}

/// Whether every group with 0.1% of the rows is shown, and 90% of their cells are known to within 5%.
pub fn is_usable(outputs: &[OutputColumn<'_>], exact: &Evaluated, (shown, intervals): &(Evaluated, Intervals)) -> bool {
    let (places, least) = (shown.places(), 0.001 * exact.rows.iter().sum::<f64>());
    let mut cells = Vec::new();
    for (place, group) in exact.groups.iter().enumerate().filter(|(place, _)| exact.rows[*place] >= least) {
        let Some(&row) = places.get(group) else { return false };
        for (nth, column) in intervals.columns.iter().enumerate() {
            let x = exact.values[nth][place];
            let size = if outputs[nth].name.ends_with("_rate") { (x * (1.0 - x)).sqrt().max(0.02) } else { x.abs() };
            let error = (shown.values[nth][row] - x).abs().max((column.high.value(row) - column.low.value(row)) / 2.0);
            cells.push((exact.rows[place], f64::from(column.low.is_valid(row) && error <= 0.05 * size)));
        }
    }
    let passes =
        |weight: fn(f64) -> f64| cells.iter().map(|&(rows, good)| weight(rows) * (good - 0.9)).sum::<f64>() >= 0.0;
    passes(|_| 1.0) && passes(|rows| rows)
}

/// Whether 90% of the rows shown belong among as many largest groups, within 5%, and have a count known that well.
fn is_usable_top(exact: &Evaluated, (shown, intervals): &(Evaluated, Intervals)) -> bool {
    let (places, mut ranked, counts) = (exact.places(), exact.rows.clone(), &intervals.columns[0]);
    ranked.sort_by(|a, b| b.total_cmp(a));
    let is_good = |&row: &usize| {
        let count = exact.rows[places[&shown.groups[row]]];
        let error = (shown.rows[row] - count).abs().max((counts.high.value(row) - counts.low.value(row)) / 2.0);
        counts.low.is_valid(row) && error <= 0.05 * count && count >= 0.95 * ranked[shown.groups.len() - 1]
    };
    10 * (0..shown.groups.len()).filter(is_good).count() >= 9 * shown.groups.len()
}

/// Holds each job's first intervals, first usable answer and stopped answer to the gate, and then all its answers
/// together. Returns the median chunks until an answer is usable.
fn check(name: &str, queries: &[TestQuery], job: Job, outputs: &[OutputColumn<'_>], top: Option<usize>) -> u32 {
    let (mut misses, mut misses_of_few): ([Misses; 4], [Misses; 4]) = Default::default();
    let (mut waits, mut usable_too_soon) = (Vec::new(), 0);
    for (query, nth) in queries.iter().zip(0..) {
        let exact = query.exact(outputs);
        for seed in (nth..SEEDS).step_by(queries.len()) {
            let answers =
                CUTS.map(|chunks| query.estimate(Job { seed, until_error: None, ..job }, chunks, outputs, top));
            let is_usable = |it| if top.is_some() { is_usable_top(&exact, it) } else { is_usable(outputs, &exact, it) };
            let usable = answers.iter().rposition(|answer| !is_usable(answer)).map_or(0, |at| at + 1);
            waits.push(CUTS.get(usable).copied().unwrap_or(query.blocks()));
            let precision = |(_, intervals): &(Evaluated, Intervals)| {
                precision(&intervals.grades, top.map_or(crate::MIN_GROUP_SHARE, |_| 0.0))
            };
            usable_too_soon +=
                u64::from(answers[..usable].iter().any(|answer| precision(answer) > Precision::Imprecise));

            let stopping = Job { seed, ..job };
            let mut stopping = CUTS.iter().map(|&chunks| query.estimate(stopping, chunks, outputs, top));
            let stopped = stopping.find(|answer| precision(answer) == Precision::Sufficient);
            let of = |answer| Misses::of(&exact, answer).0;
            let found: [Vec<f64>; 4] = [
                answers.iter().map(of).find(|misses| !misses.is_empty()).unwrap_or_default(),
                answers.get(usable).into_iter().flat_map(of).collect(),
                stopped.iter().flat_map(of).collect(),
                answers.iter().flat_map(of).collect(),
            ];
            for (kind, found) in found.iter().enumerate() {
                misses[kind].0.extend(found);
                misses_of_few[kind].0.extend(found.iter().filter(|_| seed < FEW_SEEDS));
            }
        }
    }
    waits.sort_unstable();
    let shares = misses.each_ref().map(Misses::covered_and_far_off);
    let shown = shares.map(|(covered, far_off)| format!("{:5.1} {:3.1}", 100.0 * covered, 100.0 * far_off)).join(" | ");
    println!("{name:28} usable at {:3} | {shown} | usable too soon {usable_too_soon}", waits[waits.len() / 2]);
    assert!(!misses[3].0.is_empty(), "{name} never had an interval");
    for (seeds, misses) in [(SEEDS, &misses), (FEW_SEEDS, &misses_of_few)] {
        let shares = misses.each_ref().map(Misses::covered_and_far_off);
        let fails = shares.iter().any(|&(covered, far_off)| covered < 0.9 || far_off > 0.01);
        assert!(!fails, "{name} fails the gate on {seeds} seeds: {shares:?}");
    }
    assert!(usable_too_soon <= SEEDS / 10, "{name} was graded usable before it was");
    waits[waits.len() / 2]
}

pub fn usual() -> Vec<OutputColumn<'static>> {
    let ratio = formula("ratio", &[SUM, COUNT], |calls| calls[0] / calls[1]);
    vec![plain("n", COUNT), plain("late_rate", LATE_RATE), plain("sum", SUM), plain("spread", STDDEV), ratio]
}

fn query(row: impl FnMut(&mut Rng, f64) -> Option<Row>) -> [TestQuery; 1] {
    [TestQuery::new(log(&EVEN, 1, row), false)]
}

pub fn drifting(rng: &mut Rng, at: f64) -> Option<Row> {
    let row = Row { amount: rng.row(1).amount * (1.0 + at), is_late: rng.unit() < 0.02 + 0.2 * at, ..rng.row(8) };
    (rng.unit() < 0.2 + 0.8 * at * at).then_some(row)
}

#[test]
fn independent_rows_pass_and_are_usable_once_unread_blocks_could_add_little() {
    check("independent", &query(|rng, _| Some(rng.row(20))), JOB, &usual(), None);
    // After 128 blocks, 2% of the table could be unlike them. That much could move a rate by two points.
    let ungrouped = query(|rng, _| Some(rng.row(1)));
    assert!(check("one rate", &ungrouped, JOB, &[plain("n", COUNT), plain("late_rate", LATE_RATE)], None) <= 128);
    let uniform = query(|rng, _| Some(Row { amount: rng.unit(), ..rng.row(1) }));
    assert!(check("one sum", &uniform, JOB, &[plain("sum", SUM), plain("mean", MEAN)], None) <= 96);
}

#[test]
fn a_drift_costs_little_while_the_cut_is_even() {
    check("drift", &query(drifting), JOB, &usual(), None);
    let ungrouped = query(|rng, at| drifting(rng, at).map(|row| Row { key: 0, ..row }));
    assert!(check("drift, one group", &ungrouped, JOB, &[plain("n", COUNT)], None) <= 128);
}

#[test]
fn ragged_cuts_pass() {
    let query = query(drifting);
    check("drift, ragged", &query, Job { lead: 10, ..JOB }, &usual(), None);
    check("drift, ragged, few observed", &query, Job { lead: 3, observed_ranks: 32, ..JOB }, &usual(), None);
}

#[test]
fn daily_cycles_pass() {
    let cycle = |rng: &mut Rng, at: f64| {
        let row = rng.row(12);
        (rng.unit() < 0.55 + 0.45 * (30.0 * TAU * at + row.key as f64).sin()).then_some(row)
    };
    check("cycles", &query(cycle), JOB, &usual(), None);
}

#[test]
fn bursts_pass() {
    let burst = |rng: &mut Rng, at: f64| {
        let row = rng.row(20);
        let (start, length) = (row.key as f64 / 22.0, [0.005, 0.02, 0.05, 0.1][row.key as usize % 4]);
        let is_burst = (start..start + length).contains(&at);
        (is_burst || rng.unit() < 0.33).then(|| Row { is_late: row.is_late || (is_burst && rng.unit() < 0.3), ..row })
    };
    let (query, outputs) = (query(burst), [plain("n", COUNT), plain("late_rate", LATE_RATE)]);
    check("bursts", &query, JOB, &outputs, None);
    check("bursts, few observed", &query, Job { observed_ranks: 32, ..JOB }, &outputs, None);
}

#[test]
fn keys_that_the_table_is_sorted_by_pass() {
    let sorted = |rng: &mut Rng, at: f64| Some(Row { key: (at * at * 30.0) as i64, ..rng.row(1) });
    check("sorted by key", &query(sorted), JOB, &usual(), None);
}

#[test]
fn very_uneven_blocks_pass() {
    let mut rng = Rng(0);
    let sizes: Vec<u64> = (0..600).map(|_| (6.0 + 1.5 * rng.normal()).exp().ceil() as u64).collect();
    let query = [TestQuery::new(log(&sizes, 1, drifting), false)];
    check("uneven blocks", &query, JOB, &usual(), None);
    check("uneven blocks, early stop", &query, Job { until_error: Some("30%"), ..JOB }, &usual(), None);
}

#[test]
fn rare_groups_and_rare_events_pass() {
    let rare_groups = |rng: &mut Rng, _| Some(Row { key: rng.pareto(1.5) as i64, ..rng.row(1) });
    check("rare groups", &query(rare_groups), JOB, &usual(), None);
    let rare_events = |rng: &mut Rng, _| {
        let row = rng.row(12);
        Some(Row { is_late: rng.unit() < 0.01 * 0.5f64.powi(row.key as i32), ..row })
    };
    check("rare events", &query(rare_events), JOB, &[plain("late_rate", LATE_RATE)], None);
}

fn check_tail(name: &str, draw: fn(&mut Rng) -> f64) {
    for keys in [3, 40] {
        let row = |rng: &mut Rng, _| Some(Row { amount: draw(rng), ..rng.row(keys) });
        let queries: Vec<TestQuery> = (0..8).map(|seed| TestQuery::new(log(&[200; 500], seed, row), false)).collect();
        let outputs = [plain("sum", SUM), plain("mean", MEAN)];
        check(&format!("{name} x{keys}"), &queries, JOB, &outputs, None);
        check(&format!("{name} x{keys} sd"), &queries, JOB, &[plain("sd", STDDEV)], None);
    }
}

#[test]
fn a_tail_with_barely_a_mean_passes() {
    check_tail("Pareto 1.2", |rng| rng.pareto(1.2));
}

#[test]
fn a_tail_with_no_variance_passes() {
    check_tail("Pareto 1.5", |rng| rng.pareto(1.5));
}

#[test]
fn a_heavy_lower_tail_passes() {
    check_tail("Pareto 2.5", |rng| -rng.pareto(2.5));
}

#[test]
fn a_tail_with_no_mean_passes() {
    for keys in [16, 40] {
        let row = |rng: &mut Rng, _| Some(Row { amount: rng.pareto(0.5), ..rng.row(keys) });
        let queries = Vec::from_iter((0..8).map(|seed| TestQuery::new(log(&[100; 1000], seed, row), false)));
        check(&format!("Pareto 0.5 x{keys}"), &queries, JOB, &[plain("sum", SUM)], None);
    }
}

#[test]
fn a_lognormal_tail_passes() {
    check_tail("lognormal 3", |rng| (3.0 * rng.normal()).exp());
}

#[test]
fn a_sum_gets_no_interval_and_does_not_stop_if_the_index_has_no_bounds() {
    let ([query], job) = (query(|rng, _| Some(rng.row(3))), Job { has_statistics: false, ..JOB });
    for chunks in [16, 128, 599] {
        let (_, intervals) = query.estimate(job, chunks, &[plain("n", COUNT), plain("sum", SUM)], None);
        assert_eq!(Vec::from_iter(intervals.columns.iter().map(|column| column.low.null_count())), [0, 3]);
        assert_ne!(precision(&intervals.grades, crate::MIN_GROUP_SHARE), Precision::Sufficient);
    }
}

#[test]
fn one_huge_value_that_only_the_index_has_seen_is_allowed_for() {
    let outlier = |rng: &mut Rng, at: f64| Some(if at == 0.5 { Row { amount: 1e6, ..rng.row(3) } } else { rng.row(3) });
    check("one outlier", &query(outlier), JOB, &[plain("sum", SUM)], None);
}

#[test]
fn groups_of_a_day_pass_with_or_without_the_index() {
    let stormy = |rng: &mut Rng, at: f64| {
        let row = Row { is_late: rng.unit() < if (0.7..0.8).contains(&at) { 0.3 } else { 0.07 }, ..rng.row(2) };
        (rng.unit() < 0.8).then_some(row)
    };
    let query = [TestQuery::new(log(&[3000; 1000], 1, stormy), true)];
    let outputs = [plain("n", COUNT), plain("late_rate", LATE_RATE)];
    check("by day", &query, JOB, &outputs, None);
    check("by day, ragged", &query, Job { lead: 10, ..JOB }, &outputs, None);
    check("by day, no index", &query, Job { has_statistics: false, ..JOB }, &outputs, None);
}

#[test]
fn days_with_a_cycle_of_their_own_pass() {
    let cycle = |rng: &mut Rng, at: f64| (rng.unit() < 0.55 + 0.45 * (30.0 * TAU * at).sin()).then(|| rng.row(4));
    check("by day, cycles", &[TestQuery::new(log(&EVEN, 1, cycle), true)], JOB, &usual(), None);
    let unfiltered = [TestQuery::new(log(&[100; 611], 1, |rng, _| Some(rng.row(1))), true)];
    check("by day, every row", &unfiltered, JOB, &[plain("n", COUNT)], None);
}

#[test]
fn the_top_of_many_equal_groups_is_not_trusted_to_be_as_high_as_it_looks() {
    let query = [TestQuery::new(log(&[400; 500], 1, |rng, _| Some(rng.row(400))), false)];
    check("top 10 of equals", &query, JOB, &[plain("n", COUNT), plain("sum", SUM)], Some(10));
}

#[test]
fn the_top_of_close_groups_is_trusted_to_be_no_higher_than_it_looks() {
    let outputs = [plain("n", COUNT)];
    check("top 10 of 100", &query(|rng, _| Some(rng.row(100))), JOB, &outputs, Some(10));
    let graded = |rng: &mut Rng, _| Some(rng.row(100)).filter(|row| rng.unit() < 1.0 - 0.003 * row.key as f64);
    check("top 10 of a slope", &query(graded), JOB, &outputs, Some(10));
    // The groups share most of their error, so they crowd the cut-off without any selection bias.
    let together = |rng: &mut Rng, at: f64| (rng.unit() < 0.1 + Rng((at * 600.0) as u64).unit()).then(|| rng.row(30));
    check("top 10, moving together", &query(together), JOB, &outputs, Some(10));
}

#[test]
fn anomalies_that_the_sample_has_missed_are_allowed_for() {
    let outputs = [plain("sum", SUM), plain("mean", MEAN), plain("spread", STDDEV)];
    let check_anomalies = |name, share: f64, change: fn(f64) -> f64| {
        let row = |rng: &mut Rng, at: f64| {
            let (row, is_anomalous) = (rng.row(4), Rng((at * 600.0) as u64).unit() < share);
            Some(Row { amount: if is_anomalous { change(row.amount) } else { row.amount }, ..row })
        };
        check(name, &query(row), JOB, &outputs, None);
    };
    check_anomalies("5% of blocks fourfold", 0.05, |amount| 4.0 * amount);
    check_anomalies("2% of blocks tenfold", 0.02, |amount| 10.0 * amount);
    check_anomalies("15% of blocks shifted", 0.15, |amount| amount + 20.0);
    check_anomalies("5% of blocks zero", 0.05, |_| 0.0);
}

/// A table of 2,048 blocks, of which `anomalous` hold values a hundred times too large: in one stretch, or scattered.
fn with_inflated_blocks(anomalous: u64, is_scattered: bool, draw: fn(&mut Rng) -> f64) -> [TestQuery; 1] {
    let row = |rng: &mut Rng, at: f64| {
        let block = (at * 2048.0) as u64;
        let is_anomalous =
            if is_scattered { block * 1103 % 2048 < anomalous } else { (900..900 + anomalous).contains(&block) };
        Some(Row { amount: draw(rng) * if is_anomalous { 100.0 } else { 1.0 }, ..rng.row(3) })
    };
    [TestQuery::new(log(&[256; 2048], 1, row), false)]
}

#[test]
fn a_few_blocks_of_inflated_values_are_read_first_and_count_once() {
    let outputs = [plain("n", COUNT), plain("sum", SUM), plain("mean", MEAN), plain("spread", STDDEV)];
    for (anomalous, is_scattered) in [(3, false), (20, true), (100, false)] {
        let query = with_inflated_blocks(anomalous, is_scattered, |rng| 1.0 + 8.0 * rng.unit());
        let usable_at = check(&format!("{anomalous} blocks inflated"), &query, JOB, &outputs, None);
        assert!(usable_at <= 200, "{anomalous} inflated blocks put off a usable estimate until {usable_at} were read");
    }
}

#[test]
fn inflated_blocks_that_are_too_many_to_read_first_or_hide_in_a_heavy_tail_pass() {
    let outputs = [plain("sum", SUM), plain("mean", MEAN)];
    let too_many = with_inflated_blocks(135, true, |rng| 1.0 + 8.0 * rng.unit());
    check("135 blocks inflated", &too_many, JOB, &outputs, None);
    for (anomalous, is_scattered) in [(20, true), (40, false)] {
        let query = with_inflated_blocks(anomalous, is_scattered, |rng| rng.pareto(2.5));
        check(&format!("{anomalous} inflated, Pareto"), &query, JOB, &outputs, None);
    }
}

#[test]
fn autocorrelated_blocks_pass_when_most_of_the_table_has_been_read() {
    let row = |rng: &mut Rng, at: f64| {
        let (row, is_anomalous) = (rng.row(2), Rng((at * 100.0) as u64).unit() < 0.15);
        Some(Row { amount: row.amount * if is_anomalous { 4.0 } else { 1.0 }, ..row })
    };
    let ([query], outputs) = (query(row), [plain("mean", MEAN)]);
    let exact = query.exact(&outputs);
    for chunks in [380, 450, 540] {
        let of = |seed| {
            Misses::of(&exact, &query.estimate(Job { seed, observed_ranks: 600, ..JOB }, chunks, &outputs, None))
        };
        let covered = Misses((0..SEEDS).flat_map(|seed| of(seed).0).collect()).share(|miss| miss <= 1.0);
        assert!(covered >= 0.9, "{covered} of the intervals held at {chunks} blocks");
    }
}

#[test]
fn expressions_with_steps_and_differences_pass() {
    let query = query(|rng, _| Some(rng.row(20)));
    let outputs = [
        formula("rounded", &[MEAN], |calls| (calls[0] * 4.0).round()),
        formula("whole ratio", &[SUM, COUNT], |calls| (calls[0] / calls[1]).floor()),
        formula("difference", &[SUM, COUNT], |calls| calls[0] - 10.0 * calls[1]),
        formula("late", &[LATE_RATE, COUNT], |calls| calls[0] * calls[1]),
    ];
    for output in outputs {
        check(output.name, &query, JOB, &[output], None);
    }
}

#[test]
fn a_job_is_not_usable_before_it_has_read_a_key_that_the_index_shows() {
    let short_lived = |rng: &mut Rng, at: f64| Some(rng.row(if (0.4..0.404).contains(&at) { 3 } else { 2 }));
    let [mut query] = query(short_lived);
    query.has_key_bounds = true;
    let outputs = [plain("mean", MEAN)];
    for seed in 0..FEW_SEEDS {
        let mut answers = CUTS.iter().map(|&chunks| query.estimate(Job { seed, ..JOB }, chunks, &outputs, None));
        let usable =
            answers.find(|(_, intervals)| precision(&intervals.grades, crate::MIN_GROUP_SHARE) >= Precision::Usable);
        assert!(usable.is_none_or(|(shown, _)| shown.groups.len() == 3), "seed {seed}");
    }
}
