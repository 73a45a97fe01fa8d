//! A multi-stage plan gives the same answers as a single-stage one, however its rows are partitioned and paged.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::runs::{Limits, RunStore};
use firstlight_compute::{Coverage, HashRange, Page, Pages, Program, Repeatable, Result, StageInput, Task, digest};
use firstlight_model::{Input, Options, Plan};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{BLOCKS, ROWS, Warehouse, count, parse};

/// `depot` is a hot key with a flood of NULLs; `kg` has NULLs; `id` is unique.
pub(super) const QUERIES: &[&str] = &[
    "SELECT a.depot, count(*), sum(b.kg) FROM scans a JOIN scans b ON a.id = b.id + 1 GROUP BY 1",
    "SELECT count(*), count(b.id) FROM scans a LEFT JOIN scans b ON a.kg = b.kg AND b.id < a.id - 20000",
    "SELECT count(*), count(a.id) FROM (SELECT * FROM scans WHERE id < 900) a RIGHT JOIN scans b ON a.kg = b.kg",
    "SELECT count(*), count(a.kg), count(b.kg), sum(a.id), sum(b.id) FROM (SELECT * FROM scans WHERE id % 9 = 0) a
     FULL JOIN (SELECT * FROM scans WHERE id % 31 = 0) b ON a.kg = b.kg AND a.id < b.id",
    "SELECT region, count(id) FROM depots LEFT JOIN scans USING (depot) GROUP BY 1",
    "SELECT d.depot, s.depot, count(*) FROM depots d FULL JOIN scans s ON d.depot = s.depot GROUP BY 1, 2",
    "SELECT count(*) FROM scans WHERE depot IN (SELECT depot FROM scans WHERE depot <> 'c')",
    "SELECT count(*) FROM scans a WHERE NOT EXISTS (SELECT 1 FROM scans b WHERE b.kg = a.kg AND b.id > a.id)",
    "SELECT count(*) FROM scans a WHERE id < 5 OR EXISTS (SELECT 1 FROM scans b WHERE b.id = a.id * 3)",
    "SELECT count(*) FROM scans WHERE kg NOT IN (SELECT kg FROM scans WHERE id % 100 = 1)",
    "SELECT count(*) FROM scans WHERE kg NOT IN (SELECT kg FROM scans WHERE id % 100 < 2)",
    "SELECT count(*) FROM scans WHERE kg NOT IN (SELECT kg FROM scans WHERE id % 100 = 100)",
    "SELECT count(*) FROM scans WHERE id < 50 OR kg NOT IN (SELECT kg FROM scans WHERE id % 100 = 1)",
    "SELECT count(*) FROM scans WHERE id < 50 OR kg NOT IN (SELECT kg FROM scans WHERE id % 100 < 2)",
    "SELECT count(*) FROM scans a WHERE kg NOT IN (SELECT kg FROM scans b WHERE b.charge = a.charge AND id % 7 = 0)",
    "SELECT count(*) FROM scans a WHERE id < 9 OR kg IN (SELECT kg FROM scans b WHERE b.charge = a.charge AND id < 999)",
    "SELECT count(*), sum(a.id) FROM scans a JOIN scans b ON a.id = b.id + 1 WHERE b.kg IN (SELECT id / 7 FROM scans WHERE id < 50)",
    "SELECT count(*) FROM scans a JOIN (SELECT DISTINCT depot FROM scans) b ON a.depot IS NOT DISTINCT FROM b.depot",
    "SELECT count(*) FROM scans a JOIN (SELECT id FROM scans WHERE id % 5000 = 1) b ON a.id < b.id",
    "SELECT depot, sum(kg) / (SELECT sum(kg) FROM scans) FROM scans GROUP BY 1",
    "SELECT sum(kg / (SELECT max(kg) FROM scans)), avg(kg / (SELECT max(kg) FROM scans WHERE id > 9)) FROM scans",
    "SELECT depot, count(*) FROM scans WHERE kg > (SELECT avg(kg) FROM scans) GROUP BY 1",
    "SELECT count(*) FROM scans a WHERE kg > (SELECT avg(kg) FROM scans b WHERE b.charge = a.charge)",
    "SELECT count(*) FROM scans a WHERE kg > (SELECT avg(kg) FROM scans b WHERE b.charge = a.charge AND b.id < a.id)",
    "SELECT id FROM scans ORDER BY abs(id - (SELECT avg(id) FROM scans)), id LIMIT 3",
    "SELECT depot, (SELECT count(*) FROM scans WHERE id % 2 = 2) FROM depots ORDER BY 1 DESC",
    "WITH t AS (SELECT charge, count(*) AS n FROM scans GROUP BY 1) SELECT * FROM t WHERE n = (SELECT max(n) FROM t)",
    "SELECT k, count(*) FROM (SELECT id % 3 AS k FROM scans UNION ALL SELECT id % 5 FROM scans UNION ALL SELECT 9) GROUP BY k",
    "SELECT id % 50 AS k FROM scans UNION SELECT id % 70 FROM scans ORDER BY k DESC LIMIT 9 OFFSET 2",
    "SELECT id FROM scans WHERE id < 9 UNION ALL SELECT id FROM scans WHERE id < 4 ORDER BY 1",
    "SELECT id % 90 AS k FROM scans EXCEPT SELECT id % 70 FROM scans ORDER BY 1",
    "SELECT depot FROM scans INTERSECT SELECT depot FROM scans WHERE id > 5 ORDER BY 1",
    "SELECT id, kg FROM scans QUALIFY row_number() OVER (PARTITION BY charge ORDER BY depot) = 2 ORDER BY id LIMIT 99",
    "SELECT sum(r * id), sum(s) FROM (SELECT id, rank() OVER (PARTITION BY depot ORDER BY kg) AS r,
     sum(kg) OVER (PARTITION BY charge) AS s FROM scans)",
    "SELECT sum(n * id), sum(m), sum(l), sum(t) FROM (SELECT id, count(kg) OVER w AS n, max(kg) OVER w AS m, lag(id, 2)
     OVER (w ORDER BY kg DESC) AS l, ntile(7) OVER (w ORDER BY id) AS t FROM scans WINDOW w AS (PARTITION BY depot))",
    "SELECT depot, count(*) FROM (SELECT depot FROM scans EXCEPT ALL SELECT depot FROM scans WHERE id > 999) GROUP BY 1",
    "SELECT n, k, count(*) FROM (SELECT id // 2 AS k, count(*) AS n FROM scans GROUP BY 1) GROUP BY 1, 2 LIMIT 30",
    "SELECT a.depot, count(DISTINCT b.id // 2) FROM scans a JOIN scans b USING (id) GROUP BY 1",
    "SELECT depot, count(DISTINCT id // 2), avg(kg), count(DISTINCT kg) FILTER (WHERE id > 900) FROM scans GROUP BY 1",
    "SELECT depot, median(id), quantile_cont(id, 0.37), quantile_disc(charge, 0.9), count(*), median(time),
     median(kg) FILTER (WHERE depot = 'b'), percentile_cont(0.2) WITHIN GROUP (ORDER BY kg DESC) FROM scans GROUP BY 1",
    "SELECT median(id // 3), median(depot), quantile_cont(charge, 1), median(kg) FILTER (WHERE id < 0) FROM scans",
    "SELECT count(DISTINCT id // 2), count(DISTINCT depot) FROM scans",
    "SELECT a.depot, b.depot, count(*) FROM scans a JOIN scans b USING (id) GROUP BY ROLLUP (a.depot, b.depot)",
    "SELECT a.depot, count(*) FROM scans a JOIN scans b ON a.id = -1 - b.id GROUP BY ROLLUP (a.depot)",
    "SELECT sum(a.id) FROM scans a JOIN (SELECT kg FROM scans ORDER BY kg DESC, id LIMIT 7) b USING (kg)",
    "SELECT x % 4, count(*) FROM (SELECT unnest(make_array(id, id * 2)) AS x FROM scans) GROUP BY 1 ORDER BY 1",
];

/// A stage input that holds one page, and serves it split into the given number of hash ranges.
struct Paged(Option<Page>, u32);

impl StageInput for Paged {
    fn read(&self, range: HashRange) -> Pages<'static> {
        let (page, pages) = (self.0.as_ref().map(|page| page.within(range)), self.1);
        let pages =
            page.into_iter().flat_map(move |page| (0..pages).map(move |at| page.within(HashRange::of(at, pages))));
        Box::new(pages.filter(|page| page.rows() > 0).map(Ok))
    }

    fn rows(&self) -> u64 {
        self.0.as_ref().map_or(0, |page| page.rows() as u64)
    }

    fn bytes(&self) -> u64 {
        self.rows()
    }
}

/// Runs a plan's stages on the maps' `state`, and returns every partition's partial result.
pub(super) fn run(program: &dyn Program, plan: &Plan, state: Option<Page>, coverage: &Coverage) -> Result<Vec<Bytes>> {
    // With few pages, some are larger than a hash window. With many, page boundaries fall inside buckets.
    Ok(run_paged(program, plan, state, coverage, if plan.reducers == 1 { 3 } else { 1 << 10 })?.0)
}

/// The same with each input in so many `input_pages`. It also returns the digest of each task whose output is checked.
pub(super) fn run_paged(
    program: &dyn Program,
    plan: &Plan,
    state: Option<Page>,
    coverage: &Coverage,
    input_pages: u32,
) -> Result<(Vec<Bytes>, Vec<u64>)> {
    let folder = TempDir::new().unwrap();
    let run_store = RunStore::new(folder.path(), Limits { memory_bytes: 1 << 28, disk_bytes: 1 << 28, threads: 1 })?;
    let mut outputs: Vec<Option<Page>> = Vec::new();
    let (mut partials, mut digests) = (Vec::new(), Vec::new());
    for (code, stage) in program.stages().iter().zip(0..) {
        let mut pages = Vec::new();
        for partition in 0..plan.reducers {
            let own_part =
                |page: &Option<Page>| page.as_ref().map(|page| page.within(HashRange::of(partition, plan.reducers)));
            let feed = |input: &Input| -> Arc<dyn StageInput> {
                let page = match *input {
                    Input::State => own_part(&state),
                    Input::Partitioned(stage) => own_part(&outputs[stage as usize]),
                    Input::Broadcast(stage) => outputs[stage as usize].clone(),
                };
                Arc::new(Paged(page, input_pages))
            };
            let made = code.run(Task {
                partition,
                partitions: plan.reducers,
                coverage: Some(coverage.clone()).filter(|_| !plan.stage_graph.is_constant(stage)),
                inputs: plan.stage_graph.inputs(stage).iter().map(feed).collect(),
                run_store: run_store.clone(),
                pause: Arc::new(|| Ok(())),
            })?;
            match plan.stage_graph.is_last(stage) {
                true => partials.push(program.reduce(made, coverage)?),
                false => {
                    let made = made.collect::<Result<Vec<_>>>()?;
                    let is_checked = code.repeatable() != Repeatable::Unchecked && !made.is_empty();
                    digests.push(if is_checked { digest::of_slices(&code.combine(&made)?, plan.reducers) } else { 0 });
                    pages.extend(made);
                }
            }
        }
        outputs.push((!pages.is_empty()).then(|| code.combine(&pages)).transpose()?);
    }
    Ok((partials, digests))
}

fn in_stages(reducers: u32) -> Options {
    Options { small_rows: Some(50), reducers: Some(reducers), seed: Some(reducers.into()), ..Options::default() }
}

fn in_stages_or_panic(warehouse: &Warehouse, sql: &str, reducers: u32, chunks: u32) -> Value {
    let answer = warehouse.plan(sql, in_stages(reducers)).and_then(|plan| {
        assert!(!plan.stage_graph.is_empty(), "{sql} has no stages");
        warehouse.answer(&plan, chunks)
    });
    parse(&answer.unwrap_or_else(|failure| panic!("{sql}: {failure}")).rows)
}

#[test]
fn stages_give_the_same_rows_as_one_node_does() {
    let warehouse = Warehouse::new();
    for sql in QUERIES {
        let answers = [1, 3, 16].map(|reducers| in_stages_or_panic(&warehouse, sql, reducers, u32::MAX));
        assert!(answers.iter().all(|answer| *answer == answers[0]), "{sql}: {answers:#?}");
        let sorted = |rows: &Value| {
            let mut rows: Vec<String> = rows.as_array().unwrap().iter().map(Value::to_string).collect();
            if !sql.contains("ORDER BY") {
                rows.sort();
            }
            rows
        };
        assert_eq!(sorted(&answers[0]), sorted(&warehouse.rows(sql)), "{sql}");
    }
}

#[test]
fn an_early_answer_that_cannot_be_scaled_is_the_result_over_the_blocks_read_and_says_so() {
    let (warehouse, sql) = (Warehouse::new(), "SELECT count(a.id) AS n FROM scans a FULL JOIN scans b USING (id)");
    let plan = warehouse.plan(sql, Options { receipt: true, ..in_stages(3) }).unwrap();
    let early = warehouse.answer(&plan, BLOCKS / 4).unwrap();
    assert_eq!(parse(&early.rows), json!([{"n": ROWS / 4}]));
    assert_eq!(parse(&early.unscaled_rows.unwrap()), parse(&early.rows));
    assert!(early.no_interval["n"].contains("so far"));
    assert_eq!(plan.whole, Vec::from_iter(plan.sampled));
}

#[test]
fn an_aggregate_of_a_shuffled_join_has_the_estimates_and_intervals_of_one_stage() {
    let warehouse = Warehouse::new();
    for sql in [
        "SELECT b.depot, count(*) AS n, sum(a.id % 7) AS s FROM scans a JOIN scans b ON a.id = b.id + 1 GROUP BY 1",
        "SELECT count(b.id) AS n FROM scans a LEFT JOIN scans b ON a.kg = b.kg AND b.id < 300",
        "SELECT count(*) AS n FROM scans a WHERE id < 5 OR EXISTS (SELECT 1 FROM scans b WHERE b.id * 3 = a.id + 1)",
        "SELECT depot, count(*) AS n FROM scans WHERE kg > (SELECT avg(kg) FROM scans) GROUP BY 1",
        "SELECT depot, count(*) / (SELECT count(kg) FROM scans) AS n FROM scans GROUP BY 1 ORDER BY n",
    ] {
        let [one, many] = [Options { small_rows: None, ..in_stages(3) }, in_stages(3)].map(|options| {
            let plan = warehouse.plan(sql, Options { receipt: true, ..options }).unwrap();
            let early = warehouse.answer(&plan, BLOCKS / 2).unwrap();
            (
                plan.stage_graph.is_empty(),
                [parse(&early.rows), super::parse_intervals(&early), parse(&early.unscaled_rows.unwrap())],
            )
        });
        assert!(one.0 && !many.0 && many.1[1][0]["n"].is_array(), "{sql}: {many:?}");
        assert_eq!(many.1, one.1, "{sql}");
    }
}

#[test]
fn neither_a_hot_key_nor_null_keys_collect_under_one_hash() {
    let warehouse = Warehouse::new();
    let sql = "SELECT count(*) FROM scans a LEFT JOIN (SELECT DISTINCT depot, id % 2 FROM scans) b USING (depot)";
    let plan = warehouse.plan(sql, in_stages(4)).unwrap();
    let program = warehouse.load(&plan).unwrap();
    let pages: Vec<Page> = plan.scan.in_order().map(|chunk| program.map(&chunk).unwrap().page).collect();
    let state = program.combine(&pages).unwrap();
    assert_eq!(state.rows() as u64, ROWS);
    assert!(state.hashes().chunk_by(|a, b| a == b).all(|rows| rows.len() < 200));
    for partition in 0..4 {
        let nulls = state.within(HashRange::of(partition, 4)).batch().column(1).null_count();
        assert!(nulls < count(|scan| scan.depot.is_none()) / 2);
    }
}

#[test]
fn a_limit_on_filtered_rows_reads_only_as_far_as_it_must() {
    let (warehouse, sql) = (Warehouse::new(), "SELECT id FROM scans WHERE id % 150 = 149 LIMIT 3");
    assert_eq!(warehouse.plan(sql, Options::default()).unwrap().scan.len(), 5);
    assert_eq!(warehouse.rows(sql), json!([{"id": 149}, {"id": 299}, {"id": 449}]));
}
