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

/// About how many times larger a value is while it is written for a client, as a JSON value and then as text.
const JSON_GROWTH: usize = 10;

/// Rows are compacted, and then written into a buffer that doubles as it grows.
const ENCODING_COPIES: usize = 3;

/// Where the exact answer goes, if not to the client.
pub(crate) type Destination = Option<(Output, OutputFormat)>;

pub(crate) fn destination(plan: &Plan) -> Destination {
    Output::of(plan).map(|output| (output, plan.options.output_format))
}

pub(crate) fn exact(columns: &[Column], shown: &AnswerRows, destination: &Destination) -> Result<ProgramAnswer> {
    let Some((output, format)) = destination else {
        return Ok(ProgramAnswer::plain(shown.row_count as u64, encoded(columns, &shown.rows)?));
    };
    let batch = named(columns, &shown.rows)?;
    let mut writer = PartWriter::new(output, *format, batch.schema())?;
    writer.write(&batch)?;
    Ok(ProgramAnswer::written(shown.row_count as u64, vec![writer.finish()?]))
}

/// Rows as an answer holds them.
pub(crate) fn encoded(columns: &[Column], rows: &RowBatch) -> Result<ArrowRows> {
    let rows = rows.decoded()?;
    // Values that are too large to be written for a client must fail their query here, and not a node at the edge.
    let slices = (0..rows.count).step_by(ROWS_AT_A_TIME).map(|start| rows.slice(start, ROWS_AT_A_TIME).copied_bytes());
    reserve((slices.max().unwrap_or(0) * JSON_GROWTH).max(rows.copied_bytes() * ENCODING_COPIES))?;
    Ok(ArrowRows::encode(&named(columns, &rows)?)?)
}

pub(crate) fn named(columns: &[Column], rows: &RowBatch) -> Result<RecordBatch> {
    let named = columns.iter().zip(rows.decoded()?.columns);
    let (fields, values): (Vec<_>, Vec<_>) =
        named.map(|(column, values)| (Field::new(&column.name, values.data_type().clone(), true), values)).unzip();
    // A query may select no columns at all.
    let options = RecordBatchOptions::new().with_row_count(Some(rows.count));
    Ok(RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), values, &options)?)
}
