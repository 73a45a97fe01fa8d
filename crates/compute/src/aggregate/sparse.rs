//! Sparse pages, which list each group's sampled rows in place of its state and its observations.
//!
//! A mean's state, totals and moments take a hundred bytes for each group and level, where one row's value takes two on
//! the wire. A lane of the sample has only a row or two of most of 50,000 groups. So such rows travel as they are, and are
//! aggregated by the first merge that brings enough of them together.
//!
//! ```text
//! hash | keys | a list of (the row's sampling unit, its arguments, its filters)
//! ```
//!
//! Invariant: once [aggregated](Aggregation::aggregated), a sparse page is the page that its rows would have given chunk by
//! chunk, but for the last bits of the observations. The order of a group's rows decides nothing else.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, ListArray, RecordBatch};
use arrow::array::{StructArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Field, Schema, UInt32Type};
use firstlight_model::{BlockId, Level};
use firstlight_storage::simd;
use firstlight_storage::tables::packed_bits;

use super::arrays::{close_empty_rows, list_field, list_of};
use super::encoding::cast;
use super::error::failure;
use super::measures::unobserved;
use super::moments::{READ_WHOLE, RETIRED, is_level_totals, level_number, replicate_of};
use super::observation_merge::{Detail, append_groups, rank_cells};
use super::scatter::sum_by_group;
use super::state::{Addends, GroupedRows, State};
use super::{Aggregation, Observe};
use crate::digest;
use crate::error::Result;
use crate::ordering::radix;
use crate::page::Page;

const ROWS_FIELD: &str = "rows";

/// A *cell* is one group's rows in one level. However few bytes the rows take, aggregating more than this many for each
/// cell would cost a reducer more than merging their state.
const ROWS_PER_CELL_MAX: usize = 12;

/// About what a sum or a moment takes on the wire, and what a row or a cell takes beside its values.
const SUM_BITS: usize = 56;
const ROW_BITS: usize = 8;
const CELL_BITS: usize = 32;

/// How many of an argument's values are looked at to tell how well it packs.
const SAMPLED_VALUES: usize = 32;

/// Rows of the table's sample that have been given their groups, but not aggregated.
pub(super) struct SampledRows<'a> {
    pub groups: usize,
    pub group_of_row: &'a [u32],
    /// Each argument and filter is a list of batches.
    pub arguments: &'a [Vec<ArrayRef>],
    pub filters: &'a [Vec<BooleanArray>],
}

pub(super) fn is_sparse(page: &Page) -> bool {
    page.batch().schema_ref().fields().last().is_some_and(|field| field.name() == ROWS_FIELD)
}

impl Aggregation {
    /// The same page with state, if it is sparse. Only [`combine`](Self::combine) takes a sparse page as it is.
    pub fn aggregated(&self, page: Page) -> Result<Page> {
        match is_sparse(&page) {
            true if page.rows() == 0 => self.combine(&[]),
            true => self.merge_sparse(&[&page], false, Detail::All),
            false => Ok(page),
        }
    }

    /// The [digest](digest::of_slices) of a page's state. Whether a chunk's page is sparse depends on its batches.
    pub fn digest(&self, page: &Page, partitions: u32) -> Result<u64> {
        match is_sparse(page) && page.rows() > 0 {
            true => digest::in_steps(&self.merge_sparse(&[page], false, Detail::Nothing)?, partitions),
            false => digest::in_steps(page, partitions),
        }
    }

    /// A chunk's sparse page, given its hash and key `columns`, if that is the smaller form. `units` are as
    /// [`Grouper::assign_units`](super::Grouper::assign_units) collects them.
    pub(super) fn sparse_page(
        &self,
        columns: &[ArrayRef],
        rows: &SampledRows,
        observe: Option<Observe>,
        units: &[BlockId],
    ) -> Result<Option<Page>> {
        let unit = match observe {
            Some(Observe::Level(level)) if level != RETIRED => level_number(level),
            Some(Observe::Block(READ_WHOLE)) => READ_WHOLE,
            _ => return Ok(None),
        };
        let is_scalar = |state: &State| matches!(state, State::Count(_) | State::Sum(_) | State::Extreme { .. });
        let is_fixed = |data_type: &DataType| {
            data_type.is_numeric()
                || matches!(data_type, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..))
        };
        let can_list = self.layout.states.iter().all(is_scalar) && self.layout.argument_types.iter().all(is_fixed);
        if !(self.observable && can_list && self.is_worth_listing(rows, rows.groups)?) {
            return Ok(None);
        }
        let has_own_units = unit != READ_WHOLE && !units.is_empty();
        let units = if has_own_units { units.to_vec() } else { vec![unit; rows.group_of_row.len()] };
        self.list_rows(columns.to_vec(), rows, units).map(Some)
    }

    /// Merges sparse pages. If the result `may_stay_sparse`, it has whichever form is smaller.
    pub(super) fn merge_sparse(&self, pages: &[&Page], may_stay_sparse: bool, detail: Detail) -> Result<Page> {
        let (alignment, mut columns) = self.align(pages)?;
        let (mut group_of_row, mut units) = (Vec::new(), Vec::new());
        let mut arguments = vec![Vec::new(); self.layout.argument_types.len()];
        let mut filters = vec![Vec::new(); self.layout.filters];
        let lists = Vec::from_iter(pages.iter().map(|page| page.batch().column(columns.len())));
        for (list, targets) in alignment.targets_of(&lists) {
            let (offsets, fields) = (list.as_list::<i32>().value_offsets(), list.as_list::<i32>().values().as_struct());
            append_groups(&mut group_of_row, offsets, targets, 1);
            let own = offsets[0] as usize..offsets[targets.len()] as usize;
            let own_units = &fields.column(0).as_primitive::<UInt32Type>().values()[own.clone()];
            simd::extend_mapped(&mut units, own_units, move |unit| detail.renumber(unit));
            let mut fields = fields.columns()[1..].iter().map(|field| field.slice(own.start, own.len()));
            arguments.iter_mut().zip(&mut fields).for_each(|(batches, field)| batches.push(field));
            filters.iter_mut().zip(fields).for_each(|(batches, field)| batches.push(field.as_boolean().clone()));
        }
        let (groups, arguments, filters) = (alignment.groups(), &arguments[..], &filters[..]);
        let rows = SampledRows { groups, group_of_row: &group_of_row, arguments, filters };
        if may_stay_sparse && self.is_worth_listing(&rows, count_cells(&rows, &units))? {
            return self.list_rows(columns, &rows, units);
        }
        let rows = GroupedRows::counted(group_of_row, groups, arguments, filters);
        for state in &self.layout.states {
            columns.push(state.accumulate(&rows)?);
        }
        columns.push(if detail == Detail::Nothing { unobserved(groups) } else { self.observe_units(&rows, &units)? });
        self.page(columns)
    }

    /// Whether `rows` would take fewer bytes on the wire than the state and the observations of so many `cells`.
    fn is_worth_listing(&self, rows: &SampledRows, cells: usize) -> Result<bool> {
        let count = rows.group_of_row.len();
        if count > ROWS_PER_CELL_MAX * cells {
            return Ok(false);
        }
        let mut row_bits = ROW_BITS;
        for (batches, data_type) in rows.arguments.iter().zip(&self.layout.argument_types) {
            row_bits += packed_bits(&cast(&batches[0].slice(0, batches[0].len().min(SAMPLED_VALUES)), data_type)?);
        }
        let sums = self.layout.states.iter().filter(|state| matches!(state, State::Sum(_))).count();
        Ok(count * row_bits <= cells * (CELL_BITS + SUM_BITS * (sums + self.layout.moments.count())))
    }

    /// Makes the sparse page, given its hash and key `columns`.
    fn list_rows(&self, mut columns: Vec<ArrayRef>, rows: &SampledRows, units: Vec<BlockId>) -> Result<Page> {
        let (order, starts) = radix::positions_by_group(rows.group_of_row, rows.groups);
        let order = UInt32Array::from(order);
        let in_order = |batches: Vec<&dyn Array>| take(&concat(&batches)?, &order, None);
        let mut values = vec![in_order(vec![&UInt32Array::from(units)])];
        for (batches, data_type) in rows.arguments.iter().zip(&self.layout.argument_types) {
            let plain = batches.iter().map(|batch| cast(batch, data_type)).collect::<Result<Vec<_>>>()?;
            values.push(in_order(plain.iter().map(AsRef::as_ref).collect()));
        }
        values.extend(rows.filters.iter().map(|batches| in_order(batches.iter().map(|it| it as &dyn Array).collect())));
        let values = values.into_iter().collect::<Result<Vec<_>, _>>().map_err(failure)?;

        let fields = values.iter().enumerate().map(|(n, it)| Field::new(n.to_string(), it.data_type().clone(), true));
        let values = StructArray::new(fields.collect(), values, None);
        let offsets = OffsetBuffer::new(simd::mapped(&starts, |start| start as i32).into());
        let lists = ListArray::new(list_field(values.data_type().clone()), offsets, Arc::new(values), None);
        let mut fields = self.schema.fields()[..columns.len()].to_vec();
        fields.push(Arc::new(Field::new(ROWS_FIELD, lists.data_type().clone(), false)));
        columns.push(Arc::new(lists));
        RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).map(Page::new).map_err(failure)
    }

    /// The observations column for `rows`, each of which is from one of these `units`.
    fn observe_units(&self, rows: &GroupedRows, units: &[BlockId]) -> Result<ArrayRef> {
        let (cell_of_row, one_of_each_cell) = rank_cells(rows.group_of_row(), units, rows.groups);
        let (cells, states) = (rows.regrouped(cell_of_row, one_of_each_cell.len()), self.layout.measured_states());
        let totals = states.iter().map(|state| totals_of(state, &cells)).collect::<Result<_>>()?;
        // A level's own number stands for its totals and its moments. Any other unit has only totals.
        let has_moments = |unit: BlockId| is_level_totals(unit, Level::MAX);
        let parts = match one_of_each_cell.iter().any(|&row| has_moments(units[row as usize])) {
            true => self.layout.moments.observe(0, &states, &cells, totals),
            false => vec![(0, totals)],
        };

        let width = 1 + states.len();
        let (mut numbers, mut ends) = (Vec::with_capacity(cells.groups * parts.len() * width), vec![0; rows.groups]);
        // The group and the level whose totals are being added up from their random groups, and where those totals are.
        let (mut summed, mut first_sum) = (None, 0);
        for (cell, &row) in one_of_each_cell.iter().enumerate() {
            let (group, unit) = (rows.group_of_row()[row as usize], units[row as usize]);
            if let Some((level, _)) = replicate_of(unit) {
                if summed.replace((group, level)) != Some((group, level)) {
                    numbers.push(f64::from(level));
                    first_sum = numbers.len();
                    numbers.resize(first_sum + states.len(), 0.0);
                }
                numbers[first_sum..].iter_mut().zip(&parts[0].1).for_each(|(sum, measure)| *sum += measure[cell]);
            }
            for ((_, amounts), number) in parts[..if has_moments(unit) { parts.len() } else { 1 }].iter().zip(unit..) {
                numbers.push(f64::from(number));
                numbers.extend(amounts.iter().map(|measure| measure[cell]));
            }
            ends[group as usize] = numbers.len();
        }
        close_empty_rows(&mut ends);
        list_of(&ends, Arc::new(Float64Array::from(numbers)))
    }
}

/// Each cell's total of one measure. Observations are added up as doubles anyway, so a sum need not be exact here.
fn totals_of(state: &State, cells: &GroupedRows) -> Result<Vec<f64>> {
    if !matches!(state, State::Sum(_)) {
        return Ok(state.totals(&state.accumulate(cells)?));
    }
    // A sparse page has no dictionaries.
    let Addends { routes, values, .. } = state.addends(cells);
    let mut totals = sum_by_group(&routes, &values, cells.groups + 1, |value| value, |a, b| a + b);
    totals.pop();
    Ok(totals)
}

/// How many pairs of a group and a level `rows` have.
fn count_cells(rows: &SampledRows, units: &[BlockId]) -> usize {
    let numbers_per_level = level_number(1) - level_number(0);
    let mut levels = vec![0_u64; rows.groups];
    for (&group, unit) in rows.group_of_row.iter().zip(units) {
        levels[group as usize] |= 1 << (unit / numbers_per_level % u64::BITS);
    }
    levels.iter().map(|bits| bits.count_ones() as usize).sum()
}
