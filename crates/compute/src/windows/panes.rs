//! A continuous job's pages: the inner program's pages, with a last column that holds each row's pane.
//!
//! Invariant: rows that share a hash are in the order of their panes, and otherwise as the program left them. So a
//! pane's rows, taken out again, are the very page that the program made.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Int64Array, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{filter_record_batch, take};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use arrow::error::ArrowError;
use firstlight_model::{Failure, Pane};

use crate::error::Result;
use crate::page::Page;
use crate::program::Program;

/// Removes the panes before `first` from a page of a continuous job's state.
pub fn forget_before(first: Pane, page: Page) -> Result<Page> {
    let panes = panes_of(&page);
    if panes.iter().all(|&pane| pane >= first) {
        return Ok(page);
    }
    let remaining = BooleanArray::from_iter(panes.iter().map(|&pane| pane >= first));
    filter_record_batch(page.batch(), &remaining).map(Page::new).map_err(failure)
}

/// Splits a page into the inner program's page for each pane.
pub(super) fn split(page: &Page) -> Result<Vec<(Pane, Page)>> {
    let mut batch = page.batch().clone();
    batch.remove_column(batch.num_columns() - 1);
    Ok(group(&batch, panes_of(page), |pane| pane)?.into_iter().map(|(pane, part)| (pane, Page::new(part))).collect())
}

/// The reverse of [`split`], given the panes in order.
pub(super) fn join(pages: impl Iterator<Item = Result<(Pane, Page)>>, program: &dyn Program) -> Result<Page> {
    let mut pages: Vec<Page> =
        pages.map(|page| page.and_then(|(pane, page)| tag(pane, &page))).collect::<Result<_>>()?;
    match pages.len() {
        // An empty page still needs the right schema.
        0 => tag(0, &program.combine(&[])?),
        1 => Ok(pages.remove(0)),
        _ => Page::interleave(&pages),
    }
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

fn tag(pane: Pane, page: &Page) -> Result<Page> {
    let (schema, mut columns, rows) = page.batch().clone().into_parts();
    let fields = schema.fields().iter().cloned().chain([Arc::new(Field::new("pane", DataType::Int64, false))]);
    columns.push(Arc::new(Int64Array::from_value(pane, rows)));
    RecordBatch::try_new(Arc::new(Schema::new(fields.collect::<Vec<_>>())), columns).map(Page::new).map_err(failure)
}

fn panes_of(page: &Page) -> &[Pane] {
    page.batch().column(page.batch().num_columns() - 1).as_primitive::<Int64Type>().values()
}

pub(super) fn failure(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot sort rows into windows: {error}; this is a bug, please report it"))
}
