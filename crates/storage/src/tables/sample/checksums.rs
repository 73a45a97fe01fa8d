//! Checksums of a sample's files. Parquet's own are optional, and its Rust writer leaves them out.
//!
//! Invariant: every byte that decoding a column depends on, which is its column chunk and the file's footer, is checked
//! each time that the column is decoded. A disk may damage a file at any time, so one check for all time would not do.

use std::ops::Range;

use bytes::Bytes;
use firstlight_model::Failure;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::RowGroupMetaData;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::tables::files::OpenFile;

/// The checksums of one row group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Checksums {
    /// One for each top-level column, so that a query reads only the columns that it needs.
    columns: Vec<RangeChecksum>,
    footer: RangeChecksum,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RangeChecksum {
    bytes: Range<u64>,
    hash: u64,
}

impl Checksums {
    /// The checksums of `group` in a finished `file`.
    pub(super) fn of(group: &RowGroupMetaData, file: &[u8]) -> Checksums {
        let checksum =
            |bytes: Range<u64>| RangeChecksum { hash: xxh3_64(&file[bytes.start as usize..bytes.end as usize]), bytes };
        // The leaves of a nested column lie one after another.
        let mut columns: Vec<Range<u64>> = Vec::new();
        for (leaf, chunk) in group.columns().iter().enumerate() {
            let (start, length) = chunk.byte_range();
            match columns.get_mut(group.schema_descr().get_column_root_idx(leaf)) {
                Some(column) => column.end = start + length,
                None => columns.push(start..start + length),
            }
        }
        // A file ends with its metadata, the length of that, and a magic number.
        let at = file.len() - FOOTER_SIZE;
        let metadata_bytes = u32::from_le_bytes(std::array::from_fn(|place| file[at + place]));
        let footer = checksum(at as u64 - u64::from(metadata_bytes)..file.len() as u64);
        Checksums { columns: columns.into_iter().map(checksum).collect(), footer }
    }

    /// Fails if decoding these columns of the row group would read anything but what was written.
    pub(super) fn verify(&self, file: &OpenFile, columns: impl Iterator<Item = usize>) -> Result<(), Failure> {
        columns.map(|column| &self.columns[column]).chain([&self.footer]).try_for_each(|range| range.verify(file))
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&self.columns[..])
    }

    /// Fails if the footer of the row group's file is not what was written.
    pub(super) fn verify_footer(&self, file: &OpenFile) -> Result<(), Failure> {
        self.footer.verify(file)
    }
}

impl RangeChecksum {
    fn verify(&self, file: &OpenFile) -> Result<(), Failure> {
        read_checked(file, self.bytes.clone(), self.hash).map(drop)
    }
}

/// Reads a `range` of a file, or fails if those bytes do not have this `hash`.
pub(super) fn read_checked(file: &OpenFile, range: Range<u64>, hash: u64) -> Result<Bytes, Failure> {
    let read = file.read(range.start, (range.end - range.start) as usize).map_err(|error| file.failure(error))?;
    if xxh3_64(&read) == hash { Ok(read) } else { Err(file.failure("it does not match its checksums")) }
}
