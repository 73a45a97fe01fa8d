//! Connects the worker to its components, for its own actions and for other nodes' calls.
//!
//! Each action is a task that asks one component to do the work, and then gives the worker the outcome as an event.
//! Invariant: an action that the protocol expects a reply to gets exactly one, unless the job ends first.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::runs::Snapshot;
use firstlight_model::{Failure, Label, NodeId, Partition};
use firstlight_protocol::{
    Class, Commit, Delivery, Digest, FetchSource, Gathered, ParcelId, Piece, Pull, Pulled, ReduceTask, Report, Slice,
    StageRun, WorkerAction,
};
use firstlight_transport::Call;

use super::WorkerDriver;
use crate::cluster::wire::ACKNOWLEDGEMENT;
use crate::worker::data::Data;
use crate::worker::shuffle::SendEvent;
use crate::worker::transfer::TransferError;
use crate::worker::{reducer, stage};

impl WorkerDriver {
    /// Starts an action, without waiting for it.
    pub(super) fn perform(self: &Arc<Self>, action: WorkerAction<Data>) {
        let this = self.clone();
        match action {
            WorkerAction::Report { to, report, is_urgent } => self.report(to, report, is_urgent),
            WorkerAction::Retain(parcel) => parcel.keep(),
            WorkerAction::Deliver { slice, parcel } => self.spawn(this.deliver(slice, parcel)),
            WorkerAction::Evaluate { reduce_task, commit, pieces } => {
                self.spawn(this.evaluate(reduce_task, commit, pieces))
            }
            WorkerAction::RunStage { run, commit, inputs, lineage } => {
                self.spawn(this.run_stage(run, commit, inputs, lineage))
            }
            WorkerAction::Pull { from, pull } => self.spawn(this.pull(from, pull)),
            WorkerAction::PartialResult { to, reduce_task, seq, bytes } => {
                self.spawn(this.send_partial_result(to, reduce_task, seq, bytes))
            }
            WorkerAction::Checkpoint { reduce_task, state, gain } => {
                self.spawn(this.checkpoint(reduce_task, state, gain))
            }
            WorkerAction::Fetch { reduce_task, source, wanted } => self.spawn(this.fetch(reduce_task, source, wanted)),
        }
    }

    fn report(&self, to: NodeId, mut report: Report, is_urgent: bool) {
        let job = self.scope.job.id;
        for failed in &mut report.task_failures {
            failed.failure = failed.failure.clone().abridged();
            self.services.metrics.task_failures.inc();
            tracing::warn!(%job, task = ?failed.task, failure = %failed.failure, "gave up a role");
        }
        self.count_message(0);
        report.used = Some(Box::new(self.scope.job.meter.read()));
        self.services.reports.post(to, job, report, is_urgent);
    }

    fn count_message(&self, bytes: u64) {
        self.scope.job.meter.count(|usage| {
            usage.messages += 1;
            usage.sent_bytes += bytes;
        });
    }

    async fn deliver(self: Arc<Self>, slice: Slice, parcel: Data) {
        let Slice { parcel: id, reduce_task, .. } = slice;
        let observe = |event| self.on_send_event(event, Some((id, reduce_task)));
        let delivery = if reduce_task.node == self.services.membership.id() {
            let data = self.sender.make_local_slice(&slice, parcel, observe).await;
            self.hand_over(slice, data)
        } else {
            self.count_message(0);
            let _sending = self.scope.job.meter.sending();
            let is_bulk = self.state.lock().demand.class >= Class::Finishing;
            match self.sender.send_slice(slice, parcel, is_bulk, observe).await {
                Ok(()) => Delivery::Held,
                Err(TransferError::Local(failure)) => Delivery::Unreadable(failure),
                Err(TransferError::Remote(_)) => Delivery::Lost,
            }
        };
        self.step(|worker, now| worker.on_delivered(now, id, reduce_task, delivery));
    }

    /// Gives a slice to its reducer on this node, with the outcomes that [`WorkerDriver::receive_slice`] has.
    fn hand_over(self: &Arc<Self>, slice: Slice, data: Result<Data, TransferError>) -> Delivery {
        if let Err(TransferError::Local(failure)) = data {
            return Delivery::Unreadable(failure);
        }
        match self.step(|worker, _| worker.on_slice(slice, data.map_err(TransferError::into_failure))) {
            Some(true) => Delivery::Held,
            _ => Delivery::Lost,
        }
    }

    /// Records the progress of a send. The protocol tracks who is holding a send up only if it is of a `slice`.
    fn on_send_event(self: &Arc<Self>, event: SendEvent, slice: Option<(ParcelId, ReduceTask)>) {
        match (event, slice) {
            (SendEvent::Page { bytes, rows }, _) => {
                self.services.metrics.shuffle_bytes.inc_by(bytes);
                self.scope.job.meter.count(|usage| usage.sent_bytes += bytes);
                self.step(|worker, _| worker.on_shuffled(bytes, rows));
            }
            (SendEvent::Blocked(blocked_on), Some((parcel, reduce_task))) => {
                self.step(|worker, _| worker.on_blocked(parcel, reduce_task, blocked_on));
            }
            (SendEvent::Blocked(_), None) => {}
        }
    }

    async fn evaluate(self: Arc<Self>, reduce_task: ReduceTask, commit: Commit, pieces: Vec<Data>) {
        let bytes = pieces.iter().map(|piece| piece.snapshot().bytes()).sum();
        self.scope.job.meter.on_partition(reduce_task.partition, bytes);
        self.step(|worker, _| worker.on_state_size(reduce_task, bytes));
        let outcome = reducer::evaluate(&self.scope, commit.clone(), pieces).await;
        let outcome =
            outcome.map(|(state, result)| (state, self.scope.bounded(reduce_task.partition, &commit, result)));
        self.step(|worker, _| worker.on_evaluated(reduce_task, outcome));
    }

    async fn run_stage(
        self: Arc<Self>,
        run: StageRun,
        commit: Option<Commit>,
        inputs: Vec<Gathered<Data>>,
        lineage: Digest,
    ) {
        let input_bytes = inputs.iter().flat_map(|input| &input.pieces).map(|piece| piece.snapshot().bytes()).sum();
        self.scope.job.meter.on_partition(run.reduce_task.partition, input_bytes);
        let this = self.clone();
        // The stage queues under the worker's lock. So the same step tells the scheduler that the job has work, and a
        // job that is ending either refuses the stage or finds it in the queue.
        let enqueue = move |waiter| {
            let queued = this.step(|worker, _| worker.wants(run).then(|| this.stage_runner.enqueue(waiter)));
            queued.flatten().is_some()
        };
        let outcome = async {
            let program = self.scope.program().await?;
            let scope = self.scope.clone();
            let work = move |pause| stage::compute(&scope, program, run, commit, inputs, lineage, pause);
            self.stage_runner.run(run.stage_output.stage, enqueue, work).await
        };
        let outcome = outcome.await;
        if let Err(Failure::Permanent(why)) = &outcome {
            tracing::info!(job = %self.scope.job.id, ?run, why, "a stage failed");
        }
        self.step(|worker, now| worker.on_stage_run(now, run, outcome));
        self.stage_ended.notify_waiters();
    }

    async fn pull(self: Arc<Self>, from: NodeId, pull: Pull) {
        let slice = pull.slice;
        self.count_message(0);
        let pulled = match self.client.pull_stage_output(from, pull).await {
            Ok(pulled) => pulled,
            Err(TransferError::Local(failure)) => Pulled::Unstorable(failure),
            Err(TransferError::Remote(_)) => Pulled::Lost,
        };
        self.step(|worker, now| worker.on_pulled(now, from, slice, pulled));
    }

    async fn send_partial_result(self: Arc<Self>, to: NodeId, reduce_task: ReduceTask, seq: u64, bytes: Bytes) {
        let room_bytes = self.scope.job.plan.continuous.is_none().then_some(bytes.len() as u64);
        self.count_message(bytes.len() as u64);
        let used = Box::new(self.scope.job.meter.read());
        let received = self.client.send_partial_result(to, reduce_task, seq, room_bytes, used, bytes).await.is_ok();
        self.step(|worker, now| worker.on_partial_result_sent(now, reduce_task, received));
    }

    async fn checkpoint(self: Arc<Self>, reduce_task: ReduceTask, state: Piece<Data>, delta: Option<Piece<Vec<Data>>>) {
        let written = self.checkpointer.save(reduce_task, state, delta, self.threads_per_reducer()).await;
        let written = written.unwrap_or_else(|failure| {
            tracing::warn!(job = %self.scope.job.id, reduce_task.partition, %failure, "skipped a checkpoint");
            false
        });
        self.step(|worker, _| worker.on_checkpointed(reduce_task, written));
    }

    /// One reducer's fair share of the cluster's compute threads, among all the reducers of all running jobs.
    fn threads_per_reducer(&self) -> f64 {
        let threads: u32 = self.services.membership.members().iter().map(|member| member.threads).sum();
        let threads = threads.min(self.checkpointer.earning_threads_max());
        let jobs = self.table.running_count().max(1);
        f64::from(threads) / (jobs as f64 * f64::from(self.scope.job.plan.reducers))
    }

    /// Looks for existing state for a reducer that starts empty. That only saves time, so a failure is just logged, and
    /// the chunks are mapped again.
    async fn fetch(self: Arc<Self>, reduce_task: ReduceTask, source: FetchSource, wanted: Label) {
        let found = match source {
            FetchSource::Checkpoint => self.checkpointer.restore(reduce_task.partition, &wanted).await,
            FetchSource::Retained(node) => self.client.fetch_retained_runs(node, reduce_task.partition, &wanted).await,
        };
        let found = found.unwrap_or_else(|failure| {
            tracing::info!(job = %self.scope.job.id, ?source, %failure, "found no state");
            None
        });
        self.step(|worker, now| worker.on_fetched(now, reduce_task, source, found));
    }
}

/// The handlers of other nodes' calls.
impl WorkerDriver {
    /// Stores a slice, and acknowledges it if the worker accepts it. Otherwise the call is reset, and its sender
    /// retries.
    pub(in crate::worker) async fn receive_slice(self: Arc<Self>, slice: Slice, is_paced: bool, mut call: Call) {
        let data = match self.client.receive_slice(&slice, is_paced, &mut call).await {
            Ok(data) => Ok(data),
            // The worker must hear that this node cannot store the slice, or the sender would retry for ever.
            Err(TransferError::Local(failure)) => Err(failure),
            Err(TransferError::Remote(_)) => return,
        };
        if self.step(|worker, _| worker.on_slice(slice, data)) == Some(true) {
            call.reply(ACKNOWLEDGEMENT).await;
        }
    }

    /// Sends `reader` the part of a stage's output that it has asked for.
    pub(in crate::worker) async fn serve_stage_output(
        self: Arc<Self>,
        reader: NodeId,
        pull: Pull,
        output: Gathered<Data>,
        call: Call,
    ) {
        let observe = |event| self.on_send_event(event, None);
        let sending = self.sender.send_stage_output(reader, &pull, output, call, observe);
        if let Some(Err(TransferError::Local(failure))) = self.scope.ended.run_until_cancelled(sending).await {
            self.step(|worker, _| worker.on_unreadable(&pull, &failure));
        }
    }

    /// Sends a recovering reducer its partition of every parcel that is retained here and lies within `wanted`.
    pub(crate) async fn serve_retained_runs(
        self: Arc<Self>,
        reducer: NodeId,
        partition: Partition,
        wanted: Label,
        call: Call,
    ) {
        let retained = self.step(|worker, _| worker.retained(&wanted)).unwrap_or_default();
        let retained = retained.into_iter().map(|piece| (piece.data.snapshot(), piece.digest));
        // Retained runs are only a cache, so some may have been evicted.
        let (present, digests): (Vec<_>, Vec<_>) = retained.filter(|(snapshot, _)| !snapshot.is_gone()).unzip();
        let Ok(snapshot) = present.into_iter().try_fold(Snapshot::default(), |all, one| all.join(&one)) else { return };
        let digest: Digest = digests.into_iter().sum();

        let observe = |event| self.on_send_event(event, None);
        let sent = self.sender.send_retained_runs(reducer, partition, snapshot, digest, call, observe).await;
        if let Err(TransferError::Local(failure)) = sent {
            tracing::warn!(job = %self.scope.job.id, %failure, "cannot serve retained runs");
        }
    }
}
