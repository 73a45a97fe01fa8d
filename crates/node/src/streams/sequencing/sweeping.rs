//! Deletes what is left of dropped streams, and the pins of jobs that never began. The first member does it for all.
//!
//! A creation or a submit that is under way leaves the same traces, so nothing goes until it has been watched a while.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::stream::StreamId;
use firstlight_model::{Failure, JobId};
use firstlight_storage::streams::TableSnapshot;

use crate::node::Context;

const PERIOD: Duration = Duration::from_secs(10);
const DROPPED_FOR: Duration = Duration::from_secs(45);
const ABANDONED_FOR: Duration = Duration::from_secs(60 * 60);

pub(crate) async fn sweep(context: Arc<Context>) {
    let (mut dropped, mut abandoned) = (HashMap::new(), HashMap::new());
    loop {
        tokio::time::sleep(PERIOD).await;
        if !context.is_first_member() {
            dropped.clear();
            abandoned.clear();
        } else if let Err(failure) = clear_away(&context, &mut dropped).await.and(unpin(&context, &mut abandoned).await)
        {
            tracing::warn!(%failure, "cannot clear up after streams; will try again");
        }
    }
}

async fn clear_away(context: &Context, watched: &mut HashMap<StreamId, Instant>) -> Result<(), Failure> {
    for stream in ripe(watched, context.streams.unnamed().await?, DROPPED_FOR) {
        if pinned_parts(context, stream).await?.is_empty() {
            context.streams.purge(stream).await?;
        }
    }
    Ok(())
}

async fn unpin(context: &Context, watched: &mut HashMap<(StreamId, JobId), Instant>) -> Result<(), Failure> {
    let mut idle = Vec::new();
    for stream in context.streams.list().await? {
        let holders = stream.holders().await?.into_iter();
        idle.extend(holders.filter(|&job| !context.records.seems_running(job)).map(|job| (stream.id(), job)));
    }
    for (stream, job) in ripe(watched, idle, ABANDONED_FOR) {
        context.streams.get(stream).await?.unpin(job).await?;
    }
    Ok(())
}

/// Those of `found` that have been found at every look for so long.
fn ripe<T: Copy + Eq + Hash>(watched: &mut HashMap<T, Instant>, found: Vec<T>, age: Duration) -> Vec<T> {
    *watched = found.into_iter().map(|it| (it, watched.get(&it).copied().unwrap_or_else(Instant::now))).collect();
    watched.iter().filter(|(_, since)| since.elapsed() > age).map(|(&it, _)| it).collect()
}

/// The keys of the files of a stream's tables that running jobs read.
pub(super) async fn pinned_parts(context: &Context, stream: StreamId) -> Result<HashSet<String>, Failure> {
    let plans = context.records.running_plans().await?;
    let pins = plans.iter().flat_map(|plan| plan.sampled.iter().chain(&plan.whole));
    let mut keys = HashSet::new();
    for version in pins.map(|pin| pin.version).collect::<HashSet<_>>() {
        let recipe = context.catalog.table_snapshot(version).await?;
        keys.extend(recipe.iter().filter(|recipe| recipe.stream() == stream).flat_map(TableSnapshot::keys));
    }
    Ok(keys)
}
