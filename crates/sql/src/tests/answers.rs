//! Exact answers, against values worked out from the rows themselves.

use serde_json::json;

use super::{ROWS, Warehouse, at, count, scans};

#[test]
fn groups_filters_and_nulls() {
    let rows = Warehouse::new().rows(
        "SELECT depot AS d, count(*) AS n, count(kg) AS weighed, count_if(kg > 99.5) AS heavy,
                sum(charge) FILTER (WHERE id % 2 = 0) AS even
         FROM scans WHERE id >= 150 GROUP BY ALL ORDER BY d DESC",
    );
    let expected = [Some("c"), Some("b"), Some("a"), None].map(|depot| {
        let group = scans().filter(|scan| scan.depot == depot && scan.id >= 150);
        let cents: i128 = group.clone().filter(|scan| scan.id % 2 == 0).map(|scan| scan.cents).sum();
        json!({
            "d": depot,
            "n": group.clone().count(),
            "weighed": group.clone().filter_map(|scan| scan.kg).count(),
            "heavy": group.filter(|scan| scan.kg > Some(99.5)).count(),
            "even": format!("{}.{:02}", cents / 100, cents % 100),
        })
    });
    assert_eq!(rows, json!(expected));
}

#[test]
fn expressions_of_a_dictionary_see_nulls_and_not_entries_that_were_filtered_out() {
    let warehouse = Warehouse::new();
    let nulls = count(|scan| scan.depot.is_none());
    assert_eq!(
        warehouse.rows("SELECT coalesce(nullif(depot, 'a'), 'other') AS d, count(*) AS n FROM scans GROUP BY 1"),
        json!([{"d": "b", "n": at("b")}, {"d": "c", "n": at("c")}, {"d": "other", "n": at("a") + nulls}])
    );
    assert_eq!(
        warehouse.rows("SELECT count(*) AS n FROM scans WHERE NOT depot = 'a'"),
        json!([{"n": at("b") + at("c")}])
    );
    let cast = "SELECT sum(CAST(replace(depot, 'a', '2') AS INT)) AS n FROM scans";
    assert_eq!(warehouse.rows(&format!("{cast} WHERE depot = 'a'")), json!([{"n": 2 * at("a")}]));
    assert!(warehouse.error(cast).contains("Cannot cast"));
}

#[test]
fn joins_of_every_kind() {
    let warehouse = Warehouse::new();
    let nulls = count(|scan| scan.depot.is_none());
    let all = ROWS as usize;
    for (from, expected) in [
        ("scans JOIN depots USING (depot)", at("a") + 2 * at("b")),
        ("depots d JOIN scans s ON s.depot = d.depot AND (d.hub OR s.id < 0)", at("a")),
        ("scans s JOIN depots d ON s.depot IS NOT DISTINCT FROM d.depot", at("a") + 2 * at("b") + nulls),
        ("scans LEFT JOIN depots USING (depot)", all + at("b")),
        ("depots d RIGHT JOIN scans s ON s.depot = d.depot AND (d.hub OR s.id < 0)", all),
        ("depots LEFT JOIN scans USING (depot)", at("a") + 2 * at("b") + 2),
        ("depots FULL JOIN scans USING (depot)", all + at("b") + 2),
        ("scans, depots", 5 * all),
        ("scans JOIN (VALUES (3), (3), (7), (NULL)) v(id) USING (id)", 3),
        ("scans JOIN vacant USING (depot)", 0),
        ("scans WHERE depot IN (SELECT depot FROM depots)", at("a") + at("b")),
        ("scans WHERE depot NOT IN (SELECT depot FROM depots)", 0),
        ("scans WHERE depot NOT IN (SELECT depot FROM depots WHERE hub)", at("b") + at("c")),
        ("scans WHERE depot NOT IN (SELECT depot FROM vacant)", all),
        ("scans s WHERE NOT EXISTS (SELECT 1 FROM depots d WHERE d.depot = s.depot)", at("c") + nulls),
        ("scans WHERE depot = 'c' OR depot IN (SELECT depot FROM depots WHERE hub)", at("a") + at("c")),
        ("scans WHERE id > (SELECT avg(id) FROM scans)", all / 2),
    ] {
        assert_eq!(warehouse.rows(&format!("SELECT count(*) AS n FROM {from}")), json!([{"n": expected}]), "{from}");
    }
    assert_eq!(
        warehouse.rows("SELECT region, count(*) AS n FROM scans LEFT JOIN depots USING (depot) GROUP BY region"),
        json!([
            {"Region": "east", "n": at("b")}, {"Region": "north", "n": at("a")},
            {"Region": "south", "n": at("b")}, {"Region": null, "n": at("c") + nulls},
        ])
    );
}

#[test]
fn operators_above_the_aggregate() {
    let warehouse = Warehouse::new();
    assert_eq!(
        warehouse.rows(
            "SELECT id // 10000 AS k, count(*) AS n, sum(count(*)) OVER (ORDER BY id // 10000) AS running
             FROM scans GROUP BY 1 HAVING max(id) > 9999 ORDER BY n LIMIT 1"
        ),
        json!([{"k": 2, "n": 4000, "running": 14000}])
    );
    assert_eq!(
        warehouse
            .rows("SELECT n, count(*) AS groups FROM (SELECT id // 7, count(*) AS n FROM scans GROUP BY 1) GROUP BY n"),
        json!([{"n": ROWS % 7, "groups": 1}, {"n": 7, "groups": ROWS / 7}])
    );
    assert_eq!(warehouse.rows("SELECT count(DISTINCT depot) AS n FROM scans"), json!([{"n": 3}]));
    assert_eq!(
        warehouse.rows("SELECT depot, count(*) AS n FROM scans WHERE depot > 'a' GROUP BY ROLLUP (depot)"),
        json!([{"depot": "b", "n": at("b")}, {"depot": "c", "n": at("c")}, {"depot": null, "n": at("b") + at("c")}])
    );
}

#[test]
fn rows_without_an_aggregate() {
    let warehouse = Warehouse::new();
    assert_eq!(warehouse.rows("SELECT id // 2 AS h FROM scans WHERE id < 3"), json!([{"h": 0}, {"h": 0}, {"h": 1}]));
    assert_eq!(
        warehouse.rows("SELECT id FROM scans ORDER BY time DESC LIMIT 2 OFFSET 1"),
        json!([{"id": ROWS - 2}, {"id": ROWS - 3}])
    );
    assert_eq!(warehouse.rows("SELECT DISTINCT hub FROM depots"), json!([{"hub": false}, {"hub": true}]));
}

#[test]
fn no_rows_give_the_ordinary_result() {
    let warehouse = Warehouse::new();
    for from in ["vacant", "scans WHERE id < 0", "scans WHERE id % 2 = 5", "scans WHERE false"] {
        let totals = warehouse.rows(&format!("SELECT count(*) + 1 AS n, max(depot) AS m FROM {from}"));
        assert_eq!(totals, json!([{"n": 1, "m": null}]), "{from}");
        assert_eq!(warehouse.rows(&format!("SELECT count(DISTINCT depot) AS n FROM {from}")), json!([{"n": 0}]));
        assert_eq!(warehouse.rows(&format!("SELECT depot, count(*) FROM {from} GROUP BY 1")), json!([]));
    }
    let rollup = warehouse.rows("SELECT depot, count(*) AS n FROM vacant GROUP BY ROLLUP (depot)");
    assert_eq!(rollup, json!([{"depot": null, "n": 0}]));
}

#[test]
fn numbers_behave_as_in_duckdb() {
    let warehouse = Warehouse::new();
    for (expression, expected) in [
        ("7 / 2", json!(3.5)),
        ("7 // 2", json!(3)),
        ("TIMESTAMP '2026-01-03' - TIMESTAMP '2026-01-01' > INTERVAL '1 day'", json!(true)),
        ("INTERVAL '25 hours' > INTERVAL '1 day'", json!(true)),
        ("DATE '2026-01-02' - INTERVAL '6 hours'", json!("2026-01-01T18:00:00Z")),
        ("(SELECT count(*) FROM (VALUES (4.01e0)) v(x) WHERE x IN (SELECT 4.01))", json!(1)),
        ("1 / 0", json!("Infinity")),
        ("0 / 0", json!("NaN")),
        ("0.1 + 0.2", json!("0.3")),
        ("1e300 * 0.5", json!(5e299)),
        ("CAST(2.5 AS INT) + CAST(2.5e0 AS INT) * 10", json!(23)),
        ("(SELECT avg(x) FROM (VALUES (9007199254740993), (-9007199254740992)) v(x))", json!(0.5)),
        ("(SELECT median(x) FROM (VALUES (1), (2)) v(x))", json!(1.5)),
        ("(SELECT quantile_cont(x, 0.25) FROM (VALUES (0), (10)) v(x))", json!(2.5)),
        ("date_diff('day', TIMESTAMP '2026-01-01 23:00:00', TIMESTAMP '2026-01-02 01:00:00')", json!(1)),
    ] {
        assert_eq!(warehouse.rows(&format!("SELECT {expression} AS x")), json!([{"x": expected}]), "{expression}");
    }
    for sql in [
        "SELECT 9223372036854775807 + 1",
        "SELECT max(id * 9223372036854775807) FROM scans",
        "SELECT sum(id * 300000000000000) FROM scans",
    ] {
        assert!(warehouse.error(sql).to_lowercase().contains("overflow"), "{sql}: {}", warehouse.error(sql));
    }
    assert!(warehouse.try_rows("SELECT sum(9223372036854775807) OVER () FROM depots").is_err());
}

#[test]
fn values_and_names_in_json() {
    assert_eq!(
        Warehouse::new().rows(
            "SELECT min(time), now() AS Now, current_date AS x, max(time) - min(time) AS x, count(*), [1, NULL] AS list
             FROM scans WHERE id <= 1501"
        ),
        json!([{
            "min(time)": "2026-12-01T00:00:00Z", "Now": "2026-12-11T00:00:00.123456Z", "x": "2026-12-11",
            "x:1": "1 day 01:01:00", "count_star()": 1502, "list": [1, null],
        }])
    );
}

#[test]
fn an_alias_can_be_reused_unless_a_column_has_its_name() {
    assert_eq!(
        Warehouse::new().rows(
            "SELECT id // 2 AS half, count(*) AS n, n * 2 AS twice, twice + n AS thrice, 7 AS id, max(id) AS last
             FROM scans WHERE half = 5 GROUP BY 1"
        ),
        json!([{"half": 5, "n": 2, "twice": 4, "thrice": 6, "id": 7, "last": 11}])
    );
}
