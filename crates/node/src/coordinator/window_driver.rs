//! What the coordinator of a continuous job has its node do. Each task outlasts any outage: the job has no other way on.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_compute::{ArrowRows, ProgramAnswer};
use firstlight_model::api::{Counters, Event, OpenWindow, Provisional, Window};
use firstlight_model::stream::{Decision, MIN_TIME, Position};
use firstlight_model::{Continuous, Cut, Failure, TargetFrontier, WindowId};
use firstlight_protocol::{Commit, EmittedWindows, EpochStart};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::{Progress, Stream, Streams};
use futures::future::{select_all, try_join_all};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::cluster::records::Records;
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::{Job, coverage_of};
use crate::jobs::loader::ProgramLoader;
use crate::scheduler::Priority;
use crate::streams::continuous::{chunk_count, window_store};

/// The most that one target frontier adds. It bounds the windows that one cut closes, and so what a backlog holds at once.
const RECORDS_MAX: u64 = 4 << 20;
const CHUNKS_MAX: u64 = 2048;

/// So many are mapped at once, while their sequencers still hold them decoded.
const RECORDS_PLENTY: u64 = 1 << 20;

/// A stream of many partitions has news all the time.
const LOOK_PAUSE: Duration = Duration::from_millis(20);

const RETRY_PAUSE: Duration = Duration::from_millis(250);
const SAVES_AT_ONCE: usize = 16;

/// A pin that trails the base only keeps a little more history.
const PIN_PERIOD: Duration = Duration::from_secs(60);

/// Serves one coordinator.
pub(super) struct WindowDriver {
    streams: Arc<Streams>,
    store: SharedStore,
    loader: ProgramLoader,
    job: Arc<Job>,
    continuous: Continuous,
    /// The stream, and how far each partition has got. Holding these keeps the node following it.
    followed: OnceCell<(Arc<Stream>, Vec<watch::Receiver<Progress>>)>,
    pinned_at: Mutex<Instant>,
    /// Set once this coordinator's epoch start is stored.
    debuted: OnceCell<()>,
}

/// What came of one cut.
pub(super) struct Reaped {
    pub(super) harvest: EmittedWindows,
    /// The early answer.
    pub(super) provisional: Option<EncodedEvent>,
}

/// One partition's place in the search for a target frontier.
struct Trail {
    seq: u64,
    watermark: i64,
    decided: u64,
    ahead: VecDeque<Decision>,
}

impl WindowDriver {
    pub(super) fn new(
        streams: &Arc<Streams>,
        records: &Records,
        loader: &ProgramLoader,
        job: &Arc<Job>,
    ) -> Option<Arc<WindowDriver>> {
        Some(Arc::new(WindowDriver {
            continuous: job.plan.continuous.clone()?,
            streams: streams.clone(),
            store: records.store().clone(),
            loader: loader.clone(),
            job: job.clone(),
            followed: OnceCell::new(),
            pinned_at: Instant::now().into(),
            debuted: OnceCell::new(),
        }))
    }

    /// Waits for chunks past `from` that close a window, or are many, or have gathered for `rest`.
    pub(super) async fn scout(
        self: Arc<Self>,
        from: TargetFrontier,
        rest: Duration,
    ) -> Result<TargetFrontier, Failure> {
        let rested = Instant::now() + rest;
        let mut watches = self.until_done(|| self.followed()).await?.1.clone();
        loop {
            let progress: Vec<Progress> = watches.iter_mut().map(|watch| watch.borrow_and_update().clone()).collect();
            let (next, records) = self.until_done(|| self.look_past(&from, &progress)).await?;
            let (is_rested, closes) = (Instant::now() >= rested, next.first_open > from.first_open);
            if is_rested && !closes && !next.is_behind {
                fail_if_halted(&from, &progress)?;
            }
            if next.end != from.end && (is_rested || closes || from.is_behind || records >= RECORDS_PLENTY) {
                return Ok(next);
            }
            let news = select_all(watches.iter_mut().map(|watch| watch.changed().boxed()));
            let _ = timeout_at(if is_rested { Instant::now() + rest } else { rested }, news).await;
            sleep(LOOK_PAUSE).await;
        }
    }

    /// Makes the windows that `commit` closes, and saves them for `epoch` to publish.
    pub(super) async fn harvest(
        self: Arc<Self>,
        commit: Commit,
        partial_results: Vec<Bytes>,
        (first_seq, epoch): (u64, u32),
    ) -> Result<Reaped, Failure> {
        let WindowDriver { store, loader, job, .. } = &*self;
        let finish = async || {
            let (program, partial_results, reach) =
                (job.program(loader).await?, partial_results.clone(), coverage_of(&commit));
            job.pool(loader)
                .run_task(Priority::Quick, job.account(loader), move || program.finish(&partial_results, &reach))
                .await
        };
        let answers = self.until_done(finish).await?.windows;
        let harvest = EmittedWindows { saved: answers.closed.len() as u64, last_held: answers.last_held };

        if harvest.saved > 0 {
            let save = || window_store::save_epoch_start(store, job, EpochStart { seq: first_seq, epoch });
            self.debuted.get_or_try_init(|| self.until_done(save)).await?;
        }
        // Each is made once, so a save that seemed to fail and lands late has the same bytes as the one that counted.
        let save = async |((window, finished), seq): ((WindowId, ProgramAnswer), u64)| {
            let (OpenWindow { start, end, row_count, rows }, counters) = self.framed(window, finished);
            let window = Window {
                job: job.id.to_string(),
                seq: self.continuous.windows_before + seq,
                start,
                end,
                row_count,
                rows,
                counters,
            };
            let event = EncodedEvent::new(Event::Window(window));
            self.until_done(|| window_store::save(store, job, (seq, epoch), &event)).await
        };
        let closed = futures::stream::iter(answers.closed.into_iter().zip(first_seq..).map(Ok));
        closed.try_for_each_concurrent(SAVES_AT_ONCE, save).await?;

        self.move_pin(&commit).await;
        let windows = answers.open.into_iter().map(|(window, finished)| self.framed(window, finished).0).collect();
        let provisional = self.provisional(&commit.cut, first_seq - 1 + harvest.saved, windows).await;
        Ok(Reaped { harvest, provisional: provisional.ok() })
    }

    async fn followed(&self) -> Result<&(Arc<Stream>, Vec<watch::Receiver<Progress>>), Failure> {
        let follow = async || {
            let stream = self.streams.get(self.continuous.stream).await?;
            let watches = (0..stream.partitions()).map(|partition| stream.watch(partition)).collect();
            Ok((stream, watches))
        };
        self.followed.get_or_try_init(follow).await
    }

    /// As far as there is room to go, and how many records that adds. The partition whose watermark is least always
    /// goes next, so that a backlog is read in the order of time, and few windows are open at once.
    async fn look_past(&self, from: &TargetFrontier, progress: &[Progress]) -> Result<(TargetFrontier, u64), Failure> {
        let stream = &self.followed().await?.0;
        let trail = |(&seq, Progress { position, .. }): (&u32, &Progress)| {
            let seq = u64::from(seq);
            let watermark = if position.seq == seq { position.watermark } else { MIN_TIME };
            Trail { seq, watermark, decided: position.seq, ahead: VecDeque::new() }
        };
        let mut trails: Vec<Trail> = from.end.prefixes().iter().zip(progress).map(trail).collect();
        let (mut chunks, mut records) = (0, 0);
        while chunks < CHUNKS_MAX && records < RECORDS_MAX {
            let unfinished = trails.iter_mut().zip(0..).filter(|(trail, _)| trail.seq < trail.decided);
            let Some((trail, partition)) = unfinished.min_by_key(|(trail, _)| (trail.watermark, trail.seq)) else {
                break;
            };
            if trail.ahead.is_empty() {
                trail.ahead = stream.decisions(partition, trail.seq..trail.decided).await?.into();
            }
            let unseen = || Failure::Transient(format!("partition {partition} has lost sight of its decisions"));
            let Decision { from, to, .. } = trail.ahead.pop_front().ok_or_else(unseen)?;
            (trail.seq, trail.watermark) = (to.seq, to.watermark);
            (chunks, records) = (chunks + 1, records + to.counts.rows() - from.counts.rows());
        }
        let watermark = trails.iter().map(|trail| trail.watermark).min().unwrap_or(MIN_TIME);
        let target_frontier = TargetFrontier {
            end: trails.iter().map(|trail| chunk_count(trail.seq)).collect::<Result<Vec<_>, _>>()?.into(),
            first_open: self.continuous.windowing.first_open_at(watermark).max(from.first_open),
            is_behind: trails.iter().any(|trail| trail.seq < trail.decided),
        };
        Ok((target_frontier, records))
    }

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

    fn framed(&self, window: WindowId, finished: ProgramAnswer) -> (OpenWindow<ArrowRows>, Counters) {
        let bounds = self.continuous.windowing.bounds(window);
        let time = |micros| DateTime::from_timestamp_micros(micros).unwrap_or(DateTime::<Utc>::MIN_UTC);
        let ProgramAnswer { row_count, rows, counters, .. } = finished;
        (OpenWindow { start: time(bounds.start), end: time(bounds.end), row_count, rows }, counters)
    }

    /// The cut that is harvested has been stored, so no coordinator will want what is behind its base.
    async fn move_pin(&self, commit: &Commit) {
        let (Some(closing), Some((stream, _))) = (&commit.window_close, self.followed.get()) else { return };
        if self.pinned_at.lock().elapsed() < PIN_PERIOD {
            return;
        }
        *self.pinned_at.lock() = Instant::now();
        let seqs: Vec<u64> = closing.base.cut.prefixes().iter().map(|&seq| u64::from(seq).saturating_sub(1)).collect();
        if let Err(failure) = stream.pin(self.job.id, &seqs).await {
            tracing::warn!(job = %self.job.id, %failure, "cannot move the job's pin; will try again");
        }
    }

    async fn until_done<T, F>(&self, mut attempt: impl FnMut() -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        loop {
            match attempt().await {
                Err(Failure::Transient(why)) => tracing::warn!(job = %self.job.id, why, "windows wait"),
                outcome => return outcome,
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// A partition that will never go further holds every later window open, so the job says why, and stops.
fn fail_if_halted(from: &TargetFrontier, progress: &[Progress]) -> Result<(), Failure> {
    let mut read_out = progress.iter().zip(from.end.prefixes()).filter(|(it, seq)| it.position.seq <= u64::from(**seq));
    read_out.find_map(|(progress, _)| progress.halted.clone()).map_or(Ok(()), |why| Err(Failure::Permanent(why)))
}
