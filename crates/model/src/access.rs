//! Who may do what, as clients see it. `docs/security.md` is the guide.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Fraction, stored};

/// What a token's holder may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Queries any table, follows any query that is not private, and cancels their own jobs.
    Analyst,
    /// Appends records to streams, and reads no data.
    Ingest,
    /// An analyst who may also run programs on the nodes.
    Programmer,
    /// Does anything.
    Administrator,
}

impl Role {
    const ALL: [Role; 4] = [Role::Analyst, Role::Ingest, Role::Programmer, Role::Administrator];

    /// Whether this role may do all that `other` may.
    pub fn includes(self, other: Role) -> bool {
        self == other || matches!((self, other), (Role::Administrator, _) | (Role::Programmer, Role::Analyst))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Role::Analyst => "analyst",
            Role::Ingest => "ingest",
            Role::Programmer => "programmer",
            Role::Administrator => "administrator",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        let found = Role::ALL.into_iter().find(|role| role.to_string() == text);
        found.ok_or("choose analyst, ingest, programmer or administrator")
    }
}

/// Somebody who asks about jobs.
#[derive(Clone, Copy, Debug)]
pub struct Viewer<'a> {
    /// Their name.
    pub user: &'a str,
    /// Whether their token has that role.
    pub is_administrator: bool,
}

impl Viewer<'_> {
    /// Whether they may see a job of `owner`'s: its text, progress, errors and answers. Whatever shows a job asks this.
    /// [`Plan::is_private`](crate::Plan::is_private) says which jobs are private.
    pub fn may_see_job(self, owner: &str, is_private: bool) -> bool {
        !is_private || self.is_administrator || self.user == owner
    }
}

/// The body of `POST /v1/tokens`, and the reply to `GET /v1/me`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// Whose token it is. A user may have many, and owns the jobs that any of them starts.
    pub user: String,
    /// What the token allows.
    pub role: Role,
    // Off by default: see `Options::until_error`. Turn it on for a dashboard that cannot set anything itself.
    /// The `firstlight.until_error` with which the token's PostgreSQL sessions start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub until_error: Option<Fraction>,
    // Lets a dashboard draw error bands (journal/192-estimates-for-dashboards.md). Off because it adds columns that the
    // query did not ask for. Turn it on along with `until_error`, for a tool that reads columns by name.
    /// Whether they start with `firstlight.intervals` on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub intervals: bool,
}

/// The reply to `POST /v1/tokens`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// The name by which it is listed and revoked.
    pub id: String,
    /// The secret. The cluster keeps only a digest, and so cannot show it again.
    pub token: String,
}

/// One of the list that `GET /v1/tokens` returns.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenSummary {
    /// The start of its digest, which is no secret.
    pub id: String,
    /// The token's user.
    pub user: String,
    /// What the token allows.
    pub role: Role,
    /// When the token was made.
    pub created: DateTime<Utc>,
    /// When the token was revoked, if it was.
    pub revoked: Option<DateTime<Utc>>,
    /// The `firstlight.until_error` with which its PostgreSQL sessions start.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    #[schema(value_type = Option<String>)]
    pub until_error: Option<Fraction>,
    /// Whether they start with `firstlight.intervals` on.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub intervals: bool,
}
