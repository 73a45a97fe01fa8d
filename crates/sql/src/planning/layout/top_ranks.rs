//! Plans "the first few of each partition", so that most of the other rows are dropped before they are shuffled and sorted.
//!
//! Invariant: a row is dropped only if its own batch has enough rows ahead of it. Every row ahead of one that the query wants
//! is wanted too, so the ranks that the filter passes are unchanged.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator as Op, Window};

use super::planner::{Fragment, Planner, Relation};
use crate::error::Result;
use crate::operators::lineage::Lineage;
use crate::operators::{Operator, TopRanks, has_subquery, shared_partition_keys, with_inputs};
use crate::physical::{BranchSource, OutputMode};

impl Planner {
    /// Returns `None`, having planned nothing, unless `plan` is such a filter over a window.
    pub(super) fn top_ranks(&mut self, plan: &LogicalPlan, sampled: Option<&[usize]>) -> Result<Option<Relation>> {
        let LogicalPlan::Filter(filter) = plan else { return Ok(None) };
        let (mut between, mut node) = (Vec::new(), &*filter.input);
        while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) = node {
            between.insert(0, node);
            node = node.inputs()[0];
        }
        let LogicalPlan::Window(window) = node else { return Ok(None) };
        let keys = shared_partition_keys(window);
        let ranks = ranks_passing(&filter.predicate, &between, window);
        let Some(ranks) = ranks.filter(|_| !keys.is_empty() && !has_subquery(node)) else { return Ok(None) };

        let mut relation = match self.relation(&window.input, sampled.map(|way| &way[between.len() + 2..]))? {
            Relation::Large(input) => {
                let (node, rows) = (with_inputs(node.clone(), vec![input.placeholder()])?, input.rows);
                let output_mode = OutputMode::ShuffleLeading(input.keyed_by(keys)?, Box::new(node.clone()), ranks);
                let source = BranchSource::Window(self.exchange(input, output_mode)?, node);
                Relation::Large(Fragment::new(source, &window.schema, rows))
            }
            small => self.apply(node.clone(), vec![small])?,
        };
        for node in between.into_iter().chain([plan]) {
            let node = self.with_small_subqueries(node.clone())?;
            relation = self.apply(node, vec![relation])?;
        }
        Ok(Some(relation))
    }
}

/// The ranks that can pass `predicate`, if the `window` below the nodes `between` computes nothing but ranks.
fn ranks_passing(predicate: &Expr, between: &[&LogicalPlan], window: &Window) -> Option<TopRanks> {
    let are_dense = window.window_expr.iter().map(|call| match call.clone().unalias_nested().data {
        Expr::WindowFunction(call) if matches!(call.fun.name(), "row_number" | "rank") => Some(false),
        Expr::WindowFunction(call) if call.fun.name() == "dense_rank" => Some(true),
        _ => None,
    });
    let (are_dense, mut lineage) = (are_dense.collect::<Option<Vec<_>>>()?, Lineage::new(&window.schema));
    between.iter().for_each(|&node| lineage.pass(&Operator { plan: node.clone(), side: 0 }));
    split_conjunction(predicate).into_iter().find_map(|condition| {
        let condition = lineage.origin(condition).formula()?;
        let Expr::BinaryExpr(BinaryExpr { left, op: Op::Eq | Op::Lt | Op::LtEq, right }) = &condition else {
            return None;
        };
        let most = match *right.as_literal()? {
            ScalarValue::Int64(most) => usize::try_from(most?).ok()?,
            ScalarValue::UInt64(most) => most? as usize,
            _ => return None,
        };
        let rank = if let Expr::Cast(cast) = &**left { &cast.expr } else { left };
        let call = window
            .schema
            .maybe_index_of_column(rank.try_as_col()?)?
            .checked_sub(window.input.schema().fields().len())?;
        Some(TopRanks { most, is_dense: are_dense[call] })
    })
}
