//! Where a job puts what is too large to pass from hand to hand.
//!
//! Invariant: each object has a name of its own, and is whole and durable before anyone is told that name. So attempts
//! cannot spoil each other's, and a reader need not ask whether the writer lives.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::shared::SharedStore;
use tokio::runtime::Handle;

use crate::runs::RunStore;
use crate::{Result, budget};

/// What a node lends to one query. Its methods block.
#[derive(Clone)]
pub struct ResultSpill {
    /// For what only this node will read.
    pub space: RunStore,
    /// For what another may.
    pub store: SharedStore,
    /// The job's place there, which is emptied when it ends.
    pub prefix: String,
    /// What the store's I/O runs on.
    pub runtime: Handle,
}

impl ResultSpill {
    /// Stores the frames that `produce` gives. Returns their key.
    pub fn write<E: From<Failure>>(
        &self,
        produce: impl FnOnce(&mut dyn FnMut(Bytes) -> Result<()>) -> Result<(), E>,
    ) -> Result<String, E> {
        let key = format!("{}/{:016x}", self.prefix, RandomState::new().hash_one(()));
        let mut writer = self.store.writer(&key)?;
        // The store's threads free the frames that it is given, and a task is credited only with what its own thread
        // frees. So the store gets a copy that is not charged, or the task would seem to hold all that it ever wrote.
        produce(&mut |frame| {
            budget::suspended(|| self.runtime.block_on(writer.write(Bytes::copy_from_slice(&frame))))
        })?;
        self.runtime.block_on(writer.finish())?;
        Ok(key)
    }

    /// The frames that were stored under `key`.
    pub fn read(&self, key: &str) -> Result<impl Iterator<Item = Result<Bytes>> + Send + use<>> {
        let gone = || Failure::Transient(format!("{key} is gone from the shared store; run the query again"));
        let (mut reader, runtime) =
            (self.runtime.block_on(self.store.reader(key))?.ok_or_else(gone)?, self.runtime.clone());
        Ok(std::iter::from_fn(move || runtime.block_on(reader.next()).transpose()))
    }
}
