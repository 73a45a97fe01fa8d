//! Rewrites correlated subqueries into the few plain forms that DataFusion turns into joins correctly.
//!
//! Invariant: afterwards a subquery reads its outer query in one filter only, through columns whose names are unique in
//! the whole plan. Above that filter is just a projection or, in a scalar subquery that is correlated by equalities, one
//! total. Every other scalar subquery, and every `LATERAL`, has become a join.
//!
//! Beyond those forms DataFusion confuses columns of one name, and loses a `HAVING`, a `DISTINCT` or the row of an empty
//! total. Subqueries are rewritten from the outside in, so the one in hand never reads more than one level out.

mod conditions;
mod domain;
mod places;
mod references;
mod totals;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeContainer};
use datafusion::common::{DFSchema, DFSchemaRef, JoinType, Result, Spans, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::expr_rewriter::{NamePreserver, strip_outer_reference};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Filter, Join, LogicalPlan, LogicalPlanBuilder, Operator, Subquery,
};
use datafusion::optimizer::rewrite_set_comparison::RewriteSetComparison;
use datafusion::optimizer::{OptimizerContext, OptimizerRule};
use firstlight_compute::budget::check_or_unwind;

use self::conditions::{Conditions, has_one_row_at_most, is_plain};
use self::domain::Domain;
pub(super) use self::places::below_their_nodes;
pub(super) use self::references::{has_subquery, with_outer_types};
use self::references::{is_correlated, outer_columns};
use super::build::{Names, columns_of, project, renamed};
use super::ordering;
use crate::semantics::rewrite::rewrite_expressions;

/// Spells `x > ANY (...)` and `x > ALL (...)` with `EXISTS`, whose subqueries are correlated by `x`.
pub(super) fn quantifiers_into_exists(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let mut has_quantifier = false;
    let renamed = plan.transform_up_with_subqueries(|node| {
        let is_quantified = |expr: &Expr| expr.exists(|part| Ok(matches!(part, Expr::SetComparison(_))));
        if !node.expressions().iter().any(|expr| is_quantified(expr).unwrap_or(true)) {
            return Ok(Transformed::no(node));
        }
        has_quantifier = true;
        // Under a name of its own, the subquery's column cannot be taken for the outer one.
        let rename = |mut expr, schema: &DFSchema| {
            if let Expr::SetComparison(comparison) = &mut expr {
                if !matches!(comparison.op, Operator::Eq | Operator::NotEq)
                    && comparison.expr.get_type(schema)?.is_nested()
                {
                    return plan_err!(
                        "ANY and ALL cannot rank lists or structs; compare them with < or > in an EXISTS"
                    );
                }
                let plan = &mut comparison.subquery.subquery;
                let [value] = &columns_of(plan.schema())[..] else {
                    return plan_err!("The subquery of ANY or ALL must have one column");
                };
                *plan = Arc::new(project(plan.clone(), [value.clone().alias(names.next("VALUE"))])?);
            }
            Ok(expr)
        };
        rewrite_expressions(node, rename).map(Transformed::yes)
    })?;
    match has_quantifier {
        true => Ok(RewriteSetComparison.rewrite(renamed.data, &OptimizerContext::new())?.data),
        false => Ok(renamed.data),
    }
}

/// Rewrites each correlated subquery of an unoptimised plan.
pub(super) fn simplify(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let simplified = plan.transform_down_with_subqueries(|node| {
        check_or_unwind();
        let node = match node {
            LogicalPlan::Join(join) => places::out_of_join(join, names)?,
            other => other,
        };
        let node = match node {
            LogicalPlan::Join(join) if is_correlated(&join.right)? => join_laterally(join, names)?,
            other => simplify_subqueries_of(other, names)?,
        };
        Ok(Transformed::yes(node))
    });
    Ok(simplified?.data)
}

/// A subquery as rows that do not depend on the outer query, and conditions that pick those for one outer row.
struct Decorrelated {
    rows: LogicalPlan,
    /// The columns of `rows` that are the subquery's own.
    values: Vec<Expr>,
    conditions: Vec<Expr>,
}

impl Decorrelated {
    /// `outer` is the input that the subquery reads, if it reads just one. It may be replaced by an equivalent plan.
    fn new(subquery: &LogicalPlan, outer: Option<&mut LogicalPlan>, names: &Names) -> Result<Decorrelated> {
        let (exprs, below) = match unwrapped(subquery) {
            LogicalPlan::Projection(projection) => (projection.expr.clone(), &*projection.input),
            other => (columns_of(other.schema()), other),
        };
        let lifted = if exprs.iter().all(is_plain) { Conditions::lifted(below, names)? } else { None };
        let (rows, exprs, keys, conditions) = match lifted {
            Some(conditions) => {
                let (rows, keys, conditions) = conditions.isolated(names)?;
                (rows, exprs, keys, conditions)
            }
            None => {
                let Some(outer) = outer else {
                    return plan_err!("This subquery cannot read both sides of a join; move it from ON to WHERE");
                };
                let (rows, keys, conditions) = Domain::evaluate(subquery, outer, names)?;
                (rows, columns_of(subquery.schema()), keys, conditions)
            }
        };
        let values = Vec::from_iter(exprs.iter().map(|_| names.column("VALUE")));
        let named = exprs.into_iter().zip(&values).map(|(expr, value)| expr.unalias().alias(&value.name));
        let rows = project(rows, named.chain(keys.into_iter().map(Expr::Column)))?;
        Ok(Decorrelated { rows, values: values.into_iter().map(Expr::Column).collect(), conditions })
    }

    fn into_subquery(self) -> Result<LogicalPlan> {
        // DataFusion's decorrelation does not look inside a `Subquery` node. The optimiser removes it afterwards.
        let opaque = Subquery { subquery: Arc::new(self.rows), outer_ref_columns: Vec::new(), spans: Spans::new() };
        project(filtered(LogicalPlan::Subquery(opaque), self.conditions)?, self.values)
    }
}

fn simplify_subqueries_of(node: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    if !node.expressions().iter().any(has_subquery) {
        return Ok(node);
    }
    let (schema, preserver) = (node.schema().clone(), NamePreserver::new(&node));
    let mut inputs = Vec::from_iter(node.inputs().into_iter().cloned());
    // The scalar subqueries that are to be joined, each with the input that it reads.
    let mut joined = Vec::new();
    let mut simplify = |mut expr: Expr| {
        let (is_scalar, is_exists) = (matches!(expr, Expr::ScalarSubquery(_)), matches!(expr, Expr::Exists(_)));
        let (Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })) = &mut expr
        else {
            return Ok(Transformed::no(expr));
        };
        let (plan, read) = (subquery.subquery.clone(), outer_columns(&subquery.subquery)?);
        // DataFusion would take a total for a correlated one, and give up, unless it is hidden like one.
        if read.is_empty() && (is_scalar || !has_total(&plan, names)?) {
            return Ok(Transformed::no(expr));
        }
        let side = inputs.iter().position(|input| read.iter().all(|column| input.schema().has_column(column)));
        let plain = if !is_scalar {
            let plan = if is_exists { deciding_existence(&plan)? } else { without_distinct(&plan) };
            Decorrelated::new(plan, side.map(|side| &mut inputs[side]), names)?.into_subquery()?
        } else if let Some(total) = totals::by_equalities(&plan, names)? {
            total
        } else if let (Some(side), 1, true) = (side, plan.schema().fields().len(), has_one_row_at_most(&plan)?) {
            let decorrelated = Decorrelated::new(&plan, Some(&mut inputs[side]), names)?;
            let value = decorrelated.values[0].clone();
            joined.push((side, decorrelated));
            return Ok(Transformed::yes(value));
        } else {
            return plan_err!(
                "This subquery cannot be correlated, as it may give several values; make it one aggregate, or use a join"
            );
        };
        *subquery =
            Subquery { outer_ref_columns: plain.all_out_ref_exprs(), subquery: Arc::new(plain), ..subquery.clone() };
        Ok(Transformed::yes(expr))
    };
    let takes_values = matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Filter(_));
    let outer = takes_values.then(|| node.inputs()[0].clone());
    let mut simplify_all = |mut expr: Expr| {
        let name = preserver.save(&expr);
        if let Some(outer) = &outer {
            expr = expr.transform_down(|part| totals::inline(part, outer, names))?.data;
        }
        Ok(expr.transform_up(&mut simplify)?.update_data(|expr| name.restore(expr)))
    };
    let node = match node {
        // DataFusion would check its new expressions at once, against an input that lacks the joined values.
        LogicalPlan::Projection(mut projection) => {
            projection.expr = projection.expr.map_elements(simplify_all)?.data;
            LogicalPlan::Projection(projection)
        }
        other => other.map_expressions(&mut simplify_all)?.data,
    };
    for (side, Decorrelated { rows, conditions, .. }) in joined {
        let outer = LogicalPlanBuilder::from(std::mem::take(&mut inputs[side]));
        inputs[side] =
            outer.join_on(rows, JoinType::Left, conditions.into_iter().map(strip_outer_reference))?.build()?;
    }
    let mut inputs = inputs.into_iter();
    let node = node.map_children(|own| Ok(Transformed::yes(inputs.next().unwrap_or(own))))?.data;
    with_only(node.recompute_schema()?, &schema)
}

fn join_laterally(mut join: Join, names: &Names) -> Result<LogicalPlan> {
    let keeps_left =
        matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti);
    if !keeps_left || !outer_columns(&join.right)?.iter().all(|column| join.left.schema().has_column(column)) {
        return plan_err!("A LATERAL subquery may read only the tables to its left, in an inner or a left join");
    }
    if let Some(values) = totals::instead_of_lateral(&join, names)? {
        return simplify_subqueries_of(values, names);
    }
    let (schema, mut left) = (join.schema.clone(), Arc::unwrap_or_clone(join.left));
    let Decorrelated { rows, values, conditions } = Decorrelated::new(&join.right, Some(&mut left), names)?;
    let keys = columns_of(rows.schema()).split_off(values.len());
    join.right = Arc::new(project(rows, renamed(values, join.right.schema()).chain(keys))?);
    join.left = Arc::new(left);
    join.filter = conjunction(conditions.into_iter().map(strip_outer_reference).chain(join.filter));
    with_only(LogicalPlan::Join(join).recompute_schema()?, &schema)
}

/// The part of an `EXISTS` subquery that has rows just when the whole has.
fn deciding_existence(plan: &LogicalPlan) -> Result<&LogicalPlan> {
    match plan {
        LogicalPlan::Limit(limit)
            if ordering::bounds(limit).is_some_and(|(skip, fetch)| skip == 0 && fetch != Some(0)) =>
        {
            deciding_existence(&limit.input)
        }
        LogicalPlan::Projection(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            deciding_existence(plan.inputs()[0])
        }
        _ => Ok(plan),
    }
}

/// Whether `plan` has a total, or will once its correlated scalar subqueries have become joins.
fn has_total(plan: &LogicalPlan, names: &Names) -> Result<bool> {
    let joins_total = |part: &Expr| match part {
        Expr::ScalarSubquery(Subquery { subquery, .. }) => Ok(is_correlated(subquery)?
            && totals::by_equalities(subquery, names)?.is_none()
            && has_total(subquery, names)?),
        _ => Ok(false),
    };
    plan.exists(|node| match node {
        LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)]) => Ok(true),
        _ => node.expressions().iter().try_fold(false, |found, expr| Ok(found || expr.exists(joins_total)?)),
    })
}

/// An `IN` cannot tell how often a row is repeated.
fn without_distinct(plan: &LogicalPlan) -> &LogicalPlan {
    if let LogicalPlan::Distinct(Distinct::All(input)) = plan { input } else { plan }
}

/// A subquery without the nodes at its top that only name it.
fn unwrapped(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Subquery(_) | LogicalPlan::SubqueryAlias(_) => unwrapped(plan.inputs()[0]),
        _ => plan,
    }
}

fn as_filter(plan: &LogicalPlan) -> Option<&Filter> {
    if let LogicalPlan::Filter(filter) = plan { Some(filter) } else { None }
}

fn filtered(rows: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(condition) => Filter::try_new(condition, Arc::new(rows)).map(LogicalPlan::Filter),
        None => Ok(rows),
    }
}

/// Projects away the columns that `node` has gained over `schema`.
fn with_only(node: LogicalPlan, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    if node.schema().fields().len() == schema.fields().len() { Ok(node) } else { project(node, columns_of(schema)) }
}
