//! Runs any program once for each window of a stream. State is held by *pane*, the stretch of time between two window
//! boundaries, so that overlapping windows share it.
//!
//! Invariant: a window's rows are what the program gives over just that window's records, as if they were a table, and
//! from what it has carried over from the windows before. The program never sees two windows at once, so a top-k, a rank
//! or a user's reducer needs to know nothing of them.
//! If the program fails for good over a window's records, that failure is the window's result, and no other's.
//!
//! ```text
//! map      chunk -> its records, by pane -> the program's page for each -> one page, with a last column of panes
//! reduce   what a cut adds -> its panes' runs -> for each window, its panes merged -> the program's partial result
//! finish   for each window, the program's answer
//! ```

mod due_keys;
mod panes;
mod records;
mod sealing;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{SchemaRef, TimestampMicrosecondType};
use bytes::Bytes;
use firstlight_model::{Chunk, Continuous, Failure, Pane, WindowId, Windowing, abridge};
use firstlight_storage::streams::Stream;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use self::panes::PaneState;
use self::records::OnTimeRecords;
use self::sealing::Sealing;
pub use self::table::TableFile;
use crate::budget;
use crate::digest;
use crate::error::Result;
use crate::page::{Page, Pages};
use crate::program::{Carried, Coverage, HeldPanes, MapOutput, Program, ProgramAnswer, WindowAnswers};
use crate::runs::{RunStore, used_bytes};

/// An estimate shows this many of the open windows, from the oldest.
const OPEN_WINDOWS_SHOWN: usize = 4;

/// One step publishes at most this many empty windows, so that a long silence takes bounded memory.
const EMPTY_WINDOWS_AT_ONCE: usize = 1000;

/// An error may quote a value of any length, and is kept with its window.
const ERROR_BYTES_MAX: usize = 2000;

/// A program that can be given its input, rather than read a table's blocks.
pub trait PaneProgram: Program {
    /// The stream's columns that the program reads.
    fn input_columns(&self) -> Vec<usize>;

    /// Maps those columns of one chunk's records in one pane. Like [`Program::map`], it must be deterministic.
    fn map_pane(&self, pane: Pane, batches: &[RecordBatch]) -> Result<Page>;

    /// Whether attempts at a chunk are compared by the records that they read, rather than by their pages. That suits code which
    /// is a function of its records, but may run out of memory on one node and not on another.
    fn is_digested_by_input(&self) -> bool {
        false
    }

    /// If the program keeps records by key, the panes whose keys alone can have rows in `window`. It is then given only those
    /// keys' state, and only once the window has closed. An empty partial result means that it found no rows.
    fn deciding_panes(&self, _window: WindowId) -> Option<Range<Pane>> {
        None
    }

    /// Like [`Program::finish`], for one window, which has no `partials` if it is empty. Windows come in order, and each
    /// may update `carried` for the next, even if it then fails.
    fn finish_window(&self, partials: &[Bytes], coverage: &Coverage, _carried: &mut Carried) -> Result<ProgramAnswer> {
        self.finish(partials, coverage)
    }
}

/// A continuous job's code: a [`Program`] that runs a [`PaneProgram`] for each window.
pub struct Windowed {
    inner: Arc<dyn PaneProgram>,
    records: OnTimeRecords,
    windowing: Windowing,
    partitions: u32,
    run_store: RunStore,
}

/// One partition's partial results at a cut, for each window that is shown.
#[derive(Default, Serialize, Deserialize)]
struct WindowPartials {
    by_window: BTreeMap<WindowId, Result<Bytes, String>>,
    last_held: Option<WindowId>,
}

impl Windowed {
    /// Runs `inner` over each window of `stream`, whose decisions are fetched on `runtime`.
    pub fn new(
        inner: Arc<dyn PaneProgram>,
        stream: Arc<Stream>,
        runtime: Handle,
        continuous: &Continuous,
        partitions: u32,
        run_store: RunStore,
    ) -> Windowed {
        Windowed {
            inner,
            records: OnTimeRecords { stream, runtime },
            windowing: continuous.windowing,
            partitions,
            run_store,
        }
    }

    /// The windows to publish, of those that are `closed`, and the first that is left for a later step.
    fn to_publish(
        &self,
        held: &BTreeSet<WindowId>,
        closed: &Range<WindowId>,
        has_begun: bool,
    ) -> (Vec<WindowId>, WindowId) {
        if !self.windowing.keeps_empty {
            return (held.range(closed.clone()).copied().collect(), closed.end);
        }
        // A stream begins with its first record, and its watermark somewhat earlier.
        let first = match held.first() {
            _ if has_begun => closed.start,
            Some(&first) if first >= closed.end => return (Vec::new(), closed.start),
            first => first.map_or(closed.end, |&first| first.max(closed.start)),
        };
        let mut empty = (first..closed.end).filter(|window| !held.contains(window));
        let until = empty.nth(EMPTY_WINDOWS_AT_ONCE).unwrap_or(closed.end);
        ((first..until).filter(|&window| !self.windowing.bounds(window).is_empty()).collect(), until)
    }

    fn combine_pane(&self, parts: Vec<PaneState>) -> Result<PaneState> {
        let (mut pages, mut failures) = (Vec::new(), Vec::new());
        for part in &parts {
            match part {
                PaneState::Rows(page) => pages.push(page.clone()),
                PaneState::Failed { why, .. } => failures.push(why),
            }
        }
        let combined = match failures.into_iter().min() {
            Some(why) => Err(why.clone()),
            None => attempt(0, || self.inner.combine(&pages))?,
        };
        Ok(combined.map_or_else(|why| PaneState::failed_in_place_of(&parts, why, self.partitions), PaneState::Rows))
    }

    fn map_pane(&self, pane: Pane, batches: &[RecordBatch]) -> Result<PaneState> {
        let mapped = attempt(0, || self.inner.map_pane(pane, batches))?;
        Ok(mapped.map_or_else(|why| PaneState::failed_everywhere(why, self.partitions), PaneState::Rows))
    }

    /// A window's partial result, unless the program keeps records by key and has none for it.
    fn reduce_window(
        &self,
        window: WindowId,
        panes: &mut Sealing<'_>,
        coverage: &Coverage,
    ) -> Result<Option<Result<Bytes, String>>> {
        let (coverage, own) = (coverage_of_window(coverage, window), self.windowing.panes_of(window));
        let deciding = self.inner.deciding_panes(window).map(|deciding| panes.runs_of(deciding));
        if deciding.as_ref().is_some_and(|deciding| !coverage.complete || deciding.is_empty()) {
            return Ok(None);
        }
        if let Some((_, why)) = panes.held.errors.range(own.clone()).next() {
            return Ok(Some(Err(why.clone())));
        }
        let Some(deciding) = deciding else {
            let state = panes.state_of(own)?;
            return attempt(0, || self.inner.reduce(state, &coverage)).map(Some);
        };
        let partial = attempt(0, || self.inner.reduce(due_keys::state_of(&deciding, panes.runs_of(own))?, &coverage))?;
        Ok(Some(partial).filter(|partial| !partial.as_ref().is_ok_and(Bytes::is_empty)))
    }
}

/// Runs the inner program over one window's or one pane's data. A failure that would recur is the inner error. One
/// that may pass is the outer error, and only delays the window. See [`budget::for_one_window`] for `input_bytes`.
fn attempt<T>(input_bytes: usize, work: impl FnOnce() -> Result<T>) -> Result<Result<T, String>> {
    let crashed = |_| Err(Failure::Permanent("the query crashed; this is a bug, please report it".to_owned()));
    match catch_unwind(AssertUnwindSafe(|| budget::for_one_window(input_bytes, work))).unwrap_or_else(crashed) {
        Ok(value) => Ok(Ok(value)),
        Err(Failure::Permanent(why)) => Ok(Err(abridge(why, ERROR_BYTES_MAX))),
        Err(failure) => Err(failure),
    }
}

impl Program for Windowed {
    fn schema(&self) -> SchemaRef {
        self.inner.schema()
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        self.map_and_digest(chunk).map(|(output, _)| output)
    }

    fn map_and_digest(&self, chunk: &Chunk) -> Result<(MapOutput, u64)> {
        let columns = self.inner.input_columns();
        let mut input_digest = self.inner.is_digested_by_input().then_some(0_u64);
        let mut weight = 0;
        let mut by_pane = BTreeMap::<Pane, Vec<RecordBatch>>::new();
        for mut batch in self.records.read(chunk.id, &columns)? {
            weight += batch.num_rows() as u64;
            input_digest = input_digest.map(|sum| sum.wrapping_add(digest::of_rows(batch.columns(), batch.num_rows())));
            let times = batch.remove_column(columns.len());
            let times = times.as_primitive::<TimestampMicrosecondType>().values();
            for (pane, part) in panes::group(&batch, times, |time| self.windowing.pane_at(time))? {
                by_pane.entry(pane).or_default().push(part);
            }
        }
        let pages = by_pane.iter().map(|(&pane, batches)| Ok((pane, self.map_pane(pane, batches)?)));
        let page = panes::join(pages, &*self.inner)?;
        let digest = input_digest.map_or_else(|| self.digest(&page), Ok)?;
        Ok((MapOutput { page, weight, skipped_records: 0 }, digest))
    }

    fn digest(&self, page: &Page) -> Result<u64> {
        self.inner.digest(page)
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        if let Some(page) = panes::interleaved_unless_meeting(pages)? {
            return Ok(page);
        }
        let mut by_pane = BTreeMap::<Pane, Vec<PaneState>>::new();
        for page in pages {
            panes::split(page)?.into_iter().for_each(|(pane, part)| by_pane.entry(pane).or_default().push(part));
        }
        panes::join(by_pane.into_iter().map(|(pane, parts)| Ok((pane, self.combine_pane(parts)?))), &*self.inner)
    }

    fn largest_group_bytes(&self, page: &Page) -> Result<u64> {
        let bytes = panes::split(page)?.into_iter().map(|(_, state)| match state {
            PaneState::Rows(page) => used_bytes(&page),
            PaneState::Failed { .. } => 0,
        });
        Ok(bytes.max().unwrap_or(0))
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        self.reduce_windows(&mut HeldPanes::default(), state, coverage)
    }

    fn reduce_windows(&self, held: &mut HeldPanes, added: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        let closed = &coverage.windows;
        let first_open = self.windowing.panes_of(closed.end.saturating_sub(1)).end;
        let mut panes = Sealing { held, run_store: &self.run_store, inner: &*self.inner, first_open };
        // Earlier panes belong only to windows that have been emitted.
        let first = self.windowing.panes_of(closed.start).start;
        panes.add(added, first, self, self.inner.deciding_panes(0).is_none())?;
        let runs = &panes.held.runs;
        let last_held = runs.last_key_value().map(|(&pane, _)| self.windowing.windows_of(pane).end - 1);
        let mut partials = WindowPartials { last_held, ..WindowPartials::default() };
        let mut next = coverage.windows.start;
        // Each window that has any state, once and in order, although several panes may belong to it.
        let held = runs.keys().flat_map(|&pane| {
            let windows = self.windowing.windows_of(pane);
            let unseen = next.max(windows.start)..windows.end;
            next = next.max(windows.end);
            unseen
        });
        for window in Vec::from_iter(shown(held, closed)) {
            partials
                .by_window
                .extend(self.reduce_window(window, &mut panes, coverage)?.map(|partial| (window, partial)));
        }
        postcard::to_stdvec(&partials).map(Bytes::from).map_err(serialization_failure)
    }

    fn finish(&self, _partitions: &[Bytes], _coverage: &Coverage) -> Result<ProgramAnswer> {
        Err(Failure::Permanent("a continuous job has windows, and no one answer".to_owned()))
    }

    fn finish_windows(
        &self,
        partitions: &[Bytes],
        coverage: &Coverage,
        mut carried: Carried,
        has_begun: bool,
    ) -> Result<WindowAnswers> {
        let partitions_partials =
            partitions.iter().map(|bytes| postcard::from_bytes(bytes).map_err(serialization_failure));
        let partitions_partials: Vec<WindowPartials> = partitions_partials.collect::<Result<_>>()?;
        let held: BTreeSet<WindowId> =
            partitions_partials.iter().flat_map(|partials| partials.by_window.keys()).copied().collect();
        let finish = |window: WindowId, carried: &mut Carried| {
            let by_window: Result<Vec<Bytes>, String> =
                partitions_partials.iter().filter_map(|partials| partials.by_window.get(&window).cloned()).collect();
            let coverage = coverage_of_window(coverage, window);
            // They are held both as they came and decoded.
            let input_bytes = 2 * by_window.iter().flatten().map(Bytes::len).sum::<usize>();
            by_window.map_or_else(
                |why| Ok(Err(why)),
                |it| attempt(input_bytes, || self.inner.finish_window(&it, &coverage, carried)),
            )
        };
        let (to_publish, until) = self.to_publish(&held, &coverage.windows, has_begun);
        let closed = to_publish.into_iter().map(|window| Ok((window, finish(window, &mut carried)?)));
        let mut answers = WindowAnswers {
            closed: closed.collect::<Result<_>>()?,
            until,
            carried: carried.clone(),
            open: Vec::new(),
            last_held: partitions_partials.iter().filter_map(|it| it.last_held).max(),
        };
        let is_up_to_date = until == coverage.windows.end || answers.closed.is_empty();
        // A window among the first few open ones overall is also among the first few on each partition that holds any
        // of it, so none of its partial results is missing.
        for &window in held.range(until..).take(OPEN_WINDOWS_SHOWN).filter(|_| is_up_to_date) {
            // An open window may fail where the closed one will not, as when a divisor is zero so far.
            answers.open.extend(finish(window, &mut carried)?.map(|answer| (window, answer)));
        }
        Ok(answers)
    }
}

/// Of some windows in rising order, those that are `closed`, and the first few after them.
fn shown(held: impl Iterator<Item = WindowId>, closed: &Range<WindowId>) -> impl Iterator<Item = WindowId> {
    let mut open = 0;
    held.take_while(move |window| {
        open += usize::from(!closed.contains(window));
        open <= OPEN_WINDOWS_SHOWN
    })
}

/// The coverage that the inner program sees: a closed window is a complete input.
fn coverage_of_window(coverage: &Coverage, window: WindowId) -> Coverage {
    Coverage { complete: coverage.windows.contains(&window), windows: window..window + 1, ..coverage.clone() }
}

fn serialization_failure(error: postcard::Error) -> Failure {
    Failure::Permanent(format!(
        "cannot pass on a partition's windows: {error}; check that all nodes run the same build"
    ))
}
