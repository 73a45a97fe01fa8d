//! The metadata store: a key-value store with compare-and-swap, for membership, the catalog and commits.
//!
//! Every operation on one key is linearizable, and what it reports is durable: no caller acts on a value that a power
//! cut could undo. There are no multi-key transactions, because the protocol needs none.
//!
//! A call that fails with [`Failure::Transient`] has an *unknown outcome*: a write may have happened, or may still
//! happen later. Read the key to find out, or write again with the same expected version: an update happens only once.
//!
//! Keys are short paths such as `jobs/0123/cut`. Give a watched prefix a first segment of its own, because the embedded
//! store groups keys by that segment.

mod embedded;
mod etcd;
mod generations;
mod lease;
mod rollback;
mod shared_read;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use firstlight_model::Failure;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

pub use etcd::EtcdCredentials;
use generations::GenerationsSeen;
pub use generations::{Floor, Generation};
pub use lease::Lease;
use rollback::Rollback;
pub use shared_read::SharedRead;

/// The longest that any call waits for the store.
const DEADLINE: Duration = Duration::from_secs(2);

const COMPACTION_DEADLINE: Duration = Duration::from_secs(60);

/// Identifies one write. A key never has the same version twice, even if it is deleted and created again, so
/// compare-and-swap has no ABA problem. Versions are not ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version(u64);

/// A key's value and version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The bytes that were written.
    pub value: Bytes,
    /// The version of the write that stored them.
    pub version: Version,
}

/// The outcome of a conditional write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Put {
    /// The value is durable, under this version.
    Written(Version),
    /// The key was not as expected, and this call changed nothing.
    Conflict,
}

/// The entries below a prefix, by their full keys.
pub type Listing = BTreeMap<String, Entry>;

/// The latest listing that a watch has seen.
pub type Snapshot = Arc<Listing>;

/// A handle on the metadata store. Clones share their connections.
#[derive(Clone)]
pub struct MetaStore {
    backend: Arc<dyn MetaBackend>,
    rollback: Arc<Rollback>,
    generations: Arc<GenerationsSeen>,
    /// By prefix, the watches that this handle and its clones have opened.
    watches: Arc<Mutex<HashMap<String, watch::Sender<Snapshot>>>>,
    node_count: Arc<AtomicUsize>,
}

impl MetaStore {
    fn new(backend: Arc<dyn MetaBackend>, rollback: Arc<Rollback>) -> Self {
        Self { backend, rollback, generations: Arc::default(), watches: Arc::default(), node_count: Arc::default() }
    }

    /// Opens, or creates, a store in a folder that the processes of one machine share. None of them can block another.
    pub fn embedded(dir: impl AsRef<Path>) -> Result<Self, Failure> {
        Ok(Self::new(Arc::new(embedded::EmbeddedStore::open(dir.as_ref())?), Arc::default()))
    }

    /// Uses the etcd cluster at `endpoints` (`[http[s]://]host:port`), keeping all keys below `namespace`.
    ///
    /// No connection is made until the first operation.
    pub fn etcd(endpoints: &[String], namespace: &str, credentials: EtcdCredentials) -> Result<Self, Failure> {
        let rollback = Arc::<Rollback>::default();
        Ok(Self::new(Arc::new(etcd::Etcd::open(endpoints, namespace, credentials, rollback.clone())?), rollback))
    }

    /// Completes once the store is known to have been rolled back, from its own replies or by
    /// [`Self::report_rollback`].
    pub async fn rolled_back(&self) -> Failure {
        self.rollback.wait().await
    }

    /// Records outside evidence that the store has been rolled back, and returns the error to show the operator.
    pub fn report_rollback(&self, evidence: &str) -> Failure {
        self.rollback.report(evidence)
    }

    /// As [`Self::report_rollback`], but gives the error for a request. That is transient: the node is about to stop, and
    /// its clients must try another.
    pub(crate) fn refuse_restored(&self, evidence: &str) -> Failure {
        self.report_rollback(evidence).into_retryable()
    }

    /// Records that the store holds another cluster than this process joined, and returns the error to show.
    pub fn report_other_cluster(&self) -> Failure {
        self.rollback.report_other_cluster()
    }

    /// From now on, etcd takes a write or an announcement from this handle and its clones only while the value of `key`
    /// is `cluster_id` and then more bytes. A refusal counts as a rollback. Only the first call has an effect.
    ///
    /// This stops a node that was out of reach while its cluster was replaced. The embedded store has no fence, since
    /// all its processes are on the operator's own machine.
    pub fn fence(&self, key: &str, cluster_id: Bytes) {
        self.backend.fence(key, cluster_id);
    }

    /// Reads `key`.
    pub async fn get(&self, key: &str) -> Result<Option<Entry>, Failure> {
        with_timeout("read", key, self.backend.get(key)).await
    }

    /// Writes `value` if `key` is at the `expected` version, or, for `None`, if it does not exist.
    ///
    /// Keep values below 1 MiB: etcd refuses more than 1.5 MiB.
    pub async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure> {
        with_timeout("write", key, self.backend.put_if(key, expected, value)).await
    }

    /// Like [`Self::put_if`] for a key that should not exist, when a client is waiting. It saves a round trip just after
    /// another call, but then fails rather than fail over if etcd's member has frozen since. The caller must try again.
    pub async fn create_promptly(&self, key: &str, value: Bytes) -> Result<Put, Failure> {
        with_timeout("write", key, self.backend.create_promptly(key, value)).await
    }

    /// Deletes `key` if it is at the `expected` version, and says whether it did.
    pub async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure> {
        with_timeout("delete", key, self.backend.delete_if(key, expected)).await
    }

    /// Lists every key that starts with `prefix`. Each entry was current at some moment during the call, but the
    /// listing as a whole is not atomic.
    pub async fn list(&self, prefix: &str) -> Result<Listing, Failure> {
        with_timeout("list", prefix, self.backend.list(prefix)).await
    }

    /// Like [`Self::list`], for a prefix that may have too many keys for one deadline. Each page has its own.
    pub async fn list_in_pages(&self, prefix: &str) -> Result<Listing, Failure> {
        let mut listing = Listing::new();
        loop {
            let after = listing.last_key_value().map(|(key, _)| key.as_str());
            let (page, has_more) = with_timeout("list", prefix, self.backend.list_page(prefix, after)).await?;
            listing.extend(page);
            if !has_more {
                return Ok(listing);
            }
        }
    }

    /// How many keys start with `prefix`.
    pub async fn count(&self, prefix: &str) -> Result<usize, Failure> {
        with_timeout("count", prefix, self.backend.count(prefix)).await
    }

    /// Reclaims the space of superseded values. Call it every minute or so: etcd keeps all history since the last call.
    pub async fn compact(&self) -> Result<(), Failure> {
        let late = |_| Failure::Transient("the metadata store took too long to compact; check its disk".to_owned());
        tokio::time::timeout(COMPACTION_DEADLINE, self.backend.compact()).await.map_err(late)?
    }

    /// Watches a small prefix until the last receiver is dropped. All of a process's receivers for one prefix share a
    /// watch, which starts with a fresh listing.
    ///
    /// Snapshots lag by up to half a second and may skip states, but never go backwards. While the store is
    /// unreachable, the last one stays. If etcd's members keep failing in turn, the lag can reach 8 seconds.
    pub async fn watch(&self, prefix: &str) -> Result<watch::Receiver<Snapshot>, Failure> {
        // A watch that has no other receiver has ended, or is about to.
        let share = |watches: &HashMap<String, watch::Sender<Snapshot>>| {
            let sender = watches.get(prefix)?;
            Some(sender.subscribe()).filter(|_| sender.receiver_count() > 1)
        };
        if let Some(receiver) = share(&self.watches.lock()) {
            return Ok(receiver);
        }
        let (sender, receiver) = watch::channel(Arc::new(self.list(prefix).await?));
        let mut watches = self.watches.lock();
        if let Some(receiver) = share(&watches) {
            return Ok(receiver);
        }
        self.backend.clone().follow(prefix.to_owned(), sender.clone())?;
        watches.retain(|_, sender| !sender.is_closed());
        watches.insert(prefix.to_owned(), sender);
        Ok(receiver)
    }

    /// Whether this is etcd: a watch hears of each change at once, and each read is work for a server that all nodes share.
    pub fn is_remote(&self) -> bool {
        self.backend.is_remote()
    }

    /// How long it is since the store last answered this process. A node's lease renewals keep that short.
    pub fn silence(&self) -> Duration {
        self.backend.silence()
    }

    /// Says how many nodes use the store. In a large cluster, leases take that into account.
    pub fn set_node_count(&self, count: usize) {
        self.node_count.store(count, Relaxed);
    }

    /// When the store last seemed too slow to keep the leases of all its nodes. That takes a large cluster.
    pub fn last_overloaded(&self) -> Option<Instant> {
        self.backend.last_slow().filter(|_| self.node_count.load(Relaxed) > lease::SMALL_CLUSTER_MAX)
    }

    /// Writes `key` unconditionally, under a lease that is renewed for as long as the returned guard lives.
    ///
    /// The key vanishes about `ttl` after the process dies, freezes or loses the store, and is written again as soon as
    /// the process is able to. No one else should write it. etcd rounds `ttl` up to whole seconds, and to at least two.
    /// In a large cluster, a lease that has been lost is replaced by one up to ten times as long, for a few minutes.
    pub async fn announce(&self, key: &str, value: Bytes, ttl: Duration) -> Result<Lease, Failure> {
        Lease::start(self.clone(), key.to_owned(), value, ttl).await
    }
}

/// A backend's identifier for one lease.
#[derive(Clone, Copy)]
struct LeaseId(u64);

/// The operations that the embedded store and etcd implement differently. Timeouts and lease renewal are built on top.
#[async_trait]
trait MetaBackend: Send + Sync {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Failure>;
    async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure>;
    async fn create_promptly(&self, key: &str, value: Bytes) -> Result<Put, Failure> {
        self.put_if(key, None, value).await
    }
    async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure>;
    async fn list(&self, prefix: &str) -> Result<Listing, Failure>;
    /// Some of the first keys after `_after`, and whether there are more. By default the first page is the only one.
    async fn list_page(&self, prefix: &str, _after: Option<&str>) -> Result<(Listing, bool), Failure> {
        Ok((self.list(prefix).await?, false))
    }
    async fn count(&self, prefix: &str) -> Result<usize, Failure> {
        Ok(self.list(prefix).await?.len())
    }
    async fn compact(&self) -> Result<(), Failure>;
    fn fence(&self, _key: &str, _cluster_id: Bytes) {}
    fn is_remote(&self) -> bool {
        false
    }
    fn silence(&self) -> Duration {
        Duration::ZERO
    }
    /// When a request last ended that the store was slow to answer, or did not.
    fn last_slow(&self) -> Option<Instant> {
        None
    }
    /// Starts to publish the prefix's changes, until no one is watching.
    fn follow(self: Arc<Self>, prefix: String, snapshots: watch::Sender<Snapshot>) -> Result<(), Failure>;
    /// Writes a key that vanishes unless it is renewed within `ttl`.
    async fn lease(&self, key: &str, value: Bytes, ttl: Duration) -> Result<LeaseId, Failure>;
    /// Restarts the lease's ttl. Returns false if it has already expired.
    async fn renew(&self, key: &str, lease: LeaseId) -> Result<bool, Failure>;
    async fn release(&self, key: &str, lease: LeaseId) -> Result<(), Failure>;
}

/// Fails `call` as transient if it takes longer than [`DEADLINE`].
async fn with_timeout<T>(verb: &str, key: &str, call: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    tokio::time::timeout(DEADLINE, call).await.unwrap_or_else(|_| {
        Err(Failure::Transient(format!(
            "the metadata store did not {verb} {key:?} within {DEADLINE:?}; if this lasts, \
             check its disk, or etcd's quorum"
        )))
    })
}

/// Publishes `listing`, waking the watchers only if it has changed.
fn publish(snapshots: &watch::Sender<Snapshot>, listing: Listing) {
    if **snapshots.borrow() != listing {
        snapshots.send_replace(Arc::new(listing));
    }
}
