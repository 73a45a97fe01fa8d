//! Early answers withhold what would mix a total of the whole input with a value so far, and are usable only with intervals.

use firstlight_compute::{Precision, ProgramAnswer};
use firstlight_model::Options;

use super::{BLOCKS, Warehouse, parse, parse_intervals};

const PERIODS: &str = "WITH
    cur AS (SELECT depot, count(*) AS n, avg(kg) AS kg FROM scans WHERE id % 2 = 0 GROUP BY 1),
    prev AS (SELECT depot, count(*) AS n, avg(kg) AS kg FROM scans WHERE id % 2 = 1 GROUP BY 1)";
const PER_ID: &str = "sum(kg) / count(DISTINCT id)";

/// An answer late enough to have narrow intervals. `small_rows` can force stages.
fn estimate(warehouse: &Warehouse, sql: &str, small_rows: Option<u64>) -> ProgramAnswer {
    let options = Options { until_error: Some("20%".parse().unwrap()), small_rows, ..Options::default() };
    let sql = sql.replace("PERIODS", PERIODS).replace("PER_ID", PER_ID);
    let answer = warehouse.plan(&sql, options).and_then(|plan| warehouse.answer(&plan, BLOCKS * 19 / 20 + 1));
    answer.unwrap_or_else(|failure| panic!("{sql}: {failure}"))
}

fn assert_does_not_pass_for_an_answer(answer: &ProgramAnswer, sql: &str) {
    assert!(!answer.is_usable && answer.precision < Precision::Sufficient, "{sql}");
    assert!(
        answer.withheld.iter().all(|it| answer.no_interval.contains_key(it) && !answer.so_far.contains(it)),
        "{sql}"
    );
}

#[test]
fn a_mixed_value_is_withheld_and_its_neighbours_are_not() {
    let cases = [
        ("SELECT count(*) AS n, PER_ID AS mixed FROM scans", None),
        ("SELECT count(*), count(*) / approx_distinct(id) AS mixed FROM scans GROUP BY depot", None),
        ("SELECT count(*) AS n, sum(kg) / median(kg) AS mixed, max(kg) - avg(kg) AS gap FROM scans", None),
        ("SELECT CASE WHEN count(*) > 9000 THEN max(kg) ELSE 0 END AS mixed, count(*) FROM scans", None),
        (
            "SELECT count(DISTINCT id) AS ids, (SELECT sum(kg) FROM scans) / count(DISTINCT id) AS mixed FROM scans",
            None,
        ),
        ("SELECT count(*), count(*) / sum(count(DISTINCT id)) OVER () AS mixed FROM scans GROUP BY depot", None),
        ("SELECT count(*), rank() OVER (ORDER BY PER_ID) AS mixed FROM scans GROUP BY depot", None),
        ("SELECT count(*), sum(count(*)) OVER () / count(*) OVER () AS mixed FROM scans GROUP BY depot", None),
        ("SELECT id, row_number() OVER (ORDER BY id) / (SELECT count(kg) FROM scans) AS mixed FROM scans", None),
        ("PERIODS SELECT cur.n, cur.n - prev.n AS mixed, cur.kg - prev.kg FROM cur JOIN prev USING (depot)", Some(2)),
        ("PERIODS SELECT sum(cur.n), sum(cur.n) - sum(prev.n) AS mixed FROM cur JOIN prev USING (depot)", None),
        ("PERIODS SELECT count(*) AS mixed FROM cur JOIN prev USING (depot) WHERE cur.n < prev.n", None),
        ("PERIODS SELECT sum(n) AS mixed FROM (SELECT n FROM cur UNION ALL SELECT -n FROM prev)", None),
        ("SELECT count(a.id), count(a.id) / count(b.id) AS mixed FROM scans a FULL JOIN scans b USING (id)", Some(50)),
    ];
    let warehouse = Warehouse::new();
    for (sql, small_rows) in cases {
        let answer = estimate(&warehouse, sql, small_rows);
        assert_eq!(Vec::from_iter(&answer.withheld), ["mixed"], "{sql}");
        assert_does_not_pass_for_an_answer(&answer, sql);
        for (name, value) in parse(&answer.rows)[0].as_object().unwrap() {
            assert_eq!(value.is_null(), name == "mixed", "{sql}: {name}");
        }
    }
}

#[test]
fn rows_that_a_mixed_value_chooses_are_withheld() {
    let cases = [
        ("SELECT depot, count(*) FROM scans GROUP BY 1 HAVING PER_ID > 1", None),
        ("SELECT depot, count(*) FROM scans GROUP BY 1 ORDER BY PER_ID LIMIT 2", None),
        ("SELECT depot, count(*) FROM scans GROUP BY 1 ORDER BY PER_ID OFFSET 1", None),
        ("SELECT depot, count(*) FROM scans GROUP BY 1 QUALIFY rank() OVER (ORDER BY PER_ID) = 1", None),
        ("PERIODS SELECT depot, cur.n FROM cur JOIN prev USING (depot) WHERE cur.n < prev.n", Some(2)),
        ("PERIODS SELECT cur.n < prev.n, count(*) FROM cur JOIN prev USING (depot) GROUP BY 1", None),
    ];
    let warehouse = Warehouse::new();
    for (sql, small_rows) in cases {
        let answer = estimate(&warehouse, sql, small_rows);
        assert_eq!((answer.withheld.len(), answer.row_count), (2, 0), "{sql}");
        assert_eq!([parse(&answer.rows), parse_intervals(&answer)].map(|it| it.to_string()), ["[]", "[]"], "{sql}");
        assert_does_not_pass_for_an_answer(&answer, sql);
    }
    let sorted = "SELECT depot, count(*) FROM scans GROUP BY 1 ORDER BY PER_ID";
    assert_does_not_pass_for_an_answer(&estimate(&warehouse, sorted, None), sorted);
}

#[test]
fn values_on_one_scale_are_shown() {
    let warehouse = Warehouse::new();
    for sql in [
        "SELECT depot, count(*) / (SELECT count(kg) FROM scans) FROM scans GROUP BY 1",
        "SELECT count(*), max(id) - min(id), count(DISTINCT id) / count(DISTINCT depot) FROM scans",
        "SELECT depot FROM scans GROUP BY 1 HAVING count(*) > 10 AND max(kg) > 1",
        "PERIODS SELECT cur.n - prev.n FROM cur JOIN prev USING (depot)",
        "PERIODS SELECT sum(n) / count(*) FROM cur",
        "SELECT count(*) FROM scans WHERE kg > 1 UNION ALL SELECT max(id) FROM scans",
    ] {
        let answer = estimate(&warehouse, sql, None);
        assert!(answer.withheld.is_empty() && answer.row_count > 0, "{sql}");
    }
}

#[test]
fn a_column_with_no_interval_is_never_usable_and_lets_a_job_stop_only_as_a_value_so_far() {
    let warehouse = Warehouse::new();
    for (column, is_usable, stops) in [
        ("avg(kg)", true, true),
        ("(SELECT max(kg) FROM scans)", true, true),
        ("max(kg)", false, true),
        ("count(DISTINCT id)", false, true),
        ("count(*) / sum(count(*)) OVER ()", false, false),
        ("count(*) > 9600", false, false),
    ] {
        let answer =
            estimate(&warehouse, &format!("SELECT depot, count(*), {column} AS x FROM scans GROUP BY 1"), None);
        assert_eq!((answer.is_usable, answer.precision == Precision::Sufficient), (is_usable, stops), "{column}");
        assert!(answer.precision > Precision::Imprecise, "{column} must not keep its job ahead of the others");
    }
}
