//! Turns one chunk's rows into a page.
//!
//! The batches are only held until the chunk ends. Seeing all of a column at once tells us its range and its number of
//! groups, so each state is then built by one tight loop, straight into the page's order, and nothing ever grows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use firstlight_model::{BlockId, Failure};

use super::alignment::Alignment;
use super::column::{Column, for_each_null};
use super::combining::ROWS_AT_ONCE_MAX;
use super::encoding::Encoding;
use super::grouping::{Groups, keys_of_many_groups};
use super::key_codes::KeyCodes;
use super::retiring::RetiredRows;
use super::routes::RowGroups;
use super::sparse::SampledRows;
use super::state::GroupedRows;
use super::{Aggregation, Observe, arrange_keys, hash};
use crate::budget::{self, reserve_if_large};
use crate::error::Result;
use crate::page::Page;

/// Rows are numbered in 32 bits, and the exact sums leave room for this many carries.
const MAX_CHUNK_ROWS: usize = 1 << 30;

/// What finding the groups allocates for each row: for each key, and then to align the rows if most are groups of their own.
const KEY_BYTES: usize = 12;
const ALIGNMENT_BYTES: usize = 28;

/// Collects the batches of one chunk.
#[derive(Debug)]
pub struct Grouper<'a> {
    aggregation: &'a Aggregation,
    may_be_sparse: bool,
    rows: usize,
    /// The rows of each batch.
    lengths: Vec<usize>,
    keys: Vec<Vec<ArrayRef>>,
    arguments: Vec<Vec<ArrayRef>>,
    filters: Vec<Vec<BooleanArray>>,
    /// The number of each row's random group, if those are to be observed.
    units: Vec<BlockId>,
    /// For each batch, which of its rows are retired, if that was said.
    retired: Vec<BooleanBuffer>,
    /// How many rows `retired` covers.
    marked_rows: usize,
}

impl<'a> Grouper<'a> {
    pub(super) fn new(aggregation: &'a Aggregation, may_be_sparse: bool) -> Self {
        Grouper {
            aggregation,
            may_be_sparse,
            rows: 0,
            lengths: Vec::new(),
            keys: vec![Vec::new(); aggregation.keys.len()],
            arguments: vec![Vec::new(); aggregation.layout.argument_types.len()],
            filters: vec![Vec::new(); aggregation.layout.filters],
            units: Vec::new(),
            retired: Vec::new(),
            marked_rows: 0,
        }
    }

    /// Adds a batch of `rows` rows that have passed the `WHERE` clause. A NULL in a filter is false.
    pub fn update(
        &mut self,
        rows: usize,
        keys: &[ArrayRef],
        arguments: &[ArrayRef],
        filters: &[BooleanArray],
    ) -> Result<()> {
        let mut lengths = keys.iter().chain(arguments).map(|array| array.len()).chain(filters.iter().map(Array::len));
        if keys.len() != self.keys.len()
            || arguments.len() < self.arguments.len()
            || filters.len() < self.filters.len()
            || lengths.any(|length| length != rows)
        {
            return Err(Failure::Permanent("a batch does not match its aggregation; please report this bug".into()));
        }
        self.rows += rows;
        if self.rows > MAX_CHUNK_ROWS {
            return Err(Failure::Permanent(format!(
                "one block gave over {MAX_CHUNK_ROWS} rows to aggregate; check the joins, or use smaller row groups"
            )));
        }
        if rows > 0 {
            self.lengths.push(rows);
            self.keys.iter_mut().zip(keys).for_each(|(held, batch)| held.push(batch.clone()));
            self.arguments.iter_mut().zip(arguments).for_each(|(held, batch)| held.push(batch.clone()));
            self.filters.iter_mut().zip(filters).for_each(|(held, batch)| held.push(batch.clone()));
        }
        Ok(())
    }

    /// Gives the number of the random group of each row that was added since the last call. They must all be of the
    /// [level](Observe::Level) that will be observed, which then has those groups' totals in place of moments. Grouping
    /// sets add the same rows several times over, so `units` is repeated as needed.
    pub fn assign_units(&mut self, units: &[BlockId]) {
        self.units.extend(units.iter().cycle().take(self.rows - self.units.len()));
    }

    /// Marks the [retired](super::RETIRED) rows of the batch that was just added, once or for each grouping set. They are
    /// observed with their moments, and add nothing to the state. Mark every batch or none, and observe nothing else.
    pub fn mark_retired(&mut self, marks: &BooleanBuffer) {
        let copies = (self.rows - self.marked_rows).checked_div(marks.len()).unwrap_or(0);
        self.retired.extend(std::iter::repeat_n(marks.clone(), copies));
        self.marked_rows = self.rows;
    }

    /// Makes the chunk's page. With a block to `observe`, each group also records what that block added to it.
    pub fn finish(self, observe: Option<BlockId>) -> Result<Page> {
        self.finish_observing(observe.map(Observe::Block))
    }

    /// Makes the chunk's page, with any kind of observation.
    pub fn finish_observing(mut self, observe: Option<Observe>) -> Result<Page> {
        // A join can make a chunk of any size, and grouping all of it at once would keep the thread for seconds.
        let (aggregation, mut pages) = (self.aggregation, Vec::new());
        while self.rows > ROWS_AT_ONCE_MAX {
            pages.push(self.split_off(ROWS_AT_ONCE_MAX / 2).into_page(observe)?);
            budget::check()?;
        }
        pages.push(self.into_page(observe)?);
        aggregation.combine(&pages)
    }

    /// Takes the last batches, as few as have so many rows.
    fn split_off(&mut self, rows_min: usize) -> Grouper<'a> {
        let (mut kept, mut rows) = (self.lengths.len(), 0);
        while rows < rows_min {
            kept -= 1;
            rows += self.lengths[kept];
        }
        self.rows -= rows;
        Grouper {
            rows,
            lengths: self.lengths.split_off(kept),
            keys: self.keys.iter_mut().map(|batches| batches.split_off(kept)).collect(),
            arguments: self.arguments.iter_mut().map(|batches| batches.split_off(kept)).collect(),
            filters: self.filters.iter_mut().map(|batches| batches.split_off(kept)).collect(),
            units: self.units.split_off(self.rows.min(self.units.len())),
            retired: self.retired.split_off(kept.min(self.retired.len())),
            ..*self
        }
    }

    fn into_page(self, observe: Option<Observe>) -> Result<Page> {
        let aggregation = self.aggregation;
        if self.rows == 0 {
            return aggregation.combine(&[]);
        }
        reserve_if_large(self.rows * (size_of::<u32>() + KEY_BYTES * self.keys.len()))?;
        let (mut columns, groups) = group(&aggregation.keys, self.keys, self.rows)?;
        if self.may_be_sparse && observe.is_some() {
            let (arguments, filters) = (&self.arguments[..], &self.filters[..]);
            let rows = SampledRows { groups: groups.sizes.len(), group_of_row: groups.list(), arguments, filters };
            if let Some(page) = aggregation.sparse_page(&columns, &rows, observe, &self.units)? {
                return Ok(page);
            }
        }
        let mut rows = GroupedRows::of(groups, &self.arguments, &self.filters);
        let has_retired = self.retired.iter().any(BooleanBuffer::has_true);
        let retired = has_retired.then(|| RetiredRows::split_off(&self.retired, &mut rows));
        for state in &aggregation.layout.states {
            reserve_if_large(self.rows * state.scratch_bytes() + rows.groups * size_of::<u64>())?;
            columns.push(state.accumulate(&rows)?);
        }
        let Some(retired) = retired else { return aggregation.first_page(columns, &rows, observe, &self.units) };
        columns.push(retired?.observe(aggregation)?);
        aggregation.page(columns)
    }
}

/// The hash and key columns of the page of so many `rows`, and each row's place in that.
pub(super) fn group(
    encodings: &[Encoding],
    keys: Vec<Vec<ArrayRef>>,
    rows: usize,
) -> Result<(Vec<ArrayRef>, RowGroups)> {
    let reserve_to_align = |count: usize| reserve_if_large(count * (ALIGNMENT_BYTES + KEY_BYTES * encodings.len()));
    if let Some(keys) = keys_of_many_groups(encodings, &keys, rows)? {
        reserve_to_align(rows)?;
        let alignment = Alignment::of_rows(&hash::of_keys(&keys, rows), &keys)?;
        return Ok((arrange_keys(&alignment, &keys)?, row_groups(alignment, None)));
    }
    let keys = encodings.iter().zip(keys).map(|(encoding, batches)| Column::of_entries(encoding, &batches));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    if let Some(codes) = KeyCodes::of(&keys, rows) {
        return codes.into_groups();
    }
    let groups = Groups::among(&keys, rows);
    let count = groups.as_ref().map_or(rows, |groups| groups.representatives.len());
    reserve_to_align(count)?;
    let representatives = groups.as_ref().map(|groups| &groups.representatives[..]);
    let mut keys = Vec::from_iter(keys.into_iter().map(|key| key.into_rows(representatives)));
    keys.iter_mut().for_each(|key| for_each_null(key.nulls.as_ref(), |row| key.words[row] = 0));
    let alignment = Alignment::of_columns(&hash::of_columns(&keys), &keys);
    let stored = keys.into_iter().map(|key| key.take(alignment.representatives().values()));
    let columns = [Ok(Arc::new(alignment.hashes()) as ArrayRef)].into_iter().chain(stored).collect::<Result<_>>()?;
    Ok((columns, row_groups(alignment, groups)))
}

/// Each row's place in the page, given the alignment of the `groups` if hashing found those, and otherwise of the rows.
fn row_groups(alignment: Alignment, groups: Option<Groups>) -> RowGroups {
    let (group_of_row, sizes) = match groups {
        Some(groups) => groups.into_page_order(alignment.targets(), alignment.groups()),
        None => alignment.into_targets_and_sizes(),
    };
    RowGroups::listed(group_of_row, sizes)
}
