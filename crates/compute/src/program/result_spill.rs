//! Spills results that are too large to send in one message to the shared store.
//!
//! Invariant: each object has a unique key, and is complete and durable before anyone is told that key. So attempts
//! cannot overwrite each other, and a reader does not depend on the writer being alive.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use arrow::array::RecordBatch;
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::shared::{FrameWriter, SharedStore};
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinHandle};

use crate::answer::ArrowRows;
use crate::budget;
use crate::error::Result;
use crate::runs::RunStore;

const QUEUED_BATCHES_MAX: usize = 3;
const QUEUED_BATCH_BYTES_MAX: usize = 2 << 20;

/// Where one query may spill its results. The methods block.
#[derive(Clone)]
pub struct ResultSpill {
    /// Local memory and disk, for data that only this node will read.
    pub run_store: RunStore,
    /// The shared store, for data that another node may read.
    pub store: SharedStore,
    /// The job's prefix in the shared store. Everything under it is deleted when the job ends.
    pub prefix: String,
    /// The prefix for the rows of the job's exact answer, which are kept for as long as the job.
    pub answer_prefix: String,
    /// The runtime for the shared store's I/O.
    pub runtime: Handle,
}

impl ResultSpill {
    /// Stores the frames that `produce` gives. Returns their key.
    pub fn write<E: From<Failure>>(
        &self,
        produce: impl FnOnce(&mut dyn FnMut(Bytes) -> Result<()>) -> Result<(), E>,
    ) -> Result<String, E> {
        let key = new_key(&self.prefix);
        let mut writer = self.store.writer(&key)?;
        produce(&mut |frame| write_copy(&self.runtime, &mut writer, &frame))?;
        budget::block_on(&self.runtime, writer.finish())?;
        Ok(key)
    }

    /// Stores the rows that clients will read, where they need not be copied when the job ends. Returns their key.
    ///
    /// One thread merges them all, and compressing is its costliest step. So a few small batches at a time are compressed
    /// beside it, which stops whenever the task does.
    pub fn write_answer<E: From<Failure>>(
        &self,
        produce: impl FnOnce(&mut dyn FnMut(RecordBatch) -> Result<()>) -> Result<(), E>,
    ) -> Result<String, E> {
        let key = new_key(&self.answer_prefix);
        let mut writer =
            AnswerWriter { frames: self.store.writer(&key)?, runtime: &self.runtime, queue: VecDeque::new() };
        produce(&mut |batch| writer.write(batch))?;
        writer.drain_to(0)?;
        budget::block_on(&self.runtime, writer.frames.finish())?;
        Ok(key)
    }

    /// The frames that were stored under `key`.
    pub fn read(&self, key: &str) -> Result<impl Iterator<Item = Result<Bytes>> + Send + use<>> {
        let gone = || Failure::Transient(format!("{key} is gone from the shared store; run the query again"));
        let mut reader = budget::block_on(&self.runtime, self.store.reader(key))?.ok_or_else(gone)?;
        let runtime = self.runtime.clone();
        Ok(std::iter::from_fn(move || budget::block_on(&runtime, reader.next()).transpose()))
    }
}

fn new_key(prefix: &str) -> String {
    format!("{prefix}/{:016x}", RandomState::new().hash_one(()))
}

/// Compresses an answer's batches, and writes them in order.
struct AnswerWriter<'a> {
    frames: FrameWriter,
    runtime: &'a Handle,
    /// The batches that are being compressed. Each is also held here, so that the thread which is charged for it frees it.
    queue: VecDeque<(RecordBatch, JoinHandle<Result<ArrowRows>>)>,
}

impl AnswerWriter<'_> {
    fn write(&mut self, batch: RecordBatch) -> Result<()> {
        // Only the task's own thread has a memory account, and a stack for deeply nested types.
        let is_flat = batch.columns().iter().all(|column| !column.data_type().is_nested());
        if !is_flat || batch.get_array_memory_size() > QUEUED_BATCH_BYTES_MAX {
            self.drain_to(0)?;
            return write_copy(self.runtime, &mut self.frames, ArrowRows::compress(&batch)?.bytes());
        }
        self.queue.push_back((batch.clone(), self.runtime.spawn_blocking(move || ArrowRows::compress(&batch))));
        self.drain_to(QUEUED_BATCHES_MAX)
    }

    fn drain_to(&mut self, queued: usize) -> Result<()> {
        for (_batch, compressing) in self.queue.drain(..self.queue.len().saturating_sub(queued)) {
            let write = async { self.frames.write(compressing.await.map_err(uncompressed)??.bytes().clone()).await };
            budget::block_on_uncharged(self.runtime, write)?;
        }
        Ok(())
    }
}

/// The store's threads free the frames that it is given, and a task is credited only with what its own thread frees. So the
/// store gets a copy that is not charged, or the task would seem to hold all that it ever wrote.
fn write_copy(runtime: &Handle, frames: &mut FrameWriter, frame: &[u8]) -> Result<()> {
    budget::block_on_uncharged(runtime, async { frames.write(Bytes::copy_from_slice(frame)).await })
}

/// A node that is shutting down drops its blocking tasks, and another node then finishes the job.
fn uncompressed(error: JoinError) -> Failure {
    let why = format!("could not write the answer: {error}");
    if error.is_panic() { Failure::Permanent(why) } else { Failure::Transient(why) }
}
