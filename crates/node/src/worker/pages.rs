//! Moving a run out of this node or into it: over the exchange, or through the shared store.
//!
//! A compute thread that has to wait for the network goes on to a chunk, which makes a score of pages. So it handles a
//! *load* of pages at each turn, or the maps would fill parcels far faster than those could be sent.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::HashRange;
use firstlight_compute::runs::{self, Purpose, Run, RunSet, RunWriter, Snapshot};
use firstlight_model::{Failure, Label, StageId};
use firstlight_storage::shared::{FrameReader, FrameWriter};
use firstlight_transport::Call;
use futures::TryFutureExt;
use futures::future::try_join;
use tokio::sync::mpsc;

use super::{Data, Working};
use crate::scheduler::{Priority, next_turn};

/// Encoded, a load is the size of this many pages. It takes about as long to make as a chunk.
const LOAD_PAGES: usize = 8;

/// Where encoded pages go.
pub(super) trait Sink: Send {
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
    /// Merges one range of `snapshot` into `sink`. What was poured is also written to `copy`, for as long as it has room.
    pub(super) async fn pour<S: Sink>(
        self: &Arc<Self>,
        snapshot: Snapshot,
        Reading { range, stage }: Reading,
        sink: &mut S,
        mut copy: Option<RunWriter>,
    ) -> Result<Option<Run>, Mishap> {
        let merger = self.program().await.map_err(Mishap::Here)?.merger(stage);
        let priority = if S::IS_AWAITED { self.priority_for(snapshot.bytes()) } else { Priority::Of(self.job.id) };
        let (load_bytes, (loads, mut loaded)) = (self.load_bytes(), mpsc::channel(1));
        let task = async move {
            let mut pages = snapshot.read(range, merger).peekable();
            while pages.peek().is_some()
                && let Ok(place) = loads.reserve().await
            {
                let (mut load, mut bytes) = (Vec::new(), 0);
                while bytes < load_bytes
                    && let Some(page) = pages.next().transpose()?
                {
                    let record = runs::encode(&page)?;
                    bytes += record.len();
                    load.push((record.clone(), page.rows() as u64));
                    copy.take_if(|copy| copy.push_encoded(page, &record).is_err());
                }
                place.send(load);
                if priority != Priority::Quick {
                    next_turn().await;
                }
            }
            Ok(copy.and_then(|copy| copy.finish().ok()))
        };
        let unload = async {
            while let Some(load) = loaded.recv().await {
                for (record, rows) in load {
                    sink.put(record, rows).await.map_err(Mishap::There)?;
                }
            }
            Ok(())
        };
        Ok(try_join(self.pool().run(priority, task).map_err(Mishap::Here), unload).await?.0)
    }

    /// Stores all that `spring` gives, as the data of `label`. Each load is a short step, so this is always quick work.
    pub(super) async fn draw(&self, label: &Label, spring: &mut impl Spring) -> Result<Data, Mishap> {
        let Working { context, .. } = self;
        let (mut writer, mut is_dry) = (RunWriter::new(&context.space, Purpose::Reducing), false);
        while !is_dry && let Some(first) = spring.take().await.map_err(Mishap::There)? {
            // Hundreds of nodes may be sending at once, and there is not the memory for a load from each.
            let bay = self.loading_bays.try_acquire();
            let (mut bytes, mut load) = (first.len(), vec![first]);
            while bay.is_ok() && !is_dry && bytes < self.load_bytes() {
                let record = spring.take().await.map_err(Mishap::There)?;
                (bytes, is_dry) = (bytes + record.as_ref().map_or(0, Bytes::len), record.is_none());
                load.extend(record);
            }
            let task = async move { Ok(store(load, &mut writer).map(|()| writer)) };
            writer = context.pool.run(Priority::Quick, task).await.map_err(Mishap::Here)??;
        }
        let run_set = RunSet::new(&context.space, Purpose::Reducing);
        writer.finish().and_then(|run| run_set.add(label, run)).map_err(Mishap::Here)?;
        Ok(Arc::new(run_set))
    }

    fn load_bytes(&self) -> usize {
        LOAD_PAGES * self.context.space.page_bytes() as usize
    }
}

fn store(load: Vec<Bytes>, writer: &mut RunWriter) -> Result<(), Mishap> {
    load.into_iter().try_for_each(|record| {
        let page = runs::decode(record.clone()).map_err(Mishap::There)?;
        writer.push_encoded(page, &record).map_err(Mishap::Here)
    })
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
