//! Hosts users' programs on this node: plans them, stores their files and logs, and gives them threads to run on.
//!
//! | Key in the shared store | Holds | Written |
//! | --- | --- | --- |
//! | `files/DIGEST` | the files that were sent with a job, as one of the [`blobs`] | before the plan that names them |
//! | `logs/JOB/TIME-RANDOM` | what one task wrote to standard error | before the task counts as done |
//! | `sound-inputs/JOB/ROLE` | an input on which a continuous job's command has succeeded | before the task counts as done |

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use chrono::{SecondsFormat, Utc};
use firstlight_compute::Program;
use firstlight_compute::budget::{self, Account};
use firstlight_compute::runs::RunStore;
use firstlight_compute::windows::PaneProgram;
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Code, Commands, Failure, JobId, Plan, Source, UserProgram, Work};
use firstlight_programs::{Files, Host, Reader, Registry, Setup, WriteRules};
use firstlight_sql::{Request, Tables};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::tables::Table;
use firstlight_storage::tables::root_of;
use futures::{Stream, StreamExt};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::cluster::blobs;
use crate::cluster::catalog::{Catalog, LatestTables};
use crate::cluster::records::{log_prefix, sound_inputs_prefix};
use crate::jobs::job::Job;
use crate::scheduler::{Pool, Priority};
use crate::settings::Settings;

/// Where programs' files are in the shared store.
pub(crate) const FILES: &str = "files";

/// The most that one node adds to one job's log.
const LOG_BYTES_MAX: usize = 16 << 20;

const LOG_READS_AT_ONCE: usize = 16;

/// What this node provides to users' programs.
pub(crate) struct Hosting {
    /// As many threads again as the node has for queries. Each mostly waits for a child process, which does the
    /// computing.
    pub(crate) pool: Pool,
    /// The Rust programs that are linked into this binary.
    registry: Registry,
    scratch: PathBuf,
    /// The rules for every job's commands, but for those of the tables.
    write_rules: WriteRules,
    allows_untraced_commands: bool,
    node_name: String,
    stopping: CancellationToken,
    run_store: RunStore,
    store: SharedStore,
}

impl Hosting {
    /// `pool` is for users' programs alone. Removes the scratch files that the node's last incarnation left.
    pub(crate) fn open(
        settings: &Settings,
        registry: Registry,
        pool: Pool,
        run_store: RunStore,
        store_root: &SharedStore,
        store: SharedStore,
        stopping: CancellationToken,
    ) -> std::io::Result<Hosting> {
        let scratch = std::path::absolute(&settings.dir)?.join("programs");
        // Files that cannot be removed are in nobody's way, since each task's folder has a new name.
        if let Err(error) = firstlight_programs::remove_task_folders(&scratch)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(%error, folder = %scratch.display(), "cannot remove old scratch files");
        }
        let embedded_logs = settings.cluster_dir.as_ref().map(|dir| dir.join("log"));
        let write_rules = WriteRules {
            read_only: store_root.folder().map(Path::to_owned).into_iter().chain(embedded_logs).collect(),
            writable: settings.allow_output.iter().chain([&scratch]).cloned().collect(),
        };
        Ok(Hosting {
            pool,
            registry,
            scratch,
            write_rules,
            allows_untraced_commands: settings.allow_untraced_commands,
            node_name: settings.name.clone(),
            stopping,
            run_store,
            store,
        })
    }

    /// Pins a program's input as it is now, stores its files, and plans it. `stream` is the input of a continuous job.
    pub(crate) async fn plan(
        &self,
        catalog: &Arc<Catalog>,
        mut program: UserProgram,
        files: BTreeMap<String, String>,
        request: Request,
        stream: Option<&firstlight_storage::streams::Stream>,
    ) -> Result<Plan, Failure> {
        if let Code::Commands(commands) = &mut program.code {
            refuse_nul_bytes(commands)?;
            commands.files = store_files(&self.store, files).await?;
        }
        let mut latest = LatestTables::default();
        let table = match (&program.input, stream) {
            (_, Some(stream)) => Arc::new(Table::without_rows((**stream.schema()).clone())?),
            (Source::Lines(path), None) => catalog.lines(path.clone()).await?,
            (input, None) => {
                let name = input.name().to_owned();
                let unknown =
                    || Failure::Permanent(format!("there is no table {name}; `firstlight table add` adds one"));
                latest = catalog.latest(vec![name.clone()]).await?;
                if let Some(stream) = latest.tables.keys().find(|other| **other != name) {
                    return Err(Failure::Permanent(format!(
                        "only SQL can read {name}, which the stream {stream} continues: add its files under another name"
                    )));
                }
                latest.tables.get(&name).cloned().ok_or_else(unknown)?
            }
        };
        // A combiner's result may depend on which records it sees together, and so on whether the sample is built yet.
        let has_combiner =
            matches!(&program.code, Code::Commands(it) if it.steps.iter().take(1).any(|step| step.combiner.is_some()));
        let mut plan = self.registry.plan(program, &table, &request)?;
        latest.admit(&mut plan)?;
        // A blocking job gives no early answers, so the sample would only cost it time.
        Ok(if request.options.blocking || has_combiner {
            plan
        } else {
            firstlight_sql::start_with_sample(plan, &request, &table)
        })
    }

    /// Loads a batch job's program. That runs users' code, and so happens on the programs' threads.
    pub(crate) async fn load(
        &self,
        catalog: &Catalog,
        job: &Job,
        account: Account,
        program: &UserProgram,
        tables: Tables,
    ) -> Result<Arc<dyn Program>, Failure> {
        let no_input = || Failure::Permanent("the job's plan has no input; submit it again".to_owned());
        let (files, setup) =
            self.prepare(catalog, job, program, tables.into_values().next().ok_or_else(no_input)?).await?;
        let (registry, program) = (self.registry.clone(), program.clone());
        self.pool.run_task(Priority::Quick, account, move || registry.load(&program, &files, setup)).await
    }

    /// Loads the program that a continuous job runs for each window. `table` has the columns of its stream.
    pub(crate) async fn load_per_window(
        &self,
        catalog: &Catalog,
        job: &Job,
        program: &UserProgram,
        table: Arc<Table>,
    ) -> Result<Arc<dyn PaneProgram>, Failure> {
        let (files, setup) = self.prepare(catalog, job, program, table).await?;
        Registry::load_per_window(program, &files, setup)
    }

    /// Fetches the job's files, and builds what its program may use of this node.
    async fn prepare(
        &self,
        catalog: &Catalog,
        job: &Job,
        program: &UserProgram,
        table: Arc<Table>,
    ) -> Result<(Files, Setup), Failure> {
        let store = &self.store;
        let files = match &program.code {
            Code::Commands(Commands { files: Some(digest), .. }) => {
                let gone = || Failure::Permanent("the job's files are gone from the store; submit it again".to_owned());
                decode(&blobs::get(store, &files_name(digest)).await?.ok_or_else(gone)?)?
            }
            _ => Files::new(),
        };
        let host = Arc::new(JobHost {
            job: job.id,
            node: self.node_name.clone(),
            ended: [job.ended.clone(), self.stopping.clone()],
            pool: self.pool.clone(),
            run_store: self.run_store.clone(),
            scratch: self.scratch.clone(),
            allows_untraced_commands: self.allows_untraced_commands,
            store: store.clone(),
            runtime: Handle::current(),
            logged_bytes: AtomicUsize::new(0),
        });
        let mut write_rules = self.write_rules.clone();
        write_rules.read_only.extend(catalog.added_tables().await?.iter().map(|table| root_of(&table.path).into()));
        let input = Reader::new(table, &program.input)?.scanning(&job.plan.scan);
        Ok((files, Setup { plan: job.plan.clone(), input, host, write_rules }))
    }
}

/// A job's log so far, the oldest entry first.
pub(crate) async fn log(store: SharedStore, job: JobId) -> Result<impl Stream<Item = Result<Bytes, Failure>>, Failure> {
    let keys = store.list(&log_prefix(job)).await?;
    let read = move |key: String| {
        let store = store.clone();
        async move { store.get(&key).await.map(Option::unwrap_or_default) }
    };
    Ok(futures::stream::iter(keys).map(read).buffered(LOG_READS_AT_ONCE))
}

/// A process's arguments and environment cannot hold a NUL. It is refused at the submit, since it would fail on every
/// node.
fn refuse_nul_bytes(commands: &Commands) -> Result<(), Failure> {
    let lines = commands.steps.iter().flat_map(|step| [&step.mapper, &step.reducer].into_iter().chain(&step.combiner));
    let variables = commands.environment.iter().flat_map(|(name, value)| [name, value]);
    match lines.chain(variables).find(|text| text.contains('\0')) {
        Some(text) => Err(Failure::Permanent(format!("{text:?} has a NUL in it; take that out"))),
        None => Ok(()),
    }
}

/// Stores the files that came with a submit, which are in base64, as one blob. Returns its digest, unless there are
/// none.
async fn store_files(store: &SharedStore, sent: BTreeMap<String, String>) -> Result<Option<String>, Failure> {
    if sent.is_empty() {
        return Ok(None);
    }
    let mut files = Files::new();
    for (name, text) in sent {
        // A name with a folder in it could be written outside the task's scratch folder.
        if name.contains('\0') || Path::new(&name).file_name() != Some(name.as_ref()) {
            return Err(Failure::Permanent(format!("{name:?} cannot name a file; give a name with no folder in it")));
        }
        let not_base64 = |error| Failure::Permanent(format!("the file {name} is not in base64: {error}"));
        let bytes = BASE64_STANDARD.decode(text).map_err(not_base64)?;
        files.insert(name, bytes.into());
    }
    let bytes = encode(&files);
    let digest = blake3::hash(&bytes).to_string();
    blobs::put(store, &files_name(&digest), bytes).await.map(|()| Some(digest))
}

/// The name of the blob that holds a job's files, if it has any.
pub(crate) fn files_of(plan: &Plan) -> Option<String> {
    let Work::Program(program) = &plan.work else { return None };
    let Code::Commands(commands) = &program.code else { return None };
    commands.files.as_deref().map(files_name)
}

fn files_name(digest: &str) -> String {
    format!("{FILES}/{digest}")
}

/// The services that one job's program gets from this node.
struct JobHost {
    job: JobId,
    node: String,
    /// Cancelled when the job ends, and when the node stops.
    ended: [CancellationToken; 2],
    pool: Pool,
    run_store: RunStore,
    scratch: PathBuf,
    allows_untraced_commands: bool,
    store: SharedStore,
    runtime: Handle,
    logged_bytes: AtomicUsize,
}

impl Host for JobHost {
    fn allows_untraced_commands(&self) -> bool {
        self.allows_untraced_commands
    }

    fn pause(&self) -> Result<(), Failure> {
        self.pool.yield_to_foreground()?;
        match self.ended.iter().any(CancellationToken::is_cancelled) {
            true => Err(Failure::Transient("the job has ended".to_owned())),
            false => Ok(()),
        }
    }

    fn log(&self, entry: String) {
        let before = self.logged_bytes.fetch_add(entry.len(), Relaxed);
        // The entry that crosses the limit is replaced by a notice, and later ones are dropped.
        let entry = match before + entry.len() {
            _ if before > LOG_BYTES_MAX => return,
            after if after > LOG_BYTES_MAX => "has logged all that it may for this job; the rest is left out",
            _ => entry.trim_end_matches('\n'),
        };
        let now = Utc::now();
        let text = format!("== {} {} {entry}\n", now.to_rfc3339_opts(SecondsFormat::Millis, true), self.node);
        // Keys sort by time, so listing them gives the log in order.
        let key = format!("{}/{:020}-{:08x}", log_prefix(self.job), now.timestamp_micros(), rand::random::<u32>());
        // A job is not worth failing for its log.
        if let Err(failure) = budget::block_on(&self.runtime, self.store.unless_away(self.store.put(&key, text.into())))
        {
            tracing::warn!(job = %self.job, %failure, "cannot add to the job's log");
        }
    }

    fn run_store(&self) -> &RunStore {
        &self.run_store
    }

    fn scratch(&self) -> PathBuf {
        self.scratch.clone()
    }

    fn store_sound_input(&self, role: &str, input: &[Bytes]) -> Result<(), Failure> {
        let key = format!("{}/{role}", sound_inputs_prefix(self.job));
        budget::block_on(&self.runtime, self.store.unless_away(self.store.put(&key, encode(&input))))
    }

    fn sound_input(&self, role: &str) -> Result<Option<Vec<Bytes>>, Failure> {
        let key = format!("{}/{role}", sound_inputs_prefix(self.job));
        match budget::block_on(&self.runtime, self.store.unless_away(self.store.get(&key))) {
            Err(Failure::Damaged(_)) => Ok(None),
            stored => stored?.map(|bytes| decode(&bytes)).transpose(),
        }
    }
}
