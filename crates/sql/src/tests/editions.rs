//! A stored plan keeps the meaning that its SQL had when it was submitted.

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use firstlight_model::{Options, Plan, PlannerFlags, SqlEdition};
use serde_json::json;

use super::{Warehouse, parse, request};
use crate::language::Query;
use crate::language::table_of_a_window;
use crate::{Tables, WINDOWED, has_outdated_meaning};

#[test]
fn a_plan_is_answered_in_its_own_edition() {
    let cases = [
        (
            "SELECT min(time)::VARCHAR AS v FROM scans",
            json!([{"v": "2026-12-01T00:00:00"}]),
            json!([{"v": "2026-12-01 00:00:00"}]),
        ),
        (
            "SELECT (SELECT count(*) FROM depots) AS v, count(*) AS n FROM scans WHERE kg < 0 GROUP BY ALL",
            json!([]),
            json!([{"v": 5, "n": 0}]),
        ),
        (
            "SELECT median(id::DECIMAL(38, 0))::VARCHAR AS v FROM scans WHERE id < 2",
            json!([{"v": "0.5"}]),
            json!([{"v": "0"}]),
        ),
    ];
    let warehouse = Warehouse::new();
    let rows = |plan: &Plan| parse(&warehouse.answer(plan, u32::MAX).unwrap().rows);
    for (sql, in_first, in_latest) in cases {
        let new = warehouse.plan(sql, Options::default()).unwrap();
        assert_eq!(rows(&new), in_latest, "{sql}");

        let edition = SqlEdition::First;
        let digest = Query::in_environment(
            crate::Environment { edition, now: new.submitted, zone: None },
            sql,
            &warehouse.tables,
        )
        .unwrap()
        .digest;
        let stored = Plan { digest, planner: PlannerFlags { edition, ..new.planner }, ..new };
        assert_eq!(rows(&stored), in_first, "{sql}");
    }
}

#[test]
fn a_stored_continuous_query_is_outdated_only_if_a_correction_touches_it() {
    let time = Field::new("ts", DataType::Timestamp(TimeUnit::Microsecond, None), true);
    let stream = Schema::new(vec![time, Field::new("id", DataType::Int64, true)]);
    let tables = Tables::from_iter([(WINDOWED.to_owned(), table_of_a_window(&stream).unwrap())]);
    let minutes = "TUMBLE(s, ts, INTERVAL '1 minute', empty_windows => true)";
    let new = crate::plan(&request(&format!("SELECT count(*) FROM {minutes}"), Options::default()), &tables).unwrap();
    for (values, groups, is_outdated) in [
        ("count(*)", "GROUP BY window_start, id", false),
        ("count(*)", "GROUP BY window_start, ROLLUP(id)", true),
        ("lag(ts) OVER (PARTITION BY window_start, id ORDER BY ts)", "", false),
        ("lag(ts) OVER (PARTITION BY id ORDER BY ts)", "", true),
    ] {
        let (sql, edition) = (format!("SELECT {values} FROM {minutes} {groups}"), SqlEdition::Third);
        let environment = crate::Environment { edition, now: new.submitted, zone: None };
        let digest = Query::in_environment(environment, &sql, &tables).unwrap().digest;
        let stored = Plan { digest, planner: PlannerFlags { edition, ..new.planner }, ..new.clone() };
        assert_eq!(has_outdated_meaning(&sql, &stored, &tables).unwrap(), is_outdated, "{sql}");
    }
}
