//! Hints: stored notes of which jobs are running and where, by which a job that has lost its coordinator is found.
//!
//! Invariant: what a job costs the metadata store in watch events does not depend on the size of the cluster. A node
//! watches only the [shards](Shard) that it is a standby of. Of the jobs that it coordinates itself, it keeps a list in
//! memory. A node that names another in a hint first leaves it a *referral*, under a prefix that only that node watches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_model::stored::encode;
use firstlight_model::{Failure, JobId, NodeId, Plan};
use firstlight_protocol::Shard;
use firstlight_storage::meta::{Put, Snapshot, Version};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::jobs::{JobRecords, READS_AT_ONCE, Stored, by_job};

const HINTS_PREFIX: &str = "running/";
const REFERRALS_PREFIX: &str = "referrals/";

/// A node that takes submits counts the running jobs at most this often.
const COUNT_PERIOD: Duration = Duration::from_millis(250);

/// While it refuses submits, a node reads about one job's state in this time.
const READ_PERIOD_FOR_A_JOB: Duration = Duration::from_millis(10);

/// Says that a job may be running, and which node was last known to coordinate it. Only the job state is authoritative.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hint {
    pub(crate) coordinator: NodeId,
    pub(crate) written: DateTime<Utc>,
}

/// This node's last count of the hints.
#[derive(Default)]
pub(super) struct RunningCount {
    count: AtomicUsize,
    asked_at: Mutex<Option<Instant>>,
    /// Whose each job is, as far as this node has had to find out. Its lock lets one submit at a time do that.
    known: tokio::sync::Mutex<BTreeMap<JobId, KnownJob>>,
}

struct KnownJob {
    user: String,
    has_ended: bool,
    /// When its state may be read again.
    due: Instant,
}

/// A watch on some hints.
pub(crate) struct HintWatch(watch::Receiver<Snapshot>);

impl HintWatch {
    /// The hints, as of a moment ago.
    pub(crate) fn hints(&mut self) -> BTreeMap<JobId, Stored<Hint>> {
        by_job(&self.0.borrow_and_update())
    }

    /// Completes once the hints have changed since they were last read.
    pub(crate) async fn changed(&mut self) {
        // The watch ends only when the node is stopping.
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

impl JobRecords {
    /// Watches the hints of one shard, or all of them. Only a fixed number of a cluster's nodes may do either.
    pub(crate) async fn watch_hints(&self, shard: Option<Shard>) -> Result<HintWatch, Failure> {
        let digit = shard.map(|shard| shard.to_string()).unwrap_or_default();
        self.meta.watch(&format!("{HINTS_PREFIX}{digit}")).await.map(HintWatch)
    }

    /// Every hint.
    pub(crate) async fn hints(&self) -> Result<BTreeMap<JobId, Stored<Hint>>, Failure> {
        Ok(by_job(&self.meta.list(HINTS_PREFIX).await?))
    }

    /// A job's hint. It has none once it has ended and been cleaned up after.
    pub(crate) async fn hint_of(&self, job: JobId) -> Result<Option<Stored<Hint>>, Failure> {
        self.get(&hint_key(job)).await
    }

    /// How many jobs had a hint a moment ago. One submit in each period counts them again. It waits briefly for that,
    /// unless the last count was below `far_from_limit`.
    pub(crate) async fn running_count(self: &Arc<Self>, far_from_limit: usize) -> usize {
        let is_due = {
            let mut asked_at = self.running.asked_at.lock();
            asked_at.take_if(|at| at.elapsed() >= COUNT_PERIOD);
            asked_at.is_none().then(|| *asked_at = Some(Instant::now())).is_some()
        };
        if is_due {
            let records = self.clone();
            let counting = tokio::spawn(async move { records.count_running().await });
            if self.running.count.load(Relaxed) >= far_from_limit {
                _ = timeout(COUNT_PERIOD, counting).await;
            }
        }
        self.running.count.load(Relaxed)
    }

    /// The user of each job that has a hint now. This lists them all, so call it only when the cluster has many.
    ///
    /// A hint outlives its job for a moment. With `is_exact`, the job states are read too, to leave those out.
    pub(crate) async fn users_of_running(&self, is_exact: bool) -> Result<Vec<String>, Failure> {
        let hints = self.hints().await?;
        let mut known = self.running.known.lock().await;
        known.retain(|job, _| hints.contains_key(job));
        let unknown = Vec::from_iter(hints.into_keys().filter(|job| !known.contains_key(job)));
        let read = |job| async move {
            let new = |plan: Plan| (job, KnownJob { user: plan.user, has_ended: false, due: Instant::now() });
            Ok::<_, Failure>(self.plan_without_text(job).await?.map(new))
        };
        let found: Vec<_> = futures::stream::iter(unknown).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        known.extend(found.into_iter().flatten());

        // The more jobs there are, the less often each is read, so that refused submits cannot flood the store.
        let (now, period) = (Instant::now(), READ_PERIOD_FOR_A_JOB * known.len() as u32);
        let due = known.iter().filter(|(_, it)| is_exact && !it.has_ended && it.due <= now);
        let due = Vec::from_iter(due.map(|(&job, _)| job));
        let read = |job| async move {
            Ok::<_, Failure>((job, self.job_state(job).await?.is_some_and(|state| state.value.ending.is_some())))
        };
        let found: Vec<_> = futures::stream::iter(due).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        for (job, has_ended) in found {
            known.entry(job).and_modify(|it| (it.has_ended, it.due) = (has_ended, now + period));
        }
        Ok(known.values().filter(|it| !it.has_ended).map(|it| it.user.clone()).collect())
    }

    /// How many jobs have a hint now. While the store does not answer, the last count stands.
    async fn count_running(&self) -> usize {
        if let Ok(count) = self.meta.count(HINTS_PREFIX).await {
            self.running.count.store(count, Relaxed);
        }
        self.running.count.load(Relaxed)
    }

    /// Writes a hint in place of `previous`. A conflict is no error: another node has just written one.
    pub(crate) async fn hint(&self, job: JobId, previous: Option<Version>, coordinator: NodeId) -> Result<(), Failure> {
        if coordinator != self.me {
            self.refer(job, coordinator).await?;
        }
        let hint = Hint { coordinator, written: Utc::now() };
        let outcome = self.write(&hint_key(job), previous, encode(&hint)).await;
        // A write that seems to have failed may have happened.
        if coordinator == self.me {
            self.add_own_job(job);
        }
        outcome.map(drop)
    }

    /// Deletes an ended job's checkpoints, and then its hint. If this fails, the hint leads another node to finish it.
    pub(crate) async fn clean_up_ended(&self, job: JobId, hint: Version) -> Result<(), Failure> {
        // Few jobs leave any in an object store. One periodic listing finds them all, in place of one for each job.
        if self.store.address().is_none() {
            self.delete_checkpoints(job).await?;
        }
        self.meta.delete_if(&hint_key(job), hint).await.map(drop)
    }

    /// Deletes the hint of a submit whose plan was refused, unless an earlier one with its key has stored a plan.
    pub(crate) async fn remove_hint_unless_planned(&self, job: JobId) -> Result<(), Failure> {
        if let Some(hint) = self.hint_of(job).await?
            && self.plan_without_text(job).await?.is_none()
        {
            self.meta.delete_if(&hint_key(job), hint.version).await?;
        }
        Ok(())
    }

    /// Notes that a job's hint may name this node.
    pub(crate) fn add_own_job(&self, job: JobId) {
        self.own_jobs.lock().insert(job);
    }

    /// Takes the jobs whose hints may name this node. The caller must add back those that it is not done with.
    pub(crate) fn take_own_jobs(&self) -> BTreeSet<JobId> {
        std::mem::take(&mut self.own_jobs.lock())
    }

    /// Asks `node` to look at a job. The store reaches it even if this node cannot, as after a handover in a partition.
    async fn refer(&self, job: JobId, node: NodeId) -> Result<(), Failure> {
        let key = format!("{}{job}", referrals_prefix(node));
        // An earlier referral is replaced, since its reader may be about to delete it.
        loop {
            let previous = self.meta.get(&key).await?.map(|entry| entry.version);
            if self.meta.put_if(&key, previous, Bytes::new()).await? != Put::Conflict {
                return Ok(());
            }
        }
    }

    /// The jobs that had been referred to this node a moment ago.
    pub(crate) fn referrals(&self) -> BTreeMap<JobId, Stored<()>> {
        by_job(&self.referrals.borrow())
    }

    /// A receiver that wakes whenever this node's referrals change.
    pub(crate) fn referral_changes(&self) -> watch::Receiver<Snapshot> {
        self.referrals.clone()
    }

    /// Deletes a referral that this node has acted on.
    pub(crate) async fn delete_referral(&self, job: JobId, version: Version) -> Result<(), Failure> {
        self.meta.delete_if(&format!("{}{job}", referrals_prefix(self.me)), version).await.map(drop)
    }

    /// Deletes the referrals of jobs that have ended, which nodes that died have left unread.
    pub(crate) async fn delete_obsolete_referrals(&self) -> Result<(), Failure> {
        for (key, entry) in self.meta.list(REFERRALS_PREFIX).await? {
            if let Some(Ok(job)) = key.rsplit('/').next().map(str::parse)
                && self.hint_of(job).await?.is_none()
            {
                self.meta.delete_if(&key, entry.version).await?;
            }
        }
        Ok(())
    }
}

pub(super) fn referrals_prefix(node: NodeId) -> String {
    format!("{REFERRALS_PREFIX}{node}/")
}

fn hint_key(job: JobId) -> String {
    format!("{HINTS_PREFIX}{job}")
}
