//! Writes an object through blocking calls, as a multipart upload. It appears whole when it is finished, or not at all.

use std::io::{self, Write};

use bytes::Bytes;
use firstlight_model::Failure;
use object_store::buffered::BufWriter;
use tokio::io::AsyncWriteExt;

use super::{Address, detach, wait};

/// S3 requires parts of at least 5 MiB, and at most 10,000 of them. A writer buffers one part, plus those in flight.
const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 2;

/// An upload in progress. If it is dropped unfinished, the object at its address is unchanged.
pub struct Upload {
    address: Address,
    /// `None` after a failure.
    sink: Option<BufWriter>,
    part: Vec<u8>,
}

impl Address {
    /// Starts to write an object here. It sends nothing yet.
    pub fn upload(&self) -> Upload {
        Upload { address: self.clone(), sink: Some(self.sink()), part: Vec::new() }
    }

    pub(crate) fn sink(&self) -> BufWriter {
        BufWriter::with_capacity(self.store().clone(), self.key.clone(), PART_BYTES).with_max_concurrency(PARTS_AT_ONCE)
    }
}

impl Upload {
    /// Makes the object durable and visible.
    pub fn finish(mut self) -> Result<(), Failure> {
        self.send_part()?;
        let (mut sink, address) = (self.take_sink()?, self.address.clone());
        wait(async move {
            sink.shutdown().await.map_err(|error| match error.downcast() {
                Ok(error) => address.failure("write", error),
                Err(error) => super::refusal_or_outage(format!("cannot write {address}: {error}"), &error),
            })
        })
    }

    fn send_part(&mut self) -> Result<(), Failure> {
        let (mut sink, part) = (self.take_sink()?, Bytes::from(std::mem::take(&mut self.part)));
        let address = self.address.clone();
        self.sink = Some(wait(async move {
            sink.put(part).await.map_err(|error| address.failure("write", error))?;
            Ok(sink)
        })?);
        Ok(())
    }

    fn take_sink(&mut self) -> Result<BufWriter, Failure> {
        self.sink.take().ok_or_else(|| Failure::Transient(format!("a part of {} was not written", self.address)))
    }
}

impl Write for Upload {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.part.len() == PART_BYTES {
            self.send_part().map_err(io::Error::other)?;
        }
        let taken = bytes.len().min(PART_BYTES - self.part.len());
        self.part.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(mut sink) = self.sink.take() {
            // The parts of an abandoned upload are invisible, but still billed.
            detach(async move { drop(sink.abort().await) });
        }
    }
}
