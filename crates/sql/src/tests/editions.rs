//! A stored plan keeps the meaning that its SQL had when it was submitted.

use firstlight_model::{Options, Plan, PlannerFlags, SqlEdition};
use serde_json::json;

use super::{Warehouse, parse};
use crate::language::Query;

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
