//! Plans an aggregate in which one group would list too many distinct values for one reducer to hold.
//!
//! A lone distinct count has been [spread](crate::sql::distinct) already. One that stands beside other calls costs far
//! more to spread, and takes their intervals away, so it is done only on the evidence of a glimpse.
//!
//! Invariant: every part groups the same stored rows by the same keys, so each has exactly one row for each group.

use std::sync::Arc;

use datafusion::common::{JoinConstraint, JoinType, NullEquality};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan, Projection, ident, lit, when};

use super::planner::{Flow, Planner, Stream};
use crate::sql::error::Result;

/// A query's own names are in lower case, so this cannot clash, and nor can those made below.
pub(super) const VALUE: &str = "VALUE";

/// For each call of `node`, the value whose distinct instances it counts, if that is what it does.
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

impl Planner {
    /// Works out each distinct count as a count of `GROUP BY keys, value`, and joins those to the other calls.
    pub(super) fn aggregate_in_parts(&mut self, node: Aggregate, input: Stream) -> Result<Stream> {
        let (input, values) = (self.store(input)?, counted_values(&node));
        let key_names = |part: usize| (0..node.group_expr.len()).map(move |place| format!("KEY{place}_OF{part}"));
        let keys =
            |part| node.group_expr.iter().zip(key_names(part)).map(|(key, name)| key.clone().unalias().alias(name));
        let call_name = |part: usize| format!("CALL{part}");

        let others = node.aggr_expr.iter().zip(&values).zip(1..).filter(|((_, value), _)| value.is_none());
        let others = others.map(|((call, _), part)| call.clone().unalias().alias(call_name(part)));
        let others = others.chain([count(lit(1)).alias(call_name(0))]).collect();
        let mut joined =
            self.group(Aggregate::try_new(node.input.clone(), keys(0).collect(), others)?, input.clone())?;

        for (value, part) in values.iter().zip(1..).filter_map(|(value, part)| Some((value.clone()?, part))) {
            let pairs =
                Aggregate::try_new(node.input.clone(), keys(part).chain([value.alias(VALUE)]).collect(), vec![])?;
            let pairs = self.group(pairs, input.clone())?;
            let calls = vec![count(ident(VALUE)).alias(call_name(part))];
            let counts = Aggregate::try_new(Arc::new(pairs.stand_in()), key_names(part).map(ident).collect(), calls)?;
            let counts = self.group(counts, pairs)?;
            let join = Join::try_new(
                Arc::new(joined.stand_in()),
                Arc::new(counts.stand_in()),
                key_names(0).map(ident).zip(key_names(part).map(ident)).collect(),
                None,
                JoinType::Inner,
                JoinConstraint::On,
                NullEquality::NullEqualsNull,
                false,
            )?;
            joined = self.join(join, [Flow::Large(joined), Flow::Large(counts)])?.into_stream();
        }

        let columns = key_names(0).chain((1..=values.len()).map(call_name)).map(ident).collect();
        let projection = Projection::try_new_with_schema(columns, Arc::new(joined.stand_in()), node.schema.clone())?;
        joined.through(LogicalPlan::Projection(projection), 0, None)
    }
}
