//! Hands what arrives from other nodes to the worker or coordinator that it is for.
//!
//! Whatever has no taker is dropped. The sender's call then fails, or its message is lost, and the protocol says it again.

use std::sync::Arc;

use firstlight_model::{Failure, NodeId};
use firstlight_transport::Incoming;
use tokio::sync::mpsc;

use crate::cluster::wire::{ACKNOWLEDGEMENT, Message, Request, decode, encode};
use crate::cluster::{clock, load};
use crate::coordinator::{self, CoordinatorInput};
use crate::node::Context;
use crate::operations::follow;
use crate::streams::key_conflicts;

pub(crate) async fn route(context: Arc<Context>, mut incoming: mpsc::Receiver<Incoming>) {
    while let Some(arrival) = incoming.recv().await {
        if let Err(failure) = dispatch(&context, arrival) {
            tracing::warn!(%failure, "dropped what a node sent");
        }
    }
}

fn dispatch(context: &Arc<Context>, arrival: Incoming) -> Result<(), Failure> {
    let (from, job, header, call) = match arrival {
        Incoming::Message { from, bytes } => return decode(&bytes).map(|message| on_message(context, from, message)),
        Incoming::Call { from, job, header, call } => (from, job, header, call),
    };
    match decode(&header)? {
        Request::Slice(slice) => context.spawn(context.workers.clone().receive_slice(job, slice, call)),
        Request::Kept { partition, wanted } => {
            if let Some(working) = context.workers.get(job) {
                context.spawn(working.serve_retained_runs(from, partition, wanted, call));
            }
        }
        Request::Pull(pull) => context.spawn(context.workers.clone().serve_pull(job, from, pull, call)),
        Request::PartialResult { reduce_task, seq } => context.spawn(coordinator::receive_partial_result(
            context.coordinators.clone(),
            job,
            reduce_task,
            seq,
            call,
        )),
        Request::FollowFor(coordinator) => {
            context.spawn(follow::forward_news(context.exchange.clone(), job, coordinator, call))
        }
        Request::Testify(suspect) => context.spawn(call.reply(encode(&context.suspicion.is_suspected(suspect)))),
        Request::Load => context.spawn(call.reply(encode(&load::here(context, job)))),
        Request::Drain => {
            context.lifecycle.draining.cancel();
            context.spawn(call.reply(ACKNOWLEDGEMENT));
        }
        Request::IsConflict { stream, partition, offset } => {
            context.spawn(key_conflicts::tell_conflict(context.streams.clone(), stream, partition, offset, call))
        }
        Request::Time => context.spawn(clock::tell_time(call)),
        Request::Follow => context.spawn(coordinator::serve_follower(context.coordinators.clone(), job, call)),
    }
    Ok(())
}

fn on_message(context: &Arc<Context>, from: NodeId, message: Message) {
    match message {
        Message::Assignment(job, assignment, plan) => context.workers.on_assignment(job, *assignment, plan),
        Message::Collect(job, map_task) => {
            if let Some(working) = context.workers.get(job) {
                working.step(|worker, _| worker.on_collect(map_task));
            }
        }
        Message::Report(job, report) => drop(context.coordinators.tell(job, CoordinatorInput::Report(from, report))),
        Message::HandOver(job) => context.spawn(context.takeover.clone().take_over(job)),
        Message::Cancel(job) => drop(context.coordinators.tell(job, CoordinatorInput::Cancel)),
    }
}
