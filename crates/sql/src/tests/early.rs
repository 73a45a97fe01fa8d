//! Early answers: what is scaled, what gets an interval, and receipts.

use std::ops::RangeInclusive;

use firstlight_compute::{Coverage, Precision, ProgramAnswer};
use firstlight_model::{Options, Plan};
use serde_json::{Value, json};

use super::{BLOCKS, ROWS, Warehouse, at, parse, parse_intervals};

fn halfway(sql: &str, reducers: u32) -> ProgramAnswer {
    after(BLOCKS / 2, sql, reducers)
}

fn after(blocks: u32, sql: &str, reducers: u32) -> ProgramAnswer {
    let warehouse = Warehouse::new();
    let options = Options { reducers: Some(reducers), receipt: true, ..Options::default() };
    warehouse.answer(&warehouse.plan(sql, options).unwrap(), blocks).unwrap()
}

/// Each row of an answer, paired with its intervals.
fn cells(answer: &ProgramAnswer) -> Vec<(Value, Value)> {
    let list = |json| serde_json::from_value::<Vec<Value>>(json).unwrap();
    let (rows, intervals) = (list(parse(&answer.rows)), list(parse_intervals(answer)));
    assert_eq!(rows.len(), intervals.len());
    rows.into_iter().zip(intervals).collect()
}

/// Whether `interval` contains `value`, and is narrower than a fifth of it.
fn brackets(interval: &Value, value: &Value) -> bool {
    let [low, high, value] = [&interval[0], &interval[1], value].map(|number| number.as_f64().unwrap());
    low <= value && value <= high && high - low < 0.2 * value
}

#[test]
fn counts_are_scaled_and_the_receipt_is_not() {
    let sql = "SELECT depot, count(*) AS n, sum(kg) / count(kg) AS mean, max(kg) AS most FROM scans GROUP BY 1";
    let answer = after(BLOCKS * 3 / 4, sql, 3);
    let receipt = parse(answer.unscaled_rows.as_ref().unwrap());
    assert_eq!(receipt.as_array().unwrap().iter().map(|row| row["n"].as_u64().unwrap()).sum::<u64>(), ROWS * 3 / 4);
    for (row, intervals) in cells(&answer) {
        assert!(
            brackets(&intervals["n"], &row["n"]) && brackets(&intervals["mean"], &row["mean"]),
            "{row} {intervals}"
        );
        assert_eq!(intervals.as_object().unwrap().len(), 2);
    }
    let estimate = cells(&answer)[0].0["n"].as_f64().unwrap();
    assert!((estimate / at("a") as f64 - 1.0).abs() < 0.05);
    assert_eq!(answer.no_interval.keys().collect::<Vec<_>>(), ["most"]);
}

#[test]
fn intervals_follow_their_rows_through_joins_windows_and_sorts() {
    let answer = halfway(
        "SELECT region, 2 * n AS twice, n / sum(n) OVER () AS share
         FROM depots LEFT JOIN (SELECT depot, count(*) AS n FROM scans GROUP BY 1) USING (depot) ORDER BY n, region",
        3,
    );
    let cells = cells(&answer);
    assert_eq!(cells.len(), 5);
    for (row, intervals) in &cells[..3] {
        assert!(brackets(&intervals["twice"], &row["twice"]) && intervals.get("share").is_none(), "{row} {intervals}");
    }
    assert_eq!(cells[3].1, json!({}), "no scans were joined to this depot");
    assert!(answer.no_interval["share"].contains("several groups"));
}

#[test]
fn having_sees_scaled_values() {
    let answer = halfway(&format!("SELECT depot FROM scans GROUP BY 1 HAVING count(*) > {}", ROWS * 3 / 10), 2);
    assert_eq!(parse(&answer.rows), json!([{"depot": "a"}]));
    assert_eq!(parse(answer.unscaled_rows.as_ref().unwrap()), json!([]));
}

#[test]
fn an_aggregate_of_aggregates_is_shown_so_far() {
    let answer = halfway("SELECT sum(n) AS total FROM (SELECT id // 10, count(*) AS n FROM scans GROUP BY 1)", 3);
    assert_eq!(cells(&answer), [(json!({"total": ROWS / 2}), json!({}))]);
    assert!(answer.no_interval.contains_key("total"));
    assert_eq!(answer.precision, Precision::Usable);
}

#[test]
fn an_estimate_shows_its_first_ten_thousand_rows() {
    let [one, many] =
        [1, 5].map(|reducers| halfway("SELECT id, count(*) FROM scans GROUP BY 1 ORDER BY id DESC OFFSET 7", reducers));
    assert_eq!((one.row_count, cells(&one).len()), (ROWS / 2 - 7, 10_000));
    assert!(cells(&one).iter().map(|(row, _)| row["id"].as_i64()).rev().is_sorted());
    assert_eq!((one.row_count, parse(&one.rows)), (many.row_count, parse(&many.rows)));
}

#[test]
fn a_cut_with_no_answer_does_not_stop_the_reducers() {
    let warehouse = Warehouse::new();
    let sql = format!("SELECT max(id) // count(DISTINCT CASE WHEN id = {} THEN 1 END) AS x FROM scans", ROWS - 1);
    let plan = warehouse.plan(&sql, Options::default()).unwrap();
    let program = warehouse.load(&plan).unwrap();
    let chunk = plan.scan.in_order().find(|chunk| chunk.id.seq == 0 && chunk.block != BLOCKS - 1).unwrap();
    let mapped = program.map(&chunk).unwrap();
    let cut = (0..plan.scan.maps()).map(|map| u32::from(map == chunk.id.map)).collect::<Vec<_>>().into();
    let coverage = Coverage { cut, weight: mapped.weight, complete: false, windows: 0..0 };

    let partial = program.reduce(Box::new([Ok(mapped.page)].into_iter()), &coverage).unwrap();
    assert!(program.finish(&[partial], &coverage).unwrap_err().to_string().contains("Divide by zero"));
    assert_eq!(warehouse.rows(&sql), json!([{"x": ROWS - 1}]));
}

/// The interval of the column `total` once the first `chunks` are in.
fn interval_of_total(warehouse: &Warehouse, plan: &Plan, chunks: u32) -> Option<RangeInclusive<f64>> {
    let interval = &cells(&warehouse.answer(plan, chunks).unwrap())[0].1["total"];
    Some(interval[0].as_f64()?..=interval[1].as_f64()?)
}

fn exact_total(warehouse: &Warehouse, sql: &str) -> f64 {
    let total = &warehouse.rows(sql)[0]["total"];
    total.as_f64().unwrap_or_else(|| total.as_str().unwrap().parse().unwrap())
}

/// For a sum that the last block dominates: that block is read early, and intervals wait for it and then hold.
fn assert_intervals_wait_for_the_last_block(warehouse: &Warehouse, sql: &str) {
    let (plan, exact) = (warehouse.plan(sql, Options::default()).unwrap(), exact_total(warehouse, sql));
    let before_it = plan.scan.in_order().position(|chunk| chunk.block == BLOCKS - 1).unwrap() as u32;
    assert!((16..20).contains(&before_it), "{sql}: the outlier is read after {before_it} blocks");
    assert_eq!(interval_of_total(warehouse, &plan, before_it), None, "{sql}");
    for chunks in [20, 40, BLOCKS / 2] {
        let interval = interval_of_total(warehouse, &plan, chunks);
        let holds = |it: &RangeInclusive<f64>| it.contains(&exact) && it.end() - it.start() < 0.2 * exact;
        assert!(interval.as_ref().is_some_and(holds), "{sql}: {interval:?} for {exact} after {chunks} blocks");
    }
}

/// For a sum whose filter rejects the last row: nothing is waited for, and the interval makes no room for that row.
fn assert_intervals_ignore_the_last_block(warehouse: &Warehouse, sql: &str) {
    let (plan, exact) = (warehouse.plan(sql, Options::default()).unwrap(), exact_total(warehouse, sql));
    assert!(plan.scan.in_order().take(20).all(|chunk| chunk.block != BLOCKS - 1), "{sql}");
    let interval = interval_of_total(warehouse, &plan, 20);
    assert!(interval.as_ref().is_some_and(|it| it.contains(&exact) && *it.end() < 1e6), "{sql}: {interval:?}");
}

#[test]
fn an_unread_outlier_that_the_index_knows_of_is_waited_for_unless_it_is_filtered_out() {
    let outlier = format!("CASE WHEN id = {} THEN 1000000000 ELSE 1 END", ROWS - 1);
    let (warehouse, sql) = (Warehouse::new(), format!("SELECT sum({outlier} + id % 2) AS total FROM scans"));
    assert_intervals_wait_for_the_last_block(&warehouse, &sql);
    assert_intervals_ignore_the_last_block(&warehouse, &format!("{sql} WHERE id < {}", ROWS - 1));
}

#[test]
fn a_day_is_scaled_by_what_was_read_of_that_day() {
    // A day is 14.4 blocks, so half the table's blocks hold some 700 or 800 of its rows, and hardly ever 720.
    let answer = halfway("SELECT date_trunc('day', time) AS day, count(*) AS n FROM scans GROUP BY 1 ORDER BY 1", 2);
    for (row, intervals) in &cells(&answer)[..16] {
        assert!(row["n"].as_i64().unwrap().abs_diff(1440) < 10 && brackets(&intervals["n"], &json!(1440)), "{row}");
    }
}

#[test]
fn outliers_are_also_known_through_products_and_cases() {
    // Only the last row is huge.
    let huge = format!("power(2.0, greatest(id - {}, 0) * 30)", ROWS - 2);
    let warehouse = Warehouse::new();
    for term in [huge.clone(), format!("{huge} * kg"), format!("CASE WHEN kg > 1 THEN {huge} ELSE 0 END")] {
        assert_intervals_wait_for_the_last_block(&warehouse, &format!("SELECT sum({term}) AS total FROM scans"));
    }
    let filtered = format!("SELECT sum({huge}) AS total FROM scans WHERE id < {}", ROWS - 1);
    assert_intervals_ignore_the_last_block(&warehouse, &filtered);
}
