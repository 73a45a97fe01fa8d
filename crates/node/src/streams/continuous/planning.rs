//! Where a continuous job starts, and what it is called.
//!
//! Invariant: a job's first window is whole. It reads back as far as any record of that window may be.
//!
//! Invariant: the windows published under one name are numbered once, from one job to the next. A reader that resumes
//! by name and `seq` would otherwise skip the first windows of a query that was submitted again.

use std::sync::Arc;

use chrono::{DateTime, TimeDelta, Utc};
use firstlight_model::stream::{MIN_TIME, micros};
use firstlight_model::{Continuous, Failure, JobId, Plan, Scan, Since, Source, TargetFrontier, Windowing};
use firstlight_sql::{Tables, WindowCall};
use firstlight_storage::streams::Stream;

use super::archive::job_behind;
use super::window_driver::chunk_count;
use crate::cluster::catalog::is_plain;
use crate::cluster::records::Holder;
use crate::node::Context;

/// Each cut costs a slice from every mapping node to every reducer, so more are had only by asking.
const REDUCERS_MAX: u32 = 8;

/// A name is claimed just before its job is stored. A claim that has had no job for this long will never get one.
const CLAIM_LIFE: TimeDelta = TimeDelta::minutes(1);

/// The windows that a submit asks for.
pub(crate) struct Wanted {
    pub(crate) stream: Arc<Stream>,
    windowing: Windowing,
}

impl Wanted {
    pub(crate) async fn by_query(context: &Context, call: WindowCall) -> Result<Wanted, Failure> {
        let stream = find_stream(context, &call.stream).await?;
        let time = &stream.definition().time;
        if !time.eq_ignore_ascii_case(&call.time) {
            let why = format!("Only {time} has a watermark in the stream {}, so windows must be of that", call.stream);
            return Err(Failure::Permanent(why));
        }
        Ok(Wanted { stream, windowing: call.windowing })
    }

    pub(crate) async fn by_program(context: &Context, input: &Source) -> Result<Option<Wanted>, Failure> {
        let Source::Windows { stream, size, slide, .. } = input else { return Ok(None) };
        let windowing = Windowing::new(micros(slide.unwrap_or(*size)), micros(*size)).map_err(Failure::Permanent)?;
        Ok(Some(Wanted { stream: find_stream(context, &stream.to_lowercase()).await?, windowing }))
    }

    /// Makes `plan` continuous, and pins the stream where the job will start.
    ///
    /// A submit that comes to nothing must leave the pin to the sweeper: another with its key may have started the job.
    pub(crate) async fn complete(self, context: &Context, job: JobId, mut plan: Plan) -> Result<Plan, Failure> {
        let (Wanted { stream, windowing }, options) = (self, &plan.options);
        if options.blocking || options.receipt || options.until_error.is_some() || options.output.is_some() {
            let why =
                "a continuous job has no end and no estimates; leave out blocking, receipt, until_error and output";
            return Err(Failure::Permanent(why.to_owned()));
        }
        let asked = match options.since {
            Some(Since::Time(time)) => Some(time.timestamp_micros()),
            Some(Since::Ago(span)) => Some(plan.submitted.timestamp_micros().saturating_sub(micros(span))),
            Some(Since::Start) | None => None,
        };
        let time = match options.since {
            None => stream.positions().await?.iter().map(|position| position.watermark).min(),
            Some(_) => asked,
        };
        let mut first_open = windowing.first_open_at(time.unwrap_or(MIN_TIME));
        let first_start = windowing.bounds(first_open).start;
        let start = stream.pin_from(job, first_start).await?;
        if start.complete_from > first_start {
            first_open = windowing.first_after(start.complete_from - 1);
            if asked.is_some() {
                let oldest = DateTime::from_timestamp_micros(windowing.bounds(first_open).start).unwrap_or_default();
                return Err(Failure::Permanent(format!(
                    "the history of the stream {} has whole windows only since {}; query its table for earlier ones",
                    stream.name(),
                    oldest.to_rfc3339()
                )));
            }
        }
        let end = start.positions.iter().map(|position| chunk_count(position.seq)).collect::<Result<Vec<_>, _>>()?;
        let start = TargetFrontier { end: end.into(), first_open, is_behind: true };
        let nodes = context.membership.members().iter().count() as u32;
        plan.reducers = options.reducers.unwrap_or(nodes.clamp(1, REDUCERS_MAX));
        (plan.sampled, plan.scan) = (None, Scan::new(plan.scan.seed(), stream.partitions(), []));
        plan.continuous = Some(Continuous {
            name: stream.name().to_owned(),
            stream: stream.id(),
            windowing,
            start,
            windows_before: 0,
        });
        Ok(plan)
    }
}

/// A continuous job joins to its `tables` as they were at the submit. For one that is still growing, that is a wrong
/// answer to the question that the query seems to ask.
pub(crate) async fn refuse_live_tables(context: &Context, tables: &Tables) -> Result<(), Failure> {
    for name in tables.keys() {
        let what = if context.catalog.of_stream(&name.to_lowercase()).await?.is_some() {
            "a stream's table"
        } else if let Some(job) = job_behind(context, name).await?
            && context.records.job_state(job).await?.is_none_or(|job_state| job_state.value.ending.is_none())
        {
            "the windows of a query that is still running"
        } else {
            continue;
        };
        return Err(Failure::Permanent(format!(
            "Not supported: a continuous query cannot also read {name}, which is {what}. It would see only the rows \
             that are there now. To join to those, write them out with --output and add that as a table"
        )));
    }
    Ok(())
}

/// The job that last had this name.
pub(crate) async fn named(context: &Context, name: &str) -> Result<Option<JobId>, Failure> {
    let holder = if is_plain(name) { context.records.name(&name.to_lowercase()).await? } else { None };
    Ok(holder.and_then(|holder| holder.value.job))
}

/// Gives `job` the name that its plan asks for, if any, and notes in the plan how many windows that name has had. If the
/// same work already runs under it, says which job that is.
pub(crate) async fn claim_name(
    context: &Context,
    job: JobId,
    plan: &mut Plan,
) -> Result<Option<(JobId, Plan)>, Failure> {
    let Some(name) = plan.options.name.as_deref().map(str::to_lowercase) else { return Ok(None) };
    if !is_plain(&name) || !context.catalog.latest(vec![name.clone()]).await?.is_empty() {
        let rule = "use letters, digits and underscores, and no table's name, since its windows become a table";
        return Err(Failure::Permanent(format!("{name:?} cannot name a query: {rule}")));
    }
    let records = &context.records;
    // The submit repeats an idempotency key, perhaps with another name. That name must not lead to this job.
    if records.plan(job).await?.is_some() {
        return Ok(None);
    }
    let stored = records.name(&name).await?;
    let mut windows_before = stored.as_ref().map_or(0, |stored| stored.value.windows_before);
    let busy = || Failure::Transient(format!("another query is being given the name {name}; try again"));
    if let Some(Holder { job: Some(holder), since, .. }) = stored.as_ref().map(|stored| &stored.value)
        && *holder != job
    {
        let job_state = records.job_state(*holder).await?.map(|job_state| job_state.value);
        let has_ended = job_state.as_ref().is_some_and(|job_state| job_state.ending.is_some());
        match records.plan(*holder).await? {
            None if Utc::now() - since < CLAIM_LIFE => return Err(busy()),
            Some(theirs) if !has_ended && (&theirs.work, &theirs.user) == (&plan.work, &plan.user) => {
                return Ok(Some((*holder, theirs)));
            }
            Some(_) if !has_ended => {
                let advice = format!("choose another name, or run `firstlight cancel {name}` first");
                return Err(Failure::Permanent(format!("another query called {name} is running: {advice}")));
            }
            _ => {
                windows_before +=
                    job_state.and_then(|job_state| job_state.window_progress).map_or(0, |it| it.published.count())
            }
        }
    }
    if let Some(continuous) = &mut plan.continuous {
        continuous.windows_before = windows_before;
    }
    let holder = Holder { job: Some(job), since: Utc::now(), windows_before };
    let is_claimed = records.replace_name(&name, stored.map(|stored| stored.version), &holder).await?;
    if is_claimed { Ok(None) } else { Err(busy()) }
}

async fn find_stream(context: &Context, name: &str) -> Result<Arc<Stream>, Failure> {
    let stream = if is_plain(name) { context.streams.named(name).await? } else { None };
    stream.ok_or_else(|| {
        Failure::Permanent(format!(
            "There is no stream named {name}; see `firstlight stream list`. To cut a table by time, group by time_bucket()"
        ))
    })
}
