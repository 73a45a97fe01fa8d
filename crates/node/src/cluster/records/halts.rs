//! Halts: stored reasons why a job must stop, or a statement must not be planned.
//!
//! Only a job's coordinator writes its job state, and a job may have no coordinator just when it has to be stopped. So
//! any node may write one of these keys instead. Crashes are rare and concern every node, so every node watches their
//! halts, and looking one up costs no round trip. Cancels are common, so nobody watches those: a job's coordinator is
//! told by a message, and reads the key in case that was lost.
//!
//! | Key | Means | Deleted |
//! | --- | --- | --- |
//! | `halts/cancelled/JOB` | a client cancelled the job | once the job has ended; with the job, if it is continuous and failed |
//! | `halts/crashed/job/JOB` | the job brought a node down | once the job has ended |
//! | `halts/crashed/statement/DIGEST` | this user's statement brought a node down | after [`QUARANTINE`] |
//! | `halts/crashed/function/DIGEST` | that statement called this function | the same |
//! | `halts/crashed/user/DIGEST/DIGEST` | the node did not survive it; these are counted for each user | the same |

use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Failure, JobId};
use firstlight_protocol::Ending;
use firstlight_storage::meta::Snapshot;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::jobs::{JobRecords, Stored};

const HALTS_PREFIX: &str = "halts/";
pub(super) const CRASHES_PREFIX: &str = "halts/crashed/";

/// How long a statement that brought a node down is refused. It outlasts any client's retries, but is not for ever,
/// since the cause may have been in a table that has since been replaced.
pub(crate) const QUARANTINE: Duration = Duration::from_secs(60 * 60);

/// What is halted, and why.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Halt {
    /// A client cancelled the job.
    Cancelled(JobId),
    /// The job crashed a node, or ran it out of memory.
    Fatal(JobId),
    /// The [`Statement`](crate::cluster::quarantine::Statement) with this digest did so, and is in quarantine.
    Statement(u128),
    /// Such a statement called a function. The digest is of the user and the function's name.
    Function(u128),
    /// Such a statement cost a node its process.
    Strike { user: u128, statement: u128 },
}

#[derive(Serialize, Deserialize)]
struct HaltRecord {
    halt: Halt,
    reason: String,
    written: DateTime<Utc>,
}

impl Halt {
    fn key(self) -> String {
        match self {
            Halt::Cancelled(job) => format!("{HALTS_PREFIX}cancelled/{job}"),
            Halt::Fatal(job) => format!("{CRASHES_PREFIX}job/{job}"),
            Halt::Statement(digest) => format!("{CRASHES_PREFIX}statement/{digest:032x}"),
            Halt::Function(digest) => format!("{CRASHES_PREFIX}function/{digest:032x}"),
            Halt::Strike { user, statement } => format!("{}{statement:032x}", strikes_prefix(user)),
        }
    }
}

fn strikes_prefix(user: u128) -> String {
    format!("{CRASHES_PREFIX}user/{user:032x}/")
}

impl JobRecords {
    /// Stores a halt. If it is there already, the first reason stands.
    pub(crate) async fn store_halt(&self, halt: Halt, reason: &str) -> Result<(), Failure> {
        let record = HaltRecord { halt, reason: reason.to_owned(), written: Utc::now() };
        self.meta.put_if(&halt.key(), None, encode(&record)).await.map(drop)
    }

    /// Deletes a halt, if it is stored.
    pub(crate) async fn lift_halt(&self, halt: Halt) -> Result<(), Failure> {
        let Some(entry) = self.meta.get(&halt.key()).await? else { return Ok(()) };
        self.meta.delete_if(&halt.key(), entry.version).await.map(drop)
    }

    /// Whether a cancel of the job is stored.
    pub(crate) async fn is_cancelled(&self, job: JobId) -> Result<bool, Failure> {
        Ok(self.meta.get(&Halt::Cancelled(job).key()).await?.is_some())
    }

    /// The reason for a halt after a crash, if it was stored as of a moment ago.
    pub(crate) fn halt_reason(&self, halt: Halt) -> Option<String> {
        let record: HaltRecord = decode(&self.crashes.borrow().get(&halt.key())?.value).ok()?;
        Some(record.reason)
    }

    /// How many [strikes](Halt::Strike) the user with this digest had, as of a moment ago.
    pub(crate) fn strikes(&self, user: u128) -> usize {
        let prefix = strikes_prefix(user);
        self.crashes.borrow().range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix)).count()
    }

    /// A receiver that wakes whenever a halt after a crash is stored or deleted.
    pub(crate) fn halt_changes(&self) -> watch::Receiver<Snapshot> {
        self.crashes.clone()
    }

    /// Completes once the halts after crashes are such that `reason` gives one.
    pub(crate) async fn halted(&self, reason: impl Fn() -> Option<String>) -> String {
        let mut changes = self.halt_changes();
        loop {
            if let Some(reason) = reason() {
                return reason;
            }
            // The watch ends only when the node is stopping, and that is no halt.
            if changes.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// Deletes the halts of jobs that have ended, and those of statements whose quarantine is over.
    pub(crate) async fn delete_obsolete_halts(&self) -> Result<(), Failure> {
        for (key, entry) in &self.meta.list(HALTS_PREFIX).await? {
            let HaltRecord { halt, written, .. } = decode(&entry.value)?;
            let is_obsolete = match halt {
                Halt::Statement(_) | Halt::Function(_) | Halt::Strike { .. } => {
                    (Utc::now() - written).to_std().is_ok_and(|age| age > QUARANTINE)
                }
                Halt::Cancelled(job) | Halt::Fatal(job) => match self.job_state(job).await? {
                    Some(Stored { value, .. }) => match (halt, value.ending) {
                        // The cancel of a continuous job that has failed is what lets its windows be collected.
                        (Halt::Cancelled(_), Some(Ending::Failed(_))) => value.window_progress.is_none(),
                        (_, ending) => ending.is_some(),
                    },
                    // A job with a plan has yet to begin. One without has been garbage collected.
                    None => self.plan_without_text(job).await?.is_none(),
                },
            };
            if is_obsolete {
                self.meta.delete_if(key, entry.version).await?;
            }
        }
        Ok(())
    }
}
