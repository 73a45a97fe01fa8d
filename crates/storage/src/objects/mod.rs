//! Object stores: S3 and HDFS, as `s3://BUCKET/PATH` and `hdfs://NAMENODE/PATH`.
//!
//! Invariant: whatever a store does, a call here ends. It gives the answer, or [`Failure::Permanent`] if asking again
//! cannot help, or [`Failure::Transient`] once the store has been tried for a long while.
//!
//! A process has one client for each store, and one runtime that serves them all. Neither exists until it is needed.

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
use self::clients::Client;
pub use self::upload::Upload;
pub(crate) use self::version::{Version, fingerprint_of};

/// Its threads sign, decrypt and copy, which is far less work than decoding what they bring.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4).clamp(2, 8);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).max_blocking_threads(1024).thread_name("objects").enable_all();
    builder.build().expect("the process can start threads")
});

/// An object, or the prefix of some, in a store.
#[derive(Clone)]
pub struct Address {
    client: Arc<Client>,
    key: Path,
}

impl Address {
    /// The address that `place` names, or `None` if it is no URL. Keys are taken as written, with no `%` escapes.
    pub fn parse(place: &str) -> Result<Option<Address>, Failure> {
        let Some((scheme, rest)) = place.split_once("://").filter(|(scheme, _)| !scheme.contains('/')) else {
            return Ok(None);
        };
        let unusable = |why: &dyn fmt::Display| Failure::Permanent(format!("cannot use {place}: {why}"));
        let (authority, key) = rest.split_once('/').unwrap_or((rest, ""));
        let key = Path::parse(key).map_err(|error| unusable(&error))?;
        Ok(Some(Address { client: Client::of(scheme, authority).map_err(|why| unusable(&why))?, key }))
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

    /// What the store knows of the object, if there is one.
    pub(crate) async fn head(&self) -> Result<Option<ObjectMeta>, Failure> {
        self.hedged(0, || async { found(self.store().head(&self.key).await).map_err(|it| self.failure("read", it)) })
            .await
    }

    /// Makes an idempotent request for about so many bytes, again and again if it fails or lags.
    pub(crate) async fn hedged<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        bytes: u64,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, Failure> {
        let silent = || Failure::Transient(format!("cannot read {self}: the store does not answer"));
        self.client.pace.hedged(bytes, attempt).await.unwrap_or_else(|last| Err(last.unwrap_or_else(silent)))
    }

    /// Sorts the store's errors into those that would recur and those that might not.
    pub(crate) fn failure(&self, verb: &str, error: Error) -> Failure {
        let message = format!("cannot {verb} {self}: {error}");
        let says = |signs: &[&str]| signs.iter().any(|sign| format!("{error:?}").contains(sign));
        // The library gives a type only to the errors of some requests.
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

/// Starts `work` on the stores' runtime. It goes on to its end even if the result is dropped.
pub(crate) fn start<T: Send + 'static, Work: Future<Output = Result<T, Failure>> + Send + 'static>(
    work: Work,
) -> impl Future<Output = Result<T, Failure>> + use<T, Work> {
    let task = RUNTIME.spawn(work);
    async { task.await.unwrap_or_else(|_| Err(crashed())) }
}

/// Does `work` on the stores' runtime, and blocks until it ends. Not for a thread of any async runtime.
pub(crate) fn wait<T: Send + 'static>(
    work: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    let (sender, receiver) = mpsc::sync_channel(1);
    RUNTIME.spawn(async move { sender.send(work.await) });
    receiver.recv().unwrap_or_else(|_| Err(crashed()))
}

/// Runs `work`, which may block, on a thread that is meant for that.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    RUNTIME.spawn_blocking(work).await.unwrap_or_else(|_| Err(crashed()))
}

fn crashed() -> Failure {
    Failure::Transient("the client of an object store crashed; the node's log has more".to_owned())
}
