//! Turns a job's stored plan into the [`Program`] that its maps and reducers run.
//!
//! Invariant: a program is built only from the plan and the table versions that the plan pins, so every node builds
//! the same one.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use firstlight_compute::budget::Account;
use firstlight_compute::runs::RunStore;
use firstlight_compute::windows::Windowed;
use firstlight_compute::{Program, ResultSpill};
use firstlight_model::profile::WorkPhase;
use firstlight_model::{Continuous, Failure, Work};
use firstlight_sql::{self as sql, Tables};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::Streams;
use firstlight_storage::tables::{SampleDesign, Table};
use tokio::runtime::Handle;

use crate::cluster::catalog::Catalog;
use crate::cluster::quarantine::Statement;
use crate::cluster::records::{JobRecords, lacks_text, rows_prefix};
use crate::jobs::hosting::Hosting;
use crate::jobs::job::Job;
use crate::jobs::joined;
use crate::jobs::sample_build::SampleBuild;
use crate::scheduler::{Pool, Priority};

/// What is needed to load a job's program, and the threads that will run it. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct ProgramLoader {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) store: SharedStore,
    pub(crate) run_store: RunStore,
    /// The threads that run SQL. Users' programs run on those of `hosting`.
    pub(crate) pool: Pool,
    pub(crate) hosting: Arc<Hosting>,
}

impl ProgramLoader {
    /// The job's program. The first call on this node loads it, and a failed load is tried again by the next.
    ///
    /// A continuous job waits for whatever keeps it from loading, unless its stream has been dropped.
    pub(crate) async fn program(&self, job: &Job) -> Result<Arc<dyn Program>, Failure> {
        match (self.try_program(job).await, &job.plan.continuous) {
            (Err(Failure::Permanent(why)), Some(continuous)) => {
                self.streams.get(continuous.stream).await.and(Err(Failure::Transient(why)))
            }
            (loaded, _) => loaded,
        }
    }

    /// Like [`Self::program`], but says if the failure is permanent, whatever the kind of job.
    pub(crate) async fn try_program(&self, job: &Job) -> Result<Arc<dyn Program>, Failure> {
        // Boxed, or every future that may have to load the program would have room for all that this takes.
        job.loaded().latest().program.get_or_try_init(|| Box::pin(self.load(job))).await.cloned()
    }

    /// Works out the columns of the job's answer from its inputs. A batch query is not loaded for this, because loading
    /// runs its subqueries, which may never end: a client must be able to watch a job that was cancelled.
    pub(super) async fn derive_schema(&self, job: &Job) -> Result<SchemaRef, Failure> {
        if job.plan.work.is_user_code() || job.plan.continuous.is_some() {
            return Ok(self.try_program(job).await?.schema());
        }
        self.schema_of_query(job).await
    }

    /// The account to which the job's working memory on this node is charged. Its tasks are metered as `phase`.
    pub(crate) fn account(&self, job: &Job, phase: WorkPhase) -> Account {
        let loaded = job.loaded();
        let open = || {
            let account = Statement::new(&job.plan.user, &job.plan.work.to_string()).account(&self.pool, Some(job.id));
            if job.plan.continuous.is_some() {
                account.for_continuous_job()
            } else {
                let (id, loaded, runtime) = (job.id, Arc::downgrade(&loaded), self.pool.runtime().clone());
                let unload = move || {
                    tracing::info!(job = %id, "unloading a job's program, since an older job needs the memory");
                    loaded.upgrade().inspect(|loaded| loaded.unload());
                };
                let seniority = (job.plan.submitted.timestamp_micros(), id);
                self.pool.helping(id, account).of_job(seniority, move || drop(runtime.spawn_blocking(unload)))
            }
        };
        loaded.latest().account.get_or_init(open).clone().metered_by(job.meter.of(phase))
    }

    /// The threads that run the job. Users' programs have their own, so that one that hangs holds up no query.
    pub(crate) fn pool_for(&self, job: &Job) -> &Pool {
        if job.plan.work.is_user_code() { &self.hosting.pool } else { &self.pool }
    }

    /// Builds the program afresh.
    async fn load(&self, job: &Job) -> Result<Arc<dyn Program>, Failure> {
        let tables = self.pinned_tables(job).await?;
        match (&job.plan.continuous, &job.plan.work) {
            (Some(continuous), _) => self.load_continuous(job, continuous, tables).await,
            (None, Work::Sql(_)) => self.load_query(job, tables).await,
            (None, Work::Program(program)) => {
                self.hosting.load(&self.catalog, job, self.account(job, WorkPhase::Load), program, tables).await
            }
            (None, &Work::Sample { ref table, seed, one_in, levels, ref key, ref pilot }) => {
                let (table, design) = (tables[table].clone(), SampleDesign { seed, one_in, levels, key: key.clone() });
                Ok(Arc::new(SampleBuild::new(job, table, design, pilot, self.store.clone())?))
            }
        }
    }

    /// The columns of a batch query's answer, found without running its subqueries.
    async fn schema_of_query(&self, job: &Job) -> Result<SchemaRef, Failure> {
        let plan = job.plan.clone();
        let tables = self.pinned_tables(job).await?;
        self.pool
            .run_task(Priority::QuickOf(job.id), self.account(job, WorkPhase::Load), move || {
                sql::schema_of_plan(&plan, &tables)
            })
            .await
    }

    /// The job's tables. Whatever needs them needs its query too, so this fails if that is lost.
    pub(super) async fn pinned_tables(&self, job: &Job) -> Result<Tables, Failure> {
        if lacks_text(&job.plan) {
            let why = format!("the text of job {} is lost from the shared store; run the query again", job.id);
            return Err(Failure::Permanent(why));
        }
        self.catalog.pinned(job.plan.sampled.iter().chain(&job.plan.whole).cloned().collect()).await
    }

    async fn load_query(&self, job: &Job, tables: Tables) -> Result<Arc<dyn Program>, Failure> {
        // Otherwise spellings that were all submitted before the first restart would each get their turn after it.
        let statement = Statement::new(&job.plan.user, &job.plan.work.to_string());
        if let Some(why) = statement.refusal_for_strikes(&self.records) {
            return Err(Failure::Permanent(why));
        }
        self.catalog.evict_superseded(&tables);
        let plan = job.plan.clone();
        let result_spill = ResultSpill {
            run_store: self.run_store.clone(),
            store: self.store.clone(),
            prefix: job.result_spill_prefix(),
            answer_prefix: rows_prefix(job.id),
            runtime: Handle::current(),
        };
        // Loading reads the tables that are joined whole, and so may wait for an object store.
        let may_wait = plan.whole.iter().any(|pin| tables[&pin.name].is_remote());
        let derivation = job.derivation.lock().take();
        let load = move || sql::load(&plan, &tables, &result_spill, derivation);
        self.pool.run_reading(Priority::Answer(job.id), self.account(job, WorkPhase::Load), may_wait, load).await
    }

    /// Wraps the code for one window in a program that runs it for every window. `tables` are those that it joins to.
    async fn load_continuous(
        &self,
        job: &Job,
        continuous @ &Continuous { stream, revision, windowing, .. }: &Continuous,
        mut tables: Tables,
    ) -> Result<Arc<dyn Program>, Failure> {
        let stream = Arc::new(self.streams.get(stream).await?.as_of(revision).await?);
        let per_window = match &job.plan.work {
            Work::Sql(sql) => {
                let may_wait = !tables.is_empty();
                tables.values_mut().for_each(|table| *table = joined::reading_copy(&self.store, &job.plan, table));
                sql::add_stream(&mut tables, &continuous.name, stream.schema_for(sql), stream.time_column())?;
                let (sql, plan) = (sql.clone(), job.plan.clone());
                let load = move || {
                    let program = sql::load_per_window(&sql, &plan, &tables, windowing)?;
                    Ok((program, sql::skipped_in_whole_tables(&plan, &tables, true)?))
                };
                let (program, skipped) = self
                    .pool
                    .run_reading(Priority::Answer(job.id), self.account(job, WorkPhase::Load), may_wait, load)
                    .await?;
                job.skipped_in_joined.get_or_init(|| skipped);
                program
            }
            Work::Program(program) => {
                let table = Arc::new(Table::without_rows((**stream.schema()).clone())?);
                self.hosting.load_per_window(&self.catalog, job, program, table).await?
            }
            Work::Sample { .. } => return Err(Failure::Permanent("a stream's windows have no sample".to_owned())),
        };
        Ok(Arc::new(Windowed::new(
            per_window,
            stream,
            Handle::current(),
            continuous,
            job.plan.reducers,
            self.run_store.clone(),
        )))
    }
}
