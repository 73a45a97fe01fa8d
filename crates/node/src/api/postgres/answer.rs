//! A job's answer as rows, taken from the same events that an HTTP client gets.
//!
//! Invariant: the rows end without an error only if they are all there, each once, and are exact or come with a notice
//! that they are not. A job that nobody is left to read is cancelled.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use firstlight_model::api::{self, Event, Submission};
use firstlight_model::{Failure, Options, Share};
use firstlight_postgres::{Error, Field, Result, Type, code};
use serde::de::{Deserialize, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::Value;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::access::Caller;
use crate::api::jobs;
use crate::follow::{Start, current_ledger, follow};
use crate::job::Job;
use crate::node::Context;
use crate::submit::{self, Accepted};

/// An HTTP client whose node cannot follow a job tries another. A session can only wait for its own.
const UNFOLLOWED_MAX: Duration = Duration::from_secs(60);
const FOLLOW_PAUSE: Duration = Duration::from_millis(200);

const FINAL: &[u8] = br#"{"type":"final","#;
const ESTIMATE: &[u8] = br#"{"type":"estimate","#;
const ROWS: &[u8] = br#""rows":["#;

/// A row's values. Its keys are passed over, since they are in the order of the columns.
struct Row(Vec<Value>);

/// What comes of a statement, one piece at a time.
pub(super) enum Piece {
    Row(Vec<Value>),
    Notice(String),
}

/// A job, and how much of its answer has been given.
pub(super) struct Answer {
    context: Arc<Context>,
    caller: Caller,
    job: Arc<Job>,
    /// The types that the client has been told to expect.
    promised: Vec<Type>,
    lines: mpsc::Receiver<Bytes>,
    unread: BytesMut,
    /// While the exact answer's rows go by, all of its event before them.
    head: Option<BytesMut>,
    /// The rows seen in this stream. A stream that is taken up again has the same ones, from the first.
    rows_seen: u64,
    rows_given: u64,
    /// Once the job has ended, what is left to give.
    last: Option<std::vec::IntoIter<Piece>>,
    lost_at: Option<Instant>,
}

impl Answer {
    pub(super) async fn start(
        context: Arc<Context>,
        caller: Caller,
        sql: String,
        until_error: Option<Share>,
        promised: Vec<Type>,
    ) -> Result<Answer> {
        let options = Options { until_error, ..Options::default() };
        let submission = Submission { sql: Some(sql), options, ..Submission::default() };
        // A submit that was dropped halfway could leave a job that nobody knows of. This one ends, and then cancels.
        let submit = tokio::spawn(async move {
            let Accepted { job, news } = jobs::start(&context, &caller, None, submission).await?;
            let lines = news
                .map_or_else(|| mpsc::channel(1).1, |news| follow(context.clone(), job.clone(), Start::Birth(news)));
            let (unread, head, last, lost_at) = (BytesMut::new(), None, None, None);
            Ok(Answer {
                context,
                caller,
                job,
                promised,
                lines,
                unread,
                head,
                rows_seen: 0,
                rows_given: 0,
                last,
                lost_at,
            })
        });
        submit.await.map_err(garbled)?
    }

    pub(super) async fn next(&mut self) -> Result<Option<Piece>> {
        loop {
            if let Some(last) = &mut self.last {
                return Ok(last.next());
            }
            if let Some(row) = self.next_row()? {
                self.rows_seen += 1;
                if self.rows_seen > self.rows_given {
                    self.rows_given += 1;
                    return Ok(Some(Piece::Row(row)));
                }
            } else if let Some(line) = self.next_line() {
                if let Some(notice) = self.on_event(&line).await? {
                    return Ok(Some(Piece::Notice(notice)));
                }
            } else if let Some(more) = self.lines.recv().await {
                self.unread.extend_from_slice(&more);
            } else {
                self.follow_again().await?;
            }
        }
    }

    /// An exact answer may be of any size, so its rows are taken from its event as they come.
    fn next_row(&mut self) -> Result<Option<Vec<Value>>> {
        if self.head.is_none() && self.unread.starts_with(FINAL) {
            let start = self.unread.windows(ROWS.len()).position(|bytes| bytes == ROWS);
            self.head = start.map(|start| self.unread.split_to(start + ROWS.len()));
        }
        let comma = usize::from(self.unread.starts_with(b","));
        if self.head.is_none() || self.unread.get(comma) != Some(&b'{') {
            return Ok(None);
        }
        let mut objects = serde_json::Deserializer::from_slice(&self.unread[comma..]).into_iter::<Row>();
        match objects.next().transpose() {
            Err(error) if !error.is_eof() => Err(garbled(error)),
            row => {
                self.unread.advance(if row.is_ok() { comma + objects.byte_offset() } else { 0 });
                Ok(row.ok().flatten().map(|row| row.0))
            }
        }
    }

    /// The next whole event, less any rows that were taken from it.
    fn next_line(&mut self) -> Option<BytesMut> {
        let end = self.unread.iter().position(|&byte| byte == b'\n')?;
        let rest = self.unread.split_to(end + 1);
        // Anything but the end of the rows is an error, which stands alone.
        let mut line = self.head.take().filter(|_| rest.starts_with(b"]")).unwrap_or_default();
        line.unsplit(rest);
        Some(line)
    }

    /// Returns what the client should be told at once, if anything.
    async fn on_event(&mut self, line: &[u8]) -> Result<Option<String>> {
        if line.starts_with(ESTIMATE) {
            self.lost_at = None;
            return Ok(None);
        }
        let (answer, estimate) = match serde_json::from_slice::<Event<Vec<Row>>>(line).map_err(garbled)? {
            Event::Started(started) => {
                let found = started.columns.into_iter().map(|column| Field::from(column).of);
                return check_types(found, &self.promised).map(|()| None);
            }
            Event::Error { message } => return Err(Error::from_words(message, code::DATA_EXCEPTION)),
            Event::Final(answer) if answer.row_count == self.rows_given => (answer, None),
            Event::Final(_) => return Err(garbled("rows are missing")),
            Event::Stopped(answer) if self.job.plan.options.until_error.is_none() || answer.coverage == 0.0 => {
                return Err(Error::new(
                    code::QUERY_CANCELED,
                    format!("job {} was cancelled from elsewhere", answer.job),
                ));
            }
            Event::Stopped(answer) if answer.row_count > answer.rows.len() as u64 => {
                let (context, caller, sql) =
                    (self.context.clone(), self.caller.clone(), self.job.plan.work.to_string());
                *self = Answer::start(context, caller, sql, None, self.promised.clone()).await?;
                return Ok(Some(format!(
                    "{} rows are too many for an estimate, so this will be exact",
                    answer.row_count
                )));
            }
            Event::Stopped(answer) => {
                let notice = about_estimate(&answer);
                (answer, Some(notice))
            }
            _ => return Ok(None),
        };
        let skipped = answer.skipped_records.map(|count| format!("{count} bad records were skipped"));
        let notices = estimate.into_iter().chain(skipped).map(Piece::Notice);
        let rows = answer.rows.into_iter().map(|row| Piece::Row(row.0));
        self.last = Some(notices.chain(rows).collect::<Vec<_>>().into_iter());
        Ok(None)
    }

    async fn follow_again(&mut self) -> Result<()> {
        if self.lost_at.get_or_insert_with(Instant::now).elapsed() > UNFOLLOWED_MAX {
            let (node, job) = (&self.context.name, self.job.id);
            return Err(Failure::Transient(format!("{node} is cut off from job {job}; connect to another node")).into());
        }
        sleep(FOLLOW_PAUSE).await;
        if let Ok(ledger) = current_ledger(&self.context, &self.job).await {
            self.lines = follow(self.context.clone(), self.job.clone(), Start::After(0, Box::new(ledger)));
            (self.unread, self.head, self.rows_seen) = (BytesMut::new(), None, 0);
        }
        Ok(())
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if self.last.is_some() {
            return;
        }
        let (context, job, since) = (self.context.clone(), self.job.id, Instant::now());
        self.context.spawn(async move {
            while submit::cancel(&context, job).await.is_err() && since.elapsed() < UNFOLLOWED_MAX {
                sleep(FOLLOW_PAUSE).await;
            }
        });
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(object: D) -> Result<Row, D::Error> {
        object.deserialize_map(Row(Vec::with_capacity(16)))
    }
}

impl<'de> Visitor<'de> for Row {
    type Value = Row;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a row")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut cells: A) -> Result<Row, A::Error> {
        while let Some((IgnoredAny, value)) = cells.next_entry()? {
            self.0.push(value);
        }
        Ok(self)
    }
}

/// A table may have been replaced since its query was described. Drivers know this message, and prepare it again.
pub(super) fn check_types(found: impl Iterator<Item = Type>, promised: &[Type]) -> Result<()> {
    let is_same = found.map(Type::oid).eq(promised.iter().map(|of| of.oid()));
    is_same
        .then_some(())
        .ok_or_else(|| Error::new(code::FEATURE_NOT_SUPPORTED, "cached plan must not change result type"))
}

fn about_estimate(answer: &api::Answer<Vec<Row>>) -> String {
    let mut notice = format!("this is an estimate, with coverage {:.2}% (job {})", answer.coverage * 100.0, answer.job);
    for (column, why) in &answer.no_interval {
        notice += &format!("\n{column} has cells with no interval: {why}");
    }
    notice
        + "\nHint: RESET firstlight.until_error gives exact answers; `firstlight watch JOB` shows this one's intervals."
}

fn garbled(why: impl std::fmt::Display) -> Error {
    Error::new(code::INTERNAL_ERROR, format!("cannot read the job's answer: {why}; run the query again"))
}
