//! Cuts a stage's input into ranges of hashes whose rows fit in memory.

use firstlight_compute::{HashRange, Page, Pages};
use firstlight_model::Input;

use super::context::StageContext;
use crate::error::{Error, Result};
use crate::operators::limits::MAX_BYTES;
use crate::operators::{RowBatch, rows_of};

/// The usual size of a hash window. Each one reopens a join's probe side, which favours large windows, but every
/// thread holds one outside the node's memory budget.
pub(super) const WINDOW_BYTES: usize = 8 << 20;

/// As many of an input's rows as are held in memory at once: those with hashes from `first` to `last`.
pub(super) struct HashWindow<Rows = RowBatch> {
    pub rows: Rows,
    pub first: u32,
    pub last: u32,
}

/// Cuts an input into [`HashWindow`]s. Once a window is full it still extends to `end` of its last hash, so that rows
/// which must stay together do.
pub(super) struct HashWindows<End> {
    pages: Pages<'static>,
    left_over: Option<Page>,
    max_rows: usize,
    end: End,
}

impl<End: Fn(u32) -> u64> HashWindows<End> {
    pub(super) fn new(input: Input, context: &StageContext, end: End) -> Result<HashWindows<End>> {
        let max_rows = context.size_limits.rows_in_stages() as usize;
        Ok(HashWindows { pages: context.read(input)?, left_over: None, max_rows, end })
    }

    /// The next window, which is full at `full_bytes`. If it has to pass `most_bytes`, its rows are not held.
    pub(super) fn fill(
        &mut self,
        full_bytes: usize,
        most_bytes: usize,
    ) -> Result<Option<HashWindow<Option<RowBatch>>>> {
        let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
        let (mut reached, mut end) = (None, HashRange::ALL.end);
        while let Some(page) = self.left_over.take().map(Ok).or_else(|| self.pages.next()).transpose()? {
            let inside = page.within(HashRange { start: 0, end });
            if let (Some(&first), Some(&last)) = (inside.hashes().first(), inside.hashes().last()) {
                let batch = rows_of(&inside);
                rows += batch.count;
                bytes += batch.bytes() + size_of_val(inside.hashes());
                batches.push(batch);
                reached = Some((reached.map_or(first, |(first, _)| first), last));
                if bytes >= full_bytes || rows >= self.max_rows {
                    end = end.min((self.end)(last));
                }
            }
            if bytes > most_bytes {
                batches.clear();
            }
            if inside.rows() < page.rows() {
                self.left_over = Some(Page::new(page.batch().slice(inside.rows(), page.rows() - inside.rows())));
                break;
            }
        }
        let rows = RowBatch::concat(&batches)?;
        Ok(reached.map(|(first, last)| HashWindow { rows, first, last }))
    }
}

impl<End: Fn(u32) -> u64> Iterator for HashWindows<End> {
    type Item = Result<HashWindow>;

    fn next(&mut self) -> Option<Result<HashWindow>> {
        let too_large = || {
            Error::refusal(format!(
                "One partition of a window function takes over {} GiB; PARTITION BY more columns, or filter first",
                MAX_BYTES >> 30
            ))
        };
        let window = self.fill(WINDOW_BYTES, MAX_BYTES).transpose()?;
        Some(
            window
                .and_then(|it| Ok(HashWindow { rows: it.rows.ok_or_else(too_large)?, first: it.first, last: it.last })),
        )
    }
}
