//! Physical operators: each runs one node of a logical plan.
//!
//! Operators push a [`RowBatch`] at a time into a [`Sink`]. A [`Pipeline`] fuses filters, projections and broadcast
//! joins, a [`Grouping`] aggregates, and [`local`] evaluates a whole small plan on one node.
//!
//! Invariant: an operator's output, including its order, is a function of its input. Nothing here depends on available
//! memory, thread timing or a random seed, which is why whole plans are not handed to DataFusion's executor.

mod batch;
mod block_scan;
mod bounds_proof;
mod broadcast_join;
mod build_side;
mod byte_order;
pub(crate) mod cardinality;
mod choice;
mod combinations;
mod delegate;
mod embedded;
mod empty_blocks;
mod exact_window;
mod expression;
mod grouping;
mod guards;
mod in_memory;
mod integer_keys;
mod join_index;
mod key_filter;
pub(crate) mod limits;
pub(crate) mod lineage;
pub(crate) mod local;
mod long_replace;
mod members;
mod metered;
mod metered_window;
mod monotone;
mod narrow_range;
mod of_one_column;
mod order;
mod partitioned_join;
mod pipeline;
mod pruning;
mod range_index;
mod ranked_argument;
mod ranked_values;
mod repeats;
mod scan_condition;
pub(crate) mod scan_filter;
mod scan_path;
mod shared_input;
mod sizes;
mod sliding;
pub(crate) mod sorter;
mod sorting;
mod ticks;
mod time_grain;
mod varying_like;
mod vectorised;
mod window;
pub(crate) mod work;

use std::sync::Arc;

use datafusion::common::DFSchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, Projection};

pub(super) use self::batch::{RowBatch, page_of, rows_of};
pub(super) use self::block_scan::BlockScan;
pub(super) use self::bounds_proof::BoundsProof;
pub(super) use self::build_side::keys_of;
pub(super) use self::expression::{Expression, is_comparison};
pub(super) use self::grouping::{Grouping, place_in};
pub(super) use self::in_memory::scan_of;
pub(super) use self::join_index::any_null;
pub(super) use self::key_filter::KeyFilter;
pub(super) use self::metered::is_cheap_call;
pub(super) use self::monotone::Monotone;
pub(super) use self::order::{Order, RowLimit, is_in_hash_order};
pub(super) use self::partitioned_join::PartitionedJoin;
pub(super) use self::pipeline::Pipeline;
pub(super) use self::pruning::Pruner;
pub(super) use self::scan_path::ScanPath;
pub(super) use self::shared_input::SharedInput;
pub(super) use self::sizes::reserve;
pub(super) use self::window::{StreamedWindow, TopRanks, WindowKernels, ranks_passing, shared_partition_keys};
use crate::error::Result;
pub(super) use sorting::sorted_by_values;

/// The consumer of an operator's output, which is called once for each batch.
pub(super) type Sink<'a> = &'a mut dyn FnMut(RowBatch) -> Result<()>;

/// A small unit of work, which sends its rows to a sink.
pub(super) type Morsel<'a> = Box<dyn FnOnce(Sink<'_>) -> Result<()> + Send + 'a>;

/// A projection that only gives the columns of `input` the names in `schema`, as a union does to each of its branches.
pub(super) fn renaming(input: LogicalPlan, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let columns = input.schema().columns().into_iter().map(Expr::Column).collect();
    Ok(LogicalPlan::Projection(Projection::try_new_with_schema(columns, Arc::new(input), schema.clone())?))
}

/// The `columns` of `input` under the names of `schema`. Each is an alias, since a projection's schema is derived again
/// when its subqueries are replaced by their values.
pub(super) fn named_as(schema: &DFSchemaRef, columns: Vec<Expr>, input: LogicalPlan) -> Result<LogicalPlan> {
    let named = columns.into_iter().zip(schema.iter());
    let named = named.map(|(column, (table, field))| column.alias_qualified(table.cloned(), field.name()));
    Ok(LogicalPlan::Projection(Projection::try_new_with_schema(named.collect(), Arc::new(input), schema.clone())?))
}

/// An empty relation with this schema.
pub(super) fn placeholder(schema: &DFSchemaRef) -> LogicalPlan {
    LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema: schema.clone() })
}

/// Replaces a node's inputs without recomputing its schema.
pub(super) fn with_inputs(node: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    Ok(node.map_children(|own| Ok(Transformed::yes(inputs.next().unwrap_or(own))))?.data)
}

/// Whether one of the node's own expressions has a scalar subquery.
pub(super) fn has_subquery(node: &LogicalPlan) -> bool {
    let is_subquery = |expr: &Expr| Ok(matches!(expr, Expr::ScalarSubquery(_)));
    node.expressions().iter().any(|expr| expr.exists(is_subquery).unwrap_or(true))
}

/// A node of a plan, as seen from one of its inputs.
#[derive(Clone, Debug)]
pub(super) struct Operator {
    pub plan: LogicalPlan,
    /// The index of the input from which rows arrive: 0, or 1 for a join's right side.
    pub side: usize,
}

impl Operator {
    pub(super) fn input(&self) -> &LogicalPlan {
        self.plan.inputs()[self.side]
    }

    pub(super) fn other_inputs(&self) -> Vec<&LogicalPlan> {
        let mut inputs = self.plan.inputs();
        inputs.remove(self.side);
        inputs
    }

    pub(super) fn is_aggregate(&self) -> bool {
        matches!(self.plan, LogicalPlan::Aggregate(_))
    }

    pub(super) fn is_union(&self) -> bool {
        matches!(self.plan, LogicalPlan::Union(_))
    }

    /// Whether the output for each row of this input is independent of the input's other rows, so that the operator can
    /// run block by block.
    pub(super) fn is_row_wise(&self) -> bool {
        match &self.plan {
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => true,
            LogicalPlan::Join(node) => broadcast_join::JoinKind::of(node, self.side).is_some(),
            _ => false,
        }
    }
}
