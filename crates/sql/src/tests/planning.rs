//! What is sampled, skipped and refused.

use firstlight_model::Options;

use super::{BLOCKS, ROWS_IN_A_BLOCK, Warehouse, request};
use crate::analysis::split::PlanSplit;
use crate::language::Query;
use crate::planning::forecast::StateForecast;
use crate::{explain, plan_receipt, sources};

#[test]
fn tables_are_named_once_and_ctes_are_not() {
    let names =
        sources("WITH t AS (FROM Scans) SELECT (SELECT 1 FROM \"Depots\") FROM t, scans").map(|(names, _)| names);
    assert_eq!(names.unwrap(), ["depots", "scans"]);
}

#[test]
fn the_largest_table_that_can_be_is_sampled() {
    let warehouse = Warehouse::new();
    for (sql, sampled, whole) in [
        ("SELECT count(*) FROM depots JOIN scans USING (depot)", Some("scans"), &["depots"][..]),
        ("SELECT count(*) FROM depots LEFT JOIN scans USING (depot)", Some("depots"), &["scans"]),
        ("SELECT count(*) FROM depots FULL JOIN scans USING (depot)", None, &["depots", "scans"]),
        (
            "FROM depots LEFT JOIN (SELECT depot, count(*) FROM scans GROUP BY 1) USING (depot)",
            Some("scans"),
            &["depots"],
        ),
        ("SELECT count(*) FROM scans WHERE kg > (SELECT avg(kg) FROM scans)", Some("scans"), &["scans"]),
        ("WITH unused AS (FROM scans) SELECT 1", None, &["scans"]),
    ] {
        let plan = warehouse.plan(sql, Options::default()).unwrap();
        assert_eq!(plan.sampled.as_ref().map(|table| table.name.as_str()), sampled, "{sql}");
        assert_eq!(plan.whole.iter().map(|table| &table.name).collect::<Vec<_>>(), whole, "{sql}");
    }
}

#[test]
fn blocks_are_skipped_by_their_statistics_and_maps_stay_put() {
    let warehouse = Warehouse::new();
    // A day is 14.4 blocks.
    for (ending, blocks) in [
        ("", BLOCKS),
        ("WHERE time < TIMESTAMP '2026-12-02 00:00:00'", 15),
        ("WHERE time < '2026-12-02'", 15),
        ("WHERE time < DATE '2026-12-02'", 15),
        ("WHERE CAST(time AS DATE) = DATE '2026-12-01'", 15),
        ("WHERE date_trunc('day', time) = TIMESTAMP '2026-12-01'", 15),
        ("WHERE time < now() - INTERVAL '9 days'", 15),
        ("JOIN depots USING (depot) WHERE id BETWEEN 150 AND 250 AND hub", 2),
        ("WHERE id < 100 OR kg > 1", BLOCKS),
        ("WHERE depot = 'q'", 0),
        ("LIMIT 101", 2),
    ] {
        let plan = warehouse.plan(&format!("SELECT id FROM scans {ending}"), Options::default()).unwrap();
        assert_eq!((plan.scan.len(), plan.scan.maps()), (blocks, 64), "{ending}");
        assert_eq!(plan.weight, u64::from(blocks) * ROWS_IN_A_BLOCK);
        let receipt = plan_receipt(&plan, &warehouse.tables).unwrap();
        assert_eq!((receipt.maps.concat().len() as u32, receipt.skipped.len() as u32), (blocks, BLOCKS - blocks));
    }
}

#[test]
fn blocks_are_skipped_by_a_time_that_a_subquery_derives_from_now() {
    let sql = "SELECT id FROM (SELECT *, now() - INTERVAL '9 days' AS cutoff FROM scans) WHERE time < cutoff";
    assert_eq!(Warehouse::new().plan(sql, Options::default()).unwrap().scan.len(), 15);
}

#[test]
fn reducers_follow_the_state_and_only_estimates_are_observed() {
    let warehouse = Warehouse::new();
    let plan = |sql, blocking| warehouse.plan(sql, Options { blocking, ..Options::default() }).unwrap();
    let few = "SELECT depot, count(*) FROM scans GROUP BY 1";
    assert_eq!(plan(few, false).reducers, 1);
    assert_eq!(plan("SELECT repeat(CAST(id AS TEXT), 10000), count(*) FROM scans GROUP BY 1", false).reducers, 16);
    assert!(plan(few, false).observed_ranks > 0);
    assert_eq!(plan(few, true).observed_ranks, 0);
    assert_eq!(plan("SELECT depot, max(kg) FROM scans GROUP BY 1", false).observed_ranks, 0);
}

#[test]
fn without_a_planning_sample_there_are_reducers_for_the_most_state_that_statistics_allow() {
    let warehouse = Warehouse::new();
    let reducers = |sql: &str, rows: f64| {
        let environment =
            crate::Environment { edition: firstlight_model::SqlEdition::LATEST, now: Default::default(), zone: None };
        let query = Query::in_environment(environment, sql, &warehouse.tables).unwrap();
        StateForecast::unsampled(&PlanSplit::of(&query.plan).unwrap(), rows, false).reducers()
    };
    let by_text = "SELECT depot, count(*) FROM scans GROUP BY 1";
    assert_eq!([1e6, 4e9].map(|rows| reducers(by_text, rows)), [1, 120]);
    assert_eq!([1e6, 4e9].map(|rows| reducers("SELECT id, kg FROM scans WHERE kg > 1", rows)), [8, 120]);
    assert_eq!(reducers("SELECT id, count(*) FROM scans GROUP BY 1", 4e9), 1, "the ids have a narrow range");
    assert_eq!(reducers("SELECT id FROM scans ORDER BY kg LIMIT 20", 4e9), 1);
    assert_eq!(reducers("SELECT count(*), sum(kg) FROM scans", 4e9), 1);
}

#[test]
fn what_cannot_be_repeated_or_is_not_a_query_is_refused() {
    let warehouse = Warehouse::new();
    for (sql, why) in [
        ("SELECT count(*) FROM scans WHERE random() < 0.5", "random() gives another value each time"),
        ("SELECT uuid()", "uuid() gives another value each time"),
        ("SELECT first_value(id) FROM scans", "write first(x ORDER BY t)"),
        ("SELECT * FROM scans TABLESAMPLE (10 PERCENT)", "random sample"),
        ("DROP TABLE scans", "Only SELECT"),
        ("INSERT INTO depots SELECT * FROM depots", "Only SELECT"),
        ("SELECT * INTO copy FROM depots", "Only SELECT"),
        ("COPY depots TO 'depots.csv'", "Only SELECT"),
        ("SELECT * FROM 'secrets.csv'", "not files"),
        ("SELECT * FROM read_csv('secrets.csv')", "not files"),
        ("SELECT 1; SELECT 2", "one statement"),
        ("SELECT (SELECT depot FROM depots)", "more than one row"),
    ] {
        assert!(warehouse.error(sql).contains(why), "{sql}: {}", warehouse.error(sql));
    }
}

#[test]
fn errors_point_at_the_place() {
    let warehouse = Warehouse::new();
    let misspelt = warehouse.error("SELECT id,\n  depo FROM scans");
    assert!(misspelt.contains("Did you mean 'scans.depot'"), "{misspelt}");
    assert!(misspelt.contains("LINE 2:   depo FROM scans\n          ^^^^"), "{misspelt}");
    assert!(warehouse.error("SELECT 1 FROM scan").ends_with("LINE 1: SELECT 1 FROM scan\n                      ^^^^"));
    assert!(warehouse.error("SELECT (1 2)").ends_with("LINE 1: SELECT (1 2)\n                  ^"));
    assert!(warehouse.error("SELECT 1 +").ends_with("LINE 1: SELECT 1 +\n                  ^"));
}

#[test]
fn an_explanation_says_what_runs_where() {
    let sql = "SELECT region, count(*) AS n FROM scans JOIN depots USING (depot) WHERE id < 200 GROUP BY 1 ORDER BY n";
    let text = explain(&request(sql, Options::default()), &Warehouse::new().tables).unwrap();
    let parts =
        ["scans, 2 of its 240 blocks", "every node: depots", "Maps (64)", "Join", "Reducers", "Coordinator", "Sort"];
    let places = parts.map(|part| text.find(part));
    assert!(places[0].is_some() && places.is_sorted(), "{text}");
}
