//! The plan of a job's receipts: which rows each of its chunks has.
//!
//! It is built from the indexes that the job pins. Those can be lost, and a stream's are of no use once its files have
//! gone, so a submit also stores a copy, `receipts/JOB/NONCE`, which is deleted with the job.
//!
//! Invariant: no job fails for want of that copy, and none waits long for it.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::PlanReceipt;
use firstlight_model::{Failure, PinnedTable, Plan};

use super::job::Job;
use super::loader::ProgramLoader;
use crate::cluster::records::{AnswerQuota, receipt_prefix};
use crate::scheduler::Priority;

/// A submit waits this long for the copy, which is then finished in the background.
const COPY_WAIT_MAX: Duration = Duration::from_secs(1);

/// Whether a job has receipts, and so a plan to show.
pub(crate) fn has_receipts(plan: &Plan) -> bool {
    plan.options.receipt && plan.sampled.is_some()
}

impl ProgramLoader {
    /// The plan of a job that [has receipts](has_receipts). `None` if both an index and the copy are lost.
    pub(crate) async fn plan_receipt(&self, job: &Job) -> Result<Option<PlanReceipt>, Failure> {
        if let Some(built) = unless_lost(self.build_plan_receipt(job.plan.clone()).await)? {
            return Ok(Some(built));
        }
        let Some(copy) = unless_lost(self.store.get(&key(job)).await)? else { return Ok(None) };
        self.pool.run(Priority::Quick, async move { Ok(serde_json::from_slice(&copy).ok()) }).await
    }

    /// Stores the copy, if the job has receipts and its user has room. The job's plan must be stored already, since
    /// garbage collection finds the copy by it.
    pub(crate) async fn copy_plan_receipt(&self, job: &Job, quota: &Arc<AnswerQuota>) {
        if !has_receipts(&job.plan) {
            return;
        }
        let (loader, quota, plan, id, key) = (self.clone(), quota.clone(), job.plan.clone(), job.id, key(job));
        let copy = async move {
            let Some(receipt) = loader.build_plan_receipt(plan.clone()).await? else { return Ok(()) };
            let encode = async move { Ok(serde_json::to_vec(&receipt).expect("a receipt is plain data")) };
            let bytes = loader.pool.run(Priority::Quick, encode).await?;
            quota.charge(&loader.records, &plan.user, bytes.len() as u64).await?;
            loader.store.unless_away(loader.store.put(&key, bytes.into())).await
        };
        let copying = tokio::spawn(async move {
            if let Err(failure) = copy.await {
                tracing::warn!(job = %id, %failure, "cannot store a copy of the plan of a job's receipts");
            }
        });
        _ = tokio::time::timeout(COPY_WAIT_MAX, copying).await;
    }

    async fn build_plan_receipt(&self, plan: Arc<Plan>) -> Result<Option<PlanReceipt>, Failure> {
        let is_scanned = |pin: &&PinnedTable| plan.branches.iter().any(|branch| branch.table == pin.name);
        let pins = plan.sampled.iter().chain(plan.whole.iter().filter(is_scanned)).cloned().collect();
        let tables = self.catalog.pinned(pins).await?;
        // The receipt's size grows with the table, so it is built on the compute pool.
        self.pool.run(Priority::Quick, async move { Ok(firstlight_sql::plan_receipt(&plan, &tables)) }).await
    }
}

/// Turns a failure that no retry would mend into `None`.
fn unless_lost<T>(outcome: Result<Option<T>, Failure>) -> Result<Option<T>, Failure> {
    match outcome {
        Err(failure @ (Failure::Transient(_) | Failure::Outage(_))) => Err(failure),
        outcome => Ok(outcome.unwrap_or(None)),
    }
}

fn key(job: &Job) -> String {
    format!("{}/{:016x}", receipt_prefix(job.id), job.plan.nonce)
}
