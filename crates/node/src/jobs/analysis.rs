//! The answer of `EXPLAIN ANALYZE`: lines of text, in place of the query's rows.
//!
//! The query runs as any other, estimates and all, so that its profile is the one that it would have had. Each answer is
//! replaced by a line that counts its rows, and the last gains the plan and the profile.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use firstlight_compute::ArrowRows;
use firstlight_model::api::Answer;
use firstlight_protocol::JobState;

/// The name of the one column, as for `EXPLAIN`.
pub(crate) const COLUMN: &str = "plan";

/// How much of a query's explanation its plan keeps.
pub(crate) const EXPLANATION_BYTES_MAX: usize = 8 << 10;

pub(crate) fn schema() -> SchemaRef {
    batch_of(Vec::new()).schema()
}

/// Replaces a query's answer by a count of its rows.
pub(crate) fn counted(answer: Answer<ArrowRows>) -> Answer<ArrowRows> {
    let rows = if answer.row_count == 1 { "1 row".to_owned() } else { format!("{} rows", answer.row_count) };
    let line = match answer.basis {
        None => format!("Answer: exact, with {rows}."),
        Some(_) => format!("Answer: an estimate from {:.1}% of the input, with {rows}.", 100.0 * answer.coverage),
    };
    let (no_interval, so_far, withheld) = Default::default();
    with_lines(Answer { intervals: None, no_interval, so_far, withheld, undecided: None, ..answer }, vec![line])
}

/// Puts the query's `explanation` before a [`counted`] answer, and the profile of the ended job after it.
pub(crate) fn completed(answer: Answer<ArrowRows>, explanation: &str, job_state: &JobState) -> Answer<ArrowRows> {
    let mut lines = Vec::from_iter(explanation.trim_end().lines().chain([""]).map(str::to_owned));
    // A job that is stopped before its first estimate has no columns.
    for column in answer.rows.decode().iter().flat_map(RecordBatch::columns) {
        lines.extend(column.as_string::<i32>().iter().flatten().map(str::to_owned));
    }
    lines.extend(job_state.profile.iter().flat_map(|stored| stored.profile.lines()));
    with_lines(answer, lines)
}

fn with_lines(answer: Answer<ArrowRows>, lines: Vec<String>) -> Answer<ArrowRows> {
    let row_count = lines.len() as u64;
    Answer { row_count, rows: ArrowRows::encode(&batch_of(lines)).expect("text always encodes"), ..answer }
}

fn batch_of(lines: Vec<String>) -> RecordBatch {
    let column: ArrayRef = Arc::new(StringArray::from(lines));
    RecordBatch::try_from_iter_with_nullable([(COLUMN, column, true)]).expect("there is one column")
}
