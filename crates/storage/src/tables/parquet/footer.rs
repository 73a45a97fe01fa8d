//! Parses Parquet footers, and caches them for the whole process. The key includes the file's size and fingerprint, so
//! a stale footer is never found.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use firstlight_model::Failure;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::Type;
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, PageIndexPolicy, ParquetMetaData, ParquetStatisticsPolicy::SkipAll,
};
use quick_cache::Weighter;
use quick_cache::sync::{Cache, GuardResult};

use super::guarded;
use super::nesting::DepthChecked;
use super::renaming::renamed;
use crate::objects::{WAIT_CHECK_PERIOD, WaitingPool, check_wait};
use crate::tables::column_names::find_field;
use crate::tables::files::{FileIdentity, OpenFile};
use crate::tables::index::Block;
use crate::tables::logged::LogColumn;
use crate::tables::types::TIMESTAMP;

const CACHE_BYTES: u64 = 64 << 20;

/// This is kept low because the cache makes a shard for each 32 expected entries, and rejects an entry larger than a
/// shard.
const EXPECTED_FOOTERS: usize = 64;

/// A file, and whether the footer includes its page index.
type FooterKey = (FileIdentity, bool);

static CACHE: LazyLock<Cache<FooterKey, ArrowReaderMetadata, ByMemory>> =
    LazyLock::new(|| Cache::with_weighter(EXPECTED_FOOTERS, CACHE_BYTES, ByMemory));

#[derive(Clone)]
struct ByMemory;

impl Weighter<FooterKey, ArrowReaderMetadata> for ByMemory {
    fn weight(&self, _: &FooterKey, footer: &ArrowReaderMetadata) -> u64 {
        footer.metadata().memory_size() as u64
    }
}

/// Evicts the footer of each file that `is_gone`.
pub fn evict_footers(is_gone: impl Fn(&std::path::Path) -> bool) {
    CACHE.retain(|(file, _), _| !is_gone(&file.path));
}

/// Keeps the cache of footers within `bytes`.
pub fn limit_cached_footers(bytes: u64) {
    CACHE.set_capacity(bytes.min(CACHE_BYTES));
}

/// Reads the footer with its statistics and page counts. Indexing needs these once, so they are not cached.
pub fn for_indexing(file: &OpenFile, with_page_index: bool) -> Result<ArrowReaderMetadata, ParquetError> {
    let footer = ArrowReaderMetadata::load(
        &DepthChecked(file),
        options().with_encoding_stats_as_mask(false).with_offset_index_policy(page_index(with_page_index)),
    )?;
    adapt(file, &footer)
}

/// Returns the footer without statistics, from the cache if possible. While another reader loads it, this one waits as if
/// for the store: it gives up its compute thread, and hears of a cancel.
pub fn for_decoding(file: &OpenFile, with_page_index: bool) -> Result<ArrowReaderMetadata, ParquetError> {
    let key = (file.identity().clone(), with_page_index);
    loop {
        match CACHE.get_value_or_guard(&key, Some(WAIT_CHECK_PERIOD)) {
            GuardResult::Value(footer) => return Ok(footer),
            GuardResult::Guard(slot) => return load(file, with_page_index).inspect(|it| _ = slot.insert(it.clone())),
            GuardResult::Timeout => check_wait().map_err(|stop| ParquetError::External(Box::new(stop)))?,
        }
    }
}

/// Like [`for_decoding`], but only the one reader that loads the footer takes a thread.
pub async fn for_prefetching(file: &OpenFile, with_page_index: bool) -> Result<ArrowReaderMetadata, Failure> {
    static LOADERS: WaitingPool = WaitingPool::new();
    let (key, file) = ((file.identity().clone(), with_page_index), file.clone());
    CACHE.get_or_insert_async(&key, LOADERS.run(move || guarded(&file, || load(&file, with_page_index)))).await
}

fn load(file: &OpenFile, with_page_index: bool) -> Result<ArrowReaderMetadata, ParquetError> {
    let options = options().with_column_stats_policy(SkipAll).with_offset_index_policy(page_index(with_page_index));
    adapt(file, &ArrowReaderMetadata::load(&DepthChecked(file), options)?)
}

/// The row group that holds a block, and the block's first row in it.
pub fn group_of(metadata: &ParquetMetaData, block: Block) -> Result<(usize, usize), ParquetError> {
    let (mut group, mut first_row) = (0, block.start as usize);
    while first_row >= metadata.row_group_num_rows(group)? {
        first_row -= metadata.row_group_num_rows(group)?;
        group += 1;
    }
    Ok((group, first_row))
}

/// Roughly what a column of a row group takes once it is decoded. Only newer writers say how long its strings are, which
/// a dictionary or a shared prefix hides.
pub fn decoded_bytes(column: &ColumnChunkMetaData) -> u64 {
    column.uncompressed_size().max(column.unencoded_byte_array_data_bytes().unwrap_or(0)).max(0) as u64
}

/// Types come from the Parquet schema. The writer's embedded Arrow schema adds only in-memory layouts, which we choose
/// ourselves, and durations, which [`retype`] restores.
fn options() -> ArrowReaderOptions {
    ArrowReaderOptions::new().with_skip_arrow_metadata(true)
}

/// The page index can be larger than the footer, and helps only in reading part of a row group.
fn page_index(is_wanted: bool) -> PageIndexPolicy {
    if is_wanted { PageIndexPolicy::Optional } else { PageIndexPolicy::Skip }
}

/// The positions among the file's top-level columns of those of `fields` that it holds, in the file's order.
pub fn roots_of(footer: &ArrowReaderMetadata, fields: &[FieldRef]) -> Vec<usize> {
    let roots = fields.iter().filter_map(|field| Some(find_field(footer.schema().fields(), field.name())?.0));
    BTreeSet::from_iter(roots).into_iter().collect()
}

/// For each top-level column, its leaf index, or `None` if it is nested.
pub fn flat_leaves(metadata: &ParquetMetaData) -> Vec<Option<usize>> {
    let schema = metadata.file_metadata().schema_descr();
    let mut leaves = vec![None; schema.root_schema().get_fields().len()];
    for (leaf, column) in schema.columns().iter().enumerate() {
        if column.path().parts().len() == 1 && column.max_rep_level() == 0 {
            leaves[schema.get_column_root_idx(leaf)] = Some(leaf);
        }
    }
    leaves
}

/// The footer with the names and the types that a table knows the file's columns by.
fn adapt(file: &OpenFile, footer: &ArrowReaderMetadata) -> Result<ArrowReaderMetadata, ParquetError> {
    match file.log_schema().filter(|log| !log.columns.iter().all(LogColumn::is_unmapped)) {
        Some(log) => {
            retype(&ArrowReaderMetadata::try_new(renamed(footer.metadata(), &log.columns)?.into(), options())?)
        }
        None => retype(footer),
    }
}

/// Corrects two of the types that the `parquet` crate infers.
///
/// `INT96` is read in microseconds, because in nanoseconds, the default, the year 9999 would overflow. Durations are
/// stored as plain integers, so their type and unit are taken from the writer's Arrow schema.
fn retype(footer: &ArrowReaderMetadata) -> Result<ArrowReaderMetadata, ParquetError> {
    let written =
        parquet_to_arrow_schema(footer.parquet_schema(), footer.metadata().file_metadata().key_value_metadata());
    let written = written.map_or_else(|_| footer.schema().clone(), Arc::new);
    let mut leaves = footer.parquet_schema().columns().iter().map(|leaf| leaf.physical_type());
    let fields = footer.schema().fields().iter().zip(written.fields());
    let fields = fields.map(|(read, written)| with_int96_in_micros(&with_durations(read, written), &mut leaves));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    ArrowReaderMetadata::try_new(with_total_rows(footer.metadata()), options().with_schema(schema))
}

/// Some writers leave a file's total of rows at zero, to which the `parquet` crate would cut every batch.
fn with_total_rows(metadata: &Arc<ParquetMetaData>) -> Arc<ParquetMetaData> {
    let (file, groups) = (metadata.file_metadata(), metadata.row_groups());
    if file.num_rows() != 0 {
        return metadata.clone();
    }
    let file = FileMetaData::new(
        file.version(),
        groups.iter().map(|group| group.num_rows()).fold(0, i64::saturating_add),
        file.created_by().map(String::from),
        file.key_value_metadata().cloned(),
        file.schema_descr_ptr(),
        file.column_orders().cloned(),
    );
    Arc::new(ParquetMetaData::new(file, groups.to_vec()))
}

/// Copies `field`, with a timestamp in microseconds for each `INT96` leaf. It takes its own leaves' types from `leaves`.
fn with_int96_in_micros(field: &Field, leaves: &mut dyn Iterator<Item = Type>) -> Field {
    use DataType::*;
    let data_type = match field.data_type() {
        List(item) => List(with_int96_in_micros(item, leaves).into()),
        Map(entries, is_sorted) => Map(with_int96_in_micros(entries, leaves).into(), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(|field| with_int96_in_micros(field, leaves)).collect()),
        _ if leaves.next() == Some(Type::INT96) => TIMESTAMP,
        other => other.clone(),
    };
    field.clone().with_data_type(data_type)
}

/// Copies `read`, with a duration type wherever `written` has one.
fn with_durations(read: &FieldRef, written: &FieldRef) -> Field {
    use DataType::*;
    let data_type = match (read.data_type(), written.data_type()) {
        (Int64, Duration(unit)) => Duration(*unit),
        (_, Dictionary(_, values)) => return with_durations(read, &Field::new("", (**values).clone(), true).into()),
        (
            List(read),
            List(written) | LargeList(written) | FixedSizeList(written, _) | ListView(written) | LargeListView(written),
        ) => List(with_durations(read, written).into()),
        (Map(read, is_sorted), Map(written, _)) => Map(with_durations(read, written).into(), *is_sorted),
        (Struct(read), Struct(written)) => {
            Struct(read.iter().zip(written).map(|(read, written)| with_durations(read, written)).collect())
        }
        (other, _) => other.clone(),
    };
    read.as_ref().clone().with_data_type(data_type)
}
