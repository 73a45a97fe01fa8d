//! Finding a partition's state again, for a reducer that starts empty.
//!
//! All of this only saves time. Whatever fails here is logged and passed over, and the chunks are mapped again.

use std::sync::Arc;

use firstlight_compute::runs::Snapshot;
use firstlight_model::{Failure, Label, NodeId, Partition};
use firstlight_protocol::{Digest, FetchSource, Piece, ReduceTask};
use firstlight_transport::Call;

use super::pages::{Mishap, Reading, Spring};
use super::{Data, Working};
use crate::cluster::wire::{Request, decode, encode};

impl Working {
    pub(super) async fn fetch(self: Arc<Self>, reduce_task: ReduceTask, source: FetchSource, wanted: Label) {
        let found = match source {
            FetchSource::Checkpoint => self.restore(reduce_task.partition, &wanted).await,
            FetchSource::Retained(node) => self.fetch_kept(node, reduce_task.partition, &wanted).await,
        };
        let found =
            found.inspect_err(|failure| tracing::info!(job = %self.job.id, ?source, %failure, "found no state"));
        self.step(|worker, now| worker.on_fetched(now, reduce_task, source, found.ok().flatten()));
    }

    /// Answers with everything kept here that fits within `wanted`, merged into one run.
    pub(crate) async fn serve_retained_runs(
        self: Arc<Self>,
        asker: NodeId,
        partition: Partition,
        wanted: Label,
        mut call: Call,
    ) {
        let kept = self.step(|worker, _| worker.retained(&wanted)).unwrap_or_default();
        let kept = kept.into_iter().map(|piece| (piece.data.snapshot(), piece.digest));
        let (present, digests): (Vec<_>, Vec<_>) = kept.filter(|(snapshot, _)| !snapshot.is_gone()).unzip();
        let Ok(snapshot) = present.into_iter().try_fold(Snapshot::default(), |all, one| all.join(&one)) else { return };

        let heading = encode(&(snapshot.label(), digests.into_iter().sum::<Digest>()));
        let open = async move { call.send(heading).await.map(|()| call) };
        if let Err(Mishap::Here(failure)) =
            self.shuffle(snapshot, Reading::of_state(self.range_of(partition)), asker, None, open).await
        {
            tracing::warn!(job = %self.job.id, %failure, "cannot serve kept runs");
        }
    }

    async fn fetch_kept(
        &self,
        node: NodeId,
        partition: Partition,
        wanted: &Label,
    ) -> Result<Option<Piece<Data>>, Failure> {
        self.draw_labelled(&mut self.call(node, &Request::Kept { partition, wanted: wanted.clone() }), wanted).await
    }

    /// Reads a label and a digest, and then its pages, unless it would be of no use.
    pub(super) async fn draw_labelled(
        &self,
        spring: &mut impl Spring,
        wanted: &Label,
    ) -> Result<Option<Piece<Data>>, Failure> {
        let Some((label, digest)) = spring.take().await?.map(|bytes| decode::<(Label, Digest)>(&bytes)).transpose()?
        else {
            return Ok(None);
        };
        if label.is_empty() || !wanted.covers(&label) {
            return Ok(None);
        }
        let data = self.draw(&label, spring).await.map_err(Mishap::into_failure)?;
        Ok(Some(Piece { label, digest, data }))
    }
}
