//! The metadata store for one machine: a folder that its nodes share. `files.rs` explains why it is linearizable.

mod files;
mod follow;
#[cfg(test)]
mod tests;
mod value_file;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use firstlight_model::{Failure, vital};
use tokio::sync::watch;

use super::{Entry, LeaseId, Listing, MetaBackend, Put, Snapshot, Version};
use crate::disk_turns::DiskTurns;
use files::KeyFiles;

/// A file system commits concurrent syncs together, so fewer would slow a rush of jobs.
const WRITES_AT_ONCE: usize = 32;
const READS_AT_ONCE: usize = 32;
const LEASE_CALLS_AT_ONCE: usize = 4;

pub(super) struct EmbeddedStore {
    files: Arc<KeyFiles>,
    /// Reads and renewals seldom sync, so they must not wait behind writes.
    reads: DiskTurns,
    writes: DiskTurns,
    leases: DiskTurns,
}

impl EmbeddedStore {
    pub(super) fn open(dir: &Path) -> Result<Self, Failure> {
        let files = KeyFiles::open(dir).map_err(|error| {
            Failure::Permanent(format!("cannot keep the metadata store in {}: {error}", dir.display()))
        })?;
        let [reads, writes, leases] = [READS_AT_ONCE, WRITES_AT_ONCE, LEASE_CALLS_AT_ONCE].map(DiskTurns::new);
        Ok(Self { files: Arc::new(files), reads, writes, leases })
    }

    /// Runs `operation` off the runtime, in one of `turns`.
    async fn run<T: Send + 'static>(
        &self,
        turns: &DiskTurns,
        key: &str,
        operation: impl FnOnce(&KeyFiles, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let (files, owned_key) = (self.files.clone(), key.to_owned());
        turns.run(move || operation(&files, &owned_key)).await.map_err(|error| {
            let place = format!("{key:?} in the metadata store at {}", self.files.root().display());
            match error.kind() {
                ErrorKind::InvalidData => {
                    Failure::Permanent(format!("{place} is damaged: {error}; restore the folder"))
                }
                ErrorKind::InvalidFilename => Failure::Permanent(format!("{place} is too long; use a shorter name")),
                _ => Failure::Transient(format!("cannot use {place}: {error}; check its disk")),
            }
        })
    }
}

#[async_trait]
impl MetaBackend for EmbeddedStore {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Failure> {
        self.run(&self.reads, key, KeyFiles::get).await
    }

    async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure> {
        self.run(&self.writes, key, move |files, key| files.put_if(key, expected, &value, None)).await
    }

    async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure> {
        self.run(&self.writes, key, move |files, key| files.delete_if(key, expected)).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing, Failure> {
        self.run(&self.reads, prefix, KeyFiles::list).await
    }

    async fn compact(&self) -> Result<(), Failure> {
        self.run(&self.writes, "values", |files, _| files.collect_garbage()).await
    }

    fn follow(self: Arc<Self>, prefix: String, snapshots: watch::Sender<Snapshot>) -> Result<(), Failure> {
        let thread = std::thread::Builder::new().name("meta-watch".to_owned());
        let follow = move || follow::follow(&self.files, &prefix, &snapshots);
        let started = thread.spawn(|| vital::run("a watch on the metadata store", follow));
        started.map(drop).map_err(|error| Failure::Transient(format!("cannot start a thread for a watch: {error}")))
    }

    async fn lease(&self, key: &str, value: Bytes, ttl: Duration) -> Result<LeaseId, Failure> {
        self.run(&self.leases, key, move |files, key| {
            // The write is unconditional, so repeat the compare-and-swap until it wins. The version is the lease's id.
            loop {
                let current = files.get(key)?.map(|entry| entry.version);
                if let Put::Written(version) = files.put_if(key, current, &value, Some(ttl))? {
                    return Ok(LeaseId(version.0));
                }
            }
        })
        .await
    }

    async fn renew(&self, key: &str, lease: LeaseId) -> Result<bool, Failure> {
        self.run(&self.leases, key, move |files, key| files.renew(key, Version(lease.0))).await
    }

    async fn release(&self, key: &str, lease: LeaseId) -> Result<(), Failure> {
        self.delete_if(key, Version(lease.0)).await.map(drop)
    }
}
