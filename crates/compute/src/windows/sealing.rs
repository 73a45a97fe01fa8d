//! Keeps a partition's state by pane, so that a cut costs what it adds, and not what the windows hold.
//!
//! A cut rewrites only the panes that it adds to. A pane that the watermark has passed is *sealed*: it is never written again,
//! and is dropped whole. A long window is not merged from all its panes, but from a few aligned blocks of sealed ones, each of
//! which is merged once: a segment tree.
//!
//! Invariant: a block is forgotten if one of its panes gains rows. So no result depends on which panes are taken for sealed.

use std::collections::BTreeMap;
use std::ops::Range;

use firstlight_model::{Label, Pane};

use super::{attempt, panes};
use crate::budget;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};
use crate::program::{HeldPanes, Program};
use crate::runs::{Combine, Purpose, Run, RunStore, RunWriter, Snapshot, used_bytes};

/// A block is made of this many panes, or smaller blocks.
const BLOCK_PARTS: i64 = 8;
const LARGEST_BLOCK_PANES: i64 = BLOCK_PARTS.pow(4);

/// Fewer sealed panes than this are merged as they are.
const SEALED_PANES_MIN: i64 = 2 * BLOCK_PARTS;

/// Pages that mix panes, as a checkpoint's do, are split this many at a time, so that each pane's part is not tiny.
const PAGES_SPLIT_AT_ONCE: u64 = 16;

/// A partition's panes, during one cut.
pub(super) struct Sealing<'a> {
    pub held: &'a mut HeldPanes,
    pub run_store: &'a RunStore,
    /// The program that is run for each window.
    pub inner: &'a dyn Program,
    /// The first pane that later cuts may add to.
    pub first_open: Pane,
}

impl Sealing<'_> {
    /// Drops the panes before `first`, and adds what the cut has `added` to the others.
    ///
    /// `combiner` merges the job's state. If `reads_open_panes`, each pane becomes one run at once, and otherwise when it seals.
    pub(super) fn add(
        &mut self,
        added: Pages<'_>,
        first: Pane,
        combiner: impl Combine,
        reads_open_panes: bool,
    ) -> Result<()> {
        let added = self.split(added, first)?;
        let (HeldPanes { runs, errors, merged }, first_open) = (&mut *self.held, self.first_open);
        (*runs, *errors) = (runs.split_off(&first), errors.split_off(&first));
        merged.retain(|&(start, end), _| {
            let is_block = (end - start).count_ones() == 1 && start % (end - start) == 0;
            start >= first && (is_block || end == first_open) && added.range(start..end).next().is_none()
        });
        added.into_iter().for_each(|(pane, run)| runs.entry(pane).or_default().push(run));

        for (&pane, runs) in runs.iter_mut().filter(|(_, runs)| runs.len() > 1) {
            let from = if reads_open_panes || pane < first_open { 0 } else { first_of_smallest_tier(runs) };
            if from + 1 < runs.len() {
                let pages = snapshot_of(runs.split_off(from))?.read(HashRange::ALL, combiner.clone());
                let pages = pages.map(|page| budget::check().and(page).inspect(|page| note_error(errors, pane, page)));
                runs.push(Run::write(self.run_store, Purpose::Reducing, pages)?);
            }
        }
        Ok(())
    }

    /// The runs of each of these panes.
    pub(super) fn runs_of(&self, panes: Range<Pane>) -> Vec<Run> {
        self.held.runs.range(panes).flat_map(|(_, runs)| runs).cloned().collect()
    }

    /// The inner program's state over all of a window's `panes`, none of which has failed.
    pub(super) fn state_of(&mut self, panes: Range<Pane>) -> Result<Pages<'_>> {
        let sealed = panes.start..self.first_open.clamp(panes.start, panes.end);
        let mut runs = match sealed.end - sealed.start {
            ..SEALED_PANES_MIN => self.runs_of(sealed.clone()),
            // An open window is read again at each cut.
            _ if sealed.end < panes.end => self.merged(sealed.clone(), LARGEST_BLOCK_PANES)?,
            _ => self.blocks_of(sealed.clone(), LARGEST_BLOCK_PANES)?,
        };
        runs.extend(self.runs_of(sealed.end..panes.end));
        let pages = snapshot_of(runs)?.read(HashRange::ALL, AcrossPanes(self.inner));
        Ok(Box::new(pages.map(|page| Ok(panes::untagged(&page?)))))
    }

    /// The fewest runs that stand for `panes`, of blocks that have at most `size` panes.
    fn blocks_of(&mut self, panes: Range<Pane>, size: i64) -> Result<Vec<Run>> {
        if size == 1 || self.held.runs.range(panes.clone()).nth(1).is_none() {
            return Ok(self.runs_of(panes));
        }
        let blocks = (panes.start + size - 1).div_euclid(size)..panes.end.div_euclid(size);
        if blocks.is_empty() {
            return self.blocks_of(panes, size / BLOCK_PARTS);
        }
        let mut runs = self.blocks_of(panes.start..blocks.start * size, size / BLOCK_PARTS)?;
        for block in blocks.clone() {
            runs.extend(self.merged(block * size..(block + 1) * size, size / BLOCK_PARTS)?);
        }
        runs.extend(self.blocks_of(blocks.end * size..panes.end, size / BLOCK_PARTS)?);
        Ok(runs)
    }

    /// One run for `panes`, which is kept for later windows, if that is much smaller than its parts. Otherwise those parts.
    fn merged(&mut self, panes: Range<Pane>, part_size: i64) -> Result<Vec<Run>> {
        let key = (panes.start, panes.end);
        if let Some(Some(run)) = self.held.merged.get(&key) {
            return Ok(vec![run.clone()]);
        }
        let parts = self.blocks_of(panes, part_size)?;
        if parts.len() < 2 || self.held.merged.contains_key(&key) {
            return Ok(parts);
        }
        let all = snapshot_of(parts.clone())?;
        let write = || Run::write(self.run_store, Purpose::Reducing, all.read(HashRange::ALL, AcrossPanes(self.inner)));
        // A merge that fails for good will do so again for the window, whose failure it then is.
        let run =
            attempt(0, write)?.ok().filter(|run| run.bytes() <= (all.bytes() / 2).max(self.run_store.page_bytes()));
        self.held.merged.insert(key, run.clone());
        Ok(run.map_or(parts, |run| vec![run]))
    }

    /// Splits some state into a run for each pane from `first` on, and notes the errors in it.
    fn split(&mut self, state: Pages<'_>, first: Pane) -> Result<BTreeMap<Pane, Run>> {
        let (mut state, mut writers, mut waiting) = (state.peekable(), BTreeMap::new(), Vec::new());
        while let Some(page) = state.next().transpose()? {
            let is_mixed = panes::is_mixed(&page);
            waiting.push(page);
            let has_room =
                || waiting.iter().map(used_bytes).sum::<u64>() < PAGES_SPLIT_AT_ONCE * self.run_store.page_bytes();
            if is_mixed && state.peek().is_some() && has_room() {
                continue;
            }
            for (pane, part) in panes::by_pane(&std::mem::take(&mut waiting))? {
                if pane >= first {
                    note_error(&mut self.held.errors, pane, &part);
                    writers
                        .entry(pane)
                        .or_insert_with(|| RunWriter::new(self.run_store, Purpose::Reducing))
                        .push(part)?;
                }
            }
        }
        writers.into_iter().map(|(pane, writer)| Ok((pane, writer.finish()?))).collect()
    }
}

/// Where the last runs begin, each of which is at most as large as those after it together. Merging just those keeps a pane to
/// a logarithmic number of runs, and a row to as many merges.
fn first_of_smallest_tier(runs: &[Run]) -> usize {
    let (mut first, mut bytes) = (runs.len() - 1, runs[runs.len() - 1].bytes());
    while first > 0 && runs[first - 1].bytes() <= bytes {
        first -= 1;
        bytes += runs[first].bytes();
    }
    first
}

/// Of several errors in one pane, the least stands for all.
fn note_error(errors: &mut BTreeMap<Pane, String>, pane: Pane, page: &Page) {
    if let Some(why) = panes::error_in(page).filter(|why| errors.get(&pane).is_none_or(|known| *why < known.as_str())) {
        errors.insert(pane, why.to_owned());
    }
}

/// Panes hold different records of the same chunks, so they are joined under empty labels, which cannot overlap.
fn snapshot_of(runs: Vec<Run>) -> Result<Snapshot> {
    runs.into_iter().try_fold(Snapshot::default(), |all, run| all.join(&Snapshot::new(Label::default(), run)))
}

/// Merges rows whatever their panes. The pane that the merged rows name means nothing.
#[derive(Clone)]
struct AcrossPanes<'a>(&'a dyn Program);

impl Combine for AcrossPanes<'_> {
    fn merge(&self, pages: &[Page]) -> Result<Page> {
        budget::check()?;
        panes::tag(0, None, &self.0.combine(&Vec::from_iter(pages.iter().map(panes::untagged)))?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
    use arrow::datatypes::{Int64Type, SchemaRef};
    use bytes::Bytes;
    use firstlight_model::Chunk;

    use super::*;
    use crate::program::{Coverage, MapOutput, ProgramAnswer};
    use crate::runs::Limits;

    /// Sums a number for each hash, and counts the rows that it merges.
    #[derive(Default)]
    struct Sums(AtomicUsize);

    fn page_of(sums: BTreeMap<u32, i64>) -> Page {
        let hashes: ArrayRef = Arc::new(UInt32Array::from_iter_values(sums.keys().copied()));
        let sums: ArrayRef = Arc::new(Int64Array::from_iter_values(sums.into_values()));
        Page::new(RecordBatch::try_from_iter([("hash", hashes), ("sum", sums)]).unwrap())
    }

    fn sums_in(pages: &[Page]) -> BTreeMap<u32, i64> {
        let mut sums = BTreeMap::new();
        for page in pages {
            let rows = page.hashes().iter().zip(page.batch().column(1).as_primitive::<Int64Type>().values());
            rows.for_each(|(&hash, value)| *sums.entry(hash).or_default() += value);
        }
        sums
    }

    impl Program for Sums {
        fn combine(&self, pages: &[Page]) -> Result<Page> {
            self.0.fetch_add(pages.iter().map(Page::rows).sum(), Relaxed);
            Ok(page_of(sums_in(pages)))
        }

        fn schema(&self) -> SchemaRef {
            unreachable!("only pages are merged")
        }

        fn map(&self, _: &Chunk) -> Result<MapOutput> {
            unreachable!("only pages are merged")
        }

        fn reduce(&self, _: Pages<'_>, _: &Coverage) -> Result<Bytes> {
            unreachable!("only pages are merged")
        }

        fn finish(&self, _: &[Bytes], _: &Coverage) -> Result<ProgramAnswer> {
            unreachable!("only pages are merged")
        }
    }

    #[test]
    fn a_long_window_is_right_and_merges_few_of_its_panes() {
        const PANES: i64 = 1440;
        const KEYS: u32 = 5;
        let folder = tempfile::tempdir().unwrap();
        let limits = Limits { memory_bytes: 256 << 20, disk_bytes: 0, threads: 1 };
        let (run_store, sums) = (RunStore::new(folder.path(), limits).unwrap(), Sums::default());
        let (mut held, panes) = (HeldPanes::default(), -PANES..PANES / 2);
        for last in panes.clone() {
            let mut sealing = Sealing { held: &mut held, run_store: &run_store, inner: &sums, first_open: last + 1 };
            let page = panes::tag(last, None, &page_of((0..KEYS).map(|key| (key << 28, last)).collect()));
            let window = last + 1 - PANES..last + 1;
            sealing.add(Box::new(std::iter::once(page)), window.start, &sums, true).unwrap();
            let state = sealing.state_of(window.clone()).unwrap().collect::<Result<Vec<_>>>().unwrap();
            let expected: i64 = (window.start.max(panes.start)..window.end).sum();
            assert_eq!(Vec::from_iter(sums_in(&state).into_values()), [expected; KEYS as usize]);
        }
        let panes_merged_for_a_window = sums.0.load(Relaxed) / KEYS as usize / panes.count();
        assert!(panes_merged_for_a_window <= 30, "{panes_merged_for_a_window}");
        assert_eq!(held.runs().count(), PANES as usize);
        assert!(held.merged.len() < PANES as usize / 6, "{}", held.merged.len());
    }
}
