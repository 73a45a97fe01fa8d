//! A small job and cluster for the unit tests of the coordinator's parts. Whole jobs are tested in the simulator.

use std::ops::Range;

use firstlight_model::stream::StreamId;
use firstlight_model::{Continuous, Cut, Label, NodeId, Scan, Span, StageGraph, TargetFrontier, Windowing};

use super::placement::first_reduce_tasks;
use super::writer::StateWriter;
use crate::health::Load;
use crate::health::peers::Peers;
use crate::{JobSpec, JobState, MapTaskId, MapTaskReport, Offer, Report, Time};

pub(super) fn at(millis: u64) -> Time {
    Time::from_millis(millis)
}

pub(crate) fn node(seat: u32) -> NodeId {
    NodeId { seat, incarnation: 1 }
}

/// Chunks of the job's only map.
pub(super) fn chunks(range: Range<u32>) -> Label {
    vec![Span { map: 0, start: range.start, end: range.end }].into()
}

/// One map of ten chunks, and two reducers.
pub(crate) fn batch_spec() -> JobSpec {
    let scan = Scan::new(1, 1, 0..10);
    JobSpec {
        scan,
        reducers: 2,
        stage_graph: StageGraph::default(),
        every: at(1000),
        blocking: false,
        stops_early: false,
        is_program: false,
        compares_digests: true,
        is_upkeep: false,
        has_intervals: true,
        continuous: None,
    }
}

pub(super) fn continuous_spec() -> JobSpec {
    let continuous = Continuous {
        revision: 0,
        name: "clicks".to_owned(),
        stream: StreamId(1),
        windowing: Windowing::new(1_000_000, 1_000_000).expect("these windows tumble"),
        start: TargetFrontier { end: Cut::start(1), first_open: 0, is_behind: false },
        windows_before: 0,
        recovered_at: 0,
        precedes_stream: false,
        previous: None,
    };
    JobSpec { continuous: Some(continuous), ..batch_spec() }
}

/// Three nodes, as node 0 sees them at time zero.
pub(super) fn peers() -> Peers {
    Peers::new(at(0), node(0), &[node(0), node(1), node(2)], Default::default(), std::iter::empty(), &[])
}

/// A job state that was stored at time zero, with reducers on nodes 0 and 1 and no map tasks.
pub(super) fn stored_writer(spec: &JobSpec) -> StateWriter {
    let reduce_tasks = first_reduce_tasks(spec, node(0), &[node(0), node(1)], |_| Load::Light);
    let mut writer = StateWriter::new(at(0), JobState { reduce_tasks, ..JobState::blank(spec, node(0)) });
    writer.begin_store(at(0), |_| ());
    writer.on_stored();
    writer
}

/// The report of a worker that has one map task.
pub(super) fn report_of(number: u64, id: MapTaskId, unmapped: u32, offers: Vec<Offer>) -> Report {
    Report { number, map_tasks: vec![MapTaskReport { id, unmapped, unsent: 0, offers }], ..Report::default() }
}
