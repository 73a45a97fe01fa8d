//! A continuous job's pages: the inner program's pages, with two last columns that hold each row's error and pane.
//!
//! A row with an error is no state. It says that some of its pane's records could not be mapped or combined, and it
//! travels to a reducer as any row does, so that the failure is committed with exactly the chunks that caused it.
//! Every partition that loses rows by the failure gets such a row. A partition is rebuilt alone, and the work may fail
//! one time and not the other, as for want of memory, so no partition can rely on another to know.
//!
//! Invariant: rows that share a hash are in the order of their panes, and otherwise as the program left them. So a
//! pane's rows, taken out again, are the very page that the program made.

use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions, StringArray, UInt32Array, make_array,
};
use arrow::compute::{concat_batches, interleave_record_batch, min_string, take};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use arrow::error::ArrowError;
use firstlight_model::{Failure, Pane};

use crate::error::Result;
use crate::page::{HashRange, Page};
use crate::program::Program;

/// Pages of fewer panes than this are quick enough to combine pane by pane.
const MANY_PANES: i64 = 16;

/// The inner program's page, if all the rows are of one pane that has not failed.
pub(super) fn untagged(page: &Page) -> Page {
    let mut batch = page.batch().clone();
    (0..2).for_each(|_| drop(batch.remove_column(batch.num_columns() - 1)));
    Page::new(batch)
}

/// The least of a page's errors.
pub(super) fn error_in(page: &Page) -> Option<&str> {
    min_string(page.batch().column(page.batch().num_columns() - 2).as_string::<i32>())
}

/// Whether a page has rows of several panes.
pub(super) fn is_mixed(page: &Page) -> bool {
    panes_of(page).windows(2).any(|pair| pair[0] != pair[1])
}

/// Splits some pages that follow one another into a page for each pane, which keeps its two last columns.
pub(super) fn by_pane(pages: &[Page]) -> Result<Vec<(Pane, Page)>> {
    let all = match pages {
        [only] => only.clone(),
        _ => Page::new(concat_batches(pages[0].batch().schema_ref(), pages.iter().map(Page::batch)).map_err(failure)?),
    };
    let parts = group(all.batch(), panes_of(&all), |pane| pane)?;
    Ok(parts.into_iter().map(|(pane, part)| (pane, Page::new(part))).collect())
}

/// All the rows of pages that span many panes, unless two pages have the same hash in the same pane. Then there is nothing to
/// combine, as when the panes of a long window are written to a checkpoint.
pub(super) fn interleaved_unless_meeting(pages: &[Page]) -> Result<Option<Page>> {
    let all = || pages.iter().flat_map(panes_of);
    if all().max().zip(all().min()).is_none_or(|(last, first)| last - first < MANY_PANES) {
        return Ok(None);
    }
    let mut rows: Vec<(u32, Pane, u32, u32)> = Vec::new();
    for (page, at) in pages.iter().zip(0..) {
        let own = page.hashes().iter().zip(panes_of(page)).zip(0..);
        rows.extend(own.map(|((&hash, &pane), row)| (hash, pane, at, row)));
    }
    rows.sort_unstable();
    if rows.windows(2).any(|pair| (pair[0].0, pair[0].1) == (pair[1].0, pair[1].1) && pair[0].2 != pair[1].2) {
        return Ok(None);
    }
    let places = Vec::from_iter(rows.into_iter().map(|(_, _, page, row)| (page as usize, row as usize)));
    let batches = Vec::from_iter(pages.iter().map(Page::batch));
    Ok(Some(Page::new(interleave_record_batch(&batches, &places).map_err(failure)?)))
}

/// What a page holds of one pane.
pub(super) enum PaneState {
    /// The inner program's page.
    Rows(Page),
    /// The pane has no result. `hashes` rise, and say which partitions are to know that.
    Failed { hashes: Vec<u32>, why: String },
}

impl PaneState {
    /// The failure to map a pane, any of whose `partitions` might have had rows.
    pub(super) fn failed_everywhere(why: String, partitions: u32) -> PaneState {
        let first_hash = |partition| HashRange::of(partition, partitions).start as u32;
        PaneState::Failed { hashes: (0..partitions).map(first_hash).collect(), why }
    }

    /// The failure that takes the place of `parts`. It has the first of their hashes in each of the `partitions`.
    pub(super) fn failed_in_place_of(parts: &[PaneState], why: String, partitions: u32) -> PaneState {
        let first_in = |partition| {
            let HashRange { start, end } = HashRange::of(partition, partitions);
            let first_of = |part: &PaneState| {
                let hashes = part.hashes();
                hashes.get(hashes.partition_point(|&hash| u64::from(hash) < start)).copied()
            };
            parts.iter().filter_map(first_of).min().filter(|&hash| u64::from(hash) < end)
        };
        PaneState::Failed { hashes: (0..partitions).filter_map(first_in).collect(), why }
    }

    fn hashes(&self) -> &[u32] {
        match self {
            PaneState::Rows(page) => page.hashes(),
            PaneState::Failed { hashes, .. } => hashes,
        }
    }
}

/// Splits a page into its state for each pane. Of several errors in one pane, the least stands for all.
pub(super) fn split(page: &Page) -> Result<Vec<(Pane, PaneState)>> {
    let state_of = |(pane, part): (Pane, Page)| match error_in(&part) {
        Some(why) => (pane, PaneState::Failed { hashes: part.hashes().to_vec(), why: why.to_owned() }),
        None => (pane, PaneState::Rows(untagged(&part))),
    };
    Ok(by_pane(std::slice::from_ref(page))?.into_iter().map(state_of).collect())
}

/// The reverse of [`split`], given the panes in order.
pub(super) fn join(states: impl Iterator<Item = Result<(Pane, PaneState)>>, program: &dyn Program) -> Result<Page> {
    let page_of = |(pane, state)| match state {
        PaneState::Rows(page) => tag(pane, None, &page),
        PaneState::Failed { hashes, why } => tag(pane, Some(&why), &placeholder(hashes, program)?),
    };
    let mut pages: Vec<Page> = states.map(|state| state.and_then(page_of)).collect::<Result<_>>()?;
    match pages.len() {
        // An empty page still needs the right schema.
        0 => tag(0, None, &program.combine(&[])?),
        1 => Ok(pages.remove(0)),
        _ => Page::interleave(&pages),
    }
}

/// A row for each hash, in the schema of `program`'s pages, whose values mean nothing.
fn placeholder(hashes: Vec<u32>, program: &dyn Program) -> Result<Page> {
    fn zeroed(nulls: ArrayData) -> Result<ArrayData, ArrowError> {
        if matches!(nulls.data_type(), DataType::Null | DataType::Dictionary(..)) {
            return Ok(nulls);
        }
        let children = nulls.child_data().iter().cloned().map(zeroed).collect::<Result<_, _>>()?;
        nulls.into_builder().nulls(None).child_data(children).build()
    }
    let (schema, rows) = (program.combine(&[])?.batch().schema(), hashes.len());
    let zeros =
        schema.fields().iter().skip(1).map(|it| zeroed(ArrayData::new_null(it.data_type(), rows)).map(make_array));
    let columns = [Ok(Arc::new(UInt32Array::from(hashes)) as ArrayRef)].into_iter().chain(zeros);
    let columns = columns.collect::<Result<_, _>>().map_err(failure)?;
    RecordBatch::try_new(schema, columns).map(Page::new).map_err(failure)
}

/// Splits rows by the pane of each one's key, keeping their order otherwise. `pane_of` must be non-decreasing.
pub(super) fn group(
    batch: &RecordBatch,
    keys: &[i64],
    pane_of: impl Fn(i64) -> Pane,
) -> Result<Vec<(Pane, RecordBatch)>> {
    let (Some(&least), Some(&greatest)) = (keys.iter().min(), keys.iter().max()) else { return Ok(Vec::new()) };
    if pane_of(least) == pane_of(greatest) {
        return Ok(vec![(pane_of(least), batch.clone())]);
    }
    let mut rows: Vec<(Pane, u32)> = keys.iter().map(|&key| pane_of(key)).zip(0..).collect();
    rows.sort_by_key(|&(pane, _)| pane);
    let part = |rows: &[(Pane, u32)]| {
        let places = UInt32Array::from_iter_values(rows.iter().map(|&(_, row)| row));
        let columns = batch.columns().iter().map(|column| take(column, &places, None)).collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        Ok((rows[0].0, RecordBatch::try_new_with_options(batch.schema(), columns, &options)?))
    };
    rows.chunk_by(|one, other| one.0 == other.0).map(part).collect::<Result<_, _>>().map_err(failure)
}

/// The inner program's `page` as state of `pane`.
pub(super) fn tag(pane: Pane, error: Option<&str>, page: &Page) -> Result<Page> {
    let (schema, mut columns, rows) = page.batch().clone().into_parts();
    let added = [Field::new("error", DataType::Utf8, true), Field::new("pane", DataType::Int64, false)];
    let fields = schema.fields().iter().cloned().chain(added.map(Arc::new));
    columns.push(Arc::new(error.map_or_else(|| StringArray::new_null(rows), |why| vec![why; rows].into())));
    columns.push(Arc::new(Int64Array::from_value(pane, rows)));
    RecordBatch::try_new(Arc::new(Schema::new(fields.collect::<Vec<_>>())), columns).map(Page::new).map_err(failure)
}

fn panes_of(page: &Page) -> &[Pane] {
    page.batch().column(page.batch().num_columns() - 1).as_primitive::<Int64Type>().values()
}

pub(super) fn failure(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot sort rows into windows: {error}; this is a bug, please report it"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn partitions_told(state: &PaneState) -> Vec<u32> {
        state.hashes().iter().map(|hash| hash >> 30).collect()
    }

    #[test]
    fn a_failure_reaches_every_partition_that_loses_rows_by_it() {
        let rows = |hashes: Vec<u32>| {
            let hashes: ArrayRef = Arc::new(UInt32Array::from(hashes));
            PaneState::Rows(Page::new(RecordBatch::try_from_iter([("hash", hashes)]).unwrap()))
        };
        assert_eq!(partitions_told(&PaneState::failed_everywhere(String::new(), 4)), [0, 1, 2, 3]);

        let first = PaneState::failed_in_place_of(&[rows(vec![9, 3 << 30]), rows(vec![7, 8])], String::new(), 4);
        assert_eq!(first.hashes(), [7, 3 << 30]);
        let second = PaneState::failed_in_place_of(&[first, rows(vec![1 << 30, u32::MAX])], String::new(), 4);
        assert_eq!(partitions_told(&second), [0, 1, 3]);
    }
}
