//! The layouts of jobs' records in format 1. A field has today's type wherever format 4 wrote that type alike.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use firstlight_model::{BlockId, Continuous, JobId, NodeId, Options, TableVersion, Work};
use firstlight_protocol::{Commit, Ending, MapTask, ReduceTask, WindowProgress};
use serde::Deserialize;

use crate::cluster::records::RequestDigest;

/// The value of `plans/JOB`.
#[derive(Deserialize)]
pub(super) enum FirstPlanRecord {
    Made { build: String, plan: Box<FirstPlan>, request: RequestDigest },
    Tombstone { _at: DateTime<Utc> },
}

#[derive(Deserialize)]
pub(super) struct FirstPlan {
    pub(super) user: String,
    pub(super) submitted: DateTime<Utc>,
    pub(super) work: Work,
    pub(super) options: Options,
    _sampled: Option<(String, TableVersion)>,
    _whole: Vec<(String, TableVersion)>,
    pub(super) scan: FirstScan,
    pub(super) weight: u64,
    pub(super) reducers: u32,
    _stages: Vec<(Vec<StageInput>, bool)>,
    _observed_ranks: u32,
    pub(super) continuous: Option<FirstContinuous>,
}

#[derive(Deserialize)]
pub(super) struct FirstScan {
    pub(super) seed: u64,
    pub(super) maps: u32,
    _first_deal: u32,
    _lead: u32,
    _needed: Vec<(BlockId, BlockId, u32)>,
    _table_blocks: Option<u32>,
    _hastened: Vec<(BlockId, u32)>,
}

#[derive(Deserialize)]
enum StageInput {
    State,
    Share { _stage: u32 },
    Whole { _stage: u32 },
}

#[derive(Deserialize)]
pub(super) struct FirstContinuous {
    name: String,
    stream: firstlight_model::stream::StreamId,
    windowing: firstlight_model::Windowing,
    start: firstlight_model::TargetFrontier,
}

impl From<&FirstContinuous> for Continuous {
    fn from(first: &FirstContinuous) -> Continuous {
        Continuous {
            name: first.name.clone(),
            stream: first.stream,
            revision: 0,
            windowing: first.windowing,
            start: first.start.clone(),
            windows_before: 0,
            recovered_at: 0,
            precedes_stream: false,
            previous: None,
        }
    }
}

/// The value of `ledgers/JOB`, which is now the job state.
#[derive(Deserialize)]
pub(super) struct Ledger {
    pub(super) revision: u64,
    pub(super) epoch: u32,
    pub(super) coordinator: NodeId,
    pub(super) commit: Commit,
    pub(super) window_progress: Option<WindowProgress>,
    _reduce_tasks: Vec<ReduceTask>,
    _map_tasks: Vec<MapTask>,
    pub(super) next_map_task: u64,
    _usable: bool,
    _horizon: Option<u32>,
    _task_failures: u32,
    _resigned: Vec<NodeId>,
    _chunks_rerun: u64,
    _costs: BTreeMap<NodeId, [u64; 3]>,
    _departed_costs: [u64; 3],
    pub(super) ending: Option<Ending>,
}

/// The value of `names/NAME`.
#[derive(Deserialize)]
pub(super) struct NameHolder {
    pub(super) job: JobId,
    pub(super) since: DateTime<Utc>,
}
