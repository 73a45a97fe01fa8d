//! A seeded property: a chunk or a stage has one digest, however its input is batched, paged or ordered.

use std::cell::Cell;

use arrow::buffer::BooleanBuffer;
use firstlight_compute::Coverage;
use firstlight_model::{Cut, Failure, Options, Plan, mix};
use firstlight_storage::tables::ScanBatch;

use super::{Warehouse, stages};

const SEEDS: u64 = 40;

thread_local! {
    /// The most rows that this thread's scans take at once.
    static BATCH_ROWS: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Cuts a batch that a scan has read into pieces of [`BATCH_ROWS`].
pub(crate) fn rebatched(batch: Result<ScanBatch, Failure>) -> Vec<Result<ScanBatch, Failure>> {
    let (Ok(whole), Some(size)) = (&batch, BATCH_ROWS.get()) else { return vec![batch] };
    let piece = |piece| whole.filter(&BooleanBuffer::collect_bool(whole.num_rows(), |row| row / size == piece));
    (0..whole.num_rows().div_ceil(size)).map(|number| Ok(piece(number).unwrap())).collect()
}

/// A broadcast join, which reorders the rows of each batch, below a shuffle on keys with NULLs, below a last step.
fn random_query(seed: u64) -> String {
    let pick = |place: u64, choices: &[&'static str]| choices[mix(seed, place) as usize % choices.len()];
    let small = pick(
        0,
        &[
            "LEFT JOIN depots d ON s.depot = d.depot",
            "LEFT JOIN depots d ON s.depot = d.depot AND (hub OR kg > 50)",
            "JOIN depots d ON s.depot = d.depot",
            "WHERE NOT EXISTS (SELECT 1 FROM depots d WHERE d.depot = s.depot AND hub)",
        ],
    );
    let large = pick(
        1,
        &[
            "",
            "LEFT JOIN others b ON a.kg = b.kg",
            "FULL JOIN others b ON a.kg = b.kg",
            "RIGHT JOIN others b ON a.kg = b.kg",
            "JOIN others b ON a.id = b.id",
            "LEFT JOIN others b ON a.kg = b.kg LEFT JOIN scans c ON b.id = c.id + 1",
            "LEFT JOIN (SELECT kg, count(*) AS n FROM scans GROUP BY kg) b ON a.kg = b.kg AND n > 20",
            "WHERE NOT EXISTS (SELECT 1 FROM others b WHERE b.kg = a.kg)",
            "WHERE a.kg > (SELECT avg(kg) FROM scans)",
        ],
    );
    let last = pick(
        2,
        &[
            "SELECT depot, count(*), sum(kg), avg(charge) FROM joined GROUP BY 1",
            "SELECT id % 997, count(DISTINCT kg), median(charge), min(depot) FROM joined GROUP BY 1",
            "SELECT * FROM joined ORDER BY depot LIMIT 9",
            "SELECT * FROM joined QUALIFY rank() OVER (PARTITION BY depot ORDER BY kg) <= 2",
            "SELECT depot, kg FROM joined EXCEPT SELECT depot, kg FROM others",
            "SELECT n, sum(kg) FROM (SELECT charge, count(*) AS n, avg(kg) AS kg FROM joined GROUP BY 1) GROUP BY n",
        ],
    );
    format!(
        "WITH others AS (SELECT * FROM scans WHERE id % 31 = 0),
         joined AS (SELECT a.* FROM (SELECT s.* FROM scans s {small}) a {large}) {last}"
    )
}

/// The digests of the first so many `chunks`, and then those of every stage's tasks.
fn digests(warehouse: &Warehouse, plan: &Plan, chunks: u32, batch_rows: Option<usize>) -> Vec<u64> {
    let program = warehouse.load(plan).unwrap();
    let (mut digests, mut pages, mut weight) = (Vec::new(), Vec::new(), 0);
    let mut prefixes = vec![0; plan.scan.maps() as usize];
    BATCH_ROWS.set(batch_rows);
    for chunk in plan.scan.in_order().take(chunks as usize) {
        let (mapped, digest) = program.map_and_digest(&chunk).unwrap();
        digests.push(digest);
        pages.push(mapped.page);
        prefixes[chunk.id.map as usize] += 1;
        weight += mapped.weight;
    }
    BATCH_ROWS.set(None);
    if batch_rows.is_some() {
        pages.reverse();
    }
    let coverage = Coverage { cut: Cut::from(prefixes), weight, complete: chunks >= plan.scan.len(), windows: 0..0 };
    let state = (!pages.is_empty()).then(|| program.combine(&pages).unwrap());
    let input_pages = batch_rows.map_or(1, |rows| 3 * rows as u32);
    digests.extend(stages::run_paged(&*program, plan, state, &coverage, input_pages).unwrap().1);
    digests
}

fn assert_repeatable(warehouse: &Warehouse, sql: &str, seed: u64) {
    let reducers = Some([2, 5, 150][seed as usize % 3]);
    let options = Options { small_rows: Some(50), reducers, seed: Some(seed), ..Options::default() };
    let plan = warehouse.plan(sql, options).unwrap_or_else(|failure| panic!("{sql}: {failure}"));
    for chunks in [30, u32::MAX] {
        let first = digests(warehouse, &plan, chunks, None);
        assert!(first.iter().any(|&digest| digest != 0), "{sql}");
        let again = digests(warehouse, &plan, chunks, Some(1 + mix(seed, chunks.into()) as usize % 99));
        let difference = first.iter().zip(&again).position(|(one, other)| one != other);
        assert_eq!(difference, None, "seed {seed}, {chunks} chunks: {sql}");
    }
}

#[test]
fn random_queries_have_the_same_digests_in_batches_of_any_size() {
    let warehouse = Warehouse::new();
    (0..SEEDS).for_each(|seed| assert_repeatable(&warehouse, &random_query(seed), seed));
}

#[test]
fn every_kind_of_stage_has_the_same_digests_in_pages_of_any_size() {
    let warehouse = Warehouse::new();
    // These seeds give five partitions.
    stages::QUERIES.iter().zip((1..).step_by(3)).for_each(|(sql, seed)| assert_repeatable(&warehouse, sql, seed));
}
