//! What a node adds for continuous jobs. Their maps, parcels, reducers and recovery are those of any job.
//!
//! | Module | Role |
//! | --- | --- |
//! | `planning` | gives a plan its stream, its first window and its name |
//! | `window_driver` | does what a coordinator asks: finds the next target frontier, makes and saves windows |
//! | `archive` | published windows, for followers and as a table |

mod archive;
mod planning;
mod window_driver;

use firstlight_model::{Failure, JobId, Plan};

pub(crate) use self::archive::{add_tables, reads_windows_of, windows_after};
pub(crate) use self::planning::{Wanted, claim_name, named, refuse_live_tables};
pub(crate) use self::window_driver::{Reaped, WindowDriver};
use crate::node::Context;

/// Lets the stream forget what only this job needed. It has ended.
pub(crate) async fn release(context: &Context, job: JobId, plan: &Plan) -> Result<(), Failure> {
    let Some(continuous) = &plan.continuous else { return Ok(()) };
    match context.streams.get(continuous.stream).await {
        Ok(stream) => stream.unpin(job).await,
        Err(Failure::Permanent(_dropped)) => Ok(()),
        Err(failure) => Err(failure),
    }
}
