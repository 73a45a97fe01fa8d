//! Lists the data files and delete files of an Iceberg snapshot, and opens them.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::sync::Arc;

use apache_avro::types::Value;
use firstlight_model::Failure;
use iceberg::spec::{
    DataContentType, ManifestContentType, ManifestFile, ManifestList, NameMapping, NestedFieldRef, PrimitiveType,
    SchemaRef, Snapshot, Transform,
};

use super::columns::{columns_of, value_of};
use super::manifest_file::{Manifest, Record, integer_of};
use super::metadata::Metadata;
use crate::tables::Table;
use crate::tables::inspection::in_parallel;
use crate::tables::logged::{LogFormat, LogSchema, LoggedFile, PartitionValue};
use crate::tables::source::log::{Root, places, refusal};

/// The field id of the column in which a position delete names its data file.
pub(super) const DELETED_FILE_ID: i32 = 2_147_483_546;

/// The statuses of a manifest's entry.
const EXISTING: u8 = 0;
const ADDED: u8 = 1;
const DELETED: u8 = 2;

/// The files of one table, as one of its schemas has them read.
pub(super) struct Files {
    pub metadata: Metadata,
    pub schema: SchemaRef,
    name_mapping: NameMapping,
}

/// What is needed of a live entry of a manifest. The whole has the bounds of every column, which would take gigabytes.
pub(super) struct Entry {
    pub content: DataContentType,
    /// The file's name in the manifests, and in position deletes.
    pub uri: String,
    /// The file's name in an index.
    pub path: String,
    pub size_bytes: u64,
    pub rows: u64,
    pub sequence: i64,
    /// Names the commit that added the file: its sequence number or, since format 1 has none, its snapshot's id.
    pub added_by: i64,
    /// `None` if the file's partition spec divides nothing.
    pub partition: Option<Partition>,
    /// The columns that the partition fixes.
    pub partition_values: Vec<(String, PartitionValue)>,
    /// The one data file that a file of position deletes is about, if that is known.
    pub referenced_uri: Option<String>,
    /// The offset and the length of a deletion vector.
    pub vector: Option<(u64, u64)>,
    /// The columns that an equality delete compares.
    pub equality_ids: Vec<i32>,
    /// The bounds of those columns that any equality delete compares, where they have no NULL.
    pub key_bounds: HashMap<i32, [Bound; 2]>,
}

/// The id of a partition spec, and a value for each of its fields.
pub(super) type Partition = (i32, Vec<PartitionValue>);

/// A bound of a type whose order no writer gets wrong.
#[derive(PartialEq, PartialOrd)]
pub(super) enum Bound {
    Integer(i64),
    Text(String),
}

impl Files {
    pub fn new(metadata: Metadata, schema: SchemaRef) -> Result<Files, Failure> {
        let mapping = metadata.table.properties().get("schema.name-mapping.default").map_or("[]", String::as_str);
        let unreadable = |error| refusal(&metadata.root, format!("its name mapping is malformed: {error}"));
        Ok(Files { name_mapping: serde_json::from_str(mapping).map_err(unreadable)?, metadata, schema })
    }

    /// The table's root, with these of its columns.
    pub fn root_with(&self, fields: &[NestedFieldRef]) -> Result<Root, Failure> {
        let Metadata { table, root, .. } = &self.metadata;
        let columns = columns_of(fields, &Vec::from_iter(self.name_mapping.fields()));
        let schema = LogSchema { format: LogFormat::Iceberg, columns: columns.map_err(|why| refusal(root, why))? };
        Ok(Root { place: root.clone(), table_id: table.uuid().to_string(), schema: Arc::new(schema) })
    }

    /// These columns of every row of one file, as a table.
    pub fn open(&self, entry: &Entry, fields: &[NestedFieldRef]) -> Result<Table, Failure> {
        let logged = LoggedFile { partition_values: entry.partition_values.clone(), ..LoggedFile::default() };
        self.root_with(fields)?.table_of(entry.path.clone(), entry.size_bytes, logged)
    }

    pub fn entries_of(&self, snapshot: &Snapshot) -> Result<Vec<Entry>, Failure> {
        if snapshot.encryption_key_id().is_some() {
            return Err(refusal(&self.metadata.root, "it is encrypted, which is not supported"));
        }
        let (uri, version) = (snapshot.manifest_list(), self.metadata.table.format_version());
        let list = ManifestList::parse_with_version(&self.read(uri)?, version).map_err(|it| self.malformed(uri, it))?;
        let read_all = |content, keys: &HashSet<i32>| {
            let manifests = Vec::from_iter(list.entries().iter().filter(|manifest| manifest.content == content));
            in_parallel(&manifests, |manifest| self.entries_in(manifest, keys))
        };
        let deletes = read_all(ManifestContentType::Deletes, &HashSet::new())?;
        let keys = deletes.iter().flatten().flat_map(|entry| entry.equality_ids.clone()).collect();
        Ok(read_all(ManifestContentType::Data, &keys)?.into_iter().chain(deletes).flatten().collect())
    }

    /// A manifest's live entries, with the bounds of the columns `keys`.
    fn entries_in(&self, listed: &ManifestFile, keys: &HashSet<i32>) -> Result<Vec<Entry>, Failure> {
        let malformed = |error| self.malformed(&listed.manifest_path, error);
        let bytes = self.read(&listed.manifest_path)?;
        let manifest = Manifest::open(&bytes).map_err(malformed)?;
        let mut entries = Vec::new();
        for entry in manifest.entries().map_err(malformed)? {
            entries.extend(self.live_entry(listed, &manifest, &entry.map_err(malformed)?, keys)?);
        }
        Ok(entries)
    }

    /// `None` if the entry records the removal of a file.
    fn live_entry(
        &self,
        listed: &ManifestFile,
        manifest: &Manifest,
        entry: &Value,
        keys: &HashSet<i32>,
    ) -> Result<Option<Entry>, Failure> {
        let lacks = |field: &str| self.malformed(&listed.manifest_path, format!("an entry has no valid {field}"));
        let entry = Record::of(entry).ok_or_else(|| lacks("fields"))?;
        match entry.integer::<u8>("status") {
            Some(EXISTING | ADDED) => {}
            Some(DELETED) => return Ok(None),
            _ => return Err(lacks("status")),
        }
        let file = entry.record("data_file").ok_or_else(|| lacks("data_file"))?;
        let uri = file.text("file_path").ok_or_else(|| lacks("file_path"))?;
        let count = |field: &str| file.integer::<u64>(field).ok_or_else(|| lacks(field));
        let content =
            DataContentType::try_from(file.integer::<i32>("content").unwrap_or(0)).map_err(|_| lacks("content"))?;
        let values = self.partition_of(manifest, file).ok_or_else(|| lacks("partition"))?;
        let constants = manifest.partition_fields.iter().zip(&values).filter_map(|((field, _), value)| {
            let column = self.schema.as_struct().field_by_id(field.source_id)?;
            let is_fixed = field.transform == Transform::Identity && content == DataContentType::Data;
            is_fixed.then(|| (column.name.clone(), value.clone()))
        });
        let equality_ids: Option<Vec<i32>> = file.items("equality_ids").iter().map(integer_of).collect();
        let equality_ids = equality_ids.ok_or_else(|| lacks("equality_ids"))?;
        let null_counts = file.by_column("null_value_counts");
        let has_no_null = |id: &&i32| null_counts.get(id).copied().and_then(integer_of) == Some(0_i64);
        let stored_bounds = ["lower_bounds", "upper_bounds"].map(|name| file.by_column(name));
        let bounds_of = |id: i32| {
            let [lower, upper] = stored_bounds.each_ref().map(|bounds| self.bound_of(id, bounds.get(&id)?));
            Some([lower?, upper?])
        };
        let without_nulls = keys.iter().chain(&equality_ids).filter(has_no_null);
        let sequence = entry.integer("sequence_number").unwrap_or(listed.sequence_number);
        Ok(Some(Entry {
            content,
            uri: uri.to_owned(),
            path: self.path_of(uri)?,
            size_bytes: count("file_size_in_bytes")?,
            rows: count("record_count")?,
            sequence,
            added_by: match sequence {
                0 => entry.integer("snapshot_id").unwrap_or(listed.added_snapshot_id),
                _ => sequence,
            },
            partition_values: constants.collect(),
            partition: (!values.is_empty()).then_some((listed.partition_spec_id, values)),
            referenced_uri: file.text("referenced_data_file").map(str::to_owned).or_else(|| {
                match bounds_of(DELETED_FILE_ID)? {
                    [Bound::Text(first), Bound::Text(last)] if first == last => Some(first),
                    _ => None,
                }
            }),
            vector: self.vector_in(file, uri)?,
            key_bounds: without_nulls.filter_map(|&id| Some((id, bounds_of(id)?))).collect(),
            equality_ids,
        }))
    }

    /// The file's value for each of the manifest's partition fields.
    fn partition_of(&self, manifest: &Manifest, file: Record) -> Option<Vec<PartitionValue>> {
        let values = manifest.partition_fields.iter().map(|(field, position)| {
            let keeps_type = matches!(field.transform, Transform::Identity | Transform::Truncate(_));
            value_of(file.record("partition")?.at(*position)?, self.type_of(field.source_id).filter(|_| keeps_type))
        });
        values.collect()
    }

    /// The type of a column at any depth, which may have been dropped.
    fn type_of(&self, column: i32) -> Option<&PrimitiveType> {
        let mut schemas = [&self.schema].into_iter().chain(self.metadata.table.schemas_iter());
        schemas.find_map(|schema| schema.field_by_id(column))?.field_type.as_primitive_type()
    }

    fn bound_of(&self, column: i32, stored: &Value) -> Option<Bound> {
        use PrimitiveType::{Int, Long, Time, Timestamp, TimestampNs, Timestamptz, TimestamptzNs};
        let Value::Bytes(bytes) = stored else { return None };
        let of_type = if column == DELETED_FILE_ID { &PrimitiveType::String } else { self.type_of(column)? };
        Some(match of_type {
            PrimitiveType::String => Bound::Text(str::from_utf8(bytes).ok()?.to_owned()),
            Int | Long if bytes.len() == 4 => Bound::Integer(i32::from_le_bytes(bytes[..].try_into().ok()?).into()),
            // A date may be promoted to a timestamp, which has another unit. Its bound has four bytes, and is not used.
            Int | Long | Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs => {
                Bound::Integer(i64::from_le_bytes(bytes[..].try_into().ok()?))
            }
            _ => return None,
        })
    }

    /// Where the file has its deletion vector, if it is one. Fails unless it is that, or plain Parquet.
    fn vector_in(&self, file: Record, uri: &str) -> Result<Option<(u64, u64)>, Failure> {
        let format = file.text("file_format").unwrap_or("of no format").to_uppercase();
        let kind = match (format.as_str(), file.integer("content_offset").zip(file.integer("content_size_in_bytes"))) {
            _ if file.get("key_metadata").is_some() => "encrypted",
            ("PARQUET", _) => return Ok(None),
            ("PUFFIN", Some(range)) => return Ok(Some(range)),
            (other, _) => other,
        };
        Err(refusal(
            &self.metadata.root,
            format!("{uri} is {kind}, which is not supported: rewrite it as plain Parquet"),
        ))
    }

    fn read(&self, uri: &str) -> Result<bytes::Bytes, Failure> {
        places::read(&places::join(&self.metadata.root, &self.path_of(uri)?))
    }

    fn path_of(&self, uri: &str) -> Result<String, Failure> {
        places::path_of(uri, &places::of_uri(self.metadata.table.location()), &self.metadata.root)
    }

    fn malformed(&self, uri: &str, error: impl Display) -> Failure {
        refusal(&self.metadata.root, format!("{uri} is malformed: {error}"))
    }
}
