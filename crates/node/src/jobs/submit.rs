//! Turning a query or a program into a job, and stopping one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use firstlight_compute::budget;
use firstlight_model::api::{Column, Submission};
use firstlight_model::{Failure, JobId, Options, Plan, mix};
use firstlight_sql::{self as sql, Request, Tables};
use firstlight_storage::retry::{attempts, retry_transient_with};
use futures::future::{OptionFuture, try_join};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::cluster::quarantine::Statement;
use crate::cluster::records::{Halt, RequestDigest};
use crate::cluster::wire::{Message, encode};
use crate::coordinator::{Claim, Subscription};
use crate::jobs::job::Job;
use crate::jobs::output;
use crate::node::Context;
use crate::scheduler::Priority;
use crate::streams::continuous::WindowRequest;

const MAPS_MAX: u32 = 20_000;
const REDUCERS_MAX: u32 = 2_000;
const EVERY_MIN: Duration = Duration::from_millis(10);
const EVERY_MAX: Duration = Duration::from_secs(24 * 60 * 60);

/// How long busy nodes keep to one seed. An unlucky sample then misleads no one for long.
const SHARED_SEED_LIFE: Duration = Duration::from_secs(300);

/// A rush of submits can make the metadata store miss a deadline. That is a reason to wait, not to refuse.
const STORE_TRIES: usize = 3;

/// A pilot reads a block that is most likely in another node's cache, so it waits for the store, however busy that is.
const PILOT_WAIT: Duration = Duration::from_millis(500);

/// Of processor time. Planning is in no listing, and only its own client can stop it, so it must end by itself.
const PLANNING_TIME_MAX: Duration = Duration::from_secs(10);

/// How long a cancel waits to see that it has taken effect. It outlasts a change of coordinator.
const CANCEL_WAIT: Duration = Duration::from_secs(10);

/// A job that is stored, and will run whatever happens to this node.
pub(crate) struct Accepted {
    pub(crate) job: Arc<Job>,
    /// Its news from the very start, unless an earlier submit with the same key had already started it.
    pub(crate) news: Option<Subscription>,
}

/// Why a submit started no job.
#[derive(Debug)]
pub enum SubmitError {
    /// Its idempotency key names a job that another request started.
    KeyReused,
    /// The job could not be planned or stored.
    Failed(Failure),
}

impl From<Failure> for SubmitError {
    fn from(failure: Failure) -> SubmitError {
        SubmitError::Failed(failure)
    }
}

/// Cancelling `abandoned` stops the planning. Unlike dropping the future, it never leaves a job half stored.
pub(crate) async fn submit(
    context: &Arc<Context>,
    user: &str,
    key: Option<&[u8]>,
    submission: Submission,
    abandoned: &CancellationToken,
) -> Result<Accepted, SubmitError> {
    if context.lifecycle.draining.is_cancelled() {
        return Err(Failure::Transient(format!("node {} is draining; submit to another", context.name)).into());
    }
    let _submitting = context.submitting.clone();
    let id = key.map_or_else(|| JobId(rand::random()), |key| id_for(user, key));
    let request = digest_of(user, &submission);
    let planning = async {
        let planned = abandoned.run_until_cancelled(plan(context, id, user, submission)).await;
        let plan = planned.ok_or_else(|| Failure::Transient("the submit was abandoned".to_owned()))??;
        output::prepare(context, id, &plan).await.map(|()| plan)
    };
    let mut plan = match planning.await {
        Ok(plan) => plan,
        // An earlier try of this very submit may have made its output, or been planned before a file was lost.
        Err(refusal) if key.is_some() => {
            let stored = context.records.plan_and_request(id).await?.ok_or(refusal)?;
            let accepted = repeated(context, id, request, stored)?;
            context.records.hint(id, None, context.id).await?;
            return Ok(accepted);
        }
        Err(refusal) => return Err(refusal.into()),
    };
    if let Some((id, plan)) = context.continuous.claim_name(id, &mut plan).await? {
        return Ok(Accepted { job: context.jobs.share(id, Arc::new(plan)), news: None });
    }

    let plan = Arc::new(plan);
    let claim = Claim::new(&context.coordinators, id);
    let created = store(context, id, &plan, request).await?;
    if !created {
        let vanished = || Failure::Transient(format!("job {id} was collected just now; submit it again"));
        let stored = context.records.plan_and_request(id).await?.ok_or_else(vanished)?;
        if stored.0 != *plan {
            output::discard(&plan).await;
        }
        return repeated(context, id, request, stored);
    }
    context.metrics.jobs_submitted.inc();
    let job = context.jobs.share(id, plan);
    let news = claim.and_then(|claim| {
        let news = context.coordinators.subscribe(id);
        context.runner.start(claim, job.clone(), None);
        news
    });
    Ok(Accepted { job, news })
}

pub(crate) async fn explain(context: &Context, user: &str, submission: Submission) -> Result<String, Failure> {
    let sql =
        submission.sql.ok_or_else(|| Failure::Permanent("only a query can be explained; give `sql`".to_owned()))?;
    with_tables(context, request(context, user, sql, submission.options)?, sql::explain).await.map(|(text, _)| text)
}

/// The columns of a query that has an end. Nothing is run.
pub(crate) async fn columns(context: &Context, user: &str, sql: String) -> Result<Vec<Column>, Failure> {
    match with_tables(context, request(context, user, sql, Options::default())?, sql::columns).await? {
        (columns, None) => Ok(columns),
        (_, Some(_)) => Err(Failure::Permanent(
            "Not supported here: a continuous query never ends. Start it with `firstlight sql --name NAME`, \
             and its windows can be read from the table of that name"
                .to_owned(),
        )),
    }
}

pub(crate) async fn parameter_types(
    context: &Context,
    user: &str,
    sql: String,
) -> Result<HashMap<String, String>, Failure> {
    Ok(with_tables(context, request(context, user, sql, Options::default())?, sql::parameter_types).await?.0)
}

/// Stores the cancel, and returns once the job's end is stored too. The job must exist.
pub(crate) async fn cancel(context: &Context, job: JobId) -> Result<(), Failure> {
    let deadline = Instant::now() + CANCEL_WAIT;
    let mut pause = Duration::from_millis(5);
    retry_transient_with(attempts(STORE_TRIES), || {
        context.records.store_halt(Halt::Cancelled(job), "a client cancelled it")
    })
    .await?;
    while Instant::now() < deadline {
        match context.records.job_state(job).await?.map(|stored| stored.value) {
            Some(job_state) if job_state.ending.is_some() => return Ok(()),
            // The coordinator watches for the stored cancel, but a message is quicker.
            Some(job_state) => context.exchange.send(job_state.coordinator, encode(&Message::Cancel(job))),
            None => {}
        }
        sleep(pause).await;
        pause = (pause * 2).min(Duration::from_millis(200));
    }
    Err(Failure::Transient(format!("job {job} is cancelled, and will stop once it has recovered its last estimate")))
}

/// Says whether this was what created the job. A try that seemed to fail may have, and then it is as any repeat.
async fn store(context: &Context, id: JobId, plan: &Plan, request: RequestDigest) -> Result<bool, Failure> {
    let records = &context.records;
    let storing = || try_join(records.create_plan(id, plan, request), records.hint(id, None, context.id));
    retry_transient_with(attempts(STORE_TRIES), storing).await.map(|(created, ())| created)
}

/// A key is its user's alone: no one else can find, or take, the job that it names.
fn id_for(user: &str, key: &[u8]) -> JobId {
    let mut id = [0; size_of::<JobId>()];
    blake3::Hasher::new().update(user.as_bytes()).update(b"\0").update(key).finalize_xof().fill(&mut id);
    JobId(u64::from_le_bytes(id))
}

/// It is of what the request means, not of how it is spaced or ordered.
fn digest_of(user: &str, submission: &Submission) -> RequestDigest {
    let mut hasher = blake3::Hasher::new();
    serde_json::to_writer(&mut hasher, &(user, submission)).expect("plain data always serialises");
    hasher.finalize().into()
}

/// The job that an earlier submit with the same key started, if that asked for the same.
fn repeated(
    context: &Context,
    id: JobId,
    request: RequestDigest,
    (plan, earlier): (Plan, RequestDigest),
) -> Result<Accepted, SubmitError> {
    if earlier != request {
        return Err(SubmitError::KeyReused);
    }
    Ok(Accepted { job: context.jobs.share(id, Arc::new(plan)), news: None })
}

async fn plan(context: &Context, job: JobId, user: &str, mut submission: Submission) -> Result<Plan, Failure> {
    if let Some(target) = &mut submission.options.output {
        *target = output::admit(context, target).await?;
    }
    let (plan, wanted) = match submission {
        Submission { sql: Some(sql), program: None, options, .. } => {
            with_tables(context, request(context, user, sql, options)?, sql::plan).await?
        }
        Submission { sql: None, program: Some(program), files, options } => {
            let request = request(context, user, String::new(), options)?;
            let wanted = context.continuous.windows_of_program(&program.input).await?;
            (
                context
                    .loader
                    .hosting
                    .plan(&context.catalog, program, files, request, wanted.as_ref().map(|wanted| &*wanted.stream))
                    .await?,
                wanted,
            )
        }
        _ => return Err(Failure::Permanent("give either `sql` or `program`; docs/api.md has the shapes".to_owned())),
    };
    match wanted {
        Some(wanted) => context.continuous.make_continuous(wanted, job, plan).await,
        None if plan.options.name.is_none() && plan.options.since.is_none() => Ok(plan),
        None => Err(Failure::Permanent("only a job over a stream's windows takes a name or since".to_owned())),
    }
}

/// What a planner needs to know of a submit, and of the cluster.
fn request(context: &Context, user: &str, sql: String, mut options: Options) -> Result<Request, Failure> {
    check(&options)?;
    options.seed.get_or_insert_with(|| choose_seed(context));
    let members = context.membership.members();
    let (nodes, threads) = (members.iter().count() as u32, members.iter().map(|member| member.threads).sum());
    Ok(Request {
        sql,
        user: user.to_owned(),
        submitted: Utc::now(),
        options,
        nodes,
        threads,
        skip_planning_sample: false,
    })
}

/// Jobs that run together get one seed, on whichever node they start, so that their first blocks are the same and are
/// decoded once. A job that runs alone has nothing to share, and gets a sample of its own.
fn choose_seed(context: &Context) -> u64 {
    let others = Arc::strong_count(&context.submitting).saturating_sub(2)
        + context.coordinators.count()
        + context.workers.count();
    let seed =
        if others > 0 { mix(0, Utc::now().timestamp() as u64 / SHARED_SEED_LIFE.as_secs()) } else { rand::random() };
    // Clients that read numbers as doubles must be able to repeat it.
    seed >> 32
}

/// Hands the planner a query, with the latest versions of the tables that it names. Also gives its windows, if any.
async fn with_tables<T: Send + 'static>(
    context: &Context,
    request: Request,
    planner: fn(&Request, &Tables) -> Result<T, Failure>,
) -> Result<(T, Option<WindowRequest>), Failure> {
    let statement = Statement::new(&request.user, &request.sql);
    let account = statement.account(&context.pool, None);
    let parsing =
        context.pool.run_task(Priority::Quick, account.clone(), || Ok((sql::sources(&request.sql)?, request)));
    let ((names, call), request) = statement.unless_quarantined(&context.records, parsing).await?;
    let looking_up = || async {
        let mut tables = context.catalog.latest(names.clone()).await?;
        context.continuous.add_tables(&names, &mut tables).await.map(|()| tables)
    };
    let mut tables = retry_transient_with(attempts(STORE_TRIES), looking_up).await?;
    let wanted = OptionFuture::from(call.map(|call| context.continuous.windows_of_query(call))).await.transpose()?;
    if let Some(wanted) = &wanted {
        context.continuous.refuse_live_tables(&tables).await?;
        tables.insert(sql::WINDOWED.to_owned(), sql::table_of_a_window(wanted.stream.schema())?);
    }
    let may_wait = tables.values().any(|table| table.is_remote());
    let plan = |skip_planning_sample| {
        let (request, tables) = (Request { skip_planning_sample, ..request.clone() }, tables.clone());
        let task =
            move || budget::within(PLANNING_TIME_MAX, || planner(&request, &tables))?.ok_or_else(too_intricate)?;
        statement.unless_quarantined(
            &context.records,
            context.pool.run_reading(Priority::Quick, account.clone(), may_wait, task),
        )
    };
    let hastily = async {
        sleep(PILOT_WAIT).await;
        plan(true).await
    };
    let planned = tokio::select! {
        planned = plan(false) => planned,
        planned = hastily, if may_wait => planned,
    };
    Ok((planned?, wanted))
}

fn too_intricate() -> Failure {
    Failure::Permanent(format!("The query is too large: it takes over {PLANNING_TIME_MAX:?} to plan. Split it up"))
}

fn check(options: &Options) -> Result<(), Failure> {
    let complaint = if options.maps.is_some_and(|maps| !(1..=MAPS_MAX).contains(&maps)) {
        format!("maps must be from 1 to {MAPS_MAX}")
    } else if options.reducers.is_some_and(|reducers| !(1..=REDUCERS_MAX).contains(&reducers)) {
        format!("reducers must be from 1 to {REDUCERS_MAX}")
    } else if !(EVERY_MIN..=EVERY_MAX).contains(&options.every) {
        format!("every must be from {EVERY_MIN:?} to a day")
    } else if options.blocking && options.until_error.is_some() {
        "a blocking job has no estimates, so it cannot stop at an error; leave out one of the two options".to_owned()
    } else if options.output.is_some() && options.until_error.is_some() {
        "only an exact answer is written to an output; leave out until_error or output".to_owned()
    } else {
        return Ok(());
    };
    Err(Failure::Permanent(complaint))
}
