//! Parquet files. A block is a row group, or a part of a large one.
//!
//! Every call into the library goes through [`guarded`], so no file, however corrupt, does worse than fail its job.

mod bounds;
mod coded;
mod decode;
mod footer;
mod ranges;
mod runs;
mod survey;
mod uuids;

use std::io::BufReader;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use firstlight_model::Failure;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

pub use self::decode::{open, read_coded};
pub use self::ranges::ranges;
pub use self::survey::survey;
use super::files::{FileStream, OpenFile};

/// Enough for the header of a page, which is all that the library streams.
const PAGE_HEADER_BYTES: usize = 512;

/// Whether the file starts as Parquet does.
pub fn has_magic(file: &OpenFile) -> Result<bool, Failure> {
    Ok(file.size_bytes() >= 4 && file.read(0, 4).map_err(|error| file.failure(error))? == b"PAR1"[..])
}

/// Runs the library on a file's bytes. It panics on some corrupt input, and that is a fault of the file like any other.
fn guarded<T>(file: &OpenFile, work: impl FnOnce() -> Result<T, ParquetError>) -> Result<T, Failure> {
    match catch_unwind(AssertUnwindSafe(work)) {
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
