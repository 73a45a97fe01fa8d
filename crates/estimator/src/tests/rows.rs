//! Jobs that start with a kept sample of rows, held to the honesty gate on tables that defeat a sample of blocks. Each
//! seed draws a new sample. Run with `--nocapture` to see the figures.

use arrow::array::Array;
use firstlight_compute::aggregate::{Observe, RETIRED};
use firstlight_compute::{Coverage, Page, Precision};
use firstlight_model::{BlockId, Chunk, Cut, Level, SampleLevel, Scan, mix};

use super::gate::{Misses, drifting, is_usable, usual};
use super::log::{Rng, Row, log};
use super::query::{
    self, COUNT, Evaluated, JOB, Job, LATE_RATE, MAPS, MEAN, MEDIAN, P99, STDDEV, SUM, TestQuery, formula, plain,
};
use crate::{Estimator, Intervals, OutputColumn, Selection, precision, prioritize_scan};

const SEEDS: u64 = 60;
const BLOCKS: [u64; 400] = [2000; 400];
/// The chance that a row is in each level or a lower one.
const SHARES: [f64; 5] = [1.0 / 256.0, 1.0 / 128.0, 1.0 / 64.0, 1.0 / 32.0, 1.0 / 16.0];
const BLOCKS_PER_LEVEL: usize = 4;
const SAMPLE_CHUNKS: usize = SHARES.len() * BLOCKS_PER_LEVEL;
/// How many chunks are in each answer: whole levels, parts of levels, and then more and more of the table's own blocks.
const CUTS: [usize; 15] = [2, 4, 6, 8, 12, 15, 16, 20, 30, 60, 90, 150, 250, 380, 416];

type Answer = (Evaluated, Intervals);

/// One job over a table with a newly drawn sample.
struct SampledJob<'a> {
    query: &'a TestQuery,
    estimator: Estimator,
    maps: u32,
    /// In the planned order, each chunk with its weight and its page.
    chunks: Vec<(Chunk, u64, Page)>,
}

impl<'a> SampledJob<'a> {
    fn new(query: &'a TestQuery, job: Job) -> SampledJob<'a> {
        // The rows of the table's own blocks, and then of the sample's. Every row passes the filter.
        let mut blocks = vec![Vec::new(); query.blocks.len() + SAMPLE_CHUNKS];
        let mut drawn = vec![Vec::new(); query.blocks.len()];
        let mut rng = Rng(mix(7, job.seed) >> 1);
        for (number, block) in query.blocks.iter().enumerate() {
            for &row in &block.rows {
                let rank = rng.unit();
                let stretch = number * BLOCKS_PER_LEVEL / query.blocks.len();
                let level = SHARES.iter().position(|&share| rank < share);
                blocks[level.map_or(number, |level| query.blocks.len() + level * BLOCKS_PER_LEVEL + stretch)].push(row);
                drawn[number].extend(level.map(|_| row));
            }
        }
        let weights = Vec::from_iter(blocks.iter().map(|rows| rows.len() as u64));
        let statistics = query.statistics(job);
        let own = Scan::new(job.seed, MAPS, 0..query.blocks());
        let starts = (query.blocks()..blocks.len() as BlockId).step_by(BLOCKS_PER_LEVEL);
        let levels = Vec::from_iter(starts.map(|start| SampleLevel::whole(start..start + BLOCKS_PER_LEVEL as u32, 0)));
        let scan = prioritize_scan(own, |block| weights[block as usize], &statistics).starting_with_sample(&levels);
        let mut plan = query::plan(job, scan, weights.iter().sum(), 0);
        plan.planner.retires = true;

        let chunks = plan.scan.in_order().map(|chunk| {
            let page_of = |rows, level: Option<Level>| {
                query::page(&query.aggregation, rows, query.by_day, level.map(Observe::Level))
            };
            let rows = &blocks[chunk.block as usize][..];
            let pages = match chunk.block.checked_sub(query.blocks()) {
                Some(in_sample) => vec![page_of(rows, Some((in_sample as usize / BLOCKS_PER_LEVEL) as Level))],
                None => vec![page_of(rows, None), page_of(&drawn[chunk.block as usize], Some(RETIRED))],
            };
            (chunk, rows.len() as u64, query.aggregation.combine(&pages).unwrap())
        });
        let chunks = chunks.collect();
        let estimator = Estimator::new(&plan, move |block| weights[block as usize], statistics);
        SampledJob {
            query,
            estimator: estimator.with_row_sample(&plan, SHARES.to_vec()),
            maps: plan.scan.maps(),
            chunks,
        }
    }

    /// The answer after so many chunks.
    fn answer(&self, chunks: usize, outputs: &[OutputColumn<'_>]) -> Answer {
        let (aggregation, read) = (&self.query.aggregation, &self.chunks[..chunks]);
        let mut prefixes = vec![0; self.maps as usize];
        read.iter().for_each(|(chunk, ..)| prefixes[chunk.id.map as usize] += 1);
        let weight = read.iter().map(|(_, weight, _)| weight).sum();
        let coverage = Coverage { cut: Cut::from(prefixes), weight, complete: false, windows: 0..0 };
        let state = aggregation.combine(&Vec::from_iter(read.iter().map(|(.., page)| page.clone()))).unwrap();
        let sample = self.estimator.at(&coverage).unwrap();
        let values = Evaluated::new(sample.evaluate(aggregation, &state).unwrap(), outputs);
        (values, sample.intervals(aggregation, &state, outputs, &Selection::default()).unwrap())
    }
}

/// What [`check`] found, as medians over the seeds.
struct Outcome {
    usable_at: usize,
    /// The width of the intervals with 90% read, against their width after the sample.
    narrowed_to: f64,
}

/// Holds the first intervals, the first usable answer, the stopped answer, all answers together, and each of the last three
/// by itself to the gate. It also demands that no answer after the sample is much less precise than the sample's.
fn check(name: &str, query: &TestQuery, job: Job, outputs: &[OutputColumn<'_>]) -> Outcome {
    let exact = query.exact(outputs);
    let mut misses: [Misses; 7] = Default::default();
    let (mut waits, mut ratios) = (Vec::new(), Vec::new());
    for seed in 0..SEEDS {
        let job = SampledJob::new(query, Job { seed, until_error: Some("8%"), ..job });
        let answers = CUTS.map(|cut| job.answer(cut, outputs));
        let usable = answers.iter().rposition(|answer| !is_usable(outputs, &exact, answer)).map_or(0, |at| at + 1);
        waits.push(CUTS.get(usable).copied().unwrap_or(job.chunks.len()));

        let of = |answer| Misses::of(&exact, answer).0;
        let stopped =
            answers.iter().find(|(_, it)| precision(&it.grades, crate::MIN_GROUP_SHARE) == Precision::Sufficient);
        misses[0].0.extend(answers.iter().map(of).find(|misses| !misses.is_empty()).unwrap_or_default());
        misses[1].0.extend(answers.get(usable).into_iter().flat_map(of));
        misses[2].0.extend(stopped.into_iter().flat_map(of));
        misses[3].0.extend(answers.iter().flat_map(of));
        misses[4..].iter_mut().zip(&answers[CUTS.len() - 3..]).for_each(|(misses, answer)| misses.0.extend(of(answer)));

        let whole_sample = CUTS.iter().position(|&cut| cut == SAMPLE_CHUNKS).unwrap();
        ratios.push(median_width_ratio(&answers[CUTS.len() - 2], &answers[whole_sample]));
        for later in &answers[whole_sample + 1..] {
            let ratio = median_width_ratio(later, &answers[whole_sample]);
            assert!(ratio <= 1.01, "{name}, seed {seed}: intervals grew {ratio} times once the table's blocks began");
        }
    }
    waits.sort_unstable();
    ratios.sort_unstable_by(f64::total_cmp);
    let narrowed_to = ratios[ratios.len() / 2];
    let shares = misses.each_ref().map(Misses::covered_and_far_off);
    let shown = shares.map(|(covered, far_off)| format!("{:5.1} {:3.1}", 100.0 * covered, 100.0 * far_off)).join(" | ");
    println!("{name:28} usable at {:3} | {shown} | narrowed to {narrowed_to:.2}", waits[waits.len() / 2]);
    assert!(narrowed_to <= 1.0, "{name} is no narrower near the end");
    assert!(!misses[0].0.is_empty(), "{name} never had an interval");
    assert!(!shares.iter().any(|&(covered, far_off)| covered < 0.9 || far_off > 0.01), "{name} fails the gate");
    Outcome { usable_at: waits[waits.len() / 2], narrowed_to }
}

/// The median, over the cells that had an interval `before`, of how many times wider it has become.
fn median_width_ratio((after_rows, after): &Answer, (before_rows, before): &Answer) -> f64 {
    let (places, mut ratios) = (after_rows.places(), Vec::new());
    for (after, before) in after.columns.iter().zip(&before.columns) {
        for (row, group) in before_rows.groups.iter().enumerate().filter(|(row, _)| before.low.is_valid(*row)) {
            let now = places[group];
            let width = if after.low.is_valid(now) { after.high.value(now) - after.low.value(now) } else { f64::MAX };
            ratios.push(width / (before.high.value(row) - before.low.value(row)));
        }
    }
    ratios.sort_unstable_by(f64::total_cmp);
    ratios.get(ratios.len() / 2).copied().unwrap_or(1.0)
}

fn table(mut row: impl FnMut(&mut Rng, f64) -> Row) -> TestQuery {
    TestQuery::new(log(&BLOCKS, 1, |rng, at| Some(row(rng, at))), false)
}

#[test]
fn a_low_level_forecasts_the_rows_that_a_usable_estimate_needs() {
    // A count is within 5% after 1,537 rows of its group, and the lowest two levels hold one row in 128.
    for groups in [10, 40] {
        let query = table(|rng, _| rng.row(groups));
        let needed = 1537.0 * groups as f64 / (BLOCKS.iter().sum::<u64>() as f64 * SHARES[1]);
        let (_, intervals) = SampledJob::new(&query, JOB).answer(2 * BLOCKS_PER_LEVEL, &[plain("n", COUNT)]);
        let forecast = crate::shortfall(&intervals.grades, crate::MIN_GROUP_SHARE);
        assert!((0.9..1.6).contains(&(forecast / needed)), "{forecast} times as many rows, and not {needed}");
    }
}

#[test]
fn a_table_that_is_sorted_by_the_key_needs_no_more_rows_than_a_mixed_one() {
    // A standard deviation of these amounts is within 5% after 3,100 rows, which each of five groups has in four levels.
    let sorted = table(|rng, at| Row { key: (at * 5.0) as i64, ..rng.row(1) });
    let compacted = table(|rng, at| Row { key: (at * 200.0) as i64 % 5, ..rng.row(1) });
    for (name, query) in [("mixed", table(|rng, _| rng.row(5))), ("sorted", sorted), ("compacted", compacted)] {
        assert!(check(name, &query, JOB, &usual()).usable_at <= SAMPLE_CHUNKS);
    }
}

#[test]
fn intervals_narrow_after_the_sample_however_the_table_is_sorted() {
    let outputs = [plain("n", COUNT), plain("sum", SUM)];
    let sorted = table(|rng, at| Row { key: (at * 60.0) as i64, ..rng.row(1) });
    for (name, query) in [("60 groups, mixed", table(|rng, _| rng.row(60))), ("60 groups, sorted", sorted)] {
        assert!(check(name, &query, JOB, &outputs).narrowed_to < 0.6);
    }
    // Theory gives the square root of a tenth, where the room for unseen rows is negligible.
    assert!(check("2 groups, mixed", &table(|rng, _| rng.row(2)), JOB, &outputs[..1]).narrowed_to < 0.34);
}

/// A few unread blocks could hold much of a small group, so blocks alone make such groups usable only near the end.
#[test]
fn small_groups_are_usable_from_a_sample_of_200_000_rows() {
    let rare_events = |rng: &mut Rng, _| {
        let row = rng.row(12);
        Row { is_late: rng.unit() < 0.01 * 0.5f64.powi(row.key as i32), ..row }
    };
    let stormy = |rng: &mut Rng, at| Row {
        is_late: rng.unit() < if (0.7..0.8).contains(&at) { 0.3 } else { 0.07 },
        ..rng.row(2)
    };
    let drift = |rng: &mut Rng, at| std::iter::repeat_with(|| drifting(rng, at)).flatten().next().unwrap();
    let (count, rate) = (|| plain("n", COUNT), || plain("late_rate", LATE_RATE));
    type Draw<'a> = &'a dyn Fn(&mut Rng, f64) -> Row;
    let cases: [(&str, Draw<'_>, _); 5] = [
        ("independent", &|rng, _| rng.row(20), usual()),
        ("drift", &drift, usual()),
        ("rare events", &rare_events, vec![rate()]),
        ("by day", &stormy, vec![count(), rate()]),
        ("40 groups", &|rng, _| rng.row(40), vec![count(), plain("sum", SUM)]),
    ];
    for (name, row, outputs) in cases {
        let query = TestQuery::new(log(&[8000; 400], 1, |rng, at| Some(row(rng, at))), name == "by day");
        let exact = query.exact(&outputs);
        let answers = (0..9).map(|seed| SampledJob::new(&query, Job { seed, ..JOB }).answer(SAMPLE_CHUNKS, &outputs));
        let usable = answers.filter(|answer| is_usable(&outputs, &exact, answer)).take(5).count();
        assert_eq!(usable, 5, "{name} is not usable from most samples");
    }
}

#[test]
fn one_group_that_the_blocks_have_missed_keeps_the_estimate_of_its_rows() {
    let query = table(|rng, at| match rng.row(60) {
        row if (0.5..0.5025).contains(&at) => Row { key: 7, is_late: true, ..row },
        row => row,
    });
    let outputs = [plain("late_rate", LATE_RATE)];
    let exact = query.exact(&outputs);
    for seed in 0..10 {
        let job = SampledJob::new(&query, Job { seed, ..JOB });
        let misses = CUTS.iter().flat_map(|&cut| Misses::of(&exact, &job.answer(cut, &outputs)).0);
        assert!(misses.fold(0.0, f64::max) <= 3.0, "seed {seed}");
    }
}

#[test]
fn short_incidents_pass() {
    let late = table(|rng, at| Row {
        is_late: rng.unit() < if (0.64..0.65).contains(&at) { 0.5 } else { 0.01 },
        ..rng.row(3)
    });
    check("1% of the log is late", &late, JOB, &[plain("late_rate", LATE_RATE)]);
    let inflated = table(|rng, at| {
        let row = rng.row(3);
        Row { amount: row.amount * if (0.44..0.445).contains(&at) { 100.0 } else { 1.0 }, ..row }
    });
    let outputs = [plain("sum", SUM), plain("mean", MEAN)];
    check("0.5% inflated", &inflated, JOB, &outputs);
}

#[test]
fn heavy_tails_pass() {
    type Draw = fn(&mut Rng) -> f64;
    let tails: [(&str, Draw); 3] = [
        ("Pareto 2.5", |rng| rng.pareto(2.5)),
        ("Pareto 1.2", |rng| rng.pareto(1.2)),
        ("lognormal 2", |rng| (2.0 * rng.normal()).exp()),
    ];
    for (name, draw) in tails {
        let query = table(|rng, _| Row { amount: draw(rng), ..rng.row(12) });
        check(name, &query, JOB, &[plain("sum", SUM), plain("mean", MEAN)]);
        check(&format!("{name}, sd"), &query, JOB, &[plain("sd", STDDEV)]);
    }
}

#[test]
fn rare_groups_and_rare_events_pass() {
    check("rare groups", &table(|rng, _| Row { key: rng.pareto(1.5) as i64, ..rng.row(1) }), JOB, &usual());
    let rare_events = table(|rng, _| {
        let row = rng.row(12);
        Row { is_late: rng.unit() < 0.01 * 0.5f64.powi(row.key as i32), ..row }
    });
    check("rare events", &rare_events, JOB, &[plain("late_rate", LATE_RATE)]);
}

#[test]
fn errors_that_cancel_in_an_expression_are_known_to() {
    let query = table(|rng, _| Row { amount: 100.0 + rng.normal(), ..rng.row(20) });
    let ratio = formula("ratio", &[SUM, COUNT], |calls| calls[0] / calls[1]);
    let difference = formula("difference", &[SUM, COUNT], |calls| calls[0] - 100.0 * calls[1]);
    // The sum and the count are each off by a sixth after one level, and their ratio by a thousandth.
    assert!(check("ratio", &query, JOB, &[ratio]).usable_at <= 2 * BLOCKS_PER_LEVEL);
    check("difference", &query, JOB, &[difference]);
}

#[test]
fn a_mean_that_dwarfs_its_spread_gets_no_false_precision() {
    let query = table(|rng, _| Row { amount: 1e9 + rng.normal(), ..rng.row(4) });
    check("1e9 + noise", &query, JOB, &[plain("mean", MEAN), plain("sd", STDDEV)]);
}

#[test]
fn part_of_a_level_changes_no_estimate_and_alone_gives_no_interval() {
    let query = table(|rng, at| Row { amount: 1.0 + 9.0 * at, ..rng.row(3) });
    let (job, outputs) = (SampledJob::new(&query, JOB), [plain("n", COUNT), plain("mean", MEAN)]);
    assert!(job.answer(3, &outputs).1.columns.iter().all(|column| column.low.null_count() == column.low.len()));
    assert_eq!(job.answer(8, &outputs).0.values, job.answer(11, &outputs).0.values);
    assert_ne!(job.answer(8, &outputs).0.values, job.answer(12, &outputs).0.values);
}

/// A smaller table than the others, since every value is kept and sorted.
fn table_with_percentiles(mut row: impl FnMut(&mut Rng, f64) -> Row) -> TestQuery {
    TestQuery::with_percentiles(log(&[400; 400], 1, |rng, at| Some(row(rng, at))))
}

/// Holds percentiles to the gate at every whole level. Returns the median half-width at the last, as a share of the value.
fn check_percentiles(name: &str, query: &TestQuery, outputs: &[OutputColumn<'_>]) -> f64 {
    let (exact, mut widths) = (query.exact(outputs), Vec::new());
    let mut misses: [Misses; SHARES.len()] = Default::default();
    for seed in 0..SEEDS {
        let job = SampledJob::new(query, Job { seed, ..JOB });
        for (level, misses) in misses.iter_mut().enumerate() {
            // Part of the next level, or a few of the table's own blocks, are in the cut too.
            let answer = job.answer((level + 1) * BLOCKS_PER_LEVEL + 2, outputs);
            misses.0.extend(Misses::of(&exact, &answer).0);
            let (column, value) = (&answer.1.columns[0], answer.0.values[0][0]);
            let low = column.low.iter().next().flatten().filter(|_| level + 1 == SHARES.len());
            widths.extend(low.map(|low| (column.high.value(0) - low) / 2.0 / value));
        }
    }
    let shares = misses.each_ref().map(Misses::covered_and_far_off);
    let shown = shares.map(|(covered, far_off)| format!("{:5.1} {:3.1}", 100.0 * covered, 100.0 * far_off)).join(" | ");
    println!("{name:28} {shown}");
    assert!(!shares.iter().any(|&(covered, far_off)| covered < 0.9 || far_off > 0.01), "{name} fails the gate");
    assert_eq!(widths.len() as u64, SEEDS, "{name} lacks intervals");
    widths.sort_unstable_by(f64::total_cmp);
    widths[widths.len() / 2]
}

#[test]
fn percentiles_pass_on_sorted_values_and_heavy_tails() {
    let outputs = [plain("median", MEDIAN), plain("p99", P99)];
    let sorted = table_with_percentiles(|rng, at| Row { amount: 1.0 + at, ..rng.row(5) });
    // For 2,000 values of each group, uniform from 1 to 2, theory gives 1.96 * 0.5 / sqrt(2000) / 1.5 = 1.5%.
    assert!(check_percentiles("sorted values", &sorted, &outputs) < 0.016);
    let pareto =
        table_with_percentiles(|rng, at| Row { key: (at * 5.0) as i64, amount: rng.pareto(0.5), ..rng.row(1) });
    check_percentiles("Pareto 0.5, sorted by key", &pareto, &outputs);
    let ratio = formula("ratio", &[MEDIAN, P99], |calls| calls[1] / calls[0]);
    let sum = formula("sum", &[MEAN, MEDIAN], |calls| calls[0] + calls[1]);
    check_percentiles("expressions", &sorted, &[ratio, sum]);
}

#[test]
fn percentiles_pass_where_they_lie_between_tied_values() {
    let outputs = [plain("median", MEDIAN), plain("p99", P99)];
    let dice = table_with_percentiles(|rng, _| Row { amount: (1.0 + 6.0 * rng.unit()).floor(), ..rng.row(20) });
    check_percentiles("dice", &dice, &outputs);
    let gap = table_with_percentiles(|rng, _| {
        let amount = rng.unit();
        Row { amount: amount + if amount < 0.5 { 1.0 } else { 1000.0 }, ..rng.row(20) }
    });
    check_percentiles("a gap at the median", &gap, &outputs);
    let mostly_one = table_with_percentiles(|rng, _| Row { amount: rng.pareto(3.0).floor(), ..rng.row(5) });
    assert_eq!(check_percentiles("mostly one", &mostly_one, &outputs), 0.0);
}
