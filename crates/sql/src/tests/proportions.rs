//! `until_error` judges a proportion in points and anything else against its own size, whatever the column is called.

use firstlight_compute::Precision;
use firstlight_model::Options;

use super::{BLOCKS, Warehouse};

/// True of 2% of the rows. Five sixths of the table give that to within about 20% of itself, or 3% of its standard
/// deviation. So an `until_error` of 4% is met only by a column that is judged as a proportion.
const RARE: &str = "charge < 0.4";

/// Whether `sql`, with `$` standing for [`RARE`], may stop by then.
fn stops(warehouse: &Warehouse, sql: &str) -> bool {
    let options = Options { until_error: Some("4%".parse().unwrap()), seed: Some(1), ..Options::default() };
    let plan = warehouse.plan(&sql.replace('$', RARE), options).unwrap();
    warehouse.answer(&plan, BLOCKS * 5 / 6).unwrap().precision == Precision::Sufficient
}

#[test]
fn a_proportion_is_judged_in_points_under_any_name() {
    let warehouse = Warehouse::new();
    let columns = [
        "avg(($)::INT)",
        "avg(CASE WHEN $ THEN 1 ELSE 0 END)",
        "avg(CASE WHEN id % 7 = 0 THEN NULL WHEN $ THEN 1.0 ELSE 0.0 END)",
        "round(avg(($)::INT), 4)",
        "sum(($)::INT) / count(*)",
        "sum(CASE WHEN $ THEN 1 END) / nullif(count(*), 0)",
        "count(*) FILTER (WHERE $) / count(*)",
        "count(CASE WHEN $ THEN 1 END) / count(*)",
        "count(*) FILTER (WHERE $ AND id % 7 > 0) / count(*) FILTER (WHERE id % 7 > 0)",
        "100 * avg(($)::INT)",
        "avg(CASE WHEN $ THEN 100 ELSE 0 END)",
        "round(100.0 * sum(($)::INT) / count(*), 2)",
        "count(*) FILTER (WHERE $) / count(*) * 100",
        // The plan does not show that this is zero or one, but the rows do.
        "avg(sign(($)::INT))",
        "100 * avg(sign(($)::INT))",
    ];
    let missed = columns.iter().filter(|column| !stops(&warehouse, &format!("SELECT {column} AS late FROM scans")));
    assert_eq!(Vec::from_iter(missed), Vec::<&&str>::new());

    let computed_below = "SELECT sum(is_late) / count(*), avg(is_late) FROM (SELECT ($)::INT AS is_late FROM scans) s";
    assert!(stops(&warehouse, computed_below));
}

#[test]
fn a_name_does_not_make_a_proportion() {
    let warehouse = Warehouse::new();
    let columns = [
        "avg(CASE WHEN $ THEN 0.9 ELSE 0.001 END)",
        "avg(CASE WHEN $ THEN charge ELSE 0 END)",
        "sum(CASE WHEN $ THEN charge END) / count(*)",
        "2 * avg(($)::INT)",
        "count(*) FILTER (WHERE $) / count(*) FILTER (WHERE NOT $)",
        "count(CASE WHEN $ THEN 1 END) / count(CASE WHEN NOT $ THEN 1 END)",
        "count(*) FILTER (WHERE $) / sum(charge)",
        "sum(($)::INT)",
    ];
    let mistaken =
        columns.iter().filter(|column| stops(&warehouse, &format!("SELECT {column} AS exchange_rate FROM scans")));
    assert_eq!(Vec::from_iter(mistaken), Vec::<&&str>::new());
}
