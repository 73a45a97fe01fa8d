//! What continuous jobs need beyond a batch job. Their maps, parcels, reducers and recovery are those of any job.
//!
//! | Module | Role |
//! | --- | --- |
//! | `names` | the names of continuous jobs, and the numbering of windows under a name |
//! | `window_store` | published windows in the shared store |
//! | `window_tables` | a job's published windows as a table that queries can read |
//! | `planning` | gives a plan its stream and its first window |

mod beginning;
mod names;
mod planning;
pub(crate) mod window_store;
mod window_tables;

use std::sync::Arc;

use firstlight_model::{Failure, JobId, Plan};
use firstlight_storage::streams::Streams;

pub(crate) use self::beginning::stream_has_begun;
pub(crate) use self::names::{find_job, refuse_name_in_use, skip_window_numbers};
pub(crate) use self::planning::{WindowRequest, chunk_count};
pub(crate) use self::window_store::windows_after;
pub(crate) use self::window_tables::reads_windows_of;
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::ClusterClock;
use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::jobs::job::Jobs;
use crate::jobs::loader::ProgramLoader;

/// Plans and names continuous jobs at submit, and offers their published windows to other queries as tables.
pub(crate) struct ContinuousPlanner {
    pub(crate) membership: Membership,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) loader: ProgramLoader,
    pub(crate) cluster_clock: ClusterClock,
}

/// Removes an ended job's pin on its stream, so that the history which only this job needed can be deleted. A job
/// that ended because its stream halted is to be submitted again, so its pin waits for that.
pub(crate) async fn release(streams: &Streams, job: JobId, plan: &Plan) -> Result<(), Failure> {
    let Some(continuous) = &plan.continuous else { return Ok(()) };
    match streams.get(continuous.stream).await {
        Ok(stream) if stream.has_halted().await? => stream.orphan_pin(job).await,
        Ok(stream) => stream.unpin(job).await,
        Err(Failure::Permanent(_dropped)) => Ok(()),
        Err(failure) => Err(failure),
    }
}
