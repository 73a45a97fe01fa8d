//! The options of `stream create` and `stream alter`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use firstlight_model::stream::{Alteration, EpochUnit, MessageFormat, StreamDefinition, TopicStart, parse_retention};
use humantime::parse_duration;

#[derive(clap::Args)]
pub struct CreateOptions {
    /// The stream's columns. A nested one is a STRUCT(name TYPE, ...) or a TYPE[]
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
    /// Read this existing Kafka topic, which has one record in each message
    #[arg(long)]
    topic: Option<String>,
    /// Where to start in the topic: earliest, latest, a time, or how long ago [default: earliest]
    #[arg(long, value_name = "WHERE", requires = "topic")]
    from: Option<TopicStart>,
    /// The format of the topic's messages [default: json, or avro with --avro-schema]
    #[arg(long, value_name = "json|avro", requires = "topic")]
    format: Option<MessageFormat>,
    /// The schema of Avro messages that have no header from a schema registry
    #[arg(long, value_name = "FILE", requires = "topic")]
    avro_schema: Option<PathBuf>,
    /// How far ahead of its arrival a record may be dated, and not be marked `future` [default: 1m]
    #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
    ahead: Option<Duration>,
    #[command(flatten)]
    alterable: AlterableOptions,
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true).args(CHANGES))]
pub struct AlterOptions {
    /// More columns. They are null in earlier records, and queries that are running do not get them
    #[arg(long, value_name = "\"col TYPE, ...\"")]
    add_columns: Option<String>,
    /// How far out of order a record may be from now on. The watermark never goes back
    #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
    lateness: Option<Duration>,
    #[command(flatten)]
    alterable: AlterableOptions,
}

const CHANGES: [&str; 6] = ["add_columns", "lateness", "epoch", "idle", "history", "retention"];

#[derive(clap::Args)]
struct AlterableOptions {
    /// Read a timestamp that is a number as so many of these since 1970
    // Takes the commonest form of event time (journal/272-real-messages.md). Off because a unit that is guessed wrongly
    // misdates records unnoticed. Give it if the producers write numbers.
    #[arg(long, value_name = "s|ms|us|ns")]
    epoch: Option<EpochUnit>,
    /// How long the whole stream must be silent before the watermark moves on to the present [default: 5s, and
    /// after old records as much longer as they were old]
    #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
    idle: Option<Duration>,
    /// How far back a new query can start [default: 7days]
    #[arg(long, value_name = "SPAN", value_parser = parse_duration)]
    history: Option<Duration>,
    /// Delete records and rejected lines this long after they were stored [default: off]
    // Bounds a stream's storage (journal/271-retention.md). Off because it deletes data. Give it once old records are
    // not needed, or are kept elsewhere.
    #[arg(long, value_name = "SPAN|off", value_parser = |text: &str| parse_retention(text).map(|_| text.to_owned()))]
    retention: Option<String>,
}

impl CreateOptions {
    pub fn into_definition(self) -> Result<StreamDefinition> {
        let read =
            |path: PathBuf| std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()));
        let avro_schema = self.avro_schema.map(read).transpose()?;
        let usual_format = if avro_schema.is_some() { MessageFormat::Avro } else { MessageFormat::Json };
        let definition = StreamDefinition {
            partitions: self.partitions,
            topic: self.topic,
            ahead: self.ahead.unwrap_or_else(StreamDefinition::default_ahead),
            from: self.from.unwrap_or_default(),
            format: self.format.unwrap_or(usual_format),
            avro_schema,
            ..StreamDefinition::new(self.schema, self.time, self.lateness)
        };
        Alteration::from(self.alterable).applied_to(&definition).map_err(anyhow::Error::msg)
    }
}

impl From<AlterableOptions> for Alteration {
    fn from(AlterableOptions { epoch, idle, history, retention }: AlterableOptions) -> Alteration {
        Alteration { epoch, idle, history, retention, ..Alteration::default() }
    }
}

impl From<AlterOptions> for Alteration {
    fn from(AlterOptions { add_columns, lateness, alterable }: AlterOptions) -> Alteration {
        Alteration { add_columns, lateness, ..alterable.into() }
    }
}
