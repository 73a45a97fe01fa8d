//! How busy nodes are. Each is asked when someone wants to know, so that watching costs nothing while nobody does.

use std::time::Duration;

use firstlight_compute::runs::{Purpose, Usage};
use firstlight_model::progress::{Held, Load};
use firstlight_model::{JobId, NodeId};
use firstlight_transport::Exchange;
use tokio::time::timeout;

use crate::cluster::wire::{Request, decode, encode};
use crate::node::Context;

/// A frozen node must not hold up the listing that would show it.
const PATIENCE: Duration = Duration::from_millis(700);

/// For calls that concern a node, and no job.
pub(crate) const NO_JOB: JobId = JobId(0);

/// A node's load, and what it holds for `job`.
pub(crate) async fn ask(exchange: &Exchange, node: NodeId, job: JobId) -> Option<(Load, Held)> {
    let mut call = exchange.call(node, job, encode(&Request::Load));
    decode(&timeout(PATIENCE, call.recv()).await.ok()?.ok()??).ok()
}

pub(crate) fn here(context: &Context, job: JobId) -> (Load, Held) {
    let load = Load {
        busy_threads: context.pool.busy_threads() as u32,
        jobs_coordinated: context.coordinators.count() as u32,
        jobs_working: context.workers.count() as u32,
        chunks_mapped: context.metrics.chunks_mapped.get(),
        held: total(&Purpose::ALL.map(|purpose| context.space.usage(purpose))),
    };
    (load, total(&context.workers.get(job).map(|working| working.usage()).unwrap_or_default()))
}

fn total(usages: &[Usage]) -> Held {
    Held {
        memory_bytes: usages.iter().map(|usage| usage.memory_bytes).sum(),
        spilled_bytes: usages.iter().map(|usage| usage.disk_bytes).sum(),
    }
}
