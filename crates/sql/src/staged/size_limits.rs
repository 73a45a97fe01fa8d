//! Decides which tables are small enough for every node to read in full, instead of shuffling them.

use firstlight_model::Options;

use crate::operators::{Operator, ScanPath};

const SMALL_ROWS: u64 = 4_000_000;

/// A table that would take more than this on every node is not small, however few its rows.
const SMALL_BYTES: u64 = 256 << 20;

/// A guess, for a value with no fixed width.
const BYTES_IN_A_STRING: usize = 24;

/// How much one node may be asked to read or hold by itself.
#[derive(Clone, Copy)]
pub(crate) struct SizeLimits(Option<u64>);

impl SizeLimits {
    pub(crate) fn of(options: &Options) -> SizeLimits {
        SizeLimits(options.small_rows)
    }

    pub(crate) fn rows_in_stages(self) -> u64 {
        self.0.unwrap_or(SMALL_ROWS)
    }

    /// Whether a query that has stages anyway reads this table whole.
    pub(crate) fn holds_in_stages(self, path: &ScanPath) -> bool {
        let rows = path.table_rows();
        rows <= self.rows_in_stages() && rows * row_bytes(path) <= SMALL_BYTES
    }

    /// Here only the blocks that are needed count, and rows that are aggregated at once take no room.
    pub(crate) fn holds_in_one_stage(self, path: &ScanPath) -> bool {
        let rows = path.rows_in(path.needed_blocks());
        let mut barriers = path.operators.iter().filter(|it| it.plan.inputs().len() > 1 || !it.is_row_wise());
        let is_held = !barriers.next().is_some_and(Operator::is_aggregate);
        rows <= self.rows_in_stages() && !(is_held && rows * row_bytes(path) > SMALL_BYTES)
    }
}

fn row_bytes(path: &ScanPath) -> u64 {
    let widths = path.schema.fields().iter().map(|field| field.data_type().primitive_width());
    widths.map(|width| width.unwrap_or(BYTES_IN_A_STRING) as u64).sum()
}
