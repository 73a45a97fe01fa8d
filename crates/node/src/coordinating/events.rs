//! Events, as the lines of JSON that clients get.

use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::{Finished, sql};
use firstlight_model::Failure;
use firstlight_model::api::{self, Event, Receipt, Started, Stats};
use firstlight_protocol::{Commit, Ending, Ledger};
use serde_json::value::RawValue;

use crate::job::{Job, coverage};
use crate::node::Context;
use crate::pool::Lane;

/// Rows are written as JSON once, and shared from then on.
pub(crate) type Rows = Arc<RawValue>;

pub(super) type Answer = api::Answer<Rows>;

pub(crate) fn line(event: &Event<Rows>) -> Bytes {
    let mut line = serde_json::to_vec(event).expect("an event is plain data");
    line.push(b'\n');
    line.into()
}

pub(crate) async fn started_line(context: &Context, job: &Job, coordinator: String) -> Result<Bytes, Failure> {
    let columns = job.columns(context).await?;
    let stream = job.plan.continuous.as_ref().map(|continuous| continuous.name.clone());
    let mut started = Started { job: job.id.to_string(), coordinator, columns, stream, plan: None };
    let Some(sampled) = job.plan.sampled.as_ref().filter(|_| job.plan.options.receipt) else {
        return Ok(line(&Event::Started(started)));
    };
    let (plan, tables) = (job.plan.clone(), context.catalog.pinned(vec![sampled.clone()]).await?);
    let errand = async move {
        started.plan = tables.values().next().map(|table| sql::plan_receipt(&plan, table));
        Ok(line(&Event::Started(started)))
    };
    context.pool.run(Lane::Quick, errand).await
}

pub(super) fn answer(job: &Job, commit: &Commit, finished: Finished) -> Answer {
    let receipt = |rows: Box<RawValue>| Receipt { cut: commit.cut.prefixes().to_vec(), rows: rows.into() };
    Answer {
        job: job.id.to_string(),
        seq: commit.seq,
        coverage: coverage(&job.plan, commit),
        row_count: finished.row_count,
        rows: finished.rows.into(),
        intervals: finished.intervals.map(Into::into),
        no_interval: finished.no_interval,
        skipped_records: Some(commit.tally.skipped_records).filter(|&skipped| skipped > 0),
        receipt: finished.unscaled_rows.map(receipt),
        output: job.plan.options.output.clone().filter(|_| commit.complete),
        counters: finished.counters,
        stats: Stats::default(),
    }
}

/// The event that ends the job, if `ledger` does. `answer` is the last one made.
pub(super) fn last_line(job: &Job, ledger: &Ledger, answer: Option<Answer>) -> Option<Bytes> {
    let answer = || Answer { stats: ledger.stats(), ..answer.unwrap_or_else(|| no_answer(job, ledger)) };
    Some(match ledger.ending.as_ref()? {
        Ending::Finished => line(&Event::Final(answer())),
        Ending::Stopped => line(&Event::Stopped(answer())),
        Ending::Failed(message) => error_line(message),
    })
}

pub(crate) fn error_line(message: &impl Display) -> Bytes {
    line(&Event::Error { message: message.to_string() })
}

pub(crate) fn recovery_line(recovering: bool) -> Bytes {
    let (state, message) = match recovering {
        true => ("recovering", "a node failed or fell behind; the last answer stands while its work is redone"),
        false => ("running", "recovered"),
    };
    line(&Event::Status { state: state.to_owned(), message: message.to_owned() })
}

/// What a job that is stopped before its first estimate has to show, and a continuous one after its last window.
fn no_answer(job: &Job, ledger: &Ledger) -> Answer {
    Answer {
        job: job.id.to_string(),
        seq: ledger.course.as_ref().map_or(0, |course| course.published.count()),
        coverage: 0.0,
        row_count: 0,
        rows: serde_json::value::to_raw_value(&[(); 0]).expect("an empty list is JSON").into(),
        intervals: None,
        no_interval: Default::default(),
        skipped_records: None,
        receipt: None,
        output: None,
        counters: Default::default(),
        stats: Stats::default(),
    }
}
