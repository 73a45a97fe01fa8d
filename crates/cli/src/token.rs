//! `firstlight token`: who may use a cluster.

use anyhow::Result;
use chrono::{DateTime, Local, Utc};
use firstlight_model::Fraction;
use firstlight_model::access::{Grant, Role, TokenSummary};

use crate::connect::Remote;
use crate::output::{self, Cell, Table};

/// The subcommands for tokens. Each requires an administrator's token.
#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Make a token and print it. The cluster keeps only its digest, so it cannot be shown again
    #[command(after_help = "Examples:
  firstlight token create ana
  firstlight token create grafana --until-error 2% --intervals
  firstlight token create scanners --role ingest > scanners.token")]
    Create {
        /// The token's user. Nodes share their time fairly among users
        user: String,
        /// analyst: query. programmer: also run programs. ingest: only append to streams. administrator: anything
        #[arg(long, default_value_t = Role::Analyst)]
        role: Role,
        /// On the PostgreSQL port, answer with the first estimate that is this tight, such as 2%. It needs --intervals
        #[arg(long, value_name = "SHARE")]
        until_error: Option<Fraction>,
        /// On the PostgreSQL port, add each aggregate's 95% interval, and the coverage, as further columns
        #[arg(long)]
        intervals: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the tokens
    List {
        #[command(flatten)]
        remote: Remote,
    },
    /// Make every node refuse a token, and end the streams that it has open. Its jobs keep running
    Revoke {
        /// The token's id, from `firstlight token list`
        id: String,
        #[command(flatten)]
        remote: Remote,
    },
}

impl TokenCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            TokenCommand::Create { user, role, until_error, intervals, remote } => {
                let grant = Grant { user: user.clone(), role, until_error, intervals };
                let new = remote.client()?.create_token(&grant).await?;
                output::note(format!("Made token {} for {user}, with the {role} role. It is shown only once.", new.id));
                output::print([new.token])
            }
            TokenCommand::List { remote } => {
                let rows = remote.client()?.tokens().await?.iter().map(row).collect();
                output::print(Table::new(["id", "user", "role", "created", "revoked", "estimates"], rows).lines())
            }
            TokenCommand::Revoke { id, remote } => {
                let token = remote.client()?.revoke_token(&id).await?;
                output::print([format!("Revoked {}'s token {id}.", token.user)])
            }
        }
    }
}

fn row(token: &TokenSummary) -> Vec<Cell> {
    let time = |time: DateTime<Utc>| time.with_timezone(&Local).format("%F %T").to_string();
    let revoked = token.revoked.map_or_else(|| "-".to_owned(), time);
    let estimates = match (token.until_error.map(|error| (100.0 * error.fraction()) as f32), token.intervals) {
        (Some(percent), true) => format!("±{percent}%, with intervals"),
        (Some(percent), false) => format!("±{percent}%"),
        (None, true) => "with intervals".to_owned(),
        (None, false) => "-".to_owned(),
    };
    [&token.id, &token.user, &token.role.to_string(), &time(token.created), &revoked, &estimates].map(Cell::text).into()
}
