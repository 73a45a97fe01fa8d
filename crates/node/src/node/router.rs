//! Hands the messages and calls of other nodes to the part of this node that they are for.
//!
//! Whatever is for a job that is not here is dropped. The sender's call then fails, or its message is lost, and the
//! protocol sends it again.

use std::sync::Arc;

use firstlight_model::{Failure, NodeId};
use firstlight_storage::streams::Streams;
use firstlight_transport::{Exchange, Incoming};
use tokio::sync::mpsc;

use crate::cluster::catalog::Catalog;
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::wire::{ACKNOWLEDGEMENT, Message, PeerRequest, decode, encode};
use crate::cluster::{clock, store_watch};
use crate::coordinator::{self, CoordinatorInput, CoordinatorRegistry, Takeover, WaitlistDriver};
use crate::operations::follow;
use crate::operations::monitor::Monitor;
use crate::operations::spreading;
use crate::operations::submit::Submitter;
use crate::streams::{key_conflicts, relay};
use crate::worker::Workers;

/// The parts of this node that other nodes talk to.
pub(super) struct Router {
    pub(super) submitter: Arc<Submitter>,
    pub(super) workers: Arc<Workers>,
    pub(super) coordinators: Arc<CoordinatorRegistry>,
    pub(super) takeover: Arc<Takeover>,
    pub(super) waitlist: Arc<WaitlistDriver>,
    pub(super) monitor: Arc<Monitor>,
    pub(super) streams: Arc<Streams>,
    pub(super) catalog: Arc<Catalog>,
    pub(super) health: Arc<HealthMonitor>,
    pub(super) exchange: Exchange,
    pub(super) lifecycle: Lifecycle,
}

impl Router {
    /// Dispatches each arrival in turn. It never waits for one: a call is served by a task of its own.
    pub(super) async fn run(self, mut incoming: mpsc::Receiver<Incoming>) {
        while let Some(arrival) = incoming.recv().await {
            if let Err(failure) = self.dispatch(arrival) {
                tracing::warn!(%failure, "dropped a message that cannot be decoded");
            }
        }
    }

    fn dispatch(&self, arrival: Incoming) -> Result<(), Failure> {
        let (from, job, header, call) = match arrival {
            Incoming::Message { from, bytes } => return decode(&bytes).map(|message| self.on_message(from, message)),
            Incoming::Call { from, job, header, call } => (from, job, header, call),
        };
        self.health.on_heard(from, None);
        match decode(&header)? {
            PeerRequest::Slice { slice, is_paced } => {
                self.spawn(self.workers.clone().receive_slice(job, slice, is_paced, call))
            }
            PeerRequest::RetainedRuns { partition, wanted } => {
                if let Some(driver) = self.workers.get(job) {
                    self.spawn(driver.serve_retained_runs(from, partition, wanted, call));
                }
            }
            PeerRequest::Pull(pull) => self.spawn(self.workers.clone().serve_pull(job, from, pull, call)),
            PeerRequest::PartialResult { reduce_task, seq, room_bytes, used } => {
                self.coordinators.tell(job, CoordinatorInput::Usage(from, used));
                let (registry, room) = (self.coordinators.clone(), (room_bytes, self.workers.memory_bytes()));
                self.spawn(coordinator::receive_partial_result(registry, job, reduce_task, seq, room, call))
            }
            PeerRequest::FollowFor(coordinator) => {
                self.spawn(follow::forward_updates(self.exchange.clone(), job, coordinator, call))
            }
            PeerRequest::Submit { user, is_administrator } => {
                self.spawn(spreading::serve_submit(self.submitter.clone(), job, (user, is_administrator), call))
            }
            PeerRequest::Load => self.spawn(call.reply(encode(&self.monitor.load(job)))),
            PeerRequest::Drain => {
                self.lifecycle.drain_request.cancel();
                self.spawn(call.reply(ACKNOWLEDGEMENT));
            }
            PeerRequest::Admission { stream, placed } => {
                self.spawn(key_conflicts::tell_admission(self.streams.clone(), stream, placed, call))
            }
            PeerRequest::ReadStream { name, wants_heads } => {
                self.spawn(relay::read_for_peer(self.streams.clone(), name, wants_heads, call))
            }
            PeerRequest::ProbeStore { url, within } => self.spawn(store_watch::probe_for_peer(url, within, call)),
            PeerRequest::IndexBlob { name } => self.spawn(self.catalog.relay.clone().serve(name, call)),
            PeerRequest::NewIndexBlob { name } => self.spawn(self.catalog.relay.clone().receive(name, call)),
            PeerRequest::CheckTable { name } => self.spawn(self.catalog.clone().serve_check(name, call)),
            PeerRequest::Time => self.spawn(clock::tell_time(call)),
            PeerRequest::Follow => self.spawn(coordinator::serve_follower(self.coordinators.clone(), job, call)),
        }
        Ok(())
    }

    fn on_message(&self, from: NodeId, message: Message) {
        let vitals = if let Message::Reports(_, vitals) = message { Some(vitals) } else { None };
        self.health.on_heard(from, vitals);
        match message {
            Message::Health(vitals, message) => self.health.on_message(from, vitals, message),
            Message::Assignment(job, assignment, plan) => self.workers.on_assignment(job, *assignment, plan),
            Message::Relay(job, assignments, plan) => {
                for (to, assignment) in assignments {
                    self.exchange.send(to, encode(&Message::Assignment(job, Box::new(assignment), plan.clone())));
                }
            }
            Message::Waitlist(message) => self.waitlist.on_message(from, message),
            Message::Collect { job, map_task, must_map } => {
                if let Some(driver) = self.workers.get(job) {
                    driver.step(|worker, _| worker.on_collect(map_task, must_map));
                }
            }
            Message::Reports(reports, _) => {
                for (job, report) in reports {
                    self.coordinators.tell(job, CoordinatorInput::Report(from, Box::new(report)));
                }
            }
            Message::HandOver(job) => self.spawn(self.takeover.clone().take_over(job)),
            Message::Relieve(job, stuck_at) => self.spawn(self.takeover.clone().relieve(job, stuck_at)),
            Message::Polled(job) => drop(self.coordinators.tell(job, CoordinatorInput::Polled)),
            Message::Cancel(job) => {
                self.coordinators.tell(job, CoordinatorInput::Cancel);
                self.workers.get(job).inspect(|driver| driver.on_cancelled());
            }
        }
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.lifecycle.spawn(task);
    }
}
