//! Text with an offset from UTC beside a `TIMESTAMP` is read as that timestamp's own values were.
//!
//! SQL drops the offset. But a stream or a text file moves a record's time to UTC, so the very text of a record would not
//! find it, and a range would be wrong by some hours. Beside such times the text is moved too. It is refused if the times
//! are of both kinds.
//!
//! Invariant: the casts that a query writes are settled first. Any cast of text that remains was added by coercion,
//! because the text meets a time, so no list of the places where that happens is needed.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Between, BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan};
use firstlight_model::stream::TIMING_COLUMN;
use firstlight_storage::tables::Format;

use super::casts::item_of;
use super::conversion::{self, own_cast};
use super::correlation::has_subquery;
use super::provenance::{self, Source};
use super::time_spellings::Offset;
use super::{WINDOWED, nanoseconds};
use crate::semantics::CatalogTable;
use crate::semantics::rewrite::rewrite_expressions;

/// Makes the written casts of text drop their offsets. This must run before any coercion.
pub(super) fn settle_written_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has_moved_times(&plan)? {
        return Ok(plan);
    }
    let settle = |expr, schema: &DFSchema| match reads_text_as_time(&expr, schema) {
        true => conversion::correct(expr, schema),
        false => Ok(expr),
    };
    Ok(plan.transform_up_with_subqueries(|node| rewrite_expressions(node, settle).map(Transformed::yes))?.data)
}

/// Makes each cast of text that coercion has added treat an offset as the times beside it did.
pub(super) fn read_like_records(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has_moved_times(&plan)? {
        return Ok(plan);
    }
    let read = plan.clone().transform_up_with_subqueries(|mut node| {
        let scope = node.clone();
        let read_peers = |peers: Vec<&mut Expr>, schema: &DFSchema| {
            let peers = Vec::from_iter(peers.into_iter().map(operand_of));
            if !peers.iter().any(|peer| reads_text_as_time(peer, schema)) {
                return Ok(());
            }
            let origins = Origins::of(peers.iter().map(|peer| &**peer), schema, &scope, &plan)?;
            peers.into_iter().try_for_each(|peer| origins.read(peer, schema))
        };
        match &mut node {
            LogicalPlan::Union(union) => {
                for place in 0..union.schema.fields().len() {
                    let mut origins = Origins::new(&plan);
                    if has_local_times(union.schema.field(place).data_type()) {
                        origins.trace_output(&scope, place)?;
                        union.inputs.iter_mut().try_for_each(|branch| origins.read_column(branch, place))?;
                    }
                }
            }
            LogicalPlan::Join(join) => {
                let schema = merge_schema(&scope.inputs());
                join.on.iter_mut().try_for_each(|(left, right)| read_peers(vec![left, right], &schema))?;
            }
            _ => {}
        }
        let rewrite = |mut expr: Expr, schema: &DFSchema| {
            if let Expr::InSubquery(test) = &mut expr {
                let members = Expr::ScalarSubquery(test.subquery.clone());
                let origins = Origins::of([&*test.expr, &members], schema, &scope, &plan)?;
                origins.read(&mut test.expr, schema)?;
                origins.read_column(&mut test.subquery.subquery, 0)?;
            }
            peers_in(&mut expr).into_iter().try_for_each(|peers| read_peers(peers, schema))?;
            Ok(expr)
        };
        rewrite_expressions(node, rewrite).map(Transformed::yes)
    });
    Ok(read?.data)
}

fn has_moved_times(plan: &LogicalPlan) -> Result<bool> {
    let mut is_found = false;
    plan.apply_with_subqueries(|node| {
        is_found |= CatalogTable::of(node).is_some_and(|it| is_read_from_text(it) || has_saved_moved_times(it));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(is_found)
}

/// Whether `expr` casts text to a `TIMESTAMP`, at any depth of lists and structs.
fn reads_text_as_time(expr: &Expr, schema: &DFSchema) -> bool {
    fn reads(from: &DataType, to: &DataType) -> bool {
        match (from, to) {
            _ if let (Some(from), Some(to)) = (item_of(from), item_of(to)) => reads(from, to),
            (DataType::Struct(from), DataType::Struct(to)) => from
                .iter()
                .any(|from| to.find(from.name()).is_some_and(|(_, to)| reads(from.data_type(), to.data_type()))),
            _ => from.is_string() && matches!(to, DataType::Timestamp(_, None)),
        }
    }
    matches!(expr, Expr::Cast(cast) if cast.expr.get_type(schema).is_ok_and(|from| reads(&from, cast.field.data_type())))
}

/// An operand without what a comparison wraps it in. `ANY` and `ALL` of a list compare with its extremes.
fn operand_of(expr: &mut Expr) -> &mut Expr {
    let is_wrapper = |name| [nanoseconds::COUNTED, "array_max", "array_min"].contains(&name);
    if !matches!(&*expr, Expr::ScalarFunction(call) if is_wrapper(call.name())) {
        return expr;
    }
    match expr {
        Expr::ScalarFunction(call) => &mut call.args[0],
        other => other,
    }
}

/// The sets of an expression's operands that may be brought to one type.
fn peers_in(expr: &mut Expr) -> Vec<Vec<&mut Expr>> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => vec![vec![left, right]],
        Expr::Between(Between { expr, low, high, .. }) => vec![vec![expr, low, high]],
        Expr::InList(list) => vec![list.list.iter_mut().chain([&mut *list.expr]).collect()],
        Expr::Case(case) => {
            let (mut whens, mut thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            whens.extend(case.expr.as_deref_mut());
            thens.extend(case.else_expr.as_deref_mut());
            vec![whens, thens]
        }
        Expr::ScalarFunction(call) => vec![call.args.iter_mut().collect()],
        Expr::WindowFunction(call) => vec![call.params.args.iter_mut().collect()],
        _ => Vec::new(),
    }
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
    fn new(whole: &'a LogicalPlan) -> Origins<'a> {
        Origins { whole, moved: false, stored: false, seen: HashSet::new() }
    }

    /// Traces those of `node`'s `operands` that hold a `TIMESTAMP`. `schema` is that of its inputs.
    fn of<'b>(
        operands: impl IntoIterator<Item = &'b Expr>,
        schema: &DFSchema,
        node: &LogicalPlan,
        whole: &'a LogicalPlan,
    ) -> Result<Origins<'a>> {
        let mut origins = Origins::new(whole);
        for operand in operands {
            if operand.get_type(schema).is_ok_and(|found| has_local_times(&found))
                && !reads_text_as_time(operand, schema)
            {
                origins.trace(operand, node)?;
            }
        }
        Ok(origins)
    }

    /// If `expr` casts text to a time, makes it treat the offset as these origins did.
    fn read(&self, expr: &mut Expr, schema: &DFSchema) -> Result<()> {
        let offset = if self.stored { Offset::Refused } else { Offset::Applied };
        match expr {
            Expr::Alias(alias) => self.read(&mut alias.expr, schema)?,
            _ if !self.moved || !reads_text_as_time(expr, schema) => {}
            Expr::Cast(Cast { expr: text, field }) => {
                let written = text.as_literal().and_then(|literal| literal.try_as_str().flatten());
                let has_zone = |text| offset.read(text).ok() != Offset::Dropped.read(text).ok();
                // A literal keeps its cast if it can, so that a malformed one is reported when the query is planned.
                if written.is_none_or(has_zone) {
                    written.map(|text| offset.read(text)).transpose()?;
                    *expr = own_cast(std::mem::take(text), field.data_type().clone(), false, offset);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Does so for a column of a union's branch or of a subquery, which coercion casts in a projection at the top.
    fn read_column(&self, plan: &mut Arc<LogicalPlan>, place: usize) -> Result<()> {
        let names = NamePreserver::new(plan);
        if let LogicalPlan::Projection(projection) = Arc::make_mut(plan) {
            let column = &mut projection.expr[place];
            let name = names.save(column);
            self.read(column, projection.input.schema())?;
            *column = name.restore(std::mem::take(column));
        }
        Ok(())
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
        provenance::in_inputs(column, node).into_iter().try_for_each(|source| self.trace_source(source, node))
    }

    fn trace_output(&mut self, node: &LogicalPlan, place: usize) -> Result<()> {
        let is_other_column =
            CatalogTable::of(node).is_some() && !has_local_times(node.schema().field(place).data_type());
        if is_other_column || !self.seen.insert((node, place)) {
            return Ok(());
        }
        provenance::sources(node, place)?.into_iter().try_for_each(|source| self.trace_source(source, node))
    }

    fn trace_source(&mut self, source: Source<'_>, node: &LogicalPlan) -> Result<()> {
        match source {
            Source::Table(_, Some(saved)) if saved.has_moved_times => {
                self.moved = true;
                self.stored |= saved.has_stored_times_too;
            }
            Source::Table(table, _) if is_read_from_text(table) => self.moved = true,
            Source::Table(..) => self.stored = true,
            Source::Expression(expr) => self.trace(expr, node)?,
            Source::Column(input, place) => self.trace_output(input, place)?,
        }
        Ok(())
    }
}

/// Whether a column of `plan` has times that an offset may have moved, and whether it then has others too.
pub(super) fn origins_of(plan: &LogicalPlan, place: usize) -> Result<(bool, bool)> {
    let mut origins = Origins::new(plan);
    if has_local_times(plan.schema().field(place).data_type()) {
        origins.trace_output(plan, place)?;
    }
    Ok((origins.moved, origins.moved && origins.stored))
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

fn has_saved_moved_times(CatalogTable { table, schema, .. }: &CatalogTable) -> bool {
    (0..schema.fields().len()).any(|place| table.meaning_of(place).is_some_and(|it| it.has_moved_times))
}
