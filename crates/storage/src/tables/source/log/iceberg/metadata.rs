//! Finds an Iceberg table's current metadata.
//!
//! Only its catalog knows that for certain. By the table's root, it is the metadata file with the highest number, if that
//! file's name, a hint or the user says so. Even then the table is refused if the folder shows that this may be wrong.

use std::collections::HashMap;
use std::io::Read;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;
use flate2::read::MultiGzDecoder;
use iceberg::spec::{MetadataLog, SnapshotReference, TableMetadata};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::rest;
use crate::tables::source::SourceState;
use crate::tables::source::log::{digest, places, refusal};
use crate::tables::transactional::{is_iceberg_metadata, is_of_iceberg_log};

pub const FOLDER: &str = "metadata";
const HINT: &str = "version-hint.text";
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

pub(super) struct Metadata {
    pub table: TableMetadata,
    pub branches: Vec<String>,
    /// Where the table is now, which is not where `table` says if it has been moved.
    pub root: String,
    pub state: SourceState,
}

/// The parts of a metadata file that are wanted by themselves, or that [`TableMetadata`] keeps private.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Outline {
    table_uuid: Option<String>,
    refs: Option<HashMap<String, SnapshotReference>>,
    last_updated_ms: Option<i64>,
    metadata_log: Option<Vec<MetadataLog>>,
}

/// A table's metadata files, from the lowest number.
struct Listing(Vec<MetadataFile>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct MetadataFile {
    number: u64,
    place: String,
    written: DateTime<Utc>,
}

/// Whether `path` is a table's name in a catalog, or one of its metadata files.
pub fn is_named_directly(path: &str) -> bool {
    path.starts_with(rest::SCHEME) || path.rsplit('/').next().is_some_and(is_iceberg_metadata)
}

pub fn is_root(path: &str) -> Result<bool, Failure> {
    places::has_any(path, FOLDER, is_of_iceberg_log)
}

pub fn poll(path: &str) -> Result<SourceState, Failure> {
    match path.strip_prefix(rest::SCHEME) {
        Some(name) => Ok(rest::load_table(name)?.state()),
        None => Listing::of(path).map(|listing| listing.state()),
    }
}

impl Metadata {
    pub fn load(definition: &TableDefinition) -> Result<Metadata, Failure> {
        let path = &definition.path;
        if let Some(name) = path.strip_prefix(rest::SCHEME) {
            let loaded = rest::load_table(name)?;
            return Metadata::parse(path, loaded.metadata.get().as_bytes(), loaded.state());
        }
        let listing = Listing::of(path)?;
        let names_commit = definition.snapshot.as_ref().is_some_and(|name| name.parse::<i64>().is_ok());
        let needs_proof = !(definition.newest_metadata || names_commit || is_named_directly(path));
        let (latest, json) = listing.read_latest(path, needs_proof)?;
        Metadata::parse(latest, &json, listing.state())
    }

    fn parse(place: &str, json: &[u8], state: SourceState) -> Result<Metadata, Failure> {
        let (table, outline): (TableMetadata, Outline) = (parse_table(place, json)?, parse(place, json)?);
        let branches = outline.refs.into_iter().flatten().filter(|(_, it)| it.is_branch()).map(|(name, _)| name);
        let found_in = place.rsplit_once('/').and_then(|(folder, _)| folder.strip_suffix(FOLDER)?.strip_suffix('/'));
        // Metadata that is kept away from its table does not show where that is.
        let usual_folder = places::of_uri(&format!("{}/{FOLDER}", table.location()));
        let is_in_table =
            table.properties().get("write.metadata.path").is_none_or(|it| places::of_uri(it) == usual_folder);
        let root = places::of_uri(found_in.filter(|_| is_in_table).unwrap_or(table.location()));
        Ok(Metadata { table, branches: branches.collect(), root, state })
    }
}

impl Listing {
    fn of(path: &str) -> Result<Listing, Failure> {
        if is_named_directly(path) {
            return Ok(Listing(vec![MetadataFile { number: 0, place: path.to_owned(), written: DateTime::default() }]));
        }
        let folder = places::join(path, FOLDER);
        let mut files =
            Vec::from_iter(places::list(&folder, is_iceberg_metadata)?.into_iter().map(|(name, written)| {
                let digits = name.trim_start_matches('v').split(['-', '.']).next();
                let number = digits.and_then(|digits| digits.parse().ok()).unwrap_or_default();
                MetadataFile { number, place: places::join(&folder, &name), written }
            }));
        // A writer with no catalog drafts each file under a UUID, which may start with digits, and then renames it.
        files.retain(|file| !file.is_draft());
        files.sort_unstable();
        Ok(Listing(files))
    }

    fn state(&self) -> SourceState {
        SourceState(digest(&Vec::from_iter(self.0.iter().map(|file| (&file.place, file.written)))))
    }

    /// The place and the contents of the current metadata file.
    fn read_latest(&self, root: &str, needs_proof: bool) -> Result<(&str, Bytes), Failure> {
        let (latest, earlier) = self.0.split_last().ok_or_else(|| refusal(root, "its metadata files are gone"))?;
        let ambiguous = |rival: &MetadataFile| {
            let advice = format!("name the table as {}NAMESPACE.TABLE, or give one of them as its path", rest::SCHEME);
            refusal(
                root,
                format!("only its catalog knows whether {} or {} is current: {advice}", latest.place, rival.place),
            )
        };
        // Of two writers that commit at once, one fails.
        if let Some(rival) = earlier.last().filter(|rival| rival.number == latest.number) {
            return Err(ambiguous(rival));
        }
        let hinted = self.hinted(root, latest)?;
        if let Some(rival) = hinted.filter(|&hinted| hinted != latest) {
            return Err(ambiguous(rival));
        }
        // A table that is dropped and created again in the same place counts from zero. One that its catalog has set back
        // counts on from an earlier number, and so has two files of each number since.
        let json = latest.read()?;
        let ours: Outline = parse(&latest.place, &json)?;
        let by_number = || earlier.chunk_by(|a, b| a.number == b.number);
        let twins = by_number().take(1).chain(by_number().rfind(|files| files.len() > 1));
        let newest = earlier.iter().filter(|file| file.written > latest.written).max_by_key(|file| file.written);
        for rival in twins.filter(|files| files.len() > 1).flatten().chain(newest) {
            let theirs: Outline = parse(&rival.place, &rival.read()?)?;
            let is_ancestor = ours.metadata_log.iter().flatten().any(|it| it.metadata_file.ends_with(rival.name()));
            if ours.table_uuid != theirs.table_uuid || (theirs.last_updated_ms > ours.last_updated_ms && !is_ancestor) {
                return Err(ambiguous(rival));
            }
        }
        if needs_proof && hinted.is_none() && !latest.is_committed_by_name() {
            return Err(refusal(
                root,
                format!(
                    "only its catalog knows whether {} was committed: name the table as {}NAMESPACE.TABLE, give the path \
                     of its current metadata file, or give --newest-metadata (`newest_metadata` in Python and HTTP), \
                     which follows the newest file even if its commit failed",
                    latest.place,
                    rest::SCHEME
                ),
            ));
        }
        Ok((&latest.place, json))
    }

    /// The file that the table's hint names, by its number or its name. Where names commit, it can only lag.
    fn hinted(&self, root: &str, latest: &MetadataFile) -> Result<Option<&MetadataFile>, Failure> {
        let place = places::join(root, &format!("{FOLDER}/{HINT}"));
        if latest.is_committed_by_name() || is_named_directly(root) || places::look_up(&place)?.is_none() {
            return Ok(None);
        }
        let bytes = places::read(&place)?;
        let hint = str::from_utf8(&bytes).unwrap_or_default().trim();
        let stem = hint.rsplit('/').next().and_then(|name| name.split('.').next());
        Ok(self.0.iter().rfind(|file| hint.parse() == Ok(file.number) || file.name().split('.').next() == stem))
    }
}

impl MetadataFile {
    fn name(&self) -> &str {
        self.place.rsplit('/').next().unwrap_or_default()
    }

    /// With no catalog, a file is committed by getting a name such as `v7`.
    fn is_committed_by_name(&self) -> bool {
        self.name().starts_with('v')
    }

    fn is_draft(&self) -> bool {
        self.name().split('.').next().is_some_and(|stem| uuid::Uuid::try_parse(stem).is_ok())
    }

    fn read(&self) -> Result<Bytes, Failure> {
        let (stored, mut json) = (places::read(&self.place)?, Vec::new());
        if !stored.starts_with(&GZIP_MAGIC) {
            return Ok(stored);
        }
        MultiGzDecoder::new(&stored[..]).read_to_end(&mut json).map_err(|error| refusal(&self.place, error))?;
        Ok(json.into())
    }
}

/// A snapshot from before the table left format 1 has no sequence number, which means 0. The library demands one.
fn parse_table(place: &str, json: &[u8]) -> Result<TableMetadata, Failure> {
    parse(place, json).or_else(|failure| {
        let mut table: serde_json::Value = parse(place, json)?;
        let snapshots = table.get_mut("snapshots").and_then(|it| it.as_array_mut()).into_iter().flatten();
        for snapshot in snapshots.filter_map(|it| it.as_object_mut()) {
            snapshot.entry("sequence-number").or_insert(0.into());
        }
        serde_json::from_value(table).map_err(|_| failure)
    })
}

fn parse<T: DeserializeOwned>(place: &str, json: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(json).map_err(|error| match error.is_eof() {
        true => Failure::Transient(format!("{place} is cut short, or is still being written")),
        false => Failure::Permanent(format!("cannot read {place} as metadata in the Iceberg format: {error}")),
    })
}
