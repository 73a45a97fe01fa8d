//! Names the *fragment* of a plan that mappers run, for [memos](firstlight_compute::memos).
//!
//! Invariant: two fragments with one name make the same page of the same rows. The name holds neither the sampled table's
//! files nor the filter directly above its scan, which are named block by block, nor anything above the first aggregate.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::memos::MemoName;

use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::naming::name_of_plan;
use crate::operators::scan_filter::ScanFilter;
use crate::operators::{Operator, ScanPath, placeholder};

/// `None` if the mappers do not aggregate, or if their work depends on something that has no name.
pub(super) fn name_of(split: &PlanSplit) -> Result<Option<MemoName>> {
    let ScanPath { name: _, table, columns, schema, operators } = &split.path;
    let (Some(_), Some(reading)) = (&split.grouping, table.reading_name()) else { return Ok(None) };
    let row_wise = split.path.row_wise().len();
    let mut names = Vec::new();
    for operator in &operators[..=row_wise] {
        let Some(name) = name_of_plan(&without_input(operator)?)? else { return Ok(None) };
        names.push((name, operator.side));
    }
    let after_scan_filter = &names[row_wise - ScanFilter::operators_after(&split.path).len()..];
    Ok(Some(MemoName::of((reading, columns, Vec::from_iter(schema.iter()), after_scan_filter))))
}

/// The operator, with an empty relation in place of the input that leads to the sampled table.
fn without_input(operator: &Operator) -> Result<LogicalPlan> {
    let mut sides = 0..;
    let replace = |input: LogicalPlan| {
        Ok(Transformed::yes(if sides.next() == Some(operator.side) { placeholder(input.schema()) } else { input }))
    };
    Ok(operator.plan.clone().map_children(replace)?.data)
}
