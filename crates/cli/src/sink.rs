//! `firstlight sink`: sends a continuous query's windows to a topic or a webhook.

use anyhow::Result;
use firstlight_model::sink::{Destination, SinkDefinition, SinkStatus};

use crate::connect::Remote;
use crate::output::{self, Cell, Table};

/// The subcommands for sinks.
#[derive(clap::Subcommand)]
pub enum SinkCommand {
    /// Send each window of a query to a Kafka topic, exactly once, or to a webhook, at least once
    #[command(after_help = "Examples:
  firstlight sink create counts --query busy --topic depot-counts
  firstlight sink create pager --query silence --webhook https://hooks.example.com/ops/scans --only-with-rows")]
    Create {
        /// What to call the sink
        name: String,
        /// The continuous query's name or id, from `firstlight jobs`
        #[arg(long)]
        query: String,
        #[command(flatten)]
        to: DestinationFlags,
        /// Leave out the windows up to the one with this number
        #[arg(long, value_name = "SEQ", default_value_t = 0)]
        after: u64,
        /// Leave out the windows that have neither rows nor an error
        #[arg(long)]
        only_with_rows: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the sinks, with how far each has got and why it is stuck
    List(Remote),
    /// Stop a sink for good. Its query goes on
    Drop {
        /// The sink's name
        name: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// As an administrator, let sinks send somewhere
    #[command(after_help = "Examples:
  firstlight sink allow --webhook https://hooks.example.com/ops/    # and every path below it
  firstlight sink allow --topic 'alerts.*'")]
    Allow {
        #[command(flatten)]
        to: DestinationFlags,
        #[command(flatten)]
        remote: Remote,
    },
    /// Take back what `allow` gave. The sinks that send there wait until it is allowed again
    Disallow {
        #[command(flatten)]
        to: DestinationFlags,
        #[command(flatten)]
        remote: Remote,
    },
    /// List where sinks may send
    Allowed(Remote),
}

/// A topic or a URL.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct DestinationFlags {
    /// A topic of the cluster's Kafka
    #[arg(long)]
    topic: Option<String>,
    /// A URL that takes a POST of JSON
    #[arg(long, value_name = "URL")]
    webhook: Option<String>,
}

impl From<DestinationFlags> for Destination {
    fn from(flags: DestinationFlags) -> Destination {
        flags.topic.map_or(Destination::Webhook(flags.webhook.unwrap_or_default()), Destination::Topic)
    }
}

impl SinkCommand {
    pub async fn run(self) -> Result<()> {
        let allowed = match self {
            SinkCommand::Create { name, query, to, after, only_with_rows, remote } => {
                let definition = SinkDefinition { query, to: to.into(), after, only_with_rows };
                let SinkStatus { name, query, to, delivered, .. } =
                    remote.client()?.create_sink(&name, &definition).await?;
                return output::print([format!(
                    "{name} sends the windows of {query} to {to}, from number {} on.",
                    delivered + 1
                )]);
            }
            SinkCommand::List(remote) => {
                let sinks = remote.client()?.sinks().await?;
                let names = ["sink", "query", "to", "user", "node", "delivered", "waiting"];
                output::print(Table::new(names, sinks.iter().map(row).collect()).lines())?;
                let errors =
                    sinks.iter().filter_map(|sink| Some(format!("{} is stuck: {}", sink.name, sink.error.as_ref()?)));
                errors.for_each(output::note);
                return Ok(());
            }
            SinkCommand::Drop { name, remote } => {
                remote.client()?.drop_sink(&name).await?;
                return output::print([format!("Dropped the sink {name}.")]);
            }
            SinkCommand::Allow { to, remote } => remote.client()?.set_allowed(&to.into(), true).await?,
            SinkCommand::Disallow { to, remote } => remote.client()?.set_allowed(&to.into(), false).await?,
            SinkCommand::Allowed(remote) => remote.client()?.destinations().await?,
        };
        let rows = allowed.iter().map(|entry| vec![Cell::text(entry.to_string())]);
        output::print(Table::new(["sinks may send to"], rows.collect()).lines())
    }
}

fn row(sink: &SinkStatus) -> Vec<Cell> {
    let texts = [&sink.name, &sink.query, &sink.to.to_string(), &sink.user, &sink.node].map(Cell::text);
    let counts = [sink.delivered, sink.published.saturating_sub(sink.delivered)].map(|it| Cell::Number(it.to_string()));
    texts.into_iter().chain(counts).collect()
}
