//! Answers queries of `pg_catalog` and `information_schema`, which tools send to discover tables and columns.
//!
//! Invariant: such a query sees only the list of tables and its own session.
//!
//! A catalog query is not a job. It is [rewritten](rewrite), and DataFusion runs it on this node, over a few
//! in-memory [tables] that are built for it.

mod calls;
mod emptiness;
mod functions;
mod rewrite;
mod snapshot;
mod subqueries;
mod tables;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::compute::concat_batches;
use arrow::record_batch::RecordBatch;
use datafusion::catalog::MemorySchemaProvider;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, exec_err, plan_err};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::{Expr, LogicalPlan, WindowFunctionDefinition};
use datafusion::prelude::{SQLOptions, SessionConfig, SessionContext};
use datafusion::sql::parser;
use firstlight_sql as sql;
use firstlight_storage::tables::sql_type_name;
use futures::TryStreamExt;
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::Token;

pub(crate) use self::snapshot::{CatalogSnapshot, Relation};
use crate::postgres::command::is_word;
use crate::postgres::error::{Error, Result, code};
use crate::postgres::rows::PendingRows;
use crate::postgres::types::{Field, Type};

/// The scalar functions that a catalog query may call. DataFusion's memory limit does not see inside a function, so
/// none is allowed whose output can be much larger than its input, as `repeat`'s can.
const FUNCTIONS: &str = "abs array_element array_has array_length btrim character_length coalesce concat ends_with \
    left lower ltrim make_array now nullif regexp_like right rtrim split_part starts_with string_to_array strpos \
    substr upper";

/// The aggregates that it may call over a window. Others, such as `string_agg`, would copy all rows' values to each row.
const WINDOW_AGGREGATES: [&str; 4] = ["count", "max", "min", "sum"];

/// A constant is copied for each row, and a long pattern is slow to match, so all of a query's together are limited.
const CONSTANT_BYTES_MAX: usize = 8 << 10;

/// Constants as short as PostgreSQL's names do not count toward that, since a tool may list all the tables' names.
const NAME_BYTES: usize = 64;

/// An expression's memory is counted only once its batch is complete, so batches are small.
const BATCH_ROWS: usize = 256;

const MEMORY_BYTES_MAX: usize = 64 << 20;
const TIME_MAX: Duration = Duration::from_secs(10);
const ROWS_MAX: usize = 200_000;

/// Whether a statement names one of the catalog's tables or functions.
pub(crate) fn is_catalog_query(tokens: &[&Token]) -> bool {
    tokens.iter().enumerate().any(|(index, token)| {
        let Token::Word(word) = token else { return false };
        let (name, next) = (word.value.to_lowercase(), tokens.get(index + 1));
        let is_qualified = index >= 2 && is_word(tokens[index - 2], "pg_catalog");
        match next {
            Some(Token::Period) if name == "information_schema" => true,
            Some(Token::LParen) => name.starts_with("pg_") || calls::is_function(&name),
            _ if name.starts_with("pg_") => is_qualified || tables::is_known(&name),
            _ => word.quote_style.is_none() && calls::BARE_FUNCTIONS.contains(&&*name),
        }
    })
}

/// Runs a catalog query, and returns its columns and rows. This blocks the calling thread.
pub(crate) fn answer(sql: &str, snapshot: &CatalogSnapshot) -> Result<(Vec<Field>, PendingRows)> {
    let mut statement = ast::Statement::Query(sql::parse(&PostgreSqlDialect {}, sql)?);
    let wanted = rewrite::rewrite(&mut statement, snapshot)?;
    // DataFusion needs a runtime, and this is a compute thread, so the query gets a private one.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    let runtime = runtime.map_err(|error| Error::new(code::INTERNAL_ERROR, error.to_string()))?;
    let outcome = runtime.block_on(async { tokio::time::timeout(TIME_MAX, run(statement, &wanted, snapshot)).await });
    let outcome = outcome.map_err(|_| Error::new(code::QUERY_CANCELED, "this query of the catalog takes too long"))?;
    let (fields, rows) = outcome.map_err(|error| {
        let message = format!("{}; docs/postgres.md says what the catalog has", error.find_root().message());
        Error::from_message(message, code::FEATURE_NOT_SUPPORTED)
    })?;
    if rows.num_rows() > ROWS_MAX {
        return Err(Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, "this query of the catalog has too many rows"));
    }
    Ok((fields, rows.into()))
}

async fn run(
    statement: ast::Statement,
    wanted: &rewrite::ColumnsByTable,
    snapshot: &CatalogSnapshot,
) -> Result<(Vec<Field>, RecordBatch), DataFusionError> {
    let no_disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    let limits = RuntimeEnvBuilder::new().with_memory_limit(MEMORY_BYTES_MAX, 1.0).with_disk_manager_builder(no_disk);
    let mut config = SessionConfig::new().with_target_partitions(1).with_batch_size(BATCH_ROWS);
    config.options_mut().sql_parser.map_string_types_to_utf8view = false;
    let mut functions = SessionStateDefaults::default_scalar_functions();
    functions.retain(|function| FUNCTIONS.split_whitespace().any(|name| name == function.name()));
    let state = SessionStateBuilder::new().with_config(config).with_runtime_env(limits.build_arc()?);
    let state = state.with_default_features().with_scalar_functions(functions).with_table_functions(HashMap::new());
    let context = SessionContext::new_with_state(state.with_relation_planners(vec![sql::type_limiter()]).build());
    if let Some(catalog) = context.catalog("datafusion") {
        catalog.register_schema("information_schema", Arc::new(MemorySchemaProvider::new()))?;
    }
    for (name, columns) in wanted {
        context.register_batch(name.as_str(), tables::build(name, columns, snapshot)?)?;
    }
    functions::own().into_iter().for_each(|function| context.register_udf(function));

    let plan = context.state().statement_to_plan(parser::Statement::Statement(Box::new(statement))).await?;
    // The catalog is read-only, and no statement such as `COPY` may reach the node's files.
    SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false).verify_plan(&plan)?;
    sql::check_inlining(&plan)?;
    check_expressions(&plan)?;
    let plan = subqueries::evaluate_lists(sql::round_casts_to_integers(plan)?, &context).await?;
    // One row past the limit shows that the limit was exceeded.
    let frame = context.execute_logical_plan(plan).await?.limit(0, Some(ROWS_MAX + 1))?;
    // The rewrite padded repeated names with spaces, to make them distinct.
    let fields = frame.schema().fields().iter();
    let fields = fields.map(|field| Field::new(field.name().trim_end(), Type::of(&sql_type_name(field.data_type()))));
    let fields = fields.collect();
    let planned = frame.schema().inner().clone();
    let (mut stream, mut batches, mut held_bytes) = (frame.execute_stream().await?, Vec::new(), 0);
    while let Some(batch) = stream.try_next().await? {
        let slices = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
        held_bytes += slices.sum::<Result<usize, _>>()?;
        if held_bytes > MEMORY_BYTES_MAX {
            return exec_err!("this query of the catalog has too large an answer");
        }
        batches.push(batch);
    }
    Ok((fields, concat_batches(&batches.first().map_or(planned, RecordBatch::schema), &batches)?))
}

/// Refuses expressions whose values can be far larger than the catalog, which DataFusion's memory limit does not see.
fn check_expressions(plan: &LogicalPlan) -> Result<(), DataFusionError> {
    let mut constant_bytes = 0;
    let mut check = |expr: &Expr| {
        match expr {
            Expr::Literal(value, _) => {
                constant_bytes += value.try_as_str().flatten().map_or(0, str::len).saturating_sub(NAME_BYTES);
            }
            Expr::WindowFunction(call)
                if let WindowFunctionDefinition::AggregateUDF(aggregate) = &call.fun
                    && !WINDOW_AGGREGATES.contains(&aggregate.name()) =>
            {
                return plan_err!("a query of the catalog cannot call {} over a window", aggregate.name());
            }
            _ => {}
        }
        if constant_bytes > CONSTANT_BYTES_MAX {
            return plan_err!("this query of the catalog has too many long strings");
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut check))).map(drop)
}
