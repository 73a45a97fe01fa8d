//! Turns an answer's rows into what leaves the engine: Arrow batches for a client, or files for `--output`.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use firstlight_compute::answer::json::ROWS_AT_A_TIME;
use firstlight_compute::output::{Output, PartWriter};
use firstlight_compute::{ArrowRows, ProgramAnswer};
use firstlight_model::api::Column;
use firstlight_model::{OutputFormat, Plan};

use super::finisher::AnswerRows;
use crate::error::Result;
use crate::operators::{RowBatch, reserve};

/// Roughly how much a value grows while it is written for a client, first as a JSON value and then as text.
const JSON_GROWTH: usize = 10;

/// The copies that encoding may hold at once: the rows are compacted, then written to a buffer that grows by doubling.
const ENCODING_COPIES: usize = 3;

/// Where and in what format the exact answer is written. `None` returns it to the client.
pub(crate) type Destination = Option<(Output, OutputFormat)>;

pub(crate) fn destination(plan: &Plan) -> Destination {
    Output::of(plan).map(|output| (output, plan.options.output_format))
}

/// Delivers an exact answer that fits in memory.
pub(crate) fn exact(columns: &[Column], shown: &AnswerRows, destination: &Destination) -> Result<ProgramAnswer> {
    let Some((output, format)) = destination else {
        return Ok(ProgramAnswer::plain(shown.row_count as u64, encoded(columns, &shown.rows)?));
    };
    let batch = named(columns, &shown.rows)?;
    let mut writer = PartWriter::new(output, *format, batch.schema())?;
    writer.write(&batch)?;
    Ok(ProgramAnswer::written(shown.row_count as u64, vec![writer.finish()?]))
}

/// Encodes rows as the Arrow batches that an answer holds.
pub(crate) fn encoded(columns: &[Column], rows: &RowBatch) -> Result<ArrowRows> {
    Ok(ArrowRows::encode(&for_a_client(columns, rows)?)?)
}

/// Converts rows as [`named`] does, once there is room to encode them.
pub(crate) fn for_a_client(columns: &[Column], rows: &RowBatch) -> Result<RecordBatch> {
    let rows = rows.decoded()?;
    // Reserve what rendering for a client will take, so that an oversized value fails its query here rather than
    // exhausting the memory of the node that serves it.
    let slices = (0..rows.count).step_by(ROWS_AT_A_TIME).map(|start| rows.slice(start, ROWS_AT_A_TIME).copied_bytes());
    reserve((slices.max().unwrap_or(0) * JSON_GROWTH).max(rows.copied_bytes() * ENCODING_COPIES))?;
    named(columns, &rows)
}

/// Converts rows to a record batch with the answer's column names and no dictionaries.
pub(crate) fn named(columns: &[Column], rows: &RowBatch) -> Result<RecordBatch> {
    let named = columns.iter().zip(rows.decoded()?.columns);
    let (fields, values): (Vec<_>, Vec<_>) =
        named.map(|(column, values)| (Field::new(&column.name, values.data_type().clone(), true), values)).unzip();
    // A query may select no columns at all.
    let options = RecordBatchOptions::new().with_row_count(Some(rows.count));
    Ok(RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), values, &options)?)
}
