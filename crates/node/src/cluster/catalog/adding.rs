//! Adds tables, and drops them.
//!
//! Invariant: adding a table again, with any spelling of its path, changes only the options that are given, unless it resets them.

use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use firstlight_model::Failure;
use firstlight_model::api::{NewTable, Overlaps, SampleOptions, SampleShare, TableSummary};
use firstlight_model::stored::{decode, encode};
use firstlight_storage::meta::Put;
use firstlight_storage::tables::{Occasion, Table, is_same_place, source_of};
use futures::future::OptionFuture;

use super::sample_record::SampleRecord;
use super::source_record::SourceRecord;
use super::{Catalog, CatalogEntry, PREFIX, normalised_name, run_blocking};

const CHECK_EVERY_MIN: Duration = Duration::from_secs(1);
const CHECK_EVERY_MAX: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// One attempt to add a table. A client that gives up on a silent node names that attempt in its next one, so that the
/// node cannot overwrite a later table when it wakes.
pub struct AddAttempt {
    /// A random number, if the client may give up on this attempt.
    pub id: Option<u64>,
    /// The attempts that the client has given up on.
    pub replaces: Vec<u64>,
}

/// Marks an attempt that must have no further effect: with `true` if it was given up, and `false` if it has succeeded.
/// It is kept, since a node may stay frozen for any time.
fn abandoned_key(attempt: u64) -> String {
    format!("abandoned_adds/{attempt:016x}")
}

impl Catalog {
    /// Indexes a table's files as they are now, in place of any table of that name. Running jobs keep their version.
    /// The table keeps the sample of those files that have not changed, unless the sample's options have.
    /// `check_queries` refuses the name if a continuous query has it.
    pub(crate) async fn add<Check: Future<Output = Result<(), Failure>>>(
        &self,
        name: &str,
        table: NewTable,
        attempt: &AddAttempt,
        check_queries: impl Fn() -> Check,
    ) -> Result<TableSummary, Failure> {
        let name = normalised_name(name)?;
        check_options(&table)?;
        let check_name = || async {
            if self.forestall_stream(&name).await? {
                return Err(Failure::Permanent(format!("{name} is a stream's table: choose another name")));
            }
            check_queries().await
        };
        for abandoned in &attempt.replaces {
            // A conflict means that it is marked already.
            _ = self.meta.put_if(&abandoned_key(*abandoned), None, encode(&true)).await?;
        }
        check_name().await?;

        // An entry or an index that is lost or damaged is no error: it may be just why the table is being added again.
        let key = format!("{PREFIX}{name}");
        let former: Option<CatalogEntry> = self.meta.get(&key).await?.and_then(|stored| decode(&stored.value).ok());
        let previous = match &former {
            Some(former) if !table.reset => match self.files_of(&name, former.version).await {
                // Only the index knows which files are held back.
                Err(failure) if failure.is_retryable() => return Err(failure),
                read => read.ok(),
            },
            _ => None,
        };
        let occasion = if table.reset { Occasion::Reset } else { Occasion::Add };
        let (entry, index) = (former.clone(), previous.clone());
        let NewTable { mut definition, sampling, following, .. } =
            run_blocking(move || Ok(with_kept_options(table, entry.as_ref(), &index))).await?;
        let live =
            OptionFuture::from(definition.continuation.as_mut().map(|it| self.complete(it))).await.transpose()?;
        let (began, sample_by) = (Utc::now(), sampling.sample_by.clone());
        let overlaps = following.overlaps.unwrap_or_default();
        let is_orphaned = occasion == Occasion::Add && previous.is_none() && overlaps != Overlaps::Append;
        let orphaned = former.as_ref().filter(|_| is_orphaned);
        let orphaned = orphaned.map(|former| (former.summary.path.clone(), former.source.warnings.clone()));
        let former_key = former.and_then(|former| former.sample?.design.key);
        let index = move || {
            let snapshot = source_of(&definition)?.snapshot(previous.as_deref(), occasion, overlaps)?;
            if let Some((_, warnings)) = orphaned.filter(|(path, _)| is_same_place(path, &definition.path)) {
                snapshot.check_compactions_are_kept(&warnings)?;
            }
            live.iter().try_for_each(|live| snapshot.table.check_continued_by(live))?;
            let key = sample_by.map(|column| snapshot.table.sample_key(&column, former_key.as_ref())).transpose()?;
            Ok((snapshot, key))
        };
        let (snapshot, sample_key) = run_blocking(index).await?;
        let source = SourceRecord { options: following, id: rand::random(), ..SourceRecord::default() }
            .with_snapshot(&snapshot, began);
        let table = self.store_index(snapshot.table).await?;

        // The last writer wins. The store has only compare-and-swap, so a conflict is retried.
        loop {
            let stored = self.meta.get(&key).await?;
            let former: Option<CatalogEntry> = stored.as_ref().and_then(|stored| decode(&stored.value).ok());
            // Adding a table again is the remedy for a lost index of its sample, which this node's cache would hide.
            let samples = former.iter().flat_map(|former| former.sample.iter().chain(&former.ids.samples));
            samples.flat_map(SampleRecord::segments).for_each(|id| drop(self.segments.remove(&id)));
            let entry = self.entry_for(&name, &table, &sampling, sample_key.clone(), former, source.clone()).await?;
            // Indexing may have taken minutes. This check spares a rival from being hidden until the next one.
            check_name().await?;
            // After `stored` was read, so that the swap fails if a successor has written since this check.
            if let Some(id) = attempt.id
                && let Some(mark) = self.meta.get(&abandoned_key(id)).await?
            {
                if decode(&mark.value)? {
                    return Err(Failure::Permanent(format!("this attempt to add {name} was replaced by another")));
                }
                let dropped = || Failure::Permanent(format!("{name} was added, and has been dropped since"));
                let present = self.meta.get(&key).await?.ok_or_else(dropped)?;
                return Ok(decode::<CatalogEntry>(&present.value)?.into_summary());
            }
            if let Put::Written(version) = self.swap_entry(&name, stored.map(|it| it.version), &entry).await? {
                let checked = check_name().await;
                if let Err(Failure::Permanent(_)) = checked {
                    self.meta.delete_if(&key, version).await?;
                }
                checked?;
                if let Some(id) = attempt.id {
                    _ = self.meta.put_if(&abandoned_key(id), None, encode(&false)).await?;
                }
                return Ok(entry.into_summary());
            }
        }
    }

    /// Deletes a table's entry, unless it has another `id` than the one given, and says whether it did. Garbage collection
    /// deletes its index and its sample.
    pub(crate) async fn remove(&self, name: &str, id: Option<u64>) -> Result<bool, Failure> {
        let name = normalised_name(name)?;
        let key = format!("{PREFIX}{name}");
        while let Some(stored) = self.meta.get(&key).await? {
            if id.is_some_and(|id| id != CatalogEntry::id_in(&stored.value)) {
                return Ok(false);
            }
            if self.meta.delete_if(&key, stored.version).await? {
                return Ok(true);
            }
        }
        match self.of_stream(&name).await?.filter(|_| id.is_none()) {
            Some(_) => Err(Failure::Permanent(format!("{name} is a stream's table: use `firstlight stream drop`"))),
            None => Ok(false),
        }
    }
}

fn check_options(NewTable { sampling, following, .. }: &NewTable) -> Result<(), Failure> {
    let complaint = if sampling.sample_by.is_some() && sampling.sample == Some(SampleShare::Off) {
        "--sample-by needs a sample; leave out either it or --sample off"
    } else if sampling.sample_ids.is_some_and(|ids| ids > SampleOptions::IDS_MAX) {
        "--sample-ids must be 0, 1 or 2"
    } else if !(CHECK_EVERY_MIN..=CHECK_EVERY_MAX).contains(&following.period()) {
        "--check-every must be from a second to a week"
    } else {
        return Ok(());
    };
    Err(Failure::Permanent(complaint.to_owned()))
}

/// Fills in the options that `table` leaves out from the `former` entry, whose index is `previous`. It may block.
fn with_kept_options(table: NewTable, former: Option<&CatalogEntry>, previous: &Option<Arc<Table>>) -> NewTable {
    let Some(former) = former.filter(|_| !table.reset) else { return table };
    let earlier = former.source.definition.as_ref().or(previous.as_deref().map(Table::definition));
    let path = table.definition.path.clone();
    let Some(mut earlier) = earlier.filter(|earlier| is_same_place(&earlier.path, &path)).cloned() else {
        return table;
    };
    // A link may lead elsewhere later, so the spelling that was given last is the one to follow.
    if earlier.path.trim_end_matches('/') != path.trim_end_matches('/') {
        earlier.path = path;
    }
    NewTable {
        definition: table.definition.or(earlier),
        sampling: table.sampling.or(SampleRecord::options_of(former.sample.as_ref())),
        following: table.following.or(former.source.options),
        reset: false,
    }
}
