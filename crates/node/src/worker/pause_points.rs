//! Named points at which a test can hold a job, so that the test does not depend on how fast the job runs.
//!
//! A query names a point in a comment, such as `/* pause between-cuts 16 */`. Only a node that was started with
//! [`VARIABLE`] in its environment looks for one, so the clients of any other cluster cannot reach them.
//!
//! Invariant: a pause only keeps a chunk from starting. It holds no thread, and changes no answer.

use std::path::PathBuf;
use std::sync::LazyLock;

use firstlight_model::{Plan, Work};
use firstlight_protocol::{AwaitedMapping, Worker};
use parking_lot::Mutex;

use super::data::Data;

const VARIABLE: &str = "FIRSTLIGHT_TEST_PAUSE_POINTS";

pub(super) static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| std::env::var_os(VARIABLE).is_some_and(|it| it == "1"));

/// Says in the log if this node obeys pause points.
pub(crate) fn warn_if_enabled() {
    if *IS_ENABLED {
        tracing::warn!("{VARIABLE} is set, so any query can hold its job and probe for files; unset it outside tests");
    }
}

/// Where one job pauses on this node.
pub(super) enum PausePoint {
    /// `between-cuts N`: the node starts one Nth of its chunks, and then waits for the next cut. A cut is made only
    /// once the last has been answered, so the job gives estimates all through its scan.
    BetweenCuts { chunks_max: u64, started: Mutex<StartedSinceCut> },
    /// `in-scan PERCENT FILE`: no chunk past that much of the scan starts while the file exists.
    InScan { rank: u64, file: PathBuf },
}

/// How many chunks the node has started since it heard of the cut `seq`.
#[derive(Default)]
pub(super) struct StartedSinceCut {
    seq: u64,
    chunks: u64,
}

impl PausePoint {
    /// The point that a job's query names. This node can expect `even_share` of the job's chunks.
    pub(super) fn of(plan: &Plan, even_share: u64) -> Option<PausePoint> {
        let (true, Work::Sql(sql)) = (*IS_ENABLED, &plan.work) else { return None };
        let (comment, _) = sql.split_once("/* pause ")?.1.split_once(" */")?;
        match comment.split_once(' ')? {
            // A blocking job asks for no cuts, so it would wait for ever.
            ("between-cuts", steps) if !plan.options.blocking && plan.continuous.is_none() => {
                let chunks_max = even_share.checked_div(steps.parse().ok()?)?.max(1);
                Some(PausePoint::BetweenCuts { chunks_max, started: Mutex::default() })
            }
            ("in-scan", arguments) => {
                let (percent, file) = arguments.split_once(' ')?;
                let rank = u64::from(plan.scan.len()) * u64::from(percent.parse::<u8>().ok()?) / 100;
                Some(PausePoint::InScan { rank, file: file.into() })
            }
            _ => None,
        }
    }

    /// Whether the worker's next chunk must wait. It is asked again after each event, and at each tick.
    pub(super) fn holds(&self, worker: &Worker<Data>) -> bool {
        let Some(next) = worker.upcoming(0).next() else { return false };
        match self {
            PausePoint::BetweenCuts { chunks_max, started } => {
                let (assignment, started) = (worker.assignment(), started.lock());
                let next_cut_needs_it = assignment.horizon.is_some_and(|horizon| next.rank < horizon)
                    || worker.awaited_mapping() == AwaitedMapping::Next
                    || worker.has_nothing_to_offer();
                started.seq == assignment.seq && started.chunks >= *chunks_max && !next_cut_needs_it
            }
            PausePoint::InScan { rank, file } => u64::from(next.rank) >= *rank && file.exists(),
        }
    }

    /// Counts a chunk that has started while `seq` was the latest cut.
    pub(super) fn on_chunk_started(&self, seq: u64) {
        if let PausePoint::BetweenCuts { started, .. } = self {
            let mut started = started.lock();
            *started = StartedSinceCut { seq, chunks: if started.seq == seq { started.chunks + 1 } else { 1 } };
        }
    }
}
