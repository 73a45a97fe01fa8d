//! Turns a query or a user's program into a [`Plan`], or describes a query without running it.
//!
//! The SQL planner itself does no look-ups. This module gives it the latest versions of the tables that a query names,
//! the size of the cluster and a seed, and runs it on the compute threads under a limit of processor time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use firstlight_compute::budget;
use firstlight_model::access::Viewer;
use firstlight_model::api::{RESUBMITS_MAX, Submission};
use firstlight_model::saved::ColumnMeanings;
use firstlight_model::saved::Session;
use firstlight_model::{Code, Failure, JobId, Options, PinnedTable, Plan, SourceCheck, SqlEdition, Work, abridge, mix};
use firstlight_programs::schema_of_commands;
use firstlight_sql::{self as sql, CatalogStatement, JoinedRows, Planned, Request, WindowCall};
use firstlight_storage::objects;
use firstlight_storage::streams::TentativePin;
use futures::future::OptionFuture;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::planning_turns::PlanningTurns;
use super::retry_briefly;
use super::statements::{QueryPlanner, Translation, Translator, share_quota};
use crate::cluster::catalog::{Catalog, LatestTables, Resolved, Succession};
use crate::cluster::membership::Membership;
use crate::cluster::quarantine::Statement;
use crate::cluster::records::JobRecords;
use crate::jobs::hosting::Hosting;
use crate::jobs::output::Outputs;
use crate::jobs::report::table_report;
use crate::jobs::{analysis, history, joined};
use crate::scheduler::{Pool, Priority};
use crate::streams::continuous::{ContinuousPlanner, WindowRequest};

const MAPS_MAX: u32 = 20_000;
const EVERY_MIN: Duration = Duration::from_millis(10);
const EVERY_MAX: Duration = Duration::from_secs(24 * 60 * 60);

/// How much of a statement a plan keeps for listings, beside the text that it runs.
pub(super) const LISTED_TEXT_BYTES_MAX: usize = 32 << 10;

/// How long busy nodes keep to one seed. An unlucky sample then misleads no one for long.
const SHARED_SEED_LIFE: Duration = Duration::from_secs(300);

/// How long to wait for the planning sample of a remote table before planning without one. The sample's block is most
/// likely not in this node's cache, so reading it waits for the object store, however busy that is.
const PLANNING_SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);
/// The same while a store is backed up: enough to read a block that is cached.
const CACHED_SAMPLE_TIMEOUT: Duration = Duration::from_millis(50);
/// How much longer to wait for a planner that is not seen to wait for a store. It is probably only short of processor time,
/// and a second attempt would take more of that, for a worse plan.
const BUSY_PLANNER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long to wait for the values by which a query skips blocks. It is long, since without them it may read a hundred times as much.
const CONSTANTS_TIMEOUT: Duration = Duration::from_secs(5);

/// The processor time that planning may take. A query that is being planned is in no listing, and only its own client
/// can stop it, so it must end by itself.
const PLANNING_TIME_MAX: Duration = Duration::from_secs(10);

/// Plans and describes clients' queries.
pub(crate) struct Planner {
    pub(crate) continuous: Arc<ContinuousPlanner>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) membership: Membership,
    pub(crate) pool: Pool,
    pub(crate) turns: PlanningTurns,
    pub(crate) hosting: Arc<Hosting>,
    pub(crate) outputs: Outputs,
    /// Whether this node has other work than the submit that is being planned. It decides the seed.
    pub(crate) is_busy: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Planner {
    /// The text of `EXPLAIN` for a query.
    pub(crate) async fn explain(&self, user: &str, submission: Submission) -> Result<String, Failure> {
        let not_a_query = || Failure::Permanent("only a query can be explained; give `sql`".to_owned());
        let Submission { sql, options, session, .. } = submission;
        self.explain_query(user, &session, sql.ok_or_else(not_a_query)?, options).await
    }

    /// The columns of a statement's answer. Nothing is run.
    pub(crate) async fn describe(
        &self,
        user: &str,
        session: &Session,
        sql: String,
    ) -> Result<sql::Description, Failure> {
        let sql = self.translate(user, session, sql, &mut Options::default()).await?.into_described();
        self.describe_query(user, session, sql).await
    }

    /// The SQL type that is inferred for each placeholder, such as `$1`, of a prepared statement.
    pub(crate) async fn parameter_types(
        &self,
        user: &str,
        session: &Session,
        sql: String,
    ) -> Result<HashMap<String, String>, Failure> {
        let request = self.request(user, sql, Options::default())?;
        Ok(self.with_tables(request, session, |request, latest| sql::parameter_types(request, &latest.tables)).await?.0)
    }

    /// The plan for a submission, with its tables pinned. A continuous job's stream is pinned in the name of `job`, by `pin`.
    /// A query that starts again keeps the meaning that it had in its `former` plan.
    pub(super) async fn plan(
        &self,
        job: JobId,
        user: &str,
        mut submission: Submission,
        former: Option<&Plan>,
        pin: &mut Option<TentativePin>,
    ) -> Result<Planned, Failure> {
        if let Some(target) = &mut submission.options.output {
            *target = self.outputs.admit(target).await?;
            self.outputs.check_outside(target, self.catalog.added_tables().await?).await?;
        }
        let (mut planned, windows) = match submission {
            Submission { sql: Some(sql), program: None, options, session, .. } => {
                self.plan_statement(user, &session, sql, options, former).await?
            }
            Submission { sql: None, options: Options { time_zone: Some(_), .. }, .. } => {
                return Err(Failure::Permanent("only a query takes a time_zone".to_owned()));
            }
            Submission { sql: None, program: Some(program), files, options, .. } => {
                let request = self.request(user, String::new(), options)?;
                let windows = self.continuous.windows_of_program(&program.input).await?;
                let stream = windows.as_ref().map(|windows| &*windows.stream);
                let answer_schema = matches!(program.code, Code::Commands(_)).then(schema_of_commands);
                let plan = self.hosting.plan(&self.catalog, program, files, request, stream).await?;
                (Planned { plan, answer_schema, joined: Vec::new(), derivation: None }, windows)
            }
            _ => {
                return Err(Failure::Permanent(
                    "give either `sql` or `program`; docs/api.md has the shapes".to_owned(),
                ));
            }
        };
        match windows {
            Some(windows) => {
                let (plan, made) = self.continuous.make_continuous(windows, job, planned.plan).await?;
                (planned.plan, *pin) = (plan, Some(made));
                self.copy_joined(&planned.plan, std::mem::take(&mut planned.joined)).await.map(|()| planned)
            }
            None if planned.plan.options.name.is_none() && planned.plan.options.since.is_none() => Ok(planned),
            None => Err(Failure::Permanent("only a job over a stream's windows takes a name or since".to_owned())),
        }
    }

    async fn plan_statement(
        &self,
        user: &str,
        session: &Session,
        text: String,
        mut options: Options,
        former: Option<&Plan>,
    ) -> Result<(Planned, Option<WindowRequest>), Failure> {
        let Translation { sql, change, explanation } =
            self.translate(user, session, text.clone(), &mut options).await?;
        let mut request = self.request(user, sql, options)?;
        if let Some(former) = former {
            request.former_now = Some(former.now());
            request.edition = former.planner.edition;
        }
        // Checking the clock can wait for a peer, or fail, so other queries make do with this node's.
        if sql::may_read_the_clock(&request.sql) {
            request.submitted = self.continuous.cluster_clock.date().await?;
        }
        let (mut planned, windows) = self.with_tables(request, session, plan_query).await?;
        if !matches!(&planned.plan.work, Work::Sql(sql) if *sql == text) {
            planned.plan.statement = Some(abridge(text, LISTED_TEXT_BYTES_MAX));
        }
        if explanation.is_some() {
            if windows.is_some() {
                let why =
                    "Not supported: EXPLAIN ANALYZE of a query that never ends; run it, and see `firstlight progress`";
                return Err(Failure::Permanent(why.to_owned()));
            }
            (planned.plan.explanation, planned.answer_schema) = (explanation, Some(analysis::schema()));
        }
        if let Some(mut change) = change {
            share_quota(&mut change, self.catalog.saved_bytes_max, planned.plan.reducers);
            if planned.plan.options.output.is_some() {
                planned.answer_schema = Some(table_report(&change, 0).schema());
            }
            planned.plan.is_private |= !change.temporary.is_empty();
            planned.plan.change = Some(Box::new(change));
        }
        Ok((planned, windows))
    }

    /// A query as it is, or the query that stands for another statement.
    async fn translate(
        &self,
        user: &str,
        session: &Session,
        sql: String,
        options: &mut Options,
    ) -> Result<Translation, Failure> {
        if !CatalogStatement::may_be(&sql) {
            return Ok(Translation { sql, change: None, explanation: None });
        }
        let Planner { catalog, records, pool, .. } = self;
        Box::pin(Translator { planner: self, catalog, records, pool, user, session }.translate(sql, options)).await
    }

    /// Gives a continuous query its own copy of the rows that it joins to.
    async fn copy_joined(&self, plan: &Plan, joined: Vec<JoinedRows>) -> Result<(), Failure> {
        let statement = Statement::new(&plan.user, &plan.work.to_string());
        for rows in joined {
            let (store, plan) = (self.records.store().clone(), plan.clone());
            let copy = move || joined::copy(&store, &plan, &rows);
            let copying = self.pool.run_reading(Priority::Quick, statement.account(&self.pool, None), true, copy);
            statement.unless_quarantined(&self.records, copying).await?;
        }
        // Windows are final, so no check may be left for later.
        self.catalog.confirm(plan, SourceCheck::Pending).await?;
        self.catalog.confirm(plan, SourceCheck::BesideScan).await
    }

    /// What a planner needs to know of a submit, and of the cluster.
    fn request(&self, user: &str, sql: String, mut options: Options) -> Result<Request, Failure> {
        check_options(&options)?;
        options.seed.get_or_insert_with(|| self.choose_seed());
        let members = self.membership.members();
        let threads = members.iter().map(|member| member.threads).sum();
        Ok(Request {
            sql,
            user: user.to_owned(),
            submitted: Utc::now(),
            former_now: None,
            edition: SqlEdition::LATEST,
            options,
            placement: members.placement(),
            threads,
            skip_planning_sample: false,
            skip_constants: false,
        })
    }

    /// Jobs that run together get one seed, on whichever node they start, so that their first blocks are the same and
    /// are decoded once. A job that runs alone has nothing to share, and gets a sample of its own.
    fn choose_seed(&self) -> u64 {
        let period = Utc::now().timestamp() as u64 / SHARED_SEED_LIFE.as_secs();
        let seed = if (self.is_busy)() { mix(0, period) } else { rand::random() };
        // Clients that read numbers as doubles must be able to repeat the seed.
        seed >> 32
    }

    /// Runs `planner` on a query and the latest versions of the tables that it names. Also returns the windows that the
    /// query asks for, if it is continuous.
    async fn with_tables<T: Send + 'static>(
        &self,
        request: Request,
        session: &Session,
        planner: fn(&Request, &LatestTables) -> Result<T, Failure>,
    ) -> Result<(T, Option<WindowRequest>), Failure> {
        let mut attempts = 0;
        loop {
            let mut pins = Vec::new();
            let failure = match Box::pin(self.try_with_tables(request.clone(), session, planner, &mut pins)).await {
                Ok(planned) => return Ok(planned),
                Err(failure) => failure,
            };
            // Planning reads some blocks, whose files may have gone since their table was last checked.
            attempts += 1;
            if attempts > RESUBMITS_MAX || self.catalog.succession(&failure, pins).await != Succession::Replaced {
                return Err(failure);
            }
        }
    }

    /// One attempt at that. It notes in `pins` the versions that it uses.
    async fn try_with_tables<T: Send + 'static>(
        &self,
        request: Request,
        session: &Session,
        planner: fn(&Request, &LatestTables) -> Result<T, Failure>,
        pins: &mut Vec<PinnedTable>,
    ) -> Result<(T, Option<WindowRequest>), Failure> {
        let (names, window_call) = self.sources(&request.user, request.sql.clone()).await?;
        let look_up = || async {
            let Resolved { mut latest, views, names } = self.catalog.resolve(&names, &request.user, session).await?;
            let sql = sql::with_views(&request.sql, views.iter().map(|(name, view)| (&**name, &*view.sql)));
            let mut script = Request { sql, ..request.clone() };
            if views.iter().any(|(_, view)| sql::may_read_the_clock(&view.sql)) {
                script.submitted = self.continuous.cluster_clock.date().await?;
            }
            if names.iter().any(|name| name == sql::SYSTEM_JOBS) {
                if window_call.is_some() {
                    return Err(Failure::Permanent(
                        "Not supported: a continuous query that joins system.jobs".to_owned(),
                    ));
                }
                let viewer = Viewer { user: &request.user, is_administrator: session.is_administrator };
                latest.add_private(
                    sql::SYSTEM_JOBS,
                    Box::pin(history::table(&self.records, &self.catalog, viewer)).await?,
                );
            }
            self.catalog.add_id_samples(&mut latest, &script.sql).await;
            self.continuous.add_tables(&script, &names, &mut latest.tables).await.map(|()| (script, latest))
        };
        let (request, mut latest) = Box::pin(retry_briefly(look_up)).await?;
        let statement = Statement::new(&request.user, &request.sql);
        let account = statement.account(&self.pool, None);
        pins.extend(latest.tables.iter().map(|(name, table)| table.pin(name)));
        let windows = window_call.map(|call| self.continuous.windows_of_query(call));
        let windows = OptionFuture::from(windows).await.transpose()?;
        if let Some(windows) = &windows {
            self.continuous.refuse_live_tables(&latest.tables).await?;
            let windowed = sql::table_of_a_window(windows.stream.schema_for(&request.sql))?;
            latest.tables.insert(sql::WINDOWED.to_owned(), windowed);
        }

        let may_wait = latest.tables.values().any(|table| table.is_remote());
        let (latest, store_waits) = (Arc::new(latest), Arc::new(Notify::new()));
        let plan = async |skip_planning_sample, skip_constants| {
            let request = Request { skip_planning_sample, skip_constants, ..request.clone() };
            let (latest, store_waits) = (latest.clone(), store_waits.clone());
            let turn = self.turns.turn(&self.pool, &request.user, request.submitted, may_wait).await;
            let priority = turn.priority();
            let task = move || {
                turn.run(|| budget::within(PLANNING_TIME_MAX, || planner(&request, &latest)))?.ok_or_else(too_large)?
            };
            let on_wait = move || store_waits.notify_waiters();
            let planning = self.pool.run_reading_watched(priority, account.clone(), may_wait, on_wait, task);
            statement.unless_quarantined(&self.records, planning).await
        };
        // A hedged request: if the planning sample is slow to come, a second attempt that skips it races the first.
        let without_sample = async {
            sleep(CACHED_SAMPLE_TIMEOUT).await;
            if !objects::is_backed_up() {
                sleep(PLANNING_SAMPLE_TIMEOUT - CACHED_SAMPLE_TIMEOUT).await;
            }
            _ = timeout(BUSY_PLANNER_TIMEOUT, store_waits.notified()).await;
            plan(true, false).await
        };
        // A submit must be accepted while the store is away, so a last attempt reads nothing at all.
        let without_reading = async {
            sleep(CONSTANTS_TIMEOUT).await;
            store_waits.notified().await;
            plan(true, true).await
        };
        let planned = tokio::select! {
            planned = plan(false, false) => planned,
            planned = without_sample, if may_wait => planned,
            planned = without_reading, if may_wait => planned,
        };
        Ok((planned?, windows))
    }
}

impl QueryPlanner for Planner {
    async fn explain_query(
        &self,
        user: &str,
        session: &Session,
        sql: String,
        options: Options,
    ) -> Result<String, Failure> {
        let request = self.request(user, sql, options)?;
        Ok(self.with_tables(request, session, |request, latest| sql::explain(request, &latest.tables)).await?.0)
    }

    async fn describe_query(&self, user: &str, session: &Session, sql: String) -> Result<sql::Description, Failure> {
        let request = self.request(user, sql, Options::default())?;
        match self.with_tables(request, session, |request, latest| sql::describe(request, &latest.tables)).await? {
            (description, None) => Ok(description),
            (_, Some(_)) => Err(Failure::Permanent(
                "Not supported here: a continuous query never ends. Start it with `firstlight sql --name NAME`, \
                 and its windows can be read from the table of that name"
                    .to_owned(),
            )),
        }
    }

    async fn column_meanings(&self, user: &str, session: &Session, sql: String) -> Result<ColumnMeanings, Failure> {
        let request = self.request(user, sql, Options::default())?;
        Ok(self.with_tables(request, session, |request, latest| sql::column_meanings(request, &latest.tables)).await?.0)
    }

    async fn sources(&self, user: &str, sql: String) -> Result<(Vec<String>, Option<WindowCall>), Failure> {
        let statement = Statement::new(user, &sql);
        // Even parsing runs on the pool, and under quarantine: a hostile statement can be slow, or overflow the stack.
        let turn = self.turns.turn(&self.pool, user, Utc::now(), false).await;
        let (priority, account) = (turn.priority(), statement.account(&self.pool, None));
        let parsing = self.pool.run_task(priority, account, move || turn.run(|| sql::sources(&sql)));
        statement.unless_quarantined(&self.records, parsing).await
    }
}

fn plan_query(request: &Request, latest: &LatestTables) -> Result<Planned, Failure> {
    let mut planned = sql::plan_in_full(request, &latest.tables)?;
    latest.admit(&mut planned.plan).map(|()| planned)
}

fn too_large() -> Failure {
    Failure::Permanent(format!("The query is too large: it takes over {PLANNING_TIME_MAX:?} to plan. Split it up"))
}

fn check_options(options: &Options) -> Result<(), Failure> {
    let complaint = if options.maps.is_some_and(|maps| !(1..=MAPS_MAX).contains(&maps)) {
        format!("maps must be from 1 to {MAPS_MAX}")
    } else if options.reducers.is_some_and(|reducers| !(1..=Request::REDUCERS_MAX).contains(&reducers)) {
        format!("reducers must be from 1 to {}", Request::REDUCERS_MAX)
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
