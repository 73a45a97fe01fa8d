//! Determinism: pages and answers have the same bytes however the work is divided.

use arrow::ipc::writer::StreamWriter;
use firstlight_compute::Page;
use firstlight_model::{Options, Plan, Work};

use super::{Warehouse, request};
use crate::{Planned, Tables, plan_in_full};

const QUERIES: [&str; 7] = [
    "SELECT depot, sum(kg), stddev_samp(kg), avg(charge), median(kg), count(DISTINCT charge) FROM scans GROUP BY 1",
    "SELECT region, date_trunc('day', time), avg(kg) FROM scans JOIN depots USING (depot) GROUP BY ALL",
    // Nearly all of these counts tie.
    "SELECT id % 997 AS k, count(*) AS n FROM scans GROUP BY k ORDER BY n DESC LIMIT 20",
    "SELECT id % 997 AS k, sum(kg) FROM scans GROUP BY k LIMIT 20 OFFSET 5",
    "SELECT id % 97 AS k, row_number() OVER (), sum(sum(kg)) OVER () FROM scans GROUP BY k",
    "SELECT n, sum(kg) FROM (SELECT charge, count(*) AS n, avg(kg) AS kg FROM scans GROUP BY 1) GROUP BY n",
    "SELECT depot, kg FROM scans WHERE id % 3 = 0 ORDER BY depot LIMIT 50",
];

fn bytes(page: &Page) -> Vec<u8> {
    let mut writer = StreamWriter::try_new(Vec::new(), &page.batch().schema()).unwrap();
    writer.write(page.batch()).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn a_chunk_has_the_same_bytes_from_any_load() {
    let warehouse = Warehouse::new();
    for sql in QUERIES {
        let plan = warehouse.plan(sql, Options::default()).unwrap();
        let (here, there) = (warehouse.load(&plan).unwrap(), warehouse.load(&plan).unwrap());
        for chunk in plan.scan.in_order().take(5) {
            let elsewhere = std::thread::scope(|scope| scope.spawn(|| there.map(&chunk)).join().unwrap());
            assert_eq!(bytes(&here.map(&chunk).unwrap().page), bytes(&elsewhere.unwrap().page), "{sql}");
        }
    }
}

#[test]
fn an_answer_has_the_same_bytes_under_any_partitioning() {
    let warehouse = Warehouse::new();
    for sql in QUERIES {
        let answers = [(1, 1, false), (7, 3, false), (30, 64, true)].map(|(maps, reducers, blocking)| {
            let seed = Some(u64::from(maps));
            let options = Options { maps: Some(maps), reducers: Some(reducers), seed, blocking, ..Options::default() };
            super::parse(&warehouse.answer(&warehouse.plan(sql, options).unwrap(), u32::MAX).unwrap().rows).to_string()
        });
        assert!(answers[0].len() > 100 && answers.iter().all(|answer| *answer == answers[0]), "{sql}: {answers:#?}");
    }
}

#[test]
fn hidden_sort_columns_are_planned_alike_every_time() {
    let warehouse = Warehouse::new();
    for sql in [
        "SELECT depot FROM scans ORDER BY id * kg - charge LIMIT 3",
        "SELECT depot FROM scans GROUP BY depot ORDER BY sum(kg) / count(*) + max(id)",
    ] {
        let digests = [(); 20].map(|()| warehouse.plan(sql, Options::default()).unwrap().digest);
        assert_eq!(digests, [digests[0]; 20], "{sql}");
    }
}

#[test]
fn a_node_that_derives_another_plan_does_no_work() {
    let warehouse = Warehouse::new();
    let [plan, swapped] = ["SELECT id, kg FROM scans", "SELECT kg, id FROM scans"]
        .map(|sql| warehouse.plan(sql, Options::default()).unwrap());
    let failure = warehouse.load(&Plan { work: swapped.work, ..plan }).err().unwrap();
    assert!(failure.to_string().contains("planned this query differently"), "{failure}");
}

#[test]
fn a_logical_plan_is_reused_only_for_what_it_was_derived_from() {
    let warehouses = [(); 2].map(|()| Warehouse::new());
    let [tables, other_tables] = warehouses.each_ref().map(|it| it.tables.clone());
    let is_reused = |sql: &str, change: fn(&mut Plan), pinned: &Tables| {
        let Planned { mut plan, derivation, .. } = plan_in_full(&request(sql, Options::default()), &tables).unwrap();
        change(&mut plan);
        derivation.and_then(|it| it.reuse(&plan, pinned)).is_some()
    };
    let sql = "SELECT count(*) FROM scans WHERE time < now()";
    assert!(is_reused(sql, |_| {}, &tables));
    assert!(!is_reused(sql, |_| {}, &other_tables));
    assert!(!is_reused(sql, |plan| plan.submitted += std::time::Duration::from_secs(1), &tables));
    assert!(!is_reused(sql, |plan| plan.work = Work::Sql("SELECT 1".to_owned()), &tables));
    assert!(!is_reused(&format!("{sql} AND depot < '{}'", "z".repeat(70_000)), |_| {}, &tables));
}
