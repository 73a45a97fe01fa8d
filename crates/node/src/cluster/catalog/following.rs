//! Compares a table with its source, and publishes a new version if they differ.
//!
//! A small table is checked by whichever node plans a query of it. A larger one is checked by the first member,
//! which other nodes [ask](super::check_requests), unless a poll of its log shows that nothing has changed.
//!
//! Invariant: a version is published only if the entry still has the version that was read before the source was listed.
//! So however many nodes check at once, or freeze while they do, a table never goes back to an earlier state.

use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::stored::decode;
use firstlight_model::{Failure, PinnedTable, TableVersion};
use firstlight_storage::meta::Put;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::tables::{SnapshotSource, SourceState, Table};
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, stream};
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::names::saved_id_in;
use super::sample_record::SampleRecord;
use super::single_flight::SingleFlight;
use super::source_record::SourceRecord;
use super::{Catalog, CatalogEntry, PREFIX, normalised_name, run_blocking};

/// How long a submit waits for an object store to list a small table.
const POLL_WAIT_MAX: Duration = Duration::from_secs(2);

/// How often a check that somebody waits for looks whether its store is away.
const OUTAGE_POLL: Duration = Duration::from_millis(50);

/// Each check of a large table may hold a large index.
const REQUESTED_CHECKS_AT_ONCE: usize = 8;

const REMEMBERED_POLLS: usize = 1024;
const POLLS_AT_ONCE: usize = 32;

/// This node's checks.
pub(super) struct Checks {
    /// By the source's path, and the commits that are wanted and known.
    polls: SingleFlight<SourceState>,
    /// By the table's name.
    refreshes: SingleFlight<Option<CatalogEntry>>,
    /// By the table's name, the checks that this node has asked the first member for.
    requests: SingleFlight<Option<CatalogEntry>>,
    requested_places: Semaphore,
    /// When this node last found each version to be current. Storing that would take a write for every query.
    last_current: Cache<TableVersion, DateTime<Utc>>,
}

impl Default for Checks {
    fn default() -> Self {
        let last_current = Cache::new(REMEMBERED_POLLS);
        let (polls, refreshes, requests) = Default::default();
        Checks { polls, refreshes, requests, requested_places: Semaphore::new(REQUESTED_CHECKS_AT_ONCE), last_current }
    }
}

/// Whether a check may keep its caller waiting for a store that is slow to list.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Patience {
    Brief,
    Unlimited,
}

/// The outcome of a check.
pub(super) enum Checked {
    /// The table's entry, as its source was at some time during the check.
    Entry(Box<CatalogEntry>),
    Dropped,
    /// Nothing was learnt, for this reason.
    Unknown(Failure),
}

/// What has become of the versions that a failed job had pinned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Succession {
    /// They are current, as far as anybody can tell.
    Unchanged,
    /// A source has changed, but a new job would fail as well, since a file is lost or cannot be taken in.
    Broken,
    /// A new job would read a later version, which is whole.
    Replaced,
}

impl Catalog {
    /// Returns once an added table is as its source was at some time since this call. Fails if it cannot be.
    pub(crate) async fn catch_up(self: &Arc<Self>, name: &str) -> Result<(), Failure> {
        let name = normalised_name(name)?;
        let entry = retry_transient(|| self.checked_entry(&name)).await?;
        entry.map_or(Ok(()), |entry| entry.source.refuse_if_stuck(&name))
    }

    /// Has each table that every query checks take in what its source has now, as far as that can be done promptly.
    pub(crate) async fn check_small_tables(self: &Arc<Self>) -> Result<(), Failure> {
        let listing = self.meta.list(PREFIX).await?;
        let entries = listing.values().filter_map(|entry| decode::<CatalogEntry>(&entry.value).ok());
        // A table's own queries report its failures.
        let check = |entry: CatalogEntry| {
            async move { drop(self.check(&entry.summary.name, &entry, Patience::Brief).await) }.boxed()
        };
        let checks = Vec::from_iter(entries.filter(|entry| entry.source.is_polled).map(check));
        _ = timeout(POLL_WAIT_MAX, stream::iter(checks).buffer_unordered(POLLS_AT_ONCE).collect::<()>().boxed()).await;
        Ok(())
    }

    /// Checks the tables of a job that has met this `failure`, if a change to their files could have caused it.
    pub(crate) async fn succession(self: &Arc<Self>, failure: &Failure, pins: Vec<PinnedTable>) -> Succession {
        let mut succession = Succession::Unchanged;
        for pin in pins.into_iter().filter(|_| failure.may_be_of_changed_source()) {
            let Ok(name) = normalised_name(&pin.name) else { continue };
            // A large table's check is costly, and has most likely just been made.
            let look = || async {
                match self.entry(&name).await? {
                    Some(entry) if !entry.source.is_polled && entry.version != pin.version => Ok(Some(entry)),
                    _ => self.checked_entry(&name).await,
                }
            };
            let Ok(Some(entry)) = retry_transient(look).await else { continue };
            if entry.source.loss.is_some() || entry.source.error.is_some() {
                succession = succession.max(Succession::Broken);
            } else if entry.version != pin.version {
                succession = Succession::Replaced;
            }
        }
        succession
    }

    /// A table's entry, after a check that began during this call. `None` if there is no such added table.
    pub(super) async fn checked_entry(self: &Arc<Self>, name: &str) -> Result<Option<CatalogEntry>, Failure> {
        let Some(entry) = self.entry(name).await? else { return Ok(None) };
        match self.check(name, &entry, Patience::Unlimited).await? {
            Checked::Entry(entry) => Ok(Some(*entry)),
            Checked::Dropped => Ok(None),
            Checked::Unknown(failure) => Err(failure),
        }
    }

    /// Checks a table whose `entry` has just been read. It gives up once a store that it needs is away. It fails if the
    /// table is known to be behind its source, and cannot catch up now.
    pub(super) async fn check(
        self: &Arc<Self>,
        name: &str,
        entry: &CatalogEntry,
        patience: Patience,
    ) -> Result<Checked, Failure> {
        // A saved table does not follow its folder.
        if saved_id_in(name).is_some() {
            return Ok(Checked::Entry(Box::new(entry.clone())));
        }
        let (began, table) = (Utc::now(), self.files_of(name, entry.version).await?);
        let (source, path) = (table.source()?, &table.definition().path);
        let checked = if entry.source.is_polled {
            let wait = if patience == Patience::Brief && source.is_remote() { POLL_WAIT_MAX } else { Duration::MAX };
            let poll = timeout(wait, unless_away(&*source, path, self.poll(&table, &entry.source)));
            match poll.await.unwrap_or_else(|_| Err(silence_of(path))) {
                Ok(state) if Some(state) == entry.source.state && !table.is_outdated() => Some(entry.clone()),
                Err(failure) if failure.is_retryable() => return Ok(Checked::Unknown(failure)),
                _ => unless_away(&*source, path, self.store.unless_away(self.refresh(name, false))).await?,
            }
        } else {
            match unless_away(&*source, path, self.check_large(name, &table, entry)).await {
                Err(failure) if failure.is_retryable() => return Ok(Checked::Unknown(failure)),
                outcome => outcome?,
            }
        };
        let Some(entry) = checked else { return Ok(Checked::Dropped) };
        if entry.source.error.is_none() {
            self.checks.last_current.insert(entry.version, began);
        }
        Ok(Checked::Entry(Box::new(entry)))
    }

    /// When this node last knew the entry's version to be current.
    pub(super) fn last_current(&self, entry: &CatalogEntry) -> DateTime<Utc> {
        entry.source.checked_at.max(self.checks.last_current.get(&entry.version)).unwrap_or_default()
    }

    async fn poll(&self, table: &Table, known: &SourceRecord) -> Result<SourceState, Failure> {
        let (source, definition, commit) = (table.source()?, table.definition(), known.commit.clone());
        let key = format!("{} {:?}", definition.path, (&definition.snapshot, &commit));
        self.checks.polls.run(&key, async move { source.poll(commit).await }).await
    }

    /// The callers on this node share one poll or one request, and the first member makes one check for all nodes.
    async fn check_large(
        self: &Arc<Self>,
        name: &str,
        table: &Table,
        entry: &CatalogEntry,
    ) -> Result<Option<CatalogEntry>, Failure> {
        if self.is_log_unchanged(table, &entry.source).await {
            return Ok(Some(entry.clone()));
        }
        let (this, table) = (self.clone(), name.to_owned());
        let request = async move { this.request_check(&table).await };
        self.store.unless_away(self.checks.requests.run(name, request.boxed())).await
    }

    /// A poll costs a folder as much as a snapshot does, and a log far less.
    async fn is_log_unchanged(&self, table: &Table, known: &SourceRecord) -> bool {
        match (&known.commit, known.state) {
            (Some(_), Some(state)) if !table.is_outdated() => self.poll(table, known).await == Ok(state),
            _ => false,
        }
    }

    /// Takes a snapshot of a table's source on this node, and records the outcome in the entry that it returns. It
    /// `is_requested` if a node waits for this check of a large table.
    pub(super) async fn refresh(
        self: &Arc<Self>,
        name: &str,
        is_requested: bool,
    ) -> Result<Option<CatalogEntry>, Failure> {
        let (this, table) = (self.clone(), name.to_owned());
        let refresh = async move {
            let _place = OptionFuture::from(is_requested.then(|| this.checks.requested_places.acquire())).await;
            while let Some(former) = this.entry(&table).await? {
                if let Some(entry) = this.refresh_from(&table, former, is_requested).await? {
                    return Ok(Some(entry));
                }
            }
            Ok(None)
        };
        self.checks.refreshes.run(name, Box::pin(refresh)).await
    }

    /// `None` if the `former` version has been replaced meanwhile, perhaps from a later listing than this one.
    async fn refresh_from(
        &self,
        name: &str,
        former: CatalogEntry,
        is_requested: bool,
    ) -> Result<Option<CatalogEntry>, Failure> {
        let (began, previous) = (Utc::now(), self.files_of(name, former.version).await?);
        let is_unchanged = self.is_log_unchanged(&previous, &former.source).await;
        let (occasion, key) = (former.source.occasion(), former.sample.and_then(|sample| sample.design.key));
        let overlaps = former.source.overlaps();
        let stored_parts = previous.stored_parts().to_vec();
        let snapshot = move || {
            let snapshot = previous.source()?.snapshot(Some(&previous), occasion, overlaps)?;
            let key = match key {
                Some(key) if snapshot.table.version() != previous.version() => {
                    // The survey may meet a file that has gone since the listing, which the next check will not.
                    let passing = |it: Failure| if it.may_be_of_changed_source() { it.into_retryable() } else { it };
                    Some(snapshot.table.sample_key(&key.name, Some(&key)).map_err(passing)?)
                }
                key => key,
            };
            Ok((snapshot, key))
        };
        let outcome = if is_unchanged { Ok(None) } else { run_blocking(snapshot).await.map(Some) };
        let has_changed = matches!(&outcome, Ok(Some((snapshot, _))) if snapshot.table.version() != former.version);
        let changes_in_a_row = former.source.changes_after(has_changed, is_requested);
        let (source, successor) = match outcome {
            Ok(None) => (former.source.confirmed(began), None),
            Ok(Some((snapshot, key))) => {
                let source = former.source.with_snapshot(&snapshot, began);
                match has_changed {
                    true => (source, Some((self.store_successor(snapshot.table, &stored_parts).await?, key))),
                    false => (source, None),
                }
            }
            Err(failure) if failure.is_retryable() => return Err(failure),
            Err(failure) => (former.source.with_failure(failure), None),
        };
        // The entry also changes with the table's sample, and whenever an earlier release asks for a check.
        while let Some((version, stored)) = self.stored_entry(name).await?
            && stored.generation == former.generation
        {
            let source =
                SourceRecord { checks_wanted: stored.source.checks_wanted, changes_in_a_row, ..source.clone() };
            let entry = match &successor {
                Some((table, key)) => {
                    let sampling = SampleRecord::options_of(stored.sample.as_ref());
                    self.entry_for(name, table, &sampling, key.clone(), Some(stored), source).await?
                }
                None if source.is_news_after(&stored.source) => CatalogEntry { source, ..stored },
                None => return Ok(Some(stored)),
            };
            if self.swap_entry(name, Some(version), &entry).await? != Put::Conflict {
                match &entry.source.error {
                    Some(why) => tracing::warn!(table = name, why, "a table cannot follow its files"),
                    None if successor.is_none() => {}
                    None => tracing::info!(table = name, version = %entry.version, "a table has a new version"),
                }
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }
}

/// Waits for `work`, but not through an outage of the store that holds the source at `path`.
async fn unless_away<T>(
    source: &dyn SnapshotSource,
    path: &str,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let mut work = Box::pin(work);
    loop {
        match timeout(OUTAGE_POLL, &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) if source.is_away() => return Err(silence_of(path)),
            Err(_) => {}
        }
    }
}

fn silence_of(path: &str) -> Failure {
    Failure::Outage(format!("cannot check the files of {path}, which does not answer"))
}
