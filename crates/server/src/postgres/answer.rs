//! A job's answer as rows, taken from the same events that an HTTP client gets.
//!
//! Invariant: the rows end without an error only if they are all there, each once, and are exact or come with a notice
//! that they are not. A job that nobody is left to read is cancelled.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use firstlight_compute::ArrowRows;
use firstlight_model::api::{self, Event, Submission};
use firstlight_model::{Failure, Fraction, Options};
use firstlight_node::api::{Delivery, JobHandle, JobsApi, MoreRows, Tasks};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::error::{Error, Result, code};
use super::rows::Rows;
use super::types::{Field, Type};
use super::values::Value;
use crate::admission::Quotas;

/// An HTTP client whose node cannot follow a job tries another. A session can only wait for its own.
const UNFOLLOWED_MAX: Duration = Duration::from_secs(60);
const FOLLOW_PAUSE: Duration = Duration::from_millis(200);

/// What comes of a statement, one piece at a time.
pub(super) enum Piece {
    Row(Vec<Value>),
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

/// A job, and how much of its answer has been given.
pub(super) struct Answer {
    runner: JobRunner,
    user: String,
    job: JobHandle,
    /// The types that the client has been told to expect.
    promised: Vec<Type>,
    events: mpsc::Receiver<Delivery>,
    /// What is at hand to give: first the notices, and then the rows.
    notices: VecDeque<String>,
    rows: Rows,
    /// The rest of a large exact answer.
    more_rows: Option<MoreRows>,
    /// How many rows have been put in `rows`. A result that is read again has the same ones, from the first.
    rows_taken: u64,
    /// How many have been read since the job's last event was, some of them perhaps for the second time.
    rows_read: u64,
    /// How many there are to give, once the job has ended.
    row_count: Option<u64>,
    lost_at: Option<Instant>,
}

impl Answer {
    pub(super) async fn start(
        runner: JobRunner,
        user: String,
        sql: String,
        until_error: Option<Fraction>,
        promised: Vec<Type>,
    ) -> Result<Answer> {
        let options = Options { until_error, ..Options::default() };
        let submission = Submission { sql: Some(sql), options, ..Submission::default() };
        // A submit that was dropped halfway could leave a job that nobody knows of. This one ends, and then cancels.
        let abandoned = CancellationToken::new();
        let _abandon_on_drop = abandoned.clone().drop_guard();
        let submit = tokio::spawn(async move {
            let accepted = runner.quotas.submit(&runner.jobs, &user, None, submission, &abandoned).await?;
            let job = accepted.job().clone();
            // A closed channel makes `next` follow the job from its stored state.
            let events = accepted.follow_from_start().unwrap_or_else(|| mpsc::channel(1).1);
            Ok(Answer {
                runner,
                user,
                job,
                promised,
                events,
                notices: VecDeque::new(),
                rows: Rows::default(),
                more_rows: None,
                rows_taken: 0,
                rows_read: 0,
                row_count: None,
                lost_at: None,
            })
        });
        submit.await.map_err(garbled)?
    }

    pub(super) async fn next(&mut self) -> Result<Option<Piece>> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return Ok(Some(Piece::Notice(notice)));
            }
            if let Some(row) = self.rows.next_row()? {
                return Ok(Some(Piece::Row(row)));
            }
            if self.row_count == Some(self.rows_taken) {
                return Ok(None);
            }
            // A read that fails or is cancelled drops the reader, and the job is then followed again.
            if let Some(mut more_rows) = self.more_rows.take() {
                match more_rows.next().await {
                    Ok(rows) => {
                        self.take_rows(&rows.ok_or_else(|| garbled("rows are missing"))?)?;
                        self.more_rows = Some(more_rows);
                    }
                    Err(failure) => tracing::warn!(job = %self.job.id(), %failure, "will read a result again"),
                }
            } else if let Some(delivery) = self.events.recv().await {
                self.on_event(delivery).await?;
            } else {
                self.follow_again().await?;
            }
        }
    }

    /// Puts the result's next rows at hand, but for any that the client has had.
    fn take_rows(&mut self, rows: &ArrowRows) -> Result<()> {
        let batch = rows.decode()?;
        self.rows_read += batch.num_rows() as u64;
        let new = self.rows_read.saturating_sub(self.rows_taken) as usize;
        self.rows = batch.slice(batch.num_rows() - new, new).into();
        self.rows_taken += new as u64;
        Ok(())
    }

    async fn on_event(&mut self, Delivery { event, more_rows }: Delivery) -> Result<()> {
        let answer = match event.decode()? {
            Event::Started(started) => {
                return check_types(started.columns.into_iter().map(|column| Field::from(column).of), &self.promised);
            }
            Event::Estimate(_) => {
                self.lost_at = None;
                return Ok(());
            }
            Event::Error { message } => return Err(Error::from_words(message, code::DATA_EXCEPTION)),
            Event::Final(answer) => answer,
            Event::Stopped(answer) if self.job.plan().options.until_error.is_none() || answer.coverage == 0.0 => {
                let message = format!("job {} was cancelled from elsewhere", answer.job);
                return Err(Error::new(code::QUERY_CANCELED, message));
            }
            Event::Stopped(answer) if answer.row_count > answer.rows.decode()?.num_rows() as u64 => {
                let sql = self.job.plan().work.to_string();
                *self = Answer::start(self.runner.clone(), self.user.clone(), sql, None, self.promised.clone()).await?;
                let notice = format!("{} rows are too many for an estimate, so this will be exact", answer.row_count);
                self.notices.push_back(notice);
                return Ok(());
            }
            Event::Stopped(answer) => {
                self.notices.push_back(about_estimate(&answer));
                answer
            }
            Event::Window(_) | Event::Provisional(_) | Event::Status { .. } => return Ok(()),
        };
        if self.row_count.is_none() {
            self.notices.extend(answer.skipped_records.map(|count| format!("{count} bad records were skipped")));
        }
        self.row_count = Some(answer.row_count);
        self.more_rows = more_rows;
        self.rows_read = 0;
        self.take_rows(&answer.rows)?;
        if self.more_rows.is_none() && self.rows_taken != answer.row_count {
            return Err(garbled("rows are missing"));
        }
        Ok(())
    }

    async fn follow_again(&mut self) -> Result<()> {
        if self.lost_at.get_or_insert_with(Instant::now).elapsed() > UNFOLLOWED_MAX {
            let (node, job) = (&self.runner.node_name, self.job.id());
            return Err(Failure::Transient(format!("{node} is cut off from job {job}; connect to another node")).into());
        }
        sleep(FOLLOW_PAUSE).await;
        if let Ok(events) = self.job.follow_after(0).await {
            self.events = events;
        }
        Ok(())
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if self.row_count.is_some() {
            return;
        }
        let job = self.job.clone();
        let since = Instant::now();
        self.runner.tasks.spawn(async move {
            while job.cancel().await.is_err() && since.elapsed() < UNFOLLOWED_MAX {
                sleep(FOLLOW_PAUSE).await;
            }
        });
    }
}

/// A table may have been replaced since its query was described. Drivers know this message, and prepare it again.
pub(super) fn check_types(found: impl Iterator<Item = Type>, promised: &[Type]) -> Result<()> {
    let is_same = found.map(Type::oid).eq(promised.iter().map(|of| of.oid()));
    is_same
        .then_some(())
        .ok_or_else(|| Error::new(code::FEATURE_NOT_SUPPORTED, "cached plan must not change result type"))
}

fn about_estimate(answer: &api::Answer<ArrowRows>) -> String {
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
