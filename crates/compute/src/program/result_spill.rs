//! Spills results that are too large to send in one message to the shared store.
//!
//! Invariant: each object has a unique key, and is complete and durable before anyone is told that key. So attempts
//! cannot overwrite each other, and a reader does not depend on the writer being alive.

use std::hash::{BuildHasher, RandomState};

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::shared::{FrameWriter, SharedStore};
use tokio::runtime::Handle;

use crate::answer::ArrowRows;
use crate::budget;
use crate::error::Result;
use crate::runs::RunStore;

/// A round's rows are held several times over, so they take only one of this many parts of a node's memory.
const NODE_PARTS_FOR_A_ROUND: u64 = 256;
const ROUND_BYTES_MAX: u64 = 32 << 20;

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
    /// How many bytes of a large answer's rows this node's threads share out at a time.
    pub fn round_bytes() -> usize {
        (budget::node_limit_bytes().unwrap_or(0) / NODE_PARTS_FOR_A_ROUND).min(ROUND_BYTES_MAX) as usize
    }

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
    pub fn write_answer<E: From<Failure>>(
        &self,
        produce: impl FnOnce(&mut dyn FnMut(RecordBatch) -> Result<()>) -> Result<(), E>,
    ) -> Result<String, E> {
        let key = new_key(&self.answer_prefix);
        let mut writer = AnswerWriter {
            frames: self.store.writer(&key)?,
            runtime: &self.runtime,
            round: Vec::new(),
            round_bytes: 0,
        };
        produce(&mut |batch| writer.write(batch))?;
        writer.flush()?;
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

/// Compresses an answer's batches on the node's free threads, and writes them in order.
struct AnswerWriter<'a> {
    frames: FrameWriter,
    runtime: &'a Handle,
    /// The batches that wait to be compressed.
    round: Vec<RecordBatch>,
    round_bytes: usize,
}

impl AnswerWriter<'_> {
    fn write(&mut self, batch: RecordBatch) -> Result<()> {
        let size = |it: &ArrayRef| it.to_data().get_slice_memory_size().unwrap_or(it.get_array_memory_size());
        self.round_bytes += batch.columns().iter().map(size).sum::<usize>();
        self.round.push(batch);
        if self.round_bytes >= ResultSpill::round_bytes() { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        self.round_bytes = 0;
        let batches = std::mem::take(&mut self.round).into_iter();
        let compressed = budget::in_parallel(batches, |batch| ArrowRows::compress(&batch))?;
        compressed.into_iter().try_for_each(|rows| write_copy(self.runtime, &mut self.frames, rows.bytes()))
    }
}

/// The store's threads free the frames that it is given, and a task is credited only with what its own thread frees. So the
/// store gets a copy that is not charged, or the task would seem to hold all that it ever wrote.
fn write_copy(runtime: &Handle, frames: &mut FrameWriter, frame: &[u8]) -> Result<()> {
    budget::block_on_uncharged(runtime, async { frames.write(Bytes::copy_from_slice(frame)).await })
}
