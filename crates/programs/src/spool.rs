//! Spools: bytes that are written once and read many times, in memory while the node has room and otherwise on disk.
//!
//! A spool is a run with one blob in each page, and the blob's sequence number in place of a hash. So it is accounted
//! for, spilled and checksummed like any other run.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use bytes::Bytes;
use firstlight_compute::runs::{Purpose, Run, RunStore, RunWriter};
use firstlight_compute::{HashRange, Page, Result};
use firstlight_model::Failure;

use super::process::LineSink;

/// The size of a blob, which is what a reader holds at a time. It is also about the capacity of a pipe.
pub(super) const BLOB_BYTES: usize = 64 << 10;

pub(super) struct SpoolWriter {
    writer: RunWriter,
    blob: Vec<u8>,
    blobs: u32,
}

/// A sequence of blobs, each of which holds only whole records.
pub(super) struct Spool(Run);

impl SpoolWriter {
    pub(super) fn new(run_store: &RunStore) -> SpoolWriter {
        SpoolWriter { writer: RunWriter::new(run_store, Purpose::Reducing), blob: Vec::new(), blobs: 0 }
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

impl LineSink for SpoolWriter {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        self.push(&[line, b"\n"])
    }
}

impl Spool {
    /// How many blobs the spool has.
    pub(super) fn len(&self) -> u64 {
        self.0.rows()
    }

    /// The blobs from `start` up to, but not including, `end`.
    pub(super) fn read(&self, start: u64, end: u64) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let blob = |page: Page| Bytes::copy_from_slice(page.batch().column(1).as_binary::<i32>().value(0));
        self.0.read(HashRange { start, end }).map(move |page| page.map(blob))
    }
}
