//! Implements watches on etcd's stream of changes.
//!
//! Invariant: the listing is always exactly the prefix at some revision. A broken stream resumes from that revision if it
//! is recent, and otherwise lists again.
//!
//! Invariant: a slow etcd is asked for no new watches. All of a process's watches are on one member, their *home*. They
//! leave it only if it does not answer while another answers promptly, and a broken one waits until etcd has answered.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use serde_json::json;
use tokio::io::AsyncBufReadExt;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::StreamReader;

use super::{Etcd, wire};
use crate::meta::{DEADLINE, Listing, MetaBackend, Snapshot, publish};
use crate::retry::easing_off;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A watch that has been open this long has settled, and is opened again promptly if it breaks.
const SETTLED_AFTER: Duration = Duration::from_secs(15);

/// To resume a watch, etcd reads every change since, of any key. Beyond this many, a listing costs it less.
const RESUMED_REVISIONS_MAX: i64 = 1_000;

/// The member that has this process's watches.
pub(super) struct Home {
    member: watch::Sender<usize>,
    /// Held by the one watch that probes for them all.
    probing: Mutex<()>,
}

impl Home {
    pub(super) fn at(member: usize) -> Home {
        Home { member: watch::Sender::new(member), probing: Mutex::new(()) }
    }
}

pub(super) async fn follow(etcd: &Etcd, prefix: &str, snapshots: &watch::Sender<Snapshot>) {
    tokio::select! {
        _ = keep_listing(etcd, prefix, snapshots) => {}
        _ = keep_probing(etcd) => {}
        () = snapshots.closed() => {}
    }
}

/// Moves the watches' home once it has stopped answering.
///
/// A frozen member's watch looks just like an idle one, but any hedged request finds it out, and prefers another. Lease
/// renewals are such requests, so a read for that purpose is seldom needed.
async fn keep_probing(etcd: &Etcd) -> Infallible {
    const KEY: &str = "nothing";
    let (members, _only_prober) = (&etcd.members, etcd.home.probing.lock().await);
    let mut preferred = members.preferred();
    loop {
        let (home, period) = (*etcd.home.member.borrow(), members.latency().probe_period());
        _ = timeout(period, preferred.wait_for(|&member| member != home)).await;
        if members.since_last_answer() >= period {
            _ = etcd.get(KEY).await;
        }
        let other = *preferred.borrow();
        if other != home {
            if members.latency().was_last_prompt() && !members.probe(home, &json!({"key": etcd.stored_key(KEY)})).await
            {
                etcd.home.member.send_replace(other);
            }
            sleep(members.latency().probe_timeout()).await;
        }
    }
}

/// Lists the prefix and applies changes to it, for ever.
async fn keep_listing(etcd: &Etcd, prefix: &str, snapshots: &watch::Sender<Snapshot>) -> Infallible {
    let mut watcher = Watcher { etcd, prefix, snapshots, listing: Listing::new(), revision: None };
    let (mut home, mut pauses) = (etcd.home.member.subscribe(), easing_off());
    loop {
        let (member, opened_at) = (*home.borrow_and_update(), Instant::now());
        let Err(error) = tokio::select! {
            outcome = watcher.follow_member(member) => outcome,
            _ = home.changed() => continue,
        };
        tracing::debug!(prefix, %error, "a watch keeps its last snapshot, and will reconnect");
        if opened_at.elapsed() >= SETTLED_AFTER {
            pauses = easing_off();
        }
        let pause = sleep(RETRY_PAUSE + pauses.next().unwrap_or_default());
        tokio::select! {
            _ = futures::future::join(pause, etcd.members.next_answer()) => {}
            _ = home.changed() => {}
        }
    }
}

struct Watcher<'a> {
    etcd: &'a Etcd,
    prefix: &'a str,
    snapshots: &'a watch::Sender<Snapshot>,
    listing: Listing,
    /// The revision at which `listing` was true, unless there is none to resume from.
    revision: Option<i64>,
}

impl Watcher<'_> {
    /// Streams changes from one member, until that fails.
    async fn follow_member(&mut self, member: usize) -> io::Result<Infallible> {
        let oldest = self.etcd.newest.load(Relaxed) - RESUMED_REVISIONS_MAX;
        let revision = match self.revision.filter(|&revision| revision >= oldest) {
            Some(revision) => revision,
            None => {
                let (listing, revision) = self.etcd.list_with_revision(self.prefix).await.map_err(io::Error::other)?;
                publish(self.snapshots, listing.clone());
                self.listing = listing;
                *self.revision.insert(revision)
            }
        };
        let mut watch = self.etcd.range_below(self.prefix);
        watch["start_revision"] = (revision + 1).to_string().into();
        let request = json!({"create_request": watch});
        let response = timeout(DEADLINE, self.etcd.members.post(member, wire::WATCH, &request)).await?;
        let body = response.map_err(io::Error::other)?.bytes_stream().map_err(io::Error::other);
        let mut lines = StreamReader::new(body).lines();
        while let Some(line) = lines.next_line().await? {
            let changes = serde_json::from_str::<wire::Streamed<wire::Changes>>(&line)?.result;
            if changes.canceled {
                self.revision = None;
                return Err(io::Error::other("etcd has cancelled the watch, as it does after a compaction"));
            }
            changes.events.into_iter().for_each(|event| self.apply(event));
            publish(self.snapshots, self.listing.clone());
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn apply(&mut self, event: wire::WatchEvent) {
        self.revision = Some(event.kv.mod_revision);
        let (key, entry) = self.etcd.entry_of(event.kv);
        match event.kind {
            wire::EventKind::Put => self.listing.insert(key, entry),
            wire::EventKind::Delete => self.listing.remove(&key),
        };
    }
}
