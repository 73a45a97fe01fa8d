//! Parquet files. A block is a row group, or part of a large one.
//!
//! Every call into the `parquet` crate goes through [`guarded`], so a corrupt file can do no worse than fail its job.

mod as_text;
mod bounds;
mod decode;
mod dictionary;
mod footer;
mod inspect;
mod leaves;
mod mixed_zones;
mod nans;
mod nesting;
mod pages;
mod ranges;
mod renaming;
mod rle;
mod row_bytes;
mod splitting;
mod writers;

use std::io::BufReader;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use firstlight_model::Failure;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

pub use self::decode::{open, read_dictionary};
pub use self::footer::{evict_footers, limit_cached_footers};
pub use self::inspect::inspect;
pub use self::mixed_zones::MixedZones;
pub use self::ranges::{own_ranges, ranges, ranges_to_prefetch};
pub use self::row_bytes::batch_rows_max;
pub use self::writers::STATISTICS_RULES;
use super::files::{FileStream, OpenFile};

/// Enough for a page header, which is all that the `parquet` crate reads as a stream.
const PAGE_HEADER_BYTES: usize = 512;

/// Whether the file starts with Parquet's magic number.
pub fn has_magic(file: &OpenFile) -> Result<bool, Failure> {
    Ok(file.size_bytes() >= 4 && file.read(0, 4).map_err(|error| file.failure(error))? == b"PAR1"[..])
}

/// Runs `work` on a file's bytes. The `parquet` crate panics on some corrupt input, which is reported like any other
/// corruption.
fn guarded<T>(file: &OpenFile, work: impl FnOnce() -> Result<T, ParquetError>) -> Result<T, Failure> {
    match catch_unwind(AssertUnwindSafe(work)) {
        // The task was stopped, which says nothing of the file.
        Ok(Err(ParquetError::External(ref error))) if let Some(stop) = error.downcast_ref::<Failure>() => {
            Err(stop.clone())
        }
        Ok(result) => result.map_err(|error| file.failure(error)),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(file.failure(message.unwrap_or("the decoder panicked")))
        }
    }
}

impl Length for OpenFile {
    fn len(&self) -> u64 {
        self.size_bytes()
    }
}

impl ChunkReader for OpenFile {
    type T = BufReader<FileStream>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(BufReader::with_capacity(PAGE_HEADER_BYTES, self.stream(start..self.size_bytes())))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        Ok(self.read(start, length)?)
    }
}
