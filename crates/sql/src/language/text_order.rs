//! Refuses to order a file's amounts or times by their letters, where inference has had to leave them as text.
//!
//! A value is traced to its table through all that passes it on unchanged. A cast ends that, so it settles the order.

use std::collections::HashSet;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Between, BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr};

use super::provenance::{Source, in_inputs, sources};
use crate::semantics::Tables;

/// The functions that order all their arguments, and those that order their second.
#[rustfmt::skip]
const ORDERING: &[&str] = &[
    "min", "max", "median", "quantile", "quantile_disc", "percentile_disc", "greatest", "least", "array_sort", "array_min",
    "array_max", "list_sort", "list_min", "list_max",
];
const ORDERING_BY_SECOND: &[&str] = &["arg_min", "arg_max", "min_by", "max_by", "arg_min_null", "arg_max_null"];

/// The functions whose result is their first argument, or holds it, or is held in it.
#[rustfmt::skip]
const PASSING_ON: &[&str] = &[
    "nullif", "btrim", "ltrim", "rtrim", "trim", "upper", "lower", "array_element", "array_agg", "list", "any_value",
    "first", "last", "first_value", "last_value", "nth_value", "lag", "lead", "mode", "arg_min", "arg_max", "min_by", "max_by",
];

/// This must run before any rule adds or removes a cast.
pub(super) fn check(plan: &LogicalPlan, tables: &Tables) -> Result<()> {
    if !tables.values().any(|table| table.has_unordered_text()) {
        return Ok(());
    }
    let mut tracer = Tracer::default();
    let checked = plan.apply_with_subqueries(|node| {
        let keys = match node {
            LogicalPlan::Sort(sort) => &sort.expr[..],
            LogicalPlan::Distinct(Distinct::On(distinct)) => distinct.sort_expr.as_deref().unwrap_or_default(),
            _ => &[],
        };
        keys.iter().try_for_each(|key| tracer.trace(&key.expr, node, Use::Order, &[]))?;
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                let (usage, values) = compared_by(part, node);
                values.into_iter().try_for_each(|value| tracer.trace(value, node, usage, &[]))?;
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    checked.map(drop)
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Use {
    Order,
    /// A test for a written number or date, which a file may spell otherwise.
    Equality,
}

/// The values that `expr` itself compares as text, if they are text.
fn compared_by<'a>(expr: &'a Expr, node: &LogicalPlan) -> (Use, Vec<&'a Expr>) {
    let of_call = |name: &str, arguments: &'a [Expr], keys: &'a [SortExpr]| {
        let ordered = match name {
            _ if ORDERING.contains(&name) => arguments,
            _ if ORDERING_BY_SECOND.contains(&name) => arguments.get(1..2).unwrap_or_default(),
            _ => &[],
        };
        ordered.iter().chain(keys.iter().map(|key| &key.expr)).collect()
    };
    // Beside a value of another type, text is converted to that.
    let if_all_text = |peers: Vec<&'a Expr>| {
        let is_text = |peer: &&Expr| {
            node.inputs().iter().find_map(|it| peer.get_type(it.schema()).ok()).is_none_or(|it| it.is_string())
        };
        if peers.iter().all(is_text) { peers } else { Vec::new() }
    };
    let is_written_value = |expr: &Expr| {
        let text = expr.as_literal().and_then(|it| it.try_as_str()?).unwrap_or_default();
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit() || b".-: ".contains(&byte))
    };
    let ordered = match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq => if_all_text(vec![left, right]),
            Operator::Eq | Operator::NotEq if is_written_value(left) || is_written_value(right) => {
                return (Use::Equality, vec![left, right]);
            }
            _ => Vec::new(),
        },
        Expr::InList(test) if test.list.iter().any(is_written_value) => return (Use::Equality, vec![&test.expr]),
        Expr::Between(Between { expr, low, high, .. }) => if_all_text(vec![expr, low, high]),
        Expr::ScalarFunction(call) => of_call(call.name(), &call.args, &[]),
        Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args, &call.params.order_by),
        Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args, &call.params.order_by),
        _ => Vec::new(),
    };
    (Use::Order, ordered)
}

#[derive(Default)]
struct Tracer {
    /// The columns that have been traced, so that a plan takes linear time.
    seen: HashSet<(*const LogicalPlan, usize, Use, Vec<String>)>,
}

impl Tracer {
    /// Fails if these `members` of `expr`, an expression of `node`, are text that must not be used so.
    fn trace(&mut self, expr: &Expr, node: &LogicalPlan, usage: Use, members: &[String]) -> Result<()> {
        let passed_on: Vec<&Expr> = match expr {
            Expr::Column(column) => return self.trace_sources(in_inputs(column, node), (node, 0), usage, members),
            Expr::ScalarSubquery(inner) => {
                return self.trace_sources(vec![Source::Column(&inner.subquery, 0)], (node, 0), usage, members);
            }
            Expr::ScalarFunction(call) if let ("get_field", [whole, names @ ..]) = (call.name(), &call.args[..]) => {
                let names = names.iter().filter_map(|name| Some(name.as_literal()?.try_as_str()??.to_owned()));
                return self.trace(whole, node, usage, &Vec::from_iter(names.chain(members.iter().cloned())));
            }
            Expr::Alias(alias) => vec![&alias.expr],
            Expr::Unnest(unnest) => vec![&unnest.expr],
            Expr::Case(case) => case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect(),
            Expr::ScalarFunction(call) => passed_on_by(call.name(), &call.args),
            Expr::AggregateFunction(call) => passed_on_by(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => passed_on_by(call.fun.name(), &call.params.args),
            _ => Vec::new(),
        };
        passed_on.into_iter().try_for_each(|value| self.trace(value, node, usage, members))
    }

    /// The same for what was `found` to be the sources of the column at `place` in `node`.
    fn trace_sources(
        &mut self,
        found: Vec<Source>,
        (node, place): (&LogicalPlan, usize),
        usage: Use,
        members: &[String],
    ) -> Result<()> {
        found.into_iter().try_for_each(|source| match source {
            Source::Expression(expr) => self.trace(expr, node, usage, members),
            Source::Column(input, place) if self.seen.insert((input, place, usage, members.to_vec())) => {
                self.trace_sources(sources(input, place)?, (input, place), usage, members)
            }
            Source::Column(..) => Ok(()),
            Source::Table(scan, _) => match scan.table.unordered_text(place, members) {
                Some(text) if usage == Use::Order || text.is_unseen => {
                    let name = members.iter().fold(scan.schema.field(place).name().clone(), |all, it| all + "." + it);
                    plan_err!(
                        "{name} may hold amounts or times, which its letters would compare wrongly. It is text because {}. \
                         Convert it, as with TRY_CAST or strptime, or give its type with --schema. To compare it as text, \
                         write {name}::VARCHAR",
                        text.why
                    )
                }
                _ => Ok(()),
            },
        })
    }
}

fn passed_on_by<'a>(function: &str, arguments: &'a [Expr]) -> Vec<&'a Expr> {
    match function {
        "coalesce" | "nvl" | "ifnull" | "make_array" => arguments.iter().collect(),
        _ => Vec::from_iter(arguments.first().filter(|_| PASSING_ON.contains(&function))),
    }
}
