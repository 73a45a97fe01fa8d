//! Plans "the first few of each partition", so that most of the other rows are dropped before they are shuffled and sorted.
//!
//! Invariant: a row is dropped only if its own batch has enough rows ahead of it. Every row ahead of one that the query wants
//! is wanted too, so the ranks that the filter passes are unchanged.

use datafusion::logical_expr::LogicalPlan;

use super::planner::{Fragment, Planner, Relation};
use crate::error::Result;
use crate::operators::{has_subquery, ranks_passing, shared_partition_keys, with_inputs};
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
