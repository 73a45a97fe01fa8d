//! A partial result: what one partition contributes to an answer, as its reducer sends it to the coordinator.

use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use firstlight_estimator::Reason;
use firstlight_model::Failure;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::operators::RowBatch;

/// What a reducer sends to the coordinator.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PartialResult {
    /// How many groups the partition has.
    pub groups: usize,
    /// The rows so far, as they are: an exact answer's, or a receipt's. Under a second aggregate, its state.
    pub plain: CandidateRows,
    /// The same scaled up, carrying their intervals.
    pub scaled: CandidateRows,
    /// For each estimated column, why some cells have no interval.
    pub reasons: Vec<Option<Reason>>,
    /// Why the query has no value at this cut, though it may have one at the last: a partial sum overflows, say.
    pub failure: Option<String>,
}

impl PartialResult {
    pub(crate) fn to_bytes(&self) -> Result<Bytes, Failure> {
        let bytes = postcard::to_stdvec(self);
        bytes.map(Bytes::from).map_err(|error| Failure::Permanent(format!("could not encode an answer: {error}")))
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<PartialResult, Failure> {
        postcard::from_bytes(bytes)
            .map_err(|error| Failure::Transient(format!("a reducer's answer is damaged: {error}")))
    }
}

/// The best of some rows.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CandidateRows {
    /// How many there were to choose from.
    pub offered: usize,
    visible_columns: usize,
    /// An Arrow stream of one batch, or nothing.
    encoded: Bytes,
    /// Where the rows are instead, in order, if they [overflowed](super::overflow).
    pub spilled: Option<String>,
}

impl CandidateRows {
    pub(crate) fn new(offered: usize, rows: Option<RowBatch>) -> Result<CandidateRows> {
        let Some(rows) = rows else { return Ok(CandidateRows { offered, ..CandidateRows::default() }) };
        let visible_columns = rows.columns.len();
        let batch = RowBatch::new([rows.columns, rows.carried].concat(), rows.count).batch()?;
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
        writer.write(&batch)?;
        Ok(CandidateRows { offered, visible_columns, encoded: writer.into_inner()?.into(), spilled: None })
    }

    pub(crate) fn spilled(offered: usize, key: String) -> CandidateRows {
        CandidateRows { offered, spilled: Some(key), ..CandidateRows::default() }
    }

    pub(crate) fn rows(&self) -> Result<Option<RowBatch>> {
        if self.encoded.is_empty() {
            return Ok(None);
        }
        let batch = StreamReader::try_new(&self.encoded[..], None)?.next().transpose()?;
        Ok(batch.map(RowBatch::from).map(|mut rows| {
            rows.carried = rows.columns.split_off(self.visible_columns);
            rows
        }))
    }
}
