//! Maps one chunk, and adds its output to a parcel.

use std::num::Wrapping;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_compute::{MapOutput, Program, Result};
use firstlight_protocol::{ChunkOutcome, ChunkTotals, ChunkWork};

use super::data::Data;
use super::program::YieldingProgram;
use super::scope::JobScope;
use crate::scheduler::{Priority, failure_of_panic, own_thread_time};

/// Runs `work` on the calling thread, charged to the job's account. A panic in the job's code becomes a failure.
pub(super) fn map_chunk(
    scope: &Arc<JobScope>,
    program: Arc<dyn Program>,
    work: &ChunkWork<Data>,
) -> Result<ChunkOutcome> {
    let program = YieldingProgram::new(program, scope.clone());
    let account = scope.account();
    let pause = scope.pool().pause(Priority::Of(scope.job.id), scope.ended.clone());
    let (began, used_before) = (Instant::now(), own_thread_time());
    // A user's code runs in another process or thread, whose processor time is not known here.
    let took = || if scope.is_user_code() { began.elapsed() } else { own_thread_time().saturating_sub(used_before) };
    let task = || account.run(pause, || map_into_parcel(work, &program, took));
    catch_unwind(AssertUnwindSafe(task)).unwrap_or_else(|panic| Err(failure_of_panic(&*panic)))
}

fn map_into_parcel(work: &ChunkWork<Data>, program: &dyn Program, took: impl Fn() -> Duration) -> Result<ChunkOutcome> {
    let ChunkWork { chunk, into: parcel, .. } = work;
    let MapOutput { page, weight, skipped_records } = program.map(chunk)?;
    let bytes = page.batch().get_array_memory_size() as u64;
    let digest = Wrapping(program.digest(&page)?);
    parcel.add_page(&chunk.id.into(), page)?;
    // This is the map-side combine: rows with equal keys are merged before they cross the network.
    parcel.compact(program)?;
    Ok(ChunkOutcome {
        totals: ChunkTotals { weight, skipped_records, digest },
        bytes,
        took: took(),
        repeats: parcel.repeats(),
    })
}
