//! Gives a new job the latest versions of its tables, and says how current they are.
//!
//! Invariant: an exact answer lacks no file that its table's source had at the submit, unless a warning names that file.
//! For a large table that was given `--check-every`, that holds of the time which the job names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use firstlight_model::{Failure, Freshness, PinnedTable, Plan, SourceCheck, age_note};
use firstlight_sql::Tables;
use firstlight_storage::streams::StreamTable;
use firstlight_storage::tables::Table;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::following::{Checked, Patience};
use super::{Catalog, CatalogEntry, is_plain};

/// How long a submit waits for one side of an overlap to be deleted, and how often it looks.
const OVERLAP_WAIT: Duration = Duration::from_secs(2);
const OVERLAP_POLL: Duration = Duration::from_millis(250);

/// Tables for a new job.
#[derive(Default)]
pub(crate) struct LatestTables {
    pub(crate) tables: Tables,
    /// How current each added table is. A stream's table is always current.
    freshness: BTreeMap<String, Freshness>,
    /// For each id of those tables that has a sample, its name and what pins that sample.
    pub(super) id_pins: Vec<(String, PinnedTable)>,
    /// Whether a name stood for a temporary or uncommitted relation, which may be a view.
    pub(super) has_drafts: bool,
}

impl LatestTables {
    pub(super) fn extend(&mut self, more: LatestTables) {
        self.tables.extend(more.tables);
        self.freshness.extend(more.freshness);
        self.id_pins.extend(more.id_pins);
    }

    /// Adds a table that was made for one user, which makes the job private.
    pub(crate) fn add_private(&mut self, name: &str, table: Arc<Table>) {
        self.tables.insert(name.to_owned(), table);
        self.has_drafts = true;
    }

    /// Whether a job that reads these tables is private.
    pub(crate) fn is_private(&self) -> bool {
        self.has_drafts
    }

    pub(super) fn is_of_stream(&self, name: &str) -> bool {
        self.tables.contains_key(name) && !self.freshness.contains_key(name)
    }

    /// This one table, under another name.
    pub(super) fn renamed(self, name: &str) -> LatestTables {
        LatestTables {
            tables: self.tables.into_values().map(|table| (name.to_owned(), table)).collect(),
            freshness: self.freshness.into_values().map(|freshness| (name.to_owned(), freshness)).collect(),
            id_pins: self
                .id_pins
                .into_iter()
                .map(|(id, pin)| (id, PinnedTable { name: name.to_owned(), ..pin }))
                .collect(),
            has_drafts: self.has_drafts,
        }
    }

    /// Records in a plan that was made from these tables how current and how private they are. Fails if its scan needs a lost
    /// file: the job could only give estimates, and those would count the file's rows twice if it had merely been renamed.
    pub(crate) fn admit(&self, plan: &mut Plan) -> Result<(), Failure> {
        plan.is_private = self.has_drafts;
        if let Some(table) = plan.sampled.as_ref().and_then(|pin| self.tables.get(&pin.name)) {
            plan.scan.needed().try_for_each(|blocks| table.refuse_lost(blocks))?;
            if plan.options.receipt && table.has_deleted_rows() {
                let why = "a receipt cannot name the rows of a file that has deleted rows: leave out --receipt";
                return Err(Failure::Permanent(why.to_owned()));
            }
        }
        let of_pin = |pin: &PinnedTable| Some((pin.name.clone(), self.freshness.get(&pin.name)?.clone()));
        plan.freshness = plan.tables().filter_map(of_pin).collect();
        Ok(())
    }
}

impl Catalog {
    /// The latest versions of those of `names` that exist, and of the streams that continue them.
    pub(crate) async fn latest(self: &Arc<Self>, names: Vec<String>) -> Result<LatestTables, Failure> {
        let load = async |name: String| {
            let (pin, freshness, id_pins) = match Box::pin(self.pin_added(&name)).await? {
                Some((entry, freshness)) => (Some(entry.pin(name.clone())), Some(freshness), entry.id_pins(&name)),
                None => (Box::pin(self.snapshot(name)).await?, None, Vec::new()),
            };
            let Some(pin) = pin else { return Ok(None) };
            Ok::<_, Failure>(Some((self.with_sample_if_at_hand(&pin).await?, pin.name, freshness, id_pins)))
        };
        let mut loaded = try_join_all(names.iter().filter(|name| is_plain(name)).cloned().map(load)).await?;
        let continuations = loaded.iter().flatten().filter_map(|(table, ..)| table.definition().continuation.clone());
        let streams = BTreeSet::from_iter(continuations.map(|it| it.stream).filter(|name| !names.contains(name)));
        loaded.extend(try_join_all(streams.into_iter().map(load)).await?);
        let mut latest = LatestTables::default();
        for (table, name, freshness, id_pins) in loaded.into_iter().flatten() {
            latest.id_pins.extend(id_pins);
            latest.freshness.extend(freshness.map(|freshness| (name.clone(), freshness)));
            latest.tables.insert(name, table);
        }
        Ok(latest)
    }

    /// Makes the checks of this `kind` that a job's submit left for later. Fails if one shows that its version was not current.
    pub(crate) async fn confirm(self: &Arc<Self>, plan: &Plan, kind: SourceCheck) -> Result<(), Failure> {
        for pin in plan.tables() {
            if plan.freshness.get(&pin.name).is_some_and(|freshness| freshness.check == kind)
                && let Some(entry) = self.checked_entry(&pin.name.to_lowercase()).await?
            {
                entry.source.refuse_if_stuck(&pin.name)?;
                if entry.version != pin.version {
                    return Err(Failure::source_changed(&entry.summary.path));
                }
            }
        }
        Ok(())
    }

    /// The warnings that a job's answers must carry. What a job saves is used by those who never saw its `as_of`.
    pub(crate) async fn warnings(self: &Arc<Self>, plan: &Plan) -> Result<Vec<String>, Failure> {
        let of_files = plan.freshness.values().flat_map(|freshness| freshness.warnings.clone());
        let is_saved_old = |it: &Freshness| it.check == SourceCheck::Periodic && plan.options.output.is_some();
        let ages = plan.freshness.iter().filter(|(_, it)| is_saved_old(it)).map(|(name, it)| age_note(name, it.time));
        let warnings = Vec::from_iter(of_files.chain(ages));
        Ok([warnings, self.halt_warnings(plan).await?].concat())
    }

    /// The entry of an added table that a job which is submitted now is to read.
    async fn pin_added(self: &Arc<Self>, name: &str) -> Result<Option<(CatalogEntry, Freshness)>, Failure> {
        let (asked, stored_name) = (Utc::now(), name.to_lowercase());
        let Some(entry) = self.entry(&stored_name).await? else { return Ok(None) };
        let is_outdated = self.files_of(name, entry.version).await?.is_outdated();
        let check = entry.source.check_for_a_job();
        let (time, check, entry) = if check != SourceCheck::AtSubmit && !is_outdated {
            (self.last_current(&entry), check, entry)
        } else {
            match Box::pin(self.check_past_overlap(&stored_name, &entry)).await? {
                Checked::Entry(entry) => (asked, SourceCheck::AtSubmit, *entry),
                Checked::Dropped => return Ok(None),
                Checked::Unknown(failure) if is_outdated => return Err(failure),
                Checked::Unknown(_) => (self.last_current(&entry), SourceCheck::Pending, entry),
            }
        };
        entry.source.refuse_if_stuck(name)?;
        let (commit, warnings) = (entry.source.commit.clone(), entry.source.warnings.clone());
        Ok(Some((entry, Freshness { time, commit, check, warnings })))
    }

    /// Checks a table for a submit. If files overlap, it waits a little for a compaction to delete its inputs.
    async fn check_past_overlap(self: &Arc<Self>, name: &str, entry: &CatalogEntry) -> Result<Checked, Failure> {
        let mut checked = self.check(name, entry, Patience::Brief).await?;
        let deadline = Instant::now() + OVERLAP_WAIT;
        while let Checked::Entry(entry) = &checked
            && entry.source.overlap.is_some()
            && Instant::now() < deadline
        {
            sleep(OVERLAP_POLL).await;
            checked = self.check(name, entry, Patience::Brief).await?;
        }
        Ok(checked)
    }

    /// A sample that cannot be loaded costs a new job only time.
    pub(super) async fn with_sample_if_at_hand(&self, pin: &PinnedTable) -> Result<Arc<Table>, Failure> {
        let files = self.files_of(&pin.name, pin.version).await?;
        let table = self.store.unless_away(self.table(pin)).await.unwrap_or(files.clone());
        let is_lost = pin.sample.iter().any(|id| self.lost_segments.lock().contains(id));
        Ok(if is_lost { files } else { table })
    }

    /// Stores a version of a stream's table as it is now. `None` if there is no such stream.
    async fn snapshot(&self, name: String) -> Result<Option<PinnedTable>, Failure> {
        let Some((stream, side)) = self.of_stream(&name.to_lowercase()).await? else { return Ok(None) };
        let (table, sample) = tokio::try_join!(self.stream_table(&stream, side), self.stream_sample(stream.id()))?;
        let sample = sample.filter(|_| side == StreamTable::Records).map(|it| it.serving()).unwrap_or_default();
        Ok(Some(PinnedTable { name, version: self.store_index(table).await?.version(), sample }))
    }
}
