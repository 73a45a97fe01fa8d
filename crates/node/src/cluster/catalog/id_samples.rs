//! The samples of an added table's ids, which it keeps beside its main sample: what is recorded of them, the survey that
//! chooses them, and how a planner gets them.
//!
//! Each is a [`SampleRecord`] like the main one, and is built, extended and collected in the same way.
//!
//! Invariant: neither adding a table nor following it waits for a survey. The first member makes one once the main sample
//! serves, and again whenever the table has doubled.

use std::sync::Arc;

use firstlight_model::api::{IdSampleSummary, SampleOptions, SampleShare, SampleState, SampleSummary};
use firstlight_model::stored::decode;
use firstlight_model::{Failure, PinnedTable, SampleKey};
use firstlight_storage::meta::{Listing, Put};
use firstlight_storage::tables::{SampleDesign, Table};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::sample_record::SampleRecord;
use super::{Catalog, CatalogEntry, LatestTables, SampledTable, run_blocking};

/// The exact answer of a smaller table comes about as soon as an estimate would.
const TABLE_ROWS_MIN: u64 = 8_000_000;
/// A guess at the size of a text record.
const TEXT_BYTES_PER_ROW: u64 = 100;

/// What a table's entry records of its ids.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct IdSamples {
    /// The table's size at the last survey, or zero if there has been none.
    surveyed_bytes: u64,
    pub(super) samples: Vec<SampleRecord>,
}

impl CatalogEntry {
    /// Whether the table's ids are still to be chosen.
    fn needs_survey(&self) -> bool {
        let rows = self.summary.rows.unwrap_or(self.summary.bytes / TEXT_BYTES_PER_ROW);
        // A growing table's sample may always have a small backlog.
        let is_built =
            |main: &SampleRecord| main.segments().next().is_some() && main.backlog_bytes <= self.summary.bytes / 8;
        self.sample.as_ref().is_some_and(|main| is_built(main) && main.wanted_ids() > 0)
            && rows >= TABLE_ROWS_MIN
            && self.summary.bytes / 2 >= self.ids.surveyed_bytes
    }

    /// For each id whose sample serves, its name, and the table with that sample in place of the main one.
    pub(super) fn id_pins(&self, name: &str) -> Vec<(String, PinnedTable)> {
        let pin = |record: &SampleRecord| PinnedTable { sample: record.serving(), ..self.pin(name.to_owned()) };
        let pins = self.ids.samples.iter().filter_map(|record| Some((record.key_name()?.to_owned(), pin(record))));
        pins.filter(|(_, pin)| !pin.sample.is_empty()).collect()
    }

    /// What clients are told of all the table's samples. Whoever waits for the main one also waits for the others.
    pub(super) fn sample_summary(&self) -> Option<SampleSummary> {
        let mut main = self.sample.as_ref()?.summary();
        let is_ready = main.state == SampleState::Ready;
        if is_ready && self.needs_survey() {
            main.state = SampleState::Building;
        }
        for SampleSummary { state, one_in, sample_by, job, bytes, error, .. } in
            self.ids.samples.iter().map(|it| it.summary())
        {
            if is_ready && state == SampleState::Building && main.state != state {
                (main.state, main.job) = (state, job);
            }
            main.ids.extend(sample_by.map(|column| IdSampleSummary { column, state, one_in, bytes, error }));
        }
        Some(main)
    }
}

impl Catalog {
    /// The tables in a listing of the added ones whose ids are still to be chosen.
    pub(crate) fn tables_to_survey(listing: &Listing) -> Vec<String> {
        let entries = listing.values().filter_map(|entry| decode::<CatalogEntry>(&entry.value).ok());
        entries.filter(CatalogEntry::needs_survey).map(|entry| entry.summary.name).collect()
    }

    /// The samples of ids that the table of `sample` has besides it, as they are now.
    pub(crate) async fn id_samples_beside(&self, sample: &SampledTable) -> Result<Vec<SampledTable>, Failure> {
        let entry = if sample.stream.is_none() { self.entry(&sample.name).await? } else { None };
        let of_ids = entry.into_iter().flat_map(|entry| entry.ids.samples).map(|record| SampledTable {
            name: sample.name.clone(),
            stream: None,
            id: record.key_name().map(str::to_owned),
            sample: record,
        });
        Ok(of_ids.filter(|other| other.id != sample.id).collect())
    }

    /// Chooses a table's ids, and asks for their samples. Those that it has already stay, as far as they still serve.
    pub(crate) async fn survey_ids(&self, name: &str) -> Result<(), Failure> {
        let Some(surveyed) = self.entry(name).await?.filter(CatalogEntry::needs_survey) else { return Ok(()) };
        let (table, entry) = (self.files_of(name, surveyed.version).await?, surveyed.clone());
        let keys = match run_blocking(move || choose_keys(&table.for_one_pass(), &entry)).await {
            Err(failure) if failure.is_retryable() => return Err(failure),
            // A table that cannot be read must not be tried again every second.
            Err(failure) => {
                tracing::warn!(table = name, %failure, "cannot find the table's ids; add it again to retry");
                keys_of(&surveyed)
            }
            Ok(keys) => keys,
        };
        // A table that grows all day has another version by now, but the same ids.
        while let Some((version, mut entry)) = self.stored_entry(name).await?
            && let Some(main) = entry.sample.as_ref().filter(|_| entry.needs_survey())
            && (&entry.summary.path, SampleRecord::options_of(Some(main)))
                == (&surveyed.summary.path, SampleRecord::options_of(surveyed.sample.as_ref()))
        {
            let (table, mut samples) = (self.files_of(name, entry.version).await?, Vec::new());
            for key in &keys {
                let former = entry.ids.samples.iter().find(|it| it.key_name() == Some(&key.name));
                let options = options_for(&table, key, main, former);
                samples.extend(self.id_sample(&table, &options, key, former.cloned()).await?);
            }
            entry.ids = IdSamples { surveyed_bytes: entry.summary.bytes, samples };
            if self.swap_entry(name, Some(version), &entry).await? != Put::Conflict {
                break;
            }
        }
        Ok(())
    }

    /// The `former` samples of ids, for a `table` that continues theirs.
    pub(super) async fn extended_ids(&self, table: &Table, former: IdSamples) -> Result<IdSamples, Failure> {
        let mut samples = Vec::new();
        for record in &former.samples {
            let Some(key) = &record.design.key else { continue };
            let options = SampleRecord::options_of(Some(record));
            samples.extend(self.id_sample(table, &options, key, Some(record.clone())).await?);
        }
        let surveyed_bytes = if samples.len() < former.samples.len() { 0 } else { former.surveyed_bytes };
        Ok(IdSamples { surveyed_bytes, samples })
    }

    /// The record of one id's sample, with a build if it needs one. `None` if the column has gone, or has moved.
    async fn id_sample(
        &self,
        table: &Table,
        options: &SampleOptions,
        key: &SampleKey,
        former: Option<SampleRecord>,
    ) -> Result<Option<SampleRecord>, Failure> {
        let is_in_place = table.schema().fields().get(key.column).is_some_and(|field| *field.name() == key.name);
        let record = SampleRecord::wanted(table, options, Some(key.clone()), former, true).filter(|_| is_in_place);
        self.fitted(table, record).await
    }

    /// Gives the tables the samples of those ids that the query's text mentions, so that no other query waits for them.
    pub(crate) async fn add_id_samples(&self, latest: &mut LatestTables, sql: &str) {
        if latest.id_pins.is_empty() {
            return;
        }
        let text = sql.to_lowercase();
        let pins = latest.id_pins.iter().filter(|(column, _)| text.contains(&column.to_lowercase())).map(|it| &it.1);
        let loaded = join_all(pins.map(async |pin| (&pin.name, self.with_sample_if_at_hand(pin).await))).await;
        for (name, by_key) in loaded {
            if let (Some(table), Ok(by_key)) = (latest.tables.get_mut(name), by_key) {
                *table = Arc::new(table.with_key_samples([table.key_samples(), &[by_key]].concat()));
            }
        }
    }
}

fn keys_of(entry: &CatalogEntry) -> Vec<SampleKey> {
    entry.ids.samples.iter().filter_map(|record| record.design.key.clone()).collect()
}

/// The keys for the ids of `table`. Those that its `entry` has come first, so that the choice does not waver.
fn choose_keys(table: &Table, entry: &CatalogEntry) -> Result<Vec<SampleKey>, Failure> {
    let (formers, named) = (keys_of(entry), entry.sample.as_ref().and_then(SampleRecord::key_name));
    let former = |name: &str| formers.iter().find(|key| key.name == name);
    let mut names = table.ids()?;
    names.retain(|name| Some(name.as_str()) != named);
    names.sort_by_key(|name| former(name).is_none());
    names
        .iter()
        .take(entry.sample.as_ref().map_or(0, SampleRecord::wanted_ids))
        .map(|name| table.sample_key(name, former(name)))
        .collect()
}

/// An id's sample is no denser than a `main` one whose share was given. It keeps its `former` share until that is twice too
/// dense, since a new one means reading the whole table again.
fn options_for(table: &Table, key: &SampleKey, main: &SampleRecord, former: Option<&SampleRecord>) -> SampleOptions {
    let SampleOptions { sample, sample_seed, .. } = SampleRecord::options_of(Some(main));
    let ideal = SampleDesign::one_in_for_an_id(table).max(sample.map_or(0, |_| main.design.one_in));
    let one_in = former.map(|former| former.design.one_in).filter(|one_in| ideal < 2 * one_in).unwrap_or(ideal);
    let (sample, sample_by) = (Some(SampleShare::OneIn(one_in)), Some(key.name.clone()));
    SampleOptions { sample, sample_seed, sample_by, sample_ids: None }
}
