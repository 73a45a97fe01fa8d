//! Bytes that are written once and read many times, within the node's budget: in memory while there is room.
//!
//! A spool is a run whose rows are blobs, and whose "hashes" count them. So it is spilled and checked like any other.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use bytes::Bytes;
use firstlight_model::Failure;

use super::process::Sink;
use firstlight_compute::runs::{Purpose, Run, RunStore, RunWriter};
use firstlight_compute::{HashRange, Page, Result};

/// What a reader holds at a time. It is also about what a pipe takes.
pub(super) const BLOB_BYTES: usize = 64 << 10;

pub(super) struct Spooler {
    writer: RunWriter,
    blob: Vec<u8>,
    blobs: u32,
}

/// Blobs, each of whole records.
pub(super) struct Spool(Run);

impl Spooler {
    pub(super) fn new(space: &RunStore) -> Spooler {
        Spooler { writer: RunWriter::new(space, Purpose::Reducing), blob: Vec::new(), blobs: 0 }
    }

    /// Appends one record, which is given in pieces.
    pub(super) fn push(&mut self, record: &[&[u8]]) -> Result<()> {
        record.iter().for_each(|piece| self.blob.extend_from_slice(piece));
        if self.blob.len() >= BLOB_BYTES { self.end_blob() } else { Ok(()) }
    }

    pub(super) fn finish(mut self) -> Result<Spool> {
        if !self.blob.is_empty() {
            self.end_blob()?;
        }
        self.writer.finish().map(Spool)
    }

    fn end_blob(&mut self) -> Result<()> {
        let columns: [(&str, ArrayRef); 2] = [
            ("number", Arc::new(UInt32Array::from(vec![self.blobs]))),
            ("blob", Arc::new(BinaryArray::from_vec(vec![&self.blob]))),
        ];
        self.blob.clear();
        self.blobs += 1;
        let batch = RecordBatch::try_from_iter(columns);
        self.writer.push(Page::new(batch.map_err(|error| Failure::Permanent(format!("cannot spool: {error}")))?))
    }
}

impl Sink for Spooler {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        self.push(&[line, b"\n"])
    }
}

impl Spool {
    /// How many blobs it has.
    pub(super) fn len(&self) -> u64 {
        self.0.rows()
    }

    /// The blobs from `start` up to, but not including, `end`.
    pub(super) fn read(&self, start: u64, end: u64) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let blob = |page: Page| Bytes::copy_from_slice(page.batch().column(1).as_binary::<i32>().value(0));
        self.0.read(HashRange { start, end }).map(move |page| page.map(blob))
    }
}
