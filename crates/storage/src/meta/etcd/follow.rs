//! Implements watches on etcd's stream of changes.
//!
//! Invariant: the listing is always exactly the prefix at some revision. A broken stream resumes from that revision, on
//! whichever member now answers, so a failover does not make a thousand nodes each list a thousand keys.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::TryStreamExt;
use serde_json::json;
use tokio::io::AsyncBufReadExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::io::StreamReader;

use super::{Etcd, wire};
use crate::meta::{DEADLINE, Listing, MetaBackend, Snapshot, publish};
use crate::retry::easing_off;

const PROBE_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A watch that has been open this long has settled, and its next moves to another member are prompt again.
const SETTLED_AFTER: Duration = Duration::from_secs(15);

pub(super) async fn follow(etcd: &Etcd, prefix: &str, snapshots: &watch::Sender<Snapshot>) {
    tokio::select! {
        _ = keep_listing(etcd, prefix, snapshots) => {}
        _ = keep_probing(etcd, prefix) => {}
        () = snapshots.closed() => {}
    }
}

/// Sends a read whenever etcd has been quiet, because a frozen member's watch looks just like an idle one. Any hedged
/// request detects the freeze and changes the preferred member, and the watch follows. Lease renewals are such
/// requests, so a probe is seldom needed.
async fn keep_probing(etcd: &Etcd, prefix: &str) -> Infallible {
    loop {
        sleep(PROBE_PERIOD).await;
        if etcd.members.since_last_answer() >= PROBE_PERIOD {
            let _ = etcd.get(prefix).await;
        }
    }
}

/// Lists the prefix and applies changes to it, starting over whenever the needed history has been compacted.
async fn keep_listing(etcd: &Etcd, prefix: &str, snapshots: &watch::Sender<Snapshot>) -> Infallible {
    loop {
        match etcd.list_with_revision(prefix).await {
            Ok((listing, revision)) => {
                publish(snapshots, listing.clone());
                Watcher { etcd, prefix, snapshots, listing, revision }.run_until_compacted().await;
            }
            Err(error) => tracing::debug!(prefix, %error, "a watch keeps its last snapshot"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

struct Watcher<'a> {
    etcd: &'a Etcd,
    prefix: &'a str,
    snapshots: &'a watch::Sender<Snapshot>,
    listing: Listing,
    revision: i64,
}

impl Watcher<'_> {
    /// Applies changes, failing over between members, until etcd has compacted those since our revision.
    ///
    /// When every member is slow, the preferred one changes with almost every request. Each move costs etcd a connection
    /// and a search of its history, so a watch that keeps moving stays longer each time, and reads on meanwhile.
    async fn run_until_compacted(mut self) {
        let mut preferred = self.etcd.members.preferred();
        let (mut stays, mut stay_until) = (easing_off(), Instant::now());
        loop {
            let (member, opened_at) = (*preferred.borrow_and_update(), Instant::now());
            let must_move = async {
                sleep_until(stay_until).await;
                _ = preferred.wait_for(|&other| other != member).await;
            };
            let outcome = tokio::select! {
                outcome = self.apply_changes_from(member) => outcome,
                () = must_move => {
                    if opened_at.elapsed() >= SETTLED_AFTER {
                        stays = easing_off();
                    }
                    stay_until = Instant::now() + stays.next().unwrap_or_default();
                    continue;
                }
            };
            let Err(error) = outcome else { return };
            tracing::debug!(prefix = self.prefix, %error, "a watch is reconnecting");
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Streams changes from one member. Returns `Ok` if etcd cancels the watch, as it does after a compaction.
    async fn apply_changes_from(&mut self, member: usize) -> io::Result<()> {
        let mut watch = self.etcd.range_below(self.prefix);
        watch["start_revision"] = (self.revision + 1).to_string().into();
        let request = json!({"create_request": watch});
        let response = timeout(DEADLINE, self.etcd.members.post(member, wire::WATCH, &request)).await?;
        let body = response.map_err(io::Error::other)?.bytes_stream().map_err(io::Error::other);
        let mut lines = StreamReader::new(body).lines();
        while let Some(line) = lines.next_line().await? {
            let changes = serde_json::from_str::<wire::Streamed<wire::Changes>>(&line)?.result;
            if changes.canceled {
                return Ok(());
            }
            changes.events.into_iter().for_each(|event| self.apply(event));
            publish(self.snapshots, self.listing.clone());
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn apply(&mut self, event: wire::WatchEvent) {
        self.revision = event.kv.mod_revision;
        let (key, entry) = self.etcd.entry_of(event.kv);
        match event.kind {
            wire::EventKind::Put => self.listing.insert(key, entry),
            wire::EventKind::Delete => self.listing.remove(&key),
        };
    }
}
