//! The interface between reading and the file formats: each format decodes a block into batches of columns.

use arrow::array::ArrayRef;
use firstlight_model::Failure;

/// The rows in every batch of a block but its last. A batch of text also ends early once it is 64 MiB long.
pub const BATCH_ROWS: usize = 8192;

/// Decodes some of the columns that a file holds, from one of its blocks.
pub trait Decoder: Send {
    /// The position of this column among the decoded ones, or `None` if the file lacks it.
    fn position(&self, name: &str) -> Option<usize>;

    /// Decodes the next batch, and returns its row count and columns. The count is separate because there may be no
    /// columns.
    fn next_rows(&mut self) -> Result<Option<(usize, Vec<ArrayRef>)>, Failure>;

    /// How many bad records have been skipped so far.
    fn skipped_records(&self) -> u64 {
        0
    }
}
