//! Converts the jobs of format 1. Each keeps its id, its result and its published windows.
//!
//! A query's text is planned again, in the first edition of SQL, since its stored rows do not say their types. A continuous job
//! goes on at its first unpublished window. A batch job that was running keeps its build's name, and so starts again.
//!
//! Invariant: all that is written depends only on the old records, so two nodes write the same. The plan is replaced last.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::ArrowRows;
use firstlight_model::api::{Event, RowsKind};
use firstlight_model::saved::Session;
use firstlight_model::stored::{decode, encode, has_header};
use firstlight_model::{Code, Continuous, Failure, JobId, Placement, Plan, Scan, SqlEdition, TargetFrontier, Work};
use firstlight_programs::schema_of_commands;
use firstlight_protocol::{Ending, EpochStart, JobSpec, JobState};
use firstlight_sql::{self as sql, Planned, Request};
use serde_json::value::RawValue;

use super::Conversion;
use super::records::{FirstPlan, FirstPlanRecord, Ledger, NameHolder};
use super::rows::{self, InferredColumns, JsonRows, unconvertible};
use crate::cluster::quarantine::Statement;
use crate::cluster::records::{NameRecord, PlanRecord, log_prefix, rows_prefix};
use crate::cluster::versions::BUILD;
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::{Job, Jobs};
use crate::jobs::{answer_schema, joined, result};
use crate::scheduler::Priority;
use crate::streams::continuous::window_store;

/// A result of more rows than this is stored in pieces of that many, apart from its event.
const PIECE_ROWS: usize = 8192;

/// Where one of a job's events was stored.
enum StoredEvent {
    Result { epoch: u32 },
    Window { seq: u64, epoch: u32 },
}

impl Conversion<'_> {
    pub(super) async fn convert_jobs(&self) -> Result<(), Failure> {
        let meta = self.meta;
        for (key, stored) in meta.list_in_pages("plans/").await?.iter().filter(|(_, it)| !has_header(&it.value)) {
            let FirstPlanRecord::Made { build, plan, request } = decode(&stored.value)? else { continue };
            let id = key["plans/".len()..].parse().map_err(Failure::Permanent)?;
            let (plan, schema) = Box::pin(self.convert_job(id, &plan)).await?;
            let build = if plan.continuous.is_some() { BUILD.to_owned() } else { build };
            let record = [encode(&PlanRecord::Planned { build, plan: Box::new(plan), request }), schema].concat();
            _ = meta.put_if(key, Some(stored.version), record.into()).await?;
        }
        for (key, stored) in meta.list("names/").await?.iter().filter(|(_, it)| !has_header(&it.value)) {
            let NameHolder { job, since } = decode(&stored.value)?;
            let name = NameRecord { job: Some(job), since, windows_before: 0, recovered_at: 0, previous: None };
            _ = meta.put_if(key, Some(stored.version), encode(&(&name, name.previous))).await?;
        }
        // An intent names only the hidden folder of an output that no job of this build will finish.
        for prefix in ["ledgers/", "outputs/"] {
            for (key, stored) in meta.list_in_pages(prefix).await?.iter().filter(|(_, it)| !has_header(&it.value)) {
                meta.delete_if(key, stored.version).await?;
            }
        }
        Ok(())
    }

    /// Stores all of a job but its plan, and returns that with its answer's encoded schema.
    async fn convert_job(&self, id: JobId, first: &FirstPlan) -> Result<(Plan, Bytes), Failure> {
        let ledger =
            self.meta.get(&format!("ledgers/{id}")).await?.map(|it| decode::<Ledger>(&it.value)).transpose()?;
        let mut ending = ledger.as_ref().and_then(|ledger| ledger.ending.clone());
        let goes_on = ending.is_none() && first.continuous.is_some();
        let mut plan = bare_plan(id, first);
        let schema = match &first.work {
            Work::Sql(text) => self.plan_again(text, &mut plan, goes_on).await,
            Work::Program(program) if matches!(program.code, Code::Commands(_)) => Ok(schema_of_commands()),
            _ => Err(unconvertible("only the program knows its columns")),
        };
        let Some(ledger) = ledger else {
            return Ok((plan.clone(), answer_schema::encode(&plan, schema.ok().as_ref())));
        };

        let job = Jobs::default().share(id, Arc::new(plan.clone()));
        let events = self.stored_events(&job, &ledger).await?;
        let converted = match schema {
            Ok(schema) => self.convert_events(&job, &events, schema).await,
            // A table that is out of reach must not hold the cluster up for the sake of an ended job's types.
            Err(failure) if !goes_on => Err(unconvertible(failure)),
            failed => failed,
        };
        let schema = match converted {
            Err(failure) if failure.is_retryable() => return Err(failure),
            Err(why) => {
                if goes_on {
                    ending = Some(Ending::Failed(format!(
                        "the query could not go on after the upgrade; submit it again: {why}"
                    )));
                }
                self.convert_events(&job, &events, self.infer_columns(id, &events).await?).await?
            }
            Ok(schema) => schema,
        };
        for key in self.root.list(&log_prefix(id)).await? {
            self.store.copy_from(self.root, &key).await?;
        }
        let job_state = job_state_of(&mut plan, ledger, ending);
        // No result is in the job state itself.
        _ = self.meta.put_if(&format!("job_states/{id}"), None, encode(&(job_state, None::<()>))).await?;
        let schema = answer_schema::encode(&plan, Some(&schema));
        Ok((plan, schema))
    }

    /// Returns the columns of a query. If it `goes_on`, its `plan` gets the tables that it joins to, as they are now.
    async fn plan_again(&self, text: &str, plan: &mut Plan, goes_on: bool) -> Result<SchemaRef, Failure> {
        let account = Statement::new(&plan.user, text).account(self.pool, None);
        let sql = text.to_owned();
        let (names, _) = self.pool.run_task(Priority::Quick, account.clone(), move || sql::sources(&sql)).await?;
        let mut latest = self.catalog.resolve(&names, &plan.user, &Session::default()).await?.latest;
        if let Some(continuous) = &plan.continuous {
            let stream = self.streams.get(continuous.stream).await?;
            latest.tables.insert(sql::WINDOWED.to_owned(), sql::table_of_a_window(stream.schema_for(text))?);
        }
        let request = Request {
            sql: text.to_owned(),
            user: plan.user.clone(),
            submitted: plan.submitted,
            former_now: None,
            edition: SqlEdition::First,
            options: plan.options.clone(),
            placement: Placement::new([(0, 1)]),
            threads: 1,
            skip_planning_sample: true,
            skip_constants: true,
        };
        let (store, bare) = (self.store.clone(), plan.clone());
        let replan = move || {
            let Planned { plan: mut new, answer_schema, joined, .. } = sql::plan_in_full(&request, &latest.tables)?;
            if !goes_on {
                return Ok((bare, answer_schema));
            }
            latest.admit(&mut new)?;
            let Plan { nonce, scan, reducers, continuous, .. } = bare;
            let new = Plan { nonce, scan, reducers, continuous, sampled: None, ..new };
            joined.iter().try_for_each(|rows| joined::copy(&store, &new, rows))?;
            Ok((new, answer_schema))
        };
        let schema;
        (*plan, schema) = self.pool.run_reading(Priority::Quick, account, true, replan).await?;
        schema.ok_or_else(|| unconvertible("the query has no columns"))
    }

    /// The job's result and its published windows. This also copies the record of which epoch published each.
    async fn stored_events(&self, job: &Job, ledger: &Ledger) -> Result<Vec<StoredEvent>, Failure> {
        let mut events = Vec::from_iter(ledger.ending.as_ref().map(|_| StoredEvent::Result { epoch: ledger.epoch }));
        let Some(published) = ledger.window_progress.as_ref().map(|it| &it.published) else { return Ok(events) };
        let parse = |key: &String| {
            let (seq, epoch) = key.rsplit('/').next()?.split_once('-')?;
            Some(EpochStart { seq: seq.parse().ok()?, epoch: epoch.parse().ok()? })
        };
        let mut starts =
            Vec::from_iter(self.root.list(&format!("windows/{}/debuts", job.id)).await?.iter().filter_map(parse));
        starts.sort_unstable();
        for &start in &starts {
            window_store::save_epoch_start(self.store, job, start).await?;
        }
        let window = |seq| Some(StoredEvent::Window { seq, epoch: published.author(seq, &starts)? });
        events.extend((1..=published.count()).filter_map(window));
        Ok(events)
    }

    /// `None` if the store lacks the event, as it does the result of a job that failed.
    async fn read_event(&self, job: JobId, stored: &StoredEvent) -> Result<Option<Event<JsonRows>>, Failure> {
        let key = match stored {
            StoredEvent::Result { epoch } => format!("results/{job}/{epoch}"),
            StoredEvent::Window { seq, epoch } => format!("windows/{job}/events/{seq:012}-{epoch}"),
        };
        match self.root.get(&key).await {
            Err(Failure::Damaged(why)) => {
                tracing::error!(key, why, "a damaged result or window is left out");
                Ok(None)
            }
            line => line?.map(|line| parse_event(&line).map_err(unconvertible)).transpose(),
        }
    }

    async fn infer_columns(&self, job: JobId, events: &[StoredEvent]) -> Result<SchemaRef, Failure> {
        let mut columns = InferredColumns::default();
        for stored in events {
            if let Some(event) = self.read_event(job, stored).await? {
                event.try_map_rows(
                    |rows, kind| if kind == RowsKind::Values { columns.observe(&rows) } else { Ok(()) },
                )?;
            }
        }
        Ok(columns.schema())
    }

    /// Stores the `events` with rows of this `schema`, which it returns.
    async fn convert_events(&self, job: &Job, events: &[StoredEvent], schema: SchemaRef) -> Result<SchemaRef, Failure> {
        for stored in events {
            let Some(mut event) = self.read_event(job.id, stored).await? else { continue };
            let mut rows_key = None;
            if let Event::Final(answer) = &mut event
                && answer.rows.len() > PIECE_ROWS
            {
                let mut writer = self.store.writer(rows_key.insert(format!("{}/converted", rows_prefix(job.id))))?;
                for piece in std::mem::take(&mut answer.rows).chunks(PIECE_ROWS) {
                    writer.write(rows::values(piece, &schema)?.bytes().clone()).await?;
                }
                writer.finish().await?;
            }
            let event = EncodedEvent::new(event.try_map_rows(|rows, kind| match kind {
                RowsKind::Values if rows_key.is_some() => Ok(ArrowRows::default()),
                RowsKind::Values => rows::values(&rows, &schema),
                RowsKind::Intervals => rows::intervals(&rows, &schema),
            })?);
            match *stored {
                StoredEvent::Result { epoch } => {
                    result::save(self.store, job, epoch, &event, rows_key.as_deref()).await?
                }
                StoredEvent::Window { seq, epoch } => window_store::save(self.store, job, (seq, epoch), &event).await?,
            }
        }
        Ok(schema)
    }
}

/// An event without its receipt, which names chunks that only the old plan had. Its rows stay text, which takes little memory.
fn parse_event(line: &[u8]) -> serde_json::Result<Event<JsonRows>> {
    let mut fields: std::collections::BTreeMap<String, &RawValue> = serde_json::from_slice(line)?;
    fields.remove("receipt");
    let places = [RawValue::from_string("0".to_owned())?, RawValue::from_string("1".to_owned())?];
    let mut bodies = ["[]"; 2];
    for ((name, place), body) in ["rows", "intervals"].into_iter().zip(&places).zip(&mut bodies) {
        if let Some(field) = fields.get_mut(name) {
            *body = std::mem::replace(field, place).get();
        }
    }
    // A tagged enum cannot hold raw values, so the rows are numbered in their event, and parsed apart.
    let event: Event<usize> = serde_json::from_str(&serde_json::to_string(&fields)?)?;
    event.try_map_rows(|place, _| serde_json::from_str(bodies[place]))
}

/// A plan that reads no table, which is enough to list a job, to serve its result, and to start it again.
fn bare_plan(id: JobId, first: &FirstPlan) -> Plan {
    Plan {
        nonce: id.0,
        user: first.user.clone(),
        submitted: first.submitted,
        work: first.work.clone(),
        options: firstlight_model::Options { receipt: false, ..first.options.clone() },
        sampled: None,
        whole: Vec::new(),
        scan: Scan::new(first.scan.seed, first.scan.maps, 0..0),
        weight: first.weight,
        reducers: first.reducers,
        stage_graph: Default::default(),
        planner: Default::default(),
        observed_ranks: 0,
        continuous: first.continuous.as_ref().map(Continuous::from),
        digest: 0,
        whole_weight: 0,
        branches: Vec::new(),
        freshness: Default::default(),
        statement: None,
        change: None,
        constants: Vec::new(),
        is_private: false,
        explanation: None,
    }
}

/// A continuous job's `plan` is made to start where no unpublished window needs an earlier chunk, so it has no state to recover.
fn job_state_of(plan: &mut Plan, ledger: Ledger, ending: Option<Ending>) -> JobState {
    let Ledger { revision, epoch, coordinator, commit, window_progress, next_map_task, .. } = ledger;
    if let (Some(continuous), Some(progress), Some(close)) =
        (&mut plan.continuous, &window_progress, &commit.window_close)
    {
        continuous.start =
            TargetFrontier { end: close.base.cut.clone(), first_open: progress.first_unpublished, is_behind: true };
    }
    let mut job_state = JobState::blank(&JobSpec::from(&*plan), coordinator);
    match job_state.window_progress.as_mut().zip(window_progress) {
        Some((new, old)) => new.published = old.published,
        None => job_state.commit = commit,
    }
    JobState { revision: revision + 1, epoch, next_map_task, ending, ..job_state }
}
