//! Has the first member check every added table: once in its period, and whenever a node of an earlier release asks.
//!
//! It does no harm if two nodes act as the first member for a while, since every check's write is conditional.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stored::decode;
use firstlight_storage::retry::retry_transient;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::names::saved_id_in;
use super::source_record::SourceRecord;
use super::{Catalog, CatalogEntry, PREFIX};
use crate::cluster::membership::Membership;

/// How often to look for checks that have come due, and for a change of the first member.
const TICK: Duration = Duration::from_millis(500);

/// How soon a check that got no answer from a store is made again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Each check may hold a large index. Those that somebody waits for have as many places again.
const CHECKS_AT_ONCE: usize = 8;

/// This node's latest check of one table.
enum LatestCheck {
    Running,
    Ended(Instant),
    Unanswered(Instant),
}

impl Catalog {
    /// Runs on every node, but works only on the first member.
    pub(crate) async fn check_periodically(self: Arc<Self>, membership: Membership) {
        let Ok(mut listings) = retry_transient(|| self.meta.watch(PREFIX)).await else { return };
        let (mut latest, mut running) = (HashMap::<String, LatestCheck>::new(), FuturesUnordered::new());
        let mut sources = HashMap::<String, SourceRecord>::new();
        listings.mark_changed();
        loop {
            tokio::select! {
                changed = listings.changed() => {
                    if changed.is_err() {
                        return;
                    }
                    let listing = listings.borrow_and_update().clone();
                    // An entry that cannot be read fails its own table's queries.
                    let entries = listing.values().flat_map(|entry| decode::<CatalogEntry>(&entry.value));
                    sources = entries.map(|entry| (entry.summary.name, entry.source)).collect();
                    sources.retain(|name, _| saved_id_in(name).is_none());
                    latest.retain(|name, check| sources.contains_key(name) || matches!(check, LatestCheck::Running));
                }
                Some((name, outcome)) = running.next() => {
                    let (name, outcome): (String, Result<Option<CatalogEntry>, _>) = (name, outcome);
                    let check = match outcome {
                        Ok(entry) => {
                            // The watch lags behind this node's own writes.
                            if let Some((source, entry)) = sources.get_mut(&name).zip(entry) {
                                source.checks_done = source.checks_done.max(entry.source.checks_done);
                            }
                            LatestCheck::Ended(Instant::now())
                        }
                        Err(failure) => {
                            tracing::warn!(table = name, %failure, "cannot check a table's files; will try again");
                            LatestCheck::Unanswered(Instant::now())
                        }
                    };
                    latest.insert(name, check);
                }
                () = sleep(TICK) => {}
            }
            if !membership.is_first_member() {
                continue;
            }
            for (name, source) in &sources {
                let places = if source.is_check_wanted() { 2 * CHECKS_AT_ONCE } else { CHECKS_AT_ONCE };
                if running.len() < places && is_due(source, latest.get(name)) {
                    latest.insert(name.clone(), LatestCheck::Running);
                    let (this, name) = (self.clone(), name.clone());
                    running.push(async move { (name.clone(), this.refresh(&name, false).await) });
                }
            }
        }
    }
}

fn is_due(source: &SourceRecord, latest: Option<&LatestCheck>) -> bool {
    let period = source.options.period();
    match latest {
        Some(LatestCheck::Running) => false,
        Some(LatestCheck::Unanswered(at)) => at.elapsed() >= if source.is_polled { period } else { RETRY_PAUSE },
        _ if source.is_check_wanted() => true,
        Some(LatestCheck::Ended(at)) => at.elapsed() >= period,
        None => source.age() >= period,
    }
}
