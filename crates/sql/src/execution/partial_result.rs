//! A partial result: what one partition contributes to an answer, as its reducer sends it to the coordinator.

use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use firstlight_estimator::Reason;
use firstlight_model::Failure;
use serde::{Deserialize, Serialize};

use super::undecided::Contender;
use crate::error::Result;
use crate::operators::RowBatch;

/// One partition's part of an answer.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PartialResult {
    /// The number of groups in the partition's state.
    pub groups: usize,
    /// The unscaled rows, for an exact answer or a receipt. Under a second aggregate, that aggregate's partial state.
    pub plain: CandidateRows,
    /// The rows of an estimate: scaled up, and carrying their intervals.
    pub scaled: CandidateRows,
    /// Every group with its [replicates](super::replication), if the answer has derived columns.
    pub replicated: CandidateRows,
    /// For each estimated column, why some of its cells have no interval.
    pub reasons: Vec<Option<Reason>>,
    /// How many qualifying rows the partition has in the whole levels of the table's kept sample.
    pub sampled_rows: u64,
    /// The rows that a complete census has counted in the partition, and those of its largest group that is wholly unread.
    pub counted_rows: f64,
    pub largest_unread_group: f64,
    /// If estimates decide which groups are shown, those that are or could be.
    pub contenders: Vec<Contender>,
    /// An error at this cut that may not recur at the final one, such as a division by a count that is still zero.
    pub failure: Option<String>,
    /// The hashes of the groups that an estimate shows or has judged. They stay with the reducer, for its next refresh.
    #[serde(skip)]
    pub leaders: Vec<u32>,
}

/// What some groups add to the counts in an estimate's partial result.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub groups: usize,
    pub sampled_rows: u64,
    pub offered: usize,
}

impl Tally {
    pub(super) fn minus(self, part: Tally) -> Tally {
        Tally {
            groups: self.groups - part.groups,
            sampled_rows: self.sampled_rows - part.sampled_rows,
            offered: self.offered - part.offered,
        }
    }
}

impl PartialResult {
    pub(super) fn tally(&self) -> Tally {
        Tally { groups: self.groups, sampled_rows: self.sampled_rows, offered: self.scaled.offered }
    }

    pub(crate) fn to_bytes(&self) -> Result<Bytes, Failure> {
        // A reducer keeps these, and the vector has up to as much again to spare.
        let bytes = postcard::to_stdvec(self).map(Vec::into_boxed_slice);
        bytes.map(Bytes::from).map_err(|error| Failure::Permanent(format!("could not encode an answer: {error}")))
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<PartialResult, Failure> {
        postcard::from_bytes(bytes)
            .map_err(|error| Failure::Transient(format!("a reducer's answer is damaged: {error}")))
    }
}

/// The rows of one partition that survived its top-k, and so may appear in the answer.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CandidateRows {
    /// How many rows the partition had before the top-k.
    pub offered: usize,
    /// How many of the encoded columns the query can see. The rest are carried columns.
    visible_columns: usize,
    /// An Arrow IPC stream of one batch. It is empty if there are no rows, or if they were spilled.
    encoded: Bytes,
    /// The key of the sorted rows in the result spill, if they were [too large](super::large_result) to send inline.
    pub spilled: Option<String>,
    /// Whether the rows are sorted, and only [the first](super::early_rows) of the partition's top k.
    pub is_trimmed: bool,
}

impl CandidateRows {
    pub(crate) fn new(offered: usize, rows: Option<RowBatch>) -> Result<CandidateRows> {
        let Some(rows) = rows else { return Ok(CandidateRows { offered, ..CandidateRows::default() }) };
        let visible_columns = rows.columns.len();
        let batch = RowBatch::new([rows.columns, rows.carried].concat(), rows.count).batch()?;
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
        writer.write(&batch)?;
        Ok(CandidateRows { offered, visible_columns, encoded: writer.into_inner()?.into(), ..CandidateRows::default() })
    }

    pub(crate) fn trimmed(offered: usize, first: RowBatch) -> Result<CandidateRows> {
        Ok(CandidateRows { is_trimmed: true, ..CandidateRows::new(offered, Some(first))? })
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
