//! Continuous jobs: a stream whose chunks are decided as time passes, its windows, and the checks of promises 4 and 5.
//!
//! A chunk holds a few *records*, each named as a chunk is and with a time of its own. The log is trimmed the instant
//! that a stored job state allows it, and no two coordinators write a window alike, as with a user's nondeterministic
//! reducer. The stream ends with a chunk that closes everything, and clients cancel the job once its last window is
//! published.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::stream::StreamId;
use firstlight_model::{ChunkId, Continuous, Cut, MapId, TargetFrontier, WindowId, Windowing, mix};
use firstlight_protocol::{Commit, EmittedWindows, EpochStart, JobState, Published, Time};

use crate::checks::Answer;
use crate::rng::{Rng, millis};
use crate::world::World;
use crate::{Check, Fault, Harm, Mark, Moment, Scenario, Victim, data};

/// The event time that a stream spans, in microseconds.
const SPAN: i64 = 60_000_000;
const RECORDS_IN_A_CHUNK_MAX: u32 = 4;

/// What a continuous job reads.
#[derive(Clone, Copy, Debug)]
pub struct SimStream {
    /// The job's windows.
    pub windowing: Windowing,
    /// The first that is wanted.
    pub first: WindowId,
    /// How far past its chunk's watermark a record may be dated.
    pub disorder_micros: i64,
    /// How long it takes until the last chunk is decided. With none, all is backlog.
    pub lasts: Duration,
    /// The most chunks of one map that a target frontier adds.
    pub stride: u32,
    /// How many partitions the stream gains, once half the chunks of its first are decided.
    pub added_maps: u32,
    /// Whether some cuts publish only the first of the windows that they close.
    pub publishes_in_parts: bool,
}

/// A window as one coordinator saved it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Saved {
    window: WindowId,
    /// The window's records, by partition.
    records: Vec<Vec<ChunkId>>,
    epoch: u32,
}

/// The whole stream, and the windows that a correct run must publish.
pub(crate) struct Log {
    stream: SimStream,
    seed: u64,
    /// How many chunks each map will have.
    lengths: Vec<u32>,
    /// The windows that have records, in order, as a clean run gives them.
    expected: Vec<(WindowId, Vec<ChunkId>)>,
    /// By number, what was first published.
    published: Vec<Saved>,
}

impl SimStream {
    pub(crate) fn random(rng: &mut Rng, length: Duration) -> SimStream {
        let slide = SPAN / rng.pick(&[2, 8, 30]);
        SimStream {
            windowing: Windowing::new(slide, slide * rng.pick(&[2, 2, 3, 8]) / 2).expect("these are sound"),
            first: rng.pick(&[-10, -10, 1]),
            disorder_micros: rng.pick(&[1, SPAN / 20, SPAN / 3]),
            lasts: length * rng.pick(&[0, 1, 2]),
            stride: rng.pick(&[1, 3, 100]),
            added_maps: 0,
            publishes_in_parts: false,
        }
    }
}

impl Fault {
    /// Harm to the coordinator, or a reducer, about when a window is saved, stored and shown.
    pub(crate) fn at_a_publication(rng: &mut Rng, scenario: &Scenario) -> Fault {
        Fault {
            moment: Moment::Publication(rng.within(1..=4)),
            delay: rng.up_to(3 * scenario.store_latency),
            victim: if rng.percent(75) { Victim::Coordinator } else { Victim::ReduceTasks(0..1) },
            harm: rng.pick(&[Harm::Crash, Harm::Freeze, Harm::Freeze, Harm::Isolate, Harm::CutFromStore]),
            lasts: rng.up_to(millis(10_000)),
        }
    }
}

impl Log {
    pub(crate) fn new(stream: SimStream, seed: u64, lengths: &Cut) -> Log {
        let mut lengths: Vec<u32> = lengths.prefixes().iter().map(|length| length + 1).collect();
        lengths.extend(vec![lengths[0]; stream.added_maps as usize]);
        let mut log = Log { stream, seed, lengths, expected: Vec::new(), published: Vec::new() };
        let all = Cut::from(log.lengths.clone()).label();
        log.expected = log.by_window(all.chunks().flat_map(|chunk| log.records_of(chunk))).into_iter().collect();
        log.expected.retain(|&(window, _)| window >= stream.first);
        log
    }

    /// Leaves out the chunks that are wholly before the first window.
    pub(crate) fn plan(&self) -> Continuous {
        let is_early = |chunk| self.records_of(chunk).all(|record| !self.matters(record, self.stream.first));
        let skipped = |(&length, map)| (0..length - 1).take_while(|&seq| is_early(ChunkId { map, seq })).count() as u32;
        let end = Vec::from_iter(self.lengths.iter().zip(0..self.first_maps()).map(skipped)).into();
        let start = TargetFrontier { end, first_open: self.stream.first, is_behind: false };
        Continuous {
            name: String::new(),
            stream: StreamId(self.seed),
            revision: 0,
            windowing: self.stream.windowing,
            start,
            windows_before: 0,
            recovered_at: 0,
            precedes_stream: false,
            previous: None,
        }
    }

    pub(crate) fn records_of(&self, ChunkId { map, seq }: ChunkId) -> impl Iterator<Item = ChunkId> + use<> {
        let count = mix(self.seed, mix(map.into(), seq.into())) % u64::from(RECORDS_IN_A_CHUNK_MAX);
        (0..count as u32).map(move |place| ChunkId { map, seq: seq * RECORDS_IN_A_CHUNK_MAX + place })
    }

    /// Whether a record is in `first` or any later window.
    pub(crate) fn matters(&self, record: ChunkId, first: WindowId) -> bool {
        self.windows_of(record).end > first
    }

    fn watermark(&self, map: MapId, chunks: u32) -> i64 {
        let length = self.lengths[map as usize];
        let start = if map < self.first_maps() { 0 } else { self.watermark(0, self.lengths[0] / 2) };
        if chunks == length { 100 * SPAN } else { start + (SPAN - start) * i64::from(chunks) / i64::from(length) }
    }

    fn first_maps(&self) -> u32 {
        self.lengths.len() as u32 - self.stream.added_maps
    }

    fn windows_of(&self, record: ChunkId) -> std::ops::Range<WindowId> {
        let SimStream { windowing, disorder_micros, .. } = self.stream;
        let ahead = mix(!self.seed, mix(record.map.into(), record.seq.into())) % disorder_micros as u64;
        let time = self.watermark(record.map, record.seq / RECORDS_IN_A_CHUNK_MAX) + ahead as i64;
        windowing.windows_of(windowing.pane_at(time))
    }

    fn by_window(&self, records: impl Iterator<Item = ChunkId>) -> BTreeMap<WindowId, Vec<ChunkId>> {
        let mut windows: BTreeMap<WindowId, Vec<ChunkId>> = BTreeMap::new();
        for record in records {
            self.windows_of(record).for_each(|window| windows.entry(window).or_default().push(record));
        }
        windows
    }

    /// The next target frontier, if anything past `from` has been decided.
    fn target_frontier(&self, now: Time, from: &Cut) -> Option<TargetFrontier> {
        let share = if now >= self.stream.lasts { 1.0 } else { now.div_duration_f64(self.stream.lasts) };
        let mut decided: Vec<u32> = self.lengths.iter().map(|&length| (f64::from(length) * share) as u32).collect();
        let reach = |(&from, &decided): (&u32, &u32)| decided.clamp(from, from + self.stream.stride);
        let has_grown = decided[0] > self.lengths[0] / 2;
        decided.truncate(if has_grown { decided.len() } else { self.first_maps() as usize });
        let end: Vec<u32> = from.prefixes().iter().chain(std::iter::repeat(&0)).zip(&decided).map(reach).collect();
        let watermark = end.iter().zip(0..).map(|(&chunks, map)| self.watermark(map, chunks)).min()?;
        let (first_open, is_behind) = (self.stream.windowing.first_open_at(watermark), end < decided);
        (end.iter().map(|&chunks| u64::from(chunks)).sum::<u64>() > from.chunk_count()).then(|| TargetFrontier {
            end: end.into(),
            first_open,
            is_behind,
        })
    }
}

impl World {
    fn log(&self) -> &Log {
        self.log.as_ref().expect("only a continuous job asks")
    }

    /// The next target frontier, as the store would give it.
    pub(crate) fn look_past(&self, from: &TargetFrontier) -> Option<TargetFrontier> {
        self.log().target_frontier(self.now, &from.end)
    }

    pub(crate) fn is_trimmed(&self, chunk: ChunkId) -> bool {
        let window_close = self.store.job_state().and_then(|job_state| job_state.commit.window_close.as_ref());
        window_close.is_some_and(|window_close| window_close.base.cut.contains(chunk))
    }

    /// What mapping `chunks` gives.
    pub(crate) fn output_of(&self, chunks: impl Iterator<Item = ChunkId>) -> Vec<ChunkId> {
        match &self.log {
            Some(log) => chunks.flat_map(|chunk| log.records_of(chunk)).collect(),
            None => chunks.collect(),
        }
    }

    /// Drops what state need not hold at this cut.
    pub(crate) fn forget(&self, commit: &Commit, mut state: Vec<ChunkId>) -> Vec<ChunkId> {
        if let Some(window_close) = &commit.window_close {
            state.retain(|&record| self.log().matters(record, window_close.closed.start));
        }
        state
    }

    pub(crate) fn save_windows(
        &mut self,
        Answer { commit, partial_results, .. }: &Answer,
        first_seq: u64,
        epoch: u32,
    ) -> EmittedWindows {
        let closed = commit.window_close.as_ref().map_or(0..0, |window_close| window_close.closed.clone());
        let partitions: Vec<_> =
            partial_results.iter().map(|bytes| self.log().by_window(data::decode(bytes).1)).collect();
        let held: BTreeSet<WindowId> = partitions.iter().flat_map(BTreeMap::keys).copied().collect();
        // As after a long run of empty windows, a cut may publish only the first of those that it closes.
        let is_cut_short =
            commit.cut.prefixes() != self.log().lengths && mix(self.log().seed, first_seq).is_multiple_of(4);
        let until = if is_cut_short && self.log().stream.publishes_in_parts {
            closed.end.min(closed.start + 1)
        } else {
            closed.end
        };
        let windows = Vec::from_iter(held.range(closed.start..until).copied());
        for (&window, seq) in windows.iter().zip(first_seq..) {
            let records = partitions.iter().map(|share| share.get(&window).cloned().unwrap_or_default()).collect();
            self.store.windows.insert((seq, epoch), Saved { window, records, epoch });
        }
        let saved = windows.len() as u64;
        if saved > 0 && self.store.epoch_starts.iter().all(|epoch_start| epoch_start.epoch != epoch) {
            self.store.epoch_starts.push(EpochStart { seq: first_seq, epoch });
            self.store.epoch_starts.sort_unstable();
        }
        self.reach(|moment| matches!(moment, Moment::Publication(due) if u64::from(due) < first_seq + saved));
        EmittedWindows { saved, until, last_held: held.last().copied() }
    }

    /// Promise 5, for each window at the moment that it is published.
    pub(crate) fn check_publication(&mut self, job_state: &JobState) {
        let Some(window_progress) = &job_state.window_progress else { return };
        for seq in self.log().published.len() as u64 + 1..=window_progress.published.count() {
            let Some(saved) = self.read_window(&window_progress.published, seq) else { return };
            let expected = self.log().expected.get(seq as usize - 1);
            let is_right = |(window, records): &(WindowId, Vec<ChunkId>)| {
                *window == saved.window && saved.records.iter().all(|share| share == records)
            };
            if !expected.is_some_and(is_right) {
                self.violate(Check::RightWindows, format!("window {seq} is {saved:?}, not {expected:?}"));
            }
            if self.store.windows.range((seq, 0)..(seq + 1, 0)).count() > 1 {
                self.mark(Mark::WindowSavedTwice);
            }
            self.outcome.published_at.push(self.now);
            self.log.iter_mut().for_each(|log| log.published.push(saved.clone()));
        }
        let unpublished = self.log().expected.get(window_progress.published.count() as usize);
        match unpublished.map(|&(window, _)| window) {
            Some(window) if window < window_progress.first_unpublished => {
                self.violate(Check::RightWindows, format!("window {window} has records, and was passed over"));
            }
            Some(_) => {}
            None => _ = self.scenario.cancel_at.get_or_insert(self.now),
        }
    }

    /// Promise 4: a client is given the windows after `seen`, and each must be the one that was published. Says how
    /// many it has then seen.
    pub(crate) fn give_windows(&mut self, published: &Published, seen: u64) -> u64 {
        for seq in seen + 1..=published.count() {
            let given = self.read_window(published, seq);
            let first = self.log().published.get(seq as usize - 1);
            if given.as_ref() != first {
                self.violate(
                    Check::FinalWindows,
                    format!("window {seq} was given as {given:?}, and stored as {first:?}"),
                );
            }
        }
        seen.max(published.count())
    }

    fn read_window(&mut self, published: &Published, seq: u64) -> Option<Saved> {
        let author = published.author(seq, &self.store.epoch_starts);
        let saved = author.and_then(|epoch| self.store.windows.get(&(seq, epoch))).cloned();
        if saved.is_none() {
            self.violate(Check::FinalWindows, format!("window {seq} is published, and cannot be read"));
        }
        saved
    }
}
