//! Saving a partition's state, and finding it again for a reducer that starts empty.
//!
//! All of this only saves time. Whatever fails here is logged and passed over, and the chunks are mapped again.

use std::sync::Arc;

use firstlight_compute::HashRange;
use firstlight_compute::runs::Snapshot;
use firstlight_model::{Failure, Label, NodeId, Partition};
use firstlight_protocol::{Digest, Home, Piece, Source};

use super::computing::snapshot_of;
use super::pages::{Mishap, Reading, Saving, Spring};
use super::{Data, Working};
use crate::exchange::Call;
use crate::records::{checkpoint_key, checkpoint_prefix};
use crate::wire::{Request, decode, encode};

/// Writing this much takes about a fiftieth of a second.
const CHECKPOINT_BYTES_FOR_A_THREAD_SECOND: f64 = (10 << 20) as f64;

impl Working {
    pub(super) async fn checkpoint(self: Arc<Self>, home: Home, seq: u64, state: Piece<Data>) {
        if self.is_worth_saving(&state)
            && let Err(failure) = self.save(home.partition, seq, state).await
        {
            tracing::warn!(job = %self.job.id, home.partition, %failure, "skipped a checkpoint");
        }
        self.step(|worker, now| worker.on_checkpointed(now, home));
    }

    pub(super) async fn fetch(self: Arc<Self>, home: Home, source: Source, wanted: Label) {
        let found = match source {
            Source::Checkpoint => self.restore(home.partition, &wanted).await,
            Source::Kept(node) => self.fetch_kept(node, home.partition, &wanted).await,
        };
        let found =
            found.inspect_err(|failure| tracing::info!(job = %self.job.id, ?source, %failure, "found no state"));
        self.step(|worker, now| worker.on_fetched(now, home, source, found.ok().flatten()));
    }

    /// Answers with everything kept here that fits within `wanted`, merged into one run.
    pub(crate) async fn serve_kept(
        self: Arc<Self>,
        asker: NodeId,
        partition: Partition,
        wanted: Label,
        mut call: Call,
    ) {
        let kept = self.step(|worker, _| worker.kept(&wanted)).unwrap_or_default();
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

    /// A checkpoint spares only the mapping of what a lost node had kept, so it must be small beside the time that the
    /// job has taken. State that grows as fast as blocks can be read costs more to write once than that would to redo.
    /// And nobody waits for a blocking job's next refresh.
    fn is_worth_saving(&self, state: &Piece<Data>) -> bool {
        let threads: u32 = self.context.membership.members().iter().map(|member| member.threads).sum();
        let thread_seconds = (self.context.now() - self.began).as_secs_f64() * f64::from(threads);
        let all_partitions_bytes = state.data.snapshot().bytes() * u64::from(self.job.plan.reducers);
        !self.job.plan.options.blocking
            && all_partitions_bytes as f64 <= thread_seconds * CHECKPOINT_BYTES_FOR_A_THREAD_SECOND
    }

    pub(super) async fn save(
        self: &Arc<Self>,
        partition: Partition,
        seq: u64,
        state: Piece<Data>,
    ) -> Result<(), Failure> {
        let (store, key) = (self.context.records.store(), checkpoint_key(self.job.id, partition, seq));
        let snapshot = snapshot_of(&state.data, &state.label)?;
        let mut writer = store.writer(&key)?;
        writer.write(encode(&(&state.label, state.digest))).await?;
        drop(state);
        let saving =
            self.pour(snapshot, Reading::of_state(HashRange::ALL), Saving { writer, working: self.clone() }).await;
        saving.map_err(Mishap::into_failure)?.writer.finish().await?;

        for older in store.list(&checkpoint_prefix(self.job.id, partition)).await?.iter().filter(|other| **other < key)
        {
            store.delete(older).await?;
        }
        Ok(())
    }

    async fn restore(&self, partition: Partition, wanted: &Label) -> Result<Option<Piece<Data>>, Failure> {
        let store = self.context.records.store();
        let Some(newest) = store.list(&checkpoint_prefix(self.job.id, partition)).await?.pop() else { return Ok(None) };
        let Some(mut reader) = store.reader(&newest).await? else { return Ok(None) };
        self.draw_labelled(&mut reader, wanted).await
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
    async fn draw_labelled(&self, spring: &mut impl Spring, wanted: &Label) -> Result<Option<Piece<Data>>, Failure> {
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
