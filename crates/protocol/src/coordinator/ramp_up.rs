//! How a job starts: on a few nodes, and only as far as its next answer needs.
//!
//! Until its estimate is usable, a job has a *horizon*: the rank up to which its next answer is to rest. Only the nodes
//! that have a chunk below it hear of the job. Each imprecise answer forecasts how many more rows are needed, and the
//! horizon moves straight there. So a job widens because of an answer, and never because time has passed.
//!
//! | | With a kept sample | Without |
//! | --- | --- | --- |
//! | The horizon is | the end of a level | a number of blocks |
//! | A job has one | on any cluster, until the sample ends | only while it spares most nodes of a large cluster |
//! | Map tasks are given out | level by level, so each lies wholly on one side of it | all at once |
//! | Past the horizon | the job's nodes use their spare time, but on a large cluster not at first | nothing is mapped |
//!
//! `journal/35-the-opening.md` and `journal/77-pacing-a-job-by-its-answers.md` have the measurements.

use std::collections::BTreeSet;
use std::sync::Arc;

use firstlight_model::{Label, NodeId, Span};

use super::action::Verdict;
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::{JobSpec, JobState, MapTask, Phase};

/// Most estimates from blocks are usable after this many, and on a large cluster they take no longer than one block.
const FIRST_BLOCKS: u32 = 128;

/// With this many blocks for each node below the horizon, hardly any node would be spared.
const BLOCKS_FOR_A_NODE_MAX: u32 = 4;

/// A forecast from few rows tends to be too high, so the horizon doubles at most this often in one move. It goes
/// further only to levels that the cluster maps in less time than one more estimate would take.
pub(super) const DOUBLINGS_MAX: u8 = 4;

/// A short scan skips the answer on its whole sample, if that is forecast to fall short by this many doublings.
const HOPELESS_DOUBLINGS: usize = 3;

/// A queued job whose nodes have run out of chunks brings in those of this many more map tasks.
const TASKS_ADDED_WHILE_QUEUED: usize = 4;

/// The job state's horizon, in the form that the coordinator needs.
pub(super) struct RampUp {
    spec: Arc<JobSpec>,
    /// The chunks below the horizon. `None` once there is no horizon.
    within: Option<Label>,
}

impl RampUp {
    pub(super) fn new(spec: Arc<JobSpec>, horizon: Option<u32>) -> RampUp {
        let below = |horizon: u32| spec.scan.in_order().take(horizon as usize).map(|chunk| chunk.id).collect();
        RampUp { within: horizon.map(below), spec }
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.within.is_some()
    }

    /// Whether the horizon is the end of one of the sample's levels.
    pub(super) fn is_in_sample(&self) -> bool {
        self.is_under_way() && self.spec.opens_with_sample()
    }

    /// Whether the job is opening on its sample, among so many nodes that every lane can be raced.
    pub(super) fn opens_on_large_cluster(&self, state: &JobState, peers: &Peers) -> bool {
        matches!(state.phase, Phase::Opening { .. }) && self.is_in_sample() && peers.is_in_large_cluster()
    }

    /// Whether the next answer waits for `task`.
    pub(super) fn is_due(&self, task: &MapTask) -> bool {
        task.is_recompute() || self.within.as_ref().is_none_or(|within| !task.todo.intersection(within).is_empty())
    }

    /// How many chunks below the horizon are not yet committed.
    pub(super) fn uncommitted(&self, state: &JobState) -> u64 {
        let spans = self.within.iter().flat_map(Label::spans);
        spans.map(|span| u64::from(span.end.saturating_sub(state.commit.cut.prefix(span.map)))).sum()
    }

    /// Whether the `offered` chunks, which two tasks may both have, are all those below the horizon that are uncommitted.
    pub(super) fn is_reached_by<'a>(&self, state: &JobState, offered: impl Iterator<Item = &'a Label>) -> bool {
        let offered: Label = offered.flat_map(Label::spans).copied().collect();
        offered.len() >= self.uncommitted(state)
    }

    /// The chunks of the sample's lowest level that are neither committed nor `offered`. Without them a cut may hold
    /// nothing but extreme rows, or rows of a few days, and its estimate would be wrong by any factor.
    pub(super) fn lacking_of_lowest_level<'a>(
        &self,
        state: &JobState,
        offered: impl Iterator<Item = &'a Label>,
    ) -> Label {
        let (Some(within), Some(lowest)) = (&self.within, self.spec.scan.levels().first()) else {
            return Label::default();
        };
        let spans = within.spans().iter().filter(|span| lowest.maps.contains(&span.map));
        let uncommitted = spans.map(|&span| Span { start: state.commit.cut.prefix(span.map), ..span });
        let uncommitted: Label = uncommitted.filter(|span| span.start < span.end).collect();
        offered.fold(uncommitted, |lacking, label| lacking.minus(label))
    }

    /// Brings in the nodes that have something to do. A continuous job has all nodes, since its tasks come and go.
    pub(super) fn enlist(&self, state: &JobState, peers: &mut Peers) {
        let tasks_max = match state.phase == Phase::Queued && !self.is_in_sample() {
            false => usize::MAX,
            true if state.unspeculated().any(|task| peers.is_enlisted(task.node)) => 0,
            true => TASKS_ADDED_WHILE_QUEUED,
        };
        let advancing = state.unspeculated().filter(|task| self.is_due(task)).take(tasks_max);
        let others = state.map_tasks.iter().filter(|task| task.is_recompute() || task.is_speculated());
        let mappers = advancing.chain(others).map(|task| task.node);
        let reducers = state.reduce_tasks.iter().map(|task| task.node);
        // A successor does not know whom its predecessor told. Those that reported hold retained parcels.
        let former = state.costs.keys().copied();
        let wanted: BTreeSet<NodeId> = mappers.chain(reducers).chain(former).chain([peers.me()]).collect();
        peers.enlist(|node| self.spec.continuous.is_some() || wanted.contains(&node));
    }

    /// Moves the horizon out, or removes it, as the answer at the current cut calls for.
    pub(super) fn on_answered(&mut self, verdict: Verdict, writer: &mut StateWriter) {
        let state = writer.state();
        let Some(horizon) = state.horizon else { return };
        let further = match verdict {
            Verdict::Imprecise { doublings } => self.further(horizon, doublings, state),
            // The job will probably stop before it needs the whole cluster.
            Verdict::Usable if self.spec.stops_early => self.further(horizon, 1, state),
            Verdict::Usable | Verdict::NoAnswer => None,
            Verdict::Sufficient => state.horizon,
        };
        if further != state.horizon {
            writer.edit().horizon = further;
            *self = RampUp::new(self.spec.clone(), further);
            // Levels past the horizon are committed early to free room. No cut could follow if these already are.
            if self.is_in_sample() && self.uncommitted(writer.state()) == 0 {
                self.on_answered(Verdict::Imprecise { doublings: 1 }, writer);
            }
        }
    }

    /// Leaves a queued job something to read for its refreshes: the next level of its sample, or else its table.
    pub(super) fn on_queued(&mut self, writer: &mut StateWriter) {
        let verdict = if self.is_in_sample() { Verdict::Imprecise { doublings: 1 } } else { Verdict::NoAnswer };
        self.on_answered(verdict, writer);
    }

    /// A slow chunk holds the next answer up. If the rest of the sample is committed, nothing is left for a refresh. The
    /// answer on the whole sample would remove the horizon whatever it said, so that is not waited for.
    pub(super) fn on_held_back(&mut self, writer: &mut StateWriter) {
        let (state, sample_len) = (writer.state(), self.spec.scan.sample_len());
        if state.horizon == Some(sample_len) && (1..=u64::from(sample_len / 4)).contains(&self.uncommitted(state)) {
            writer.edit().horizon = None;
            self.within = None;
        }
    }

    /// The horizon after an answer that needs more rows. It stays if the answer was only a refresh, made while the
    /// chunks below it were still being mapped: a job that is merely slow must not grow wider.
    fn further(&self, horizon: u32, doublings: u8, state: &JobState) -> Option<u32> {
        let (scan, forecast, doublings) = (&self.spec.scan, doublings, doublings.clamp(1, DOUBLINGS_MAX));
        // A round of blocks leaves its stragglers out. A level cannot, and a straggler's part of it is run elsewhere.
        let enough = if self.is_in_sample() { horizon } else { horizon / 2 };
        if state.commit.cut.chunk_count() < enough.into() {
            return Some(horizon);
        }
        if !self.is_in_sample() {
            return Some(horizon << doublings).filter(|&it| spares_nodes(it, &self.spec, state.map_tasks.len()));
        }
        // Each level doubles the rows. The whole sample gets an answer of its own, since the next better one is far off.
        let levels_read = scan.levels_before(horizon);
        let levels_left = &scan.levels()[levels_read.into()..];
        if self.spec.is_short_scan() && usize::from(forecast) >= levels_left.len() + HOPELESS_DOUBLINGS {
            return None;
        }
        let doublings = doublings.max(forecast.min(scan.levels_in_one_round().saturating_sub(levels_read)));
        // A forecast has no margin, and one that falls short costs a round.
        let doublings = doublings + u8::from(forecast > 0 && levels_read + doublings < scan.cheap_levels());
        levels_left.iter().take(doublings.into()).next_back().map(|it| it.ranks.end).filter(|&it| it < scan.len())
    }
}

/// The horizon that a new job starts with, if it gives estimates and gains from one.
pub(super) fn first_horizon(spec: &JobSpec, nodes: usize) -> Option<u32> {
    if spec.blocking || spec.continuous.is_some() {
        None
    } else if spec.opens_with_sample() {
        let end = if spec.is_program { spec.scan.first_levels_end() } else { spec.scan.first_levels_end_of_query() };
        Some(end).filter(|&horizon| horizon < spec.scan.len())
    } else {
        Some(FIRST_BLOCKS).filter(|&horizon| spares_nodes(horizon, spec, nodes))
    }
}

fn spares_nodes(horizon: u32, spec: &JobSpec, nodes: usize) -> bool {
    horizon < spec.scan.len().min(BLOCKS_FOR_A_NODE_MAX * nodes as u32)
}

#[cfg(test)]
mod tests {
    use firstlight_model::{Placement, SampleLevel, Scan};

    use super::*;
    use crate::coordinator::fixtures::{batch_spec, stored_writer};

    /// The horizon after an answer on the first `chunks`, in a sample of eight levels of ten chunks each.
    fn horizon_after(horizon: u32, chunks: usize, verdict: Verdict, stops_early: bool) -> Option<u32> {
        let levels = Vec::from_iter((10..18).map(|tens| SampleLevel::whole(10 * tens..10 * tens + 10, 200_000)));
        let scan = Scan::new(1, 4, 0..100).starting_with_sample(&levels);
        let spec = Arc::new(JobSpec { scan, stops_early, ..batch_spec() });
        let mut writer = stored_writer(&spec);
        writer.edit().horizon = Some(horizon);
        assert!(writer.edit().commit.cut.extend(&spec.scan.in_order().take(chunks).map(|it| it.id).collect()));
        RampUp::new(spec, Some(horizon)).on_answered(verdict, &mut writer);
        writer.state().horizon
    }

    #[test]
    fn the_horizon_jumps_to_the_forecast_level_and_stops_once_at_the_samples_end() {
        let after =
            |horizon, doublings| horizon_after(horizon, horizon as usize, Verdict::Imprecise { doublings }, false);
        assert_eq!([0, 1, 3, 200].map(|doublings| after(30, doublings)), [40, 40, 60, 70].map(Some));
        assert_eq!([after(70, 4), after(80, 1)], [Some(80), None]);
    }

    #[test]
    fn a_large_cluster_goes_straight_to_a_distant_level() {
        let rows_after_one_answer = |nodes: u32, doublings: u8| {
            let level = |number: u32| SampleLevel::whole(1000 + number..1001 + number, 1 << (20 + number.max(1) - 1));
            let scan = Scan::new(1, 400, 0..1000).placed_on(&Placement::new((0..nodes).map(|seat| (seat, 1))));
            let scan = scan.starting_with_sample(&Vec::from_iter((0..11).map(level)));
            let spec = Arc::new(JobSpec { scan, ..batch_spec() });
            let mut writer = stored_writer(&spec);
            assert!(writer.edit().commit.cut.extend(&spec.scan.in_order().take(1).map(|it| it.id).collect()));
            RampUp::new(spec, Some(1)).further(1, doublings, writer.state()).map(|levels| 1 << (levels - 1))
        };
        assert_eq!([4, 100, 400].map(|nodes| rows_after_one_answer(nodes, 10)), [16, 64, 256].map(Some), "in millions");
        assert_eq!(rows_after_one_answer(400, 6), Some(64));
    }

    #[test]
    fn only_a_short_scan_skips_a_sample_that_is_far_too_small() {
        let horizon_after = |blocks: u32, doublings: u8| {
            let level = |number: u32| SampleLevel::whole(blocks + number..blocks + number + 1, 1 << 20);
            let scan = Scan::new(1, 400, 0..blocks).placed_on(&Placement::new((0..400).map(|seat| (seat, 1))));
            let spec = Arc::new(JobSpec { scan: scan.starting_with_sample(&[0, 1, 2].map(level)), ..batch_spec() });
            let mut writer = stored_writer(&spec);
            assert!(writer.edit().commit.cut.extend(&spec.scan.in_order().take(1).map(|it| it.id).collect()));
            RampUp::new(spec, Some(1)).further(1, doublings, writer.state())
        };
        assert_eq!(
            [horizon_after(3000, 5), horizon_after(3000, 4), horizon_after(30_000, 9)],
            [None, Some(3), Some(3)]
        );
    }

    #[test]
    fn the_horizon_passes_the_levels_that_were_committed_ahead_of_it() {
        let after = |chunks| horizon_after(30, chunks, Verdict::Imprecise { doublings: 1 }, false);
        assert_eq!([after(50), after(80)], [Some(60), None]);
    }

    #[test]
    fn a_refresh_of_part_of_a_level_does_not_widen_the_job() {
        assert_eq!(horizon_after(30, 29, Verdict::Imprecise { doublings: 4 }, false), Some(30));
    }

    #[test]
    fn a_usable_answer_removes_the_horizon_unless_the_job_will_stop_early() {
        assert_eq!([false, true].map(|stops| horizon_after(30, 30, Verdict::Usable, stops)), [None, Some(40)]);
    }
}
