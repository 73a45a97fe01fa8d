//! Turns what the last step's reducers write into a job's answer: files, or rows of a key and a value.
//!
//! Rows are in the order of `cat part-*`: by partition, and then as the reducer wrote them.

use std::io::Write;
use std::sync::Arc;

use arrow::array::{ArrayBuilder, RecordBatch, StringBuilder};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use firstlight_compute::output::{Output, Part, PartFile};
use firstlight_compute::{ArrowRows, Coverage, ProgramAnswer, Result, budget};
use firstlight_model::Failure;
use firstlight_model::api::Counters;
use serde::{Deserialize, Serialize};

use super::pairs::{count, count_all, split};
use super::process::{LineSink, without_ending};
use super::stage_digests;

const ROWS_IN_AN_ESTIMATE: usize = 10_000;

/// The most that one partition may add to an answer that is sent.
const SENT_BYTES_MAX: usize = 32 << 20;

const SHOWN_BYTES: usize = 60;

const SO_FAR: &str = "this is the program's result so far, over the input that has been read; it is not scaled up";

/// A group of counters that no program can name, since a comma ends a group's name.
const DEFERRED_FAILURES: &str = ",excused";

/// Turns a reducer's permanent failure at an incomplete cut into a counter, which makes [`finish`] fail for that cut
/// only. A reducer may fail on a part of its input and succeed on all of it, so this must not fail the job.
pub(super) fn defer_failure(failure: Failure, is_exact: bool) -> Result<Counters> {
    let (Failure::Permanent(why), false) = (&failure, is_exact) else { return Err(failure) };
    let mut counters = Counters::new();
    count(&mut counters, DEFERRED_FAILURES.as_bytes(), why.as_bytes(), 1);
    Ok(counters)
}

/// The columns of the answer of any job of commands.
pub fn schema() -> SchemaRef {
    Arc::new(Schema::new(["key", "value"].map(|name| Field::new(name, DataType::Utf8, true)).to_vec()))
}

/// Takes the lines of the last step's reducer, and writes them to a part file or collects them as rows.
pub(super) struct ReducerOutput<'a> {
    partial: PartialResult,
    file: Option<(PartFile, &'a Output)>,
    is_exact: bool,
    bytes: usize,
}

/// One partition's part of an answer.
#[derive(Default, Serialize, Deserialize)]
struct PartialResult {
    row_count: u64,
    rows: Vec<KeyValue>,
    part: Option<Part>,
    counters: Counters,
}

#[derive(Serialize, Deserialize)]
struct KeyValue {
    key: String,
    value: String,
}

impl<'a> ReducerOutput<'a> {
    pub(super) fn new(output: Option<&'a Output>, coverage: &Coverage) -> Result<ReducerOutput<'a>> {
        let file = output
            .filter(|_| coverage.complete)
            .map(|output| output.create_part("").map(|part_file| (part_file, output)));
        Ok(ReducerOutput {
            partial: PartialResult::default(),
            file: file.transpose()?,
            is_exact: coverage.complete,
            bytes: 0,
        })
    }

    /// Returns the partition's partial result, encoded.
    pub(super) fn finish(self, counters: Counters) -> Result<Bytes> {
        let part = self.file.map(|(part_file, _)| part_file.finish()).transpose()?;
        postcard::to_stdvec(&PartialResult { part, counters, ..self.partial })
            .map(|bytes| bytes.into_boxed_slice().into())
            .map_err(serialization_failure)
    }
}

impl LineSink for ReducerOutput<'_> {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        self.take_written(&[line, b"\n"].concat())
    }

    fn take_written(&mut self, line: &[u8]) -> Result<()> {
        self.partial.row_count += 1;
        if let Some((part_file, output)) = &mut self.file {
            return part_file.write_all(line).map_err(|error| output.failure(&error));
        }
        let line = without_ending(line);
        self.bytes += line.len() + size_of::<KeyValue>();
        let fits = self.bytes <= SENT_BYTES_MAX;
        if self.is_exact && !fits {
            return Err(Failure::Permanent("the result is too large to send; give the job an output".to_owned()));
        }
        if self.is_exact || fits && self.partial.rows.len() < ROWS_IN_AN_ESTIMATE {
            // Replacing the bytes would make different keys look the same.
            if str::from_utf8(line).is_err() {
                let shown = line[..line.len().min(SHOWN_BYTES)].escape_ascii();
                return Err(Failure::Permanent(format!(
                    "the reducer wrote \"{shown}\", which is not UTF-8 and cannot be sent; give the job an output"
                )));
            }
            let [key, value] =
                <[_; 2]>::from(split(line, b'\t')).map(|text| String::from_utf8_lossy(text).into_owned());
            self.partial.rows.push(KeyValue { key, value });
        }
        Ok(())
    }
}

pub(super) fn finish(partitions: &[Bytes], coverage: &Coverage, receipt: bool) -> Result<ProgramAnswer> {
    let mut all = PartialResult::default();
    let mut parts = Vec::new();
    let (mut keys, mut values) = (StringBuilder::new(), StringBuilder::new());
    for bytes in partitions {
        // It is copied once as it is read, and once more into the columns.
        budget::reserve(2 * bytes.len())?;
        let partial: PartialResult = postcard::from_bytes(bytes).map_err(serialization_failure)?;
        let room = if coverage.complete { usize::MAX } else { ROWS_IN_AN_ESTIMATE - keys.len() };
        all.row_count += partial.row_count;
        for KeyValue { key, value } in partial.rows.into_iter().take(room) {
            keys.append_value(key);
            values.append_value(value);
        }
        parts.extend(partial.part);
        count_all(&mut all.counters, &partial.counters);
    }
    if let Some(why) = all.counters.remove(DEFERRED_FAILURES).and_then(|failures| failures.into_keys().next()) {
        return Err(Failure::Permanent(why));
    }
    stage_digests::check_digests(&mut all.counters)?;

    budget::reserve(keys.values_slice().len() + values.values_slice().len())?;
    let (keys, values) = (keys.finish(), values.finish());
    let batch =
        RecordBatch::try_new(schema(), vec![Arc::new(keys), Arc::new(values)]).map_err(serialization_failure)?;
    let rows = ArrowRows::encode(&batch)?;
    let mut answer = ProgramAnswer { counters: all.counters, ..ProgramAnswer::plain(all.row_count, rows) };
    if coverage.complete {
        answer.written = Some(parts);
    } else {
        answer.no_interval.insert("value".to_owned(), SO_FAR.to_owned());
        answer.so_far.insert("value".to_owned());
        answer.unscaled_rows = receipt.then(|| answer.rows.clone());
    }
    Ok(answer)
}

fn serialization_failure(error: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("cannot pass on a reducer's result: {error}; check that all nodes run the same build"))
}
