//! Lists the data files and delete files of an Iceberg snapshot, and opens them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use firstlight_model::Failure;
use iceberg::spec::{
    DataContentType, DataFile, DataFileFormat, Manifest, ManifestContentType, ManifestFile, ManifestList, NameMapping,
    NestedFieldRef, PrimitiveLiteral, SchemaRef, Snapshot, Transform,
};

use super::columns::{columns_of, value_of};
use super::metadata::Metadata;
use crate::tables::Table;
use crate::tables::inspection::in_parallel;
use crate::tables::logged::{LogFormat, LogSchema, LoggedFile, PartitionValue};
use crate::tables::source::log::{Root, places, refusal};

/// The field id of the column in which a position delete names its data file.
pub(super) const DELETED_FILE_ID: i32 = 2_147_483_546;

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
        let manifest = Manifest::parse_avro(&self.read(&listed.manifest_path)?).map_err(malformed)?;
        let spec = manifest.metadata().partition_spec();
        let types = spec.partition_type(manifest.metadata().schema()).map_err(malformed)?;
        let mut entries = Vec::new();
        for entry in manifest.entries().iter().filter(|entry| entry.is_alive()) {
            let file = entry.data_file();
            let values = file.partition().iter().zip(types.fields()).map(|(value, it)| value_of(value, &it.field_type));
            let values = values.collect::<Result<Vec<_>, _>>().map_err(malformed)?;
            let constants = spec.fields().iter().zip(&values).filter_map(|(field, value)| {
                let column = self.schema.as_struct().field_by_id(field.source_id)?;
                let is_fixed = field.transform == Transform::Identity && file.content_type() == DataContentType::Data;
                is_fixed.then(|| (column.name.clone(), value.clone()))
            });
            let equality_ids = file.equality_ids().unwrap_or_default();
            let without_nulls =
                keys.iter().chain(&equality_ids).filter(|id| file.null_value_counts().get(id) == Some(&0));
            entries.push(Entry {
                content: file.content_type(),
                uri: file.file_path().to_owned(),
                path: self.path_of(file.file_path())?,
                size_bytes: file.file_size_in_bytes(),
                rows: file.record_count(),
                sequence: entry.sequence_number().unwrap_or(listed.sequence_number),
                partition_values: constants.collect(),
                partition: (!spec.is_unpartitioned()).then_some((listed.partition_spec_id, values)),
                referenced_uri: file.referenced_data_file().or_else(|| match bounds_of(file, DELETED_FILE_ID)? {
                    [Bound::Text(first), Bound::Text(last)] if first == last => Some(first),
                    _ => None,
                }),
                vector: self.vector_in(file)?,
                key_bounds: without_nulls.filter_map(|&id| Some((id, bounds_of(file, id)?))).collect(),
                equality_ids,
            });
        }
        Ok(entries)
    }

    /// Where the file has its deletion vector, if it is one. Fails unless it is that, or plain Parquet.
    fn vector_in(&self, file: &DataFile) -> Result<Option<(u64, u64)>, Failure> {
        let kind = match (file.file_format(), file.content_offset().zip(file.content_size_in_bytes())) {
            _ if file.key_metadata().is_some() => "encrypted".to_owned(),
            (DataFileFormat::Parquet, _) => return Ok(None),
            (DataFileFormat::Puffin, Some((offset, bytes))) => return Ok(Some((offset as u64, bytes as u64))),
            (other, _) => other.to_string().to_uppercase(),
        };
        let why = format!("{} is {kind}, which is not supported: rewrite it as plain Parquet", file.file_path());
        Err(refusal(&self.metadata.root, why))
    }

    fn read(&self, uri: &str) -> Result<bytes::Bytes, Failure> {
        places::read(&places::join(&self.metadata.root, &self.path_of(uri)?))
    }

    fn path_of(&self, uri: &str) -> Result<String, Failure> {
        places::path_of(uri, &places::of_uri(self.metadata.table.location()), &self.metadata.root)
    }

    fn malformed(&self, uri: &str, error: iceberg::Error) -> Failure {
        refusal(&self.metadata.root, format!("{uri} is malformed: {error}"))
    }
}

fn bounds_of(file: &DataFile, column: i32) -> Option<[Bound; 2]> {
    let [lower, upper] = [file.lower_bounds(), file.upper_bounds()].map(|bounds| {
        let bound = bounds.get(&column)?;
        match bound.literal() {
            // A date may be promoted to a timestamp, which has another unit.
            _ if bound.data_type() == &iceberg::spec::PrimitiveType::Date => None,
            PrimitiveLiteral::Int(integer) => Some(Bound::Integer((*integer).into())),
            PrimitiveLiteral::Long(integer) => Some(Bound::Integer(*integer)),
            PrimitiveLiteral::String(text) => Some(Bound::Text(text.clone())),
            _ => None,
        }
    });
    Some([lower?, upper?])
}
