//! Bounds the memory in which a node builds its streams' files.
//!
//! A file is built whole in memory. A stream's partitions fill at one rate, so their merges often fall due together.
//!
//! Invariant: the merges that are under way on a node write no more than half its memory for streams, or are only one.

use firstlight_model::stream::parts::FULL_BYTES;
use tokio::sync::{Semaphore, SemaphorePermit};

const FULL_BYTES_MIN: u64 = 2 << 20;

pub(in crate::streams) struct FileMemory {
    /// The size at which this node takes a file to be full.
    pub(super) full_bytes: u64,
    merging_bytes_max: u32,
    merging: Semaphore,
}

impl FileMemory {
    pub(in crate::streams) fn new(stream_bytes: u64) -> FileMemory {
        let merging_bytes_max = (stream_bytes / 2).clamp(FULL_BYTES_MIN, u32::MAX.into()) as u32;
        let full_bytes = (stream_bytes / 4).clamp(FULL_BYTES_MIN, FULL_BYTES);
        FileMemory { full_bytes, merging_bytes_max, merging: Semaphore::new(merging_bytes_max as usize) }
    }

    /// Waits until there is room to write a merged file of about this size.
    pub(super) async fn reserve(&self, bytes: u64) -> SemaphorePermit<'_> {
        let bytes = bytes.min(self.merging_bytes_max.into()) as u32;
        self.merging.acquire_many(bytes).await.expect("the semaphore is never closed")
    }
}
