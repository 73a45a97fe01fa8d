//! Maps one chunk, and adds its output to a parcel.

use std::num::Wrapping;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_compute::budget::Pause;
use firstlight_compute::{MapOutput, Program, Result};
use firstlight_model::profile::WorkPhase;
use firstlight_protocol::{ChunkOutcome, ChunkTotals, ChunkWork, Digest};

use super::data::Data;
use super::planted;
use super::program::YieldingProgram;
use super::scope::JobScope;
use crate::scheduler::{Priority, failure_of_panic, own_thread_time};

/// Runs `work` on the calling thread. Its chunk is not read if a shared scan has its output `ready`.
pub(super) fn map_chunk(
    scope: &Arc<JobScope>,
    program: Arc<dyn Program>,
    work: &ChunkWork<Data>,
    ready: Option<MapOutput>,
) -> Result<ChunkOutcome> {
    let program = YieldingProgram::new(program, scope.clone());
    let (began, used_before) = (Instant::now(), own_thread_time());
    // A user's code runs in another process or thread, whose processor time is not known here.
    let took = || if scope.is_user_code() { began.elapsed() } else { own_thread_time().saturating_sub(used_before) };
    let pause = scope.pool().pause(Priority::Of(scope.job.id), scope.ended.clone());
    run_mapping(scope, pause, || {
        let (mut output, mut digest) = match ready {
            Some(output) => program.digest(&output.page).map(|digest| (output, digest))?,
            None => program.map_and_digest(&work.chunk)?,
        };
        if work.rerun && planted::is_in(&scope.job.plan, planted::IN_CHUNKS) {
            output.page = planted::without_a_row(&output.page);
            digest = program.digest(&output.page)?;
        }
        add_to_parcel(work, output, Wrapping(digest), &program, took)
    })
}

/// Runs a job's `mapping`, charged to its account. A panic becomes a failure.
pub(super) fn run_mapping<T>(scope: &JobScope, pause: Pause, mapping: impl FnOnce() -> Result<T>) -> Result<T> {
    let task = || scope.account_for(WorkPhase::Map).run(pause, mapping);
    catch_unwind(AssertUnwindSafe(task)).unwrap_or_else(|panic| Err(failure_of_panic(&*panic)))
}

fn add_to_parcel(
    work: &ChunkWork<Data>,
    output: MapOutput,
    digest: Digest,
    program: &dyn Program,
    took: impl Fn() -> Duration,
) -> Result<ChunkOutcome> {
    let ChunkWork { chunk, into: parcel, .. } = work;
    let MapOutput { page, weight, skipped_records } = output;
    let bytes = page.batch().get_array_memory_size() as u64;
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
