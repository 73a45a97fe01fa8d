//! Takes the [census](firstlight_estimator::CensusDesign) of a query whose table has no kept sample, if that is cheap.
//!
//! Invariant: the census passes a block's rows through the query's own filters, joins and keys, so it counts just those
//! that the block's chunk will aggregate. Whether there is one follows from the plan alone.

use std::sync::{Arc, OnceLock};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::functions_aggregate::count::count_all;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use firstlight_compute::aggregate::Aggregation;
use firstlight_compute::{Fetch, Page};
use firstlight_estimator::{CensusDesign, observed_ranks};
use firstlight_model::{BlockId, Chunk, Plan, Scan};

use super::scan_reader::ScanReader;
use super::thinning::WHOLE;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::lineage::Lineage;
use crate::operators::scan_filter::ScanFilter;
use crate::operators::{Grouping, Pipeline, ScanPath};

/// Fewer rows are read before a second estimate is due.
const ROWS_MIN: u64 = 8_000_000;
/// With more groups in a block, finding them is much of the query's cost, and a census would find them twice.
const GROUPS_IN_A_BLOCK_MAX: u64 = 4096;
/// A key, a flag or filtered text has few values, and is decoded about this many times as fast as a time or an amount.
const WIDE_COLUMN_COST: u32 = 4;
/// The most that the census may cost, as a share of the scan.
const COST_SHARE_MAX: f64 = 0.35;

pub(super) struct CensusTaker {
    pub design: CensusDesign,
    reader: ScanReader,
    pipeline: Pipeline,
    /// The query's keys, with only a count.
    counting: Grouping,
    scan: Scan,
    blocks_by_rank: OnceLock<Vec<BlockId>>,
}

impl CensusTaker {
    /// `None` if the query would gain too little. `aggregation` and `full_reader` are those of its mapper.
    pub(super) fn new(
        split: &PlanSplit,
        plan: &Plan,
        aggregation: &Aggregation,
        full_reader: &ScanReader,
    ) -> Result<Option<CensusTaker>> {
        let Some((design, node)) = CensusDesign::of(plan).zip(split.grouping.as_ref()) else { return Ok(None) };
        let (path, keys) = (&split.path, key_formulas(split, node));
        let has_few_groups =
            plan.observed_ranks >= observed_ranks(GROUPS_IN_A_BLOCK_MAX) + plan.scan.take_all().len() as u32;
        let is_estimated = split.is_estimated() && aggregation.is_observable();
        let is_one_whole_group = node.group_expr.is_empty() && split.maps_every_row();
        let is_long = path.is_weighed_in_rows() && plan.weight >= ROWS_MIN;
        if !(is_estimated && has_few_groups && is_long) || is_one_whole_group || calls_functions(split, &keys)? {
            return Ok(None);
        }
        let counts = Aggregate::try_new(node.input.clone(), node.group_expr.clone(), vec![count_all()])?;
        let counting = Grouping::new(&counts, false)?;
        let live = counting.inputs(split.mapped_schema().fields().len());
        let pipeline = Pipeline::feeding(ScanFilter::operators_after(path), live)?;
        // The cache takes a column that is read twice to be in demand.
        let once = ScanPath { table: Arc::new(path.table.for_one_pass()), ..path.clone() };
        let reader = ScanReader::new(&once, plan, &pipeline.inputs)?;

        let bare_keys = Vec::from_iter(keys.iter().filter_map(|key| path.table_column(key.try_as_col()?)));
        let column_cost = |column: usize| match path.table.schema().field(column).data_type() {
            DataType::Boolean | DataType::Utf8 | DataType::Utf8View | DataType::Dictionary(..) => 1,
            _ if bare_keys.contains(&column) => 1,
            _ => WIDE_COLUMN_COST,
        };
        // A range of time is tested in only a few blocks, so the columns differ from block to block.
        let some_blocks = Vec::from_iter(plan.scan.in_order().take(design.end().min(64) as usize).map(|it| it.block));
        let [cost, full_cost] = [&reader, full_reader]
            .map(|reader| some_blocks.iter().flat_map(|&it| reader.columns_of(it)).map(column_cost).sum::<u32>());
        let is_cheap = f64::from(cost) <= COST_SHARE_MAX * f64::from(full_cost) && !pipeline.may_repeat_rows();
        let (scan, blocks_by_rank) = (plan.scan.clone(), OnceLock::new());
        Ok(is_cheap.then_some(CensusTaker { design, reader, pipeline, counting, scan, blocks_by_rank }))
    }

    /// The read-ahead for the later blocks that `chunk` counts.
    pub(super) fn fetches(&self, chunk: &Chunk) -> impl Iterator<Item = Fetch> {
        self.counted_by(chunk).iter().filter_map(|&block| self.reader.fetch(block))
    }

    /// The `page` of `chunk`, with that chunk's part of the census.
    pub(super) fn add_to(&self, page: Page, chunk: &Chunk, aggregation: &Aggregation) -> Result<Page> {
        if chunk.rank >= self.design.end() {
            return Ok(page);
        }
        let mut pages = vec![aggregation.census_page(&page, &aggregation.totals(&page)[0], true)?, page];
        for &block in self.counted_by(chunk) {
            let mut grouper = self.counting.aggregation.grouper();
            let count = &mut |rows| self.pipeline.run(rows, &mut |rows| self.counting.update(&mut grouper, &rows));
            self.reader.read(block, &WHOLE, count, &mut |_| Ok(()))?;
            let groups = grouper.finish(None)?;
            pages.push(aggregation.census_page(&groups, &self.counting.aggregation.totals(&groups)[0], false)?);
        }
        Ok(aggregation.combine(&pages)?)
    }

    fn counted_by(&self, chunk: &Chunk) -> &[BlockId] {
        let ranks = self.design.counted_by(chunk.rank);
        if ranks.is_empty() {
            return &[];
        }
        let blocks = self.blocks_by_rank.get_or_init(|| self.scan.in_order().map(|chunk| chunk.block).collect());
        &blocks[ranks.start as usize..ranks.end as usize]
    }
}

/// Those of the aggregate's keys that follow from the table's own columns, restated over them.
fn key_formulas(split: &PlanSplit, node: &Aggregate) -> Vec<Expr> {
    let mut lineage = Lineage::new(&split.path.schema);
    split.path.row_wise().iter().for_each(|operator| lineage.pass(operator));
    node.group_expr.iter().filter_map(|key| lineage.origin(key).formula()).collect()
}

/// Whether a filter, a join or one of `keys` calls a function, which may cost far more than reading its column.
fn calls_functions(split: &PlanSplit, keys: &[Expr]) -> Result<bool> {
    let choosing = split.path.row_wise().iter().filter(|it| !matches!(it.plan, LogicalPlan::Projection(_)));
    for expr in choosing.flat_map(|operator| operator.plan.expressions()).chain(keys.iter().cloned()) {
        if expr.exists(|part| Ok(matches!(part, Expr::ScalarFunction(_) | Expr::Like(_))))? {
            return Ok(true);
        }
    }
    Ok(false)
}
