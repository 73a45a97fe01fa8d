//! Moving a run out of this node or into it, a page at a time: over the exchange, or through the shared store.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::HashRange;
use firstlight_compute::runs::{self, Pile, Purpose, RunWriter, Snapshot};
use firstlight_model::{Failure, Label, StageId};
use firstlight_storage::shared::{FrameReader, FrameWriter};

use super::{Data, Working};
use crate::exchange::Call;
use crate::pool::{Lane, next_turn};

/// Where encoded pages go.
pub(super) trait Sink: Send + 'static {
    /// Whether an answer may be waiting for them. If not, they go ahead of no other job, however few they are.
    const IS_AWAITED: bool = true;

    fn put(&mut self, page: Bytes, rows: u64) -> impl Future<Output = Result<(), Failure>> + Send;
}

/// Where encoded pages come from. It gives `None` only at the true end of the run.
pub(super) trait Spring: Send + 'static {
    fn take(&mut self) -> impl Future<Output = Result<Option<Bytes>, Failure>> + Send;
}

/// What to read of some data, and what kind of data it is.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub(super) range: HashRange,
    /// The stage that gave it, unless it is state.
    pub(super) stage: Option<StageId>,
}

impl Reading {
    pub(super) fn of_state(range: HashRange) -> Reading {
        Reading { range, stage: None }
    }
}

/// Which end of a move failed.
pub(super) enum Mishap {
    /// This node could not read or hold the state.
    Here(Failure),
    /// The other end, or the way there.
    There(Failure),
}

impl Mishap {
    pub(super) fn into_failure(self) -> Failure {
        let (Mishap::Here(failure) | Mishap::There(failure)) = self;
        failure
    }
}

impl Working {
    /// Merges one range of `snapshot` into `sink`, and gives that back to be finished.
    pub(super) async fn pour<S: Sink>(
        self: &Arc<Self>,
        snapshot: Snapshot,
        Reading { range, stage }: Reading,
        mut sink: S,
    ) -> Result<S, Mishap> {
        let merger = self.program().await.map_err(Mishap::Here)?.merger(stage);
        let lane = if S::IS_AWAITED { self.lane_for(snapshot.bytes()) } else { Lane::Of(self.job.id) };
        let errand = async move {
            for page in snapshot.read(range, merger) {
                let (bytes, rows) = page.and_then(|page| Ok((runs::encode(&page)?, page.rows() as u64)))?;
                if let Err(failure) = sink.put(bytes, rows).await {
                    return Ok(Err(Mishap::There(failure)));
                }
                if lane != Lane::Quick {
                    next_turn().await;
                }
            }
            Ok(Ok(sink))
        };
        self.pool().run(lane, errand).await.map_err(Mishap::Here)?
    }

    /// Stores all that `spring` gives, as the data of `label`. Each page is a short step, so this is always quick work.
    pub(super) async fn draw(&self, label: &Label, spring: &mut impl Spring) -> Result<Data, Mishap> {
        let Working { context, .. } = self;
        let mut writer = RunWriter::new(&context.space, Purpose::Reducing);
        while let Some(bytes) = spring.take().await.map_err(Mishap::There)? {
            let errand = async move {
                let page = match runs::decode(bytes) {
                    Ok(page) => page,
                    Err(failure) => return Ok(Err(Mishap::There(failure))),
                };
                writer.push(page).map(|()| Ok(writer))
            };
            writer = context.pool.run(Lane::Quick, errand).await.map_err(Mishap::Here)??;
        }
        let pile = Pile::new(&context.space, Purpose::Reducing);
        writer.finish().and_then(|run| pile.add(label, run)).map_err(Mishap::Here)?;
        Ok(Arc::new(pile))
    }
}

impl Spring for Call {
    async fn take(&mut self) -> Result<Option<Bytes>, Failure> {
        self.recv().await
    }
}

impl Spring for FrameReader {
    async fn take(&mut self) -> Result<Option<Bytes>, Failure> {
        self.next().await
    }
}

/// A checkpoint being written.
pub(super) struct Saving {
    pub(super) writer: FrameWriter,
    pub(super) working: Arc<Working>,
}

impl Sink for Saving {
    const IS_AWAITED: bool = false;

    async fn put(&mut self, page: Bytes, _rows: u64) -> Result<(), Failure> {
        self.working.context.metrics.checkpoint_bytes.inc_by(page.len() as u64);
        self.writer.write(page).await
    }
}
