//! The SQL front end: from a query's text to DataFusion's optimised logical plan.
//!
//! [`syntax`] parses and normalises the text, and [`binder`] binds its names against the [`catalog`]. [`rules`]
//! lists the rewrites and checks that then run. [`forms`] and [`builtins`] add what DataFusion lacks. Most other modules
//! here each correct or refuse one construct for which DataFusion's answer would differ from DuckDB's.
//!
//! Invariant: the plan depends only on the text, the tables' indexes and the [`Environment`]. Anything that could
//! give a different answer on another run is refused here.

mod aggregates;
mod allowed;
mod arithmetic;
mod backslashes;
mod binder;
mod build;
mod builtins;
pub(crate) mod by_value;
mod casts;
mod catalog;
mod checks;
mod clocks;
mod common_type;
mod compared_text;
mod continued;
mod conversion;
mod correlation;
mod costly_calls;
pub(crate) mod count_distinct;
mod dependencies;
mod description;
mod digest;
mod division;
mod earlier_ordering;
mod early_types;
mod edge_values;
mod encoding;
mod error_location;
#[cfg(test)]
mod exposed;
mod far_times;
mod float_extremes;
mod folding;
mod formats;
mod forms;
mod frames;
mod functions;
mod generators;
mod group_by;
mod group_by_all;
mod hashes;
mod hidden_columns;
mod instants;
mod interval_product;
mod intervals;
mod json_casts;
mod kernel;
mod list_edits;
mod lists;
mod literal_arguments;
mod lone_subquery;
mod long_decimals;
mod lookalikes;
mod macros;
mod match_count;
mod members;
mod nanoseconds;
mod narrowing;
mod nested;
pub(crate) mod numeric;
mod offsets;
mod optimizer;
mod ordered_aggregates;
mod ordering;
mod overflow;
mod overloads;
mod parameters;
mod parsed_times;
mod parser;
mod peer_order;
mod plan_limits;
mod provenance;
mod query_zone;
mod rows;
mod rules;
mod selects;
mod set_operations;
mod shadowing;
mod snippets;
mod subquery_names;
mod syntax;
mod text_limits;
mod text_order;
mod texts;
mod ties;
mod time_spellings;
mod times;
mod timestamp_text;
mod untyped_text;
mod using;
mod views;
pub mod walk;
mod windows;
mod written_aliases;
mod zones;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::Request;
use firstlight_model::api::Column;
use firstlight_model::saved::{ColumnMeaning, ColumnMeanings};
use firstlight_model::{Plan, SqlEdition, abridge};
use firstlight_storage::tables::sql_type_name;

pub use self::arithmetic::round_casts_to_integers;
use self::catalog::Catalog;
pub use self::costly_calls::costly_calls;
pub use self::description::{Description, may_read_the_clock};
pub use self::parameters::UNDECIDED_TYPE;
pub(super) use self::parameters::parameter_types;
pub(super) use self::parser::{ONLY_QUERIES, parse_query};
pub(super) use self::peer_order::calls_of;
pub use self::plan_limits::{check_inlining, type_limiter};
pub(super) use self::rules::Environment;
pub use self::syntax::SYSTEM_JOBS;
pub(super) use self::syntax::Syntax;
pub(super) use self::text_limits::check_text;
pub(super) use self::views::ONE_STATEMENT;
pub use self::views::with_views;
pub(super) use self::windows::BOUNDS;
pub use self::windows::{WINDOWED, WindowCall};
use crate::error::{Error, Result};
pub use crate::semantics::Tables;
use crate::semantics::distinct_names;

/// Marks a column that says which group a row is, and so will not change as more is read.
pub const KEY_COLUMN: &str = "key";

/// A column with no alias is named by its text, and each row of an answer's JSON repeats the name.
const NAME_BYTES_MAX: usize = 1 << 10;

/// A query that has been parsed, checked and optimised.
#[derive(Clone)]
pub(super) struct Query {
    pub plan: LogicalPlan,
    /// The answer's columns: distinct names, spelled as the query or the table spells them.
    pub columns: Vec<Column>,
    /// Every table that the text mentions, and each stream that continues one, even if the plan turned out not to need it.
    pub mentioned: Vec<String>,
    /// The query's `TUMBLE` or `HOP` call, if it is continuous.
    pub window_call: Option<WindowCall>,
    /// Identifies the plan as it was derived from the text.
    pub digest: u64,
}

impl Query {
    /// Plans a new query.
    pub(super) fn new(request: &Request, tables: &Tables) -> Result<Query> {
        let now = request.former_now.unwrap_or(request.submitted);
        let environment = Environment::new(request.edition, now, &request.options);
        Query::in_environment(environment, &request.sql, tables)
    }

    /// Plans `sql` with the meaning that it has in `environment`.
    pub(super) fn in_environment(environment: Environment, sql: &str, tables: &Tables) -> Result<Query> {
        let plan = |syntax| Query::of(syntax, environment, tables);
        let syntax = Syntax::new(sql, environment.edition, environment.zone.is_some())?;
        plan(syntax.clone()).map_err(|error| {
            let is_valid = |statement| plan(Syntax { statement, ..syntax.clone() }).is_ok();
            error.or_at(|| error_location::locate(&syntax.statement, is_valid))
        })
    }

    /// Plans a job's text again. Nodes exchange rows by position, so one that derived another plan must not take part.
    pub(super) fn of_job(sql: &str, tables: &Tables, job: &Plan) -> Result<Query> {
        let query = Query::in_environment(Environment::of_job(job), sql, tables)?;
        if ![0, query.digest].contains(&job.digest) {
            return Err(Error::refusal(
                "A node planned this query differently from the node that accepted it, so the job was stopped rather \
                 than risk a wrong answer. Run it again, and please report this bug in the planner",
            ));
        }
        Ok(query)
    }

    /// Whether a job's text would be planned otherwise, or refused, if it were submitted now.
    pub(super) fn is_outdated(sql: &str, tables: &Tables, job: &Plan) -> Result<bool> {
        // A digest leaves out the values of lists, so the plans are compared as text.
        let planned = |environment| {
            let query = Query::in_environment(environment, sql, tables)?;
            Ok::<_, Error>((query.digest, query.plan.display_indent().to_string()))
        };
        let own = Environment::of_job(job);
        Ok(Some(planned(own)?) != planned(Environment { edition: SqlEdition::LATEST, ..own }).ok())
    }

    /// The meanings of a new query's columns, as its own casts and comparisons would find them.
    pub(super) fn column_meanings(request: &Request, tables: &Tables) -> Result<ColumnMeanings> {
        let environment = Environment::new(request.edition, request.submitted, &request.options);
        let syntax = Syntax::new(&request.sql, environment.edition, environment.zone.is_some())?;
        let Query { plan, columns, .. } = Query::by_rules(syntax, environment, tables, rules::resolve_marks)?;
        let (mut meanings, has_json) = (ColumnMeanings::new(), json_casts::has_json(&plan)?);
        for (place, column) in columns.into_iter().enumerate() {
            let (is_hugeint, is_written_decimal) = long_decimals::kind_of(&plan, place)?;
            let (has_moved_times, has_stored_times_too) = offsets::origins_of(&plan, place)?;
            let json_paths = if has_json { json_casts::paths_in(&plan, place)? } else { Vec::new() };
            let meaning =
                ColumnMeaning { json_paths, is_hugeint, is_written_decimal, has_moved_times, has_stored_times_too };
            meanings.extend((meaning != ColumnMeaning::default()).then_some((column.name, meaning)));
        }
        Ok(meanings)
    }

    fn of(syntax: Syntax, environment: Environment, tables: &Tables) -> Result<Query> {
        Query::by_rules(syntax, environment, tables, rules::apply)
    }

    fn by_rules(
        Syntax { mut statement, mentioned, mut spellings, aliases, folded_fields, words, window_call }: Syntax,
        environment: Environment,
        tables: &Tables,
        rewrite: rules::Rewrite,
    ) -> Result<Query> {
        let catalog = Catalog::new(&mentioned, tables, environment.edition)?;
        catalog.refuse_second_spellings(&words)?;
        for (name, spelled) in catalog.spellings() {
            spellings.entry(name).or_insert(spelled);
        }

        hidden_columns::exclude_from_stars(&mut statement, tables);
        if environment.edition != SqlEdition::First {
            group_by_all::mark(&mut statement)?;
        }
        let bound = binder::plan(statement, &aliases, &catalog)?;
        text_order::check(&bound, tables)?;
        let plan = rewrite(bound, environment, &folded_fields)?;

        let fields = plan.schema().fields();
        let names = fields.iter().map(|field| spellings.get(field.name()).unwrap_or(field.name()).clone());
        let columns = distinct_names(names.map(|name| abridge(name, NAME_BYTES_MAX))).into_iter().zip(fields);
        let columns = columns.map(|(name, field)| Column { name, sql_type: sql_type_name(field.data_type()) });
        let (columns, digest) = (columns.collect(), digest::digest(&plan)?);
        Ok(Query { columns, plan, mentioned: catalog.names(), window_call, digest })
    }

    /// The same query with its largest total as its input, if it has several as subqueries and no `FROM`.
    pub(super) fn with_largest_total_as_input(self) -> Result<Query> {
        let moved = lone_subquery::largest_into_input(self.plan)?;
        let plan = if moved.transformed { moved.data.transform_up(count_distinct::split_in_two)? } else { moved };
        Ok(Query { plan: plan.data, ..self })
    }

    /// As [`Query::answer_schema`]. The columns that depend on no aggregate have [`KEY_COLUMN`] in their metadata.
    pub(super) fn schema_with_keys(&self) -> SchemaRef {
        self.mark_keys(description::aggregated_columns(&self.plan))
    }

    /// As [`Query::schema_with_keys`], given whether each column is aggregated.
    pub(super) fn mark_keys(&self, is_aggregated: Vec<bool>) -> SchemaRef {
        let schema = self.answer_schema();
        let marked = schema.fields().iter().zip(is_aggregated).map(|(field, is_aggregated)| {
            let mark = (!is_aggregated).then(|| (KEY_COLUMN.to_owned(), String::new()));
            Field::clone(field).with_metadata(HashMap::from_iter(mark))
        });
        Arc::new(Schema::new(marked.collect::<Vec<_>>()))
    }

    /// The answer's columns, with their Arrow types.
    pub(super) fn answer_schema(&self) -> SchemaRef {
        let typed = self.columns.iter().zip(self.plan.schema().fields());
        let fields = typed.map(|(column, field)| Field::new(&column.name, field.data_type().clone(), true));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }
}
