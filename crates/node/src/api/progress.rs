//! A job's progress report, put together from its stored state and from what its nodes say that they hold.

use std::collections::BTreeSet;

use firstlight_model::progress::{MapProgress, NodeProgress, Progress, ReducerProgress, VerdictSummary};
use firstlight_model::{NodeId, Plan};
use firstlight_protocol::{Ending, JobState, MapPurpose};
use firstlight_transport::Exchange;
use futures::future::join_all;

use crate::cluster::load;
use crate::cluster::membership::Members;
use crate::jobs::job::{Job, summary};

/// Asks each of a running job's nodes what it holds. One that does not reply is listed without that.
pub(super) async fn of(job: &Job, job_state: &JobState, members: &Members, exchange: &Exchange) -> Progress {
    let holders = job_state
        .reduce_tasks
        .iter()
        .map(|reduce_task| reduce_task.node)
        .chain(job_state.map_tasks.iter().map(|map_task| map_task.node));
    // A node whose tasks have ended or moved is still listed, for what it has shuffled.
    let nodes: BTreeSet<NodeId> = holders.chain(job_state.costs.keys().copied()).collect();
    let nodes = nodes.into_iter().map(async |node| {
        let reply = if job_state.ending.is_none() { load::ask(exchange, node, job.id).await } else { None };
        NodeProgress {
            node: members.name_of(node),
            chunks_left: job_state
                .map_tasks
                .iter()
                .filter(|map_task| map_task.node == node)
                .map(|map_task| map_task.todo.len())
                .sum(),
            shuffle_bytes: job_state.costs.get(&node).map_or(0, |costs| costs.shuffle_bytes),
            held: reply.map(|(_, held)| held),
        }
    });
    let nodes = join_all(nodes.collect::<Vec<_>>()).await;
    let reducers = job_state
        .reduce_tasks
        .iter()
        .map(|reduce_task| ReducerProgress { node: members.name_of(reduce_task.node), moves: reduce_task.moves });
    let verdicts = job_state.verdicts.latest().map(|verdict| VerdictSummary {
        node: members.name_of(verdict.node),
        reason: verdict.reason.name().to_owned(),
        message: verdict.reason.meaning().to_owned(),
        remedy: verdict.remedy.name().to_owned(),
        seq: verdict.seq,
    });
    Progress {
        summary: summary(job.id, &job.plan, job_state, members),
        error: if let Some(Ending::Failed(why)) = &job_state.ending { Some(why.clone()) } else { None },
        warnings: Vec::new(),
        seq: job_state.commit.seq,
        usable: job_state.usable,
        takeovers: job_state.epoch.saturating_sub(1),
        stats: job_state.stats(),
        maps: maps(&job.plan, job_state, members),
        reducers: reducers.collect(),
        nodes,
        verdicts: verdicts.collect(),
        profile: job_state.profile.as_ref().map(|stored| stored.profile.clone()),
    }
}

/// How many chunks each map has, how many of them are committed, and which node is mapping the rest.
fn maps(plan: &Plan, job_state: &JobState, members: &Members) -> Vec<MapProgress> {
    let end = job_state
        .window_progress
        .as_ref()
        .map_or_else(|| plan.scan.end(), |window_progress| window_progress.target_frontier.end.clone());
    let counts = end.prefixes().iter().zip(job_state.commit.cut.prefixes());
    let mut maps: Vec<_> = counts.map(|(&chunks, &committed)| MapProgress { chunks, committed, node: None }).collect();
    for map_task in job_state.map_tasks.iter().filter(|map_task| matches!(map_task.purpose, MapPurpose::Advance { .. }))
    {
        let name = members.name_of(map_task.node);
        for span in map_task.todo.spans() {
            maps[span.map as usize].node = Some(name.clone());
        }
    }
    maps
}
