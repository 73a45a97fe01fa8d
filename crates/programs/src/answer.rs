//! From what the last reducers write to a job's answer: files, or rows of a key and a value.
//!
//! Rows are in the order of `cat part-*`: by partition, and then as the reducer wrote them.

use std::io::Write;
use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::api::Counters;
use serde::{Deserialize, Serialize};

use super::chain;
use super::pairs::{count, count_all, split};
use super::process::Sink;
use firstlight_compute::output::{Output, Part, PartFile};
use firstlight_compute::{ArrowRows, Coverage, ProgramAnswer, Result};

const ROWS_IN_AN_ESTIMATE: usize = 10_000;

/// The most that one partition may add to an answer that is sent.
const SENT_BYTES_MAX: usize = 32 << 20;

const SO_FAR: &str = "this is the program's result so far, over the input that has been read; it is not scaled up";

/// A group of counters that no program can name, since a comma ends a group's name.
const EXCUSED: &str = ",excused";

/// A reducer may be right on all of its input, and fail on a part of it. That costs one early answer, and not the job:
/// these counters make [`finish`] decline.
pub(super) fn excuse(failure: Failure, is_exact: bool) -> Result<Counters> {
    let (Failure::Permanent(why), false) = (&failure, is_exact) else { return Err(failure) };
    let mut counters = Counters::new();
    count(&mut counters, EXCUSED.as_bytes(), why.as_bytes(), 1);
    Ok(counters)
}

pub(super) fn schema() -> SchemaRef {
    Arc::new(Schema::new(["key", "value"].map(|name| Field::new(name, DataType::Utf8, true)).to_vec()))
}

/// Takes a last reducer's lines.
pub(super) struct Listing<'a> {
    share: Share,
    file: Option<(PartFile, &'a Output)>,
    is_exact: bool,
    bytes: usize,
}

/// What one partition adds to an answer.
#[derive(Default, Serialize, Deserialize)]
struct Share {
    row_count: u64,
    rows: Vec<Row>,
    part: Option<Part>,
    counters: Counters,
}

#[derive(Serialize, Deserialize)]
struct Row {
    key: String,
    value: String,
}

impl<'a> Listing<'a> {
    pub(super) fn new(output: Option<&'a Output>, coverage: &Coverage) -> Result<Listing<'a>> {
        let file =
            output.filter(|_| coverage.complete).map(|output| output.create_part("").map(|draft| (draft, output)));
        Ok(Listing { share: Share::default(), file: file.transpose()?, is_exact: coverage.complete, bytes: 0 })
    }

    /// The partition's yield.
    pub(super) fn finish(self, counters: Counters) -> Result<Bytes> {
        let part = self.file.map(|(draft, _)| draft.finish()).transpose()?;
        postcard::to_stdvec(&Share { part, counters, ..self.share }).map(Bytes::from).map_err(garbled)
    }
}

impl Sink for Listing<'_> {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        self.share.row_count += 1;
        if let Some((draft, output)) = &mut self.file {
            return draft.write_all(line).and_then(|()| draft.write_all(b"\n")).map_err(|error| output.failure(&error));
        }
        self.bytes += line.len() + size_of::<Row>();
        let fits = self.bytes <= SENT_BYTES_MAX;
        if self.is_exact && !fits {
            return Err(Failure::Permanent("the result is too large to send; give the job an output".to_owned()));
        }
        if self.is_exact || fits && self.share.rows.len() < ROWS_IN_AN_ESTIMATE {
            let [key, value] =
                <[_; 2]>::from(split(line, b'\t')).map(|text| String::from_utf8_lossy(text).into_owned());
            self.share.rows.push(Row { key, value });
        }
        Ok(())
    }
}

pub(super) fn finish(partitions: &[Bytes], coverage: &Coverage, receipt: bool) -> Result<ProgramAnswer> {
    let (mut all, mut parts) = (Share::default(), Vec::new());
    for bytes in partitions {
        let share: Share = postcard::from_bytes(bytes).map_err(garbled)?;
        let room = if coverage.complete { usize::MAX } else { ROWS_IN_AN_ESTIMATE - all.rows.len() };
        all.row_count += share.row_count;
        all.rows.extend(share.rows.into_iter().take(room));
        parts.extend(share.part);
        count_all(&mut all.counters, &share.counters);
    }
    if let Some(why) = all.counters.remove(EXCUSED).and_then(|excuses| excuses.into_keys().next()) {
        return Err(Failure::Permanent(why));
    }
    chain::check_seals(&mut all.counters)?;

    let keys = StringArray::from_iter_values(all.rows.iter().map(|row| &row.key));
    let values = StringArray::from_iter_values(all.rows.iter().map(|row| &row.value));
    let batch = RecordBatch::try_new(schema(), vec![Arc::new(keys), Arc::new(values)]).map_err(garbled)?;
    let rows = ArrowRows::encode(&batch)?;
    let mut finished = ProgramAnswer { counters: all.counters, ..ProgramAnswer::plain(all.row_count, rows) };
    if coverage.complete {
        finished.written = Some(parts);
    } else {
        finished.no_interval.insert("value".to_owned(), SO_FAR.to_owned());
        finished.unscaled_rows = receipt.then(|| finished.rows.clone());
    }
    Ok(finished)
}

fn garbled(error: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("cannot pass on a reducer's result: {error}; check that all nodes run the same build"))
}
