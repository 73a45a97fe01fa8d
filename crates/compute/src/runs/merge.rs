//! The k-way merge of runs. It works on one *hash window* at a time: a range of hashes whose rows fit in memory.
//!
//! Invariant: every row of every input is in exactly one window, together with all the rows that share its hash. So
//! combining each window by itself combines the whole. A merge holds at most two pages of each input, and if even that
//! would not fit in its share of memory, some inputs are merged beforehand.

use std::iter;
use std::vec;

use arrow::array::AsArray;
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::UInt32Type;
use firstlight_model::Failure;

use super::accounting::{DerivedLimits, Purpose};
use super::run::{Run, RunReader};
use super::sizing::{hashes_of, split, used_bytes};
use crate::budget::reserve_if_large;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};

/// A continuous job's group counts apart in each pane. But all its panes share a hash, and so are in memory together,
/// several times over. They may take this many times what one group may.
const GROUPS_IN_A_HASH_MAX: u64 = 3;

/// A cheap handle on the code that merges one kind of page: a program's state, or a stage's output.
pub trait Combine: Clone + Send {
    /// Merges pages into one that has a single row for each key. It must be associative and commutative.
    fn merge(&self, pages: &[Page]) -> Result<Page>;

    /// The size of the largest group in a page of one hash.
    fn group_bytes(&self, page: &Page) -> Result<u64> {
        Ok(used_bytes(page))
    }
}

/// The combined rows of `runs` in `range`. No work is done until the first page is asked for.
pub(super) fn merge<'a>(runs: Vec<Run>, range: HashRange, combiner: impl Combine + 'a) -> Pages<'a> {
    let opened = iter::once_with(move || -> Pages<'a> {
        match merge_down_to_fan_in(runs, range, &combiner).as_deref() {
            Ok([]) => Box::new(iter::empty()),
            Ok([only]) => only.read(range),
            Ok(runs) => Box::new(MergePass::new(runs, range, combiner)),
            Err(failure) => Box::new(iter::once(Err(failure.clone()))),
        }
    });
    Box::new(opened.flatten())
}

/// How many of `runs`, from the first, one merge can take. A run whose pages are oversized counts as several.
pub(super) fn mergeable_at_once(runs: &[Run], budget: DerivedLimits) -> usize {
    let mut pages = 0;
    let fitting = runs.iter().take_while(|run| {
        pages += (run.statistics().largest_page_bytes / budget.page_bytes).max(1);
        pages <= budget.fan_in as u64
    });
    fitting.count().max(2).min(runs.len())
}

/// Merges the smallest runs, and as few as will do, until one pass can take all that are left.
fn merge_down_to_fan_in(mut runs: Vec<Run>, range: HashRange, combiner: &impl Combine) -> Result<Vec<Run>> {
    runs.retain(|run| run.reader(range).peek().is_some());
    let Some(run_store) = runs.first().map(|run| run.run_store().clone()) else { return Ok(runs) };
    // Retained runs are read only for a recovery, whose intermediate runs must not be evicted.
    let is_parcel = runs.iter().all(|run| run.purpose() == Purpose::Mapping);
    let purpose = if is_parcel { Purpose::Mapping } else { Purpose::Reducing };

    runs.sort_by_key(Run::bytes);
    loop {
        let at_once = mergeable_at_once(&runs, run_store.budget());
        if at_once == runs.len() {
            return Ok(runs);
        }
        let smallest: Vec<Run> = runs.drain(..at_once.min(runs.len() - at_once + 1)).collect();
        let merged = Run::write(&run_store, purpose, MergePass::new(&smallest, range, combiner.clone()))?;
        // Put it last rather than in order: the other runs' sizes include rows outside the range, and its size does
        // not.
        runs.push(merged);
    }
}

/// One pass over some runs. It ends at the first error.
struct MergePass<C> {
    inputs: Vec<MergeInput>,
    combiner: C,
    budget: DerivedLimits,
    /// The pages of the last hash window that have not been returned yet.
    ready: vec::IntoIter<Page>,
}

impl<C: Combine> MergePass<C> {
    fn new(runs: &[Run], range: HashRange, combiner: C) -> MergePass<C> {
        let inputs = runs.iter().map(|run| MergeInput { reader: run.reader(range), head: None });
        MergePass {
            inputs: inputs.collect(),
            combiner,
            budget: runs[0].run_store().budget(),
            ready: Vec::new().into_iter(),
        }
    }

    fn next_window(&mut self) -> Result<Vec<Page>> {
        self.inputs.iter_mut().try_for_each(MergeInput::fill)?;
        self.inputs.retain(|input| input.head.is_some());

        let end = self.window_end();
        let has_huge_rows = self.heads().map(|head| head.bytes_per_row).sum::<f64>() > self.budget.window_bytes as f64;
        let mut pieces = Vec::with_capacity(self.inputs.len());
        let mut contributors = 0;
        for input in &mut self.inputs {
            let before = pieces.len();
            input.take_below(end, &mut pieces)?;
            contributors += usize::from(pieces.len() > before);
        }
        // Rows from a single run are already combined.
        if contributors <= 1 {
            return Ok(pieces);
        }
        // A window passes its size only if its rows are huge, and measuring every window would be slow.
        if has_huge_rows {
            reserve_if_large(2 * pieces.iter().map(used_bytes).sum::<u64>() as usize)?;
        }
        let pages = split(self.combiner.merge(&pieces)?, self.budget.page_bytes);
        for page in pages.iter().filter(|page| hashes_of(page).end - hashes_of(page).start == 1) {
            self.check_group(page)?;
        }
        Ok(pages)
    }

    /// Fails if the rows of one hash, which are all of `page`, are too large to go on merging.
    fn check_group(&self, page: &Page) -> Result<()> {
        let (bytes, limit) = (used_bytes(page), self.budget.group_bytes);
        if bytes > limit && (bytes > GROUPS_IN_A_HASH_MAX * limit || self.combiner.group_bytes(page)? > limit) {
            return Err(Failure::Permanent(format!(
                "One group's values take over {} MiB, which is all that a node can give them. A percentile, a mode, a \
                 list or a DISTINCT aggregate keeps each distinct value: round the values, group by more keys, raise \
                 --memory, or spread them with a lower --small-rows",
                self.budget.group_bytes >> 20
            )));
        }
        Ok(())
    }

    fn heads(&self) -> impl Iterator<Item = &Head> {
        self.inputs.iter().filter_map(|input| input.head.as_ref())
    }

    /// Where the next hash window ends. Hashes are uniform, so the density of the current pages says how wide a window
    /// of the right size is. In case they mislead, the window never goes past the end of any input's next page.
    fn window_end(&self) -> u64 {
        let start = self.heads().map(|head| u64::from(head.hashes[head.taken])).min().unwrap_or(0);
        let bytes_per_hash = |head: &Head| {
            (head.hashes.len() - head.taken) as f64 * head.bytes_per_row / (head.past_last_hash - start) as f64
        };
        let width = ((self.budget.window_bytes as f64 / self.heads().map(bytes_per_hash).sum::<f64>()) as u64).max(1);
        let next_page_ends = self.heads().filter_map(|head| Some(head.next_page?.end));
        next_page_ends.fold(start.saturating_add(width), u64::min)
    }
}

impl<C: Combine> Iterator for MergePass<C> {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        while self.ready.len() == 0 && !self.inputs.is_empty() {
            match self.next_window() {
                Ok(pages) => self.ready = pages.into_iter(),
                Err(failure) => {
                    self.inputs.clear();
                    return Some(Err(failure));
                }
            }
        }
        self.ready.next().map(Ok)
    }
}

/// A merge's cursor in one run.
struct MergeInput {
    reader: RunReader,
    head: Option<Head>,
}

/// The page that a merge has reached in one run, with what each window needs to know of it.
struct Head {
    page: Page,
    hashes: ScalarBuffer<u32>,
    /// How many of its rows earlier windows took. It is never all of them.
    taken: usize,
    past_last_hash: u64,
    bytes_per_row: f64,
    next_page: Option<HashRange>,
}

impl MergeInput {
    fn fill(&mut self) -> Result<()> {
        if self.head.is_none()
            && let Some(page) = self.reader.next().transpose()?
        {
            self.head = Some(Head {
                hashes: page.batch().column(0).as_primitive::<UInt32Type>().values().clone(),
                taken: 0,
                past_last_hash: hashes_of(&page).end,
                bytes_per_row: used_bytes(&page) as f64 / page.rows() as f64,
                next_page: self.reader.peek().map(|next| next.hashes),
                page,
            });
        }
        Ok(())
    }

    /// Moves all the rows whose hashes are below `end` into `pieces`.
    fn take_below(&mut self, end: u64, pieces: &mut Vec<Page>) -> Result<()> {
        while let Some(head) = self.head.as_mut().filter(|head| u64::from(head.hashes[head.taken]) < end) {
            let rest = &head.hashes[head.taken..];
            if head.past_last_hash > end {
                // The piece is short and about to be read, so a scan beats a search that misses the cache at each step.
                let below = rest.iter().take_while(|&&hash| u64::from(hash) < end).count();
                pieces.push(Page::new(head.page.batch().slice(head.taken, below)));
                head.taken += below;
                break;
            }
            let is_whole = head.taken == 0;
            pieces.push(if is_whole {
                head.page.clone()
            } else {
                Page::new(head.page.batch().slice(head.taken, rest.len()))
            });
            if self.head.take().and_then(|head| head.next_page).is_some_and(|next| next.start < end) {
                self.fill()?;
            }
        }
        Ok(())
    }
}
