//! Keeps what a continuous query carries from one window to the next, such as its running sums, across coordinators.
//!
//! Invariant: the state after a cut's last window is saved under that window's number and epoch, before the window is
//! published. So the job state that says whose copy of the window counts also says whose state does.

use std::sync::Arc;

use firstlight_compute::Carried;
use firstlight_model::{Failure, stored};
use parking_lot::Mutex;

use crate::cluster::records::JobRecords;
use crate::jobs::job::Job;
use crate::streams::continuous::window_store::carried_key;

pub(super) struct CarriedState {
    records: Arc<JobRecords>,
    job: Arc<Job>,
    /// The state that this coordinator last read or saved.
    latest: Mutex<Option<Saved>>,
    /// The key of the state before that, which is needed until the window of `latest` is published.
    superseded: Mutex<Option<String>>,
}

#[derive(Clone)]
struct Saved {
    seq: u64,
    key: String,
    carried: Carried,
}

impl CarriedState {
    pub(super) fn new(records: &Arc<JobRecords>, job: &Arc<Job>) -> CarriedState {
        CarriedState {
            records: records.clone(),
            job: job.clone(),
            latest: Mutex::default(),
            superseded: Mutex::default(),
        }
    }

    /// The state after window `seq`, which is the last that a stored job state has published.
    pub(super) async fn after(&self, seq: u64) -> Result<Carried, Failure> {
        if seq == 0 || !self.job.plan.planner.reaches_across_windows {
            return Ok(Carried::new());
        }
        let known = self.latest.lock().clone().filter(|saved| saved.seq == seq);
        let Some(saved) = known else { return self.read(seq).await };
        let superseded = self.superseded.lock().take();
        if let Some(key) = superseded {
            // One that stays is deleted with the job's windows.
            _ = self.records.store().delete(&key).await;
        }
        Ok(saved.carried)
    }

    /// Saves the state after window `seq`, which `epoch` is about to publish.
    pub(super) async fn save(&self, (seq, epoch): (u64, u32), carried: &Carried) -> Result<(), Failure> {
        if self.job.plan.planner.reaches_across_windows {
            let key = carried_key(&self.job, seq, epoch);
            self.records.store().put(&key, stored::encode(carried)).await?;
            let before = self.latest.lock().replace(Saved { seq, key, carried: carried.clone() });
            if let Some(before) = before.filter(|before| before.seq != seq) {
                *self.superseded.lock() = Some(before.key);
            }
        }
        Ok(())
    }

    async fn read(&self, seq: u64) -> Result<Carried, Failure> {
        let progress = self.records.job_state(self.job.id).await?.and_then(|stored| stored.value.window_progress);
        let published = progress.map(|progress| progress.published).filter(|published| published.count() == seq);
        let moved_on = || Failure::Transient("another coordinator has published later windows".to_owned());
        let key = carried_key(&self.job, seq, published.and_then(|it| it.last_author()).ok_or_else(moved_on)?);
        let gone = || {
            Failure::Transient(format!("the query's running totals are missing from the shared store; restore {key}"))
        };
        let carried: Carried = stored::decode(&self.records.store().get(&key).await?.ok_or_else(gone)?)?;
        *self.latest.lock() = Some(Saved { seq, key, carried: carried.clone() });
        Ok(carried)
    }
}
