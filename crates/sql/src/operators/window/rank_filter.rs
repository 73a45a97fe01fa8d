//! Recognises "the first few of each partition": a filter on a rank that a window computes.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator as Op, Window};

use super::kernels::TopRanks;
use crate::operators::Operator;
use crate::operators::lineage::Lineage;

/// The ranks that can pass `predicate`, if the `window` below the nodes `between` computes nothing but ranks.
pub(crate) fn ranks_passing(predicate: &Expr, between: &[&LogicalPlan], window: &Window) -> Option<TopRanks> {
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
