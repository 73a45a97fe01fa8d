//! What clients can do with jobs, on any node: plan, submit, follow and cancel them. Garbage collection is the last
//! step of a job's life, and so is here too, as is what operators can see of a node.
//!
//! Nothing here knows of HTTP or PostgreSQL. The server's ports are thin layers over these operations.
//!
//! | Module | Role |
//! | --- | --- |
//! | `planning` | turns a submission into a plan, or describes a query without running it |
//! | `statements` | turns `CREATE`, `DROP`, `SHOW` and their like into queries |
//! | `spreading` | passes a busy node's submits on to other nodes |
//! | `submit` | stores a plan exactly once and starts its coordinator; cancels a job |
//! | `follow` | streams a job's events to one client, across changes of coordinator |
//! | `restart` | starts a job again that has outlived its build |
//! | `samples` | starts the jobs that build tables' samples, and attaches what they write |
//! | `stream_samples` | decides when a stream's sample is extended |
//! | `build_retries` | decides when a failed build of a sample is tried again |
//! | `listing` | lists jobs, a page at a time |
//! | `archiving` | moves ended jobs from the metadata store to the shared store |
//! | `garbage` | deletes old jobs, and whatever only they kept alive |
//! | `monitor` | reports this node's load and metrics |

mod archiving;
mod build_retries;
pub(crate) mod follow;
pub(crate) mod garbage;
pub(crate) mod listing;
pub(crate) mod monitor;
pub(crate) mod planning;
pub(crate) mod planning_turns;
mod restart;
pub(crate) mod samples;
pub(crate) mod spreading;
mod statements;
mod stream_samples;
pub(crate) mod submit;
pub(crate) mod view_columns;

use firstlight_model::Failure;
use firstlight_storage::retry::{attempts, retry_transient_with};

/// A burst of submits can make the metadata store miss a deadline. That is a reason to try again, not to refuse.
const STORE_ATTEMPTS: usize = 3;

/// Retries a store operation that a client is waiting for: only a few times, so that an outage is reported promptly.
async fn retry_briefly<T, F>(attempt: impl FnMut() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    retry_transient_with(attempts(STORE_ATTEMPTS), attempt).await
}
