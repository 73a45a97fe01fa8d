//! SQL as a [`Program`]: DataFusion plans a query and evaluates its expressions, and the engine aggregates.
//!
//! [`plan`] runs once, when a query is submitted, and returns the small [`Plan`] that the job stores. [`load`] runs on
//! every node that works on the job, and compiles the query's text again into a program.
//!
//! Invariant: [`load`] depends only on the plan and the table versions that it pins, so every node derives the same
//! program. The plan holds a digest by which each node checks that. Every call here blocks, needs no async runtime, and
//! starts no thread, though the node may lend it some.
//!
//! # How a query runs
//!
//! One table, normally the largest, is *sampled*: its blocks are mapped in a random order, which is what makes
//! estimates possible. Tables that join it are broadcast, meaning that every node reads them in full. The operators on
//! the path from the sampled scan to the root are split into three phases:
//!
//! ```text
//! map      block -> filters, projections, joins -> partial aggregate -> page
//! reduce   partition state -> HAVING, projections, joins -> top-k or a second aggregate -> partial result
//! finish   partial results, merged in a canonical order -> the remaining operators -> answer
//! ```
//!
//! A query that would leave too much to one node this way, such as a join of two large tables, runs in several stages
//! with shuffles between them.
//!
//! # Modules
//!
//! Each imports only those above it in this table. To follow a simple aggregate, read `analysis/split.rs`, and then
//! `program.rs`, `mapper.rs`, `reducer.rs` and `finisher.rs` in `execution/`.
//!
//! | Module | Role |
//! | --- | --- |
//! | `error` | The error type, and messages that point into the query's text |
//! | `semantics` | The meaning of tables, aggregates and floats, shared by the next two |
//! | `operators` | Expressions, joins, aggregates, sorts and windows over Arrow batches |
//! | `language` | From text to an optimised logical plan, with DuckDB's semantics |
//! | `statement` | `CREATE`, `DROP`, `SHOW` and the other statements that are not queries |
//! | `analysis` | Which table is sampled, what runs where, and what can be estimated |
//! | `physical` | The physical plan: maps, any stages, and a final step |
//! | `execution` | The map, reduce and finish phases, and the stages between them |
//! | `planning` | From the logical plan to the physical and the stored one |
//! | `continuous` | Queries over `TUMBLE` and `HOP` |
//! | `receipt` | The blocks of each chunk, for clients that check early answers |
//! | `bad_records` | The count of the records that were skipped in tables that are read whole |
//! | `mixed_zones` | The refusal of files whose times a query's zone would move |
//! | `explain` | A plan, described for people |

mod analysis;
mod bad_records;
mod continuous;
mod error;
mod execution;
mod explain;
mod language;
mod mixed_zones;
mod operators;
mod physical;
mod planning;
mod receipt;
mod semantics;
mod statement;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::DFSchema;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::Dialect;
pub use firstlight_compute::Request;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Program, Result, ResultSpill};
use firstlight_model::saved::ColumnMeanings;
use firstlight_model::{Failure, Plan, Windowing, Work};
use firstlight_storage::tables::Table;

pub use self::bad_records::skipped_in_whole_tables;
pub use self::continuous::{JoinedRows, table_of_a_window};
use self::execution::program;
pub use self::language::{
    Description, KEY_COLUMN, SYSTEM_JOBS, Tables, UNDECIDED_TYPE, WINDOWED, WindowCall, check_inlining, costly_calls,
    may_read_the_clock, round_casts_to_integers, type_limiter, walk, with_views,
};
use self::language::{Environment, Query, Syntax};
use self::operators::ScanPath;
use self::planning::constants::Constants;
pub use self::planning::derivation::Derivation;
use self::planning::{forms, sizing};
pub use self::receipt::plan_receipt;
pub use self::statement::{CatalogStatement, InnerQuery, query_within};

/// Lists the tables that a query mentions, each once and in lower case, so that the caller can fetch them.
///
/// For a continuous query this also returns its `TUMBLE` or `HOP` call. The caller then adds [`table_of_a_window`] to
/// the tables under the name [`WINDOWED`], and records the stream in the plan.
pub fn sources(sql: &str) -> Result<(Vec<String>, Option<WindowCall>)> {
    // Only the node may follow a query with views, which it does after this.
    let syntax =
        statement::refuse_several(sql).and_then(|()| Syntax::parse(sql)).map_err(|error| error.pointing_into(sql))?;
    Ok((syntax.mentioned.into_keys().collect(), syntax.window_call))
}

/// Parses a single query in another SQL dialect, under the same size limits as our own queries.
pub fn parse(dialect: &dyn Dialect, sql: &str) -> Result<Box<ast::Query>> {
    language::parse_query(dialect, sql).map_err(|error| error.pointing_into(sql))
}

/// Describes a query's answer. No block is read.
pub fn describe(request: &Request, tables: &Tables) -> Result<Description> {
    Query::new(request, tables)
        .map(|query| Description::new(&query.plan, query.columns))
        .map_err(|error| error.pointing_into(&request.sql))
}

/// What a table that is saved from a query must remember of its columns.
pub fn column_meanings(request: &Request, tables: &Tables) -> Result<ColumnMeanings> {
    Query::column_meanings(request, tables).map_err(|error| error.pointing_into(&request.sql))
}

/// The Arrow schema of a planned query's result. Unlike [`load`], this reads no broadcast table and runs no subquery.
pub fn schema_of_plan(plan: &Plan, tables: &Tables) -> Result<SchemaRef> {
    let Work::Sql(sql) = &plan.work else { return Err(Failure::Permanent("this job is not a query".to_owned())) };
    Query::in_environment(Environment::of_job(plan), sql, tables)
        .map(|query| query.schema_with_keys())
        .map_err(|error| error.pointing_into(sql))
}

/// The SQL types of those of a query's parameters, such as `$1`, whose types can be inferred.
pub fn parameter_types(request: &Request, tables: &Tables) -> Result<HashMap<String, String>> {
    language::parameter_types(&request.sql, tables).map_err(|error| error.pointing_into(&request.sql))
}

/// Plans a query. If a table does not exist, leave it out of `tables`: the error then points at its name in the text.
pub fn plan(request: &Request, tables: &Tables) -> Result<Plan> {
    plan_in_full(request, tables).map(|planned| planned.plan)
}

/// A job's plan, with what is stored beside it.
pub struct Planned {
    /// The plan itself.
    pub plan: Plan,
    /// The columns of the answer, if they are known before the job is loaded.
    pub answer_schema: Option<SchemaRef>,
    /// What a continuous query reads of each table that it joins to.
    pub joined: Vec<JoinedRows>,
    /// What [`load`] can reuse on this node.
    pub derivation: Option<Box<Derivation>>,
}

/// Like [`plan`], with all else that a submit needs to know of the query.
pub fn plan_in_full(request: &Request, tables: &Tables) -> Result<Planned> {
    let planned = Query::new(request, tables).and_then(|query| {
        let (_, plan) = with_constants(request, query.clone(), tables)?;
        refuse_lost_branches(&plan, tables)?;
        let (schema, joined) = match query.window_call {
            Some(_) => (continuous::answer_schema(&query)?, continuous::joined_rows(&query)?),
            None => (query.schema_with_keys(), Vec::new()),
        };
        Ok(Planned { derivation: Derivation::keep(query, &plan, tables), plan, answer_schema: Some(schema), joined })
    });
    planned.map_err(|error| error.pointing_into(&request.sql))
}

/// Fails if a further branch of the plan's scan needs a lost file, as a node does for the first table of any job. Estimates
/// would count the file's rows twice if it had merely been renamed.
fn refuse_lost_branches(plan: &Plan, tables: &Tables) -> error::Result<()> {
    for (name, own_blocks) in receipt::scanned_tables(plan, tables).into_iter().skip(1) {
        let needed = firstlight_model::BlockSet::from_iter(plan.scan.needed()).relative_to(own_blocks);
        needed.ranges().iter().try_for_each(|blocks| tables[name].refuse_lost(blocks.clone()))?;
    }
    Ok(())
}

/// Makes the stored plan, after putting into a batch query the values that can be read for it now. Also returns that query.
fn with_constants(request: &Request, query: Query, tables: &Tables) -> error::Result<(Query, Plan)> {
    mixed_zones::check(request, &query)?;
    let (query, constants) = if request.skip_constants && !planning::sample::has_bare_limit(&query.plan)? {
        (query, Constants::default())
    } else {
        Constants::find(query)?
    };
    let (query, mut plan) = match query.window_call.clone() {
        Some(call) => continuous::plan(request, &query, tables, &call).map(|plan| (query, plan))?,
        None => forms::with_best_sample(request, query, tables)?,
    };
    constants.store_in(&mut plan, tables);
    Ok((query, plan))
}

/// Starts the plan of a user's program, which reads all of `table`, with the table's kept sample. The rules are those
/// for a query with no filter, but for [the extreme rows](Table::without_extreme_level).
pub fn start_with_sample(plan: Plan, request: &Request, table: &Arc<Table>) -> Plan {
    // A query reads the files that the sample lacks first, and unscaled. A program would be swamped by them.
    if table.sample().is_none_or(|sample| !sample.uncovered().is_empty()) {
        return plan;
    }
    // Nothing says whether a program groups by the sample's key, whose totals are complete and must not be scaled up.
    if table.sample().is_some_and(|sample| sample.design().key.is_some()) {
        return plan;
    }
    let (name, table, schema) = (String::new(), Arc::new(table.without_extreme_level()), Arc::new(DFSchema::empty()));
    let path = ScanPath { name, table, columns: Vec::new(), schema, operators: Vec::new() };
    let share = planning::depth::share_to_take(None, path.table_rows());
    sizing::starting_with_sample(&plan, request, &path, share).unwrap_or(plan)
}

/// Compiles a stored plan into its program. `tables` must hold the tables that the plan pins, at the pinned versions.
pub fn load(
    plan: &Plan,
    tables: &Tables,
    result_spill: &ResultSpill,
    derivation: Option<Box<Derivation>>,
) -> Result<Arc<dyn Program>> {
    let Work::Sql(sql) = &plan.work else { return Err(Failure::Permanent("this job is not a query".to_owned())) };
    (derivation.and_then(|derivation| derivation.reuse(plan, tables)))
        .map_or_else(|| Query::of_job(sql, tables, plan), Ok)
        .and_then(|query| Constants::restore(query, plan))
        .and_then(|query| match plan.planner.is_within_keys {
            true => execution::within_keys::load(query, plan),
            false => forms::restore(query, plan)
                .and_then(|(query, physical)| program::load(query, physical, plan, result_spill)),
        })
        .map_err(|error| error.pointing_into(sql))
}

/// Compiles a continuous query into its program. `tables` must also hold the [`WINDOWED`] table.
pub fn load_per_window(sql: &str, plan: &Plan, tables: &Tables, windowing: Windowing) -> Result<Arc<dyn PaneProgram>> {
    let program = Query::of_job(sql, tables, plan).and_then(|it| continuous::WindowProgram::new(&it, plan, windowing));
    Ok(Arc::new(program.map_err(|error| error.pointing_into(sql))?))
}

/// Whether a continuous query keeps a meaning that a later edition of SQL has corrected. `tables` is as for [`load_per_window`].
pub fn has_outdated_meaning(sql: &str, plan: &Plan, tables: &Tables) -> Result<bool> {
    let check = || {
        Ok(Query::is_outdated(sql, tables, plan)? || continuous::is_outdated(&Query::of_job(sql, tables, plan)?, plan)?)
    };
    check().map_err(|error: error::Error| error.pointing_into(sql))
}

/// Describes how a query would run, as `EXPLAIN` does.
pub fn explain(request: &Request, tables: &Tables) -> Result<String> {
    Query::new(request, tables)
        .and_then(|query| {
            let (query, plan) = with_constants(request, query, tables)?;
            if plan.planner.is_within_keys {
                explain::describe_within_keys(&query, &plan)
            } else if let Some(call) = &query.window_call {
                explain::describe_continuous(&query, &plan, call)
            } else {
                forms::restore(query, &plan).and_then(|(query, physical)| explain::describe(&query, &physical, &plan))
            }
        })
        .map_err(|error| error.pointing_into(&request.sql))
}
