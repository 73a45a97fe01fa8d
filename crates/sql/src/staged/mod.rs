//! Queries that are too large for one stage: joins of large tables, windows, sorts, and aggregates of those.
//!
//! Invariant: no node holds more of a large input than a window of its hashes. One table is still sampled, and an early
//! answer follows from the query's own result over the blocks read of that table and all of every other.
//!
//! ```text
//! choice                                                            at submit
//! top, planner, joins, aggregates ─► layout                         at submit, and again on every node
//! sources ─► chain ─► outlet, placement                             in each stage, and in the map
//! answer, estimated                                                 on each partition, then on the coordinator
//! ```
//!
//! See `journal/19-sql-stages.md`.

mod aggregates;
mod answer;
mod chain;
mod choice;
mod estimated;
mod explain;
mod inlet;
mod joins;
mod layout;
mod lists;
mod outlet;
mod placement;
mod planner;
mod program;
mod pushdown;
mod ranks;
mod sources;
mod stage;
mod top;

use firstlight_model::Plan;

pub(super) use self::choice::is_needed;
pub(super) use self::explain::describe;
use self::layout::Conclusion;
pub(super) use self::program::load;
use super::error::Result;
use super::language::Query;
use super::operators::Grouping;
use super::shape::{Shape, whole_routes};
use super::{Request, Tables, sizing};

pub(super) fn plan(request: &Request, query: &Query, tables: &Tables) -> Result<Plan> {
    let has_long_lists = choice::has_long_lists(&query.plan, &request.options)?;
    let (layout, sampled) = top::lay_out(&query.plan, &request.options, has_long_lists)?;
    let whole = whole_routes(&query.plan, sampled.as_ref())?;
    let mut plan = sizing::outline(request, query, tables, sampled.as_ref(), &whole);
    if let Some(route) = &sampled {
        sizing::set_scan(&mut plan, request, route, route.needed_blocks());
    }
    // A stage has one thread for each partition.
    plan.reducers = request.options.reducers.unwrap_or(request.threads.min(sizing::MOST_REDUCERS)).max(1);
    plan.stage_graph = layout.stage_graph()?;
    plan.has_long_lists = has_long_lists;
    if let Conclusion::Groups(summit) = &layout.conclusion
        && !request.options.blocking
        && !Grouping::new(&summit.node, true)?.aggregation.measures().is_empty()
    {
        plan = sizing::for_estimates_without_a_pilot(plan, &Shape::along(summit.route.clone()));
    }
    Ok(plan)
}
