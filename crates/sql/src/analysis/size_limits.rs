//! Decides which tables are small enough for every node to read in full, instead of shuffling them.

use datafusion::common::DFSchema;
use firstlight_model::Options;

use crate::operators::cardinality::row_bytes;
use crate::operators::{Operator, ScanPath};

/// The default of the `small_rows` option.
const SMALL_ROWS: u64 = 4_000_000;

/// A table that would take more memory than this on every node is not small, however few its rows.
const SMALL_BYTES: u64 = 256 << 20;

/// No index says how long a table's lists are, so they are taken to be this long.
const ITEMS_IN_A_LIST: u64 = 100;

/// The most memory that a window function with a `PARTITION BY` may take on one node, where it cannot spill.
const WINDOW_BYTES: u64 = 64 << 20;

/// What such a function takes for each row, as measured: so many copies of the row, and so many bytes more.
const WINDOW_ROW_COPIES: u64 = 4;
const WINDOW_ROW_BYTES: u64 = 192;

/// How much a single node may read or hold by itself. It wraps the `small_rows` option.
#[derive(Clone, Copy)]
pub(crate) struct SizeLimits(Option<u64>);

impl SizeLimits {
    pub(crate) fn of(options: &Options) -> SizeLimits {
        SizeLimits(options.small_rows)
    }

    pub(crate) fn rows_in_stages(self) -> u64 {
        self.0.unwrap_or(SMALL_ROWS)
    }

    /// The most rows whose lists one node may unnest all at once.
    pub(crate) fn rows_to_unnest(self) -> u64 {
        self.0.unwrap_or(SMALL_ROWS / ITEMS_IN_A_LIST)
    }

    /// The `usual` limit on what an operator holds, or less if the `small_rows` option is very low.
    pub(crate) fn bytes_held(self, usual: usize) -> usize {
        usual.min(self.rows_in_stages().saturating_mul(SMALL_BYTES / SMALL_ROWS) as usize)
    }

    /// Whether a multi-stage plan broadcasts this table rather than partitioning it.
    pub(crate) fn holds_in_stages(self, path: &ScanPath) -> bool {
        let rows = path.table_rows();
        rows <= self.rows_in_stages() && rows * row_bytes(&path.schema) <= SMALL_BYTES
    }

    /// The most rows of this `schema` over which one node can run a window function.
    pub(crate) fn rows_in_a_window(self, schema: &DFSchema) -> u64 {
        self.0.unwrap_or(WINDOW_BYTES / window_row_bytes(schema))
    }

    /// Whether a single-stage plan can broadcast this table. Only blocks that survive pruning count, and rows that are
    /// aggregated as they are read take no memory.
    pub(crate) fn holds_in_one_stage(self, path: &ScanPath) -> bool {
        let rows = path.rows_in(&path.needed_blocks());
        let mut barriers = path.operators.iter().filter(|it| it.plan.inputs().len() > 1 || !it.is_row_wise());
        let is_held = !barriers.next().is_some_and(Operator::is_aggregate);
        rows <= self.rows_in_stages() && !(is_held && rows * row_bytes(&path.schema) > SMALL_BYTES)
    }
}

/// The memory that a window function takes for each row of this `schema`, if it holds them all.
pub(crate) fn window_row_bytes(schema: &DFSchema) -> u64 {
    WINDOW_ROW_COPIES * row_bytes(schema) + WINDOW_ROW_BYTES
}
