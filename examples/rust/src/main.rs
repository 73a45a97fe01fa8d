//! An example of a Rust program that is built into a node: `line-lengths`, a histogram of the lengths of a text's
//! lines. `docs/programs.md` says how to run it.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt64Type};
use bytes::Bytes;
use clap::Parser;
use firstlight_compute::{ArrowRows, Coverage, MapOutput, Page, Pages, Program, ProgramAnswer, Result};
use firstlight_model::{Chunk, Failure, mix};
use firstlight_node::{Registry, Settings};
use firstlight_programs::Setup;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: Settings,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let programs = Registry::default().with("line-lengths", LineLengths::new);
    let node = firstlight_server::start_with(Arguments::parse().settings, programs).await?;
    println!("{}", node.url());
    tokio::signal::ctrl_c().await?;
    node.shutdown().await;
    Ok(())
}

struct LineLengths {
    bucket_bytes: u64,
    setup: Setup,
}

/// How many lines there are, by the least length of their bucket.
type Histogram = BTreeMap<u64, u64>;

impl LineLengths {
    fn new(argument: &str, setup: Setup) -> Result<LineLengths> {
        let bucket_bytes = argument.parse().ok().filter(|&bytes| bytes > 0);
        Ok(LineLengths { bucket_bytes: bucket_bytes.ok_or_else(|| failure("give a bucket's width, in bytes"))?, setup })
    }
}

impl Program for LineLengths {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(["length", "lines"].map(|name| Field::new(name, DataType::Int64, false)).to_vec()))
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let mut batches = self.setup.input.batches(chunk)?;
        let mut histogram = Histogram::new();
        for batch in &mut batches {
            for line in batch?.column(0).as_binary::<i32>().iter().flatten() {
                *histogram.entry(line.len() as u64 / self.bucket_bytes * self.bucket_bytes).or_default() += 1;
            }
        }
        Ok(batches.mapped(page_of(histogram)?))
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        // Adding integers is associative and commutative, as `combine` must be.
        page_of(sum(pages.iter().flat_map(buckets)))
    }

    fn reduce(&self, state: Pages<'_>, _coverage: &Coverage) -> Result<Bytes> {
        let mut histogram = Histogram::new();
        // The state is fully combined, so each bucket occurs once.
        for page in state {
            histogram.extend(buckets(&page?));
        }
        serde_json::to_vec(&histogram).map(Bytes::from).map_err(failure)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let mut histogram = Histogram::new();
        // Each bucket belongs to one partition, so nothing is left to add up.
        for bytes in partitions {
            histogram.extend(serde_json::from_slice::<Histogram>(bytes).map_err(failure)?);
        }
        let lengths = Int64Array::from_iter_values(histogram.keys().map(|&length| length as i64));
        let lines = Int64Array::from_iter_values(histogram.values().map(|&lines| lines as i64));
        let batch = RecordBatch::try_new(self.schema(), vec![Arc::new(lengths), Arc::new(lines)]).map_err(failure)?;
        let rows = ArrowRows::encode(&batch)?;
        let receipt = (self.setup.plan.options.receipt && !coverage.complete).then(|| rows.clone());
        Ok(ProgramAnswer { unscaled_rows: receipt, ..ProgramAnswer::plain(histogram.len() as u64, rows) })
    }
}

fn sum(buckets: impl Iterator<Item = (u64, u64)>) -> Histogram {
    let mut histogram = Histogram::new();
    buckets.for_each(|(length, lines)| *histogram.entry(length).or_default() += lines);
    histogram
}

/// A page starts with each key's hash, and is sorted by it. The rest is the program's own.
fn page_of(histogram: Histogram) -> Result<Page> {
    let mut rows: Vec<_> =
        histogram.into_iter().map(|(length, lines)| (mix(length, 0) as u32, length, lines)).collect();
    rows.sort_unstable();
    let columns: [(&str, ArrayRef); 3] = [
        ("hash", Arc::new(UInt32Array::from_iter_values(rows.iter().map(|row| row.0)))),
        ("length", Arc::new(UInt64Array::from_iter_values(rows.iter().map(|row| row.1)))),
        ("lines", Arc::new(UInt64Array::from_iter_values(rows.iter().map(|row| row.2)))),
    ];
    RecordBatch::try_from_iter(columns).map(Page::new).map_err(failure)
}

fn buckets(page: &Page) -> impl Iterator<Item = (u64, u64)> {
    let column = |index| page.batch().column(index).as_primitive::<UInt64Type>().values().iter().copied();
    column(1).zip(column(2))
}

fn failure(why: impl Display) -> Failure {
    Failure::Permanent(format!("line-lengths: {why}"))
}
