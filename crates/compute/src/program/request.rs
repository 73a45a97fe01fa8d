//! The input to planning, for SQL and for users' programs.

use chrono::{DateTime, Utc};
use firstlight_model::{Options, Placement, SqlEdition};

/// A query as it was submitted, and the cluster that will run it.
#[derive(Clone, Debug)]
pub struct Request {
    /// The text of the query.
    pub sql: String,
    /// The user who submitted it.
    pub user: String,
    /// When it was submitted.
    pub submitted: DateTime<Utc>,
    /// If it is planned again for a job that outlived its build, the value that `now()` had there.
    pub former_now: Option<DateTime<Utc>>,
    /// The meaning of its text: the latest, or else that job's.
    pub edition: SqlEdition,
    /// The job's options. The caller should have chosen the seed by now; if not, it is zero.
    pub options: Options,
    /// The nodes that tables' blocks are placed on.
    pub placement: Placement,
    /// How many compute threads the cluster has in all.
    pub threads: u32,
    /// Whether to plan without reading a sample of the tables, at the price of a worse estimate of the state's size.
    pub skip_planning_sample: bool,
    /// Whether to plan without reading subqueries' values and joins' keys, at the price of skipping fewer blocks.
    pub skip_constants: bool,
}

impl Request {
    /// The most reducers that a plan may have, whether its user or its planner chose them.
    pub const REDUCERS_MAX: u32 = 2_000;
}
