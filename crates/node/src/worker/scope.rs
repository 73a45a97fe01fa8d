//! One job's resources on this node, which every component of its worker shares.

use std::sync::Arc;

use firstlight_compute::budget::Account;
use firstlight_compute::runs::RunStore;
use firstlight_compute::{HashRange, Program, Result};
use firstlight_model::Partition;
use tokio_util::sync::CancellationToken;

use crate::jobs::job::Job;
use crate::jobs::loader::ProgramLoader;
use crate::scheduler::{Pool, Priority};

/// State of this size is merged in about the time that one chunk takes to map.
const QUICK_BYTES: u64 = 2 << 20;

/// A job, with the threads, memory and storage that its code runs on.
pub(super) struct JobScope {
    pub(super) job: Arc<Job>,
    pub(super) run_store: RunStore,
    /// Cancelled when the job's worker ends, which stops all its tasks.
    pub(super) ended: CancellationToken,
    loader: ProgramLoader,
}

impl JobScope {
    pub(super) fn new(job: Arc<Job>, loader: ProgramLoader, run_store: RunStore) -> JobScope {
        JobScope { job, run_store, ended: CancellationToken::new(), loader }
    }

    /// The job's code, which is loaded on first use.
    pub(super) async fn program(&self) -> Result<Arc<dyn Program>> {
        self.loader.program(&self.job).await
    }

    /// The threads that the job's code runs on.
    pub(super) fn pool(&self) -> &Pool {
        self.loader.pool_for(&self.job)
    }

    /// The account that the job's working memory is charged to.
    pub(super) fn account(&self) -> Account {
        self.loader.account(&self.job)
    }

    pub(super) fn is_user_code(&self) -> bool {
        self.job.plan.work.is_user_code()
    }

    /// The priority of a task that merges this much of the job's state. Only a short merge may go ahead of other jobs.
    pub(super) fn priority_for(&self, bytes: u64) -> Priority {
        let is_quick = bytes <= QUICK_BYTES && !self.job.plan.work.is_upkeep();
        if is_quick { Priority::QuickOf(self.job.id) } else { Priority::Answer(self.job.id) }
    }

    /// The key hashes that belong to `partition`.
    pub(super) fn range_of(&self, partition: Partition) -> HashRange {
        HashRange::of(partition, self.job.plan.reducers)
    }
}
