//! The node's workers by job, with a tombstone for each job that has just ended.
//!
//! Assignments can be delayed in the network. Without the tombstone, one that arrived after its job had ended would
//! start a new worker for it.

use std::collections::HashMap;
use std::sync::Arc;

use firstlight_model::JobId;
use parking_lot::Mutex;

/// A map from jobs to their workers. An entry of `None` is a tombstone.
pub(super) struct WorkerTable<W>(Mutex<HashMap<JobId, Option<Arc<W>>>>);

/// What a [`WorkerTable`] knows of a job.
#[derive(Debug, PartialEq)]
pub(super) enum Lookup<W> {
    Running(Arc<W>),
    Ended,
    Unknown,
}

impl<W> WorkerTable<W> {
    pub(super) fn new() -> Self {
        WorkerTable(Mutex::default())
    }

    pub(super) fn look_up(&self, job: JobId) -> Lookup<W> {
        match self.0.lock().get(&job) {
            Some(Some(worker)) => Lookup::Running(worker.clone()),
            Some(None) => Lookup::Ended,
            None => Lookup::Unknown,
        }
    }

    pub(super) fn running(&self) -> Vec<Arc<W>> {
        self.0.lock().values().flatten().cloned().collect()
    }

    pub(super) fn running_count(&self) -> usize {
        self.0.lock().values().flatten().count()
    }

    pub(super) fn insert(&self, job: JobId, worker: Arc<W>) {
        self.0.lock().insert(job, Some(worker));
    }

    /// Replaces the job's worker with a tombstone.
    pub(super) fn mark_ended(&self, job: JobId) {
        self.0.lock().insert(job, None);
    }

    /// Removes the job's tombstone.
    pub(super) fn forget(&self, job: JobId) {
        self.0.lock().remove(&job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ended_job_is_not_running_but_is_remembered_until_it_is_forgotten() {
        let table = WorkerTable::new();
        table.insert(JobId(1), Arc::new("first"));
        table.insert(JobId(2), Arc::new("second"));

        table.mark_ended(JobId(1));
        assert_eq!(table.look_up(JobId(1)), Lookup::Ended);
        assert_eq!((table.running(), table.running_count()), (vec![Arc::new("second")], 1));

        table.forget(JobId(1));
        assert_eq!(table.look_up(JobId(1)), Lookup::Unknown);
    }
}
