//! Window functions.
//!
//! The common ones run as [`kernels`] over a sorted batch of many partitions. DataFusion runs the others, and any partition
//! that is too large to hold, which is [`streamed`] past it.
//!
//! Invariant: both give the same bits, since which of them a partition meets depends on the other keys in its bucket.

mod aggregates;
mod frames;
mod kernels;
pub(super) mod months;
mod rank_filter;
mod streamed;

use datafusion::logical_expr::{Expr, Window};

pub(crate) use self::kernels::{TopRanks, WindowKernels};
pub(crate) use self::rank_filter::ranks_passing;
pub(crate) use self::streamed::StreamedWindow;

/// The `PARTITION BY` keys that all of a window operator's functions have in common.
pub(crate) fn shared_partition_keys(window: &Window) -> Vec<Expr> {
    let partitions = window.window_expr.iter().map(|function| match function.clone().unalias_nested().data {
        Expr::WindowFunction(call) => call.params.partition_by,
        _ => Vec::new(),
    });
    let shared = partitions.reduce(|shared, keys| shared.into_iter().filter(|key| keys.contains(key)).collect());
    shared.unwrap_or_default()
}
