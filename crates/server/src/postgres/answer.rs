//! Runs a query as a job, and turns the same events that an HTTP client would get into rows.
//!
//! Invariant: the rows end without an error only if they are all there, each once, and are exact or come with a notice
//! that they are not. No row has a value so far, which nothing here could mark. A job that nobody is left to read is
//! cancelled.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use firstlight_compute::ArrowRows;
use firstlight_model::api::{self, Event, Submission};
use firstlight_model::{Failure, Fraction, Options, Plan};
use firstlight_node::api::{Delivery, JobHandle, JobsApi, MoreRows, Tasks};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::error::{COLUMNS_CHANGED, Error, Result, code};
use super::margins::Margins;
use super::rows::PendingRows;
use super::statement::{Bound, BoundValues};
use super::types::Field;
use crate::admission::Quotas;

/// How long to keep trying to follow or cancel a job. An HTTP client would fail over to another node, but a session is
/// tied to this one.
pub(super) const REFOLLOW_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const FOLLOW_PAUSE: Duration = Duration::from_millis(200);

/// What the reader of a stored result holds in its buffers.
const READER_BYTES: usize = 2 << 20;

/// What is charged for the events that may wait for a cursor's first fetch.
const UNREAD_EVENTS_BYTES: usize = 8 << 20;

/// The next thing to send to the client.
pub(super) enum AnswerItem {
    Rows(RecordBatch),
    Notice(String),
}

/// What a session needs to start jobs, and to cancel those that it abandons.
#[derive(Clone)]
pub(super) struct JobRunner {
    pub(super) jobs: JobsApi,
    pub(super) quotas: Arc<Quotas>,
    pub(super) tasks: Tasks,
    pub(super) node_name: Arc<str>,
}

/// A running or ended job, and how much of its answer the client has been sent.
pub(super) struct JobAnswer {
    runner: JobRunner,
    user: String,
    bound: Bound,
    job: JobHandle,
    /// The column types that the client has been told to expect.
    described: Vec<Field>,
    events: mpsc::Receiver<Delivery>,
    /// Notices that are waiting to be sent. They go before the rows.
    notices: VecDeque<String>,
    rows: PendingRows,
    margins: Margins,
    /// The stored rows of a large exact answer that have yet to be read.
    more_rows: Option<MoreRows>,
    /// How many rows have been put in `rows` in all. A result that is read again starts over with the same rows in the
    /// same order, so this many are skipped.
    rows_taken: u64,
    /// How many rows the present read of the result has produced, including those that were skipped.
    rows_read: u64,
    /// The size of the whole answer, once the job has ended.
    row_count: Option<u64>,
    /// When the job's events broke off, if no estimate has come since.
    lost_at: Option<Instant>,
    /// Whether the events were let go to free their memory, and so can be followed again with no pause.
    has_dropped_events: bool,
    /// How many jobs before this one failed because a table changed under them.
    resubmits: u32,
    /// Says how old each table may be that was not checked for this job.
    table_ages: Vec<String>,
}

impl JobAnswer {
    /// Submits a query. With `until_error` among its options, the job stops at the first estimate that is that tight.
    pub(super) async fn start(
        runner: JobRunner,
        user: String,
        bound: Bound,
        options: Options,
        described: Vec<Field>,
    ) -> Result<JobAnswer> {
        let submission = Submission { sql: Some(bound.sql.clone()), options, ..Submission::default() };
        // Dropping a submit halfway could leave a job that nobody knows of. So the submit runs to its end in a task of
        // its own, and if nobody is waiting by then, dropping its `JobAnswer` cancels the job.
        let abandoned = CancellationToken::new();
        let _abandon_on_drop = abandoned.clone().drop_guard();
        let submit = tokio::spawn(async move {
            let accepted = runner.quotas.submit(&runner.jobs, &user, None, submission, &abandoned).await?;
            let job = accepted.job().clone();
            // A closed channel makes `next` follow the job from its stored state.
            let events = accepted.follow_from_start().unwrap_or_else(|| mpsc::channel(1).1);
            Ok(JobAnswer {
                runner,
                user,
                bound,
                job,
                described,
                events,
                notices: VecDeque::new(),
                rows: PendingRows::default(),
                margins: Margins::EXACT,
                more_rows: None,
                rows_taken: 0,
                rows_read: 0,
                row_count: None,
                lost_at: None,
                has_dropped_events: false,
                resubmits: 0,
                table_ages: Vec::new(),
            })
        });
        submit.await.map_err(unreadable_answer)?
    }

    /// The next notice, or up to `rows_max` rows. `None` once all have been given.
    pub(super) async fn next(&mut self, rows_max: usize) -> Result<Option<AnswerItem>> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return Ok(Some(AnswerItem::Notice(notice)));
            }
            if let Some(rows) = self.rows.next_slice(rows_max)? {
                return Ok(Some(AnswerItem::Rows(rows)));
            }
            if self.row_count == Some(self.rows_taken) {
                return Ok(None);
            }
            // The reader is taken out because it is not cancel-safe. If a read fails or is cancelled, the reader is
            // dropped, and the job is followed again to get a new one.
            if let Some(mut more_rows) = self.more_rows.take() {
                match more_rows.next().await {
                    Ok(rows) => {
                        self.take_rows(&rows.ok_or_else(|| unreadable_answer("rows are missing"))?)?;
                        self.more_rows = Some(more_rows);
                    }
                    Err(failure) => tracing::warn!(job = %self.job.id(), %failure, "will read a result again"),
                }
            } else {
                self.take_event().await?;
            }
        }
    }

    /// The plan of the present job.
    pub(super) fn plan(&self) -> &Plan {
        self.job.plan()
    }

    /// Waits for the answer. No other job can replace the present one afterwards.
    pub(super) async fn settle(&mut self) -> Result<()> {
        while self.row_count.is_none() {
            self.take_event().await?;
        }
        Ok(())
    }

    async fn take_event(&mut self) -> Result<()> {
        match self.events.recv().await {
            Some(delivery) => self.on_event(delivery).await,
            None => self.follow_again().await,
        }
    }

    /// About how much memory is held by the rows that have been read and not yet given.
    pub(super) fn read_ahead_bytes(&self) -> usize {
        if self.row_count.is_none() {
            return UNREAD_EVENTS_BYTES;
        }
        self.rows.bytes() + if self.more_rows.is_some() { READER_BYTES } else { 0 }
    }

    /// Frees that memory. The rows are read again from the job's stored result, if they are asked for.
    pub(super) fn drop_read_ahead(&mut self) {
        self.rows_taken -= std::mem::take(&mut self.rows).count() as u64;
        (self.more_rows, self.lost_at) = (None, None);
        self.events = mpsc::channel(1).1;
        self.has_dropped_events = true;
    }

    /// Queues the result's next rows, except those that the client already got from an earlier read.
    fn take_rows(&mut self, rows: &ArrowRows) -> Result<()> {
        let batch = self.margins.append_to(rows.decode()?, &self.described)?;
        self.rows_read += batch.num_rows() as u64;
        let new = self.rows_read.saturating_sub(self.rows_taken) as usize;
        self.rows = batch.slice(batch.num_rows() - new, new).into();
        self.rows_taken += new as u64;
        Ok(())
    }

    /// Replaces the job, which has failed, by one on its tables' new versions.
    async fn resubmit(&mut self) -> Result<()> {
        self.restart(self.job.plan().options.until_error).await?;
        self.resubmits += 1;
        self.notices.push_back(api::RESUBMITTED.to_owned());
        Ok(())
    }

    /// Replaces the job, which has ended, by another for the same query.
    async fn restart(&mut self, until_error: Option<Fraction>) -> Result<()> {
        let (runner, user, bound) = (self.runner.clone(), self.user.clone(), self.bound.clone());
        let Options { time_zone, reuse, .. } = self.job.plan().options;
        let options = Options { until_error, time_zone, reuse, ..Options::default() };
        let next = JobAnswer::start(runner, user, bound, options, self.described.clone()).await?;
        let mut ended = std::mem::replace(self, next);
        self.resubmits = ended.resubmits;
        // This spares the ended job a cancel when it is dropped.
        ended.row_count = Some(0);
        Ok(())
    }

    async fn on_event(&mut self, Delivery { event, more_rows }: Delivery) -> Result<()> {
        let answer = match event.decode()? {
            Event::Started(started) => {
                self.table_ages = started.as_of.iter().filter_map(|(name, as_of)| as_of.note(name)).collect();
                let found = Vec::from_iter(started.columns.into_iter().map(Field::from));
                let own = self.described.iter().take_while(|field| field.margin.is_none()).count();
                return check_columns(&found, &self.described[..own], &self.bound.values);
            }
            Event::Estimate(_) => {
                self.lost_at = None;
                return Ok(());
            }
            Event::Error { resubmit: true, .. } if self.resubmits < api::RESUBMITS_MAX => return self.resubmit().await,
            Event::Error { message, .. } => return Err(Error::from_message(message, code::DATA_EXCEPTION)),
            Event::Final(answer) => answer,
            Event::Stopped(answer) if answer.reason != Some(api::StopReason::UntilError) => {
                let message = format!("job {} was cancelled from elsewhere", answer.job);
                return Err(Error::new(code::QUERY_CANCELED, message));
            }
            // Most drivers hide notices, so a maximum or a distinct count so far would pass for an estimate. Only the
            // answer shows whether it has any: with a sample of keys, that depends on the data.
            Event::Stopped(answer) if !answer.so_far.is_empty() => return self.restart(None).await,
            Event::Stopped(answer) => {
                self.notices.extend(self.row_count.is_none().then(|| about_estimate(&answer)));
                self.margins = Margins::of_estimate(&answer)?;
                answer
            }
            Event::Window(_) | Event::Provisional(_) | Event::Status { .. } => return Ok(()),
        };
        // The last event may be read more than once, but its notice is sent only the first time.
        if self.row_count.is_none() {
            self.notices.extend(answer.skipped_records.map(|count| format!("{count} bad records were skipped")));
            self.notices.extend(answer.warnings.iter().chain(&self.table_ages).cloned());
        }
        self.row_count = Some(answer.row_count);
        self.more_rows = more_rows;
        self.rows_read = 0;
        self.take_rows(&answer.rows)?;
        if self.more_rows.is_none() && self.rows_taken != answer.row_count {
            return Err(unreadable_answer("rows are missing"));
        }
        Ok(())
    }

    /// Reattaches to the job after its events broke off.
    async fn follow_again(&mut self) -> Result<()> {
        let were_dropped = std::mem::take(&mut self.has_dropped_events);
        if self.lost_at.is_some() || self.row_count.is_none() && !were_dropped {
            sleep(FOLLOW_PAUSE).await;
        }
        if self.lost_at.get_or_insert_with(Instant::now).elapsed() > REFOLLOW_TIMEOUT {
            let (node, job) = (&self.runner.node_name, self.job.id());
            return Err(Failure::Transient(format!("{node} is cut off from job {job}; connect to another node")).into());
        }
        if let Ok(events) = self.job.follow_after(0).await {
            self.events = events;
        }
        Ok(())
    }
}

impl Drop for JobAnswer {
    fn drop(&mut self) {
        // A job that has ended needs no cancelling.
        if self.row_count.is_some() {
            return;
        }
        let job = self.job.clone();
        let since = Instant::now();
        self.runner.tasks.spawn(async move {
            while job.cancel().await.is_err() && since.elapsed() < REFOLLOW_TIMEOUT {
                sleep(FOLLOW_PAUSE).await;
            }
        });
    }
}

/// Fails if the columns differ from those that the client was told, as when a table has been replaced since.
pub(super) fn check_columns(found: &[Field], described: &[Field], values: &BoundValues) -> Result<()> {
    // A computed column's name may hold a parameter's value. Other names count if they have moved.
    let is_same = |(new, old): (&Field, &Field)| {
        let has_moved = new.name != old.name
            && !values.may_rename(&old.name, &new.name)
            && found.iter().any(|other| other.name == old.name);
        new.pg_type.oid() == old.pg_type.oid() && !has_moved
    };
    (found.len() == described.len() && found.iter().zip(described).all(is_same))
        .then_some(())
        .ok_or_else(|| Error::new(code::FEATURE_NOT_SUPPORTED, COLUMNS_CHANGED))
}

/// The notice that tells a client that its rows are not exact.
fn about_estimate(answer: &api::Answer<ArrowRows>) -> String {
    let mut notice = format!("this is an estimate, with coverage {:.2}% (job {})", answer.coverage * 100.0, answer.job);
    for note in answer.basis_note().into_iter().chain(answer.undecided_note()) {
        notice += &format!("\n{note}");
    }
    for (column, why) in &answer.no_interval {
        notice += &format!("\n{column} has cells with no interval: {why}");
    }
    notice
        + "\nHint: SET firstlight.until_error = off gives exact answers; `firstlight watch JOB` shows this one's intervals."
}

fn unreadable_answer(why: impl std::fmt::Display) -> Error {
    Error::new(code::INTERNAL_ERROR, format!("cannot read the job's answer: {why}; run the query again"))
}
