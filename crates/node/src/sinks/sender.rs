//! Carries out the [steps](SinkStep) of one sink, for as long as it is placed on this node.
//!
//! Invariant: nothing is sent unless its destination was still allowed after its windows had been read. A failure of any
//! kind is tried again without limit, since an operator may mend its cause.

use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_compute::ArrowRows;
use firstlight_model::Failure;
use firstlight_model::api::Window;
use firstlight_model::sink::{Destination, SinkDefinition};
use firstlight_protocol::SinkStep;
use firstlight_storage::meta::Version;
use firstlight_storage::sinks::{Cursor, Sink, SinkRecords, webhook};
use firstlight_storage::streams::TopicWriter;
use tokio::time::sleep;

use super::messages::{self, Message};
use super::placement::Line;
use super::source::{Sources, WindowFeed};
use crate::cluster::quarantine::Statement;
use crate::metrics::Metrics;
use crate::scheduler::Priority;

const PAUSE_MIN: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(10);

/// A backlog goes to a topic in transactions of this many windows.
const WINDOWS_IN_A_TRANSACTION: usize = 256;

/// A node that has failed for this long passes the sink on, since the fault may be its own.
const TURN_MAX: Duration = Duration::from_secs(4);

/// How often a node whose turn it is not reads the cursor.
const STANDBY_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct Sender {
    sink: Sink,
    records: SinkRecords,
    sources: Sources,
    metrics: Arc<Metrics>,
    session: Session,
}

/// What a failure throws away.
#[derive(Default)]
struct Session {
    step: SinkStep,
    cursor: Cursor,
    cursor_version: Option<Version>,
    /// When the destination was last tried.
    tried: Option<Instant>,
    writer: Option<TopicWriter>,
    feed: Option<WindowFeed>,
}

impl Sender {
    pub(super) fn new(sink: Sink, records: SinkRecords, sources: Sources, metrics: Arc<Metrics>) -> Sender {
        Sender { sink, records, sources, metrics, session: Session::default() }
    }

    pub(super) async fn run(mut self) {
        let (mut pause, mut failing_for) = (PAUSE_MIN, Duration::ZERO);
        loop {
            match self.perform().await {
                Ok(seq) => {
                    if let SinkStep::Record { .. } = self.session.step {
                        (pause, failing_for) = (PAUSE_MIN, Duration::ZERO);
                        self.metrics.sinks.set_failing(&self.sink.name, false);
                    }
                    self.session.step = self.session.step.next(seq);
                }
                Err(failure) => {
                    tracing::warn!(sink = self.sink.name, %failure, "a sink is stalled; will try again");
                    self.metrics.sinks.set_failing(&self.sink.name, true);
                    let Session { step, mut cursor, cursor_version, tried, .. } = std::mem::take(&mut self.session);
                    if let SinkStep::Open { .. } | SinkStep::Send { .. } = step {
                        failing_for += tried.map_or(Duration::ZERO, |tried| tried.elapsed()) + pause / 2;
                        if failing_for >= TURN_MAX {
                            (cursor.stand_in, failing_for) = (self.line().stand_in_after(&cursor), Duration::ZERO);
                        }
                        cursor.error = Some(failure.to_string());
                        // If this is not stored, the error is still in the log, and this node keeps the sink.
                        _ = self.records.store_cursor(&self.sink, cursor_version, cursor).await;
                    }
                    sleep(pause).await;
                    pause = PAUSE_MAX.min(2 * pause);
                }
            }
        }
    }

    fn line(&self) -> Line {
        Line::of(&self.sink, &self.sources.followers.membership.members())
    }

    /// Does the session's step, and gives the number that [`SinkStep::next`] needs.
    async fn perform(&mut self) -> Result<u64, Failure> {
        match self.session.step {
            SinkStep::Load => {
                let dropped = || Failure::Transient("the sink has been dropped".to_owned());
                loop {
                    let (cursor, version) = self.records.cursor(&self.sink).await?.ok_or_else(dropped)?;
                    if self.line().sender(&cursor) == self.sources.followers.membership.id() {
                        (self.session.cursor, self.session.cursor_version) = (cursor, Some(version));
                        return Ok(self.session.cursor.delivered);
                    }
                    self.metrics.sinks.remove(&self.sink.name);
                    sleep(STANDBY_PERIOD).await;
                }
            }
            SinkStep::Open { .. } => {
                let Destination::Topic(topic) = &self.sink.definition.to else { return Ok(0) };
                let (logs, id) = (
                    self.sources.followers.loader.streams.log_store(),
                    format!("firstlight.sink.{:016x}", self.sink.id),
                );
                let logs = logs.ok_or_else(|| Failure::Permanent("this node has no --kafka".to_owned()))?;
                self.session.tried = Some(Instant::now());
                let (writer, committed) = logs.open_writer(topic, &id, self.session.cursor.topic_offset).await?;
                self.session.tried = None;
                self.session.writer = Some(writer);
                Ok(committed)
            }
            SinkStep::Send { after } => {
                let mut windows = self.windows_after(after).await?;
                let last = windows.last().map_or(after, |window| window.seq);
                windows.retain(|it| !self.sink.definition.only_with_rows || it.row_count > 0 || it.error.is_some());
                if !windows.is_empty() {
                    self.session.tried = Some(Instant::now());
                    self.send(windows, last).await?;
                    self.session.tried = None;
                }
                Ok(last)
            }
            SinkStep::Record { delivered } => {
                (self.session.cursor.delivered, self.session.cursor.error) = (delivered, None);
                let (cursor, expected) = (self.session.cursor.clone(), self.session.cursor_version);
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
        let bytes_max = self.session.writer.as_ref().map_or(usize::MAX, |writer| writer.rows_bytes_max);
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
                let (writer, now) =
                    (writer.as_ref().expect("it was opened first"), self.sources.followers.cluster_clock.now().await?);
                self.session.cursor.topic_offset = writer.commit(messages, last, now).await?;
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
