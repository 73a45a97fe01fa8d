//! The filter directly above a scan, less the conditions that a block's statistics already prove.
//!
//! Most queries ask for a time range, and most blocks that they read lie wholly inside it. For those the condition is
//! not evaluated, and a column that only the condition reads is not even decoded.
//!
//! The remaining conditions run in two steps. Plain comparisons are cheap and cannot fail, so each is tested on every row
//! and their bitmaps are joined, with no copying in between. The others see only the rows that passed those.
//! A cached column is tested while it is packed, where that is possible, and only the rows that pass are unpacked.
//!
//! Invariant: a condition is skipped only in a block whose statistics prove that every row meets it.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullArray};
use arrow::buffer::BooleanBuffer;
use datafusion::logical_expr::Operator::And;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_compute::budget;
use firstlight_model::BlockId;
use firstlight_storage::tables::{Format, ScanBatch, ScanColumn, Selection, Table};

use super::empty_blocks::EmptyBlocks;
use super::key_filter::KeyFilter;
use super::members::table_to_read;
use super::scan_condition::{Condition, on_dates};
use crate::error::Result;
use crate::operators::{BoundsProof, Operator, RowBatch, ScanPath, Sink, is_comparison};
use crate::semantics::chains::joined;

pub(crate) struct ScanFilter {
    /// The filter with all its conditions, which is correct for any block.
    pub full: BlockFilter,
    /// For each of `full`'s comparisons, how to tell from a block's statistics that every row meets it.
    proofs: Vec<Option<BoundsProof>>,
    /// The table, without the members of its structs that no operator reads.
    pub table: Arc<Table>,
    /// The table's column behind each of the scan's.
    table_columns: Vec<usize>,
    empty_blocks: EmptyBlocks,
}

/// Which columns to decode from a block, and which of its rows to keep.
#[derive(Clone)]
pub(crate) struct BlockFilter {
    /// The table's columns that must be decoded.
    pub columns: Vec<usize>,
    /// For each of the scan's columns, whether it is decoded.
    decoded: Vec<bool>,
    comparisons: Vec<Condition>,
    key_filters: Vec<KeyFilter>,
    /// The conjunction of the conditions that are not plain comparisons.
    rest: Option<Condition>,
    /// For each of the scan's columns, whether `rest` or a later operator reads it.
    live_for_rest: Vec<bool>,
    /// For each of the scan's columns, whether a later operator reads it. The others need not be filtered.
    live: Vec<bool>,
}

impl ScanFilter {
    /// The row-wise operators of `path` that come after its scan filter.
    pub(crate) fn operators_after(path: &ScanPath) -> &[Operator] {
        &path.row_wise()[usize::from(!conditions_of(path).is_empty())..]
    }

    /// Compiles the filter of `path`. `live` marks the columns that later operators read.
    pub(crate) fn new(path: &ScanPath, live: &[bool]) -> Result<ScanFilter> {
        let conditions = Vec::from_iter(conditions_of(path).into_iter().map(|it| on_dates(it, &path.schema)));
        let (comparisons, rest): (Vec<&Expr>, Vec<&Expr>) = conditions.iter().partition(|it| is_comparison(it));
        let compile = |condition: &&Expr| Condition::compile(condition, &path.schema);
        let rest =
            joined(rest.into_iter().cloned().collect(), And).map(|condition| compile(&&condition)).transpose()?;
        let mut live_for_rest = live.to_vec();
        rest.iter().for_each(|condition| condition.expression.mark_inputs(&mut live_for_rest));
        let full = BlockFilter {
            columns: Vec::new(),
            decoded: Vec::new(),
            comparisons: comparisons.iter().map(compile).collect::<Result<_>>()?,
            key_filters: Vec::new(),
            rest,
            live_for_rest,
            live: live.to_vec(),
        };
        Ok(ScanFilter {
            full: full.with_columns_from(&path.columns),
            proofs: comparisons.iter().map(|condition| BoundsProof::of(path, condition)).collect(),
            table: table_to_read(path),
            table_columns: path.columns.clone(),
            empty_blocks: EmptyBlocks::default(),
        })
    }

    /// Also drops the rows that later joins would. The filters' columns must be live.
    pub(crate) fn with_key_filters(mut self, filters: Vec<KeyFilter>, path: &ScanPath) -> ScanFilter {
        self.full.key_filters = KeyFilter::selective(filters, path);
        self
    }

    /// Whether the key filters would drop every row of `block`. A text file is still read, since its bad records are counted.
    pub(crate) fn lacks_keys(&self, block: BlockId) -> bool {
        let rules_out = |filter: &KeyFilter| filter.rules_out(&self.table, self.table_columns[filter.column], block);
        self.table.format() == Format::Parquet && self.full.key_filters.iter().any(rules_out)
    }

    pub(crate) fn for_block(&self, block: BlockId) -> BlockFilter {
        let mut is_proven = self.proofs.iter().map(|test| test.as_ref().is_some_and(|test| test.all_rows_pass(block)));
        let mut filter = self.full.clone();
        filter.comparisons.retain(|_| is_proven.next() == Some(false));
        filter.with_columns_from(&self.table_columns)
    }

    /// The table's columns that are worth fetching ahead of a [read](ScanFilter::read) of `block`.
    pub(crate) fn columns_to_fetch(&self, block: BlockId) -> Vec<usize> {
        let filter = self.for_block(block);
        let conditions = self.empty_blocks.are_nearly_all().then(|| self.conditions_alone(&filter)).flatten();
        conditions.unwrap_or(filter).columns
    }

    /// Gives `each` the batches of `block`, and the filter for it to apply. `each` says whether any row passed. A block in
    /// which none would pass may be left out. Returns how many malformed records were skipped.
    pub(crate) fn read(
        &self,
        block: BlockId,
        mut each: impl FnMut(ScanBatch, &BlockFilter) -> Result<bool>,
    ) -> Result<u64> {
        let filter = self.for_block(block);
        if self.empty_blocks.are_most() && self.finds_no_rows(block, &filter)? {
            self.empty_blocks.note(true);
            return Ok(budget::check().map(|()| 0)?);
        }
        let (mut batches, mut has_rows) = (self.table.dictionary_batches(block, &filter.columns)?, false);
        let packed = std::iter::from_fn(|| batches.next_packed());
        #[cfg(test)]
        let packed = packed.flat_map(crate::tests::reruns::rebatched);
        for batch in packed {
            has_rows |= each(batch?, &filter)?;
        }
        self.empty_blocks.note(!has_rows);
        Ok(batches.skipped_records())
    }

    /// Reads only the columns of the conditions, if that could spare others, and says whether no row meets them.
    fn finds_no_rows(&self, block: BlockId, filter: &BlockFilter) -> Result<bool> {
        let conditions = self.conditions_alone(filter).filter(|_| self.table.misses_memory(block, &filter.columns));
        let Some(conditions) = conditions else { return Ok(false) };
        let mut batches = self.table.dictionary_batches(block, &conditions.columns)?;
        let mut is_empty = true;
        while is_empty && let Some(batch) = batches.next_packed() {
            // The row on which a condition fails may be one that the caller leaves out.
            is_empty = conditions.apply(batch?, None).is_ok_and(|rows| rows.count == 0);
        }
        Ok(is_empty)
    }

    /// A filter that passes the same rows with no columns, if it reads fewer. Every field of a text file must be parsed.
    fn conditions_alone(&self, filter: &BlockFilter) -> Option<BlockFilter> {
        let live = vec![false; filter.live.len()];
        let mut live_for_rest = live.clone();
        filter.rest.iter().for_each(|rest| rest.expression.mark_inputs(&mut live_for_rest));
        filter.key_filters.iter().for_each(|keys| live_for_rest[keys.column] = true);
        let alone = BlockFilter { live, live_for_rest, ..filter.clone() }.with_columns_from(&self.table_columns);
        (self.table.format() == Format::Parquet && (1..filter.columns.len()).contains(&alone.columns.len()))
            .then_some(alone)
    }
}

impl BlockFilter {
    /// Works out which columns the conditions and the later operators need.
    fn with_columns_from(self, table_columns: &[usize]) -> BlockFilter {
        let is_read = |place: usize| self.live_for_rest[place] || self.comparisons.iter().any(|it| it.inputs[place]);
        let decoded = Vec::from_iter((0..table_columns.len()).map(is_read));
        let columns = table_columns.iter().zip(&decoded).filter(|(_, decoded)| **decoded).map(|(&column, _)| column);
        BlockFilter { columns: columns.collect(), decoded, ..self }
    }

    /// Filters a batch of [`BlockFilter::columns`]. The result has all the scan's columns, with NULLs for unread ones.
    ///
    /// With `wanted`, only the rows that it marks may pass.
    pub(crate) fn apply(&self, batch: impl Into<ScanBatch>, wanted: Option<BooleanArray>) -> Result<RowBatch> {
        self.apply_carrying(batch, Vec::new(), wanted)
    }

    /// Whether testing a row may raise an error.
    pub(crate) fn can_fail(&self) -> bool {
        self.rest.is_some()
    }

    /// Like [`BlockFilter::apply`], with hidden columns for the rows to carry.
    pub(crate) fn apply_carrying(
        &self,
        batch: impl Into<ScanBatch>,
        carried: Vec<ArrayRef>,
        wanted: Option<BooleanArray>,
    ) -> Result<RowBatch> {
        let batch: ScanBatch = batch.into();
        let (count, mut columns) = (batch.num_rows(), batch.columns.into_iter());
        let unread = || ScanColumn::Decoded(Arc::new(NullArray::new(count)));
        let placed =
            self.decoded.iter().map(|decoded| decoded.then(|| columns.next()).flatten().unwrap_or_else(unread));
        let passed = wanted.map(|wanted| wanted.values().clone());
        let mut rows = Candidates { columns: placed.collect(), carried, count, passed };
        for comparison in &self.comparisons {
            if rows.passed.as_ref().is_none_or(BooleanBuffer::has_true) {
                rows.test_all(comparison)?;
            }
        }
        for filter in &self.key_filters {
            if rows.passed.as_ref().is_none_or(BooleanBuffer::has_true) {
                rows.narrow_to(filter.test(&rows.columns[filter.column], rows.passed.as_ref())?);
            }
        }
        let left = || rows.passed.as_ref().map_or(count, BooleanBuffer::count_set_bits);
        match &self.rest {
            None => {}
            // With no comparison before it, few rows would be saved, and the columns would be copied twice.
            Some(rest) if self.comparisons.is_empty() && self.key_filters.is_empty() && count > 0 => {
                rows.test_all(rest)?
            }
            Some(rest) => match rest.test_packed(&rows.columns, left()) {
                Some(passed) => rows.narrow_to(passed),
                None => {
                    let rows = rows.into_passed(&self.live_for_rest)?;
                    let passed =
                        if rows.count > 0 { rest.expression.passes(&rows)? } else { BooleanBuffer::new_unset(0) };
                    return Ok(rows.keep(&self.live).filter(&passed.into())?);
                }
            },
        }
        rows.into_passed(&self.live)
    }
}

/// A batch with all the scan's columns, and the rows of it that have passed the conditions so far.
struct Candidates {
    columns: Vec<ScanColumn>,
    carried: Vec<ArrayRef>,
    count: usize,
    /// `None` stands for every row.
    passed: Option<BooleanBuffer>,
}

impl Candidates {
    /// Tests a condition on every row, even those that have already failed another.
    fn test_all(&mut self, condition: &Condition) -> Result<()> {
        let passed = match condition.test_packed(&self.columns, self.count) {
            Some(passed) => passed,
            None => {
                for (column, _) in self.columns.iter_mut().zip(&*condition.inputs).filter(|(_, is_read)| **is_read) {
                    *column = ScanColumn::Decoded(column.unpack()?);
                }
                condition.expression.passes(&self.decoded_columns())?
            }
        };
        self.narrow_to(passed);
        Ok(())
    }

    fn narrow_to(&mut self, passed: BooleanBuffer) {
        self.passed = Some(self.passed.as_ref().map_or_else(|| passed.clone(), |earlier| earlier & &passed));
    }

    /// Every row, with NULLs in place of the packed columns.
    fn decoded_columns(&self) -> RowBatch {
        let array = |column: &ScanColumn| match column {
            ScanColumn::Decoded(array) => array.clone(),
            ScanColumn::Packed(_) => Arc::new(NullArray::new(self.count)) as ArrayRef,
        };
        RowBatch { columns: self.columns.iter().map(array).collect(), carried: self.carried.clone(), count: self.count }
    }

    /// The `live` columns of the rows that have passed.
    fn into_passed(self, live: &[bool]) -> Result<RowBatch> {
        let mut rows = self.decoded_columns().keep(live);
        let selection = self.passed.as_ref().map(Selection::new);
        if let Some(selection) = &selection {
            rows = rows.select(selection)?;
        }
        for (place, column) in self.columns.iter().enumerate().filter(|&(place, _)| live[place]) {
            if let ScanColumn::Packed(column) = column {
                rows.columns[place] = column.unpack_encoded(selection.as_ref())?;
            }
        }
        Ok(rows)
    }
}

/// Sends `rows` to `sink`, and says whether there were any. No sink sees an empty batch, so none can tell whether a block
/// was left out.
pub(crate) fn send(rows: RowBatch, sink: Sink<'_>) -> Result<bool> {
    let has_rows = rows.count > 0;
    if has_rows {
        sink(rows)?
    } else {
        budget::check()?
    }
    Ok(has_rows)
}

fn conditions_of(path: &ScanPath) -> Vec<&Expr> {
    match path.row_wise().first().map(|operator| &operator.plan) {
        Some(LogicalPlan::Filter(filter)) => split_conjunction(&filter.predicate),
        _ => Vec::new(),
    }
}
