//! The metadata store: membership, the catalog and commits.
//!
//! Every operation on one key is linearizable, and what it reports is durable: no caller acts on a value that a power
//! cut could take back. There are no operations on two keys, because the six rules need none.
//!
//! A call that fails with [`Failure::Transient`] has an *unknown outcome*: a write may have happened, or may still
//! happen later. Read the key to find out, or write again with the same expected version: an update happens only once.
//!
//! Keys are short paths such as `jobs/0123/cut`. Keep a watched prefix under a first segment of its own.

mod embedded;
mod etcd;
mod lease;
mod rollback;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use firstlight_model::Failure;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use etcd::EtcdCredentials;
pub use lease::Lease;
use rollback::Rollback;

/// How long an announced key outlives its process, unless there is a reason to choose otherwise.
pub const DEFAULT_TTL: Duration = Duration::from_secs(3);

/// The longest that any call waits for the store.
const DEADLINE: Duration = Duration::from_secs(2);

const COMPACTION_DEADLINE: Duration = Duration::from_secs(60);

/// Names one write. A key never has the same version twice, even if it is deleted and made again. Versions have no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version(u64);

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The bytes that were written.
    pub value: Bytes,
    /// The write that put them there.
    pub version: Version,
}

/// How a conditional write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Put {
    /// The value is durable, under this version.
    Written(Version),
    /// The key was not as expected, and this call changed nothing.
    Conflict,
}

/// The entries below a prefix, by their whole keys.
pub type Listing = BTreeMap<String, Entry>;

/// What a watch last saw.
pub type Snapshot = Arc<Listing>;

/// A handle on the metadata store. Clones share their connections.
#[derive(Clone)]
pub struct MetaStore {
    backend: Arc<dyn Backend>,
    rollback: Arc<Rollback>,
}

impl MetaStore {
    /// Opens, or creates, a store in a folder that the processes of one machine share. None of them can block another.
    pub fn embedded(dir: impl AsRef<Path>) -> Result<Self, Failure> {
        Ok(Self { backend: Arc::new(embedded::Embedded::open(dir.as_ref())?), rollback: Arc::default() })
    }

    /// Uses the etcd cluster at `endpoints` (`[http[s]://]host:port`), keeping all keys below `namespace`.
    ///
    /// Nothing is dialled until the first operation.
    pub fn etcd(endpoints: &[String], namespace: &str, credentials: EtcdCredentials) -> Result<Self, Failure> {
        let rollback = Arc::<Rollback>::default();
        Ok(Self { backend: Arc::new(etcd::Etcd::open(endpoints, namespace, credentials, rollback.clone())?), rollback })
    }

    /// Completes once the store is known to have gone back in time, by its own replies or by a report.
    pub async fn rolled_back(&self) -> Failure {
        self.rollback.wait().await
    }

    /// Reports outside evidence that the store has gone back in time, and gives what to tell the operator.
    pub fn report_rollback(&self, evidence: &str) -> Failure {
        self.rollback.report(evidence)
    }

    /// What `key` holds now.
    pub async fn get(&self, key: &str) -> Result<Option<Entry>, Failure> {
        in_time("read", key, self.backend.get(key)).await
    }

    /// Writes `value` if `key` is at the `expected` version, or, for `None`, if it does not exist.
    ///
    /// Keep values below 1 MiB: etcd refuses more than 1.5 MiB.
    pub async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure> {
        in_time("write", key, self.backend.put_if(key, expected, value)).await
    }

    /// Deletes `key` if it is at the `expected` version, and says whether it did.
    pub async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure> {
        in_time("delete", key, self.backend.delete_if(key, expected)).await
    }

    /// Every key that starts with `prefix`. Each is as it was at some moment of the call, but not all at the same one.
    pub async fn list(&self, prefix: &str) -> Result<Listing, Failure> {
        in_time("list", prefix, self.backend.list(prefix)).await
    }

    /// Frees the room of what no key holds any longer. Call it every minute or so: etcd keeps all since the last call.
    pub async fn compact(&self) -> Result<(), Failure> {
        let late = |_| Failure::Transient("the metadata store took too long to compact; check its disk".to_owned());
        tokio::time::timeout(COMPACTION_DEADLINE, self.backend.compact()).await.map_err(late)?
    }

    /// Follows a small prefix until the last receiver is dropped. The receiver starts with a fresh listing.
    ///
    /// Snapshots lag by up to half a second and may skip states, but never go back. While the store is away, the last
    /// one stays.
    pub async fn watch(&self, prefix: &str) -> Result<watch::Receiver<Snapshot>, Failure> {
        let (sender, receiver) = watch::channel(Arc::new(self.list(prefix).await?));
        self.backend.clone().follow(prefix.to_owned(), sender)?;
        Ok(receiver)
    }

    /// Writes `key`, whatever it held, and keeps it there while the guard lives and this process runs.
    ///
    /// The key vanishes about `ttl` after the process dies, freezes or loses the store, and is put back as soon as the
    /// process is able to. No one else should write it. etcd rounds `ttl` up to whole seconds, and to at least two.
    pub async fn announce(&self, key: &str, value: Bytes, ttl: Duration) -> Result<Lease, Failure> {
        Lease::start(self.backend.clone(), key.to_owned(), value, ttl).await
    }
}

/// A backend's own name for one lease.
#[derive(Clone, Copy)]
struct LeaseId(u64);

/// What differs between the two stores. Deadlines, and the keeping of leases, are the same for both.
#[async_trait]
trait Backend: Send + Sync {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Failure>;
    async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure>;
    async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure>;
    async fn list(&self, prefix: &str) -> Result<Listing, Failure>;
    async fn compact(&self) -> Result<(), Failure>;
    /// Starts to publish the prefix's changes, until no one is watching.
    fn follow(self: Arc<Self>, prefix: String, snapshots: watch::Sender<Snapshot>) -> Result<(), Failure>;
    /// Writes a key that vanishes unless it is renewed within `ttl`.
    async fn lease(&self, key: &str, value: Bytes, ttl: Duration) -> Result<LeaseId, Failure>;
    /// Returns false if the lease has already run out.
    async fn renew(&self, key: &str, lease: LeaseId) -> Result<bool, Failure>;
    async fn release(&self, key: &str, lease: LeaseId) -> Result<(), Failure>;
}

async fn in_time<T>(verb: &str, key: &str, call: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    tokio::time::timeout(DEADLINE, call).await.unwrap_or_else(|_| {
        Err(Failure::Transient(format!(
            "the metadata store did not {verb} {key:?} within {DEADLINE:?}; if this lasts, check its disk, or etcd's quorum"
        )))
    })
}

/// Wakes the watchers only if something has changed.
fn publish(snapshots: &watch::Sender<Snapshot>, listing: Listing) {
    if **snapshots.borrow() != listing {
        snapshots.send_replace(Arc::new(listing));
    }
}
