//! The `firstlight` command: runs a node, and is the command-line client and administration tool of a cluster.
//!
//! Results go to standard output, and all else to standard error. The exit code is 0 for success, 1 for an error, 2 for
//! a command that is not understood, and 130 if Ctrl-C cut the work short.

mod allocator;
mod catalog;
mod cluster;
mod connect;
mod demo;
mod generate;
mod hybrid_allocator;
mod jobs;
mod machine;
mod manifest;
mod mapreduce;
mod node;
mod nodes;
mod output;
mod paths;
mod query;
mod recent_blocks;
mod restart;
mod send;
mod settings;
mod shell;
mod signals;
mod sink;
mod spare_blocks;
mod stream;
mod text_flags;
mod token;

use std::io;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use firstlight_model::api::Event;
use tokio::runtime;

use crate::connect::Remote;
use crate::output::PrintFormat;
use crate::query::QueryArguments;

/// SQL over big tables, with estimates at once that tighten until they are exact.
#[derive(Parser)]
#[command(name = "firstlight", version, max_term_width = 120)]
#[command(after_help = "Start here:
  firstlight demo
  firstlight sql --table scans=data/scans \"SELECT depot, count(*) FROM scans GROUP BY depot\"")]
enum Command {
    /// Run a query, and watch its estimates tighten. Ctrl-C stops it and keeps the last one
    #[command(after_help = "Examples:
  firstlight sql --table scans=data/scans \"SELECT depot, count(*) FROM scans GROUP BY depot\"
  firstlight sql --cluster http://127.0.0.1:7401 --until-error 2% \"SELECT avg(charge) FROM scans\"
  firstlight sql --name busy \"SELECT depot, count(*) FROM TUMBLE(scans, scan_time, INTERVAL '1 minute') GROUP BY depot\"
  firstlight sql --format csv - < report.sql > report.csv")]
    Sql {
        /// How to print the answers
        #[arg(long, value_enum, default_value_t = PrintFormat::Table)]
        format: PrintFormat,
        #[command(flatten)]
        query: QueryArguments,
    },
    /// Type one query after another, with history and completion
    #[command(
        after_help = "Examples:\n  firstlight shell --table scans=data/scans\n  firstlight shell --cluster cluster"
    )]
    Shell(shell::Shell),
    /// Run a Hadoop Streaming job, and watch its result so far. With no cluster, it runs by itself
    #[command(after_help = "Example:
  firstlight mapreduce --input books --output counts --file count.awk --file sum.awk \\
      --mapper 'awk -f count.awk' --combiner 'awk -f sum.awk' --reducer 'awk -f sum.awk'")]
    Mapreduce {
        /// How to print the answers
        #[arg(long, value_enum, default_value_t = PrintFormat::Table)]
        format: PrintFormat,
        #[command(flatten)]
        job: mapreduce::MapReduce,
    },
    /// Show how a query would run, without running it
    Explain(QueryArguments),
    /// Attach to a job, and show what `sql` would. Ctrl-C leaves it running
    Watch {
        /// The job's id or name, from `firstlight jobs`
        job: String,
        /// Leave out the windows up to the one with this number
        #[arg(long, value_name = "SEQ", default_value_t = 0)]
        after: u64,
        #[command(flatten)]
        remote: Remote,
        /// How to print the answers
        #[arg(long, value_enum, default_value_t = PrintFormat::Table)]
        format: PrintFormat,
    },
    /// List a cluster's jobs
    Jobs {
        /// How many of the newest ended jobs to list, beside all that are running
        #[arg(long, default_value_t = 1000, value_name = "N")]
        limit: usize,
        #[command(flatten)]
        remote: Remote,
    },
    /// Show how far a job has got: its maps, its reducers, its spills and its recoveries
    Progress {
        /// The job's id, from `firstlight jobs`
        job: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// List a cluster's nodes, with their load
    Nodes(Remote),
    /// Have a node hand its work to the others, and exit
    Drain {
        /// The node's name, from `firstlight nodes`
        node: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Print what a job's commands have written to standard error
    #[command(alias = "logs")]
    Log {
        /// The job's id, from `firstlight jobs`
        job: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Stop a job at its last estimate
    Cancel {
        /// The job's id or name, from `firstlight jobs`
        job: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Add and list a cluster's tables
    #[command(subcommand)]
    Table(catalog::TableCommand),
    /// Create, feed, list and drop a cluster's streams
    #[command(subcommand)]
    Stream(stream::StreamCommand),
    /// Send a continuous query's windows to a Kafka topic or a webhook
    #[command(subcommand)]
    Sink(sink::SinkCommand),
    /// Make, list and revoke the tokens of a cluster's users
    #[command(subcommand)]
    Token(token::TokenCommand),
    /// Start, stop and inspect a cluster, on this machine or on Ray
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one node, logging to standard error at the level in FIRSTLIGHT_LOG. SIGTERM drains it; Ctrl-C stops it
    #[command(args_override_self = true, arg = settings::file_option())]
    Node(firstlight_node::Settings),
    /// Fail if `node` could not start on this machine with these options. A node may be running meanwhile
    #[command(hide = true, args_override_self = true, arg = settings::file_option())]
    CheckNode(firstlight_node::Settings),
    /// Run a private node for the parent process: print its URL and token, and exit when standard input closes
    #[command(hide = true)]
    Embedded,
    /// Print the reference to a node's settings, in Markdown
    Settings,
    /// Print a script that adds tab completion for this command to your shell
    #[command(after_help = "Example:\n  source <(firstlight completions bash)")]
    Completions {
        /// The shell to complete for
        shell: clap_complete::Shell,
    },
    /// Write a month of made-up shipment scans, and their depots, as Parquet
    #[command(after_help = "Example:\n  firstlight generate --rows 100000000 --out data")]
    Generate(generate::Dataset),
    /// See it work: generate data, start four nodes, run a query, and clean up
    Demo {
        /// How many scans [default: what suits the machine]
        #[arg(long, value_name = "N")]
        rows: Option<u64>,
        /// Then keep the nodes and their web page running, with a live stream and a continuous query, until Ctrl-C
        // Leaves a cluster to explore; the gain was not measured, and no journal entry covers it. Off so that the demo
        // ends and cleans up by itself. Turn it on to try the web page or a stream.
        #[arg(long)]
        stay: bool,
    },
}

impl Command {
    async fn run(self) -> Result<ExitCode> {
        match self {
            Command::Sql { format, query } => return query.run(format).await,
            Command::Mapreduce { format, job } => return job.run(format).await,
            Command::Shell(shell) => return shell.run().await,
            Command::Explain(query) => return query.explain().await,
            Command::Watch { job, after, remote, format } => return query::watch(&job, after, &remote, format).await,
            Command::Generate(dataset) => return dataset.run(),
            Command::Demo { rows, stay } => return demo::run(rows, stay).await,
            Command::Stream(command) => return command.run().await,
            Command::Jobs { limit, remote } => jobs::list(limit, &remote).await?,
            Command::Progress { job, remote } => jobs::progress(&job, &remote).await?,
            Command::Nodes(remote) => nodes::list(&remote).await?,
            Command::Drain { node, remote } => nodes::drain(&node, &remote).await?,
            Command::Log { job, remote } => jobs::log(&job, &remote).await?,
            Command::Cancel { job, remote } => jobs::cancel(&job, &remote).await?,
            Command::Table(command) => command.run().await?,
            Command::Sink(command) => command.run().await?,
            Command::Token(command) => command.run().await?,
            Command::Settings => output::print(settings::reference())?,
            Command::Completions { shell } => {
                // The generator panics if it cannot write, as to a pipe that has closed.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Command::command(), "firstlight", &mut script);
                output::print([String::from_utf8(script)?])?;
            }
            Command::Cluster(command) => command.run().await?,
            Command::Node(settings) => node::serve(settings).await?,
            Command::CheckNode(settings) => node::check(settings).await?,
            Command::Embedded => node::serve_parent().await?,
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Builds the async runtime. A command that is only a client gets a single-threaded one, because the time to start
    /// threads would add to the wait for the first estimate.
    fn runtime(&self) -> io::Result<runtime::Runtime> {
        let compute_threads = match self {
            Command::Node(settings) => settings.threads.unwrap_or_else(machine::cores),
            Command::Sql { query, .. } | Command::Explain(query) if query.is_local() => machine::cores(),
            Command::Embedded => machine::cores(),
            Command::Shell(shell) if shell.is_local() => machine::cores(),
            // The prompt blocks its thread, while the client must go on following the cluster's members.
            Command::Shell(_) => 1,
            Command::Mapreduce { job, .. } if job.is_local() => machine::cores(),
            _ => return runtime::Builder::new_current_thread().enable_all().build(),
        };
        // A node has a separate compute pool. The runtime's threads only do network I/O, so a few suffice.
        let workers = compute_threads.div_ceil(2).clamp(2, 8);
        // A runtime thread may drop the last reference to a job, and freeing a deep plan recurses, so stacks are large.
        runtime::Builder::new_multi_thread()
            .worker_threads(workers as usize)
            .thread_stack_size(firstlight_node::STACK_BYTES)
            .enable_all()
            .build()
    }
}

fn main() -> ExitCode {
    let command = match settings::expand_config_file(std::env::args_os().collect()) {
        Ok(words) => Command::parse_from(words),
        Err(error) => return report(&error, false),
    };
    if let Command::Node(settings) = &command {
        allocator::share_one_heap_if_small(settings.memory);
    }
    let prints_events = matches!(
        command,
        Command::Sql { format: PrintFormat::Jsonl, .. }
            | Command::Mapreduce { format: PrintFormat::Jsonl, .. }
            | Command::Watch { format: PrintFormat::Jsonl, .. }
    );
    let outcome = command.runtime().map_err(Into::into).and_then(|runtime| {
        let is_node = matches!(command, Command::Node(_));
        let outcome = runtime.block_on(command.run());
        if is_node {
            // A thread that is still waiting on the runtime, as a table writer may be, would panic if it shut down.
            std::mem::forget(runtime);
            return outcome;
        }
        // Do not wait for blocking tasks: one may be reading standard input, which need never close.
        runtime.shutdown_background();
        outcome
    });
    outcome.unwrap_or_else(|error| report(&error, prints_events))
}

/// Prints an error, also as a JSON event if the command prints events, and returns the exit code.
fn report(error: &anyhow::Error, prints_events: bool) -> ExitCode {
    // A broken pipe means that a reader such as `head` has all that it wants, which is not a failure.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    output::print_error(error);
    // A cancelled job's `stopped` has ended its events already.
    if prints_events && !error.is::<query::Cancelled>() {
        // The error is already on standard error, so a failure to print it here loses nothing.
        output::print(serde_json::to_string(&Event::<()>::error(format!("{error:#}")))).ok();
    }
    ExitCode::FAILURE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_options_are_consistent() {
        Command::command().debug_assert();
    }

    #[test]
    fn a_query_may_open_with_a_comment_but_a_mistyped_option_is_no_query() {
        assert!(Command::try_parse_from(["firstlight", "sql", "-- late\nSELECT 1", "--blocking"]).is_ok());
        assert!(Command::try_parse_from(["firstlight", "sql", "--blockin"]).is_err());
    }
}
