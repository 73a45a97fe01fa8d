//! Reads a snapshot of an Iceberg table. The `iceberg` crate parses its metadata and its lists of manifests.
//!
//! | Module | Role |
//! | --- | --- |
//! | `metadata`, `rest` | finds the table's current metadata: in its folder, or through a catalog |
//! | `manifests`, `manifest_file` | lists a snapshot's data files and delete files |
//! | `columns` | its schema and its partition values |
//! | `deletes`, `equality` | which delete files apply to a data file, and which of its rows they delete |

mod columns;
mod deletes;
mod equality;
mod manifest_file;
mod manifests;
mod metadata;
mod rest;

use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;
use iceberg::spec::{DataContentType, SchemaRef, SnapshotRef};

use self::deletes::DeleteFiles;
use self::manifests::Files;
use self::metadata::Metadata;
pub(super) use self::metadata::{FOLDER as LOG_FOLDER, is_named_directly, is_root, poll};
use super::{Commit, DataFile, refusal};

pub(super) fn read(definition: &TableDefinition) -> Result<Commit, Failure> {
    let metadata = Metadata::load(definition)?;
    let (snapshot, schema) = match &definition.snapshot {
        Some(name) => named_snapshot(&metadata, name).map(|(snapshot, schema)| (Some(snapshot), schema))?,
        None => (metadata.table.current_snapshot().cloned(), metadata.table.current_schema().clone()),
    };
    let state = metadata.state;
    let files = Files::new(metadata, schema)?;
    let root = files.root_with(files.schema.as_struct().fields())?;
    let entries = snapshot.as_ref().map_or(Ok(Vec::new()), |snapshot| files.entries_of(snapshot))?;
    let (data, deletes) = entries.into_iter().partition(|entry| entry.content == DataContentType::Data);
    let deletes = DeleteFiles::new(files, data, deletes);
    let files = deletes.data.iter().map(|entry| DataFile {
        path: entry.path.clone(),
        size_bytes: entry.size_bytes,
        written: entry.added_by,
        partition_values: entry.partition_values.clone(),
        deletes_origin: deletes.origin_of(entry),
    });
    // Iceberg itself writes -1 for a table that has no snapshot yet.
    let name = snapshot.map_or(-1, |snapshot| snapshot.snapshot_id()).to_string();
    Ok(Commit { is_mirrored: false, name, state, root, files: files.collect(), deletes: Box::new(deletes) })
}

/// The snapshot that has this id, tag or branch, and its schema. Only a branch has the table's current one.
fn named_snapshot(metadata: &Metadata, name: &str) -> Result<(SnapshotRef, SchemaRef), Failure> {
    let table = &metadata.table;
    let snapshot = table.snapshot_for_ref(name).or_else(|| table.snapshot_by_id(name.parse().ok()?));
    let unknown = || refusal(&metadata.root, format!("it has no snapshot, tag or branch {name}, or that has expired"));
    let snapshot = snapshot.ok_or_else(unknown)?;
    let own_schema = snapshot.schema(table).ok().filter(|_| !metadata.branches.iter().any(|branch| branch == name));
    Ok((snapshot.clone(), own_schema.unwrap_or_else(|| table.current_schema().clone())))
}
