//! Reads a sink's windows in order, through however many jobs have had its query's name.
//!
//! Invariant: no window is passed over. An ended job is kept for as long as a sink awaits any of its windows.

use std::sync::Arc;
use std::time::Duration;

use firstlight_compute::ArrowRows;
use firstlight_model::api::{Event, Window};
use firstlight_model::{Failure, JobId, Plan};
use firstlight_storage::sinks::Sink;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::cluster::records::JobRecords;
use crate::jobs::event::Delivery;
use crate::jobs::job::Jobs;
use crate::operations::follow::{Followers, Start};
use crate::streams::continuous::find_job;

/// How often a sink whose job has ended looks for another of its name.
const POLL_PERIOD: Duration = Duration::from_secs(1);

/// A window that follows within this long is part of the same backlog.
const BACKLOG_GAP: Duration = Duration::from_millis(20);
const BATCH_BYTES: usize = 4 << 20;

/// The handles with which a node follows any job.
pub(super) struct Sources {
    pub(super) jobs: Arc<Jobs>,
    pub(super) followers: Followers,
}

/// The events of one job, from some window on.
pub(super) struct WindowFeed {
    events: mpsc::Receiver<Delivery>,
    /// Whether the job had published any of those windows when the feed was opened.
    pub(super) has_backlog: bool,
}

impl Sources {
    /// The events of the job that has the window after `seq`. `None`, after a pause, if no job has it or will.
    pub(super) async fn open(&self, sink: &Sink, seq: u64) -> Result<Option<WindowFeed>, Failure> {
        if let Some((id, plan)) = job_with_window_after(&self.followers.records, sink, seq).await? {
            let seen = seq.saturating_sub(windows_before(&plan));
            let job = self.jobs.share(id, Arc::new(plan));
            let job_state = self.followers.current_job_state(&job).await?;
            let has_backlog = job_state.window_progress.as_ref().is_some_and(|it| it.published.count() > seen);
            if has_backlog || job_state.ending.is_none() {
                let events = self.followers.follow(job, Start::After(seen, Box::new(job_state)));
                return Ok(Some(WindowFeed { events, has_backlog }));
            }
        }
        sleep(POLL_PERIOD).await;
        Ok(None)
    }
}

impl WindowFeed {
    /// The next window, and up to `most` in all if more are waiting. There are none once the feed has ended.
    pub(super) async fn next(&mut self, most: usize) -> Result<Vec<Window<ArrowRows>>, Failure> {
        let (mut windows, mut bytes) = (Vec::new(), 0);
        while windows.len() < most && bytes < BATCH_BYTES {
            let patience = if windows.is_empty() { Duration::MAX } else { BACKLOG_GAP };
            let Ok(Some(Delivery { event, .. })) = timeout(patience, self.events.recv()).await else { break };
            match event.decode()? {
                Event::Window(window) => {
                    bytes += event.size();
                    windows.push(window);
                }
                Event::Error { message, .. } if windows.is_empty() => return Err(Failure::Transient(message)),
                _ if !windows.is_empty() => break,
                _ => {}
            }
        }
        Ok(windows)
    }
}

async fn job_with_window_after(records: &JobRecords, sink: &Sink, seq: u64) -> Result<Option<(JobId, Plan)>, Failure> {
    let query = &sink.definition.query;
    let Some((mut job, mut plan)) = find_job(records, query).await? else { return Ok(None) };
    let again = "drop the sink, and create it again";
    while let Some(continuous) = plan.continuous.as_ref().filter(|it| seq < it.windows_before) {
        // A recovery or a restore has skipped numbers just before this job, and those stand for no window.
        if continuous.recovered_at == continuous.windows_before {
            let Some(previous) = continuous.previous else { break };
            if last_published(records, &previous.to_string()).await?.is_none_or(|last| last <= seq) {
                break;
            }
        }
        let gone = || {
            let (first, last) = (seq + 1, continuous.windows_before);
            Failure::Permanent(format!("windows {first} to {last} of {query} are no longer kept; {again}"))
        };
        job = continuous.previous.ok_or_else(gone)?;
        plan = records.plan(job).await?.ok_or_else(gone)?;
    }
    if plan.continuous.is_none() || plan.user != sink.author || (plan.work.is_user_code() && !sink.reads_programs) {
        let why = format!("{query} now names another user's job, or a program; to send its windows, {again}");
        return Err(Failure::Permanent(why));
    }
    Ok(Some((job, plan)))
}

/// The `seq` of the last window of the job that a sink's query names, if there still is one.
pub(crate) async fn last_published(records: &JobRecords, query: &str) -> Result<Option<u64>, Failure> {
    let Some((job, plan)) = find_job(records, query).await? else { return Ok(None) };
    let progress = records.job_state(job).await?.and_then(|stored| stored.value.window_progress);
    Ok(Some(windows_before(&plan) + progress.map_or(0, |progress| progress.published.count())))
}

fn windows_before(plan: &Plan) -> u64 {
    plan.continuous.as_ref().map_or(0, |continuous| continuous.windows_before)
}
