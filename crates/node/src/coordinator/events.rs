//! Builds the events that a job's clients receive: `started`, answers, status changes and errors.

use std::collections::BTreeMap;

use firstlight_compute::answer::json;
use firstlight_compute::{ArrowRows, Precision, ProgramAnswer};
use firstlight_model::api::{self, AsOf, Basis, Column, Event, Receipt, Started, Stats, StopReason};
use firstlight_model::{Failure, PinnedTable, Plan, SourceCheck, Work};
use firstlight_protocol::{Commit, Ending, JobState};
use firstlight_sql as sql;
use firstlight_storage::tables::sql_type_name;

use crate::jobs::analysis;
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::{Job, coverage};
use crate::jobs::loader::ProgramLoader;
use crate::jobs::receipt::has_receipts;
use crate::jobs::report::table_report;
use crate::scheduler::Priority;

/// An answer whose rows are still Arrow. They are converted only by the node that serves a client.
pub(super) type ArrowAnswer = api::Answer<ArrowRows>;

/// The first event of a job: its id, its coordinator's name and its columns, and the plan's receipt if one was asked
/// for.
pub(crate) async fn started_event(
    loader: &ProgramLoader,
    job: &Job,
    coordinator: String,
) -> Result<EncodedEvent, Failure> {
    let schema = loader.schema(job).await?;
    let fields = schema.fields().iter();
    let columns =
        fields.map(|field| Column { name: field.name().clone(), sql_type: sql_type_name(field.data_type()) }).collect();
    let stream = job.plan.continuous.as_ref().map(|continuous| continuous.name.clone());
    let keys = schema.fields().iter().filter(|field| field.metadata().contains_key(sql::KEY_COLUMN));
    let keys = matches!(job.plan.work, Work::Sql(_)).then(|| keys.map(|it| it.name().clone()).collect());
    let time_zone = job.plan.options.time_zone.filter(|zone| !zone.is_utc()).map(|zone| zone.name().to_owned());
    let shapes = schema.fields().iter().filter(|_| time_zone.is_some());
    let shapes = shapes.map(|field| (field.name().clone(), json::time_shape(field.data_type())));
    let mut started = Started {
        job: job.id.to_string(),
        coordinator,
        columns,
        as_of: as_of(&job.plan),
        stream,
        keys,
        local_times: shapes.filter(|(_, shape)| shape.has_local()).collect(),
        time_zone,
        plan: None,
        warnings: warnings_of_joined_tables(&job.plan),
    };
    started.warnings.extend(loader.outdated_meaning(job).await);
    if !has_receipts(&job.plan) {
        return Ok(EncodedEvent::new(Event::Started(started)));
    }
    started.plan = loader.plan_receipt(job).await?;
    started.warnings.extend(started.plan.is_none().then(|| PLAN_LOST.to_owned()));
    // The receipt's size grows with the table, so it is encoded on the compute pool.
    loader.pool.run(Priority::Quick, async move { Ok(EncodedEvent::new(Event::Started(started))) }).await
}

/// What holds for every window of a continuous query. A batch job has these warnings in its answers instead.
fn warnings_of_joined_tables(plan: &Plan) -> Vec<String> {
    plan.freshness.values().filter(|_| plan.continuous.is_some()).flat_map(|it| it.warnings.clone()).collect()
}

fn as_of(plan: &Plan) -> BTreeMap<String, AsOf> {
    let of_table = |table: &PinnedTable| {
        let freshness = plan.freshness.get(&table.name);
        let time = freshness.map_or(plan.submitted, |freshness| freshness.time);
        let current = freshness.is_none_or(|freshness| match freshness.check {
            SourceCheck::AtSubmit => true,
            SourceCheck::BesideScan => plan.options.until_error.is_none(),
            SourceCheck::Periodic | SourceCheck::Pending => false,
        });
        let version = freshness.and_then(|it| it.commit.clone()).unwrap_or_else(|| table.version.to_string());
        (table.name.clone(), AsOf { version, time, current })
    };
    plan.tables().filter(|table| table.name != sql::WINDOWED).map(of_table).collect()
}

/// Adds the job's id, coverage and receipt to what its program computed at `commit`. The caller fills in the stats.
pub(super) fn answer(job: &Job, commit: &Commit, mut finished: ProgramAnswer) -> ArrowAnswer {
    let saved = job.plan.change.as_ref().filter(|_| job.plan.options.output.is_some());
    if let Some(change) = saved {
        let report = ArrowRows::encode(&table_report(change, finished.row_count));
        (finished.rows, finished.row_count) = (report.expect("text and a number always encode"), 1);
    }
    let receipt = |rows| Receipt { cut: commit.cut.prefixes().to_vec(), rows };
    ArrowAnswer {
        job: job.id.to_string(),
        seq: commit.seq,
        coverage: coverage(&job.plan, commit),
        row_count: finished.row_count,
        rows: finished.rows,
        intervals: finished.intervals,
        no_interval: finished.no_interval,
        so_far: finished.so_far,
        withheld: finished.withheld,
        undecided: Some(finished.undecided_groups).filter(|&groups| groups > 0),
        basis: (!commit.complete).then(|| basis_of(job)),
        unseen: finished.unseen_share.filter(|_| basis_of(job) == Basis::Rows),
        usable: (!commit.complete).then_some(finished.is_usable),
        skipped_records: Some(commit.totals.skipped_records).filter(|&skipped| skipped > 0),
        reason: (!commit.complete && finished.precision == Precision::Sufficient).then_some(StopReason::UntilError),
        warnings: Vec::new(),
        receipt: finished.unscaled_rows.map(receipt),
        output: job.plan.options.output.clone().filter(|_| commit.complete && saved.is_none()),
        counters: finished.counters,
        stats: Stats::default(),
    }
}

fn basis_of(job: &Job) -> Basis {
    if job.plan.scan.is_covered_by_sample() { Basis::Rows } else { Basis::Blocks }
}

/// The event that ends the job, or `None` if `job_state` does not end it. `answer` is the latest one computed.
pub(super) fn last_event(job: &Job, job_state: &JobState, answer: Option<ArrowAnswer>) -> Option<EncodedEvent> {
    let answer = || ArrowAnswer { stats: job_state.stats(), ..answer.unwrap_or_else(|| no_answer(job, job_state)) };
    let answer = || match &job.plan.explanation {
        Some(explanation) => analysis::completed(answer(), explanation, job_state),
        None => answer(),
    };
    Some(match job_state.ending.as_ref()? {
        Ending::Finished => EncodedEvent::new(Event::Final(answer())),
        Ending::Stopped => {
            let mut answer = answer();
            answer.reason.get_or_insert(StopReason::Cancelled);
            EncodedEvent::new(Event::Stopped(answer))
        }
        Ending::Failed(message) => EncodedEvent::new(Event::error(message.clone())),
    })
}

fn status(state: &str, message: &str) -> EncodedEvent {
    EncodedEvent::new(Event::Status { state: state.to_owned(), message: message.to_owned(), place: None })
}

/// The status event for a job's place in the queue. At 0, its turn has come.
pub(super) fn queue_event(place: u32) -> EncodedEvent {
    if place == 0 {
        return status("running", "the job's turn to finish has come");
    }
    let message =
        format!("the cluster is busy, so this job is number {place} in line to finish; it still reads a little");
    EncodedEvent::new(Event::Status { state: "queued".to_owned(), message, place: Some(place) })
}

/// The status event for the start or the end of a recovery.
pub(crate) fn recovery_event(recovering: bool) -> EncodedEvent {
    let (state, message) = match recovering {
        true => ("recovering", "a node failed or fell behind; the last answer stands while its work is redone"),
        false => ("running", "recovered"),
    };
    status(state, message)
}

/// The status event for an exact answer that is held back until its tables' files have been checked.
pub(super) fn unchecked_event() -> EncodedEvent {
    let message =
        "the exact answer is ready, and waits for the store to confirm that the tables' files have not changed";
    status("waiting", message)
}

/// The warning on an estimate that ends its job before the tables' files have been checked.
pub(super) const UNCHECKED: &str = "The store has not confirmed that the tables' files are unchanged, so this estimate \
    may be of files that have since been replaced.";

/// The warning on a `started` that lacks the plan that was asked for.
const PLAN_LOST: &str = "The plan of this job's receipts is lost from the store, so they cannot be checked. Its answers \
    are not affected. To get receipts, run the job again.";

/// The warning on a `stopped` that has lost its rows.
const ROWS_LOST: &str =
    "The job's last estimate was lost, so this answer has no rows. That does not mean that none match.";

/// The status event for a job that is about to miss the deadline for its next estimate.
pub(super) fn late_event() -> EncodedEvent {
    let message = "the next answer is late: it takes long to compute, waits for a store, or cannot be made from the rows \
        so far. The job goes on";
    status("waiting", message)
}

/// Tells a client that its node cannot hear the job's coordinator.
pub(crate) fn other_build_event() -> EncodedEvent {
    status(
        "waiting",
        "an upgrade is under way, and the job runs on another build than this node. Only final answers come here",
    )
}

/// The empty answer that ends a continuous job, or one that is stopped with no estimate at hand. If clients may have seen
/// an estimate that is now lost, it is for the stored cut, so that their coverage does not go backward. It then has the
/// next `seq`, since one `seq` never names two answers.
fn no_answer(job: &Job, job_state: &JobState) -> ArrowAnswer {
    let windows_before = job.plan.continuous.as_ref().map_or(0, |continuous| continuous.windows_before);
    let Commit { seq, complete, .. } = job_state.commit;
    let gives_estimates = job.plan.continuous.is_none() && !job.plan.options.blocking;
    let is_lost = gives_estimates && seq > u64::from(complete) && (job_state.epoch > 1 || seq > 1);
    let empty = ArrowAnswer {
        job: job.id.to_string(),
        seq: windows_before
            + job_state.window_progress.as_ref().map_or(0, |window_progress| window_progress.published.count()),
        coverage: 0.0,
        row_count: 0,
        rows: ArrowRows::default(),
        intervals: None,
        no_interval: Default::default(),
        so_far: Default::default(),
        withheld: Default::default(),
        undecided: None,
        basis: Some(basis_of(job)),
        unseen: job.plan.scan.is_covered_by_sample().then_some(1.0),
        usable: Some(false),
        skipped_records: None,
        reason: None,
        warnings: Vec::new(),
        receipt: None,
        output: None,
        counters: Default::default(),
        stats: Stats::default(),
    };
    let coverage = coverage(&job.plan, &job_state.commit);
    if is_lost { ArrowAnswer { seq: seq + 1, coverage, warnings: vec![ROWS_LOST.to_owned()], ..empty } } else { empty }
}
