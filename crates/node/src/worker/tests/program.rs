//! A job of four stages that checks its own answers: sales, joined to a table of prices, as shares of each group.
//!
//! ```text
//! PRICES (constant) ══► REVENUE ══► TOTAL ══ whole ══► SHARES
//!             state ──────┘  ╚════════════════════════════╝
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::{AsArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::datatypes::UInt64Type;
use bytes::Bytes;
use firstlight_compute::{
    Coverage, HashRange, MapOutput, Page, Pages, Precision, Program, ProgramAnswer, Result, Stage, StageInput, Task,
};
use firstlight_model::{Chunk, ChunkId, Failure, Input, StageGraph, StageId, mix};

use crate::cluster::wire::{decode, encode};

pub(super) const PRICES: StageId = 0;
pub(super) const REVENUE: StageId = 1;
const TOTAL: StageId = 2;
pub(super) const SHARES: StageId = 3;

const PRODUCTS: u64 = 1_000_000;
const SALES_PER_CHUNK: u64 = 2_000;
const GROUPS: u64 = 50;

/// Called as each stage starts, for a test to watch or to hold it up.
pub(super) type Hook = Arc<dyn Fn(StageId, &Task) -> Result<()> + Send + Sync>;

type Sums = BTreeMap<u64, u64>;

pub(super) fn stage_graph() -> StageGraph {
    let mut stage_graph = StageGraph::default();
    stage_graph.add([]);
    stage_graph.add([Input::State, Input::Partitioned(PRICES)]);
    stage_graph.add([Input::Partitioned(REVENUE)]);
    stage_graph.add([Input::Partitioned(REVENUE), Input::Broadcast(TOTAL)]);
    stage_graph
}

pub(super) struct Sales {
    stages: Vec<Arc<dyn Stage>>,
    /// A failure at an early cut only skips that estimate, so a wrong one is remembered, and fails the last cut too.
    was_ever_wrong: AtomicBool,
    /// The first attempt at the exact answer fails, as after a transient disk error, to test that it is retried.
    has_failed_once: AtomicBool,
}

impl Sales {
    pub(super) fn new(hook: &Hook) -> Sales {
        let stages =
            stage_graph().stages().map(|stage| Arc::new(SalesStage { stage, hook: hook.clone() }) as _).collect();
        Sales { stages, was_ever_wrong: AtomicBool::new(false), has_failed_once: AtomicBool::new(false) }
    }
}

impl Program for Sales {
    fn schema(&self) -> arrow::datatypes::SchemaRef {
        arrow::datatypes::Schema::empty().into()
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        Ok(MapOutput { page: page_of(sold_in(chunk.id).map(|product| (product, 1))), weight: 1, skipped_records: 0 })
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        Ok(page_of(pages.iter().flat_map(rows_of)))
    }

    fn stages(&self) -> &[Arc<dyn Stage>] {
        &self.stages
    }

    fn reduce(&self, pages: Pages<'_>, _: &Coverage) -> Result<Bytes> {
        Ok(encode(&collect(pages)?))
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        if coverage.complete && !self.has_failed_once.swap(true, Relaxed) {
            return Err(Failure::Transient("the disk is busy".to_owned()));
        }
        let mut found: Vec<(u64, u64)> = partitions.iter().flat_map(|bytes| decode::<Vec<_>>(bytes).unwrap()).collect();
        found.sort_unstable();
        let label = coverage.cut.label();
        let revenue = sum(label.chunks().flat_map(sold_in).map(|product| (product % GROUPS, price(product))));
        let total = revenue.values().sum();
        let expected: Vec<_> = revenue.into_iter().map(|row| share(row, total)).collect();
        assert!(!self.was_ever_wrong.fetch_or(found != expected, Relaxed), "an estimate was wrong");
        assert_eq!(found, expected);
        let plain = ProgramAnswer { row_count: found.len() as u64, ..ProgramAnswer::empty() };
        Ok(ProgramAnswer { precision: Precision::Imprecise, ..plain })
    }
}

struct SalesStage {
    stage: StageId,
    hook: Hook,
}

impl Stage for SalesStage {
    fn run(&self, task: Task) -> Result<Pages<'_>> {
        (self.hook)(self.stage, &task)?;
        let read = |input: usize| read_all(&*task.inputs[input]);
        let page = match self.stage {
            PRICES => {
                let blocks = (u64::from(task.partition)..100).step_by(task.partitions as usize);
                let block = |block| (block..PRODUCTS).step_by(100).map(|product| (product, price(product)));
                return Ok(Box::new(blocks.map(move |number| Ok(page_of(block(number))))));
            }
            REVENUE => {
                let sold: Sums = read(0)?.into_iter().collect();
                let revenue = |(product, price)| Some((product % GROUPS, price * sold.get(&product)?));
                page_of(read(1)?.into_iter().filter_map(revenue))
            }
            TOTAL => page_of(read(0)?.into_iter().map(|(_, revenue)| (0, revenue))),
            _ => {
                let [(_, total)] = read(1)?[..] else { panic!("the totals were not combined into one") };
                page_of(read(0)?.into_iter().map(|row| share(row, total)))
            }
        };
        Ok(Box::new([Ok(page)].into_iter()))
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        if self.stage == PRICES { Page::interleave(pages) } else { Ok(page_of(pages.iter().flat_map(rows_of))) }
    }
}

fn sold_in(chunk: ChunkId) -> impl Iterator<Item = u64> {
    (0..SALES_PER_CHUNK).map(move |sale| mix(u64::from(chunk.map) << 32 | u64::from(chunk.seq), sale) % PRODUCTS)
}

fn price(product: u64) -> u64 {
    1 + mix(1, product) % 1000
}

fn share((group, revenue): (u64, u64), total: u64) -> (u64, u64) {
    (group, (revenue << 32) / total)
}

fn sum(rows: impl Iterator<Item = (u64, u64)>) -> Sums {
    let mut sums = Sums::new();
    rows.for_each(|(key, value)| *sums.entry(key).or_default() += value);
    sums
}

fn page_of(rows: impl Iterator<Item = (u64, u64)>) -> Page {
    let mut rows: Vec<_> = sum(rows).into_iter().map(|(key, value)| (mix(0, key) as u32, key, value)).collect();
    rows.sort_unstable();
    let (hashes, keys, values): (Vec<_>, Vec<_>, Vec<_>) = rows.into_iter().collect();
    let batch = RecordBatch::try_from_iter([
        ("hash", Arc::new(UInt32Array::from(hashes)) as _),
        ("key", Arc::new(UInt64Array::from(keys)) as _),
        ("value", Arc::new(UInt64Array::from(values)) as _),
    ]);
    Page::new(batch.unwrap())
}

fn rows_of(page: &Page) -> Vec<(u64, u64)> {
    let column = |at| page.batch().column(at).as_primitive::<UInt64Type>().values().iter().copied();
    column(1).zip(column(2)).collect()
}

fn read_all(feed: &dyn StageInput) -> Result<Vec<(u64, u64)>> {
    collect(feed.read(HashRange::ALL))
}

fn collect(pages: Pages<'_>) -> Result<Vec<(u64, u64)>> {
    Ok(pages.collect::<Result<Vec<Page>>>()?.iter().flat_map(rows_of).collect())
}
