//! SQL as a [`Program`]: DataFusion plans it and evaluates its expressions, and the engine aggregates.
//!
//! Invariant: [`load`] depends on nothing but the plan and the tables that it pins, so every node derives the same
//! program from the query's text. Every call here blocks, needs no async runtime, and starts no thread.
//!
//! The plan is cut along the *route* from the sampled table's scan to its top. Whatever joins that route is read whole.
//!
//! ```text
//! map      scan -> filters, projections, joins -> first aggregate
//! reduce   its groups -> HAVING, projections, joins -> the best k, or a second aggregate
//! finish   the partitions merged in a canonical order -> whatever is left -> the answer
//! ```
//!
//! A query that would then leave something large to one node runs in [stages](staged) instead.

mod analysis;
mod continuous;
mod error;
mod execution;
mod explain;
mod language;
mod operators;
mod planning;
mod semantics;
mod staged;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::Dialect;
pub use firstlight_compute::Request;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Program, Result, ResultSpill};
use firstlight_model::api::{Column, PlanReceipt};
use firstlight_model::{BlockId, Failure, Plan, Windowing, Work};
use firstlight_storage::tables::Table;

pub use self::continuous::table_of_a_window;
use self::execution::program;
use self::language::{Query, Syntax};
pub use self::language::{Tables, WINDOWED, WindowCall, check_inlining, type_limiter};
use self::planning::sizing;

/// The tables that a query mentions, each once and in lower case, so that the caller can fetch them; and its windows, if
/// it is continuous. The caller then adds [`table_of_a_window`] as [`WINDOWED`], and puts the stream in the plan.
pub fn sources(sql: &str) -> Result<(Vec<String>, Option<WindowCall>)> {
    let syntax = Syntax::parse(sql).map_err(|error| error.pointing_into(sql))?;
    Ok((syntax.mentioned.into_keys().collect(), syntax.window_call))
}

/// The one query in a text of another dialect, held to the same limits as ours.
pub fn parse(dialect: &dyn Dialect, sql: &str) -> Result<Box<ast::Query>> {
    language::parse_query(dialect, sql).map_err(|error| error.pointing_into(sql))
}

/// The columns of a query's answer. No block is read.
pub fn columns(request: &Request, tables: &Tables) -> Result<Vec<Column>> {
    let query = Query::new(&request.sql, tables, request.submitted);
    query.map(|query| query.columns).map_err(|error| error.pointing_into(&request.sql))
}

/// The same with their Arrow types, for a query that has been planned, without running what its program reads whole.
pub fn schema_of_plan(plan: &Plan, tables: &Tables) -> Result<SchemaRef> {
    let Work::Sql(sql) = &plan.work else { return Err(Failure::Permanent("this job is not a query".to_owned())) };
    Query::new(sql, tables, plan.submitted).map(|query| query.answer_schema()).map_err(|error| error.pointing_into(sql))
}

/// The SQL types of a query's parameters, such as `$1`, where they can be told.
pub fn parameter_types(request: &Request, tables: &Tables) -> Result<HashMap<String, String>> {
    language::parameter_types(&request.sql, tables).map_err(|error| error.pointing_into(&request.sql))
}

/// Plans a query. Leave a table that does not exist out of `tables`: the error then points at its name.
pub fn plan(request: &Request, tables: &Tables) -> Result<Plan> {
    Query::new(&request.sql, tables, request.submitted)
        .and_then(|query| plan_of(request, &query, tables))
        .map_err(|error| error.pointing_into(&request.sql))
}

fn plan_of(request: &Request, query: &Query, tables: &Tables) -> error::Result<Plan> {
    if let Some(call) = &query.window_call {
        return continuous::plan(request, query, tables, call.windowing);
    }
    let plan = if staged::is_needed(&query.plan, &request.options)? { staged::plan } else { sizing::plan };
    plan(request, query, tables)
}

/// The program of a plan. `tables` holds those that the plan pins (`sampled` and `whole`), at those versions.
pub fn load(plan: &Plan, tables: &Tables, result_spill: &ResultSpill) -> Result<Arc<dyn Program>> {
    let Work::Sql(sql) = &plan.work else { return Err(Failure::Permanent("this job is not a query".to_owned())) };
    let load = if plan.stage_graph.is_empty() { program::load } else { staged::load };
    Query::new(sql, tables, plan.submitted)
        .and_then(|query| load(query, plan, result_spill))
        .map_err(|error| error.pointing_into(sql))
}

/// The same for a continuous query, whose windows `tables` also holds.
pub fn load_per_window(sql: &str, plan: &Plan, tables: &Tables, windowing: Windowing) -> Result<Arc<dyn PaneProgram>> {
    let program =
        Query::new(sql, tables, plan.submitted).and_then(|it| continuous::WindowProgram::new(&it, plan, windowing));
    Ok(Arc::new(program.map_err(|error| error.pointing_into(sql))?))
}

/// How a query would run, for people to read.
pub fn explain(request: &Request, tables: &Tables) -> Result<String> {
    Query::new(&request.sql, tables, request.submitted)
        .and_then(|query| {
            let plan = plan_of(request, &query, tables)?;
            if plan.stage_graph.is_empty() {
                explain::describe(&query, &plan)
            } else {
                explain::staged::describe(&query, &plan)
            }
        })
        .map_err(|error| error.pointing_into(&request.sql))
}

/// Every block of the `sampled` table, and the chunk that reads it.
pub fn plan_receipt(plan: &Plan, sampled: &Table) -> PlanReceipt {
    let mut maps = vec![Vec::new(); plan.scan.maps() as usize];
    let mut skipped = vec![true; sampled.block_count() as usize];
    for chunk in plan.scan.in_order() {
        maps[chunk.id.map as usize].push(vec![sampled.receipt(chunk.block)]);
        skipped[chunk.block as usize] = false;
    }
    let skipped = (0..sampled.block_count()).filter(|&block: &BlockId| skipped[block as usize]);
    PlanReceipt {
        table: plan.sampled.as_ref().map(|table| table.name.clone()).unwrap_or_default(),
        skipped: skipped.map(|block| sampled.receipt(block)).collect(),
        maps,
        also_whole: plan.sampled.as_ref().is_some_and(|table| plan.whole.contains(table)),
    }
}
