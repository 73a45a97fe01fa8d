//! The events of a job's life, as its clients will get them.

use std::fmt::Display;

use firstlight_compute::{ArrowRows, ProgramAnswer};
use firstlight_model::Failure;
use firstlight_model::api::{self, Column, Event, Receipt, Started, Stats};
use firstlight_protocol::{Commit, Ending, JobState};
use firstlight_sql as sql;
use firstlight_storage::tables::sql_type_name;

use crate::jobs::event::EncodedEvent;
use crate::jobs::job::{Job, coverage};
use crate::jobs::loader::ProgramLoader;
use crate::scheduler::Priority;

pub(super) type Answer = api::Answer<ArrowRows>;

pub(crate) async fn started_event(
    loader: &ProgramLoader,
    job: &Job,
    coordinator: String,
) -> Result<EncodedEvent, Failure> {
    let schema = job.schema(loader).await?;
    let fields = schema.fields().iter();
    let columns =
        fields.map(|field| Column { name: field.name().clone(), sql_type: sql_type_name(field.data_type()) }).collect();
    let stream = job.plan.continuous.as_ref().map(|continuous| continuous.name.clone());
    let mut started = Started { job: job.id.to_string(), coordinator, columns, stream, plan: None };
    let Some(sampled) = job.plan.sampled.as_ref().filter(|_| job.plan.options.receipt) else {
        return Ok(EncodedEvent::new(Event::Started(started)));
    };
    let (plan, tables) = (job.plan.clone(), loader.catalog.pinned(vec![sampled.clone()]).await?);
    let task = async move {
        started.plan = tables.values().next().map(|table| sql::plan_receipt(&plan, table));
        Ok(EncodedEvent::new(Event::Started(started)))
    };
    loader.pool.run(Priority::Quick, task).await
}

pub(super) fn answer(job: &Job, commit: &Commit, finished: ProgramAnswer) -> Answer {
    let receipt = |rows| Receipt { cut: commit.cut.prefixes().to_vec(), rows };
    Answer {
        job: job.id.to_string(),
        seq: commit.seq,
        coverage: coverage(&job.plan, commit),
        row_count: finished.row_count,
        rows: finished.rows,
        intervals: finished.intervals,
        no_interval: finished.no_interval,
        skipped_records: Some(commit.totals.skipped_records).filter(|&skipped| skipped > 0),
        receipt: finished.unscaled_rows.map(receipt),
        output: job.plan.options.output.clone().filter(|_| commit.complete),
        counters: finished.counters,
        stats: Stats::default(),
    }
}

/// The event that ends the job, if `job_state` does. `answer` is the last one made.
pub(super) fn last_event(job: &Job, job_state: &JobState, answer: Option<Answer>) -> Option<EncodedEvent> {
    let answer = || Answer { stats: job_state.stats(), ..answer.unwrap_or_else(|| no_answer(job, job_state)) };
    Some(match job_state.ending.as_ref()? {
        Ending::Finished => EncodedEvent::new(Event::Final(answer())),
        Ending::Stopped => EncodedEvent::new(Event::Stopped(answer())),
        Ending::Failed(message) => error_event(message),
    })
}

pub(crate) fn error_event(message: &impl Display) -> EncodedEvent {
    EncodedEvent::new(Event::Error { message: message.to_string() })
}

pub(crate) fn recovery_event(recovering: bool) -> EncodedEvent {
    let (state, message) = match recovering {
        true => ("recovering", "a node failed or fell behind; the last answer stands while its work is redone"),
        false => ("running", "recovered"),
    };
    EncodedEvent::new(Event::Status { state: state.to_owned(), message: message.to_owned() })
}

/// What a job that is stopped before its first estimate has to show, and a continuous one after its last window.
fn no_answer(job: &Job, job_state: &JobState) -> Answer {
    let windows_before = job.plan.continuous.as_ref().map_or(0, |continuous| continuous.windows_before);
    Answer {
        job: job.id.to_string(),
        seq: windows_before
            + job_state.window_progress.as_ref().map_or(0, |window_progress| window_progress.published.count()),
        coverage: 0.0,
        row_count: 0,
        rows: ArrowRows::default(),
        intervals: None,
        no_interval: Default::default(),
        skipped_records: None,
        receipt: None,
        output: None,
        counters: Default::default(),
        stats: Stats::default(),
    }
}
