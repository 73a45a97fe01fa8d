//! What an early answer says that it does not know: values that are only so far, and groups that may yet appear.

use firstlight_compute::{Precision, ProgramAnswer};
use firstlight_model::Options;
use serde_json::json;

use super::{BLOCKS, ROWS, Warehouse, at, parse, parse_intervals};

const BY_DEPOT: &str = "SELECT depot, count(*) AS n FROM scans GROUP BY 1";

/// The answer halfway through a job that would stop at an error of 20%.
fn halfway(warehouse: &Warehouse, sql: &str, options: Options) -> ProgramAnswer {
    after(BLOCKS / 2, warehouse, sql, options)
}

/// The first answer at which no group can be missing, as one that fills a block could be until then.
fn near_the_end(warehouse: &Warehouse, sql: &str, options: Options) -> ProgramAnswer {
    after(BLOCKS * 19 / 20 + 1, warehouse, sql, options)
}

fn after(blocks: u32, warehouse: &Warehouse, sql: &str, options: Options) -> ProgramAnswer {
    let options = Options { until_error: Some("20%".parse().unwrap()), ..options };
    warehouse.answer(&warehouse.plan(sql, options).unwrap(), blocks).unwrap()
}

#[test]
fn whatever_is_not_scaled_up_is_marked_as_so_far() {
    let cases: [(&str, &[&str]); 10] = [
        ("SELECT count(*) AS n, count(DISTINCT id) AS ids, max(kg) AS most FROM scans", &["ids", "most"]),
        ("SELECT depot, max(id) / approx_distinct(id) AS ratio FROM scans GROUP BY 1", &["ratio"]),
        ("SELECT count(DISTINCT id) AS ids FROM scans", &["ids"]),
        ("SELECT median(kg) AS middle, sum(DISTINCT id) AS ids FROM scans", &["ids", "middle"]),
        ("SELECT n, count(*) AS depots FROM ({}) GROUP BY n", &["depots", "n"]),
        ("SELECT depot, count(*) OVER () AS depots, sum(n) OVER () AS total FROM ({})", &["depots"]),
        (
            "SELECT id, sum(kg) OVER () AS total, row_number() OVER (ORDER BY id) AS place FROM scans",
            &["place", "total"],
        ),
        ("SELECT sum(kg) AS total FROM (SELECT kg FROM scans ORDER BY id LIMIT 20000)", &["total"]),
        ("SELECT depot, sum(count(DISTINCT id)) OVER () AS ids, count(*) AS n FROM scans GROUP BY 1", &["ids"]),
        ("SELECT id, kg FROM scans", &[]),
    ];
    let warehouse = Warehouse::new();
    for (sql, expected) in cases {
        let answer = halfway(&warehouse, &sql.replace("{}", BY_DEPOT), Options::default());
        assert_eq!(Vec::from_iter(&answer.so_far), expected, "{sql}");
        assert!(answer.so_far.iter().all(|name| answer.no_interval.contains_key(name)), "{sql}");
    }
    let in_stages = Options { small_rows: Some(100), ..Options::default() };
    let answer = halfway(&warehouse, "SELECT id, sum(kg) OVER (PARTITION BY depot) AS total FROM scans", in_stages);
    assert_eq!(Vec::from_iter(&answer.so_far), ["total"]);
}

#[test]
fn a_job_stops_only_once_having_is_decided_for_every_group() {
    // Depot `a` has two fifths of the rows, and each of the other three groups one fifth.
    let (fifth, warehouse) = (at("b"), Warehouse::new());
    let cases = [
        (format!("count(*) > {}", 3 * fifth / 2), true),
        (format!("count(*) > {}", fifth + 40), false),
        (format!("{} < count(*)", fifth + 40), false),
        (format!("count(*) > {fifth} AND depot = 'a' OR count(*) < 10"), true),
        (format!("count(*) BETWEEN {fifth} AND {fifth} + 1 OR count(*) > {}", 3 * fifth / 2), false),
        (format!("sum(kg) / count(kg) > 1 AND count(*) > count(kg) AND count(*) > {}", 3 * fifth / 2), true),
        ("max(id) = 23999 OR depot = 'a'".to_owned(), false),
        ("max(id) IS NOT NULL".to_owned(), true),
        ("max(id) FILTER (WHERE depot = 'a' OR id < 0) IS NOT NULL".to_owned(), false),
    ];
    for (condition, is_decided) in cases {
        for reducers in [1, 3] {
            let options = Options { reducers: Some(reducers), ..Options::default() };
            let answer = near_the_end(&warehouse, &format!("{BY_DEPOT} HAVING {condition}"), options);
            assert_eq!(answer.undecided_groups == 0, is_decided, "{condition}");
            assert_eq!(answer.precision == Precision::Sufficient, is_decided, "{condition}");
        }
    }
}

#[test]
fn a_group_that_is_shown_for_being_null_so_far_forbids_stopping() {
    let sql = format!("{BY_DEPOT} HAVING max(id) FILTER (WHERE id % 24000 = 23999) IS NULL");
    assert_eq!(near_the_end(&Warehouse::new(), &sql, Options::default()).precision, Precision::Usable);
}

#[test]
fn a_group_too_rare_for_an_interval_is_still_ruled_out_by_a_high_threshold() {
    let sql = "SELECT id < 300 AS is_early, count(*) AS n FROM scans GROUP BY 1 HAVING count(*) > 10000";
    assert_eq!(halfway(&Warehouse::new(), sql, Options::default()).undecided_groups, 0);
}

#[test]
fn a_top_k_counts_the_groups_that_could_yet_enter_it() {
    let warehouse = Warehouse::new();
    for reducers in [1, 3] {
        let top = |sql: &str| near_the_end(&warehouse, sql, Options { reducers: Some(reducers), ..Options::default() });
        assert_eq!(top(&format!("{BY_DEPOT} ORDER BY n DESC LIMIT 1")).undecided_groups, 0);
        // The three groups of equal size may come in any order, but none is better than another by 20%.
        let least = format!("{BY_DEPOT} ORDER BY n LIMIT 1");
        let options = Options { reducers: Some(reducers), ..Options::default() };
        assert!((1..=2).contains(&halfway(&warehouse, &least, options).undecided_groups));
        assert_eq!(top(&least).precision, Precision::Sufficient);
        let by_maximum = top("SELECT depot, count(*) AS n FROM scans GROUP BY 1 ORDER BY max(kg) DESC LIMIT 1");
        assert_eq!((by_maximum.undecided_groups, by_maximum.precision), (3, Precision::Usable));
        let by_rank = top(&format!("{BY_DEPOT} QUALIFY rank() OVER (ORDER BY count(*) DESC) = 1"));
        assert_eq!((by_rank.undecided_groups, by_rank.precision), (3, Precision::Usable));
    }
}

#[test]
fn a_count_of_all_rows_is_known_from_the_first_chunk() {
    let warehouse = Warehouse::new();
    let first = |sql| warehouse.answer(&warehouse.plan(sql, Options::default()).unwrap(), 1).unwrap();
    let answer = first("SELECT count(*) AS n FROM scans");
    assert_eq!(parse(&answer.rows), json!([{"n": ROWS}]));
    assert_eq!(parse_intervals(&answer)[0]["n"][0].as_f64(), Some(ROWS as f64));
    for sql in ["SELECT count(kg) AS n FROM scans", "SELECT count(*) AS n FROM scans WHERE id % 2 = 0"] {
        assert_eq!(parse_intervals(&first(sql)), json!([{}]), "{sql}");
    }
}
