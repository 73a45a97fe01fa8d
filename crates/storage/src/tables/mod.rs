//! Tables: files on disk or in an object store, indexed once and then read a block at a time.
//!
//! **A block of a [`Table`] yields the same batches on every node, every time, or it fails.** The index fixes each
//! file's size and fingerprint, each block's range, and each column's type. A read checks its file against the index
//! before it starts and after it ends, and depends on nothing else.
//!
//! Blocks are numbered in storage order: by path, with numbers compared numerically, and then by position in the file.
//! Together they hold every record once, and none has a weight of zero.
//! That position, the block's id, holds for one version only. Caches know a block by its name (`caches.rs`).
//!
//! `snapshot.rs` has one version of a table. To follow indexing, start at `indexing.rs`, and to follow a read, at
//! `reader.rs`. Both call into `parquet/` or `text/`, which do all their I/O through `files.rs`.

mod batches;
mod build;
mod caches;
mod column_files;
mod column_names;
mod continuation;
mod conversion;
mod decoded;
mod decoder;
mod dialect;
mod fetching;
mod file_list;
mod files;
mod globs;
mod index;
mod indexing;
mod inspection;
mod join;
mod listing;
mod logged;
mod names;
mod packed;
mod parquet;
mod partitions;
mod paths;
mod reader;
mod refresh;
mod remote;
mod sample;
mod saved;
mod scan_batch;
mod seal;
mod shared_read;
mod snapshot;
mod source;
mod stamps;
mod statistics;
mod superseded;
#[cfg(test)]
mod tests;
mod text;
mod transactional;
mod types;
mod walk;
mod zone_map;

pub use self::batches::BlockBatches;
pub(crate) use self::caches::BlockName;
pub use self::continuation::{continued_values, may_round};
pub use self::decoded::DecodedColumns;
pub use self::decoder::BATCH_ROWS;
pub use self::fetching::Fetch;
pub use self::file_list::FileList;
pub use self::globs::root_of;
pub use self::index::{IndexRoot, Part, PartId};
pub use self::names::Format;
pub use self::packed::{
    PackedColumn, Selection, as_decimals, count_marks, dictionary_of, expand, gather_bits, packed_bits,
};
pub use self::parquet::limit_cached_footers;
pub use self::paths::{is_same_place, without_parent_steps};
pub use self::reader::{BlockRows, CopyReader};
pub use self::sample::{
    BlockLists, BuildOutput, Census, DrawnRows, EXAMINED_ROWS, ListDesign, ListFile, ListWriter, Ranks, Sample,
    SampleBlockName, SampleCoverage, SampleDesign, SampleFile, SampleSelection, SampleWriter, SampledRow, Screen,
    Segment, SegmentCoverage, StoreFile, Tally, Thresholds, UnsampledRows, decoded_bytes,
};
pub use self::scan_batch::{ScanBatch, ScanColumn};
pub use self::seal::finish_sealed;
pub(crate) use self::seal::{DETACHED_SEAL_SUFFIX, SealedFooter, make_detached_seal};
pub use self::shared_read::SharedRead;
pub use self::snapshot::Table;
pub use self::source::{Occasion, Snapshot, SnapshotSource, SourceState, source_of};
pub use self::statistics::ColumnStatistics;
pub use self::superseded::Lineage;
pub use self::text::TimeReading;
pub(crate) use self::text::{JsonColumns, cells_of};
pub use self::types::{TIMESTAMP, parse_nested_schema, parse_schema, sql_type_name};
