//! A transaction log, Delta Lake's or Iceberg's, as a snapshot source.
//!
//! The formats' libraries only read the logs. Every kind of delete is turned into the positions of rows here, once for
//! each change, so that a job's reader knows nothing of either format.
//!
//! Invariant: a snapshot has exactly the rows of the one commit that it names, or else it fails.

mod confinement;
mod deletion_vector;
mod delta;
mod iceberg;
mod places;
mod second_log;

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;

use async_trait::async_trait;
use firstlight_model::Failure;
use firstlight_model::api::{Overlaps, TableDefinition};
use roaring::RoaringBitmap;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

use self::second_log::SecondLog;
use super::{CHEAP_FILES_MAX, Occasion, Snapshot, SnapshotSource, SourceState};
use crate::objects::{Address, WaitingPool};
use crate::tables::files::{FileEntry, Folder};
use crate::tables::index::READING_RULES;
use crate::tables::indexing::indexing_threads;
use crate::tables::inspection::BlockSizes;
use crate::tables::logged::{DeletedRows, LogFormat, LogSchema, LoggedFile, PartitionValue};
use crate::tables::names::natural_order;
use crate::tables::{Format, Table, build};

/// How often a log that is cleaned up while it is read is read again.
const ATTEMPTS_MAX: usize = 8;

#[derive(Clone)]
pub(super) struct LogSource {
    pub(super) format: LogFormat,
    pub(super) definition: TableDefinition,
}

/// One commit of a log.
struct Commit {
    /// What the format's own tools call it.
    name: String,
    state: SourceState,
    /// Whether its writers keep a copy of it in the other format, as Delta's UniForm does.
    is_mirrored: bool,
    root: Root,
    files: Vec<DataFile>,
    deletes: Box<dyn Deletes>,
}

/// What all the files of a commit have in common.
struct Root {
    place: String,
    /// Tells the table from an earlier one in the same place.
    table_id: String,
    schema: Arc<LogSchema>,
}

struct DataFile {
    /// Relative to the root, unless the file is outside it.
    path: String,
    size_bytes: u64,
    /// Differs if the log has named other bytes by this path before.
    written: i64,
    partition_values: Vec<(String, PartitionValue)>,
    /// See [`DeletedRows::origin`]. Zero if nothing deletes from the file.
    deletes_origin: u128,
}

/// A commit's records of deleted rows.
trait Deletes: Send {
    /// The deleted rows of the commit's files at each of these positions.
    fn rows_of(&self, files: &[usize]) -> Result<Vec<RoaringBitmap>, Failure>;
}

/// The format of the table that `path` names, if it has a log. Blocks the calling thread.
pub(super) fn detect(path: &str) -> Result<Option<LogFormat>, Failure> {
    Ok(if iceberg::is_named_directly(path) {
        Some(LogFormat::Iceberg)
    } else if places::has_any(path, delta::LOG_FOLDER, |_| true)? {
        Some(LogFormat::Delta)
    } else {
        iceberg::is_root(path)?.then_some(LogFormat::Iceberg)
    })
}

#[async_trait]
impl SnapshotSource for LogSource {
    async fn poll(&self, known_commit: Option<String>) -> Result<SourceState, Failure> {
        static POLLERS: WaitingPool = WaitingPool::new();
        let source = self.clone();
        POLLERS.run(move || source.state(known_commit.as_deref())).await
    }

    fn snapshot(&self, previous: Option<&Table>, _: Occasion, _: Overlaps) -> Result<Snapshot, Failure> {
        if self.definition.schema.is_some() {
            return Err(refusal(
                &self.definition.path,
                "its log sets its columns: leave out --schema, or give --reset",
            ));
        }
        indexing_threads(&self.definition)?.install(|| {
            // A file may be deleted between the reading of the log and its own. The log has then moved on.
            let mut failures = Vec::new();
            loop {
                match self.try_snapshot(previous) {
                    Err(failure) if failure.may_be_of_changed_source() && !failures.contains(&failure) => {
                        if failures.len() == ATTEMPTS_MAX {
                            return Err(failure.into_retryable());
                        }
                        failures.push(failure);
                    }
                    outcome => return outcome,
                }
            }
        })
    }

    fn is_remote(&self) -> bool {
        self.definition.path.contains("://")
    }

    fn is_away(&self) -> bool {
        Address::parse(&self.definition.path).is_ok_and(|address| address.is_some_and(|it| it.is_away()))
    }
}

impl LogSource {
    fn state(&self, known_commit: Option<&str>) -> Result<SourceState, Failure> {
        let state = match self.format {
            LogFormat::Delta => delta::poll(&self.definition, known_commit)?,
            LogFormat::Iceberg => iceberg::poll(&self.definition.path)?,
        };
        Ok(SecondLog::beside(self)?.map_or(state, |second| second.state_with(state)))
    }

    fn read(&self) -> Result<Commit, Failure> {
        match self.format {
            LogFormat::Delta => delta::read(&self.definition),
            LogFormat::Iceberg => iceberg::read(&self.definition),
        }
    }

    fn try_snapshot(&self, previous: Option<&Table>) -> Result<Snapshot, Failure> {
        let Commit { name, state, is_mirrored, root, files, deletes } = self.read()?;
        let second_log = SecondLog::beside(self)?;
        let state = second_log.as_ref().map_or(state, |second| second.state_with(state));
        let previous = previous.filter(|previous| {
            let has_same_columns = previous.index.layout.folder.log_schema.as_ref() == Some(&root.schema);
            has_same_columns && previous.definition().reads_like(&self.definition)
        });
        let entries = root.entries(files, &*deletes, previous.filter(|it| !it.is_outdated()))?;
        if let Some(second_log) = second_log.filter(|_| !is_mirrored) {
            second_log.check_agrees(&entries)?;
        }
        // A poll lists no data file, but a query that finds a change must wait for the new version.
        let is_cheap_to_poll = entries.len() <= CHEAP_FILES_MAX;
        let table = root.index(&self.definition, entries, previous)?;
        Ok(Snapshot {
            table,
            commit: Some(name),
            state: Some(state),
            is_cheap_to_poll,
            warnings: Vec::new(),
            overlap: None,
        })
    }
}

impl Root {
    /// The index's entries for these files, in order. Deleted rows are read unless the `previous` version has them.
    fn entries(
        &self,
        files: Vec<DataFile>,
        deletes: &dyn Deletes,
        previous: Option<&Table>,
    ) -> Result<Vec<FileEntry>, Failure> {
        let former = previous.into_iter().flat_map(|previous| previous.index.layout.files.iter());
        let former: HashMap<_, _> = former.filter_map(|it| Some((&it.path, &it.logged.as_ref()?.deleted))).collect();
        let known = |file: &DataFile| former.get(&file.path).copied().filter(|it| it.origin == file.deletes_origin);
        let mut deleted = Vec::from_iter(files.iter().map(|file| known(file).cloned().unwrap_or_default()));
        let unread = Vec::from_iter((0..files.len()).filter(|&it| deleted[it].origin != files[it].deletes_origin));
        for (rows, &file) in deletes.rows_of(&unread)?.into_iter().zip(&unread) {
            deleted[file] = DeletedRows::new(rows, files[file].deletes_origin);
        }
        let reading = self.reading_digest();
        let mut entries = Vec::from_iter(files.into_iter().zip(deleted).map(|(file, deleted)| FileEntry {
            path: file.path,
            size_bytes: file.size_bytes,
            fingerprint: (digest(&(reading, file.written)) as u64).into(),
            logged: Some(Arc::new(LoggedFile { partition_values: file.partition_values, deleted })),
        }));
        entries.sort_unstable_by(|a, b| natural_order(&a.path, &b.path));
        match entries.windows(2).find(|pair| pair[0].path == pair[1].path) {
            Some(pair) => Err(refusal(&self.place, format!("its log lists {} twice: rewrite that file", pair[0].path))),
            None => Ok(entries),
        }
    }

    /// A digest of all that decides which of a file's columns a name stands for.
    fn reading_digest(&self) -> u128 {
        let mapped = Vec::from_iter(self.schema.columns.iter().filter(|column| !column.is_unmapped()));
        match self.schema.format {
            LogFormat::Delta => digest(&(&self.table_id, mapped)),
            LogFormat::Iceberg => digest(&(&self.table_id, mapped, READING_RULES)),
        }
    }

    fn index(
        &self,
        definition: &TableDefinition,
        entries: Vec<FileEntry>,
        previous: Option<&Table>,
    ) -> Result<Table, Failure> {
        let folder = Folder { log_schema: Some(self.schema.clone()), ..Folder::at(&self.place) };
        let (previous, format) = (previous.map(|it| &*it.index), Some(Format::Parquet));
        build::index(previous, definition, (folder, entries), format, BlockSizes::USUAL).map(Table::of)
    }

    /// One whole file as a table.
    fn table_of(&self, path: String, size_bytes: u64, logged: LoggedFile) -> Result<Table, Failure> {
        let fingerprint = (self.reading_digest() as u64).into();
        let entry = FileEntry { path, size_bytes, fingerprint, logged: Some(Arc::new(logged)) };
        self.index(&TableDefinition { path: self.place.clone(), ..TableDefinition::default() }, vec![entry], None)
    }
}

fn digest(value: &impl Serialize) -> u128 {
    xxh3_128(&postcard::to_stdvec(value).expect("plain data always serialises"))
}

fn refusal(table: &str, why: impl Display) -> Failure {
    Failure::Permanent(format!("cannot read the table at {table}: {why}"))
}
