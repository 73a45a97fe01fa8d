//! `firstlight stream`: the streams that a cluster takes records into.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use firstlight_model::stream::{StreamDefinition, StreamStatus};
use humantime::parse_duration;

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
        /// The stream's columns
        #[arg(long, value_name = "\"col TYPE, ...\"")]
        schema: String,
        /// The TIMESTAMP column that says when each record happened
        #[arg(long, value_name = "COL")]
        time: String,
        /// How far out of order a record may be, and still count in its window
        #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
        lateness: Duration,
        /// How many partitions the stream's log has [default: 4]
        #[arg(long, value_name = "N", conflicts_with = "topic")]
        partitions: Option<u32>,
        /// Read this existing Kafka topic, which has one JSON object in each message
        #[arg(long)]
        topic: Option<String>,
        /// How far ahead of its arrival a record may be dated, and not be marked `future` [default: 1m]
        #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
        ahead: Option<Duration>,
        /// How long the whole stream must be silent before the watermark moves on to the present [default: 5s, and
        /// after old records as much longer as they were old]
        #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
        idle: Option<Duration>,
        /// How far back a new query can start [default: 7days]
        #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
        history: Option<Duration>,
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
    },
}

impl StreamCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let printed = match self {
            StreamCommand::Create { name, remote, schema, time, lateness, partitions, topic, ahead, idle, history } => {
                let ahead = ahead.unwrap_or_else(StreamDefinition::default_ahead);
                let history = history.unwrap_or_else(StreamDefinition::default_history);
                let definition = StreamDefinition { schema, time, lateness, partitions, topic, ahead, idle, history };
                let stream = remote.client()?.create_stream(&name, &definition).await?;
                warn(&stream);
                let partitions = counted(stream.partitions.len() as u64, "partition");
                output::print([format!("Created the stream {}, with {partitions}.", stream.name)])
            }
            StreamCommand::Send { name, remote, resume } => {
                return send(&remote.client()?, &name, resume.unwrap_or_default()).await;
            }
            StreamCommand::List { remote } => {
                let streams = remote.client()?.streams().await?;
                streams.iter().for_each(warn);
                let names = ["stream", "partitions", "on time", "late", "future", "rejected", "lag", "watermark"];
                output::print(Table::new(names, streams.iter().map(row).collect()).lines())
            }
            StreamCommand::Recover { name, id, remote } => {
                let stream = remote.client()?.recover_stream(&name, &id).await?;
                warn(&stream);
                let name = stream.name;
                output::print([format!("Recovered the stream {name}. Its table is catching up with its log.")])
            }
            StreamCommand::Drop { name, remote } => {
                remote.client()?.drop_stream(&name).await?;
                output::print([format!("Dropped the stream {name}.")])
            }
        };
        printed.map(|()| ExitCode::SUCCESS)
    }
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
    [&[Cell::text(name)], &counts[..], &[lag.map_or(Cell::Number("?".into()), count), Cell::text(&watermark)]].concat()
}
