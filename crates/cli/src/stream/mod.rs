//! `firstlight stream`: the streams that a cluster takes records into.

mod options;

use std::io::{IsTerminal, stderr, stdin};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use firstlight_client::Client;
use firstlight_model::stream::{Resumed, StreamStatus};

use self::options::{AlterOptions, CreateOptions};
use crate::connect::Remote;
use crate::output::{self, Cell, Table, counted, grouped};
use crate::send::{Position, send};

/// What to do with streams.
#[derive(clap::Subcommand)]
pub enum StreamCommand {
    /// Create a stream. It is also a table, and so is NAME_rejected
    #[command(after_help = "Examples:
  firstlight stream create scans --schema \"scan_time TIMESTAMP, depot VARCHAR\" --time scan_time --lateness 10s
  firstlight stream create clicks --schema \"at TIMESTAMP, page VARCHAR\" --time at --lateness 1m --topic clicks")]
    Create {
        /// What queries will call it
        name: String,
        #[command(flatten)]
        remote: Remote,
        #[command(flatten)]
        options: Box<CreateOptions>,
    },
    /// Add columns to a stream, or change its lateness or its retention. Its records and its queries stay
    #[command(after_help = "Examples:
  firstlight stream alter scans --add-columns \"bay INTEGER, sorter VARCHAR\"
  firstlight stream alter scans --lateness 1m --retention 90days")]
    Alter {
        /// The stream
        name: String,
        #[command(flatten)]
        remote: Remote,
        #[command(flatten)]
        options: AlterOptions,
    },
    /// Let a stream that has stopped go on without what it has lost, and say what that is
    Resume {
        /// The stream
        name: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Send JSON lines from standard input. Each counts once, whichever nodes fail meanwhile
    #[command(after_help = "Example:\n  tail -F scans.jsonl | firstlight stream send scans")]
    Send {
        /// The stream
        name: String,
        #[command(flatten)]
        remote: Remote,
        /// Go on from where a send of the same input was cut short. That send printed the position
        // Stores the rest of an input without doubling its start (journal/bugs/clients-stream-send-stopped.md); the
        // time saved was not measured. Off because it needs an earlier send's position. Give it after a send is cut
        // short.
        #[arg(long, value_name = "POSITION")]
        resume: Option<Position>,
    },
    /// List the streams, and how far each has got
    List {
        #[command(flatten)]
        remote: Remote,
    },
    /// Take over a stream from a cluster that lost its etcd, once its folder has been moved to this cluster's
    #[command(after_help = "Example:
  mkdir -p /store/cluster-NEW/streams && mv /store/cluster-OLD/streams/* /store/cluster-NEW/streams
  firstlight stream recover scans 5f1c0e8a9b7d3c42")]
    Recover {
        /// The name that the stream had. Its folder holds the file NAME.definition
        name: String,
        /// The name of its folder, below streams/
        id: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Delete a stream and its tables. Its queries end, and a topic that it only read is left as it is
    Drop {
        /// The stream
        name: String,
        #[command(flatten)]
        remote: Remote,
        /// Do not ask first, even at a terminal
        #[arg(long)]
        yes: bool,
    },
}

impl StreamCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let printed = match self {
            StreamCommand::Create { name, remote, options } => {
                let stream = remote.client()?.create_stream(&name, &options.into_definition()?).await?;
                warn(&stream);
                let partitions = counted(stream.partitions.len() as u64, "partition");
                output::print([format!("Created the stream {}, with {partitions}.", stream.name)])
            }
            StreamCommand::Alter { name, remote, options } => {
                let stream = remote.client()?.alter_stream(&name, &options.into()).await?;
                output::print([format!("Altered the stream {}.", stream.name)])
            }
            StreamCommand::Resume { name, remote } => output::print(resume(&remote.client()?, &name).await?),
            StreamCommand::Send { name, remote, resume } => {
                return send(&remote.client()?, &name, resume.unwrap_or_default()).await;
            }
            StreamCommand::List { remote } => {
                let streams = remote.client()?.streams().await?;
                streams.iter().for_each(warn);
                let names =
                    ["stream", "partitions", "on time", "late", "future", "rejected", "lag", "watermark", "state"];
                output::print(Table::new(names, streams.iter().map(row).collect()).lines())
            }
            StreamCommand::Recover { name, id, remote } => {
                let stream = remote.client()?.recover_stream(&name, &id).await?;
                warn(&stream);
                let name = stream.name;
                output::print([format!("Recovered the stream {name}. Its table is catching up with its log.")])
            }
            StreamCommand::Drop { name, remote, yes } => {
                let client = remote.client()?;
                if !yes && stdin().is_terminal() && stderr().is_terminal() {
                    confirm_drop(&client.stream(&name).await?)?;
                }
                client.drop_stream(&name).await?;
                output::print([format!("Dropped the stream {name}.")])
            }
        };
        printed.map(|()| ExitCode::SUCCESS)
    }
}

async fn resume(client: &Client, name: &str) -> Result<Vec<String>> {
    let has_stopped = client.stream(name).await?.partitions.iter().any(|partition| partition.halted.is_some());
    let Resumed { lost } = client.resume_stream(name).await?;
    let heading = match (has_stopped, lost.is_empty()) {
        (true, _) => {
            format!("Resumed the stream {name}. Submit its continuous queries again. It has gone on without this:")
        }
        (false, true) => format!("The stream {name} has not stopped."),
        (false, false) => format!("The stream {name} is running. When it was last resumed, it went on without this:"),
    };
    Ok([heading].into_iter().chain(lost.iter().map(|what| format!("  {what}."))).collect())
}

/// Fails unless the stream has no record, or the person at the terminal agrees to lose them.
fn confirm_drop(StreamStatus { name, records, partitions, .. }: &StreamStatus) -> Result<()> {
    let records = records.rows() + records.rejected;
    if records == 0 && partitions.iter().all(|partition| partition.lag_messages == Some(0)) {
        return Ok(());
    }
    eprint!("The stream {name} has had {}. Delete it and its tables for good? [y/N] ", counted(records, "record"));
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "the stream {name} was not dropped");
    Ok(())
}

fn warn(stream: &StreamStatus) {
    let unknown_keys = (!stream.unknown_keys.is_empty()).then(|| stream.unknown_keys.warning());
    for warning in stream.warnings.iter().chain(&unknown_keys) {
        output::note(format!("warning: {}: {warning}", stream.name));
    }
}

fn row(StreamStatus { name, records, partitions, watermark, .. }: &StreamStatus) -> Vec<Cell> {
    let count = |count: u64| Cell::Number(grouped(&count.to_string()));
    let counts = [partitions.len() as u64, records.on_time, records.late, records.future, records.rejected].map(count);
    let lag = partitions.iter().map(|partition| partition.lag_messages).sum::<Option<u64>>();
    let watermark = watermark.map_or("-".to_owned(), |time| time.format("%F %T").to_string());
    let state = if partitions.iter().any(|partition| partition.halted.is_some()) { "stopped" } else { "running" };
    let progress = [lag.map_or(Cell::Number("?".into()), count), Cell::text(&watermark), Cell::text(state)];
    [&[Cell::text(name)], &counts[..], &progress].concat()
}
