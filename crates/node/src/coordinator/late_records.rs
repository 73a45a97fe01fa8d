//! Counts the late records that each window of a continuous job reports.
//!
//! Invariant: each late record is reported once, by the first published window whose end its partition's watermark had
//! not yet passed. The counts come from the stream's stored decisions, so every coordinator gets the same ones.

use std::pin::pin;
use std::sync::Arc;

use firstlight_model::api::Event;
use firstlight_model::stream::Micros;
use firstlight_model::{Continuous, Cut, Failure};
use firstlight_storage::streams::Stream;
use futures::StreamExt;
use parking_lot::Mutex;

use crate::cluster::records::JobRecords;
use crate::jobs::job::Job;
use crate::streams::continuous::window_store;

pub(super) struct LateRecords {
    records: Arc<JobRecords>,
    job: Arc<Job>,
    /// The number of the next window, and how many of the stream's late records came before that window's.
    reported: Mutex<Option<(u64, u64)>>,
}

impl LateRecords {
    pub(super) fn new(records: &Arc<JobRecords>, job: &Arc<Job>) -> LateRecords {
        LateRecords { records: records.clone(), job: job.clone(), reported: Mutex::default() }
    }

    /// The counts for the windows that `cut` closes, which have these `ends` and are numbered from `first_seq`.
    pub(super) async fn count(
        &self,
        (stream, continuous): (&Stream, &Continuous),
        cut: &Cut,
        first_seq: u64,
        ends: &[Micros],
    ) -> Result<Vec<u64>, Failure> {
        let Some(&first_end) = ends.first() else { return Ok(Vec::new()) };
        let known = self.reported.lock().filter(|&(seq, _)| seq == first_seq);
        let mut before = match known {
            Some((_, before)) => before,
            None if first_seq == 1 => {
                stream.late_until(continuous.windowing.bounds(continuous.start.first_open).start, cut).await?
            }
            None => stream.late_until(self.end_of(first_seq - 1).await?.unwrap_or(first_end), cut).await?,
        };
        let mut counts = Vec::new();
        for &end in ends {
            let total = stream.late_until(end, cut).await?.max(before);
            counts.push(total - std::mem::replace(&mut before, total));
        }
        *self.reported.lock() = Some((first_seq + ends.len() as u64, before));
        Ok(counts)
    }

    /// The end of a published window, unless the window is lost: that must not hold up the later ones.
    async fn end_of(&self, seq: u64) -> Result<Option<Micros>, Failure> {
        let stored = self.records.job_state(self.job.id).await?;
        let Some(progress) = stored.and_then(|stored| stored.value.window_progress) else { return Ok(None) };
        let mut windows =
            pin!(window_store::windows_after(self.records.store(), &self.job, &progress.published, seq - 1));
        match windows.next().await.map(|event| event?.decode()) {
            Some(Ok(Event::Window(window))) => Ok(Some(window.end.timestamp_micros())),
            Some(Err(failure @ (Failure::Transient(_) | Failure::Outage(_)))) => Err(failure),
            _ => Ok(None),
        }
    }
}
