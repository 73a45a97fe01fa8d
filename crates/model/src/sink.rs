//! Sinks, which send a continuous query's windows on, as clients describe and see them. `docs/sinks.md` is the guide.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Where a sink sends windows, or where an administrator allows sinks to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Destination {
    /// A topic of the cluster's Kafka. To allow every topic that starts alike, end the name with `*`.
    Topic(String),
    /// A URL. To allow every path below it, end it with `/`.
    Webhook(String),
}

/// The body of `PUT /v1/sinks/NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SinkDefinition {
    /// The continuous job, by its name or id. By name, the sink goes on to the same user's later jobs of that name.
    pub query: String,
    /// Where its windows go.
    pub to: Destination,
    /// Leaves out the windows up to the one with this number.
    #[serde(default)]
    pub after: u64,
    /// Leaves out the windows that have neither rows nor an error, as an alert's mostly do.
    #[serde(default)]
    pub only_with_rows: bool,
}

/// The reply to `PUT /v1/sinks/NAME`, and one of the list that `GET /v1/sinks` returns.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SinkStatus {
    /// The sink's name.
    pub name: String,
    /// Tells it from other sinks that have had the name. Its Kafka group and transactional id are `firstlight.sink.ID`.
    pub id: String,
    /// Who created it.
    pub user: String,
    /// The job whose windows it sends.
    pub query: String,
    /// Where it sends them. A URL may hold a secret, so only its owner and administrators see more than the host.
    pub to: Destination,
    /// Whether windows with no rows are left out.
    pub only_with_rows: bool,
    /// The node that sends them.
    pub node: String,
    /// The `seq` of the last window that has been sent or left out.
    pub delivered: u64,
    /// The `seq` of the job's last window.
    pub published: u64,
    /// Why the next window has not been sent, if it has been tried.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Destination::Topic(topic) => write!(f, "the topic {topic}"),
            Destination::Webhook(url) => url.fmt(f),
        }
    }
}
