//! Makes long merges and evaluations interruptible, though the code that runs them knows nothing of it.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::{Finished, Mapped, Page, Pages, Program, Reach, Result};
use firstlight_model::api::Column;
use firstlight_model::{Chunk, Failure};

use super::Working;

/// A job's program that, between any two pages, gives way to more urgent work and stops if the job has ended.
pub(super) struct Courteous {
    pub(super) program: Arc<dyn Program>,
    pub(super) working: Arc<Working>,
}

impl Working {
    pub(super) async fn program(self: &Arc<Self>) -> Result<Courteous> {
        Ok(Courteous { program: self.job.program(&self.context).await?, working: self.clone() })
    }
}

impl Courteous {
    fn pause(&self) -> Result<()> {
        self.working.context.pool.give_way();
        match self.working.ended.is_cancelled() {
            true => Err(Failure::Transient("the job has ended".to_owned())),
            false => Ok(()),
        }
    }
}

impl Program for Courteous {
    fn columns(&self) -> Vec<Column> {
        self.program.columns()
    }

    fn map(&self, chunk: &Chunk) -> Result<Mapped> {
        self.program.map(chunk)
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        self.pause()?;
        self.program.combine(pages)
    }

    fn reduce(&self, state: Pages<'_>, reach: &Reach) -> Result<Bytes> {
        self.program.reduce(Box::new(state.map(|page| self.pause().and(page))), reach)
    }

    fn finish(&self, partitions: &[Bytes], reach: &Reach) -> Result<Finished> {
        self.program.finish(partitions, reach)
    }
}
