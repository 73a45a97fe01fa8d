//! What the catalog records of each table's kept sample, and the steps by which that changes.
//!
//! Invariant: every build has a random job id, which is in its table's entry before the job exists, and is never in an
//! entry again once it has left. Each step is conditional on that id. So a build is attached only to the files that it
//! read, whoever else adds, drops or attaches meanwhile, and a folder that no entry names is never wanted again.

use firstlight_model::api::{SampleOptions, SampleShare, SampleState, SampleSummary};
use firstlight_model::{BlockId, Failure, JobId, PinnedTable, SampleKey, TableVersion};
use firstlight_storage::meta::{Listing, Put, Snapshot};
use firstlight_storage::tables::{SampleDesign, SampleFile, Table};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Catalog, CatalogEntry, PREFIX, index_name, run_blocking};
use crate::cluster::blobs;
use crate::cluster::wire::{decode, encode};

/// Where samples are in the shared store, each in a folder that is named after its first build.
pub(crate) const SAMPLES: &str = "samples";

/// Each extension adds small files to every level, so a sample that has had this many is built again.
const EXTENSIONS_MAX: usize = 32;

/// The folder of a sample's files.
pub(crate) fn sample_folder(first_build: JobId) -> String {
    format!("{SAMPLES}/{first_build}")
}

/// The sample that a table has, or is to have.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SampleRecord {
    /// The job that builds it.
    pub(crate) job: JobId,
    pub(crate) design: SampleDesign,
    pub(crate) base: SampleBase,
    pub(crate) status: BuildStatus,
}

/// What a build takes over from the sample that the table had before it grew. It is empty for a build from scratch.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SampleBase {
    /// The earlier builds, in order.
    pub(crate) builds: Vec<JobId>,
    /// How many of the table's first blocks they have sampled.
    pub(crate) blocks: BlockId,
}

/// How far a build has got.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum BuildStatus {
    /// The job may not have been submitted yet, or may have ended just now.
    Building,
    /// The entry's version has the sample. If no row was drawn it has none, and the table is too small to need one.
    Ready { rows: u64, bytes: u64 },
    /// The build failed for this reason. Adding the table again starts another.
    Failed(String),
}

/// A table that wants a sample, as its entry was at one moment.
pub(crate) struct SampledTable {
    pub(crate) pin: PinnedTable,
    pub(crate) sample: SampleRecord,
}

impl SampleRecord {
    /// The record of a new build for `table`, unless `options` ask for no sample.
    fn wanted(
        table: &Table,
        options: &SampleOptions,
        key: Option<SampleKey>,
        former_seed: Option<u64>,
    ) -> Option<SampleRecord> {
        let one_in = match options.sample {
            Some(SampleShare::Off) => return None,
            Some(SampleShare::OneIn(one_in)) => Some(one_in),
            None => None,
        };
        // A drawn seed has 32 bits, so that clients that read numbers as doubles can repeat it.
        let seed = options.sample_seed.or(former_seed).unwrap_or_else(|| rand::random::<u32>().into());
        Some(SampleRecord::new(table, SampleDesign { key, ..SampleDesign::for_table(table, seed, one_in) }))
    }

    fn new(table: &Table, design: SampleDesign) -> SampleRecord {
        let status = if table.block_count() == 0 { BuildStatus::EMPTY } else { BuildStatus::Building };
        SampleRecord { job: JobId(rand::random()), design, base: SampleBase::default(), status }
    }

    /// The build in whose folder all of the sample's files are.
    pub(crate) fn first_build(&self) -> JobId {
        self.base.builds.first().copied().unwrap_or(self.job)
    }

    /// What a build for `table` can take over from this sample of `former`, if the two have the same design.
    fn base_for(&self, table: &Table, former: &Table) -> SampleBase {
        let has_grown = table.extends(former) && table.block_count() > former.block_count();
        match self.status {
            BuildStatus::Ready { .. } if has_grown && self.base.builds.len() < EXTENSIONS_MAX => {
                SampleBase { builds: [&self.base.builds[..], &[self.job]].concat(), blocks: former.block_count() }
            }
            BuildStatus::Building if has_grown => self.base.clone(),
            _ => SampleBase::default(),
        }
    }

    /// What clients are told. Only the job knows how far a build has got.
    pub(super) fn summary(&self) -> SampleSummary {
        let (state, size, error) = match &self.status {
            BuildStatus::Building => (SampleState::Building, None, None),
            &BuildStatus::Ready { rows, bytes } => (SampleState::Ready, Some((rows, bytes)), None),
            BuildStatus::Failed(why) => (SampleState::Failed, None, Some(why.clone())),
        };
        SampleSummary {
            state,
            one_in: self.design.one_in,
            seed: self.design.seed,
            sample_by: self.design.key.as_ref().map(|key| key.name.clone()),
            job: self.job.to_string(),
            progress: None,
            rows: size.map(|(rows, _)| rows),
            bytes: size.map(|(_, bytes)| bytes),
            error,
        }
    }
}

impl BuildStatus {
    const EMPTY: BuildStatus = BuildStatus::Ready { rows: 0, bytes: 0 };
}

impl SampledTable {
    /// The tables in a listing of the catalog that want a sample.
    pub(crate) fn all_in(listing: &Listing) -> Vec<SampledTable> {
        listing.values().filter_map(|entry| SampledTable::of(decode(&entry.value).ok()?)).collect()
    }

    fn of(CatalogEntry { version, summary, sample }: CatalogEntry) -> Option<SampledTable> {
        Some(SampledTable { pin: PinnedTable { name: summary.name, version }, sample: sample? })
    }
}

impl Catalog {
    /// Follows the catalog's entries, for [`SampledTable::all_in`].
    pub(crate) async fn watch(&self) -> Result<watch::Receiver<Snapshot>, Failure> {
        self.meta.watch(PREFIX).await
    }

    /// The tables that want a sample, read from the store itself. An entry that cannot be read is an error.
    pub(crate) async fn sampled_tables(&self) -> Result<Vec<SampledTable>, Failure> {
        let listing = self.meta.list(PREFIX).await?;
        listing.values().filter_map(|entry| decode(&entry.value).map(SampledTable::of).transpose()).collect()
    }

    /// The entry for a table that has just been indexed, in place of `former`, whose sample is kept or extended if it can be.
    pub(super) async fn entry_for(
        &self,
        name: &str,
        table: &Table,
        options: &SampleOptions,
        key: Option<SampleKey>,
        former: Option<CatalogEntry>,
    ) -> Result<CatalogEntry, Failure> {
        let former = former.and_then(SampledTable::of);
        let sample = SampleRecord::wanted(table, options, key, former.as_ref().map(|former| former.sample.design.seed));
        let mut entry = CatalogEntry { version: table.version(), summary: table.summary(name), sample };
        let (Some(sample), Some(former)) = (&mut entry.sample, former) else { return Ok(entry) };
        if sample.design != former.sample.design || matches!(former.sample.status, BuildStatus::Failed(_)) {
            return Ok(entry);
        }
        let Ok(former_table) = self.table(&former.pin).await else { return Ok(entry) };
        if former_table.files_version() != table.version() {
            sample.base = former.sample.base_for(table, &former_table);
            return Ok(entry);
        }
        // Adding a table again is the remedy for a lost index, so the one that has the sample is stored again too.
        if former_table.sample().is_some() {
            blobs::put(&self.store, &index_name(former.pin.version), former_table.to_bytes()).await?;
        }
        Ok(CatalogEntry { version: former.pin.version, sample: Some(former.sample), ..entry })
    }

    /// The name, below [`SAMPLES`], of the folder of this version's sample. `None` if it has none, or its index is lost.
    pub(crate) async fn sample_folder_name(&self, pin: &PinnedTable) -> Result<Option<String>, Failure> {
        let table = match self.table(pin).await {
            Err(Failure::Permanent(_)) => return Ok(None),
            table => table?,
        };
        let file = table.sample().and_then(|sample| sample.locations().pop());
        Ok(file.and_then(|file| file.rsplit('/').nth(1).map(str::to_owned)))
    }

    /// Whether this node has found a block of the table's sample lost or damaged.
    pub(crate) fn has_found_damage(&self, table: &SampledTable) -> bool {
        self.indexes.peek(&table.pin.version).is_some_and(|it| it.sample().is_some_and(|sample| sample.is_damaged()))
    }

    /// Points the table's entry at a new version, whose sample is in `files`.
    pub(crate) async fn attach_sample(&self, table: &SampledTable, files: Vec<SampleFile>) -> Result<(), Failure> {
        if files.is_empty() {
            return self.set_status(table, table.pin.version, BuildStatus::EMPTY).await;
        }
        let (bare, design) = (self.table(&table.pin).await?, table.sample.design.clone());
        let sampled = self.store_index(run_blocking(move || bare.with_sample(design, &files)).await?).await?;
        let size = sampled.sample().map(|sample| (sample.files().total_weight(), sample.files().summary("").bytes));
        let (rows, bytes) = size.unwrap_or_default();
        self.set_status(table, sampled.version(), BuildStatus::Ready { rows, bytes }).await
    }

    /// Records why the table's sample could not be built.
    pub(crate) async fn fail_sample(&self, table: &SampledTable, why: String) -> Result<(), Failure> {
        self.set_status(table, table.pin.version, BuildStatus::Failed(why)).await
    }

    /// Detaches the table's sample, if it has one, and asks for a new build of the same rows.
    pub(crate) async fn rebuild_sample(&self, table: &SampledTable) -> Result<(), Failure> {
        let current = self.table(&table.pin).await?;
        // The index without the sample may have been collected since the sample was attached.
        let bare = self.store_index(run_blocking(move || current.without_sample()).await?).await?;
        self.replace_sample(table, bare.version(), SampleRecord::new(&bare, table.sample.design.clone())).await
    }

    async fn set_status(
        &self,
        table: &SampledTable,
        version: TableVersion,
        status: BuildStatus,
    ) -> Result<(), Failure> {
        self.replace_sample(table, version, SampleRecord { status, ..table.sample.clone() }).await
    }

    /// Changes the table's entry, unless its record is no longer the one in `table`: another node has then done the
    /// same, or the table has been replaced or dropped.
    async fn replace_sample(
        &self,
        table: &SampledTable,
        version: TableVersion,
        sample: SampleRecord,
    ) -> Result<(), Failure> {
        let key = format!("{PREFIX}{}", table.pin.name);
        while let Some(stored) = self.meta.get(&key).await? {
            let entry: CatalogEntry = decode(&stored.value)?;
            if entry.sample.as_ref() != Some(&table.sample) {
                break;
            }
            let entry = CatalogEntry { version, sample: Some(sample.clone()), ..entry };
            if self.meta.put_if(&key, Some(stored.version), encode(&entry)).await? != Put::Conflict {
                break;
            }
        }
        Ok(())
    }
}
