//! Refuses text with an offset from UTC beside a `TIMESTAMP`, where it has two meanings.
//!
//! SQL drops the offset. But a stream or a text file moves a record's time to UTC, so the very text of a record would not
//! find it, and a range would be wrong by some hours.

use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::DataType;
use chrono::Utc;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use firstlight_model::stream::TIMING_COLUMN;
use firstlight_storage::tables::Format;

use super::WINDOWED;
use super::conversion::local_time;
use crate::semantics::CatalogTable;

pub(super) fn refuse_ambiguous(plan: &LogicalPlan) -> Result<()> {
    let mut moves_times = false;
    plan.apply_with_subqueries(|node| {
        moves_times |= CatalogTable::of(node).is_some_and(is_read_from_text);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if moves_times {
        plan.apply_with_subqueries(|node| {
            let schema = merge_schema(&node.inputs());
            node.apply_expressions(|expr| expr.apply(|part| check(part, &schema)))
        })?;
    }
    Ok(())
}

fn is_read_from_text(CatalogTable { name, table, schema }: &CatalogTable) -> bool {
    let is_stream = name == WINDOWED || schema.column_with_name(TIMING_COLUMN).is_some();
    is_stream || table.format() != Format::Parquet
}

fn check(expr: &Expr, schema: &DFSchema) -> Result<TreeNodeRecursion> {
    let mut operands = Vec::new();
    expr.apply_children(|operand| {
        operands.push(operand);
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut texts = operands.iter().filter_map(|operand| operand.as_literal()?.try_as_str().flatten());
    if let Some(text) = texts.find(|text| has_offset(text))
        && operands.iter().any(|operand| matches!(operand.get_type(schema), Ok(DataType::Timestamp(_, None))))
    {
        return plan_err!(
            "'{text}' has an offset, but meets a TIMESTAMP, which has none. Write TIMESTAMPTZ '{text}' to move it to \
             UTC, as the times of records are, or leave the offset out"
        );
    }
    Ok(TreeNodeRecursion::Continue)
}

fn has_offset(text: &str) -> bool {
    let read = |text: &str| string_to_datetime(&Utc, text).ok();
    read(text.trim()).is_some_and(|instant| read(&local_time(text)) != Some(instant))
}
