//! Decorrelates a scalar aggregate subquery whose correlation is not a plain equality, which DataFusion cannot do.
//!
//! Invariant: the subquery is computed once for each distinct combination of the outer values that it uses, through a
//! left join that loses none of them (the magic-set technique). So each outer row finds exactly one result, even if its
//! values are NULL or match nothing.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator, Projection, Subquery, binary_expr,
    ident, lit,
};

/// The query's own names are in lower case, so this and the other generated names here cannot clash with them.
const MATCHED: &str = "MATCHED";

/// Rewrites each such subquery of an unoptimised plan as a join.
pub(super) fn into_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut made = 0;
    let joined = plan.transform_up_with_subqueries(|node| {
        let (LogicalPlan::Projection(Projection { input, .. }) | LogicalPlan::Filter(Filter { input, .. })) = &node
        else {
            return Ok(Transformed::no(node));
        };
        let (outer, schema, names) = (input.clone(), node.schema().clone(), NamePreserver::new(&node));
        let (mut input, made_before) = (LogicalPlanBuilder::from(outer.clone()), made);
        let mut replace = |expr: Expr| {
            let Expr::ScalarSubquery(subquery) = &expr else { return Ok(Transformed::no(expr)) };
            let Some(correlated) = Correlated::new(subquery, &outer, made) else { return Ok(Transformed::no(expr)) };
            made += 1;
            input = input.clone().join_on(correlated.answers(&outer)?, JoinType::Left, correlated.matches())?;
            Ok(Transformed::yes(ident(correlated.name)))
        };
        let expressions = node.expressions().into_iter().map(|expr| {
            let name = names.save(&expr);
            Ok(name.restore(expr.transform_up(&mut replace)?.data))
        });
        let expressions = expressions.collect::<Result<_>>()?;
        if made == made_before {
            return Ok(Transformed::no(node));
        }
        let node = node.with_new_exprs(expressions, vec![input.build()?])?;
        Ok(Transformed::yes(match node {
            // A filter passes all its input's columns on, so project away those that the join added.
            LogicalPlan::Filter(_) => LogicalPlan::Projection(Projection::new_from_schema(Arc::new(node), schema)),
            projection => projection,
        }))
    });
    Ok(joined?.data)
}

/// A subquery of the form `SELECT value FROM ... WHERE filter`, where the value is made of aggregates.
struct Correlated<'a> {
    name: String,
    value: &'a Expr,
    aggregate: &'a Aggregate,
    filter: &'a Filter,
    /// The outer columns that the subquery uses, each with the name that it has inside the rewritten plan.
    uses: Vec<(&'a Column, String)>,
}

impl<'a> Correlated<'a> {
    fn new(subquery: &'a Subquery, outer: &LogicalPlan, number: usize) -> Option<Correlated<'a>> {
        let LogicalPlan::Projection(Projection { expr, input, .. }) = &*subquery.subquery else { return None };
        let ([value], LogicalPlan::Aggregate(aggregate)) = (&expr[..], &**input) else { return None };
        let LogicalPlan::Filter(filter) = &*aggregate.input else { return None };
        let is_beyond_datafusion = |condition: &Expr| match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => [(left, right), (right, left)]
                .iter()
                .all(|(inner, other)| !matches!(***inner, Expr::Column(_)) || other.any_column_refs()),
            _ => true,
        };
        let conditions = split_conjunction(&filter.predicate);
        let is_wanted = conditions.into_iter().any(|it| it.contains_outer() && is_beyond_datafusion(it))
            && aggregate.group_expr.is_empty()
            && filter.input.all_out_ref_exprs().is_empty();
        let uses = subquery.outer_ref_columns.iter().zip(0..).map(|(used, place): (_, usize)| match used {
            Expr::OuterReferenceColumn(_, column) if outer.schema().has_column(column) => {
                Some((column, format!("OUTER{place}_OF{number}")))
            }
            _ => None,
        });
        let uses = uses.collect::<Option<_>>().filter(|_| is_wanted)?;
        Some(Correlated { name: format!("CORRELATED{number}"), value, aggregate, filter, uses })
    }

    /// A plan with one row for each distinct combination of outer values: those values, and the subquery's result.
    fn answers(&self, outer: &Arc<LogicalPlan>) -> Result<LogicalPlan> {
        let keys = || self.uses.iter().map(|(_, name)| ident(name));
        let inner = self.filter.input.schema().columns().into_iter().map(Expr::Column);
        let inner =
            LogicalPlanBuilder::from(self.filter.input.clone()).project(inner.chain([lit(true).alias(MATCHED)]))?;
        // The NULL-extended row of an unmatched combination must not be aggregated, or `count(*)` would be 1 (the COUNT
        // bug).
        let only_matches = |expr| match expr {
            Expr::AggregateFunction(mut call) => {
                let own = call.params.filter.take().map(|filter| *filter);
                call.params.filter = conjunction(own.into_iter().chain([ident(MATCHED)])).map(Box::new);
                Ok(Transformed::yes(Expr::AggregateFunction(call)))
            }
            other => Ok(Transformed::no(other)),
        };
        let calls = self.aggregate.aggr_expr.iter().zip(self.aggregate.schema.fields()).map(|(call, field)| {
            Ok(self.localised(call)?.unalias().transform_up(only_matches)?.data.alias(field.name()))
        });
        LogicalPlanBuilder::from(outer.clone())
            .project(self.uses.iter().map(|&(column, ref name)| Expr::Column(column.clone()).alias(name)))?
            .distinct()?
            .join_on(inner.build()?, JoinType::Left, [self.localised(&self.filter.predicate)?])?
            .aggregate(keys(), calls.collect::<Result<Vec<_>>>()?)?
            .project(keys().chain([self.localised(self.value)?.unalias().alias(&self.name)]))?
            .build()
    }

    /// The null-safe conditions that join an outer row to its result.
    fn matches(&self) -> impl Iterator<Item = Expr> {
        let same = |column: &Column, name| binary_expr(column.clone().into(), Operator::IsNotDistinctFrom, ident(name));
        self.uses.iter().map(move |(column, name)| same(column, name))
    }

    /// Replaces the outer references in `expr` with their names inside the rewritten plan.
    fn localised(&self, expr: &Expr) -> Result<Expr> {
        let own_name = |expr: Expr| {
            let is_it = |column: &Column| matches!(&expr, Expr::OuterReferenceColumn(_, outer) if outer == column);
            let used = self.uses.iter().find(|(column, _)| is_it(column));
            Ok(used.map_or_else(|| Transformed::no(expr.clone()), |(_, name)| Transformed::yes(ident(name))))
        };
        Ok(expr.clone().transform_up(own_name)?.data)
    }
}
