//! `firstlight sql`, `explain` and `watch`: the commands that plan or follow a query.

use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result, bail};
use firstlight_client::{Client, Events, Kind, Line};
use firstlight_model::api::{NewTable, RESUBMITTED, SampleOptions, SampleShare};
use firstlight_model::{Fraction, Options, OutputFormat, Since, TimeZone};
use futures::TryStreamExt;
use futures::future::{Fuse, FutureExt, try_join_all};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::connect::Remote;
use crate::output::{self, LayoutAdvice, PrintFormat, View};
use crate::signals::{INTERRUPTED, Signals};
use crate::text_flags::TextFlags;
use crate::{catalog, node, paths};

/// How often the elapsed time on the terminal is redrawn.
const TICK: Duration = Duration::from_millis(100);

/// The hint about Ctrl-C that is shown while following a job that this command started.
pub const STOP_HINT: &str = "Ctrl-C stops the job";

/// A query, and where and how to run it.
#[derive(clap::Args)]
pub struct QueryArguments {
    /// The query or other statement, or - to read it from standard input
    // SQL may open with a `--` comment.
    #[arg(value_name = "SQL", allow_hyphen_values = true, value_parser = not_an_option)]
    sql: String,
    #[command(flatten)]
    remote: Remote,
    /// The refresh period wanted. The first estimates come as soon as they can
    #[arg(long, value_name = "PERIOD", default_value = "1s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Stop once the intervals are this tight, such as 2%
    // Off by default: see `Options::until_error` in crates/model/src/plan.rs.
    #[arg(long, value_name = "SHARE", conflicts_with = "blocking")]
    until_error: Option<Fraction>,
    /// Write the exact answer into this new folder, which appears whole or not at all
    #[arg(long, value_name = "DIR", value_parser = paths::absolute, conflicts_with = "until_error")]
    output: Option<String>,
    /// How to write it: parquet, csv or jsonl
    #[arg(long, value_name = "FORMAT", default_value = "parquet", requires = "output")]
    output_format: OutputFormat,
    /// The zone whose days and hours the query uses, such as Asia/Tokyo [default: UTC]
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<TimeZone>,
    #[command(flatten)]
    continuous: ContinuousOptions,
    #[command(flatten)]
    tables: LocalTables,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(clap::Args)]
#[command(next_help_heading = "With no cluster")]
#[command(group = clap::ArgGroup::new("text").args(TextFlags::IDS).multiple(true).requires("table"))]
pub struct LocalTables {
    /// A table: a file, a folder that is read at any depth, or a glob. Parquet, CSV or JSON lines. May be repeated
    #[arg(long, value_name = "NAME=PATH", value_parser = parse_named_value, conflicts_with = "cluster")]
    table: Vec<(String, String)>,
    /// A text table's columns, in place of those that would be inferred. May be repeated
    #[arg(long, value_name = "NAME=\"col TYPE, ...\"", value_parser = parse_named_value, requires = "table")]
    schema: Vec<(String, String)>,
    /// Count and skip text records that cannot be parsed, instead of failing
    // Off by default: see `TableDefinition::skip_bad_records` in crates/model/src/api/tables.rs.
    #[arg(long, requires = "table")]
    skip_bad_records: bool,
    /// Read an Iceberg root at its newest metadata file, although its catalog may never have accepted that
    // Off by default: see `TableDefinition::newest_metadata` in crates/model/src/api/tables.rs.
    #[arg(long, requires = "table")]
    newest_metadata: bool,
    #[command(flatten)]
    text: TextFlags,
}

/// The options of a continuous job.
#[derive(clap::Args)]
#[command(next_help_heading = "Over a stream's windows")]
pub struct ContinuousOptions {
    /// What to call the job, and the table of its windows. If the same one already runs under that name, follow it
    #[arg(long)]
    name: Option<String>,
    /// Start in the past: how long ago, a time in UTC, or `start` [default: with the windows that are still open]
    #[arg(long, value_name = "WHEN")]
    since: Option<Since>,
}

impl ContinuousOptions {
    /// Returns `options` with these options filled in.
    pub fn added_to(&self, options: Options) -> Options {
        Options { name: self.name.clone(), since: self.since, ..options }
    }
}

/// Overrides for the planner.
#[derive(clap::Args)]
#[command(next_help_heading = "For measuring and checking")]
pub struct Tuning {
    /// Override the planner's number of maps
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    maps: Option<u32>,
    /// Override the planner's number of reducers
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    reducers: Option<u32>,
    /// Spread any table with more rows than this over the cluster, instead of reading it whole on every node
    #[arg(long, value_name = "N")]
    small_rows: Option<u64>,
    /// Fix the order in which blocks are read
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The classic batch run: combine once per map, send when the map ends, no early answers
    // Off by default: see `Options::blocking` in crates/model/src/plan.rs.
    #[arg(long)]
    blocking: bool,
    /// With --format jsonl, add what an outsider needs to recompute each early answer
    // Off by default: see `Options::receipt` in crates/model/src/plan.rs.
    #[arg(long)]
    receipt: bool,
    /// Compute everything, even what an earlier job has computed of the same data
    #[arg(long)]
    no_reuse: bool,
}

fn parse_named_value(text: &str) -> Result<(String, String), &'static str> {
    let pair = text.split_once('=').filter(|(name, value)| !name.is_empty() && !value.is_empty());
    pair.map(|(name, value)| (name.into(), value.into())).ok_or("put the table's name and = first, like scans=...")
}

/// Rejects a mistyped option, which `allow_hyphen_values` would otherwise accept as SQL. A query that opens with a `--`
/// comment always has a second line.
fn not_an_option(text: &str) -> Result<String, &'static str> {
    let is_option = text.len() > 1 && text.starts_with('-') && !text.contains('\n');
    if is_option { Err("there is no such option") } else { Ok(text.into()) }
}

impl QueryArguments {
    /// Runs the query, and shows its answers.
    pub async fn run(&self, format: PrintFormat) -> Result<ExitCode> {
        let sql = self.text()?;
        if self.is_local() && changes_catalog(&sql) {
            bail!(
                "with --table, or with no cluster named, the statement would run in a private node that ends with this \
                 command, and nothing would be saved. Name a cluster and give it the file with `firstlight table upload`, \
                 or write a query's rows with --output"
            );
        }
        let run = async |client: &Client, signals: &Signals| {
            let mut view = format.view(STOP_HINT);
            if self.is_local() {
                view = Box::new(LayoutAdvice::new(view, &client.tables().await?));
            }
            let events = client.submit(sql, self.options());
            follow(events, view.as_mut(), signals, OnInterrupt::Cancel(client)).await
        };
        self.tables.with_client(&self.remote, run).await
    }

    /// Prints how the query would run.
    pub async fn explain(&self) -> Result<ExitCode> {
        let sql = self.text()?;
        let explain = async |client: &Client, signals: &Signals| {
            let Some(explanation) = signals.unless_interrupted(client.explain(sql, self.options())).await else {
                return Ok(INTERRUPTED.into());
            };
            output::print([output::escaped(explanation?.text.trim_end())]).map(|()| ExitCode::SUCCESS)
        };
        self.tables.with_client(&self.remote, explain).await
    }

    /// Whether the query runs inside this process.
    pub fn is_local(&self) -> bool {
        self.tables.is_local(&self.remote)
    }

    fn text(&self) -> Result<String> {
        if self.sql == "-" {
            io::read_to_string(io::stdin()).context("could not read the query")
        } else {
            Ok(self.sql.clone())
        }
    }

    /// The job's options.
    fn options(&self) -> Options {
        let QueryArguments { every, until_error, output_format, time_zone, .. } = *self;
        let options = Options {
            every,
            until_error,
            output: self.output.clone(),
            output_format,
            time_zone,
            ..self.tuning.options()
        };
        self.continuous.added_to(options)
    }
}

impl Tuning {
    /// These options, and the defaults of the others.
    pub fn options(&self) -> Options {
        let Tuning { maps, reducers, small_rows, seed, blocking, receipt, no_reuse } = *self;
        Options { maps, reducers, small_rows, seed, blocking, receipt, reuse: !no_reuse, ..Options::default() }
    }
}

impl LocalTables {
    /// Whether to run with no cluster.
    pub fn is_local(&self, remote: &Remote) -> bool {
        !self.table.is_empty() || remote.named().is_none()
    }

    /// Does `work` with a client of the cluster, or of a private node that has these tables.
    pub async fn with_client(
        &self,
        remote: &Remote,
        work: impl AsyncFnOnce(&Client, &Signals) -> Result<ExitCode>,
    ) -> Result<ExitCode> {
        let signals = Signals::listen()?;
        if !self.is_local(remote) {
            return work(&remote.client()?, &signals).await;
        }
        let (node, client) = node::start_private(&signals).await?;
        let outcome = match signals.unless_interrupted(self.add_to(&client)).await {
            Some(Ok(())) => work(&client, &signals).await,
            Some(Err(error)) => Err(error),
            None => Ok(INTERRUPTED.into()),
        };
        node.shutdown().await;
        outcome
    }

    async fn add_to(&self, client: &Client) -> Result<()> {
        let is_table = |name: &String| self.table.iter().any(|(table, _)| table == name);
        if let Some((name, _)) = self.schema.iter().find(|(name, _)| !is_table(name)) {
            bail!("--schema names the table {name}, but no --table does");
        }
        let additions = self.table.iter().map(async |(name, path)| {
            let schema = self.schema.iter().find(|(table, _)| table == name).map(|(_, schema)| schema.clone());
            let mut definition = catalog::definition(path, schema, self.skip_bad_records, self.text.clone())?;
            definition.newest_metadata = self.newest_metadata;
            // Building a sample would cost more than the one query that could use it.
            let sampling = SampleOptions { sample: Some(SampleShare::Off), ..SampleOptions::default() };
            // A reset counts every file, even one that looks like a compaction of the others.
            let table = NewTable { definition, sampling, reset: true, ..NewTable::default() };
            anyhow::Ok(client.add_table(name, &table).await?)
        });
        try_join_all(additions).await.map(drop)
    }
}

/// Whether `sql` is a `CREATE`, a `DROP` or an `ALTER`.
pub fn changes_catalog(sql: &str) -> bool {
    use firstlight_sql::CatalogStatement::{self, Create, Drop, Rename};
    CatalogStatement::may_be(sql)
        && matches!(CatalogStatement::parse(sql), Ok(Create { .. } | Drop { .. } | Rename { .. }))
}

/// Follows an existing job. Ctrl-C leaves it running.
pub async fn watch(job: &str, after: u64, remote: &Remote, format: PrintFormat) -> Result<ExitCode> {
    let (events, signals) = (remote.client()?.watch_after(job, after), Signals::listen()?);
    follow(events, format.view("Ctrl-C detaches").as_mut(), &signals, OnInterrupt::Detach).await
}

/// What Ctrl-C does to the job that is being followed.
pub enum OnInterrupt<'a> {
    /// Cancels the job, and waits for its last estimate.
    Cancel(&'a Client),
    /// Leaves the job running.
    Detach,
}

/// The error of a command whose job was cancelled from elsewhere.
#[derive(Debug)]
pub struct Cancelled {
    job: String,
}

impl fmt::Display for Cancelled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "job {} was cancelled by someone else, before it had the answer that was asked for", self.job)
    }
}

/// Shows a job's events until it ends. A continuous job outlives its client, so Ctrl-C never stops one.
pub async fn follow(
    mut events: Events,
    view: &mut dyn View,
    signals: &Signals,
    mut on_interrupt: OnInterrupt<'_>,
) -> Result<ExitCode> {
    let mut ticks = interval_at(Instant::now() + TICK, TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut interrupt = pin!(signals.interrupted().fuse());
    let mut cancel = pin!(Fuse::terminated());
    // A job cannot be cancelled until `started` has given its id.
    let mut uncancelled_job: Option<String> = None;
    let (mut is_exact, mut has_ended) = (false, false);
    // The job's last event, if a cancel that did not come from here has cut short the answer that was asked for.
    let mut cancellation = None;
    // What to say of the job's tables below its answer. Only a job that is submitted again starts twice.
    let mut table_notes: Option<Vec<String>> = None;
    let outcome = loop {
        tokio::select! {
            line = events.try_next() => match line {
                Ok(Some(line)) => {
                    if line.kind() == Kind::Started {
                        uncancelled_job = line.job().map(String::from);
                        let resubmitted = table_notes.is_some().then(|| format!("Note: {RESUBMITTED}."));
                        let ages = line.as_of().iter().filter_map(|(name, as_of)| as_of.note(name));
                        table_notes = Some(resubmitted.into_iter().chain(ages).collect());
                    }
                    if line.is_continuous_start() {
                        on_interrupt = OnInterrupt::Detach;
                    }
                    is_exact = line.kind() == Kind::Final;
                    has_ended = is_exact || line.kind() == Kind::Stopped;
                    view.show(&line)?;
                    table_notes.iter().flatten().filter(|_| has_ended).for_each(output::note);
                    let is_ours = matches!(on_interrupt, OnInterrupt::Cancel(_));
                    cancellation = (is_ours && line.is_cancellation()).then_some(line);
                }
                Ok(None) if signals.is_interrupted() && !is_exact => return Ok(INTERRUPTED.into()),
                Ok(None) => match cancellation.as_ref().and_then(Line::job) {
                    Some(job) => bail!(Cancelled { job: job.into() }),
                    None => return Ok(ExitCode::SUCCESS),
                },
                Err(error) => break Err(error.into()),
            },
            () = &mut interrupt => view.stopping(),
            Err(error) = &mut cancel => break Err(error),
            // A tick between the last answer and the end of its stream would draw the estimate again.
            _ = ticks.tick(), if !has_ended => view.tick()?,
        }
        if signals.is_interrupted() && matches!(on_interrupt, OnInterrupt::Detach) {
            break Ok(INTERRUPTED.into());
        }
        // The cancel request is polled alongside the events, since the last estimate arrives among those.
        if let OnInterrupt::Cancel(client) = on_interrupt
            && let Some(job) = uncancelled_job.take_if(|_| signals.is_interrupted())
        {
            let request = async move { client.cancel(&job).await.with_context(|| format!("could not stop job {job}")) };
            cancel.set(request.fuse());
        }
    };
    view.leave()?;
    if let Some(job) = uncancelled_job.filter(|_| signals.is_interrupted()) {
        output::note(format!("The job goes on. To stop it: firstlight cancel {job}"));
    }
    outcome
}
