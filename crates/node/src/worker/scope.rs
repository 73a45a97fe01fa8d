//! One job's resources on this node, which every component of its worker shares.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::budget::Account;
use firstlight_compute::runs::{RunStore, Snapshot};
use firstlight_compute::{HashRange, Program, Result};
use firstlight_model::Partition;
use firstlight_model::profile::WorkPhase;
use firstlight_protocol::Commit;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::last_panes::LastPanes;
use super::refresh::LastResults;
use crate::cluster::membership::Membership;
use crate::jobs::job::Job;
use crate::jobs::loaded::Loaded;
use crate::jobs::loader::ProgramLoader;
use crate::jobs::partial_results::{PartialResultSizes, WITHHELD, room_to_gather, room_to_keep};
use crate::scheduler::{Pool, Priority};

/// State of this size is merged in about the time that one chunk takes to map.
const QUICK_BYTES: u64 = 2 << 20;

/// Quick tasks are not held back while others of their job wait for a store, and at the last cut each may do so.
const LAST_EVALUATIONS_AT_ONCE: usize = 64;

/// A job, with the threads, memory and storage that its code runs on.
pub(super) struct JobScope {
    pub(super) job: Arc<Job>,
    pub(super) loaded: Arc<Loaded>,
    pub(super) run_store: RunStore,
    /// Cancelled when the job's worker ends, which stops all its tasks.
    pub(super) ended: CancellationToken,
    /// Bounds the threads and the memory that evaluations hold while they wait to write their rows.
    pub(super) last_evaluations: Semaphore,
    pub(super) last_results: LastResults,
    pub(super) last_panes: LastPanes,
    partial_result_sizes: Mutex<PartialResultSizes>,
    loader: ProgramLoader,
    membership: Membership,
}

impl JobScope {
    pub(super) fn new(job: Arc<Job>, loader: ProgramLoader, run_store: RunStore, membership: Membership) -> JobScope {
        JobScope {
            loaded: job.loaded(),
            job,
            run_store,
            ended: CancellationToken::new(),
            last_evaluations: Semaphore::new(LAST_EVALUATIONS_AT_ONCE),
            last_results: LastResults::default(),
            last_panes: LastPanes::default(),
            partial_result_sizes: Mutex::default(),
            loader,
            membership,
        }
    }

    /// The job's code, which is loaded on first use.
    pub(super) async fn program(&self) -> Result<Arc<dyn Program>> {
        self.loader.program(&self.job).await
    }

    /// The threads that the job's code runs on.
    pub(super) fn pool(&self) -> &Pool {
        self.loader.pool_for(&self.job)
    }

    /// The account that the job's working memory is charged to. Its tasks are metered as reducing.
    pub(super) fn account(&self) -> Account {
        self.account_for(WorkPhase::Reduce)
    }

    /// The same account, for the tasks of another phase.
    pub(super) fn account_for(&self, phase: WorkPhase) -> Account {
        self.loader.account(&self.job, phase)
    }

    /// What to keep and send of a partition's partial result at `commit`. A cut of windows cannot be left out.
    pub(super) fn bounded(&self, partition: Partition, commit: &Commit, partial_result: Bytes) -> Bytes {
        let (bytes, memory_bytes) = (partial_result.len() as u64, self.pool().memory_bytes());
        let room_bytes = if commit.complete {
            let largest_node_bytes = self.membership.members().iter().map(|member| member.memory_bytes).max();
            room_to_keep(memory_bytes, largest_node_bytes.unwrap_or(0))
        } else {
            room_to_gather(memory_bytes)
        };
        let is_kept = self.job.plan.continuous.is_some()
            || self.partial_result_sizes.lock().admit(partition, commit.seq, bytes, room_bytes);
        if is_kept { partial_result } else { WITHHELD.clone() }
    }

    pub(super) fn is_user_code(&self) -> bool {
        self.job.plan.work.is_user_code()
    }

    /// The priority of a task that merges this much of the job's state.
    pub(super) fn priority_for(&self, bytes: u64) -> Priority {
        let is_quick = bytes <= QUICK_BYTES && !self.job.plan.work.is_upkeep();
        if is_quick { Priority::QuickOf(self.job.id) } else { Priority::Answer(self.job.id) }
    }

    /// The priority of a task that merges a part of `snapshot` for a reducer.
    pub(super) fn priority_to_send(&self, snapshot: &Snapshot) -> Priority {
        match self.priority_for(snapshot.bytes()) {
            Priority::Answer(job) if snapshot.is_parcel() => Priority::Shuffle(job),
            priority => priority,
        }
    }

    /// The key hashes that belong to `partition`.
    pub(super) fn range_of(&self, partition: Partition) -> HashRange {
        HashRange::of(partition, self.job.plan.reducers)
    }
}
