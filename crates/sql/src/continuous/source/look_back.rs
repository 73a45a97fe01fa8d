//! Derives from a source's time bounds which records each of its rows depends on, or refuses it for the bound that it lacks.
//!
//! Each row of each operator has an *anchor*: the event time of the one record that the row is about. A scan's row is about
//! its record, a window function's about its input row, and a join's about the row of the side that it preserves.
//!
//! Invariant: a row depends only on records that lie within [`LookBack::reach`] of its anchor, and that all have the same
//! values in the stream's columns [`LookBack::keys`].

use std::collections::BTreeSet;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType, NullEquality};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, Join, LogicalPlan, Operator, Window, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
};

use super::neighbours;
use super::steps::Step;
use super::time_bounds::{Bound, Span, micros_of, shifted_column};
use crate::error::{Error, Result};
use crate::language::{calls_of, event_time_of};
use crate::operators::ScanPath;

/// What the rows of a plan that reads the stream depend on.
pub(super) struct LookBack {
    pub columns: Vec<ColumnFacts>,
    pub keys: BTreeSet<usize>,
    pub reach: Span,
    pub step: Step,
    /// Whether the next filter is the one that makes up for the unsettled columns.
    awaits_filter: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ColumnFacts {
    /// If it is a time that is tied to the anchor, how far from that it lies.
    pub time: Option<Span>,
    /// The stream's column that it is a copy of, in some record that the row depends on.
    pub copy_of: Option<usize>,
    /// Whether an outer join may have made it NULL.
    is_padded: bool,
    /// The function, `lag` or `lead`, for whose distant neighbours it may be wrong.
    unsettled_by: Option<&'static str>,
}

pub(super) fn reads_stream(plan: &LogicalPlan) -> bool {
    let is_stream = |path: ScanPath| event_time_of(&path.table).is_some();
    ScanPath::from_scan(plan, Vec::new()).is_some_and(is_stream) || plan.inputs().into_iter().any(reads_stream)
}

impl LookBack {
    pub(super) fn of(source: &LogicalPlan) -> Result<LookBack> {
        let look_back = LookBack::under(source, None)?;
        match look_back.columns.iter().find_map(|column| column.unsettled_by) {
            Some(function) => Err(neighbours::refusal(function)),
            None => Ok(look_back),
        }
    }

    /// `filter` is the next condition that the rows of `plan` meet, if only projections come before that.
    fn under(plan: &LogicalPlan, filter: Option<&Expr>) -> Result<LookBack> {
        match plan {
            _ if let Some(path) = ScanPath::from_scan(plan, Vec::new()) => Ok(LookBack::of_scan(path)),
            LogicalPlan::Projection(node) => LookBack::of_projection(plan, &node.expr, filter),
            LogicalPlan::SubqueryAlias(node) => {
                let columns = Vec::from_iter(node.input.schema().columns().into_iter().map(Expr::Column));
                LookBack::of_projection(plan, &columns, filter)
            }
            LogicalPlan::Filter(node) => {
                let input = LookBack::under(&node.input, Some(&node.predicate))?;
                if !input.awaits_filter {
                    input.refuse_unsettled(&plan.expressions(), node.input.schema())?;
                }
                Ok(LookBack { step: Step::above(plan, input.step), awaits_filter: false, ..input })
            }
            LogicalPlan::Window(node) => LookBack::of_window(node, filter),
            LogicalPlan::Join(node) => LookBack::of_join(node),
            LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) => Err(Error::refusal(
                "A later record could always change this GROUP BY, DISTINCT or aggregate of a stream, so its rows would never \
                 be final. Aggregate over TUMBLE, HOP, CUMULATE or SESSION, or with OVER (PARTITION BY key ORDER BY time \
                 RANGE INTERVAL '1 hour' PRECEDING)",
            )),
            LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => Err(Error::refusal(
                "A stream has no end, so it cannot take this ORDER BY or LIMIT. Leave it out, or apply it to each window of a \
                 TUMBLE",
            )),
            _ => Err(Error::refusal(
                "Not supported: a UNION or an unnest of a stream, in a view that TUMBLE reads or before EMIT FINAL",
            )),
        }
    }

    fn of_scan(path: ScanPath) -> LookBack {
        let facts = |&column: &usize| ColumnFacts {
            time: (Some(column) == event_time_of(&path.table)).then(Span::default),
            copy_of: Some(column),
            ..ColumnFacts::default()
        };
        // Values of these types can be equal without being the same.
        let types = path.table.schema().fields().iter().map(|field| field.data_type()).enumerate();
        let keys = types.filter(|(_, it)| !it.is_floating() && !it.is_nested()).map(|(column, _)| column).collect();
        LookBack {
            columns: path.columns.iter().map(facts).collect(),
            keys,
            reach: Span::default(),
            step: Step::Records { columns: path.columns.clone(), schema: path.schema.clone() },
            awaits_filter: false,
        }
    }

    fn of_projection(plan: &LogicalPlan, exprs: &[Expr], filter: Option<&Expr>) -> Result<LookBack> {
        let below = plan.inputs()[0];
        let inline = |part: Expr| {
            let place = part.try_as_col().and_then(|column| plan.schema().maybe_index_of_column(column));
            Ok(place
                .map_or(Transformed::no(part), |place| Transformed::yes(exprs[place].clone().unalias_nested().data)))
        };
        let filter = filter.map(|filter| filter.clone().transform_up(inline)).transpose()?.map(|it| it.data);
        let input = LookBack::under(below, filter.as_ref())?;
        let columns = exprs.iter().map(|expr| input.facts_of(expr, below.schema())).collect();
        Ok(LookBack { columns, step: Step::above(plan, input.step), ..input })
    }

    fn of_window(node: &Window, filter: Option<&Expr>) -> Result<LookBack> {
        let (mut input, schema) = (LookBack::under(&node.input, None)?, node.input.schema());
        input.refuse_unsettled(&node.window_expr, schema)?;
        let (mut frame, mut anchor) = (Span::default(), None);
        let mut added = vec![ColumnFacts::default(); node.window_expr.len()];
        for call in calls_of(node) {
            let time = call.params.order_by.first().filter(|key| key.asc).and_then(|key| key.expr.try_as_col());
            let facts = time.map(|time| input.column(time, schema)).filter(|facts| !facts.is_padded);
            let shift = facts.and_then(|facts| facts.time).filter(|it| it.least == it.greatest);
            let (time, shift) = time.zip(shift).ok_or_else(|| unbounded_frame(call))?;
            anchor = Some((schema.index_of_column(time)?, shift));
            match ["lag", "lead"].into_iter().find(|&function| function == call.fun.name()) {
                Some(function) => {
                    let neighbours = neighbours::of(node, function, time, filter)?;
                    frame = frame.hull(neighbours.frame);
                    for place in neighbours.unsettled {
                        added[place - input.columns.len()].unsettled_by = Some(function);
                    }
                }
                None => frame = frame.hull(frame_of(call).ok_or_else(|| unbounded_frame(call))?),
            }
            let partition = call.params.partition_by.iter().filter_map(|key| input.facts_of(key, schema).copy_of);
            input.keys = &input.keys & &BTreeSet::from_iter(partition);
        }
        // The filter was checked only for this node's calls.
        input.refuse_unsettled(filter.map(std::slice::from_ref).unwrap_or_default(), schema)?;
        Ok(LookBack {
            awaits_filter: added.iter().any(|column| column.unsettled_by.is_some()),
            columns: [input.columns, added].concat(),
            reach: input.reach + frame,
            step: Step::Node { plan: LogicalPlan::Window(node.clone()), inputs: vec![(input.step, frame)], anchor },
            keys: input.keys,
        })
    }

    fn of_join(node: &Join) -> Result<LookBack> {
        use JoinType::{Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi};
        let plans = [&*node.left, &*node.right];
        let of_side = |plan: &LogicalPlan| reads_stream(plan).then(|| LookBack::under(plan, None)).transpose();
        let mut sides = [of_side(plans[0])?, of_side(plans[1])?];
        let plan = LogicalPlan::Join(node.clone());
        for (side, own) in sides.iter().zip(plans) {
            side.iter().try_for_each(|side| side.refuse_unsettled(&plan.expressions(), own.schema()))?;
        }
        let band = if let [Some(left), Some(right)] = &sides { band_of(node, left, right)? } else { Span::default() };
        // For each choice of the anchor's side, where the other side's anchors lie.
        let bands = [band, -band];
        let reach_from = |side: usize| {
            let (own, other) = (sides[side].as_ref()?.reach, sides[1 - side].as_ref());
            Some(other.map_or(own, |other| own.hull(other.reach + bands[side])))
        };
        let choices: &[usize] = match node.join_type {
            Inner => &[0, 1],
            Left | LeftSemi | LeftAnti | LeftMark => &[0],
            Right | RightSemi | RightAnti | RightMark => &[1],
            Full => &[],
        };
        // The side that looks ahead the least lets a row be published the soonest.
        let chosen = choices.iter().filter_map(|&side| Some((side, reach_from(side)?))).min_by_key(|it| it.1.greatest);
        let (side, reach) = chosen.ok_or_else(|| {
            Error::refusal(
                "Not supported: a FULL JOIN with a stream, or a join that looks for a table's rows in a stream. Make the stream \
                 the left side of a JOIN, a LEFT JOIN or an EXISTS",
            )
        })?;

        let mut keys = sides[side].as_ref().map(|own| own.keys.clone()).unwrap_or_default();
        if let [Some(left), Some(right)] = &sides {
            let shared = node.on.iter().filter_map(|(one, other)| {
                let column = left.facts_of(one, plans[0].schema()).copy_of;
                column.filter(|_| column == right.facts_of(other, plans[1].schema()).copy_of)
            });
            keys = &(&left.keys & &right.keys) & &BTreeSet::from_iter(shared);
        }
        let (mut columns, mut inputs) = (Vec::new(), Vec::new());
        for (place, input) in sides.iter_mut().map(Option::take).enumerate() {
            let is_padded = place != side && node.join_type != Inner;
            let shift = if place == side { Span::default() } else { bands[side] };
            let (facts, step) = match input {
                Some(input) => (input.columns, input.step),
                None => (
                    vec![ColumnFacts::default(); plans[place].schema().fields().len()],
                    Step::Fixed(plans[place].clone()),
                ),
            };
            inputs.push((step, shift));
            if place == side || matches!(node.join_type, Inner | Left | Right) {
                columns.extend(facts.into_iter().map(|column| ColumnFacts {
                    time: column.time.map(|time| time + shift),
                    copy_of: column.copy_of.filter(|_| !is_padded),
                    is_padded: column.is_padded || is_padded,
                    ..column
                }));
            }
        }
        // A mark join adds a column.
        columns.resize(node.schema.fields().len(), ColumnFacts::default());
        Ok(LookBack { columns, keys, reach, step: Step::Node { plan, inputs, anchor: None }, awaits_filter: false })
    }

    /// Nothing is known of a column that `schema` lacks.
    fn column(&self, column: &Column, schema: &DFSchema) -> ColumnFacts {
        schema.maybe_index_of_column(column).map(|place| self.columns[place]).unwrap_or_default()
    }

    fn facts_of(&self, expr: &Expr, schema: &DFSchema) -> ColumnFacts {
        match (expr, shifted_column(expr)) {
            (Expr::Alias(alias), _) => self.facts_of(&alias.expr, schema),
            (Expr::Column(column), _) => self.column(column, schema),
            (_, Some((column, shift))) => {
                let facts = self.column(column, schema);
                ColumnFacts { time: facts.time.map(|time| time + Span::at(shift)), copy_of: None, ..facts }
            }
            _ => ColumnFacts {
                unsettled_by: expr
                    .column_refs()
                    .into_iter()
                    .filter_map(|it| self.column(it, schema).unsettled_by)
                    .min(),
                ..ColumnFacts::default()
            },
        }
    }

    fn refuse_unsettled(&self, exprs: &[Expr], schema: &DFSchema) -> Result<()> {
        let function = exprs.iter().find_map(|expr| self.facts_of(expr, schema).unsettled_by);
        function.map_or(Ok(()), |function| Err(neighbours::refusal(function)))
    }
}

/// Where a right row's anchor lies from that of a left row which it matches.
fn band_of(node: &Join, left: &LookBack, right: &LookBack) -> Result<Span> {
    let matches_nulls = node.null_aware || node.null_equality == NullEquality::NullEqualsNull;
    let equal = node.on.iter().filter(|_| !matches_nulls);
    let equal = equal.filter_map(|(one, other)| Bound::of_comparison(one, Operator::Eq, other));
    let others = node.filter.iter().filter(|_| !node.null_aware).flat_map(split_conjunction).filter_map(Bound::of);
    let (mut least, mut greatest) = (Vec::new(), Vec::new());
    for bound in equal.chain(others).flat_map(|bound| [bound.reversed(), bound]) {
        let of_right = right.column(bound.later, node.right.schema()).time;
        if let Some((of_right, of_left)) = of_right.zip(left.column(bound.earlier, node.left.schema()).time) {
            let slack = of_left + -of_right;
            least.extend(bound.least.map(|least| least.saturating_add(slack.least)));
            greatest.extend(bound.greatest.map(|greatest| greatest.saturating_add(slack.greatest)));
        }
    }
    let lacking = match (least.into_iter().max(), greatest.into_iter().min()) {
        (Some(least), Some(greatest)) => return Ok(Span { least, greatest }),
        (Some(_), None) => "how much later",
        (None, Some(_)) => "how much earlier",
        (None, None) => "how much earlier or later",
    };
    Err(Error::refusal(format!(
        "This join of a stream with itself does not say {lacking} the second record may be, so its state would have no bound. \
         Add to its condition, with AND, something like b.time BETWEEN a.time AND a.time + INTERVAL '6 hours'"
    )))
}

/// The times in a call's frame, from the row's own.
fn frame_of(call: &WindowFunction) -> Option<Span> {
    let frame = &call.params.window_frame;
    let has_frame =
        matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_)) || call.fun.name().ends_with("_value");
    let offset = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(length) => micros_of(length).map(|micros| -micros),
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(length) => micros_of(length),
    };
    let span = Span { least: offset(&frame.start_bound)?, greatest: offset(&frame.end_bound)? };
    (has_frame && frame.units == WindowFrameUnits::Range).then_some(span)
}

fn unbounded_frame(call: &WindowFunction) -> Error {
    Error::refusal(format!(
        "This {}() OVER (...) has no bound in event time, so neither would its state. Use an aggregate, first_value() or \
         last_value(), with ORDER BY the stream's time and a frame like RANGE INTERVAL '1 hour' PRECEDING. After a join, the \
         time must be that of the later record, or of the left side of a LEFT JOIN",
        call.fun.name()
    ))
}
