//! Reads a commit of a Delta Lake table. `delta_kernel` replays the log, and refuses the features that it does not know.

use std::collections::HashMap;
use std::error::Error;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use arrow::json::LineDelimitedWriter;
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::scan::StatsOptions;
use delta_kernel::schema::{self, PrimitiveType, StructType};
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{Engine, KernelError, KernelResult, Snapshot};
use delta_kernel_default_engine::DefaultEngineBuilder;
use delta_kernel_default_engine::executor::tokio::TokioMultiThreadExecutor;
use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use percent_encoding::percent_decode_str;
use roaring::RoaringBitmap;
use serde::Deserialize;
use tokio::runtime::Handle;
use url::Url;

use super::confinement::ConfinedEngine;
use super::{Commit, DataFile, Deletes, Root, deletion_vector, digest, places, refusal};
use crate::objects::{self, Address};
use crate::tables::TIMESTAMP;
use crate::tables::column_names::same_name;
use crate::tables::files::unlistable;
use crate::tables::inspection::in_parallel;
use crate::tables::logged::{LogColumn, LogFormat, LogSchema, LogType, PartitionValue};
use crate::tables::source::SourceState;

pub(super) const LOG_FOLDER: &str = "_delta_log";

/// The way to one table's log.
struct Log {
    place: String,
    url: Url,
    engine: ConfinedEngine,
}

/// A file that the replay of the log has left in the table.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ScanFile {
    path: String,
    size: u64,
    modification_time: i64,
    deletion_vector: Option<DeletionVectorDescriptor>,
    #[serde(default)]
    file_constant_values: FileConstants,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct FileConstants {
    /// By each column's stored name.
    partition_values: HashMap<String, Option<String>>,
}

struct DeletionVectors {
    log: Log,
    by_file: Vec<Option<DeletionVectorDescriptor>>,
}

/// Commits are numbered without gaps, so two look-ups tell whether the known one is the last, however long the log is.
pub(super) fn poll(definition: &TableDefinition, known_commit: Option<&str>) -> Result<SourceState, Failure> {
    let known: u64 = known_commit.and_then(|name| name.parse().ok()).unwrap_or_default();
    // Old commits are deleted first. So if the known one is still there afterwards, its successor had not been deleted.
    let is_behind = definition.snapshot.is_none() && fingerprint_of_commit(&definition.path, known + 1)?.is_some();
    state_of(&definition.path, known, is_behind)
}

fn state_of(root: &str, version: u64, is_behind: bool) -> Result<SourceState, Failure> {
    // Without its commit, nothing shows that a version is still the same table's, or its last.
    let fingerprint = fingerprint_of_commit(root, version)?.unwrap_or_else(rand::random);
    Ok(SourceState(digest(&(version, fingerprint, is_behind))))
}

fn fingerprint_of_commit(root: &str, version: u64) -> Result<Option<i128>, Failure> {
    let commit = places::look_up(&places::join(root, &format!("{LOG_FOLDER}/{version:020}.json")))?;
    Ok(commit.map(|file| file.fingerprint))
}

pub(super) fn read(definition: &TableDefinition) -> Result<Commit, Failure> {
    let log = Log::open(&definition.path)?;
    let mut builder = Snapshot::builder_for(&log.url);
    if let Some(name) = &definition.snapshot {
        let unnumbered = |_| refusal(&log.place, format!("--snapshot must be a version's number, and is {name:?}"));
        builder = builder.at_version(name.parse().map_err(unnumbered)?);
    }
    let snapshot = builder.build(&log.engine).map_err(|error| match (log.failure(error), &definition.snapshot) {
        (Failure::Permanent(why), Some(name)) => Failure::Permanent(format!("--snapshot {name}: {why}")),
        (failure, _) => failure,
    })?;
    let state = state_of(&definition.path, snapshot.version(), false)?;
    let configuration = snapshot.table_configuration();
    let columns = columns_of(&snapshot.schema(), configuration.column_mapping_mode());
    let columns = columns.map_err(|why| refusal(&log.place, why))?;
    let partitions = configuration.metadata().partition_columns();
    let partitions =
        Vec::from_iter(columns.iter().filter(|it| partitions.iter().any(|name| same_name(name, &it.name))));

    let (mut files, mut by_file) = (Vec::new(), Vec::new());
    for file in log.replay(snapshot.clone()).map_err(|error| log.failure(error))? {
        let value = |column: &&LogColumn| (column.name.clone(), file.file_constant_values.value_of(column));
        files.push(DataFile {
            path: log.path_of(&file.path)?,
            size_bytes: file.size,
            written: file.modification_time,
            partition_values: partitions.iter().map(value).collect(),
            deletes_origin: file
                .deletion_vector
                .as_ref()
                .map_or(0, |vector| digest(&(&vector.path_or_inline_dv, vector.offset))),
        });
        by_file.push(file.deletion_vector);
    }
    let root = Root {
        place: log.place.clone(),
        table_id: configuration.metadata().id().to_owned(),
        schema: Arc::new(LogSchema { format: LogFormat::Delta, columns }),
    };
    let mirrors = configuration.metadata().configuration().get("delta.universalFormat.enabledFormats");
    let is_mirrored = mirrors.is_some_and(|formats| formats.contains("iceberg"));
    let deletes = Box::new(DeletionVectors { log, by_file });
    Ok(Commit { name: snapshot.version().to_string(), state, is_mirrored, root, files, deletes })
}

impl Log {
    fn open(path: &str) -> Result<Log, Failure> {
        let place = places::of_uri(path);
        let (store, url): (Arc<dyn ObjectStore>, _) = match Address::parse(&place)? {
            Some(address) => (address.store().clone(), url_of_folder(&address)),
            None => {
                let allowed = fs::canonicalize(&place).and_then(|root| crate::secrets::check(&root).map(|()| root));
                let root = allowed.map_err(|error| unlistable(Path::new(&place), &error))?;
                (Arc::new(LocalFileSystem::new()), Url::from_directory_path(root).ok())
            }
        };
        let url = url.ok_or_else(|| refusal(path, "its path cannot be written as a URL"))?;
        // A store's connections belong to the runtime that opened them, so the kernel must not bring its own.
        let executor = TokioMultiThreadExecutor::new(objects::wait(async { Ok(Handle::current()) })?);
        let engine = DefaultEngineBuilder::new(store).with_task_executor(Arc::new(executor)).build();
        Ok(Log { place, url: url.clone(), engine: ConfinedEngine { inner: Arc::new(engine), root: url } })
    }

    fn replay(&self, snapshot: Arc<Snapshot>) -> KernelResult<Vec<ScanFile>> {
        let scan = snapshot.scan_builder().with_stats(StatsOptions::none()).without_row_transforms().build()?;
        let mut files = Vec::new();
        for batch in scan.scan_metadata(&self.engine)? {
            // The kernel's visitor of these rows hides where a deletion vector is, and so whether it has changed.
            let rows = ArrowEngineData::try_from_engine_data(batch?.scan_files.apply_selection_vector()?)?;
            let mut json = LineDelimitedWriter::new(Vec::new());
            json.write(rows.record_batch())?;
            for file in serde_json::Deserializer::from_slice(&json.into_inner()).into_iter() {
                files.push(file?);
            }
        }
        Ok(files)
    }

    /// The index's path for one of the log's, which has escapes, and is either relative or a URI.
    fn path_of(&self, logged: &str) -> Result<String, Failure> {
        let decode = |text| percent_decode_str(text).decode_utf8().map_err(|error| refusal(&self.place, error));
        let decoded = decode(logged)?;
        if !(decoded.starts_with('/') || decoded.starts_with("file:/") || decoded.contains("://")) {
            return Ok(decoded.into_owned());
        }
        places::path_of(&decoded, &places::of_uri(&decode(self.url.as_str())?), &self.place)
    }

    fn deleted_rows(&self, vector: &DeletionVectorDescriptor) -> Result<RoaringBitmap, Failure> {
        let Some(url) = vector.absolute_path(&self.url).map_err(|error| self.failure(error))? else {
            let inline = vector.read(self.engine.storage_handler(), &self.url);
            return deletion_vector::narrowed(&self.place, inline.map_err(|error| self.failure(error))?);
        };
        let offset = vector.offset.unwrap_or(1) as u64;
        let bytes = (vector.size_in_bytes as u64).saturating_add(deletion_vector::FRAME_BYTES);
        deletion_vector::read(&self.place, &self.path_of(url.as_str())?, offset, bytes, vector.cardinality as u64)
    }

    fn failure(&self, error: KernelError) -> Failure {
        let message = format!("cannot read the table in the Delta Lake format at {}: {error}", self.place);
        let mut causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
        let is_of_store = causes.any(|cause| cause.is::<object_store::Error>());
        match (error, Address::parse(&self.place)) {
            (KernelError::Backtraced { source, .. }, _) => self.failure(*source),
            (KernelError::FileNotFound(path), _) => Failure::file_gone(path),
            (KernelError::ObjectStore(error), Ok(Some(address))) => address.failure("read", error),
            (_, Ok(Some(_))) if is_of_store => Failure::Transient(message),
            _ => Failure::Permanent(message),
        }
    }
}

impl Deletes for DeletionVectors {
    fn rows_of(&self, files: &[usize]) -> Result<Vec<RoaringBitmap>, Failure> {
        in_parallel(files, |&file| self.by_file[file].as_ref().map_or(Ok([].into()), |it| self.log.deleted_rows(it)))
    }
}

impl FileConstants {
    fn value_of(&self, column: &LogColumn) -> PartitionValue {
        let mut values = self.partition_values.iter();
        match values.find(|(name, _)| column.stored_names.iter().any(|stored| same_name(stored, name))) {
            // The protocol has no empty string.
            Some((_, Some(text))) if !text.is_empty() => PartitionValue::Text(text.clone()),
            _ => PartitionValue::Null,
        }
    }
}

fn url_of_folder(address: &Address) -> Option<Url> {
    let mut url = Url::parse(&address.at(Default::default()).to_string()).ok()?;
    url.path_segments_mut().ok()?.clear().extend(address.key().parts()).push("");
    Some(url)
}

fn columns_of(fields: &StructType, mode: ColumnMappingMode) -> Result<Vec<LogColumn>, String> {
    let column = |field: &schema::StructField| {
        Ok(LogColumn {
            name: field.name.clone(),
            id: field.column_mapping_id().filter(|_| mode == ColumnMappingMode::Id).map(|id| id as i32),
            stored_names: vec![field.physical_name(mode).to_owned()],
            log_type: type_of(&field.name, &field.data_type, mode)?,
        })
    };
    fields.fields().map(column).collect()
}

fn type_of(column: &str, logged: &schema::DataType, mode: ColumnMappingMode) -> Result<LogType, String> {
    let inner = |logged| type_of(column, logged, mode);
    let unsupported = || Err(format!("the column {column} has the type {logged}, which is not supported"));
    let primitive = match logged {
        schema::DataType::Primitive(primitive) => primitive,
        schema::DataType::Struct(members) => return columns_of(members, mode).map(LogType::Struct),
        schema::DataType::Array(list) => return Ok(LogType::List(inner(&list.element_type)?.into())),
        schema::DataType::Map(map) => return Ok(LogType::Map([inner(&map.key_type)?, inner(&map.value_type)?].into())),
        _ => return unsupported(),
    };
    Ok(LogType::flat(match primitive {
        PrimitiveType::Boolean => DataType::Boolean,
        PrimitiveType::Byte => DataType::Int8,
        PrimitiveType::Short => DataType::Int16,
        PrimitiveType::Integer => DataType::Int32,
        PrimitiveType::Long => DataType::Int64,
        PrimitiveType::Float => DataType::Float32,
        PrimitiveType::Double => DataType::Float64,
        PrimitiveType::Decimal(decimal) => DataType::Decimal128(decimal.precision(), decimal.scale() as i8),
        PrimitiveType::String => DataType::Utf8,
        PrimitiveType::Binary => DataType::Binary,
        PrimitiveType::Date => DataType::Date32,
        PrimitiveType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        PrimitiveType::TimestampNtz => TIMESTAMP,
        PrimitiveType::Void => DataType::Null,
        _ => return unsupported(),
    }))
}
