//! Carries out the [steps](SinkStep) of one sink, for as long as it is placed on this node.
//!
//! Invariant: nothing is sent unless its destination was still allowed after its windows had been read. A failure of any
//! kind is tried again without limit, since an operator may mend its cause.

use std::sync::Arc;
use std::time::Duration;

use firstlight_compute::ArrowRows;
use firstlight_model::Failure;
use firstlight_model::api::Window;
use firstlight_model::sink::{Destination, SinkDefinition};
use firstlight_protocol::SinkStep;
use firstlight_storage::meta::Version;
use firstlight_storage::sinks::{Cursor, Sink, SinkRecords, webhook};
use firstlight_storage::streams::{Logs, TopicWriter};
use tokio::time::sleep;

use super::messages::{self, Message};
use super::source::{Sources, WindowFeed};
use crate::cluster::quarantine::Statement;
use crate::metrics::Metrics;
use crate::scheduler::Priority;

const PAUSE_MIN: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(10);

/// A backlog goes to a topic in transactions of this many windows.
const WINDOWS_IN_A_TRANSACTION: usize = 256;

/// Half of what a topic takes by default.
const MESSAGE_BYTES_MAX: usize = 512 << 10;

pub(super) struct Sender {
    sink: Sink,
    records: SinkRecords,
    logs: Option<Logs>,
    sources: Sources,
    metrics: Arc<Metrics>,
    session: Session,
}

/// What a failure throws away.
#[derive(Default)]
struct Session {
    step: SinkStep,
    cursor_version: Option<Version>,
    writer: Option<TopicWriter>,
    feed: Option<WindowFeed>,
}

impl Sender {
    pub(super) fn new(
        sink: Sink,
        records: SinkRecords,
        logs: Option<Logs>,
        sources: Sources,
        metrics: Arc<Metrics>,
    ) -> Sender {
        Sender { sink, records, logs, sources, metrics, session: Session::default() }
    }

    pub(super) async fn run(mut self) {
        let mut pause = PAUSE_MIN;
        loop {
            match self.perform().await {
                Ok(seq) => {
                    if let SinkStep::Record { .. } = self.session.step {
                        pause = PAUSE_MIN;
                        self.metrics.sinks.set_failing(&self.sink.name, false);
                    }
                    self.session.step = self.session.step.next(seq);
                }
                Err(failure) => {
                    tracing::warn!(sink = self.sink.name, %failure, "a sink is stalled; will try again");
                    self.metrics.sinks.set_failing(&self.sink.name, true);
                    let Session { step, cursor_version, .. } = std::mem::take(&mut self.session);
                    if let SinkStep::Open { stored: delivered } | SinkStep::Send { after: delivered } = step {
                        let cursor = Cursor { delivered, error: Some(failure.to_string()) };
                        // The error is only for display, and is in the log too.
                        _ = self.records.store_cursor(&self.sink, cursor_version, cursor).await;
                    }
                    sleep(pause).await;
                    pause = PAUSE_MAX.min(2 * pause);
                }
            }
        }
    }

    /// Does the session's step, and gives the number that [`SinkStep::next`] needs.
    async fn perform(&mut self) -> Result<u64, Failure> {
        match self.session.step {
            SinkStep::Load => {
                let dropped = || Failure::Transient("the sink has been dropped".to_owned());
                let (cursor, version) = self.records.cursor(&self.sink).await?.ok_or_else(dropped)?;
                self.session.cursor_version = Some(version);
                Ok(cursor.delivered)
            }
            SinkStep::Open { .. } => {
                let Destination::Topic(topic) = &self.sink.definition.to else { return Ok(0) };
                let logs =
                    self.logs.as_ref().ok_or_else(|| Failure::Permanent("this node has no --kafka".to_owned()))?;
                let (writer, committed) =
                    logs.open_writer(topic, &format!("firstlight.sink.{:016x}", self.sink.id)).await?;
                self.session.writer = Some(writer);
                Ok(committed)
            }
            SinkStep::Send { after } => {
                let mut windows = self.windows_after(after).await?;
                let last = windows.last().map_or(after, |window| window.seq);
                windows.retain(|it| !self.sink.definition.only_with_rows || it.row_count > 0 || it.error.is_some());
                if !windows.is_empty() {
                    self.send(windows, last).await?;
                }
                Ok(last)
            }
            SinkStep::Record { delivered } => {
                let (cursor, expected) = (Cursor { delivered, error: None }, self.session.cursor_version);
                self.session.cursor_version = Some(self.records.store_cursor(&self.sink, expected, cursor).await?);
                Ok(delivered)
            }
        }
    }

    /// Waits for the next windows. A webhook gets one at a time, so that its cursor keeps all that has been delivered.
    async fn windows_after(&mut self, seq: u64) -> Result<Vec<Window<ArrowRows>>, Failure> {
        let most = if self.session.writer.is_some() { WINDOWS_IN_A_TRANSACTION } else { 1 };
        loop {
            if let Some(feed) = &mut self.session.feed {
                match feed.next(most).await? {
                    windows if windows.is_empty() => sleep(PAUSE_MIN).await,
                    windows => return Ok(windows),
                }
            }
            self.session.feed = self.sources.open(&self.sink, seq).await?;
            if !self.session.feed.as_ref().is_some_and(|feed| feed.has_backlog) {
                self.metrics.sinks.set_failing(&self.sink.name, false);
            }
        }
    }

    async fn send(&mut self, windows: Vec<Window<ArrowRows>>, last: u64) -> Result<(), Failure> {
        let (SinkDefinition { to, .. }, count) = (&self.sink.definition, windows.len());
        let bytes_max = if self.session.writer.is_some() { MESSAGE_BYTES_MAX } else { usize::MAX };
        let pool = &self.sources.followers.loader.pool;
        let account = Statement::new(&self.sink.user, &format!("sink {}", self.sink.name)).account(pool, None);
        let encoded = pool.run_task(Priority::Quick, account, move || {
            windows.into_iter().map(|window| messages::of(window, bytes_max)).collect::<Result<Vec<_>, _>>()
        });
        let messages: Vec<Message> = encoded.await?.into_iter().flatten().collect();
        if !self.records.is_allowed(to).await? {
            let why = "the sink's destination is no longer allowed; an administrator can run `firstlight sink allow`";
            return Err(Failure::Permanent(why.to_owned()));
        }
        match (to, &self.session.writer) {
            (Destination::Webhook(url), _) => {
                for (key, json) in messages {
                    webhook::post(url, &key, json).await?;
                }
            }
            (Destination::Topic(_), writer) => {
                writer.as_ref().expect("it was opened first").commit(messages, last).await?
            }
        }
        self.metrics.sinks.count_sent(&self.sink.name, count);
        Ok(())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.metrics.sinks.remove(&self.sink.name);
    }
}
