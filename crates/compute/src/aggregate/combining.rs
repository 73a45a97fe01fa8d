//! Merges pages: aligns their keys once, and then merges each column by that alignment.

use std::slice::from_ref;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, Capacities, MutableArrayData, RecordBatch, make_array};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Int64Type};

use super::alignment::Alignment;
use super::column::Column;
use super::error::failure;
use super::observation_merge::Detail;
use super::sparse::is_sparse;
use super::state::State;
use super::{Aggregation, arrange_keys, hash, observation_merge};
use crate::budget;
use crate::error::Result;
use crate::page::{HashRange, Page};

/// Grouping or merging this many rows takes some tens of milliseconds. More are taken in steps, between which a task yields.
pub(super) const ROWS_AT_ONCE_MAX: usize = 1 << 20;

/// The rows of one such step of a merge, whose alignment then stays in the processor's cache.
const ROWS_IN_A_STEP: usize = 1 << 16;

impl Aggregation {
    /// Merges any number of pages, or slices of them, into one with a single row for each key.
    pub fn combine(&self, pages: &[Page]) -> Result<Page> {
        self.combine_keeping(pages, Detail::All)
    }

    /// Like [`combine`](Self::combine), but the result may have no more of the observations than this `detail`.
    pub fn combine_keeping(&self, pages: &[Page], detail: Detail) -> Result<Page> {
        let pages = Vec::from_iter(pages.iter().filter(|page| page.rows() > 0));
        match pages[..] {
            [] => return Ok(Page::new(RecordBatch::new_empty(self.schema.clone()))),
            [only] => return Ok(only.clone()),
            _ => {}
        }
        let rows: usize = pages.iter().map(|page| page.rows()).sum();
        if rows <= ROWS_AT_ONCE_MAX {
            return self.merge(pages, detail);
        }
        let ends = || pages.iter().flat_map(|page| [0, page.rows() - 1].map(|row| u64::from(page.hashes()[row])));
        let (first, last) = (ends().min().unwrap_or(0), ends().max().unwrap_or(0));
        let width = (last + 1 - first).div_ceil((rows / ROWS_IN_A_STEP) as u64);
        let mut merged = Vec::new();
        for start in (first..=last).step_by(width as usize) {
            let pieces = Vec::from_iter(pages.iter().map(|page| page.within(HashRange { start, end: start + width })));
            let pieces = Vec::from_iter(pieces.iter().filter(|piece| piece.rows() > 0));
            if !pieces.is_empty() {
                merged.push(self.aggregated(self.merge(pieces, detail)?)?);
                budget::check()?;
            }
        }
        let column = |place: usize| concat_in_steps(merged.iter().map(|page| page.batch().column(place)));
        let columns = (0..self.schema.fields().len()).map(column).collect::<Result<_>>()?;
        // Even freeing so much takes a while.
        merged.into_iter().try_for_each(|_| budget::check())?;
        self.page(columns)
    }

    /// Gives each group of `page` new `keys`, and merges those that then agree. The page may be of any aggregation with the
    /// same calls, but must not be sparse.
    pub fn regroup(&self, page: &Page, keys: &[ArrayRef], detail: Detail) -> Result<Page> {
        if page.rows() == 0 {
            return self.combine(&[]);
        }
        let rows = Vec::from_iter(0..page.rows() as u32);
        let stored =
            self.keys.iter().zip(keys).map(|(encoding, key)| Column::new(encoding, from_ref(key))?.take(&rows));
        let (stored, old) = (stored.collect::<Result<Vec<_>>>()?, page.batch().columns());
        let alignment = Alignment::of_rows(&hash::of_keys(&stored, page.rows()), &stored)?;
        let states = &old[old.len() - (self.schema.fields().len() - 1 - keys.len())..];
        let (renamed, columns) =
            (self.page([&old[..1], &stored, states].concat())?, arrange_keys(&alignment, &stored)?);
        self.merge_aligned(&[&renamed], alignment, columns, detail)
    }

    /// Whether rows can be taken out of the state again: it has only counts and sums, and counts each group's rows.
    pub fn can_subtract(&self) -> bool {
        let is_additive = |state: &State| matches!(state, State::Count(_) | State::Sum(_));
        !self.measures().is_empty() && self.layout.states.iter().all(is_additive)
    }

    /// The state of the rows of `pages` less those of `removed`, which must be among them, and not observed. `None` unless this
    /// [`can_subtract`](Self::can_subtract), and all the sums that are removed are finite.
    pub fn subtract(&self, mut pages: Vec<Page>, removed: &[Page]) -> Result<Option<Page>> {
        let removed = self.combine(removed)?;
        let negated = self.layout.states.iter().zip(self.states(&removed)).map(|(state, column)| state.negated(column));
        let Some(negated) = negated.collect::<Option<Vec<_>>>().filter(|_| self.can_subtract()) else {
            return Ok(None);
        };
        let mut columns = removed.batch().columns().to_vec();
        columns[1 + self.keys.len()..][..negated.len()].clone_from_slice(&negated);
        pages.push(self.page(columns)?);
        self.without_empty_groups(self.combine(&pages)?).map(Some)
    }

    /// How the rows of `pages` merge, and the hash and key columns of the result.
    pub(super) fn align(&self, pages: &[&Page]) -> Result<(Alignment, Vec<ArrayRef>)> {
        let key = |index| concat(&Vec::from_iter(pages.iter().map(|page| page.batch().column(index).as_ref())));
        let keys = (1..=self.keys.len()).map(key).collect::<Result<Vec<_>, _>>().map_err(failure)?;
        let alignment = Alignment::of_pages(pages.iter().map(|page| page.hashes()), &keys)?;
        let columns = arrange_keys(&alignment, &keys)?;
        Ok((alignment, columns))
    }

    fn merge(&self, pages: Vec<&Page>, detail: Detail) -> Result<Page> {
        let (sparse, others): (Vec<&Page>, Vec<&Page>) = pages.into_iter().partition(|page| is_sparse(page));
        if others.is_empty() {
            return self.merge_sparse(&sparse, detail == Detail::All, detail);
        }
        let aggregated = (!sparse.is_empty()).then(|| self.merge_sparse(&sparse, false, detail)).transpose()?;
        self.merge_states(&Vec::from_iter(others.into_iter().chain(&aggregated)), detail)
    }

    fn merge_states(&self, pages: &[&Page], detail: Detail) -> Result<Page> {
        let (alignment, columns) = self.align(pages)?;
        self.merge_aligned(pages, alignment, columns, detail)
    }

    /// Adds the merged states of `pages` to the hash and key `columns`.
    fn merge_aligned(
        &self,
        pages: &[&Page],
        alignment: Alignment,
        mut columns: Vec<ArrayRef>,
        detail: Detail,
    ) -> Result<Page> {
        let column = |index: usize| pages.iter().map(|page| page.batch().column(index)).collect::<Vec<_>>();
        let first_state = columns.len();
        for (place, state) in (first_state..).zip(&self.layout.states) {
            // A count of values that are never NULL shares its buffer with the count of rows. Merge that buffer only
            // once.
            let is_same_buffer = |&other: &usize| {
                let start = |page: &Page, it| page.batch().column(it).as_primitive::<Int64Type>().values().as_ptr();
                let shares = |page: &&Page| start(page, other) == start(page, place);
                matches!((state, &self.layout.states[other - first_state]), (State::Count(_), State::Count(_)))
                    && pages.iter().all(shares)
            };
            columns.push(match (first_state..place).find(is_same_buffer) {
                Some(earlier) => columns[earlier].clone(),
                None => state.merge(&column(place), &alignment)?,
            });
        }
        if self.observable {
            columns.push(observation_merge::merge(&column(columns.len()), &alignment, self.measures().len(), detail)?);
        }
        self.page(columns)
    }
}

/// Like [`concat()`], but the task may yield after each piece. Most of the time goes to faulting in the result's memory.
fn concat_in_steps<'a>(pieces: impl Iterator<Item = &'a ArrayRef>) -> Result<ArrayRef> {
    let pieces = Vec::from_iter(pieces.map(|piece| piece.to_data()));
    let rows = pieces.iter().map(ArrayData::len).sum();
    let capacities = match pieces[0].data_type() {
        DataType::List(_) => {
            let entries = pieces.iter().map(|piece| piece.child_data()[0].len()).sum();
            Capacities::List(rows, Some(Box::new(Capacities::Array(entries))))
        }
        _ => Capacities::Array(rows),
    };
    let mut whole = MutableArrayData::with_capacities(pieces.iter().collect(), false, capacities);
    for (place, piece) in pieces.iter().enumerate() {
        whole.try_extend(place, 0, piece.len()).map_err(failure)?;
        budget::check()?;
    }
    let mut whole = make_array(whole.freeze());
    whole.shrink_to_fit();
    Ok(whole)
}
