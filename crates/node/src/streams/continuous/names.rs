//! The names of continuous jobs. A name belongs to at most one running job, and is claimed by a conditional write.
//!
//! Invariant: window numbers under one name continue from one job to the next. Otherwise a reader that resumes by name
//! and `seq` would skip the first windows of a query that was submitted again.

use chrono::{TimeDelta, Utc};
use firstlight_model::{Failure, JobId, Plan};

use super::ContinuousPlanner;
use crate::cluster::catalog::is_plain;
use crate::cluster::records::{JobRecords, NameRecord, RecordQuota};

/// A name is claimed just before its job's plan is stored. A claim that has had no plan for this long is abandoned.
const CLAIM_TIMEOUT: TimeDelta = TimeDelta::seconds(5);

/// A job's id is written with this many hexadecimal digits. A shorter run of them is a name.
const ID_DIGITS: usize = 16;

/// The id that `text` spells out in full, if it does.
pub(crate) fn as_job_id(text: &str) -> Option<JobId> {
    text.parse().ok().filter(|_| text.len() == ID_DIGITS)
}

/// Parses the job's id out of a table name of the form `windows_JOB`.
pub(super) fn job_in(table: &str) -> Option<JobId> {
    as_job_id(table.strip_prefix("windows_")?)
}

/// The job whose windows a table of this name would hold.
pub(super) async fn job_behind(records: &JobRecords, table: &str) -> Result<Option<JobId>, Failure> {
    match job_in(table) {
        Some(job) => Ok(Some(job)),
        None => job_named(records, table).await,
    }
}

/// The job that holds this name, or held it last. A job that has claimed the name counts once its plan is stored.
pub(crate) async fn job_named(records: &JobRecords, name: &str) -> Result<Option<JobId>, Failure> {
    let holder = if is_plain(name) { records.name(&name.to_lowercase()).await? } else { None };
    let Some(NameRecord { job: Some(job), previous, .. }) = holder.map(|holder| holder.value) else { return Ok(None) };
    Ok(if previous.is_none() || records.plan(job).await?.is_some() { Some(job) } else { previous })
}

/// The job with this id, or the latest of this name, and its plan. `None` if there is none, or it has expired.
pub(crate) async fn find_job(records: &JobRecords, id_or_name: &str) -> Result<Option<(JobId, Plan)>, Failure> {
    let job = match as_job_id(id_or_name) {
        Some(job) => Some(job),
        None => job_named(records, id_or_name).await?,
    };
    let Some(job) = job else { return Ok(None) };
    Ok(records.plan(job).await?.map(|plan| (job, plan)))
}

/// Refuses to give a table the name of a running query, whose windows the table would hide.
pub(crate) async fn refuse_name_in_use(records: &JobRecords, name: &str) -> Result<(), Failure> {
    let name = name.to_lowercase();
    let claim = if is_plain(&name) { records.name(&name).await? } else { None };
    let (job, plan) = match (job_in(&name), claim.and_then(|claim| claim.value.job)) {
        (Some(job), _) => (job, records.plan(job).await?),
        // The tombstone keeps a submit that has only claimed the name from starting its job behind the table.
        (None, Some(job)) => (job, records.plan_or_tombstone(job).await?),
        (None, None) => return Ok(()),
    };
    if plan.is_some() && records.job_state(job).await?.is_none_or(|job_state| job_state.value.ending.is_none()) {
        return Err(Failure::Permanent(format!(
            "{name} is the table of a running query's windows: choose another name, or run `firstlight cancel {job}`"
        )));
    }
    Ok(())
}

/// Makes the next job of this name number its windows on from `reserved`, since a lost cluster may have used the numbers
/// before that. A job that already runs under the name, over another stream, keeps its own.
pub(crate) async fn skip_window_numbers(records: &JobRecords, name: &str, reserved: u64) -> Result<(), Failure> {
    loop {
        let stored = records.name(name).await?;
        let unused = NameRecord { job: None, since: Utc::now(), windows_before: 0, recovered_at: 0, previous: None };
        let (version, record) = stored.map_or((None, unused), |stored| (Some(stored.version), stored.value));
        let skipped = NameRecord { windows_before: reserved, recovered_at: reserved, ..record };
        if record.windows_before >= reserved || records.replace_name(name, version, &skipped).await? {
            return Ok(());
        }
    }
}

impl ContinuousPlanner {
    /// Claims the name that `plan` asks for, if any, and records in the plan how many windows were published under it
    /// before. If the same user already runs the same work under that name, returns that job instead.
    pub(crate) async fn claim_name(&self, job: JobId, plan: &mut Plan) -> Result<Option<(JobId, Plan)>, Failure> {
        let Some(name) = plan.options.name.as_deref().map(str::to_lowercase) else { return Ok(None) };
        let check_name = || async {
            if !is_plain(&name) || self.catalog.is_taken(&name).await? {
                let rule = "use letters, digits and underscores, and no table's name, since its windows become a table";
                return Err(Failure::Permanent(format!("{name:?} cannot name a query: {rule}")));
            }
            Ok(())
        };
        check_name().await?;
        if as_job_id(&name).or(job_in(&name)).is_some() {
            return Err(Failure::Permanent(format!("{name:?} cannot name a query: it would be taken for a job's id")));
        }
        let records = &self.records;
        // This submit repeats an idempotency key, perhaps with a different name, which must not be bound to the job.
        if records.plan(job).await?.is_some() {
            return Ok(None);
        }
        let stored = records.name(&name).await?;
        let mut windows_before = stored.as_ref().map_or(0, |stored| stored.value.windows_before);
        let mut previous = stored.as_ref().and_then(|stored| stored.value.previous);
        let busy = || Failure::Transient(format!("another query is being given the name {name}; try again"));
        if let Some(NameRecord { job: Some(holder), since, .. }) = stored.as_ref().map(|stored| &stored.value)
            && *holder != job
        {
            let holder_plan = match records.plan(*holder).await? {
                None if (Utc::now() - since).abs() < CLAIM_TIMEOUT => return Err(busy()),
                // The tombstone keeps a submit that is only slow from starting a second job under the name.
                None => records.plan_or_tombstone(*holder).await?,
                plan => plan,
            };
            previous = holder_plan.as_ref().map(|_| *holder).or(previous);
            let job_state = records.job_state(*holder).await?.map(|job_state| job_state.value);
            let has_ended = job_state.as_ref().is_some_and(|job_state| job_state.ending.is_some());
            match holder_plan {
                Some(holder_plan)
                    if !has_ended && (&holder_plan.work, &holder_plan.user) == (&plan.work, &plan.user) =>
                {
                    let stream_of = |plan: &Plan| plan.continuous.as_ref().map(|continuous| continuous.stream);
                    if stream_of(&holder_plan) != stream_of(plan) {
                        return Err(Failure::Transient(format!(
                            "the query {name} is about to end, since its stream was dropped; try again, or run \
                             `firstlight cancel {name}` first"
                        )));
                    }
                    return Ok(Some((*holder, holder_plan)));
                }
                Some(_) if !has_ended => {
                    let advice = format!("choose another name, or run `firstlight cancel {name}` first");
                    return Err(Failure::Permanent(format!("another query called {name} is running: {advice}")));
                }
                // The holder has ended or was abandoned. Continue the numbering after its windows.
                _ => {
                    windows_before +=
                        job_state.and_then(|job_state| job_state.window_progress).map_or(0, |it| it.published.count())
                }
            }
        }
        // This fails if the job's id has a tombstone, and so can never have a plan.
        records.plan_and_request(job).await?;
        let mut recovered_at = stored.as_ref().map_or(0, |stored| stored.value.recovered_at);
        if let Some(continuous) = &mut plan.continuous {
            let floor = self.streams.window_floor(continuous.stream).await?;
            if windows_before < floor {
                (windows_before, recovered_at) = (floor, floor);
            }
            (continuous.windows_before, continuous.recovered_at) = (windows_before, recovered_at);
            continuous.previous = previous;
        }
        let holder = NameRecord { job: Some(job), since: Utc::now(), windows_before, recovered_at, previous };
        let is_claimed = records.replace_name(&name, stored.as_ref().map(|stored| stored.version), &holder).await?;
        if is_claimed && stored.is_none() {
            records.quota.note(plan, RecordQuota::NAME_BYTES);
        }
        // A table that was being made meanwhile may have looked for the claim before it was there.
        if is_claimed { check_name().await.map(|()| None) } else { Err(busy()) }
    }
}
