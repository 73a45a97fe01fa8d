//! The jobs that this node coordinates: how to reach one, and how it reaches its followers.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{ReduceTask, Report};
use firstlight_transport::Call;
use parking_lot::Mutex;
use tokio::sync::{broadcast, mpsc};

use crate::cluster::wire::{ACKNOWLEDGEMENT, encode};
use crate::jobs::event::News;

/// Room for a few reports from each of a thousand nodes. What does not fit is lost, and is said again.
const INPUTS_MAX: usize = 8192;

/// A follower that falls further behind than this misses estimates.
const NEWS_MAX: usize = 32;

/// Something for a coordinator.
pub(crate) enum CoordinatorInput {
    Report(NodeId, Box<Report>),
    PartialResult(ReduceTask, u64, Bytes),
    Cancel,
    Fail(String),
}

#[derive(Default)]
pub(crate) struct CoordinatorRegistry(Mutex<HashMap<JobId, Handle>>);

struct Handle {
    /// False while the job is only being submitted, looked at or cleared up after.
    is_coordinating: bool,
    inputs: mpsc::Sender<CoordinatorInput>,
    news: broadcast::Sender<News>,
    latest_estimate: Option<News>,
    latest_status: Option<News>,
    /// When its next estimate is due, if it gives any.
    refresh_due: Option<Instant>,
}

/// The sole right, on this node, to coordinate one job. Dropping it gives that up.
pub(crate) struct Claim {
    registry: Arc<CoordinatorRegistry>,
    job: JobId,
    pub(super) inputs: mpsc::Receiver<CoordinatorInput>,
}

/// A job's news from some moment on. It ends when its coordinator does.
pub(crate) struct Subscription {
    backlog: Vec<News>,
    news: broadcast::Receiver<News>,
}

impl CoordinatorRegistry {
    /// Says whether the input was taken.
    pub(crate) fn tell(&self, job: JobId, input: CoordinatorInput) -> bool {
        self.0.lock().get(&job).is_some_and(|handle| handle.inputs.try_send(input).is_ok())
    }

    pub(crate) fn subscribe(&self, job: JobId) -> Option<Subscription> {
        let handles = self.0.lock();
        let handle = handles.get(&job)?;
        let backlog = handle.latest_status.iter().chain(&handle.latest_estimate).cloned().collect();
        Some(Subscription { backlog, news: handle.news.subscribe() })
    }

    /// How late the most overdue refresh is.
    pub(crate) fn worst_delay(&self) -> Duration {
        self.0
            .lock()
            .values()
            .filter_map(|handle| handle.refresh_due)
            .map(|due| due.elapsed())
            .max()
            .unwrap_or_default()
    }

    pub(crate) fn count(&self) -> usize {
        self.0.lock().values().filter(|handle| handle.is_coordinating).count()
    }
}

impl Claim {
    pub(crate) fn new(registry: &Arc<CoordinatorRegistry>, job: JobId) -> Option<Claim> {
        let mut handles = registry.0.lock();
        let Entry::Vacant(vacancy) = handles.entry(job) else { return None };
        let (sender, inputs) = mpsc::channel(INPUTS_MAX);
        let news = broadcast::Sender::new(NEWS_MAX);
        vacancy.insert(Handle {
            is_coordinating: false,
            inputs: sender,
            news,
            latest_estimate: None,
            latest_status: None,
            refresh_due: None,
        });
        Some(Claim { registry: registry.clone(), job, inputs })
    }

    /// Counts the job among those that this node coordinates.
    pub(super) fn mark_coordinating(&self) {
        self.registry.0.lock().entry(self.job).and_modify(|handle| handle.is_coordinating = true);
    }

    pub(super) fn expect_refresh(&self, within: Duration) {
        let mut handles = self.registry.0.lock();
        handles.entry(self.job).and_modify(|handle| handle.refresh_due = Some(Instant::now() + within));
    }

    pub(super) fn publish(&self, news: News) {
        let mut handles = self.registry.0.lock();
        let Some(handle) = handles.get_mut(&self.job) else { return };
        match news {
            News::Estimate { .. } | News::Windows { .. } => {
                handle.latest_estimate = Some(news.clone());
                handle.latest_status = None;
            }
            News::Status(_) => handle.latest_status = Some(news.clone()),
            News::Ending(_) => {}
        }
        // A job needs no audience.
        let _ = handle.news.send(news);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.registry.0.lock().remove(&self.job);
    }
}

impl Subscription {
    pub(crate) async fn next(&mut self) -> Option<News> {
        if let Some(news) = self.backlog.pop() {
            return Some(news);
        }
        loop {
            match self.news.recv().await {
                Ok(news) => return Some(news),
                Err(broadcast::error::RecvError::Lagged(_)) => {}
                Err(broadcast::error::RecvError::Closed) => return None,
            }
        }
    }
}

pub(crate) async fn receive_partial_result(
    registry: Arc<CoordinatorRegistry>,
    job: JobId,
    reduce_task: ReduceTask,
    seq: u64,
    mut call: Call,
) {
    if let Ok(Some(bytes)) = call.recv().await
        && registry.tell(job, CoordinatorInput::PartialResult(reduce_task, seq, bytes))
        && call.send(ACKNOWLEDGEMENT).await.is_ok()
    {
        call.finish();
    }
}

/// Passes a job's news to another node, for a client there.
pub(crate) async fn serve_follower(registry: Arc<CoordinatorRegistry>, job: JobId, mut call: Call) {
    let Some(mut subscription) = registry.subscribe(job) else { return };
    loop {
        let news = tokio::select! {
            news = subscription.next() => news,
            () = call.closed() => return,
        };
        let Some(news) = news else { return call.finish() };
        if call.send(encode(&news)).await.is_err() {
            return;
        }
    }
}
