//! The slow work of a continuous job's coordinator: finding the next target frontier, and emitting the windows of a
//! cut.
//!
//! Invariant: windows are saved under the coordinator's epoch before the job state that publishes them is stored.
//! Readers follow the job state, so whatever a fenced coordinator saves is never read.
//!
//! Transient failures are retried without limit, because a continuous job must outlast any outage.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_compute::{ArrowRows, Carried, ProgramAnswer};
use firstlight_model::api::{Counters, Event, OpenWindow, Provisional, Window};
use firstlight_model::profile::WorkPhase;
use firstlight_model::stream::{Decision, Loss, MIN_TIME, Position};
use firstlight_model::{Continuous, Cut, Failure, TargetFrontier, WindowId};
use firstlight_protocol::{Commit, EmittedWindows, EpochStart};
use firstlight_storage::objects::{self, with_urgency};
use firstlight_storage::retry::retry_transient_with;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::{SequencingProgress, Stream, Streams};
use futures::future::{select_all, try_join_all};
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::carried_state::CarriedState;
use super::late_records::LateRecords;
use super::runner::CoordinatorRunner;
use crate::cluster::membership::Membership;
use crate::cluster::rollback::RollbackDetector;
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::{Job, coverage_of};
use crate::jobs::loader::ProgramLoader;
use crate::scheduler::Priority;
use crate::streams::continuous::{chunk_count, stream_has_begun, window_store};

/// The most that one target frontier adds.
const RECORDS_MAX: u64 = 4 << 20;
const CHUNKS_MAX: u64 = 2048;

/// The windows that one cut closes are all in memory at once, several times over. So a frontier that closes any takes
/// only one record for each this many bytes of a node's memory, and a backlog is closed by many cuts.
const MEMORY_PER_RECORD_BYTES: u64 = 4 << 10;

/// A record counts once for each hopping window that holds it, but only when a frontier closes this many. Each cut also
/// computes a few open windows, so cuts that closed fewer might never catch up.
const HOPS_MIN: i64 = 16;

/// Each cut computes four open hopping windows, which are nearly full. A frontier may always close this many, so that
/// most of a backlog's work goes to windows that are published.
const HOPS_ALLOWED: u64 = 8;

/// This many new records are mapped without waiting for the refresh period, while their sequencers still cache them.
const RECORDS_EAGER: u64 = 1 << 20;

/// With no follower to see its open windows, a job takes new chunks this seldom, unless they close a window. Nodes still cache them.
const UNFOLLOWED_REST: Duration = Duration::from_secs(5);

/// The least time between searches, since on a stream of many partitions some partition is always advancing.
const POLL_PAUSE: Duration = Duration::from_millis(20);

const RETRY_PAUSE: Duration = Duration::from_millis(250);
const SAVES_AT_ONCE: usize = 16;

/// How often the job's pin on the stream's history advances. A pin that lags only retains a little more history.
const PIN_PERIOD: Duration = Duration::from_secs(60);

/// A watch on each partition that the stream is known to have.
type Watches = Mutex<Vec<watch::Receiver<SequencingProgress>>>;

/// Performs the window actions of one coordinator, in one epoch.
pub(super) struct WindowDriver {
    membership: Membership,
    streams: Arc<Streams>,
    store: SharedStore,
    loader: ProgramLoader,
    rollback_detector: RollbackDetector,
    job: Arc<Job>,
    continuous: Continuous,
    /// The stream, and a watch on each partition's progress. The node tracks a partition only while a watch is held.
    followed: OnceCell<(Arc<Stream>, Watches)>,
    following_heads: OnceLock<Arc<AbortOnDropHandle<()>>>,
    late_records: LateRecords,
    carried_state: CarriedState,
    /// When the pin next advances. A new coordinator does not wait, since it may not last for a whole period.
    pin_due_at: Mutex<Instant>,
    /// Where this coordinator's windows begin.
    epoch_start: OnceLock<EpochStart>,
    /// How many losses had been accepted when that and the reservation were last stored. Another may have taken both.
    recorded_at_losses: Mutex<Option<u64>>,
    /// The first window number that this coordinator has not reserved.
    reserved_until: Mutex<u64>,
}

/// The outcome of emitting one cut's windows.
pub(super) struct WindowCutOutcome {
    pub(super) emitted: EmittedWindows,
    /// The results so far of the open windows, if that event could be built.
    pub(super) provisional: Option<EncodedEvent>,
}

/// One partition's position in the search for a target frontier.
struct PartitionCursor {
    /// How many of the partition's chunks the frontier includes so far.
    seq: u64,
    /// The watermark after those chunks, or the least time if that is not known yet.
    watermark: i64,
    /// How many chunks the sequencer has decided.
    decided: u64,
    /// Decisions past `seq` that have been fetched already.
    ahead: VecDeque<Decision>,
}

impl WindowDriver {
    /// A driver for `job`, or `None` if the job is not continuous.
    pub(super) fn new(runner: &CoordinatorRunner, job: &Arc<Job>) -> Option<Arc<WindowDriver>> {
        Some(Arc::new(WindowDriver {
            continuous: job.plan.continuous.clone()?,
            membership: runner.membership.clone(),
            streams: runner.streams.clone(),
            store: runner.records.store().clone(),
            loader: runner.loader.clone(),
            rollback_detector: runner.rollback_detector.clone(),
            job: job.clone(),
            followed: OnceCell::new(),
            following_heads: OnceLock::new(),
            late_records: LateRecords::new(&runner.records, job),
            carried_state: CarriedState::new(&runner.records, job),
            pin_due_at: Instant::now().into(),
            epoch_start: OnceLock::new(),
            recorded_at_losses: Mutex::default(),
            reserved_until: Mutex::new(0),
        }))
    }

    /// The first window that the stream's watermark has not passed, once the stream is being followed.
    pub(super) fn first_open_in_stream(&self) -> Option<WindowId> {
        let watermark = self.followed.get()?.1.lock().iter().map(|watch| watch.borrow().position.watermark).min()?;
        Some(self.continuous.windowing.first_open_at(watermark))
    }

    /// Waits for the next target frontier past `from`. New chunks are taken at once if they close a window, are part of
    /// a backlog or hold many records. Otherwise they accumulate until `rest` has passed, or longer unless the job
    /// `is_followed`.
    pub(super) async fn find_frontier(
        self: Arc<Self>,
        from: TargetFrontier,
        rest: Duration,
        is_followed: impl Fn() -> bool,
    ) -> Result<TargetFrontier, Failure> {
        let (due_at, overdue_at) = (Instant::now() + rest, Instant::now() + rest.max(UNFOLLOWED_REST));
        // How many of the stream's records come before `from`, once a search has shown that.
        let mut records_before = None;
        let (stream, held) = self.retry_for_ever(|| self.followed()).await?;
        let mut watches = held.lock().clone();
        loop {
            let progress: Vec<SequencingProgress> =
                watches.iter_mut().map(|watch| watch.borrow_and_update().clone()).collect();
            // No decision is used without all the partitions that its sequencer knew of.
            let partitions = progress.iter().map(|it| it.partitions).fold(from.end.prefixes().len() as u32, u32::max);
            if partitions as usize > watches.len() {
                watches.extend((watches.len() as u32..partitions).map(|partition| stream.watch(partition)));
                held.lock().clone_from(&watches);
                continue;
            }
            let (now, is_halted) = (Instant::now(), progress.iter().any(|it| it.halted.is_some()));
            let is_due = now >= if is_halted || is_followed() { due_at } else { overdue_at };
            // Every query of a stream is woken by every chunk, so the decisions are gone through only if they may be taken.
            let decided: u64 = progress.iter().map(|it| it.position.counts.rows()).sum();
            let watermark = progress.iter().map(|it| it.position.watermark).min().unwrap_or(MIN_TIME);
            if is_due
                || self.continuous.windowing.first_open_at(watermark) > from.first_open
                || records_before.is_none_or(|before| decided >= before + RECORDS_EAGER)
            {
                let (next, records) = self.retry_for_ever(|| self.next_frontier(&from, &progress)).await?;
                let closes_window = next.first_open > from.first_open;
                // Report a halted partition only after every window that can still close has been emitted.
                if is_due && !closes_window && !next.is_behind {
                    fail_if_halted(&from, &progress)?;
                }
                let has_chunks = next.end.chunk_count() > from.end.chunk_count();
                if has_chunks && (is_due || closes_window || from.is_behind || records >= RECORDS_EAGER) {
                    return Ok(next);
                }
                records_before = (!next.is_behind && !from.is_behind).then(|| decided.saturating_sub(records));
            }
            let changed = select_all(watches.iter_mut().map(|watch| watch.changed().boxed()));
            let _ = timeout_at(if now >= due_at { now + rest } else { due_at }, changed).await;
            sleep(POLL_PAUSE).await;
        }
    }

    /// Computes the windows that `commit` closes, and saves them under `epoch`, numbered from `first_seq`.
    pub(super) async fn emit_windows(
        self: Arc<Self>,
        commit: Commit,
        partial_results: Vec<Bytes>,
        first_seq: u64,
        epoch: u32,
    ) -> Result<WindowCutOutcome, Failure> {
        let WindowDriver { loader, job, .. } = &*self;
        let finish = async || {
            let (program, partial_results, coverage) =
                (loader.program(job).await?, partial_results.clone(), coverage_of(&commit));
            let carried = self.carried_state.after(first_seq - 1).await?;
            let has_begun = stream_has_begun(self.stream_unless_dropped().await?, &self.continuous, &commit).await?;
            loader
                .pool_for(job)
                .run_task(Priority::QuickOf(job.id), loader.account(job, WorkPhase::Coordinate), move || {
                    program.finish_windows(&partial_results, &coverage, carried, has_begun)
                })
                .await
        };
        let answers = self.retry_for_ever(finish).await?;
        let emitted =
            EmittedWindows { saved: answers.closed.len() as u64, until: answers.until, last_held: answers.last_held };

        let ends =
            Vec::from_iter(answers.closed.iter().map(|&(window, _)| self.continuous.windowing.bounds(window).end));
        let count_late = async || {
            self.late_records
                .count((self.stream_unless_dropped().await?, &self.continuous), &commit.cut, first_seq, &ends)
                .await
        };
        let late_records = self.retry_for_ever(count_late).await?;
        // Each event is encoded once, outside the retry loop. A write that seemed to fail but lands late therefore has
        // the same bytes as the one that succeeded.
        let encode = |((window, finished), seq): ((WindowId, Result<ProgramAnswer, String>), u64)| {
            let error = finished.as_ref().err().cloned();
            let finished = finished.unwrap_or_else(|_| ProgramAnswer::empty());
            let (OpenWindow { start, end, row_count, rows }, counters) = self.with_bounds(window, finished);
            let window = Window {
                job: job.id.to_string(),
                seq: self.continuous.windows_before + seq,
                start,
                end,
                late_records: late_records[(seq - first_seq) as usize],
                row_count,
                rows: error.is_none().then_some(rows),
                error,
                skipped_records: job.skipped_in_joined.get().copied().filter(|&skipped| skipped > 0),
                counters,
            };
            EncodedEvent::new(Event::Window(window))
        };
        let events = Vec::from_iter(answers.closed.into_iter().zip(first_seq..).map(encode));
        if !events.is_empty() {
            let saving = self.save_windows(EpochStart { seq: first_seq, epoch }, events, &answers.carried);
            with_urgency(objects::Priority::Vital, saving).await?;
        }

        self.move_pin(&commit).await;
        let windows = answers.open.into_iter().map(|(window, finished)| self.with_bounds(window, finished).0).collect();
        let provisional = self.provisional(&commit.cut, first_seq - 1 + emitted.saved, windows).await;
        // A provisional event is best effort: failing to build one must not hold back the closed windows.
        Ok(WindowCutOutcome { emitted, provisional: provisional.ok() })
    }

    /// Saves a cut's windows, which begin at `first`, with all that their readers and this coordinator's successor need.
    /// All are saved again if a loss is accepted meanwhile.
    async fn save_windows(
        &self,
        first: EpochStart,
        events: Vec<EncodedEvent>,
        carried: &Carried,
    ) -> Result<(), Failure> {
        let WindowDriver { store, job, .. } = self;
        let epoch_start = *self.epoch_start.get_or_init(|| first);
        let last = (first.seq - 1 + events.len() as u64, first.epoch);
        loop {
            let losses = store.accepted_losses();
            let is_recorded = *self.recorded_at_losses.lock() == Some(losses);
            if !is_recorded {
                *self.reserved_until.lock() = 0;
            }
            let save_start = async || {
                if is_recorded { Ok(()) } else { window_store::save_epoch_start(store, job, epoch_start).await }
            };
            let save_window = async |seq: u64| {
                let event = &events[(seq - first.seq) as usize];
                self.retry_for_ever(|| window_store::save(store, job, (seq, first.epoch), event)).await
            };
            tokio::try_join!(
                self.retry_for_ever(save_start),
                self.reserve_numbers(self.continuous.windows_before + last.0),
                self.retry_for_ever(|| self.carried_state.save(last, carried)),
                // A backup of the metadata store that lacks the decisions behind these windows could give them other rows.
                self.retry_for_ever(|| self.rollback_detector.mark_with_others()),
            )?;
            futures::stream::iter((first.seq..=last.0).map(Ok))
                .try_for_each_concurrent(SAVES_AT_ONCE, save_window)
                .await?;
            *self.recorded_at_losses.lock() = Some(losses);
            if store.accepted_losses() == losses {
                return Ok(());
            }
        }
    }

    /// Makes sure that a recovery of the stream would not give the numbers up to `last` to other windows of this name.
    async fn reserve_numbers(&self, last: u64) -> Result<(), Failure> {
        if let Some(name) = self.job.plan.options.name.as_ref().filter(|_| last >= *self.reserved_until.lock()) {
            let reserve = || self.streams.reserve_window_numbers(self.continuous.stream, name, last);
            let limit = self.retry_for_ever(reserve).await?;
            *self.reserved_until.lock() = limit;
        }
        Ok(())
    }

    /// Opens the stream and watches its partitions, on first use.
    async fn followed(&self) -> Result<&(Arc<Stream>, Watches), Failure> {
        let follow = async || {
            let stream = self.streams.get(self.continuous.stream).await?;
            // What this node last saw may be a halt that has since been resumed.
            stream.heads().await?;
            self.following_heads.get_or_init(|| stream.follow_heads());
            let watches = Vec::from_iter((0..stream.partitions()).map(|partition| stream.watch(partition)));
            Ok((stream, Mutex::new(watches)))
        };
        self.followed.get_or_try_init(follow).await
    }

    /// A halt ends the job only once its closed windows are published. A drop must end it at once.
    async fn stream_unless_dropped(&self) -> Result<&Stream, Failure> {
        let stream = &self.followed().await?.0;
        self.streams.check_exists(stream).await?;
        Ok(stream)
    }

    /// The furthest frontier past `from` within the size limits, and how many records it adds. This is a k-way merge by
    /// watermark, so a backlog is read in event-time order and few windows are open at once.
    async fn next_frontier(
        &self,
        from: &TargetFrontier,
        progress: &[SequencingProgress],
    ) -> Result<(TargetFrontier, u64), Failure> {
        let stream = &self.followed().await?.0;
        let cursor = |(&seq, SequencingProgress { position, .. }): (&u32, &SequencingProgress)| {
            let seq = u64::from(seq);
            let watermark = if position.seq == seq { position.watermark } else { MIN_TIME };
            PartitionCursor { seq, watermark, decided: position.seq, ahead: VecDeque::new() }
        };
        // A partition that the stream has gained is read from its start.
        let reached = from.end.prefixes().iter().chain(std::iter::repeat(&0));
        let mut cursors: Vec<PartitionCursor> = reached.zip(progress).map(cursor).collect();
        // A window closes only when every partition's watermark has passed it.
        let first_open = |cursors: &[PartitionCursor]| {
            let watermark = cursors.iter().map(|cursor| cursor.watermark).min().unwrap_or(MIN_TIME);
            self.continuous.windowing.first_open_at(watermark).max(from.first_open)
        };
        let memory_bytes = self.membership.members().iter().map(|member| member.memory_bytes).min();
        let affordable = memory_bytes.map_or(RECORDS_MAX, |bytes| (bytes / MEMORY_PER_RECORD_BYTES).max(1));
        let fills_memory = |records: u64, closed: i64| {
            let copies = if closed < HOPS_MIN { 1 } else { self.continuous.windowing.overlap() };
            closed as u64 >= self.continuous.windowing.overlap().min(HOPS_ALLOWED) && records * copies >= affordable
        };
        let (mut chunks, mut records) = (0, 0);
        while chunks < CHUNKS_MAX
            && records < RECORDS_MAX
            && !fills_memory(records, first_open(&cursors).saturating_sub(from.first_open))
        {
            let unfinished = cursors.iter_mut().zip(0..).filter(|(cursor, _)| cursor.seq < cursor.decided);
            let Some((cursor, partition)) = unfinished.min_by_key(|(cursor, _)| (cursor.watermark, cursor.seq)) else {
                break;
            };
            if cursor.ahead.is_empty() {
                cursor.ahead = stream.decisions(partition, cursor.seq..cursor.decided).await?.into();
            }
            let missing =
                || Failure::Transient(format!("the stored decisions of partition {partition} could not be read"));
            let next = cursor.ahead.front().ok_or_else(missing)?;
            // The partition was further on than was known, so another may come first. If each frontier took a chunk of
            // every partition, those with long chunks would run ever further ahead, and their windows would stay open.
            if cursor.watermark < next.from.watermark {
                cursor.watermark = next.from.watermark;
                continue;
            }
            // The windows that can close before a break are published first.
            match next.loss.as_ref().filter(|loss| loss.is_break) {
                Some(loss) if chunks == 0 => return Err(cannot_cross(loss)),
                Some(_) => break,
                None => {}
            }
            let Decision { from, to, .. } = cursor.ahead.pop_front().ok_or_else(missing)?;
            cursor.seq = to.seq;
            cursor.watermark = to.watermark;
            chunks += 1;
            records += to.counts.rows() - from.counts.rows();
        }
        let target_frontier = TargetFrontier {
            end: cursors.iter().map(|cursor| chunk_count(cursor.seq)).collect::<Result<Vec<_>, _>>()?.into(),
            first_open: first_open(&cursors),
            is_behind: cursors.iter().any(|cursor| cursor.seq < cursor.decided),
        };
        Ok((target_frontier, records))
    }

    /// The event for the windows that are still open at `cut`, with the stream position that they reflect.
    async fn provisional(
        &self,
        cut: &Cut,
        published: u64,
        windows: Vec<OpenWindow<ArrowRows>>,
    ) -> Result<EncodedEvent, Failure> {
        let stream = &self.followed().await?.0;
        let position = async |(partition, &seq): (u32, &u32)| {
            let last = u64::from(seq).saturating_sub(1)..u64::from(seq);
            let decision = if last.is_empty() { None } else { stream.decisions(partition, last).await?.pop() };
            Ok::<_, Failure>(decision.map_or(Position::start(0), |decision| decision.to))
        };
        let positions = try_join_all((0..).zip(cut.prefixes()).map(position)).await?;
        let watermark = positions.iter().map(|position| position.watermark).min();
        Ok(EncodedEvent::new(Event::Provisional(Provisional {
            job: self.job.id.to_string(),
            published: self.continuous.windows_before + published,
            offsets: positions.iter().map(|position| position.offset).collect(),
            records: positions.iter().map(|position| position.counts.on_time).sum(),
            watermark: watermark.and_then(DateTime::from_timestamp_micros),
            windows,
        })))
    }

    /// Attaches a window's start and end times to its rows.
    fn with_bounds(&self, window: WindowId, finished: ProgramAnswer) -> (OpenWindow<ArrowRows>, Counters) {
        let bounds = self.continuous.windowing.bounds(window);
        let time = |micros| DateTime::from_timestamp_micros(micros).unwrap_or(DateTime::<Utc>::MIN_UTC);
        let ProgramAnswer { row_count, rows, counters, .. } = finished;
        (OpenWindow { start: time(bounds.start), end: time(bounds.end), row_count, rows }, counters)
    }

    /// Advances the job's pin to the base of `commit`. That commit is already stored, so no coordinator will ever need
    /// the chunks behind its base.
    async fn move_pin(&self, commit: &Commit) {
        let (Some(closing), Some((stream, _))) = (&commit.window_close, self.followed.get()) else { return };
        if Instant::now() < *self.pin_due_at.lock() {
            return;
        }
        *self.pin_due_at.lock() = Instant::now() + PIN_PERIOD;
        let seqs: Vec<u64> = closing.base.cut.prefixes().iter().map(|&seq| u64::from(seq).saturating_sub(1)).collect();
        if let Err(failure) = stream.advance_pin(self.job.id, &seqs).await {
            tracing::warn!(job = %self.job.id, %failure, "cannot move the job's pin; will try again");
        }
    }

    /// Repeats `attempt` until it succeeds or fails permanently.
    async fn retry_for_ever<T, F>(&self, mut attempt: impl FnMut() -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let log = |failure: &Failure| {
            if failure.is_retryable() {
                tracing::warn!(job = %self.job.id, why = %failure, "a continuous job is stalled; will try again");
            }
        };
        retry_transient_with(std::iter::repeat(RETRY_PAUSE), || attempt().inspect_err(log)).await
    }
}

fn cannot_cross(Loss { what, .. }: &Loss) -> Failure {
    Failure::Permanent(format!(
        "the stream was resumed where no query can follow it: {what}. Start the query from a later time"
    ))
}

/// Fails if the job has read a halted partition to its end. That partition's watermark will never advance, so no later
/// window could close.
fn fail_if_halted(from: &TargetFrontier, progress: &[SequencingProgress]) -> Result<(), Failure> {
    let mut exhausted =
        progress.iter().zip(from.end.prefixes()).filter(|(it, seq)| it.position.seq <= u64::from(**seq));
    exhausted.find_map(|(progress, _)| progress.halted.clone()).map_or(Ok(()), |why| Err(Failure::Permanent(why)))
}
