//! The metadata store of one machine: a folder that its nodes share. `files` explains why it is right.
//!
//! Watching is by polling, since inotify allows a user only 128 watchers and knows nothing of expiry. So that its cost
//! does not grow with the square of the nodes, the watchers of a prefix share the work: whoever finds their *notice*
//! stale lists the prefix and posts a digest of it, and the others list only when that digest is not their own.

mod files;
#[cfg(test)]
mod tests;
mod value_file;

use std::fs::{self, File};
use std::hash::{Hash, Hasher};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use firstlight_model::Failure;
use tokio::sync::watch;
use xxhash_rust::xxh3::Xxh3;

use super::{Backend, Entry, LeaseId, Listing, Put, Snapshot, Version, publish};
use files::Files;
use value_file::uptime_ms;

/// How often a watcher reads the notice, and how old a notice may be.
const POLL_PERIOD_MS: u64 = 200;

pub(super) struct Embedded {
    files: Arc<Files>,
}

impl Embedded {
    pub(super) fn open(dir: &Path) -> Result<Self, Failure> {
        let files = Files::open(dir).map_err(|error| {
            Failure::Permanent(format!("cannot keep the metadata store in {}: {error}", dir.display()))
        })?;
        Ok(Self { files: Arc::new(files) })
    }

    /// Runs `operation` off the runtime, so that the caller's deadline holds even if the disk hangs.
    async fn run<T: Send + 'static>(
        &self,
        key: &str,
        operation: impl FnOnce(&Files, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let (files, owned_key) = (self.files.clone(), key.to_owned());
        let outcome = tokio::task::spawn_blocking(move || operation(&files, &owned_key)).await;
        outcome.map_err(io::Error::other).flatten().map_err(|error| {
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
impl Backend for Embedded {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Failure> {
        self.run(key, Files::get).await
    }

    async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure> {
        self.run(key, move |files, key| files.put_if(key, expected, &value, None)).await
    }

    async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure> {
        self.run(key, move |files, key| files.delete_if(key, expected)).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing, Failure> {
        self.run(prefix, Files::list).await
    }

    async fn follow(&self, prefix: &str, snapshots: &watch::Sender<Snapshot>) {
        let mut known = digest_of(&snapshots.borrow());
        loop {
            tokio::time::sleep(Duration::from_millis(POLL_PERIOD_MS)).await;
            match self.run(prefix, move |files, prefix| list_unless_known(files, prefix, known)).await {
                Ok(Some(listing)) => {
                    known = digest_of(&listing);
                    publish(snapshots, listing);
                }
                Ok(None) => {}
                Err(failure) => tracing::debug!(prefix, %failure, "a watch keeps its last snapshot"),
            }
        }
    }

    async fn lease(&self, key: &str, value: Bytes, ttl: Duration) -> Result<LeaseId, Failure> {
        self.run(key, move |files, key| {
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
        self.run(key, move |files, key| files.renew(key, Version(lease.0))).await
    }

    async fn release(&self, key: &str, lease: LeaseId) -> Result<(), Failure> {
        self.delete_if(key, Version(lease.0)).await.map(drop)
    }
}

/// Lists `prefix`, unless a fresh notice says that its digest is still `known`.
///
/// A notice is only a hint: one that is torn, lost or posted late costs a listing, or one period's delay.
fn list_unless_known(files: &Files, prefix: &str, known: u64) -> io::Result<Option<Listing>> {
    let (path, now_ms) = (files.notice_path(prefix), uptime_ms()?);
    let notice = fs::read(&path).unwrap_or_default();
    let mut notice = notice.as_slice();
    if let (Ok(posted_ms), Ok(digest)) = (notice.try_get_u64_le(), notice.try_get_u64_le())
        && now_ms.abs_diff(posted_ms) < POLL_PERIOD_MS
        && digest == known
    {
        return Ok(None);
    }
    let listing = files.list(prefix)?;
    let notice = [now_ms.to_le_bytes(), digest_of(&listing).to_le_bytes()].concat();
    // On a full disk, every watcher lists for itself.
    let _ =
        File::options().write(true).create(true).truncate(false).open(path).and_then(|mut to| to.write_all(&notice));
    Ok(Some(listing))
}

fn digest_of(listing: &Listing) -> u64 {
    let mut hasher = Xxh3::new();
    listing.values().for_each(|entry| entry.version.hash(&mut hasher));
    hasher.finish()
}
