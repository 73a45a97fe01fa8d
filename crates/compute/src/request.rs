//! What a planner is given.

use chrono::{DateTime, Utc};
use firstlight_model::Options;

/// A query as it was submitted, and the cluster that will run it.
#[derive(Clone, Debug)]
pub struct Request {
    /// The query.
    pub sql: String,
    /// Who asked.
    pub user: String,
    /// When.
    pub submitted: DateTime<Utc>,
    /// What they asked of the answers. The caller has chosen the seed by now; without one, it is zero.
    pub options: Options,
    /// How many nodes the cluster has.
    pub nodes: u32,
    /// How many compute threads they have between them.
    pub threads: u32,
    /// Whether to plan without reading any of the tables, at the price of a worse guess at the state's size.
    pub skip_planning_sample: bool,
}
