//! Spills results that are too large to send in one message to the shared store.
//!
//! Invariant: each object has a unique key, and is complete and durable before anyone is told that key. So attempts
//! cannot overwrite each other, and a reader does not depend on the writer being alive.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::shared::SharedStore;
use tokio::runtime::Handle;

use crate::budget;
use crate::error::Result;
use crate::runs::RunStore;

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
        self.write_below(&self.prefix, produce)
    }

    /// Like [`ResultSpill::write`], for the rows that clients will read. They then need not be copied when the job ends.
    pub fn write_answer<E: From<Failure>>(
        &self,
        produce: impl FnOnce(&mut dyn FnMut(Bytes) -> Result<()>) -> Result<(), E>,
    ) -> Result<String, E> {
        self.write_below(&self.answer_prefix, produce)
    }

    fn write_below<E: From<Failure>>(
        &self,
        prefix: &str,
        produce: impl FnOnce(&mut dyn FnMut(Bytes) -> Result<()>) -> Result<(), E>,
    ) -> Result<String, E> {
        let key = format!("{prefix}/{:016x}", RandomState::new().hash_one(()));
        let mut writer = self.store.writer(&key)?;
        // The store's threads free the frames that it is given, and a task is credited only with what its own thread
        // frees. So the store gets a copy that is not charged, or the task would seem to hold all that it ever wrote.
        produce(&mut |frame| {
            budget::block_on_uncharged(&self.runtime, async { writer.write(Bytes::copy_from_slice(&frame)).await })
        })?;
        budget::block_on(&self.runtime, writer.finish())?;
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
