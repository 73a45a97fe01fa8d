//! Text with an offset from UTC beside a `TIMESTAMP` is read as that timestamp's own values were.
//!
//! SQL drops the offset. But a stream or a text file moves a record's time to UTC, so the very text of a record would not
//! find it, and a range would be wrong by some hours. Beside such times the text is moved too. It is refused if the times
//! are of both kinds, or if it may not be meant as a time.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::{DataType, TimeUnit};
use chrono::{DateTime, Utc};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, cast, lit};
use firstlight_model::stream::TIMING_COLUMN;
use firstlight_storage::tables::Format;

use super::WINDOWED;
use super::build::{columns_of, project};
use super::casts::item_of;
use super::conversion::local_time;
use super::correlation::has_subquery;
use crate::semantics::CatalogTable;
use crate::semantics::rewrite::rewrite_expressions;

/// The functions whose arguments are compared, or are alternatives for one result.
const UNIFYING_FUNCTIONS: [&str; 6] = ["coalesce", "nvl", "nvl2", "greatest", "least", "nullif"];

pub(super) fn read_like_records(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut moves_times = false;
    plan.apply_with_subqueries(|node| {
        moves_times |= CatalogTable::of(node).is_some_and(is_read_from_text);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !moves_times {
        return Ok(plan);
    }
    let read = plan.clone().transform_up_with_subqueries(|node| {
        let scope = node.clone();
        let rewrite = |mut expr: Expr, schema: &DFSchema| {
            if let Expr::InSubquery(test) = &mut expr
                && let Some((_, time)) = shifted(&test.expr)
            {
                let member = Expr::ScalarSubquery(test.subquery.clone());
                match Origins::of([&member], schema, &scope, &plan)?.are_all_moved() {
                    true => *test.expr = lit(time.to_rfc3339()),
                    false => refuse_ambiguous(&member.eq(*test.expr.clone()), schema, &scope, &plan)?,
                }
            }
            if let Expr::InSubquery(test) = &mut expr
                && let members = &mut test.subquery.subquery
                && let [member] = &columns_of(members.schema())[..]
                && is_computed_text(member, members.schema())
                && Origins::of([&*test.expr], schema, &scope, &plan)?.are_all_moved()
            {
                *members = Arc::new(project(members.clone(), [in_utc(member.clone())])?);
            }
            // Anywhere else, text that is not a literal is refused beside a time.
            let compares = matches!(expr, Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_));
            let is_compared_text = |peer: &Expr| compares && is_computed_text(peer, schema);
            for peers in peers_in(&mut expr) {
                if peers.iter().any(|peer| shifted(peer).is_some() || is_compared_text(peer))
                    && Origins::of(peers.iter().map(|peer| &**peer), schema, &scope, &plan)?.are_all_moved()
                {
                    for peer in peers {
                        if let Some((_, time)) = shifted(peer) {
                            *peer = lit(time.to_rfc3339());
                        } else if is_compared_text(peer) {
                            *peer = in_utc(peer.clone());
                        }
                    }
                }
            }
            refuse_ambiguous(&expr, schema, &scope, &plan).map(|()| expr)
        };
        rewrite_expressions(node, rewrite).map(Transformed::yes)
    });
    Ok(read?.data)
}

fn is_computed_text(expr: &Expr, schema: &DFSchema) -> bool {
    expr.as_literal().is_none() && expr.get_type(schema).is_ok_and(|found| found.is_string())
}

/// `text` as a `TIMESTAMP` to which its offset has been applied.
fn in_utc(text: Expr) -> Expr {
    let instant = cast(text, DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())));
    cast(instant, DataType::Timestamp(TimeUnit::Microsecond, None))
}

/// The sets of an expression's operands that are brought to one type.
fn peers_in(expr: &mut Expr) -> Vec<Vec<&mut Expr>> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
            vec![vec![left, right]]
        }
        Expr::Between(Between { expr, low, high, .. }) => vec![vec![expr, low, high]],
        Expr::InList(list) => vec![list.list.iter_mut().chain([&mut *list.expr]).collect()],
        Expr::Case(case) => {
            let (mut whens, mut thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            whens.extend(case.expr.as_deref_mut());
            thens.extend(case.else_expr.as_deref_mut());
            vec![whens, thens]
        }
        Expr::ScalarFunction(call) if UNIFYING_FUNCTIONS.contains(&call.name()) => vec![call.args.iter_mut().collect()],
        _ => Vec::new(),
    }
}

fn refuse_ambiguous(expr: &Expr, schema: &DFSchema, node: &LogicalPlan, whole: &LogicalPlan) -> Result<()> {
    let mut operands = Vec::new();
    expr.apply_children(|operand| {
        operands.push(operand);
        Ok(TreeNodeRecursion::Continue)
    })?;
    match operands.iter().find_map(|operand| shifted(operand)) {
        Some((text, _)) if Origins::of(operands, schema, node, whole)?.moved => plan_err!(
            "'{text}' has an offset, but meets a TIMESTAMP, which has none. Write TIMESTAMPTZ '{text}' to move it to \
             UTC, as the times of records are, or leave the offset out"
        ),
        _ => Ok(()),
    }
}

/// The text of a literal that is a time with an offset other than zero, and that time.
fn shifted(expr: &Expr) -> Option<(&str, DateTime<Utc>)> {
    let text = expr.as_literal()?.try_as_str()??;
    shifted_time(text).map(|time| (text, time))
}

/// The time that `text` gives, if it has an offset other than zero.
pub(super) fn shifted_time(text: &str) -> Option<DateTime<Utc>> {
    let read = |text: &str| string_to_datetime(&Utc, text).ok();
    read(text.trim()).filter(|time| read(&local_time(text)) != Some(*time))
}

/// Which kinds of tables' `TIMESTAMP` columns some values are computed from.
struct Origins<'a> {
    whole: &'a LogicalPlan,
    /// A stream's or a text file's.
    moved: bool,
    /// A Parquet file's.
    stored: bool,
    /// The columns that have been traced, by their node and their place in it.
    seen: HashSet<(*const LogicalPlan, usize)>,
}

impl<'a> Origins<'a> {
    /// Traces those of `node`'s `operands` that are a `TIMESTAMP`. `schema` is that of its inputs.
    fn of<'b>(
        operands: impl IntoIterator<Item = &'b Expr>,
        schema: &DFSchema,
        node: &LogicalPlan,
        whole: &'a LogicalPlan,
    ) -> Result<Origins<'a>> {
        let mut origins = Origins { whole, moved: false, stored: false, seen: HashSet::new() };
        for operand in operands {
            if matches!(operand.get_type(schema), Ok(DataType::Timestamp(_, None))) {
                origins.trace(operand, node)?;
            }
        }
        Ok(origins)
    }

    fn are_all_moved(&self) -> bool {
        self.moved && !self.stored
    }

    fn trace(&mut self, expr: &Expr, node: &LogicalPlan) -> Result<()> {
        let traced = expr.apply(|part| {
            match part {
                Expr::Column(column) => self.trace_input(column, node)?,
                Expr::ScalarSubquery(inner) => self.trace_output(&inner.subquery, 0)?,
                // It is a column of some node that has a subquery, or of the left side of a `LATERAL`.
                Expr::OuterReferenceColumn(_, column) => {
                    let whole = self.whole;
                    whole.apply_with_subqueries(|outer| {
                        if matches!(outer, LogicalPlan::Join(_)) || outer.expressions().iter().any(has_subquery) {
                            self.trace_input(column, outer)?;
                        }
                        Ok(TreeNodeRecursion::Continue)
                    })?;
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        traced.map(drop)
    }

    fn trace_input(&mut self, column: &Column, node: &LogicalPlan) -> Result<()> {
        node.inputs().into_iter().try_for_each(|input| match input.schema().maybe_index_of_column(column) {
            Some(place) => self.trace_output(input, place),
            None => Ok(()),
        })
    }

    fn trace_output(&mut self, node: &LogicalPlan, place: usize) -> Result<()> {
        if !self.seen.insert((node, place)) {
            return Ok(());
        }
        let (inputs, fields) = (node.inputs(), node.schema().fields());
        match node {
            _ if let Some(table) = CatalogTable::of(node) => {
                if has_local_times(fields[place].data_type()) {
                    *(if is_read_from_text(table) { &mut self.moved } else { &mut self.stored }) = true;
                }
                Ok(())
            }
            LogicalPlan::Projection(projection) => self.trace(&projection.expr[place], node),
            LogicalPlan::Aggregate(aggregate) => {
                let keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
                // Grouping sets have a column of their own between the keys and the calls.
                let call = (place + aggregate.aggr_expr.len()).checked_sub(fields.len());
                let expr = keys.get(place).copied().or(call.map(|call| &aggregate.aggr_expr[call]));
                expr.map_or(Ok(()), |expr| self.trace(expr, node))
            }
            LogicalPlan::Window(window) if let Some(call) = place.checked_sub(inputs[0].schema().fields().len()) => {
                self.trace(&window.window_expr[call], node)
            }
            LogicalPlan::Unnest(unnest) => self.trace_output(&unnest.input, unnest.dependency_indices[place]),
            LogicalPlan::Subquery(inner) => self.trace_output(&inner.subquery, place),
            LogicalPlan::Join(_) => self.trace_input(&node.schema().qualified_field(place).into(), node),
            _ => inputs.into_iter().try_for_each(|input| self.trace_output(input, place)),
        }
    }
}

fn has_local_times(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(fields) => fields.iter().any(|field| has_local_times(field.data_type())),
        DataType::Map(entries, _) => has_local_times(entries.data_type()),
        _ => item_of(data_type).map_or(matches!(data_type, DataType::Timestamp(_, None)), has_local_times),
    }
}

fn is_read_from_text(CatalogTable { name, table, schema }: &CatalogTable) -> bool {
    let is_stream = name == WINDOWED || schema.column_with_name(TIMING_COLUMN).is_some();
    is_stream || table.format() != Format::Parquet
}
