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

use std::sync::Arc;

use firstlight_compute::Program;
use firstlight_compute::windows::Windowed;
use firstlight_model::{Continuous, Failure, JobId, Plan, Work};
use firstlight_sql::{self as sql, Tables, WINDOWED};
use firstlight_storage::tables::Table;
use tokio::runtime::Handle;

pub(crate) use self::archive::{add_tables, reads_windows_of, windows_after};
pub(crate) use self::planning::{Wanted, claim_name, named, refuse_live_tables};
pub(crate) use self::window_driver::{Reaped, WindowDriver};
use crate::jobs::hosting;
use crate::jobs::job::Job;
use crate::node::Context;
use crate::scheduler::Priority;

/// The code of a continuous job. `tables` are those that it joins to.
pub(crate) async fn load(
    context: &Context,
    job: &Job,
    &Continuous { stream, windowing, .. }: &Continuous,
    mut tables: Tables,
) -> Result<Arc<dyn Program>, Failure> {
    let stream = context.streams.get(stream).await?;
    let inner = match &job.plan.work {
        Work::Sql(sql) => {
            tables.insert(WINDOWED.to_owned(), sql::table_of_a_window(stream.schema())?);
            let (sql, plan) = (sql.clone(), job.plan.clone());
            let may_wait = tables.values().any(|table| table.is_remote());
            let load = move || sql::load_per_window(&sql, &plan, &tables, windowing);
            context.pool.run_reading(Priority::Of(job.id), job.account(context), may_wait, load).await?
        }
        Work::Program(program) => {
            let table = Arc::new(Table::without_rows((**stream.schema()).clone())?);
            hosting::load_per_window(context, job, program, table).await?
        }
    };
    Ok(Arc::new(Windowed::new(inner, stream, Handle::current(), windowing, context.space.clone())))
}

/// Lets the stream forget what only this job needed. It has ended.
pub(crate) async fn release(context: &Context, job: JobId, plan: &Plan) -> Result<(), Failure> {
    let Some(continuous) = &plan.continuous else { return Ok(()) };
    match context.streams.get(continuous.stream).await {
        Ok(stream) => stream.unpin(job).await,
        Err(Failure::Permanent(_dropped)) => Ok(()),
        Err(failure) => Err(failure),
    }
}
