//! Records that the metadata store has been rolled back, as by a restore from backup.
//!
//! Invariant: the finding is never withdrawn. A restored store soon reaches its old revisions again, with other
//! contents.

use firstlight_model::Failure;
use tokio::sync::SetOnce;

#[derive(Default)]
pub(super) struct Rollback(SetOnce<Failure>);

impl Rollback {
    /// Records the rollback, and returns the error to show the operator.
    pub fn report(&self, evidence: &str) -> Failure {
        self.record(format!(
            "the metadata store has gone back in time, as it does when restored from a backup ({evidence}). \
             Answers and windows could be wrong, so no node runs on it. Start a new cluster on an empty metadata \
             store: see \"If etcd is lost or restored\" in docs/recovery.md"
        ))
    }

    /// Records that the store has been emptied and now holds another cluster, and returns the error to show.
    pub fn report_other_cluster(&self) -> Failure {
        let why = "the metadata store now holds another cluster than the one that this node joined. Restart the node to \
                   join the new cluster: see \"If etcd is lost or restored\" in docs/recovery.md";
        self.record(why.to_owned())
    }

    fn record(&self, why: String) -> Failure {
        let failure = Failure::Permanent(why);
        let _first_report_wins = self.0.set(failure.clone());
        failure
    }

    /// Fails if a rollback has been reported.
    pub fn check(&self) -> Result<(), Failure> {
        self.0.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn wait(&self) -> Failure {
        self.0.wait().await.clone()
    }
}
