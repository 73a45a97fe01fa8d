//! Decides a job's [`Phase`], and forecasts what it needs of the cluster.
//!
//! Only the coordinator decides that an opening is over, and by processor time over all the job's nodes. So a job has
//! the same standing everywhere, and a slow or crowded node cannot cost it its place.
//!
//! Invariants: no job is queued before its first estimate. A job that has stopped opening does not widen until it has
//! been given a place.

use std::sync::Arc;
use std::time::Duration;

use super::action::Verdict;
use super::placement::has_few_reducers;
use super::ramp_up::{DOUBLINGS_MAX, RampUp};
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::{JobSpec, JobState, Need, Phase, REFRESH_MAX, Time};

/// A job opens only while the rest of the way to a useful answer would take no longer than this, with the cluster to itself,
const OPENING_COST_MAX: Duration = Duration::from_secs(2);
/// and for no longer than this. Under overload, the costliest openings so join the queue.
const OPENING_AGE_MAX: Duration = REFRESH_MAX.saturating_mul(2);

/// An opening may hold one part in this many of the memory that the cluster has for state. With more, it is admitted by
/// memory, as a job that is finishing is.
const OPENING_MEMORY_PARTS: u64 = 8;

/// Large output is merged, sent and merged again, so it costs about this many times its mapping.
const LARGE_OUTPUT_COST: u32 = 4;

/// Beside its chunks, a job takes this long for each node of a large cluster: to compile, to be heard, and to be waited for.
/// So about eight brief scans finish at once on 400 nodes, and a new one does not overtake one that has begun.
const NODE_OVERHEAD: Duration = Duration::from_micros(250);

/// A client that stops at a usable estimate cancels within this time. Widening, pausing and resuming each cost a message to
/// every node. So a wide job pauses or resumes only once its place has said so for this long, and on a busy cluster a job
/// waits this long before it widens,
const LINGER: Duration = Duration::from_millis(300);
/// if that would bring in at least this many more nodes.
const LINGER_FROM_NODES: usize = 32;

/// A job that has mapped and sent nothing for this much of its turn is stalled.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// Clients are not told of a shorter wait in the queue.
const NOTICE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Admission {
    spec: Arc<JobSpec>,
    started: Time,
    /// How many chunks the job's next useful answer should need.
    goal: u32,
    /// The most state that the job may hold while it opens.
    opening_bytes_max: u64,
    /// When the job stopped opening.
    opened_at: Option<Time>,
    place: Option<u32>,
    /// When the job's phase last agreed with its place.
    agreed_at: Time,
    need: Option<Need>,
    /// The latest answer's verdict, and whether the horizon has yet to follow it.
    verdict: Option<Verdict>,
    is_horizon_due: bool,
    /// How many chunks have been mapped and bytes sent, in one sum, and when that or the phase last changed.
    progress: (u64, Time),
    is_announced: bool,
}

impl Admission {
    pub(super) fn new(now: Time, spec: Arc<JobSpec>, state: &JobState) -> Admission {
        let (goal, opened_at) = match state.phase {
            Phase::Opening { goal } => (goal, None),
            Phase::Queued | Phase::Finishing => (spec.scan.len(), Some(now)),
        };
        let (place, need, verdict, is_horizon_due, is_announced) = Default::default();
        let (started, agreed_at, progress) = (now, now, (0, now));
        Admission {
            spec,
            started,
            goal,
            opening_bytes_max: u64::MAX,
            opened_at,
            place,
            agreed_at,
            need,
            verdict,
            is_horizon_due,
            progress,
            is_announced,
        }
    }

    /// What the job's ticket should say, if it should have one.
    pub(super) fn need(&self) -> Option<Need> {
        self.need
    }

    /// Whether the job has small state, and needs less than a period for the rest of its scan.
    pub(super) fn ends_before_a_refresh(&self) -> bool {
        self.need.is_some_and(|need| need.state_bytes == 0 && need.work_left < self.spec.every)
    }

    pub(super) fn on_cluster_memory(&mut self, state_bytes: u64) {
        self.opening_bytes_max = state_bytes / OPENING_MEMORY_PARTS;
    }

    pub(super) fn on_place(&mut self, place: u32) {
        self.place = self.need.and(Some(place));
    }

    pub(super) fn on_answered(&mut self, now: Time, verdict: Verdict, state: &JobState) {
        self.verdict = Some(verdict);
        self.is_horizon_due = true;
        let doublings = match verdict {
            Verdict::Sufficient => return,
            _ if !self.spec.has_intervals => return,
            Verdict::Imprecise { doublings } => doublings.clamp(1, DOUBLINGS_MAX),
            Verdict::Usable if self.spec.stops_early => 1,
            Verdict::Usable | Verdict::NoAnswer => {
                self.goal = self.spec.scan.len();
                self.opened_at.get_or_insert(now);
                return;
            }
        };
        let (scan, read) = (&self.spec.scan, state.commit.cut.chunk_count());
        let end = if read < scan.sample_len().into() { scan.sample_len() } else { scan.len() };
        self.goal = (read << doublings).min(end.into()) as u32;
        // More data can show that an estimate was not as good as it seemed, or that it is nearer than was forecast.
        self.opened_at = None;
    }

    /// Brings the job's phase, its horizon and its need up to date.
    pub(super) fn poll(&mut self, now: Time, writer: &mut StateWriter, peers: &Peers, ramp_up: &mut RampUp) {
        let former = writer.state().phase;
        let Some(phase) = self.choose_phase(now, writer.state(), peers) else { return };
        writer.edit_deferred().phase = phase;
        if std::mem::discriminant(&phase) != std::mem::discriminant(&former) {
            writer.mark_dirty();
        }
        let is_queued = phase == Phase::Queued;
        if std::mem::take(&mut self.is_horizon_due) || is_queued != (former == Phase::Queued) {
            // This waits for the phase, so that one write stores both.
            let usable = self.verdict.map(|verdict| !matches!(verdict, Verdict::Imprecise { .. }));
            if let Some(usable) = usable.filter(|&usable| usable != writer.state().usable) {
                writer.edit().usable = usable;
            }
            match self.verdict {
                _ if is_queued => ramp_up.on_queued(writer),
                Some(verdict) => ramp_up.on_answered(verdict, writer),
                None => {}
            }
        }
    }

    /// The place that clients should now be told of, where 0 says that the wait is over. An answer supersedes a status,
    /// so the place is repeated after one that `has_shown`.
    pub(super) fn take_notice(&mut self, now: Time, state: &JobState, has_shown: bool) -> Option<u32> {
        let has_waited = self.is_announced || self.opened_at.is_some_and(|at| now - at > NOTICE_AFTER);
        let place = self.place.filter(|&place| place > 0 && state.phase == Phase::Queued && has_waited);
        let has_changed = std::mem::replace(&mut self.is_announced, place.is_some()) != place.is_some();
        if has_changed { Some(place.unwrap_or(0)) } else { place.filter(|_| has_shown) }
    }

    /// `None` while the job waits to hear of its place.
    fn choose_phase(&mut self, now: Time, state: &JobState, peers: &Peers) -> Option<Phase> {
        if !self.spec.needs_admission() {
            return Some(Phase::Finishing);
        }
        let forecast = Forecast::of(&self.spec, peers);
        let progress = forecast.chunks_mapped + peers.reports().map(|(_, it)| it.costs.shuffle_bytes).sum::<u64>();
        if self.progress.0 != progress || state.phase != Phase::Finishing {
            self.progress = (progress, now);
        }
        let (read, is_finishing) = (state.commit.cut.chunk_count(), state.phase == Phase::Finishing);
        let work_left = forecast.time_for(u64::from(self.goal).saturating_sub(read.max(forecast.chunks_mapped)));
        if self.opened_at.is_none() && self.may_open(now, &forecast, work_left) {
            (self.need, self.place) = (None, None);
            return Some(Phase::Opening { goal: self.goal });
        }
        let is_fresh = now - *self.opened_at.get_or_insert(now) < LINGER && self.need.is_none();
        let is_busy = peers.health().is_contended();
        if is_fresh && is_busy && state.horizon.is_some() && peers.outsiders() >= LINGER_FROM_NODES {
            return None;
        }
        // State grows at most in proportion to what is read.
        let at_the_end = forecast
            .state_bytes
            .checked_div(read)
            .map_or(u64::MAX, |it| it.saturating_mul(self.spec.scan.len().into()));
        let has_begun = is_finishing || self.need.is_some_and(|need| need.has_begun);
        let overhead = if peers.is_in_large_cluster() { NODE_OVERHEAD * peers.count() as u32 } else { Duration::ZERO };
        self.need = Some(Need {
            work_left: work_left + overhead,
            state_bytes: if forecast.has_large_output { at_the_end } else { 0 },
            has_wide_shuffle: forecast.has_large_output
                && peers.is_in_large_cluster()
                && !has_few_reducers(&self.spec, peers.count()),
            has_begun,
            is_finishing,
            is_stalled: now - self.progress.1 > STALLED_AFTER,
            is_unwatched: state.is_unwatched,
        });
        // Pausing a job that has read everything would only keep its memory from being freed.
        let phase = if self.place? == 0 || state.commit.complete { Phase::Finishing } else { Phase::Queued };
        if phase != state.phase && has_begun && peers.is_wide() && now - self.agreed_at < LINGER {
            return Some(state.phase);
        }
        self.agreed_at = now;
        Some(phase)
    }

    fn may_open(&self, now: Time, forecast: &Forecast, work_left: Duration) -> bool {
        let awaits_first_estimate = self.verdict.is_none() && !self.spec.blocking;
        // Most of what a large exact answer costs comes after its chunks, where no forecast from them can see it.
        // But an imprecise estimate is often usable well short of its goal.
        let is_narrowing = self.spec.has_intervals && matches!(self.verdict, Some(Verdict::Imprecise { .. }));
        let is_large_and_exact = forecast.has_large_output && self.goal >= self.spec.scan.len() && !is_narrowing;
        let is_cheap = !is_large_and_exact && work_left <= OPENING_COST_MAX;
        let fits = forecast.state_bytes <= self.opening_bytes_max;
        awaits_first_estimate || is_cheap && fits && now - self.started < OPENING_AGE_MAX
    }
}

/// What the job's chunks have cost so far, by its workers' reports.
struct Forecast {
    chunks_mapped: u64,
    has_large_output: bool,
    /// What the job's reducers hold now.
    state_bytes: u64,
    /// How long one more chunk takes of all the nodes that the job can use.
    per_chunk: Duration,
}

impl Forecast {
    fn of(spec: &JobSpec, peers: &Peers) -> Forecast {
        let (mut chunks_mapped, mut has_large_output, mut time) = (0, false, Duration::ZERO);
        for (_, report) in peers.reports() {
            chunks_mapped += report.chunks_mapped;
            has_large_output |= report.has_large_output;
            time += report.chunk_time;
        }
        let nodes = (peers.count() as u64).min(spec.scan.maps().into()).min(spec.scan.len().into());
        let cost = time * if has_large_output { LARGE_OUTPUT_COST } else { 1 };
        let per_chunk = cost.div_f64((chunks_mapped * nodes).max(1) as f64);
        let state_bytes = peers.reports().map(|(_, report)| report.state_bytes).sum();
        Forecast { chunks_mapped, has_large_output, state_bytes, per_chunk }
    }

    fn time_for(&self, chunks: u64) -> Duration {
        self.per_chunk.mul_f64(chunks as f64)
    }
}

/// The phase in which a new job starts.
pub(super) fn first_phase(spec: &JobSpec) -> Phase {
    match spec.needs_admission() {
        true => Phase::Opening { goal: if spec.has_intervals { 0 } else { spec.scan.len() } },
        false => Phase::Finishing,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Report;
    use crate::coordinator::fixtures::{at, batch_spec, node, peers, stored_writer};

    #[test]
    fn an_opening_that_holds_much_of_the_memory_asks_for_a_turn_but_not_before_its_first_estimate() {
        let asks = |state_bytes, has_estimate| {
            let spec = Arc::new(JobSpec { has_intervals: true, ..batch_spec() });
            let (mut writer, mut peers) = (stored_writer(&spec), peers());
            writer.edit().phase = first_phase(&spec);
            peers.on_report(at(1), node(0), Report { number: 1, state_bytes, ..Report::default() });
            let mut admission = Admission::new(at(0), spec, writer.state());
            admission.on_cluster_memory(800);
            if has_estimate {
                admission.on_answered(at(2), Verdict::Imprecise { doublings: 1 }, writer.state());
            }
            admission.choose_phase(at(3), writer.state(), &peers);
            admission.need().is_some()
        };
        assert_eq!([asks(100, true), asks(101, true), asks(101, false)], [false, true, false]);
    }
}
