//! The [`Program`] of a query that [aggregates what happens within each key](crate::analysis::within_keys). One scan feeds
//! both sides of a self-join, so the first estimate needs only the sample.
//!
//! ```text
//! map      block -> the rows that any of the query's scans needs, under the hash of their key
//! reduce   a batch of keys -> the joins, windows and inner aggregates -> the aggregate's state
//! finish   the partitions' state, merged -> the answer
//! ```
//!
//! Invariant: no hash is in two pages, so every batch has all the rows that have been read of each of its keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::aggregate::READ_WHOLE;
use firstlight_compute::aggregate::hash_keys;
use firstlight_compute::{
    Coverage, EarlyResult, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, digest, hash_order,
};
use firstlight_model::{BlockId, Chunk, Failure, Plan, Scan};
use firstlight_storage::tables::SampleDesign;

use super::caveats::Caveats;
use super::estimator_setup::estimator_with;
use super::outer_aggregate::{OuterAggregate, OuterState};
use super::outgrown_keys::KeySizes;
use super::reducer::check_bucket;
use super::sampled_scan::sample_of;
use super::scan_reader::ScanReader;
use super::thinning::WHOLE;
use super::whole_keys::held_keys;
use crate::analysis::block_statistics::outer_statistics;
use crate::analysis::scaling::Scaling;
use crate::analysis::within_keys::WithinKeys;
use crate::error::{Error, Result};
use crate::language::Query;
use crate::operators::{
    Grouping, Order, RowBatch, ScanPath, WindowKernels, local, page_of, rows_of, scan_of, with_inputs,
};

/// Keys are evaluated in batches of about this many rows, since each batch compiles the operators again.
const BATCH_ROWS: usize = 1 << 16;
/// An estimate fills a batch for each of the random groups at once, so all of them together hold at most this many rows.
const WAITING_ROWS_MAX: usize = 1 << 19;

struct WithinKeysProgram {
    schema: SchemaRef,
    parts: WithinKeys,
    reader: ScanReader,
    design: SampleDesign,
    scan: Scan,
    partitions: u32,
    outer: OuterAggregate,
    caveats: Caveats,
    /// Empty counts, if the sample lacks some files.
    key_sizes: Option<KeySizes>,
}

/// Compiles the program of a plan that is marked as being within keys.
pub(crate) fn load(query: Query, plan: &Plan) -> Result<Arc<dyn Program>> {
    let differs = || Error::refusal("This node plans the query differently from the one that took it; run one version");
    let parts = WithinKeys::of(&query.plan)?.ok_or_else(differs)?;
    let (sample, keys) = (sample_of(&parts.scan.table, &plan.scan).ok_or_else(differs)?, parts.design()?);
    let below = (&parts.inner, parts.inner.operators.len());
    let statistics = outer_statistics(below, &parts.aggregate, Some(sample), keys.largest_key_rows)?;
    let estimator = estimator_with(&parts.outer, plan, statistics).by_keys(keys);
    Ok(Arc::new(WithinKeysProgram {
        schema: query.answer_schema(),
        reader: ScanReader::new(&parts.scan, plan, &vec![true; parts.scan.columns.len()])?,
        design: sample.design().clone(),
        scan: plan.scan.clone(),
        partitions: plan.reducers,
        // A window or a join over some of a key's rows may put it in a group that does not exist.
        outer: OuterAggregate::new(&parts.outer, plan, &query.columns, estimator, false)?,
        caveats: Caveats::new(&Scaling::of(&parts.outer, plan)?, &query.columns),
        key_sizes: KeySizes::new(sample, &plan.scan, 1.0),
        parts,
    }))
}

/// The state of the aggregate of `parts` over the keys whose rows are in `batches`, observed as this `unit` if any.
pub(crate) fn aggregate_keys(
    parts: &WithinKeys,
    grouping: &Grouping,
    batches: &[RowBatch],
    unit: Option<BlockId>,
) -> Result<Page> {
    let rows = RowBatch::concat(batches)?.unwrap_or_else(|| RowBatch::empty(&parts.scan.schema));
    let input = LogicalPlan::clone(&parts.aggregate.input).transform_up(|node| {
        Ok(match (ScanPath::from_scan(&node, Vec::new()), node) {
            (Some(path), LogicalPlan::TableScan(scan)) if path.name == parts.scan.name => {
                let places = path.columns.iter().map(|column| parts.scan.columns.partition_point(|it| it < column));
                let own = RowBatch::new(places.map(|place| rows.columns[place].clone()).collect(), rows.count);
                Transformed::yes(scan_of(own, &scan.projected_schema)?)
            }
            (_, window @ LogicalPlan::Window(_)) => Transformed::yes(with_canonical_ties(window)?),
            (_, other) => Transformed::no(other),
        })
    });
    let mut grouper = grouping.aggregation.grouper();
    local::stream(&input?.data, &mut |rows| grouping.update(&mut grouper, &rows))?;
    Ok(grouper.finish(unit)?)
}

/// A plan that gives the rows of `window`, whatever the order of its input. Its peers are ordered as they are in stages.
fn with_canonical_ties(window: LogicalPlan) -> Result<LogicalPlan> {
    let (input, schema) = (local::evaluate(window.inputs()[0])?, window.inputs()[0].schema().clone());
    let canonical = Order::canonical(&[], &schema)?;
    let Some(kernels) = WindowKernels::of(&window).filter(|_| input.count > 0) else {
        return with_inputs(window, vec![scan_of(canonical.first(&input, usize::MAX)?, &schema)?]);
    };
    // Kernels look at the other columns only for rows that are tied, which few are.
    scan_of(kernels.run(&input, Some(&Order::of_peers(&window)?.unwrap_or(canonical)))?, window.schema())
}

/// Rows that wait until they are enough for a batch, by their random group. Those of partial keys have none.
#[derive(Default)]
struct Waiting {
    by_unit: BTreeMap<Option<BlockId>, Vec<RowBatch>>,
    rows: usize,
}

impl WithinKeysProgram {
    fn map_rows(&self, block: BlockId) -> Result<MapOutput> {
        let mut skipped_records = 0;
        let rows = local::collect(&self.parts.scan.schema, |sink| {
            let plain = &mut |rows: RowBatch| sink(RowBatch::new(rows.columns, rows.count));
            self.reader.read(block, &WHOLE, plain, &mut |_| Ok(())).map(|skipped| skipped_records = skipped)
        })?;
        let hashes = hash_keys(&[rows.columns[self.parts.key_place].clone()], rows.count)?;
        let order = hash_order(&hashes);
        let page = page_of(order.iter().map(|&row| hashes[row as usize]).collect(), rows.take(&order.into())?)?;
        Ok(MapOutput { page, weight: self.reader.weight(block), skipped_records })
    }

    fn aggregate(&self, state: Pages<'_>, coverage: &Coverage, bytes_max: u64) -> Result<OuterState<Vec<Page>>> {
        let (mut pages, mut waiting) = (OuterState::<Vec<Page>>::default(), Waiting::default());
        let rows_max = if coverage.complete { BATCH_ROWS } else { WAITING_ROWS_MAX };
        let mut key_sizes = self.key_sizes.clone().filter(|_| !coverage.complete);
        for page in state {
            let page = page?;
            if let Some(sizes) = &mut key_sizes {
                page.hashes().chunk_by(u32::eq).try_for_each(|rows| sizes.add(rows[0].into(), rows.len() as f64))?;
            }
            for (unit, rows) in self.by_unit(rows_of(&page), coverage)? {
                waiting.rows += rows.count;
                waiting.by_unit.entry(unit).or_default().push(rows);
            }
            if waiting.rows >= rows_max {
                self.fold(std::mem::take(&mut waiting), &mut pages, coverage)?;
                check_bucket(0, &pages.whole, bytes_max)?;
            }
        }
        self.fold(waiting, &mut pages, coverage).map(|()| pages)
    }

    /// The rows that an answer needs of one page, by their random group.
    fn by_unit(&self, rows: RowBatch, coverage: &Coverage) -> Result<Vec<(Option<BlockId>, RowBatch)>> {
        if coverage.complete {
            return Ok(vec![(None, rows)]);
        }
        let mut places = BTreeMap::<_, Vec<u32>>::new();
        let levels = self.scan.whole_levels(&coverage.cut);
        let held = held_keys(&self.design, &rows.columns[self.parts.key_place], levels)?;
        let mut whole = held.into_iter().filter(|&(_, unit)| unit != READ_WHOLE).peekable();
        for row in 0..rows.count as u32 {
            let unit = whole.next_if(|&(place, _)| place == row).map(|(_, unit)| unit);
            if unit.is_some() || self.outer.needs_partial_keys() {
                places.entry(unit).or_default().push(row);
            }
        }
        places.into_iter().map(|(unit, places)| Ok((unit, rows.take(&places.into())?))).collect()
    }

    fn fold(&self, waiting: Waiting, pages: &mut OuterState<Vec<Page>>, coverage: &Coverage) -> Result<()> {
        for (unit, batches) in waiting.by_unit {
            let pages = if unit.is_some() || coverage.complete { &mut pages.whole } else { &mut pages.partial };
            self.outer.grouping.fold_page(pages, aggregate_keys(&self.parts, &self.outer.grouping, &batches, unit)?)?;
        }
        Ok(())
    }
}

impl Program for WithinKeysProgram {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        self.reader.fetch(chunk.block)
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput, Failure> {
        Ok(self.map_rows(chunk.block)?)
    }

    fn digest(&self, page: &Page) -> firstlight_compute::Result<u64> {
        digest::in_steps(page, self.partitions)
    }

    fn combine(&self, pages: &[Page]) -> Result<Page, Failure> {
        match pages {
            [] => Ok(page_of(Vec::new(), RowBatch::empty(&self.parts.scan.schema)).map_err(Error::from)?),
            pages => Page::interleave(pages),
        }
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes, Failure> {
        self.outer.encode(self.aggregate(state, coverage, u64::MAX), coverage)
    }

    fn reduce_bucket(&self, state: Pages<'_>, coverage: &Coverage, bytes_max: u64) -> Result<Bytes, Failure> {
        self.outer.encode(self.aggregate(state, coverage, bytes_max), coverage)
    }

    fn merge_buckets(&self, buckets: &[Bytes], coverage: &Coverage) -> Result<Bytes, Failure> {
        let whole = buckets.iter().map(|bucket| self.outer.of_whole_keys(bucket)).collect::<Result<Vec<_>>>();
        self.outer.encode(whole.map(|whole| OuterState { whole, ..OuterState::default() }), coverage)
    }

    fn reduce_early(&self, state: Pages<'_>, coverage: &Coverage) -> Result<EarlyResult, Failure> {
        let outcome = self.aggregate(state, coverage, u64::MAX);
        let levels = usize::from(self.scan.whole_levels(&coverage.cut));
        let is_settled = outcome.is_ok() && levels == self.scan.levels().len() && !self.outer.needs_partial_keys();
        Ok(EarlyResult { is_settled, ..EarlyResult::alone(self.outer.encode(outcome, coverage)?, coverage) })
    }

    /// Only the sample's keys count, and the blocks that the sample covers leave their rows out.
    fn still_holds(&self, earlier: &EarlyResult, added: Pages<'_>) -> Result<bool, Failure> {
        let levels = self.scan.whole_levels(&earlier.coverage.cut);
        for page in added.take(if self.scan.is_covered_by_sample() { 0 } else { usize::MAX }) {
            if !held_keys(&self.design, &rows_of(&page?).columns[self.parts.key_place], levels)?.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer, Failure> {
        let answer = self.outer.finish(partitions, coverage)?;
        Ok(if coverage.complete { answer } else { self.caveats.apply(answer)? })
    }
}
