//! Plans a continuous job: finds its stream, and chooses its first window and its starting position.
//!
//! Invariant: a job's first window is complete. The job starts reading early enough to see every record of that window.

use std::sync::Arc;

use chrono::DateTime;
use firstlight_model::stream::{MIN_TIME, micros};
use firstlight_model::{Continuous, Failure, JobId, Plan, Scan, Since, Source, TargetFrontier, Windowing};
use firstlight_protocol::Ending;
use firstlight_sql::{Tables, WindowCall};
use firstlight_storage::streams::{Stream, TentativePin};

use super::ContinuousPlanner;
use super::names::{job_behind, job_named};
use crate::cluster::catalog::is_plain;

/// The most reducers that a job gets by default. Every cut sends a slice from each mapping node to each reducer, so
/// more reducers make every refresh dearer.
const REDUCERS_MAX: u32 = 8;

/// The stream and the windows that a submit asks for.
pub(crate) struct WindowRequest {
    pub(crate) stream: Arc<Stream>,
    pub(crate) windowing: Windowing,
}

/// Where a job takes over from a failed one of the same name.
#[derive(Clone, Copy)]
struct Resumption {
    /// The time at which the failed job's first unpublished window is the first open one.
    time: i64,
    /// Whether that job was still waiting for its stream to begin.
    precedes_stream: bool,
}

impl ContinuousPlanner {
    /// If a call's name is no stream's, it may be a view's. It is then added to the `names` that are to be looked up.
    pub(crate) async fn allow_for_view(&self, call: &mut WindowCall, names: &mut Vec<String>) -> Result<(), Failure> {
        if is_plain(&call.stream) && self.stream_named(&call.stream).await?.is_none() {
            names.extend(Some(call.stream.clone()).filter(|name| !names.contains(name)));
            call.has_source = true;
        }
        Ok(())
    }

    /// Finds the stream that a query follows. If that is read through a view or a `WITH` query, its table is among the query's
    /// `tables`, and is taken out. Otherwise the call must be on the stream's event-time column.
    pub(crate) async fn windows_of_query(
        &self,
        call: WindowCall,
        tables: &mut Tables,
    ) -> Result<WindowRequest, Failure> {
        let mut names = Vec::from_iter(tables.keys().filter(|_| call.has_source).cloned());
        while let Some(name) = names.pop() {
            if let Some(stream) = self.stream_named(&name).await? {
                tables.remove(&name);
                return Ok(WindowRequest { stream, windowing: call.windowing });
            }
        }
        let stream = self.stream_named(&call.stream).await?.ok_or_else(|| Failure::Permanent(call.no_stream()))?;
        let time = &stream.definition().time;
        if !time.eq_ignore_ascii_case(&call.time) {
            let why = format!("Only {time} has a watermark in the stream {}, so windows must be of that", call.stream);
            return Err(Failure::Permanent(why));
        }
        Ok(WindowRequest { stream, windowing: call.windowing })
    }

    /// Resolves a program's input, or returns `None` if that is not a stream's windows.
    pub(crate) async fn windows_of_program(&self, input: &Source) -> Result<Option<WindowRequest>, Failure> {
        let Source::Windows { stream, size, slide, offset, time_zone, empty_windows, .. } = input else {
            return Ok(None);
        };
        let offset = offset.as_deref().map(humantime::parse_duration).transpose();
        let offset = offset.map_err(|why| Failure::Permanent(format!("write the windows' offset like 6h: {why}")))?;
        let mut windowing = Windowing::new(micros(slide.unwrap_or(*size)), micros(*size))
            .and_then(|windowing| windowing.aligned(offset.map_or(0, micros), time_zone.clone()))
            .map_err(Failure::Permanent)?;
        windowing.keeps_empty = *empty_windows;
        Ok(Some(WindowRequest { stream: self.find_stream(&stream.to_lowercase()).await?, windowing }))
    }

    /// Makes `plan` continuous, and pins the stream's history from where the job will start.
    pub(crate) async fn make_continuous(
        &self,
        wanted: WindowRequest,
        job: JobId,
        mut plan: Plan,
    ) -> Result<(Plan, TentativePin), Failure> {
        let WindowRequest { stream, windowing } = wanted;
        let options = &plan.options;
        if options.blocking || options.receipt || options.until_error.is_some() || options.output.is_some() {
            let why =
                "a continuous job has no end and no estimates; leave out blocking, receipt, until_error and output";
            return Err(Failure::Permanent(why.to_owned()));
        }
        self.refuse_unfinished_tables(&plan).await?;
        let resumption = if options.since.is_none() { self.resumption(&plan, &stream, windowing).await? } else { None };
        let requested_start = match options.since {
            Some(Since::Time(time)) => Some(time.timestamp_micros()),
            Some(Since::Ago(span)) => Some(self.cluster_clock.now().await?.saturating_sub(micros(span))),
            Some(Since::Start) => None,
            None => resumption.map(|resumption| resumption.time),
        };
        // By default, start at the stream's watermark: that is, with the windows that are still open.
        let time = match options.since {
            None if requested_start.is_none() => {
                stream.positions().await?.iter().map(|position| position.watermark).min()
            }
            _ => requested_start,
        };
        let mut first_open = windowing.first_open_at(time.unwrap_or(MIN_TIME));
        let first_start = windowing.reach(first_open).start;
        let pin = stream.pin_tentatively(job).await?;
        let start = stream.pin_from(job, options.name.as_deref(), first_start).await?;
        // The history does not reach back that far. Skip to the first complete window, or refuse if the user asked for
        // a specific time.
        if start.complete_from > first_start {
            first_open = windowing.first_after(start.complete_from - 1);
            if requested_start.is_some() {
                let oldest = DateTime::from_timestamp_micros(windowing.bounds(first_open).start).unwrap_or_default();
                return Err(Failure::Permanent(format!(
                    "the history of the stream {} has whole windows only since {}; query its table for earlier ones",
                    stream.name(),
                    oldest.to_rfc3339()
                )));
            }
        }
        let precedes_stream = match resumption {
            // The least window stands for "from the start", and is no time at which anything can begin.
            _ if DateTime::from_timestamp_micros(windowing.bounds(first_open).start).is_none() => true,
            Some(resumption) => resumption.precedes_stream,
            None if options.since.is_none() => false,
            None => {
                start.positions.iter().any(|position| position.watermark == MIN_TIME)
                    && start.positions.iter().all(|position| position.greatest == MIN_TIME)
            }
        };
        let end = start.positions.iter().map(|position| chunk_count(position.seq)).collect::<Result<Vec<_>, _>>()?;
        let start = TargetFrontier { end: end.into(), first_open, is_behind: true };
        let nodes = self.membership.members().iter().count() as u32;
        plan.reducers = options.reducers.unwrap_or(nodes.clamp(1, REDUCERS_MAX));
        // No table is sampled. The job has one map for each partition of the stream.
        plan.sampled = None;
        plan.scan = Scan::new(plan.scan.seed(), stream.partitions(), 0..0);
        plan.continuous = Some(Continuous {
            name: stream.name().to_owned(),
            stream: stream.id(),
            revision: stream.revision(),
            windowing,
            start,
            windows_before: 0,
            recovered_at: 0,
            precedes_stream,
            previous: None,
        });
        Ok((plan, pin))
    }

    /// If the last job of this name failed, over the same windows, where it stopped. The new job numbers its windows on
    /// from there, so it must not leave any out.
    async fn resumption(
        &self,
        plan: &Plan,
        stream: &Stream,
        windowing: Windowing,
    ) -> Result<Option<Resumption>, Failure> {
        let Some(name) = &plan.options.name else { return Ok(None) };
        let Some(job) = job_named(&self.records, name).await? else { return Ok(None) };
        let (former, job_state) = tokio::try_join!(self.records.plan(job), self.records.job_state(job))?;
        let is_same = |former: &Continuous| (former.stream, former.windowing) == (stream.id(), windowing);
        let failed = job_state.map(|stored| stored.value).filter(|it| matches!(it.ending, Some(Ending::Failed(_))));
        let former = former.and_then(|plan| plan.continuous).filter(is_same);
        Ok(failed.and_then(|it| it.window_progress).zip(former).map(|(progress, former)| Resumption {
            time: windowing.reach(progress.first_unpublished).end.saturating_sub(1),
            precedes_stream: former.awaits_stream_at(progress.first_unpublished),
        }))
    }

    /// Refuses a join to a table that is still growing. A continuous job sees its `tables` as they were at the submit,
    /// so such a join would silently miss the rows that arrive later.
    pub(crate) async fn refuse_live_tables(&self, tables: &Tables) -> Result<(), Failure> {
        for name in tables.keys() {
            let what = if self.catalog.of_stream(&name.to_lowercase()).await?.is_some() {
                "a stream's table, and joins of two streams are not offered"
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

    /// Refuses a join to a table that lacks a file for now, since the job's copy would lack it for good.
    async fn refuse_unfinished_tables(&self, plan: &Plan) -> Result<(), Failure> {
        let unfinished = plan.freshness.iter().find_map(|(table, it)| Some((table, it.unfinished_files()?)));
        let Some((table, warning)) = unfinished else { return Ok(()) };
        // A submit under the name of a running job starts nothing.
        if let Some(name) = &plan.options.name
            && let Some(job) = job_named(&self.records, name).await?
            && self.records.job_state(job).await?.is_some_and(|job_state| job_state.value.ending.is_none())
        {
            return Ok(());
        }
        Err(Failure::Permanent(format!(
            "a continuous query keeps the table {table} as it is now, so every window would lack rows: {warning} \
             Submit the query when the writing is done, or move what is unfinished out of the table's folder"
        )))
    }

    async fn find_stream(&self, name: &str) -> Result<Arc<Stream>, Failure> {
        self.stream_named(name).await?.ok_or_else(|| Failure::Permanent(WindowCall::no_stream_named(name)))
    }

    async fn stream_named(&self, name: &str) -> Result<Option<Arc<Stream>>, Failure> {
        if is_plain(name) { self.streams.named(name).await } else { Ok(None) }
    }
}

/// Converts a partition's chunk count to the 32 bits of a cut. At ten chunks a second, those last thirteen years.
pub(crate) fn chunk_count(seq: u64) -> Result<u32, Failure> {
    let advice = "a partition of the stream has had more chunks than a job can count; create a new stream";
    u32::try_from(seq).map_err(|_| Failure::Permanent(advice.to_owned()))
}
