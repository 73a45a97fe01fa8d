//! Object stores: S3 and HDFS, as `s3://BUCKET/PATH` and `hdfs://NAMENODE/PATH`.
//!
//! Invariant: whatever a store does, every call here returns. It succeeds, or fails with [`Failure::Permanent`] if a
//! retry cannot help, or with [`Failure::Transient`] once retries have gone on for a long time.
//!
//! A process has one client for each store, and one runtime that serves them all. Both are created on first use.

mod cache;
mod clients;
mod hedging;
mod listing;
mod upload;
mod version;

use std::fmt;
use std::sync::{Arc, LazyLock, mpsc};

use firstlight_model::Failure;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Runtime};

pub use self::cache::DiskCache;
use self::clients::StoreClient;
pub use self::upload::Upload;
pub(crate) use self::version::{ObjectVersion, fingerprint_of};

/// The runtime for all requests. It needs few threads: signing, decrypting and copying cost far less than decoding.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4).clamp(2, 8);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).max_blocking_threads(1024).thread_name("objects").enable_all();
    builder.build().expect("the process can start threads")
});

/// The location of an object, or a prefix of objects, in a store.
#[derive(Clone)]
pub struct Address {
    client: Arc<StoreClient>,
    key: Path,
}

impl Address {
    /// Parses `place`, or returns `None` if it is not a URL. Keys are taken literally, with no `%` escapes.
    pub fn parse(place: &str) -> Result<Option<Address>, Failure> {
        let Some((scheme, rest)) = place.split_once("://").filter(|(scheme, _)| !scheme.contains('/')) else {
            return Ok(None);
        };
        let unusable = |why: &dyn fmt::Display| Failure::Permanent(format!("cannot use {place}: {why}"));
        let (authority, key) = rest.split_once('/').unwrap_or((rest, ""));
        let key = Path::parse(key).map_err(|error| unusable(&error))?;
        Ok(Some(Address { client: StoreClient::of(scheme, authority).map_err(|why| unusable(&why))?, key }))
    }

    /// The address of `below`, a path that has no empty, `.` or `..` segment.
    pub fn join(&self, below: &str) -> Result<Address, Failure> {
        let below = Path::parse(below).map_err(|error| Failure::Permanent(format!("cannot use {self}: {error}")))?;
        Ok(self.at(self.key.parts().chain(below.parts()).collect()))
    }

    /// Whether this lies strictly below `other`.
    pub fn is_below(&self, other: &Address) -> bool {
        Arc::ptr_eq(&self.client, &other.client) && self.key != other.key && self.key.prefix_matches(&other.key)
    }

    /// The folders that hold this address, from the store's root down.
    pub(crate) fn folders_above(&self) -> impl Iterator<Item = Address> {
        (0..self.key.parts().count()).map(|depth| self.at(self.key.parts().take(depth).collect()))
    }

    pub(crate) fn at(&self, key: Path) -> Address {
        Address { client: self.client.clone(), key }
    }

    pub(crate) fn key(&self) -> &Path {
        &self.key
    }

    pub(crate) fn store(&self) -> &Arc<dyn ObjectStore> {
        &self.client.store
    }

    /// Whether the store is a file system, with real folders that can be renamed.
    pub(crate) fn has_folders(&self) -> bool {
        self.client.has_folders
    }

    /// The object's metadata, or `None` if it does not exist.
    pub(crate) async fn head(&self) -> Result<Option<ObjectMeta>, Failure> {
        self.hedged(0, || async { found(self.store().head(&self.key).await).map_err(|it| self.failure("read", it)) })
            .await
    }

    /// Makes an idempotent request for about `bytes` bytes, repeating it if it fails or is slow.
    pub(crate) async fn hedged<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        bytes: u64,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, Failure> {
        let silent = || Failure::Transient(format!("cannot read {self}: the store does not answer"));
        self.client.hedger.hedged(bytes, attempt).await.unwrap_or_else(|last| Err(last.unwrap_or_else(silent)))
    }

    /// Classifies a store's error as permanent or transient, and adds advice.
    pub(crate) fn failure(&self, verb: &str, error: Error) -> Failure {
        let message = format!("cannot {verb} {self}: {error}");
        let says = |signs: &[&str]| signs.iter().any(|sign| format!("{error:?}").contains(sign));
        // `object_store` has typed errors for only some requests, so the text is searched too. The IP address is the
        // instance metadata service, which is tried when there are no credentials.
        if matches!(error, Error::PermissionDenied { .. } | Error::Unauthenticated { .. })
            || says(&["status: 401", "status: 403", "AccessControlException", "169.254.169.254"])
        {
            Failure::Permanent(format!("{message}; check the credentials in each node's environment"))
        } else if says(&["BadScheme", "InvalidCertificate"]) {
            Failure::Permanent(format!(
                "{message}; give AWS_CA_BUNDLE for a private authority, or AWS_ALLOW_HTTP=true for plain text"
            ))
        } else if matches!(error, Error::NotFound { .. } | Error::InvalidPath { .. }) || says(&["NoSuchBucket"]) {
            Failure::Permanent(format!("{message}; check the path"))
        } else {
            Failure::Transient(message)
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.client.url, self.key)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// `None` for an object that does not exist.
pub(crate) fn found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Starts `work` on the stores' runtime. It runs to completion even if the returned future is dropped.
pub(crate) fn start<T: Send + 'static, Work: Future<Output = Result<T, Failure>> + Send + 'static>(
    work: Work,
) -> impl Future<Output = Result<T, Failure>> + use<T, Work> {
    let task = RUNTIME.spawn(work);
    async { task.await.unwrap_or_else(|_| Err(crashed())) }
}

/// Runs `work` on the stores' runtime, and blocks until it ends. Do not call this from an async task.
pub(crate) fn wait<T: Send + 'static>(
    work: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    let (sender, receiver) = mpsc::sync_channel(1);
    RUNTIME.spawn(async move { sender.send(work.await) });
    receiver.recv().unwrap_or_else(|_| Err(crashed()))
}

/// Runs `work`, which may block, on the runtime's blocking pool.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    RUNTIME.spawn_blocking(work).await.unwrap_or_else(|_| Err(crashed()))
}

fn crashed() -> Failure {
    Failure::Transient("the client of an object store crashed; the node's log has more".to_owned())
}
