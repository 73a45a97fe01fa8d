//! Where a continuous job starts, and what it is called.
//!
//! Invariant: a job's first window is whole. It reads back as far as any record of that window may be.
//!
//! Invariant: the windows published under one name are numbered once, from one job to the next. A reader that resumes
//! by name and `seq` would otherwise skip the first windows of a query that was submitted again.

use std::sync::Arc;

use chrono::DateTime;
use firstlight_model::stream::{MIN_TIME, micros};
use firstlight_model::{Continuous, Failure, JobId, Plan, Scan, Since, Source, TargetFrontier, Windowing};
use firstlight_sql::{Tables, WindowCall};
use firstlight_storage::streams::Stream;

use super::ContinuousPlanner;
use super::window_tables::job_behind;
use crate::cluster::catalog::is_plain;

/// Each cut costs a slice from every mapping node to every reducer, so more are had only by asking.
const REDUCERS_MAX: u32 = 8;

/// The windows that a submit asks for.
pub(crate) struct WindowRequest {
    pub(crate) stream: Arc<Stream>,
    windowing: Windowing,
}

impl ContinuousPlanner {
    pub(crate) async fn windows_of_query(&self, call: WindowCall) -> Result<WindowRequest, Failure> {
        let stream = self.find_stream(&call.stream).await?;
        let time = &stream.definition().time;
        if !time.eq_ignore_ascii_case(&call.time) {
            let why = format!("Only {time} has a watermark in the stream {}, so windows must be of that", call.stream);
            return Err(Failure::Permanent(why));
        }
        Ok(WindowRequest { stream, windowing: call.windowing })
    }

    pub(crate) async fn windows_of_program(&self, input: &Source) -> Result<Option<WindowRequest>, Failure> {
        let Source::Windows { stream, size, slide, .. } = input else { return Ok(None) };
        let windowing = Windowing::new(micros(slide.unwrap_or(*size)), micros(*size)).map_err(Failure::Permanent)?;
        Ok(Some(WindowRequest { stream: self.find_stream(&stream.to_lowercase()).await?, windowing }))
    }

    /// Makes `plan` continuous, and pins the stream where the job will start.
    ///
    /// A submit that comes to nothing must leave the pin to the sweeper: another with its key may have started the job.
    pub(crate) async fn make_continuous(
        &self,
        wanted: WindowRequest,
        job: JobId,
        mut plan: Plan,
    ) -> Result<Plan, Failure> {
        let WindowRequest { stream, windowing } = wanted;
        let options = &plan.options;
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
        let nodes = self.membership.members().iter().count() as u32;
        plan.reducers = options.reducers.unwrap_or(nodes.clamp(1, REDUCERS_MAX));
        plan.sampled = None;
        plan.scan = Scan::new(plan.scan.seed(), stream.partitions(), []);
        plan.continuous = Some(Continuous {
            name: stream.name().to_owned(),
            stream: stream.id(),
            windowing,
            start,
            windows_before: 0,
        });
        Ok(plan)
    }

    /// A continuous job joins to its `tables` as they were at the submit. For one that is still growing, that is a wrong
    /// answer to the question that the query seems to ask.
    pub(crate) async fn refuse_live_tables(&self, tables: &Tables) -> Result<(), Failure> {
        for name in tables.keys() {
            let what = if self.catalog.of_stream(&name.to_lowercase()).await?.is_some() {
                "a stream's table"
            } else if let Some(job) = job_behind(&self.records, name).await?
                && self.records.job_state(job).await?.is_none_or(|job_state| job_state.value.ending.is_none())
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

    async fn find_stream(&self, name: &str) -> Result<Arc<Stream>, Failure> {
        let stream = if is_plain(name) { self.streams.named(name).await? } else { None };
        stream.ok_or_else(|| {
        Failure::Permanent(format!(
            "There is no stream named {name}; see `firstlight stream list`. To cut a table by time, group by time_bucket()"
        ))
    })
    }
}

/// At ten chunks a second, this lasts thirteen years.
pub(crate) fn chunk_count(seq: u64) -> Result<u32, Failure> {
    let advice = "a partition of the stream has had more chunks than a job can count; create a new stream";
    u32::try_from(seq).map_err(|_| Failure::Permanent(advice.to_owned()))
}
