//! Plans an aggregate in which one group would have too many distinct values for one reducer to hold in a list.
//!
//! Each distinct count or percentile becomes a *part*: an aggregate over `GROUP BY keys, value`, joined back to the
//! other calls. A lone distinct count has been [rewritten](crate::language::count_distinct) already. This rewrite costs
//! far more and takes away the other calls' intervals, so it is used only on the evidence of a planning sample.
//!
//! Invariant: every part groups the same stored rows by the same keys, so each has at most one row for a group.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, Join, LogicalPlan, Projection, ident, lit, when};
use firstlight_compute::aggregate::{Function, Percentile};

use super::planner::{Fragment, Planner, Relation};
use crate::error::Result;
use crate::physical::{BranchSource, NullKeys, PercentileSelection};
use crate::semantics::function_of;

/// The query's own names are in lower case, so this and the other generated names here cannot clash with them.
pub(super) const VALUE: &str = "VALUE";

/// For each call of `node`, its argument if it is a distinct count. A `FILTER` is folded into the argument as a `CASE`.
pub(super) fn counted_values(node: &Aggregate) -> Vec<Option<Expr>> {
    let has_sets = matches!(node.group_expr[..], [Expr::GroupingSet(_)]);
    let value_of = |call: &Expr| {
        let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return None };
        match (call.func.name(), call.params.distinct && !has_sets, call.params.filter, &call.params.args[..]) {
            ("count", true, None, [value]) => Some(value.clone()),
            ("count", true, Some(filter), [value]) => when(*filter, value.clone()).end().ok(),
            _ => None,
        }
    };
    node.aggr_expr.iter().map(value_of).collect()
}

/// For each call of `node`, its argument and percentile if it is a percentile that sorting can compute.
pub(super) fn ranked_values(node: &Aggregate) -> Vec<Option<(Expr, Percentile)>> {
    let has_sets = matches!(node.group_expr[..], [Expr::GroupingSet(_)]);
    let value_of = |call: &Expr| {
        let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return None };
        let (Function::Percentile { fraction, interpolate, descending }, [value]) = function_of(&call).ok()? else {
            return None;
        };
        // SQL orders intervals by length, but the row sorter would compare their fields.
        let can_sort = !matches!(value.get_type(node.input.schema()).ok()?, DataType::Interval(_));
        let value = match &call.params.filter {
            Some(filter) => when(*filter.clone(), value.clone()).end().ok()?,
            None => value.clone(),
        };
        Some((value, Percentile::new(fraction, interpolate, descending).ok().filter(|_| can_sort && !has_sets)?))
    };
    node.aggr_expr.iter().map(value_of).collect()
}

/// The output name of a call. Calls are numbered from one, and a part has the number of its first call. Part zero has
/// the calls that keep no list.
fn call_name(part: usize) -> String {
    format!("CALL{part}")
}

fn key_names(node: &Aggregate, part: usize) -> impl Iterator<Item = String> {
    (0..node.group_expr.len()).map(move |place| format!("KEY{place}_OF{part}"))
}

/// An aggregate of `node`'s input for one part: grouped by its keys, and also by `value` if there is one.
fn grouped(node: &Aggregate, part: usize, value: Option<&Expr>, calls: Vec<Expr>) -> Result<Aggregate> {
    let keys = node.group_expr.iter().zip(key_names(node, part)).map(|(key, name)| key.clone().unalias().alias(name));
    Ok(Aggregate::try_new(node.input.clone(), keys.chain(value.map(|it| it.clone().alias(VALUE))).collect(), calls)?)
}

impl Planner {
    /// Computes distinct counts and percentiles from `GROUP BY keys, value`, and joins them to the other calls.
    pub(super) fn aggregate_in_parts(&mut self, node: Aggregate, input: Fragment) -> Result<Fragment> {
        let (input, counted, ranked) = (self.store(input)?, counted_values(&node), ranked_values(&node));
        let others = node
            .aggr_expr
            .iter()
            .zip(1..)
            .filter(|(_, part)| counted[part - 1].is_none() && ranked[part - 1].is_none());
        let others = others.map(|(call, part)| call.clone().unalias().alias(call_name(part)));
        // The extra count gives part zero a call even if all the query's own calls keep lists.
        let others = others.chain([count(lit(1)).alias(call_name(0))]).collect();
        let mut joined = self.group(grouped(&node, 0, None, others)?, input.clone())?;

        for part in 1..=node.aggr_expr.len() {
            let rows = match (&counted[part - 1], &ranked[part - 1]) {
                (Some(value), _) => self.distinct_count(&node, part, value, input.clone())?,
                // All the percentiles of one value share a part, which the first of them creates.
                (_, Some((value, _))) if ranked[..part - 1].iter().flatten().all(|(earlier, _)| earlier != value) => {
                    self.percentiles(&node, part, value, input.clone())?
                }
                _ => continue,
            };
            let join = Join::try_new(
                Arc::new(joined.placeholder()),
                Arc::new(rows.placeholder()),
                key_names(&node, 0).map(ident).zip(key_names(&node, part).map(ident)).collect(),
                None,
                JoinType::Left,
                JoinConstraint::On,
                NullEquality::NullEqualsNull,
                false,
            )?;
            joined = self.join(join, [Relation::Large(joined), Relation::Large(rows)])?.into_fragment();
        }

        let columns = key_names(&node, 0).chain((1..=node.aggr_expr.len()).map(call_name)).map(ident).collect();
        let projection = Projection::try_new_with_schema(columns, Arc::new(joined.placeholder()), node.schema.clone())?;
        joined.through(LogicalPlan::Projection(projection), 0, None)
    }

    fn distinct_count(&mut self, node: &Aggregate, part: usize, value: &Expr, input: Fragment) -> Result<Fragment> {
        let pairs = self.group(grouped(node, part, Some(value), Vec::new())?, input)?;
        let (keys, calls) =
            (key_names(node, part).map(ident).collect(), vec![count(ident(VALUE)).alias(call_name(part))]);
        self.group(Aggregate::try_new(Arc::new(pairs.placeholder()), keys, calls)?, pairs)
    }

    /// Plans every percentile of `value` that `node` asks for.
    fn percentiles(&mut self, node: &Aggregate, part: usize, value: &Expr, input: Fragment) -> Result<Fragment> {
        let pairs = self.group(grouped(node, part, Some(value), vec![count(value.clone()).alias("COPIES")])?, input)?;
        let (schema, rows, width) = (pairs.schema.clone(), pairs.rows, node.group_expr.len());
        let (mut fields, mut percentiles) = (schema.fields()[..width].to_vec(), Vec::new());
        for (call, ranked) in ranked_values(node).into_iter().enumerate() {
            if let Some((_, percentile)) = ranked.filter(|(of, _)| of == value) {
                let output = node.schema.field(width + call).data_type();
                fields.push(Arc::new(Field::new(call_name(call + 1), output.clone(), true)));
                percentiles.push((percentile, output.clone()));
            }
        }
        let input = self.shuffle(pairs, key_names(node, part).map(ident).collect(), NullKeys::Match)?;
        let given = Arc::new(DFSchema::try_from(Schema::new(fields))?);
        Ok(Fragment::new(
            BranchSource::Ranks(PercentileSelection { input, schema, percentiles }),
            &given,
            if width == 0 { 1 } else { rows },
        ))
    }
}
