//! Queries run through `plan`, `load` and `Program`, as a node runs them.

mod answers;
mod early;
mod editions;
mod mixed;
mod planning;
mod proportions;
mod refresh;
mod repeatable;
pub(crate) mod reruns;
mod stages;
mod unknowns;

use std::fs::File;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use chrono::DateTime;
use firstlight_compute::answer::json;
use firstlight_compute::runs::{Limits, RunStore};
use firstlight_compute::{ArrowRows, Coverage, HashRange, Page, Program, ProgramAnswer, Result, ResultSpill};
use firstlight_model::api::TableDefinition;
use firstlight_model::{Cut, Options, Plan, mix};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::tables::Table;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::{Request, Tables};

const BLOCKS: u32 = 240;
const ROWS_IN_A_BLOCK: u64 = 100;
const ROWS: u64 = BLOCKS as u64 * ROWS_IN_A_BLOCK;
/// 2026-12-01, when the log starts. It has a row a minute.
const START_SECONDS: i64 = 1_796_083_200;

/// One row of `scans`, for tests to work out answers from.
struct ScanRow {
    id: i64,
    depot: Option<&'static str>,
    kg: Option<f64>,
    cents: i128,
}

fn scans() -> impl Iterator<Item = ScanRow> + Clone {
    (0..ROWS).map(|id| ScanRow {
        id: id as i64,
        depot: [Some("a"), Some("a"), Some("b"), Some("c"), None][(mix(id, 1) % 5) as usize],
        kg: (id % 10 != 0).then(|| (mix(id, 2) % 1000) as f64 / 7.0),
        cents: (mix(id, 3) % 2000).into(),
    })
}

fn scans_batch() -> RecordBatch {
    let times = scans().map(|scan| (START_SECONDS + scan.id * 60) * 1_000_000);
    let charges = Decimal128Array::from_iter_values(scans().map(|scan| scan.cents)).with_precision_and_scale(12, 2);
    let columns: [(_, ArrayRef); _] = [
        ("id", Arc::new(Int64Array::from_iter_values(scans().map(|scan| scan.id)))),
        ("time", Arc::new(TimestampMicrosecondArray::from_iter_values(times))),
        ("depot", Arc::new(StringArray::from_iter(scans().map(|scan| scan.depot)))),
        ("kg", Arc::new(Float64Array::from_iter(scans().map(|scan| scan.kg)))),
        ("charge", Arc::new(charges.unwrap())),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

/// Depot `c` is missing, `b` is there twice, and `z` has no scans.
fn depots_batch() -> RecordBatch {
    let columns: [(_, ArrayRef); _] = [
        ("depot", Arc::new(StringArray::from(vec![Some("a"), Some("b"), Some("b"), Some("z"), None]))),
        ("Region", Arc::new(StringArray::from(vec!["north", "south", "east", "north", "west"]))),
        ("hub", Arc::new(BooleanArray::from(vec![true, false, false, true, false]))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

/// Test tables in a temporary folder, which is deleted when this is dropped.
struct Warehouse {
    _folder: TempDir,
    tables: Tables,
    result_spill: ResultSpill,
}

impl Warehouse {
    fn new() -> Warehouse {
        static BATCHES: LazyLock<[(&str, RecordBatch); 3]> = LazyLock::new(|| {
            [("scans", scans_batch()), ("depots", depots_batch()), ("vacant", depots_batch().slice(0, 0))]
        });
        let folder = TempDir::new().unwrap();
        let store = |(name, batch): &(&str, RecordBatch)| {
            let path = folder.path().join(format!("{name}.parquet"));
            let properties =
                WriterProperties::builder().set_max_row_group_row_count(Some(ROWS_IN_A_BLOCK as usize)).build();
            let mut writer =
                ArrowWriter::try_new(File::create(&path).unwrap(), batch.schema(), Some(properties)).unwrap();
            writer.write(batch).unwrap();
            writer.close().unwrap();
            let definition = TableDefinition { path: path.to_str().unwrap().to_owned(), ..Default::default() };
            ((*name).to_owned(), Arc::new(Table::index(&definition).unwrap()))
        };
        static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
        let limits = Limits { memory_bytes: 1 << 28, disk_bytes: 1 << 28, threads: 1 };
        let result_spill = ResultSpill {
            run_store: RunStore::new(&folder.path().join("spills"), limits).unwrap(),
            store: SharedStore::open(folder.path().join("store").to_str().unwrap()).unwrap(),
            prefix: "result spill".to_owned(),
            answer_prefix: "answer".to_owned(),
            runtime: RUNTIME.handle().clone(),
        };
        Warehouse { tables: BATCHES.iter().map(store).collect(), result_spill, _folder: folder }
    }

    fn plan(&self, sql: &str, options: Options) -> Result<Plan> {
        super::plan(&request(sql, options), &self.tables)
    }

    /// Loads a plan as a node does, with only the tables that the plan pins.
    fn load(&self, plan: &Plan) -> Result<Arc<dyn Program>> {
        let pinned = plan.sampled.iter().chain(&plan.whole);
        let tables = pinned.map(|table| (table.name.clone(), self.tables[&table.name].clone())).collect();
        super::load(plan, &tables, &self.result_spill, None, None)
    }

    /// The answer after the first `chunks` of the planned order, computed through map, reduce and finish.
    fn answer(&self, plan: &Plan, chunks: u32) -> Result<ProgramAnswer> {
        let program = self.load(plan)?;
        let (mut pages, mut prefixes, mut weight) = (Vec::new(), vec![0; plan.scan.maps() as usize], 0);
        for chunk in plan.scan.in_order().take(chunks as usize) {
            let mapped = program.map(&chunk)?;
            pages.push(mapped.page);
            prefixes[chunk.id.map as usize] += 1;
            weight += mapped.weight;
        }
        let coverage =
            Coverage { cut: Cut::from(prefixes), weight, complete: chunks >= plan.scan.len(), windows: 0..0 };
        if !plan.stage_graph.is_empty() {
            let state = (!pages.is_empty()).then(|| program.combine(&pages)).transpose()?;
            return program.finish(&stages::run(&*program, plan, state, &coverage)?, &coverage);
        }
        let state = program.combine(&pages)?;
        let partials = (0..plan.reducers).map(|partition| {
            let state = state.within(HashRange::of(partition, plan.reducers));
            // Feed the state in several pages, as a reducer would.
            let run =
                (0..16).map(move |page| state.within(HashRange::of(page, 16))).filter(|page: &Page| page.rows() > 0);
            program.reduce(Box::new(run.map(Ok)), &coverage)
        });
        program.finish(&partials.collect::<Result<Vec<_>>>()?, &coverage)
    }

    fn try_rows(&self, sql: &str) -> Result<Value> {
        let exact = self.answer(&self.plan(sql, Options { reducers: Some(3), ..Options::default() })?, u32::MAX)?;
        let rows = parse(&exact.rows);
        assert_eq!(rows.as_array().unwrap().len() as u64, exact.row_count, "{sql}");
        Ok(rows)
    }

    fn rows(&self, sql: &str) -> Value {
        self.try_rows(sql).unwrap_or_else(|failure| panic!("{sql}: {failure}"))
    }

    fn error(&self, sql: &str) -> String {
        self.try_rows(sql).expect_err(sql).to_string()
    }
}

fn request(sql: &str, options: Options) -> Request {
    let submitted = DateTime::from_timestamp(START_SECONDS + 10 * 86_400, 123_456_789).unwrap();
    Request {
        sql: sql.to_owned(),
        user: "ann".to_owned(),
        submitted,
        options,
        placement: Default::default(),
        threads: 16,
        skip_planning_sample: false,
        skip_constants: false,
        former_now: None,
        edition: firstlight_model::SqlEdition::LATEST,
    }
}

fn parse(rows: &ArrowRows) -> Value {
    serde_json::from_str(json::rows(rows).unwrap().get()).unwrap()
}

fn parse_intervals(estimate: &ProgramAnswer) -> Value {
    serde_json::from_str(json::intervals(estimate.intervals.as_ref().unwrap()).unwrap().get()).unwrap()
}

fn count(test: impl Fn(&ScanRow) -> bool) -> usize {
    scans().filter(test).count()
}

fn at(depot: &str) -> usize {
    count(|scan| scan.depot == Some(depot))
}
