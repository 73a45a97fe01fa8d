//! Keeps a listing up to date by polling, since inotify allows a user only 128 watchers and knows nothing of expiry.
//!
//! So that the cost does not grow with the square of the nodes, the watchers of a prefix share the work. Whoever finds
//! their *notice* stale lists the prefix and posts a digest of it; the others list only when that is not their own digest.
//! A notice is only a hint: one that is torn, lost or posted late costs a listing, or one period's delay.

use std::fs::{self, File};
use std::hash::{Hash, Hasher};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use bytes::Buf;
use tokio::sync::watch;
use xxhash_rust::xxh3::Xxh3;

use super::files::Files;
use super::value_file::uptime_ms;
use crate::meta::{Listing, Snapshot, publish};

/// How often a watcher reads the notice, and how old a notice may be.
const POLL_PERIOD_MS: u64 = 250;

/// Needs a thread of its own. Going through the runtime would wake three threads for each poll.
pub(super) fn follow(files: &Files, prefix: &str, snapshots: &watch::Sender<Snapshot>) {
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

/// Lists `prefix`, unless a fresh notice says that its digest is still `known`.
fn list_unless_known(files: &Files, prefix: &str, known: u64) -> io::Result<Option<Listing>> {
    let (path, now_ms) = (files.notice_path(prefix), uptime_ms()?);
    let notice = fs::read(&path).unwrap_or_default();
    let mut notice = notice.as_slice();
    let (posted_ms, digest) = (notice.try_get_u64_le().unwrap_or(0), notice.try_get_u64_le().ok());
    if now_ms.abs_diff(posted_ms) >= POLL_PERIOD_MS {
        // The time alone tells the others that someone is already listing.
        post(&path, &now_ms.to_le_bytes());
    } else if digest == Some(known) {
        return Ok(None);
    }
    let listing = files.list(prefix)?;
    post(&path, [now_ms, digest_of(&listing)].map(u64::to_le_bytes).as_flattened());
    Ok(Some(listing))
}

/// Overwrites the start of a notice. If that fails, as on a full disk, every watcher lists for itself.
fn post(path: &Path, bytes: &[u8]) {
    let _ = File::options().write(true).create(true).truncate(false).open(path).and_then(|mut to| to.write_all(bytes));
}

fn digest_of(listing: &Listing) -> u64 {
    let mut hasher = Xxh3::new();
    listing.values().for_each(|entry| entry.version.hash(&mut hasher));
    hasher.finish()
}
