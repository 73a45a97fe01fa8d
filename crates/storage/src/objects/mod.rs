//! Object stores: S3 and HDFS, as `s3://BUCKET/PATH` and `hdfs://NAMENODE/PATH`.
//!
//! Invariant: whatever a store does, every call here returns. It succeeds, or fails with [`Failure::Permanent`] if a
//! retry cannot help, or with a retryable failure once the store's [gate](firstlight_gate) has given up. Nothing
//! else in this crate retries or hedges a request to a store.
//!
//! A process has one client for each store, and one runtime that serves them all. Both are created on first use.

mod cache;
mod clients;
mod hdfs;
mod listing;
mod name_node;
mod refusal;
mod s3;
mod tasks;
mod upload;
mod version;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use firstlight_gate::{Outcome, Repeat, Request};
pub use firstlight_gate::{Priority, Statistics, Urgency};
use firstlight_model::Failure;
use futures::{StreamExt, TryFutureExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt};

pub(crate) use self::cache::RangeKey;
pub use self::cache::{CacheSize, DiskCache};
use self::clients::StoreClient;
pub use self::clients::{gate_statistics, is_backed_up, probe, unanswering_stores};
pub(crate) use self::name_node::Stamp;
use self::refusal::Refusal;
pub(crate) use self::refusal::refusal_or_outage;
use self::tasks::RUNTIME;
pub(crate) use self::tasks::{
    WAIT_CHECK_PERIOD, WaitingPool, blocking, check_wait, detach, start, urgency, wait, wait_on,
};
pub use self::tasks::{set_wait_check, with_urgency};
pub use self::upload::Upload;
pub(crate) use self::version::without_waiting_for_outages;
pub(crate) use self::version::{ObjectVersion, bytes_in, fingerprint_of, is_open_on_hdfs, with_stamp};

/// A whole object is read in pieces of this size, each of which can be retried by itself.
const PIECE_BYTES: u64 = 4 << 20;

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

    /// Whether both addresses are behind one gate, so that an outage strikes both.
    pub(crate) fn is_in_store_of(&self, other: &Address) -> bool {
        // All of S3's buckets share one.
        Arc::ptr_eq(&self.client, &other.client) || !self.has_folders() && !other.has_folders()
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
        self.client.has_folders()
    }

    /// Whether the store has lately answered none of this process's requests.
    pub fn is_away(&self) -> bool {
        self.client.gate.is_away()
    }

    /// Runs `work` that only saves time, and abandons it if the store turns out to be away.
    pub(crate) async fn unless_away<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        const CHECK_PERIOD: Duration = Duration::from_millis(250);
        let mut work = std::pin::pin!(work);
        loop {
            match tokio::time::timeout(CHECK_PERIOD, &mut work).await {
                Ok(outcome) => return outcome,
                Err(_) if self.is_away() => return Err(Failure::Transient(format!("{self} does not answer"))),
                Err(_) => {}
            }
        }
    }

    /// The object's metadata, or `None` if it does not exist.
    pub(crate) async fn head(&self) -> Result<Option<ObjectMeta>, Failure> {
        let head = || async {
            let outcome = found(self.store().head(&self.key).await);
            // S3's reply to a HEAD has no body, which alone tells a revoked key from a forbidden object.
            if !self.has_folders() && outcome.as_ref().is_err_and(|it| Refusal::behind(it) == Some(Refusal::Denied)) {
                _ = self.store().get_range(&self.key, 0..1).await;
            }
            outcome.map_err(|error| self.failure("read", error))
        };
        self.read_request(0, head).await
    }

    /// Opens an object of any size, to read it from its start. `None` if it does not exist.
    pub(crate) async fn read_whole(&self) -> Result<Option<GetResult>, Failure> {
        // HDFS streams a file by itself.
        let options = GetOptions::new().with_range((!self.has_folders()).then_some(0..PIECE_BYTES));
        let open = || async {
            found(self.store().get_opts(&self.key, options.clone()).await).map_err(|it| self.failure("read", it))
        };
        let Some(mut object) = self.read_request(0, open).await? else { return Ok(None) };
        let (address, e_tag, size) = (self.clone(), object.meta.e_tag.clone(), object.meta.size);
        let rest = stream::iter((object.range.end..size).step_by(PIECE_BYTES as usize)).then(move |start| {
            let range = start..size.min(start + PIECE_BYTES);
            let (address, options) =
                (address.clone(), GetOptions::new().with_range(Some(range)).with_if_match(e_tag.clone()));
            async move { address.store().get_opts(&address.key, options).and_then(GetResult::bytes).await }
        });
        object.payload = match object.payload {
            GetResultPayload::Stream(first) => GetResultPayload::Stream(first.chain(rest).boxed()),
            file => file,
        };
        object.range = 0..size;
        Ok(Some(object))
    }

    /// Makes a read of about `bytes` bytes, which is repeated if it fails or is slow.
    pub(crate) async fn read_request<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        bytes: u64,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, Failure> {
        self.request(bytes, Repeat::Hedge(Duration::ZERO), attempt).await
    }

    /// Passes a call to HDFS through its gate. S3's client has the gate built in, for each HTTP request.
    async fn request<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        bytes: u64,
        repeat: Repeat,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, Failure> {
        if !self.has_folders() {
            return attempt().await;
        }
        let attempt = |_server| async {
            match attempt().await {
                Err(failure) if failure.is_retryable() => Outcome::Failed(failure),
                answer => Outcome::Answered(answer),
            }
        };
        let outcome = self.client.gate.run(Request { urgency: urgency().unwrap_or_default(), bytes, repeat }, attempt);
        let silent = || Failure::Transient(format!("cannot read {self}: the store does not answer"));
        outcome.await.unwrap_or_else(|last| Err(last.unwrap_or_else(silent)))
    }

    /// Classifies a store's error as permanent or transient, and adds advice.
    pub(crate) fn failure(&self, verb: &str, error: Error) -> Failure {
        let message = format!("cannot {verb} {self}: {error}");
        let refusal = Refusal::behind(&error);
        // With no credentials, the library tries the instance metadata service. Only its address shows that.
        if refusal == Some(Refusal::Denied) || format!("{error:?}").contains("169.254.169.254") {
            // Another node's credentials may still be good.
            let kind = if self.client.is_locked_out() { Failure::Transient } else { Failure::Permanent };
            kind(format!("{message}; check the credentials in each node's environment"))
        } else if refusal == Some(Refusal::Archived) {
            Failure::Permanent(format!("{message}; the object is archived: restore it, or move it out of the table"))
        } else if is_misconfigured(&error) {
            Failure::Permanent(format!(
                "{message}; give AWS_CA_BUNDLE for a private authority, or AWS_ALLOW_HTTP=true for plain text"
            ))
        } else if matches!(error, Error::NotFound { .. } | Error::InvalidPath { .. })
            || refusal == Some(Refusal::NoSuchBucket)
        {
            Failure::Permanent(format!("{message}; check the path"))
        } else if verb == "read" {
            // A store may be unable to serve just this object. Only a probe can tell that from an outage.
            Failure::Transient(message)
        } else {
            refusal_or_outage(message, &error)
        }
    }

    /// Marks a `failure` to read as an outage, if the store answers nothing else either.
    pub(crate) async fn diagnose(&self, failure: Failure) -> Failure {
        match failure {
            Failure::Transient(why) if self.is_away() && !probe(&self.client.url, PROBE_TIMEOUT).await => {
                Failure::Outage(why)
            }
            failure => failure,
        }
    }
}

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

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

/// Whether the store will never take a request of this form.
pub(crate) fn is_unsupported(error: &Error) -> bool {
    Refusal::behind(error) == Some(Refusal::Unacceptable)
}

/// `None` for an object that does not exist.
pub(crate) fn found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Repeats `attempt` for as long as it fails because the store at `address` is away. This is for work that has no use for
/// a failure, since no other node could do better. A node that alone cannot reach the store hands its work over.
pub async fn outlasting_outages<T, Attempt: Future<Output = Result<T, Failure>>>(
    address: Option<&Address>,
    attempt: impl Fn() -> Attempt,
) -> Result<T, Failure> {
    const PAUSE: Duration = Duration::from_millis(100);
    let mut has_answered_probe = false;
    loop {
        let outcome = attempt().await;
        let (Err(Failure::Transient(why) | Failure::Outage(why)), Some(address)) =
            (&outcome, address.filter(|it| it.is_away()))
        else {
            return outcome;
        };
        // A store also seems away if all that it is asked for is one object that it cannot serve. A probe tells the two
        // apart, but only the second time, since an outage may have ended just now.
        let answers_probe = probe(&address.client.url, PROBE_TIMEOUT).await;
        if std::mem::replace(&mut has_answered_probe, answers_probe) && answers_probe {
            return outcome;
        }
        tracing::debug!(why, "waiting for a store");
        tokio::time::sleep(PAUSE).await;
    }
}

/// Whether an error comes from the settings for TLS, so that a retry cannot help.
fn is_misconfigured(error: &impl fmt::Debug) -> bool {
    let text = format!("{error:?}");
    text.contains("BadScheme") || text.contains("InvalidCertificate")
}
