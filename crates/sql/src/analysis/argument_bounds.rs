//! Bounds on an aggregate's argument in each of the sampled table's blocks, by [interval arithmetic] on the index's bounds
//! and on the values of joined tables.
//!
//! Invariant: every value that reaches the call from a block lies in that block's range. SQL orders NaN above every
//! number, so a range that may hold one has no upper end.
//!
//! [interval arithmetic]: super::interval_arithmetic

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchemaRef};
use datafusion::logical_expr::expr::{AggregateFunction, ScalarFunction};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Case, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast,
};
use firstlight_compute::aggregate::Function;
use firstlight_estimator::{ArgumentBounds, Reason, ValueRange};
use firstlight_storage::tables::Sample;

use super::interval_arithmetic::{self as arithmetic, BOOLEAN, is_measured, monotonic, rounded, tick_seconds};
use super::joined_tables;
use crate::error::Result;
use crate::operators::ScanPath;
use crate::semantics::function_of;

/// Subqueries that each use a column twice make an argument exponentially large. One of more nodes than this has no bound.
const MAX_NODES: usize = 1000;

/// Compiles expressions into their bounds. A *depth* is a point on the scan path: above so many of its operators.
pub(super) struct BoundsBuilder<'a> {
    path: &'a ScanPath,
    sample: Option<&'a Sample>,
    reads_joined_tables: bool,
    /// The most rows in a group of an inner aggregate.
    group_rows: f64,
    /// The bounds of the columns at each depth, by their places, as far as they have been needed.
    sources: HashMap<(usize, usize), ArgumentBounds>,
    nodes_left: usize,
}

impl<'a> BoundsBuilder<'a> {
    /// The bounds leave out the extreme rows of `sample`.
    pub(super) fn new(path: &'a ScanPath, sample: Option<&'a Sample>) -> BoundsBuilder<'a> {
        let (sources, group_rows) = (HashMap::new(), f64::INFINITY);
        BoundsBuilder { path, sample, reads_joined_tables: false, group_rows, sources, nodes_left: 0 }
    }

    /// Without this, a joined table's columns have no bounds.
    pub(super) fn reading_joined_tables(self) -> Self {
        BoundsBuilder { reads_joined_tables: true, ..self }
    }

    pub(super) fn with_group_rows(self, group_rows: f64) -> Self {
        BoundsBuilder { group_rows, ..self }
    }

    /// The bounds of the arguments of those calls that an outlier can dominate. `node` takes its rows at `depth`.
    pub(super) fn of_calls(
        &mut self,
        node: &Aggregate,
        depth: usize,
    ) -> Result<BTreeMap<(usize, usize), ArgumentBounds>> {
        let mut arguments = BTreeMap::new();
        for (place, call) in node.aggr_expr.iter().enumerate() {
            let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { continue };
            let Ok((function, values)) = function_of(&call) else { continue };
            let is_bounded = match function {
                Function::Min | Function::Max => self.sample.is_some(),
                _ => function != Function::Count && Reason::of(function).is_none(),
            };
            for nth in (0..values.len()).filter(|_| is_bounded) {
                self.nodes_left = MAX_NODES;
                arguments.insert((place, nth), self.argument(&call, nth, depth)?);
            }
        }
        Ok(arguments)
    }

    /// The range of `expr` at `depth`, whichever blocks its rows are from.
    pub(super) fn range_of(&mut self, expr: &Expr, depth: usize) -> Result<ValueRange> {
        self.nodes_left = MAX_NODES;
        let bounds = self.expression(expr, depth, &[])?;
        Ok(self.overall(&bounds))
    }

    fn argument(&mut self, call: &AggregateFunction, nth: usize, depth: usize) -> Result<ArgumentBounds> {
        let argument = function_of(call).ok().and_then(|(_, values)| values.get(nth));
        let guards = Vec::from_iter(call.params.filter.iter().flat_map(|filter| split_conjunction(filter)));
        argument.map_or_else(|| Ok(constant(ValueRange::ANY)), |argument| self.expression(argument, depth, &guards))
    }

    fn schema(&self, depth: usize) -> &'a DFSchemaRef {
        depth.checked_sub(1).map_or(&self.path.schema, |below| self.path.operators[below].plan.schema())
    }

    /// The bounds of `expr` in the rows for which all of `guards` are true.
    fn expression(&mut self, expr: &Expr, depth: usize, guards: &[&Expr]) -> Result<ArgumentBounds> {
        let schema = self.schema(depth);
        let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
        let Some(nodes_left) = self.nodes_left.checked_sub(1) else { return Ok(constant(ValueRange::ANY)) };
        self.nodes_left = nodes_left;
        let data_type = type_of(expr);
        let bounds = match expr {
            Expr::Literal(value, _) => return Ok(constant(arithmetic::literal(value))),
            Expr::Alias(alias) => return self.expression(&alias.expr, depth, guards),
            _ if !is_measured(&data_type) && !matches!(data_type, DataType::Interval(_)) => constant(ValueRange::ANY),
            Expr::Column(column) => {
                let Some(place) = schema.maybe_index_of_column(column) else { return Ok(constant(ValueRange::ANY)) };
                narrowed(self.column(place, depth, guards)?, column, &data_type, guards)
            }
            Expr::Negative(value) => {
                let is_float = data_type.is_floating();
                let negated = move |range| passing_on_nan(monotonic(range, |it| -it), [(range, is_float)]);
                mapped(self.expression(value, depth, guards)?, negated)
            }
            Expr::Cast(Cast { expr: value, .. }) | Expr::TryCast(TryCast { expr: value, .. }) => {
                converted(self.expression(value, depth, guards)?, &type_of(value), &data_type)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let ([a, b], op) = ([left, right].map(|side| tick_seconds(&type_of(side))), *op);
                let is_number = |side: &Expr| type_of(side).is_numeric();
                // A number of days may be added to a date, and may be the difference of two.
                let in_ticks = |tick: Option<f64>, is_days: bool| {
                    tick.filter(|_| is_days && matches!(op, Operator::Plus | Operator::Minus)).unwrap_or(1.0)
                };
                let (left_unit, right_unit) = (in_ticks(b, is_number(left)), in_ticks(a, is_number(right)));
                let unit = in_ticks(a, data_type.is_numeric());
                let are_floats = [left, right].map(|side| data_type.is_floating() && type_of(side).is_floating());
                let left = scaled(self.expression(left, depth, guards)?, left_unit);
                let right = scaled(self.expression(right, depth, guards)?, right_unit);
                let result = move |block| {
                    let (left, right) = (left(block), right(block));
                    passing_on_nan(arithmetic::binary(left, op, right), [left, right].into_iter().zip(are_floats))
                };
                scaled(Arc::new(result), 1.0 / unit)
            }
            Expr::Case(case) => self.case(case, depth, guards)?,
            Expr::ScalarFunction(call) => self.function(call, depth, guards)?,
            _ => constant(ValueRange::ANY),
        };
        Ok(match data_type {
            DataType::Boolean => {
                mapped(bounds, |range| if range.high == 0.0 && range.low == 0.0 { range } else { BOOLEAN })
            }
            _ if data_type.is_integer() => mapped(bounds, |range| rounded(range, 1.0)),
            _ => bounds,
        })
    }

    fn case(&mut self, case: &Case, depth: usize, guards: &[&Expr]) -> Result<ArgumentBounds> {
        let mut branches = Vec::new();
        for (when, then) in &case.when_then_expr {
            branches.push(match case.expr {
                Some(_) => (constant(BOOLEAN), self.expression(then, depth, guards)?),
                None => {
                    let more_guards = [guards, &split_conjunction(when)].concat();
                    (self.expression(when, depth, guards)?, self.expression(then, depth, &more_guards)?)
                }
            });
        }
        if let Some(otherwise) = &case.else_expr {
            branches.push((constant(BOOLEAN), self.expression(otherwise, depth, guards)?));
        }
        Ok(Arc::new(move |block| {
            let possible = branches.iter().filter(|(when, _)| when(block).high > 0.0);
            possible.map(|(_, then)| then(block)).fold(ValueRange::EMPTY, ValueRange::hull)
        }))
    }

    fn function(&mut self, call: &ScalarFunction, depth: usize, guards: &[&Expr]) -> Result<ArgumentBounds> {
        let arguments = call.args.iter().map(|argument| self.expression(argument, depth, guards));
        let mut arguments = arguments.collect::<Result<Vec<_>>>()?;
        let (name, schema) = (call.name().to_owned(), self.schema(depth));
        let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
        if name.contains("cast_to_") {
            let to = type_of(&Expr::ScalarFunction(call.clone()));
            return Ok(converted(arguments.remove(0), &type_of(&call.args[0]), &to));
        }
        // The parts of a length of time have a sign, and its days have no limit.
        let name = match &call.args[..] {
            [_, Expr::ScalarFunction(length)] if name == "date_part" && length.name() == "days_and_hours" => {
                "length_part".to_owned()
            }
            [_, length] if name == "date_part" && matches!(type_of(length), DataType::Interval(_)) => {
                return Ok(constant(ValueRange::ANY));
            }
            _ => name,
        };
        let constants = || call.args.iter().filter_map(|it| bare(it).as_literal()).map(arithmetic::literal);
        // `nullif(n, 0)` guards a division, and a constant caps `least` or `greatest`, which skip only NULLs.
        let limit = match (&*name, &call.args[..]) {
            ("nullif", [value, other]) if type_of(bare(value)).is_integer() => {
                let excluded = bare(other).as_literal().map_or(ValueRange::EMPTY, arithmetic::literal);
                arguments[0] = mapped(arguments[0].clone(), move |range| without_integer(range, excluded));
                ValueRange::ANY
            }
            ("least", _) => at_most(constants().filter(|it| !it.is_empty()).fold(f64::INFINITY, |a, b| a.min(b.high))),
            ("greatest", _) => {
                at_least(constants().filter(|it| !it.is_empty()).fold(f64::NEG_INFINITY, |a, b| a.max(b.low)))
            }
            _ => ValueRange::ANY,
        };
        let unit = call.args.first().and_then(|it| it.as_literal()?.try_as_str()?).map(str::to_owned);
        // `least` and `nullif` return an argument that they have not computed with.
        let computes_float =
            !matches!(&*name, "least" | "nullif") && type_of(&Expr::ScalarFunction(call.clone())).is_floating();
        let are_floats = Vec::from_iter(call.args.iter().map(|it| computes_float && type_of(it).is_floating()));
        Ok(Arc::new(move |block| {
            let ranges = Vec::from_iter(arguments.iter().map(|argument| argument(block)));
            let result = arithmetic::function(&name, unit.as_deref(), &ranges).within(limit);
            passing_on_nan(result, ranges.into_iter().zip(are_floats.iter().copied()))
        }))
    }

    /// The bounds of the column at this `place` among those at `depth`. The `guards` may bound what it is computed from.
    fn column(&mut self, place: usize, depth: usize, guards: &[&Expr]) -> Result<ArgumentBounds> {
        let Some(below) = depth.checked_sub(1) else { return self.source(place, 0, |this| Ok(this.of_table(place))) };
        let (operator, schema) = (&self.path.operators[below], self.schema(depth));
        let (column, data_type) = (Column::from(schema.qualified_field(place)), schema.field(place).data_type());
        match &operator.plan {
            LogicalPlan::Projection(projection) => {
                let is_passed_on = |column: &&Column| {
                    schema
                        .maybe_index_of_column(column)
                        .is_some_and(|at| projection.expr[at].try_as_col() == Some(column))
                };
                let guards = guards.iter().copied().filter(|guard| guard.column_refs().iter().all(is_passed_on));
                self.expression(&projection.expr[place], below, &Vec::from_iter(guards))
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => {
                self.column(place, below, &[])
            }
            LogicalPlan::Filter(filter) => {
                let guards = [guards, &split_conjunction(&filter.predicate)].concat();
                Ok(narrowed(self.column(place, below, &guards)?, &column, data_type, &guards))
            }
            LogicalPlan::Join(_) => match self.schema(below).maybe_index_of_column(&column) {
                Some(own_place) => self.column(own_place, below, guards),
                None if self.group_rows.is_finite()
                    && let other = ScanPath::all_in(operator.other_inputs()[0])
                    && let Some(other) = other.iter().find(|other| other.name == self.path.name) =>
                {
                    self.source(place, depth, |this| this.of_self_join(other, &column))
                }
                None if self.reads_joined_tables => self.source(place, depth, |_| {
                    Ok(constant(joined_tables::range_of(&column, operator.other_inputs()[0])?))
                }),
                None => Ok(constant(ValueRange::ANY)),
            },
            LogicalPlan::Window(window) => match place.checked_sub(self.schema(below).fields().len()) {
                Some(call) => self.source(place, depth, |this| this.of_window(&window.window_expr[call], below)),
                None => self.column(place, below, &[]),
            },
            LogicalPlan::Aggregate(node) => self.source(place, depth, |this| this.of_inner_groups(node, place, below)),
            _ => Ok(constant(ValueRange::ANY)),
        }
    }

    /// The bounds that `make` gives, which is called once for each column.
    fn source(
        &mut self,
        place: usize,
        depth: usize,
        make: impl FnOnce(&mut Self) -> Result<ArgumentBounds>,
    ) -> Result<ArgumentBounds> {
        if let Some(bounds) = self.sources.get(&(depth, place)) {
            return Ok(bounds.clone());
        }
        let bounds = make(self)?;
        self.sources.insert((depth, place), bounds.clone());
        Ok(bounds)
    }

    fn of_table(&self, place: usize) -> ArgumentBounds {
        let (table, column) = (&self.path.table, self.path.columns[place]);
        let [Some(min), Some(max)] = column_bounds(self.path, self.sample, column).map(|it| arithmetic::measures(&it))
        else {
            return constant(ValueRange::ANY);
        };
        let (nulls, rows) = (table.zone_statistics(column).null_counts.clone(), table.zone_rows().clone());
        // Text has no bounds in its index, but the build of its sample has read every row.
        let tick = tick_seconds(table.schema().field(column).data_type()).unwrap_or(1.0);
        // A zone of Parquet may also have blocks with bounds, whose values the census lacks.
        let zones = table.zones().clone();
        let is_counted = zones.is_per_block() || !self.path.is_weighed_in_rows() && min.null_count() == min.len();
        // The files that a sample lacks have no census. That matters only where their rows are scaled, as part of a key.
        let scales_uncovered =
            |it: &Sample| self.group_rows.is_finite() && it.design().key.is_some() && !it.uncovered().is_empty();
        let census = self.sample.filter(|sample| is_counted && !scales_uncovered(sample));
        let census = census.and_then(|sample| sample.range_where_unbounded(column));
        let otherwise = census.map_or(ValueRange::ANY, |[low, high]| ValueRange { low: low * tick, high: high * tick });
        let may_hold_nan = table.may_hold_nan(column, self.sample.is_some());
        Arc::new(move |block| match zones.of(block) {
            at if min.is_valid(at) && max.is_valid(at) => {
                ValueRange::of([min.value(at), if may_hold_nan.value(at) { f64::INFINITY } else { max.value(at) }])
            }
            at if nulls.is_valid(at) && rows.is_valid(at) && nulls.value(at) == rows.value(at) => ValueRange::EMPTY,
            _ => otherwise,
        })
    }

    /// The range of a value over all the table's blocks.
    fn overall(&self, bounds: &ArgumentBounds) -> ValueRange {
        let table = &self.path.table;
        let one_of_each_zone = (0..table.zone_rows().len()).map(|zone| table.zones().blocks(zone).start);
        one_of_each_zone.map(&**bounds).fold(ValueRange::EMPTY, ValueRange::hull)
    }

    /// The bounds of a `column` that a join takes from any block of the sampled table, by this `other` path.
    fn of_self_join(&self, other: &ScanPath, column: &Column) -> Result<ArgumentBounds> {
        let mut builder = BoundsBuilder { nodes_left: MAX_NODES, ..BoundsBuilder::new(other, self.sample) };
        builder = builder.reading_joined_tables().with_group_rows(self.group_rows);
        let depth = other.operators.len();
        let Some(place) = builder.schema(depth).maybe_index_of_column(column) else {
            return Ok(constant(ValueRange::ANY));
        };
        Ok(constant(self.overall(&builder.column(place, depth, &[])?)))
    }

    /// The bounds of a window function, whose partition is no larger than an inner group. Its rows may be from any blocks.
    fn of_window(&mut self, call: &Expr, depth: usize) -> Result<ArgumentBounds> {
        let Expr::WindowFunction(call) = call.clone().unalias_nested().data else {
            return Ok(constant(ValueRange::ANY));
        };
        let (rows, mut values) = (ValueRange::of([0.0, self.group_rows]), ValueRange::EMPTY);
        // The second argument is an offset, and the third a default.
        for argument in call.params.args.iter().step_by(2) {
            let bounds = self.expression(argument, depth, &[])?;
            values = values.hull(self.overall(&bounds));
        }
        Ok(constant(match call.fun.name() {
            "lead" | "lag" | "first_value" | "last_value" | "nth_value" | "min" | "max" | "avg" => values,
            "count" | "row_number" | "rank" | "dense_rank" => rows,
            "sum" => arithmetic::binary(values, Operator::Multiply, rows),
            _ => ValueRange::ANY,
        }))
    }

    /// The bounds of a key or a call of an inner aggregate. A group's rows may be from any blocks.
    fn of_inner_groups(&mut self, node: &Aggregate, place: usize, depth: usize) -> Result<ArgumentBounds> {
        let Some(call) = place.checked_sub(node.group_expr.len()) else {
            let bounds = self.expression(&node.group_expr[place], depth, &[])?;
            return Ok(constant(self.overall(&bounds)));
        };
        let call = node.aggr_expr.get(call).map(|call| call.clone().unalias_nested().data);
        let Some(Expr::AggregateFunction(call)) = call else { return Ok(constant(ValueRange::ANY)) };
        let bounds = self.argument(&call, 0, depth)?;
        let (values, rows) = (self.overall(&bounds), ValueRange::of([0.0, self.group_rows]));
        Ok(constant(match function_of(&call).map(|(function, _)| function) {
            Ok(Function::Count | Function::CountDistinct | Function::ApproxDistinct) => rows,
            Ok(Function::Sum | Function::SumDistinct) => arithmetic::binary(values, Operator::Multiply, rows),
            Ok(
                Function::Min | Function::Max | Function::Mean | Function::MeanDistinct | Function::Percentile { .. },
            ) => values,
            Ok(Function::Variance { sqrt, .. }) => {
                ValueRange::of([0.0, (values.high - values.low).powi(if sqrt { 1 } else { 2 })])
            }
            _ => ValueRange::ANY,
        }))
    }
}

/// The lower and upper bounds, in each block, of one of the table's columns.
pub(super) fn column_bounds(path: &ScanPath, sample: Option<&Sample>, column: usize) -> [ArrayRef; 2] {
    match sample {
        Some(sample) => sample.ordinary_bounds(&path.table, column),
        None => path.table.zone_statistics(column).loose_bounds.clone(),
    }
}

fn constant(range: ValueRange) -> ArgumentBounds {
    Arc::new(move |_| range)
}

fn mapped(bounds: ArgumentBounds, map: impl Fn(ValueRange) -> ValueRange + Send + Sync + 'static) -> ArgumentBounds {
    Arc::new(move |block| map(bounds(block)))
}

/// Leaves room for a NaN in a `result` if an operand may be one, as in `1 / x` or `sin(x)`. Each operand comes with
/// whether it would pass a NaN on.
fn passing_on_nan(result: ValueRange, operands: impl IntoIterator<Item = (ValueRange, bool)>) -> ValueRange {
    let may_be_nan = operands.into_iter().any(|(operand, is_passed_on)| is_passed_on && operand.high == f64::INFINITY);
    if may_be_nan && !result.is_empty() { at_least(result.low) } else { result }
}

fn scaled(bounds: ArgumentBounds, factor: f64) -> ArgumentBounds {
    if factor == 1.0 { bounds } else { mapped(bounds, move |range| monotonic(range, |value| value * factor)) }
}

fn converted(bounds: ArgumentBounds, from: &DataType, to: &DataType) -> ArgumentBounds {
    let is_time_of_day = matches!(to, DataType::Time32(_) | DataType::Time64(_));
    match (tick_seconds(from), tick_seconds(to)) {
        _ if is_time_of_day => constant(ValueRange::of([0.0, 86_400.0])),
        (Some(from), Some(to)) if to > from => mapped(bounds, move |range| rounded(range, to)),
        (Some(tick), None) if to.is_numeric() => scaled(bounds, 1.0 / tick),
        (None, Some(tick)) if from.is_numeric() => scaled(bounds, tick),
        _ if let DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) = *to => {
            mapped(bounds, move |range| rounded(range, 10_f64.powi(-i32::from(scale))))
        }
        _ => bounds,
    }
}

/// Narrows a column's bounds by those `guards` that compare it with a constant, so that outliers which the query filters
/// out do not widen its intervals.
fn narrowed(mut bounds: ArgumentBounds, column: &Column, data_type: &DataType, guards: &[&Expr]) -> ArgumentBounds {
    for guard in guards {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = guard else { continue };
        let (op, limit) = match (bare(left), bare(right)) {
            (Expr::Column(it), Expr::Literal(limit, _)) if it == column => (Some(*op), limit),
            (Expr::Literal(limit, _), Expr::Column(it)) if it == column => (op.swap(), limit),
            _ => continue,
        };
        // A time that was cast to a number is not in seconds.
        let is_in_same_unit = data_type.is_numeric() == limit.data_type().is_numeric();
        let (Some(op), limit) = (op.filter(|_| is_in_same_unit), arithmetic::literal(limit)) else { continue };
        let allowed = match op {
            Operator::Lt | Operator::LtEq => at_most(limit.high),
            Operator::Gt | Operator::GtEq => at_least(limit.low),
            Operator::Eq => limit,
            _ => ValueRange::ANY,
        };
        let is_excluded = data_type.is_integer() && matches!(op, Operator::Lt | Operator::Gt | Operator::NotEq);
        let excluded = if is_excluded { limit } else { ValueRange::EMPTY };
        bounds = mapped(bounds, move |range| without_integer(range.within(allowed), excluded));
    }
    bounds
}

/// A range of integers, less one `excluded` value if that is at either end.
fn without_integer(range: ValueRange, excluded: ValueRange) -> ValueRange {
    let step = |end: f64| f64::from(excluded == ValueRange::of([end]) && end.fract() == 0.0);
    range.within(ValueRange { low: range.low + step(range.low), high: range.high - step(range.high) })
}

fn at_most(high: f64) -> ValueRange {
    ValueRange { high, ..ValueRange::ANY }
}

fn at_least(low: f64) -> ValueRange {
    ValueRange { low, ..ValueRange::ANY }
}

/// An operand without what a comparison wraps it in: a cast to a double, and the normalising of floats.
fn bare(expr: &Expr) -> &Expr {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "comparable" => bare(&call.args[0]),
        Expr::Cast(Cast { expr, field }) if *field.data_type() == DataType::Float64 => bare(expr),
        _ => expr,
    }
}
