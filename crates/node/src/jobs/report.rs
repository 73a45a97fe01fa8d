//! The one row with which a statement says what it did to the catalog.
//!
//! That row is stored with the job's ending, before the change is tried. If an `IF NOT EXISTS` then gives way to another
//! statement, a note beside the result corrects it. Invariant: the note is stored before any client is given the row.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use bytes::Bytes;
use firstlight_compute::ArrowRows;
use firstlight_model::api::{Answer, Event};
use firstlight_model::saved::CatalogChange;
use firstlight_model::{Failure, JobId, Plan};
use firstlight_storage::shared::SharedStore;

use crate::cluster::records::result_prefix;
use crate::jobs::event::EncodedEvent;

/// The answer of a job that makes a table, in place of the rows that it wrote.
pub(crate) fn table_report(change: &CatalogChange, rows_written: u64) -> RecordBatch {
    report(&change.report, Some(Int64Array::from(vec![rows_written as i64])))
}

fn report(text: &str, rows: Option<Int64Array>) -> RecordBatch {
    let result: ArrayRef = Arc::new(StringArray::from(vec![text]));
    let rows = rows.map(|rows| ("rows", Arc::new(rows) as ArrayRef, true));
    let columns = [("result", result, true)].into_iter().chain(rows);
    RecordBatch::try_from_iter_with_nullable(columns).expect("each column has one row")
}

/// Whether the last event that was made for this plan may need to be [`corrected`].
pub(crate) fn may_be_corrected(plan: &Plan) -> bool {
    plan.change.as_deref().and_then(CatalogChange::yielding_name).is_some()
}

pub(super) async fn note_yielded(store: &SharedStore, job: JobId, nonce: u64) -> Result<(), Failure> {
    store.put(&note_key(job, nonce), Bytes::new()).await
}

/// A job's stored last `event`, as clients are to get it.
pub(super) async fn corrected(
    store: &SharedStore,
    job: JobId,
    plan: &Plan,
    event: EncodedEvent,
) -> Result<EncodedEvent, Failure> {
    if let Some(name) = plan.change.as_deref().and_then(CatalogChange::yielding_name)
        && let Event::Final(answer) = event.decode()?
        && store.get(&note_key(job, plan.nonce)).await?.is_some()
    {
        let rows = plan.options.output.is_some().then(|| Int64Array::new_null(1));
        let row = report(&format!("{name} already exists, so nothing was changed"), rows);
        let rows = ArrowRows::encode(&row).expect("text and a number always encode");
        return Ok(EncodedEvent::new(Event::Final(Answer { rows, ..answer })));
    }
    Ok(event)
}

fn note_key(job: JobId, nonce: u64) -> String {
    format!("{}/yielded-{nonce:016x}", result_prefix(job))
}
