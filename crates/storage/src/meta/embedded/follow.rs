//! Implements watches by polling, because inotify allows a user only 128 instances and cannot see a lease expire.
//!
//! The watchers of a prefix share the work, so that the cost is not quadratic in the number of nodes. Whichever finds
//! their shared digest file stale lists the prefix and writes the time and a digest there. The others list only if that
//! digest differs from their own. The file is only a hint: if it is torn, lost or late, the cost is one listing or one
//! period's delay.

use std::fs::{self, File};
use std::hash::{Hash, Hasher};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use bytes::Buf;
use tokio::sync::watch;
use xxhash_rust::xxh3::Xxh3;

use super::files::KeyFiles;
use super::value_file::uptime_ms;
use crate::meta::{Listing, Snapshot, publish};

/// How often a watcher reads the digest file, and the age at which that is stale.
const POLL_PERIOD_MS: u64 = 250;

/// Polls until no one is watching. Run it on its own thread: through the runtime, each poll would wake three threads.
pub(super) fn follow(files: &KeyFiles, prefix: &str, snapshots: &watch::Sender<Snapshot>) {
    let mut known = digest_of(&snapshots.borrow());
    while !snapshots.is_closed() {
        match list_unless_known(files, prefix, known) {
            Ok(Some(listing)) => {
                known = digest_of(&listing);
                publish(snapshots, listing);
            }
            Ok(None) => {}
            Err(error) => tracing::debug!(prefix, %error, "a watch keeps its last snapshot"),
        }
        std::thread::sleep(Duration::from_millis(POLL_PERIOD_MS));
    }
}

/// Lists `prefix`, unless a fresh digest file says that its digest is still `known`.
fn list_unless_known(files: &KeyFiles, prefix: &str, known: u64) -> io::Result<Option<Listing>> {
    let (path, now_ms) = (files.digest_path(prefix), uptime_ms()?);
    let shared = fs::read(&path).unwrap_or_default();
    let mut shared = shared.as_slice();
    let (posted_ms, digest) = (shared.try_get_u64_le().unwrap_or(0), shared.try_get_u64_le().ok());
    if now_ms.abs_diff(posted_ms) >= POLL_PERIOD_MS {
        // Refresh the time first, so that the other watchers do not all start to list too.
        post(&path, &now_ms.to_le_bytes());
    } else if digest == Some(known) {
        return Ok(None);
    }
    let listing = files.list(prefix)?;
    post(&path, [now_ms, digest_of(&listing)].map(u64::to_le_bytes).as_flattened());
    Ok(Some(listing))
}

/// Overwrites the start of the digest file. If that fails, as on a full disk, every watcher lists for itself.
fn post(path: &Path, bytes: &[u8]) {
    let _ = File::options().write(true).create(true).truncate(false).open(path).and_then(|mut to| to.write_all(bytes));
}

fn digest_of(listing: &Listing) -> u64 {
    let mut hasher = Xxh3::new();
    listing.values().for_each(|entry| entry.version.hash(&mut hasher));
    hasher.finish()
}
