//! The rules that take a bound plan to an optimised one, in the order in which they run.
//!
//! Invariant: a rule that would change the answer of a query that an earlier [edition](SqlEdition) accepted is skipped for
//! that edition. So is one that would change which window functions it calls, their order, or which columns and blocks it reads:
//! what a continuous query has stored fits only those.

use std::collections::HashSet;

use chrono::{DateTime, SubsecRound, Utc};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::context::SQLOptions;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{Analyzer, OptimizerContext};
use firstlight_compute::budget::check_or_unwind;
use firstlight_model::SqlEdition::{First, Second, Third};
use firstlight_model::{Options, Plan, SqlEdition, TimeZone};

use super::build::Names;
use super::forms::{asof, distinct_on, table_functions};
use super::optimizer::optimizer;
use super::{
    aggregates, arithmetic, backslashes, checks, compared_text, continued, conversion, correlation, count_distinct,
    edge_values, far_times, float_extremes, folding, frames, group_by_all, hashes, json_casts, list_edits,
    literal_arguments, lone_subquery, long_decimals, offsets, ordered_aggregates, ordering, parsed_times, peer_order,
    plan_limits, query_zone, set_operations, ties, times, timestamp_text,
};
use crate::semantics::{CONFIG, floats};

/// All that decides what a query means, besides its text and its tables. It must be the same on every node.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Environment {
    pub edition: SqlEdition,
    /// The value of `now()`.
    pub now: DateTime<Utc>,
    /// The query's time zone, unless that is UTC.
    pub zone: Option<TimeZone>,
}

impl Environment {
    pub(super) fn new(edition: SqlEdition, now: DateTime<Utc>, options: &Options) -> Environment {
        Environment { edition, now, zone: options.time_zone.filter(|zone| !zone.is_utc()) }
    }

    pub(crate) fn of_job(job: &Plan) -> Environment {
        Environment::new(job.planner.edition, job.now(), &job.options)
    }
}

struct Context<'a> {
    environment: Environment,
    names: Names,
    /// See [`Syntax::folded_fields`](super::Syntax::folded_fields).
    folded_fields: &'a HashSet<String>,
}

type Rule = fn(LogicalPlan, &Context<'_>) -> Result<LogicalPlan>;

/// A series of rules, as [`apply`] is.
pub(super) type Rewrite = fn(LogicalPlan, Environment, &HashSet<String>) -> Result<LogicalPlan>;

/// The rules for the marks that the syntax has left in the plan, each after the first edition that has it.
const MARKS: &[(SqlEdition, Rule)] = &[
    (Second, |plan, it| group_by_all::resolve(plan, it.environment.edition)),
    (Second, |plan, _| long_decimals::keep_digits(plan)),
    (Third, |plan, _| long_decimals::keep_fractions(plan)),
    (First, |plan, it| distinct_on::into_aggregates(plan, &it.names)),
    (First, |plan, it| asof::into_range_joins(plan, &it.names)),
    (Second, |plan, it| table_functions::unnest_in_place(plan, &it.names)),
    (First, |plan, _| json_casts::read_values(plan)),
];

/// The rules that follow those.
const RULES: &[(SqlEdition, Rule)] = &[
    // Names and subqueries.
    (First, |plan, _| set_operations::number(plan)),
    (First, |plan, it| correlation::below_their_nodes(plan, &it.names)),
    (First, |plan, it| correlation::quantifiers_into_exists(plan, &it.names)),
    (First, |plan, _| check_is_a_query(&plan).map(|()| plan)),
    // DuckDB's types. Our own casts are read while a union's are at the top of its branches.
    (First, |plan, _| offsets::settle_written_casts(plan)),
    (Third, |plan, _| set_operations::flatten_unions(plan)),
    (First, |plan, _| arithmetic::coerce_like_duckdb(plan)),
    (First, |plan, _| offsets::read_like_records(plan)),
    (Third, |plan, _| compared_text::read_whole(plan)),
    // The order of rows, and decorrelation.
    (First, |plan, it| ordering::settle_repeated(plan, &it.names)),
    (First, |plan, it| ordering::keep_visible_sorts(plan, true, &it.names)),
    (First, |plan, it| correlation::simplify(plan, &it.names)),
    (First, |plan, _| aggregates::match_grouping_with_keys(plan)),
    (Third, |plan, _| frames::widen_keys(plan)),
    (Third, |plan, _| literal_arguments::spell_out_casts(plan)),
    // DataFusion's types. From here on every cast is in the plan, and no type changes.
    (First, |plan, _| Analyzer::new().execute_and_check(plan, &CONFIG, |_, _| check_or_unwind())),
    (First, |plan, _| offsets::read_like_records(plan)),
    (First, |plan, _| plan_limits::check_inlining(&plan).map(|()| plan)),
    (First, |plan, it| checks::check_types(&plan, it.folded_fields).map(|()| plan)),
    (First, |plan, _| hashes::check(&plan).map(|()| plan)),
    (First, |plan, it| query_zone::apply(plan, it.environment.zone)),
    // The query's zone does not apply to the conversions that are added from here on.
    (First, |plan, _| continued::convert_columns(plan)),
    (Third, |plan, it| parsed_times::replace_calls(plan, it.environment.zone)),
    (Third, |plan, it| frames::count_local_months(plan, it.environment.zone)),
    (Third, |plan, _| times::complete_date_ranges(plan)),
    (Third, |plan, _| edge_values::correct_calls(plan)),
    (Third, |plan, _| list_edits::change_every_match(plan)),
    (Third, |plan, _| float_extremes::keep_signs(plan)),
    (Second, |plan, _| timestamp_text::correct_casts(plan)),
    (First, |plan, _| conversion::correct_casts(plan)),
    (First, |plan, it| ordered_aggregates::lower(plan, &it.names)),
    // Optimisation.
    (First, |plan, _| floats::guard_constants(plan)),
    (Third, |plan, _| backslashes::protect_patterns(plan)),
    (First, |plan, it| optimize(plan, it.environment)),
    (Third, |plan, _| far_times::truncate_any_year(plan)),
    (Third, |plan, _| ties::settle_groups_of_windows(plan)),
    (First, |plan, _| peer_order::lower(plan)),
    (First, |plan, _| floats::guard_all(plan)),
    (First, |plan, _| Ok(lone_subquery::into_input(plan)?.data)),
    (First, |plan, _| Ok(plan.transform_up(count_distinct::split_in_two)?.data)),
];

/// Runs all the rules of the query's edition.
pub(super) fn apply(
    plan: LogicalPlan,
    environment: Environment,
    folded_fields: &HashSet<String>,
) -> Result<LogicalPlan> {
    run(MARKS.iter().chain(RULES), plan, environment, folded_fields)
}

/// Runs only the rules that come before any coercion, so that the casts in the plan are still the query's own.
pub(super) fn resolve_marks(
    plan: LogicalPlan,
    environment: Environment,
    folded_fields: &HashSet<String>,
) -> Result<LogicalPlan> {
    run(MARKS.iter(), plan, environment, folded_fields)
}

fn run<'a>(
    rules: impl Iterator<Item = &'a (SqlEdition, Rule)>,
    plan: LogicalPlan,
    environment: Environment,
    folded_fields: &HashSet<String>,
) -> Result<LogicalPlan> {
    let context = Context { environment, names: Names::new(environment.edition), folded_fields };
    let mut rules = rules.filter(|(since, _)| *since <= environment.edition);
    rules.try_fold(plan, |plan, (_, rule)| rule(plan, &context))
}

/// The parser admits only queries, so this is a second line of defence.
fn check_is_a_query(plan: &LogicalPlan) -> Result<()> {
    SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false).verify_plan(plan)
}

fn optimize(plan: LogicalPlan, Environment { edition, now, .. }: Environment) -> Result<LogicalPlan> {
    // In whole microseconds, `now()` compares with a table's timestamps without a cast that would defeat pruning.
    let context =
        OptimizerContext::new_with_config_options(CONFIG.clone()).with_query_execution_start_time(now.trunc_subsecs(6));
    folding::limited(plan, |plan| optimizer(edition).optimize(plan, &context, |_, _| check_or_unwind()))
}
