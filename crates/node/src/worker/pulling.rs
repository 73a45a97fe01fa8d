//! Stages' output, from the reducers that made it to those that read it.
//!
//! The reader asks, and the other node holds the call until it has the output. So nothing needs to announce that a
//! stage is done, and what a node does not yet want is never sent to it.

use std::sync::Arc;
use std::time::Duration;

use firstlight_compute::HashRange;
use firstlight_model::{JobId, Label, NodeId};
use firstlight_protocol::{Gathered, Pull, Pulled};
use firstlight_transport::Call;
use tokio::time::{sleep, timeout};

use super::pages::{Mishap, Reading};
use super::staging::joined;
use super::{Data, Working};
use crate::cluster::wire::{Request, decode, encode};
use crate::node::Context;

/// How long a call is held. Then the reader asks again, by its newest orders.
const OUTPUT_WAIT: Duration = Duration::from_secs(1);

/// How often to look for a worker whose first orders are still on their way.
const WORKER_LOOK: Duration = Duration::from_millis(5);

impl Working {
    pub(super) async fn pull(self: Arc<Self>, from: NodeId, pull: Pull) {
        let portion = pull.slice;
        let pulled = match self.draw_output(self.call(from, &Request::Pull(pull))).await {
            Ok(pulled) => pulled,
            Err(Mishap::Here(failure)) => Pulled::Unstorable(failure),
            Err(Mishap::There(_)) => Pulled::Lost,
        };
        self.step(|worker, now| worker.on_pulled(now, from, portion, pulled));
    }

    async fn draw_output(&self, mut call: Call) -> Result<Pulled<Data>, Mishap> {
        let Some(label) = call.recv().await.map_err(Mishap::There)? else { return Ok(Pulled::NotYet) };
        let label: Label = decode(&label).map_err(Mishap::There)?;
        let data = self.draw(&label, &mut call).await?;
        Ok(Pulled::Held { bytes: data.snapshot().bytes(), label, data })
    }

    async fn send_output(
        self: &Arc<Self>,
        to: NodeId,
        pull: &Pull,
        output: Gathered<Data>,
        mut call: Call,
    ) -> Result<Call, Mishap> {
        let snapshot = joined(&self.context.space, &output).map_err(Mishap::Here)?;
        drop(output);
        let range = pull.slice.partition.map_or(HashRange::ALL, |partition| self.range_of(partition));
        let label = encode(snapshot.label());
        let open = async move { call.send(label).await.map(|()| call) };
        Ok(self
            .shuffle(snapshot, Reading { range, stage: Some(pull.slice.stage_output.stage) }, to, None, open)
            .await?
            .0)
    }
}

pub(crate) async fn serve_pull(context: Arc<Context>, job: JobId, asker: NodeId, pull: Pull, mut call: Call) {
    let Ok((working, output)) = timeout(OUTPUT_WAIT, once_made(&context, job, &pull)).await else {
        return call.finish();
    };
    let sending = working.ended.run_until_cancelled(working.send_output(asker, &pull, output, call));
    if let Some(Err(Mishap::Here(failure))) = sending.await {
        working.step(|worker, _| worker.on_unreadable(&pull, &failure));
    }
}

async fn once_made(context: &Context, job: JobId, pull: &Pull) -> (Arc<Working>, Gathered<Data>) {
    loop {
        let Some(working) = context.workers.get(job) else {
            sleep(WORKER_LOOK).await;
            continue;
        };
        let stage_ended = working.stage_ended.notified();
        if let Some(output) = working.step(|worker, _| worker.output(pull)).flatten() {
            return (working.clone(), output);
        }
        stage_ended.await;
    }
}
