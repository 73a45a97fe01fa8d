//! Tells the user of `sql --table` when a table's layout is what keeps the estimates from being usable.
//!
//! Such a table has no kept sample, so its estimates come from whole blocks. If it is sorted or partitioned by what the
//! query asks about, they stay imprecise until nearly all of it has been read.

use anyhow::Result;
use firstlight_client::{Kind, Line};
use firstlight_model::api::{Answer, Basis, TableSummary};
use serde::de::IgnoredAny;

use super::{View, percent};

/// In a well-mixed table, every group has been seen in many blocks long before this share of it has been read.
const MIN_COVERAGE: f64 = 0.25;
/// With fewer rows read than this, in all or for each group, a sample of rows might be just as imprecise.
const MIN_ROWS_READ: f64 = 500_000.0;
const MIN_ROWS_PER_GROUP: f64 = 1000.0;
/// Part of the reason why a group that was seen in few blocks has no interval.
const RARE_GROUP: &str = "seen too seldom";
/// The rows of a text table are not known until it is read, so they are guessed from its size.
const TEXT_BYTES_PER_ROW: u64 = 100;

/// Wraps a view, and gives it the advice at most once.
pub struct LayoutAdvice {
    view: Box<dyn View>,
    /// The rows of the largest table, which is the one that a query samples.
    table_rows: u64,
    /// Whether the advice has been given, or an estimate has been usable without it.
    is_done: bool,
}

impl LayoutAdvice {
    pub fn new(view: Box<dyn View>, tables: &[TableSummary]) -> LayoutAdvice {
        let rows = tables.iter().map(|table| table.rows.unwrap_or(table.bytes / TEXT_BYTES_PER_ROW));
        LayoutAdvice { view, table_rows: rows.max().unwrap_or(0), is_done: false }
    }

    fn blames_layout(&self, estimate: &Answer<IgnoredAny>) -> bool {
        let rows_read = estimate.coverage * self.table_rows as f64;
        estimate.basis == Some(Basis::Blocks)
            && estimate.coverage >= MIN_COVERAGE
            // Any other reason, such as a maximum's, may keep the estimate from being usable on every layout.
            && !estimate.no_interval.is_empty()
            && estimate.no_interval.values().all(|reason| reason.contains(RARE_GROUP))
            && rows_read >= MIN_ROWS_READ.max(MIN_ROWS_PER_GROUP * estimate.row_count as f64)
    }
}

impl View for LayoutAdvice {
    fn show(&mut self, line: &Line) -> Result<()> {
        if line.kind() == Kind::Estimate && !self.is_done {
            let estimate: Answer<IgnoredAny> = serde_json::from_str(line.json())?;
            self.is_done = estimate.usable == Some(true);
            if !self.is_done && self.blames_layout(&estimate) {
                self.is_done = true;
                self.view.advise(&format!(
                    "No usable estimate with {} read. The table's layout is probably the cause: it may be sorted or \
                     partitioned by a column of this query. On a cluster, `firstlight table add` keeps a random sample \
                     of rows, which works on any layout.",
                    percent(estimate.coverage)
                ))?;
            }
        }
        self.view.show(line)
    }

    fn tick(&mut self) -> Result<()> {
        self.view.tick()
    }

    fn stopping(&mut self) {
        self.view.stopping();
    }

    fn leave(&mut self) -> Result<()> {
        self.view.leave()
    }
}
