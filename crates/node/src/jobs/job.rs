//! A job's plan and program, as one node holds them. Its worker, its coordinator and its followers share one copy.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use arrow::datatypes::SchemaRef;
use firstlight_compute::Coverage;
use firstlight_compute::budget::Meter;
use firstlight_compute::memos::MemoName;
use firstlight_model::api::JobSummary;
use firstlight_model::{JobId, Partition, Plan, abridge};
use firstlight_protocol::{Commit, Ending, JobSpec, JobState};
use firstlight_sql::Derivation;
use firstlight_storage::output::Output;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::loaded::Loaded;
use crate::cluster::membership::Members;
use crate::cluster::records::checkpoints_prefix;
use crate::cluster::versions::BUILD;

/// One job on this node. Get it from [`Jobs::share`].
pub(crate) struct Job {
    pub(crate) id: JobId,
    pub(crate) plan: Arc<Plan>,
    /// The part of the plan that the protocol's state machines need.
    pub(crate) spec: Arc<JobSpec>,
    /// Cancelled once this node's worker knows that the job is over.
    pub(crate) ended: CancellationToken,
    /// The columns of the job's answer, once this node has planned the job or looked them up.
    pub(crate) answer_schema: OnceCell<SchemaRef>,
    /// If this node planned the job, what loading it can reuse.
    pub(crate) derivation: Mutex<Option<Box<Derivation>>>,
    /// If this node planned the job, the name under which it keeps the exact answer.
    pub(crate) answer_name: Mutex<Option<MemoName>>,
    /// How many bad records the tables that a continuous query joins to have. It is set before the program is.
    pub(crate) skipped_in_joined: OnceLock<u64>,
    /// What the job has used on this node.
    pub(crate) meter: Meter,
    loaded: Mutex<Weak<Loaded>>,
}

impl Job {
    /// The job's account and program, which stay on this node for as long as anybody holds the result.
    pub(crate) fn loaded(&self) -> Arc<Loaded> {
        let mut shared = self.loaded.lock();
        let loaded = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&loaded);
        loaded
    }

    /// Where a partition's checkpoints are in the shared store. The plan's nonce is part of it, so what an earlier plan
    /// with the same job id left behind is never read. Nor is another build's state, if the job outlives an upgrade.
    pub(crate) fn checkpoint_prefix(&self, partition: Partition) -> String {
        let lineage = xxh3_64_with_seed(BUILD.as_bytes(), self.plan.nonce);
        format!("{}/{partition}-{lineage:016x}", checkpoints_prefix(self.id))
    }

    /// Where the rows of a large exact answer are spilled. It is among the checkpoints, and so is deleted with them.
    pub(super) fn result_spill_prefix(&self) -> String {
        format!("{}/result_spill/{:016x}", checkpoints_prefix(self.id), self.plan.nonce)
    }

    /// Whether the job answers at this cut. A blocking job commits as it goes, but answers only once.
    pub(crate) fn answers_at(&self, commit: &Commit) -> bool {
        commit.complete || !self.plan.options.blocking
    }
}

/// What a commit covers, in the form that a program needs to make an answer of it.
pub(crate) fn coverage_of(commit: &Commit) -> Coverage {
    let windows = commit.window_close.as_ref().map_or(0..0, |closing| closing.closed.clone());
    Coverage { cut: commit.cut.clone(), weight: commit.totals.weight, complete: commit.complete, windows }
}

/// The fraction of the planned input that a cut holds. It is zero for a continuous job, whose input has no end.
pub(crate) fn coverage(plan: &Plan, commit: &Commit) -> f64 {
    match (commit.complete, plan.weight) {
        (true, _) => 1.0,
        (false, weight) if weight == 0 || commit.totals.weight == 0 => 0.0,
        (false, weight) => (commit.totals.weight + plan.whole_weight) as f64 / (weight + plan.whole_weight) as f64,
    }
}

/// A job's line in listings.
pub(crate) fn summary(job: JobId, plan: &Plan, job_state: &JobState, members: &Members) -> JobSummary {
    JobSummary {
        job: job.to_string(),
        user: plan.user.clone(),
        submitted: plan.submitted,
        state: state_of(job_state).to_owned(),
        coverage: coverage(plan, &job_state.commit),
        coordinator: job_state.ending.is_none().then(|| members.name_of(job_state.coordinator)),
        name: plan.options.name.clone(),
        windows: job_state.window_progress.as_ref().map(|window_progress| window_progress.published.count()),
        sql: plan.statement.clone().unwrap_or_else(|| plan.work.to_string()),
        private: plan.is_private,
    }
}

/// A [`summary`] with only the two ends of a long text, so that a day's jobs can be stored and listed.
pub(crate) fn short_summary(job: JobId, plan: &Plan, job_state: &JobState, members: &Members) -> JobSummary {
    const TEXT_BYTES_MAX: usize = 4 << 10;
    let summary = summary(job, plan, job_state, members);
    JobSummary { sql: abridge(summary.sql, TEXT_BYTES_MAX), ..summary }
}

/// The word for a job's state in listings, logs and metrics.
pub(crate) fn state_of(job_state: &JobState) -> &'static str {
    match job_state.ending {
        None => "running",
        Some(Ending::Finished) => "finished",
        Some(Ending::Stopped) => "stopped",
        Some(Ending::Failed(_)) => "failed",
    }
}

/// The jobs that some part of this node holds. The references are weak, so a job is freed with its last user.
#[derive(Default)]
pub(crate) struct Jobs(Mutex<HashMap<JobId, Weak<Job>>>);

impl Jobs {
    /// How many of a user's jobs this node takes part in.
    pub(crate) fn running_for(&self, user: &str) -> usize {
        let jobs: Vec<_> = self.0.lock().values().filter_map(Weak::upgrade).collect();
        jobs.iter().filter(|job| job.plan.user == user && !job.ended.is_cancelled()).count()
    }

    /// The outputs of the jobs that this node holds.
    pub(crate) fn outputs(&self) -> Vec<Output> {
        let jobs: Vec<_> = self.0.lock().values().filter_map(Weak::upgrade).collect();
        jobs.iter().filter_map(|job| Output::of(&job.plan)).collect()
    }

    /// This node's one copy of the job with this id, which is made if there is none. `plan` must be its stored plan.
    pub(crate) fn share(&self, id: JobId, plan: Arc<Plan>) -> Arc<Job> {
        let mut jobs = self.0.lock();
        if let Some(job) = jobs.get(&id).and_then(Weak::upgrade) {
            return job;
        }
        jobs.retain(|_, job| job.strong_count() > 0);
        let job = Arc::new(Job {
            id,
            spec: Arc::new(JobSpec::from(&*plan)),
            plan,
            ended: CancellationToken::new(),
            answer_schema: OnceCell::new(),
            derivation: Mutex::default(),
            answer_name: Mutex::default(),
            skipped_in_joined: OnceLock::new(),
            meter: Meter::default(),
            loaded: Mutex::default(),
        });
        jobs.insert(id, Arc::downgrade(&job));
        job
    }
}
