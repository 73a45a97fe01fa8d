//! A partial result that follows from the last one and the changed keys is the one that the whole state gives.

use firstlight_compute::runs::{Addition, Purpose, RunSet};
use firstlight_compute::{Changes, EarlyResult};

use super::*;

/// Refreshes after every few chunks, and returns at what share of the cuts the program needed only the changes.
fn share_from_changes(warehouse: &Warehouse, sql: &str) -> f64 {
    let plan = warehouse.plan(sql, Options { reducers: Some(1), ..Options::default() }).unwrap();
    let (program, run_store) = (warehouse.load(&plan).unwrap(), &warehouse.result_spill.run_store);
    let (mut state, mut last) = (RunSet::new(run_store, Purpose::Reducing), None::<EarlyResult>);
    let (mut prefixes, mut weight, mut outcomes) = (vec![0; plan.scan.maps() as usize], 0, Vec::new());
    for chunks in Vec::from_iter(plan.scan.in_order()).chunks(4).take(50) {
        let added = RunSet::new(run_store, Purpose::Reducing);
        for chunk in chunks {
            let mapped = program.map(chunk).unwrap();
            added.add_page(&chunk.id.into(), mapped.page).unwrap();
            prefixes[chunk.id.map as usize] += 1;
            weight += mapped.weight;
        }
        let coverage = Coverage { cut: prefixes.clone().into(), weight, complete: false, windows: 0..0 };
        let addition = Addition::new(run_store, state.snapshot(), added.snapshot(), &*program).unwrap();
        let from_changes = last.as_ref().and_then(|last| {
            let [before, after] = addition.before_and_after(last.watched.as_ref()?);
            program.reduce_changes(last, Changes { before, after }, &coverage).unwrap()
        });
        state = addition.into_state();
        state.merge_smallest(&*program).unwrap();
        assert!(state.snapshot().usage().len() < 12, "{sql}");

        let whole = program.reduce_early(state.snapshot().read(HashRange::ALL, &*program), &coverage).unwrap();
        let answer = |result: &EarlyResult| {
            let answer = program.finish(std::slice::from_ref(&result.bytes), &coverage);
            answer.map(|it| (parse(&it.rows), it.row_count, it.undecided_groups)).map_err(|it| it.to_string())
        };
        from_changes.iter().for_each(|result| assert_eq!(answer(result), answer(&whole), "{sql}"));
        outcomes.push(f64::from(from_changes.is_some()));
        last = Some(from_changes.unwrap_or(whole));
    }
    outcomes.iter().sum::<f64>() / outcomes.len() as f64
}

#[test]
fn a_refresh_from_the_changed_keys_gives_the_answer_of_the_whole_state() {
    let warehouse = Warehouse::new();
    let inner = "(SELECT charge, min(depot) AS depot, count(*) AS n, avg(kg) AS kg FROM scans GROUP BY 1)";
    for (sql, expected) in [
        (format!("SELECT n, count(*), sum(kg), stddev(kg), avg(charge) FROM {inner} GROUP BY n"), 0.95..1.0),
        (format!("SELECT depot, count(kg) FROM {inner} WHERE n = 2 GROUP BY ROLLUP (depot)"), 0.95..1.0),
        // Every inner group soon leaves this one.
        (format!("SELECT count(*), sum(kg) FROM {inner} WHERE n = 1 AND charge < 0.1"), 0.95..1.0),
        (format!("SELECT sum(CASE WHEN n = 9 THEN 'inf'::DOUBLE ELSE kg END) FROM {inner}"), 0.05..0.9),
        (format!("SELECT sum(n // (n - 9)) FROM {inner}"), 0.05..1.0),
        (format!("SELECT n, max(kg) FROM {inner} GROUP BY n"), 0.0..0.01),
        ("SELECT count(DISTINCT depot || charge) FROM scans".to_owned(), 0.95..1.0),
        ("SELECT charge, depot, max(kg) AS m FROM scans GROUP BY ALL ORDER BY m DESC LIMIT 9".to_owned(), 0.95..1.0),
        // Here the leaders keep falling behind groups that have not changed.
        ("SELECT charge, depot, max(kg) AS m FROM scans GROUP BY ALL ORDER BY m LIMIT 9".to_owned(), 0.2..0.95),
        ("SELECT charge, max(kg) FROM scans GROUP BY 1 HAVING max(kg) < 99 ORDER BY 2 LIMIT 5".to_owned(), 0.1..0.95),
        ("SELECT DISTINCT charge, depot FROM scans ORDER BY 1 OFFSET 3".to_owned(), 0.95..1.0),
    ] {
        let share = share_from_changes(&warehouse, &sql);
        assert!(expected.contains(&share), "{sql}: {share}");
    }
}
