//! Refuses a new query whose window function may be meant to reach across windows, by an order that [`reach`] cannot follow.
//!
//! [`reach`] proves that a sort key *is* a window's bound. This is the converse, a taint analysis: it finds each key that
//! *may* stand for the window's time, through any operator. The event time is such a key. A stored query that would now be
//! refused only gets a warning, so this never changes how one replays.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{Aggregate, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};

use super::reach::{self, RANKINGS, Reach};
use crate::error::{Error, Result};
use crate::language::{BOUNDS, WINDOWED, calls_of};
use crate::semantics::CatalogTable;

/// These give one of the values of their first argument.
const SELECTORS: [&str; 5] = ["min", "max", "first_value", "last_value", "coalesce"];
/// These give the length of time between two arguments.
const DIFFERENCES: [&str; 4] = ["date_diff", "datediff", "date_sub", "age"];

/// What a value is computed from.
#[derive(Clone, Copy, Default)]
struct Taint {
    /// It is a copy of one of the window's bounds.
    is_bound: bool,
    from_bound: bool,
    from_event_time: bool,
    /// It comes from an aggregate of the event time, such as `max(scan_time)`.
    from_group_time: bool,
    /// It may differ between the rows that a join or `unnest` has made of one group.
    varies_in_group: bool,
    /// The position of the group key that it equals.
    key: Option<usize>,
    /// If it is a packed row, its place in [`Taints::packed_rows`].
    packed_row: Option<usize>,
}

/// The taints of a plan's columns.
#[derive(Default)]
struct Taints {
    columns: Vec<Taint>,
    is_windowed: bool,
    /// Whether a join or a union hides how many rows of a window share a key.
    is_joined: bool,
    /// The positions of the keys that tell one window's groups apart, if it has been grouped.
    keys: Option<Vec<usize>>,
    /// `first`, `last` and `DISTINCT ON` aggregate several values as one packed row. These are each such row's values.
    packed_rows: Vec<Vec<Taint>>,
}

/// Fails if `plan` is a node with such a function. `event_time` names the stream's column of that.
pub(super) fn refuse(plan: &LogicalPlan, event_time: &str) -> Result<()> {
    let LogicalPlan::Window(node) = plan else { return Ok(()) };
    let taints = taints_of(&node.input, event_time)?;
    for (call, reach) in calls_of(node).zip(reach::of_calls(node)?) {
        if reach == Reach::Within && taints.may_need_other_windows(call, node.input.schema()) {
            return Err(Error::refusal(format!(
                "{}() cannot reach across windows in this order, which may stand for the window's time. To see earlier \
                 windows, order it by the window_start of the GROUP BY itself, even where an outer join leaves that \
                 NULL. To stay within each window, add window_start to its PARTITION BY",
                call.fun.name()
            )));
        }
    }
    Ok(())
}

fn taints_of(plan: &LogicalPlan, event_time: &str) -> Result<Taints> {
    let sides = plan.inputs();
    let inputs = sides.iter().map(|side| taints_of(side, event_time)).collect::<Result<Vec<_>>>()?;
    let is_scan_of_windows = CatalogTable::of(plan).is_some_and(|table| table.name == WINDOWED);
    let (schema, names) = (plan.schema(), plan.schema().columns());
    let of_expr = |expr: &Expr| inputs[0].of(expr, sides[0].schema());
    let by_name = |column: &Column| {
        let mut sides = sides.iter().zip(&inputs);
        sides.find_map(|(side, input)| Some(input.columns[side.schema().maybe_index_of_column(column)?]))
    };
    let columns = match plan {
        _ if is_scan_of_windows => names.iter().map(|column| Taint::of_record(column.name(), event_time)).collect(),
        _ if !inputs.iter().any(|input| input.is_windowed) => {
            let columns = vec![Taint { varies_in_group: true, ..Taint::default() }; names.len()];
            return Ok(Taints { columns, ..Taints::default() });
        }
        LogicalPlan::Aggregate(aggregate) => return inputs[0].grouped(aggregate),
        LogicalPlan::Projection(projection) => projection.expr.iter().map(of_expr).collect(),
        LogicalPlan::Window(node) => {
            inputs[0].columns.iter().copied().chain(node.window_expr.iter().map(of_expr)).collect()
        }
        LogicalPlan::SubqueryAlias(_) => inputs[0].columns.clone(),
        LogicalPlan::Unnest(unnest) => {
            let item = |&at: &usize| {
                let varies_in_group = unnest.list_type_columns.iter().any(|&(list, _)| list == at);
                inputs[0].columns[at].or(Taint { varies_in_group, ..Taint::default() })
            };
            unnest.dependency_indices.iter().map(item).collect()
        }
        LogicalPlan::Union(_) => {
            let merged = |at: usize| inputs.iter().map(|input| input.columns[at]).fold(Taint::default(), Taint::or);
            (0..names.len()).map(merged).collect()
        }
        _ => {
            let of_any = Taint::computed_from(inputs.iter().flat_map(|input| input.columns.iter().copied()));
            names.iter().map(|column| by_name(column).unwrap_or(of_any)).collect()
        }
    };
    let is_joined = inputs.len() > 1 || inputs.iter().any(|input| input.is_joined);
    let keys = inputs.iter().find_map(|input| input.keys.clone());
    let packed_rows = inputs.iter().flat_map(|input| input.packed_rows.clone()).collect();
    let mut taints = Taints { columns, is_windowed: true, is_joined, keys, packed_rows };
    for (left, right) in equalities(plan) {
        for (target, source) in [(left, right), (right, left)] {
            let source = sides.iter().zip(&inputs).map(|(side, input)| input.of(source, side.schema()));
            taints.equate(target, source.fold(Taint::default(), Taint::or), schema);
        }
    }
    // A calendar that is joined by a range advances with the windows, as the event time does.
    for (target, source) in ranges(plan).into_iter().flat_map(|(left, right)| [(left, right), (right, left)]) {
        if sides.iter().zip(&inputs).any(|(side, input)| input.of(source, side.schema()).is_time()) {
            taints.equate(target, Taint { from_event_time: true, ..Taint::default() }, schema);
        }
    }
    Ok(taints)
}

/// The pairs of values that a join puts in order.
fn ranges(plan: &LogicalPlan) -> Vec<(&Expr, &Expr)> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let LogicalPlan::Join(join) = plan else { return Vec::new() };
    let pairs = join.filter.iter().flat_map(split_conjunction).filter_map(|term| match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) => Some((&**left, &**right)),
        _ => None,
    });
    pairs.collect()
}

/// The pairs of values that a join or a filter makes equal.
fn equalities(plan: &LogicalPlan) -> Vec<(&Expr, &Expr)> {
    let (on, condition) = match plan {
        LogicalPlan::Join(join) => (&join.on[..], join.filter.as_ref()),
        LogicalPlan::Filter(filter) => (&[][..], Some(&filter.predicate)),
        _ => return Vec::new(),
    };
    let stated = condition.into_iter().flat_map(split_conjunction).filter_map(|term| match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) => {
            Some((&**left, &**right))
        }
        _ => None,
    });
    on.iter().map(|(left, right)| (left, right)).chain(stated).collect()
}

/// The values of the packed row that `call` aggregates, if it does. The packer's name has a direction for each sort key,
/// and those keys come before the values.
pub(super) fn packed_values(call: &Expr) -> Option<&[Expr]> {
    match call {
        Expr::Alias(alias) => packed_values(&alias.expr),
        Expr::AggregateFunction(call) => packed_values(call.params.args.first()?),
        Expr::ScalarFunction(packer) => {
            let directions = packer.name().strip_prefix("pack")?.split('_');
            packer.args.get(directions.filter(|word| ["asc", "desc"].contains(word)).count()..)
        }
        _ => None,
    }
}

impl Taint {
    fn of_record(column: &str, event_time: &str) -> Taint {
        let (is_bound, from_event_time) = (BOUNDS.contains(&column), column.eq_ignore_ascii_case(event_time));
        Taint { is_bound, from_bound: is_bound, from_event_time, ..Taint::default() }
    }

    fn computed_from(operands: impl IntoIterator<Item = Taint>) -> Taint {
        Taint { is_bound: false, key: None, packed_row: None, ..operands.into_iter().fold(Taint::default(), Taint::or) }
    }

    fn or(self, other: Taint) -> Taint {
        Taint {
            is_bound: self.is_bound || other.is_bound,
            from_bound: self.from_bound || other.from_bound,
            from_event_time: self.from_event_time || other.from_event_time,
            from_group_time: self.from_group_time || other.from_group_time,
            varies_in_group: self.varies_in_group || other.varies_in_group,
            key: self.key.or(other.key),
            packed_row: self.packed_row.or(other.packed_row),
        }
    }

    fn is_time(self) -> bool {
        self.from_bound || self.from_event_time
    }

    /// For a value that does not advance with the windows, such as a count or a length of time.
    fn timeless(self) -> Taint {
        Taint { varies_in_group: self.varies_in_group, ..Taint::default() }
    }
}

impl Taints {
    fn of(&self, expr: &Expr, schema: &DFSchema) -> Taint {
        let mut operands = Vec::new();
        _ = expr.apply_children(|operand| {
            operands.push(self.of(operand, schema));
            Ok(TreeNodeRecursion::Continue)
        });
        let (all, first) = (Taint::computed_from(operands.clone()), operands.first().copied().unwrap_or_default());
        let has_two_times = operands.iter().filter(|operand| operand.is_time()).count() == 2;
        let of_call = |name: &str| match name {
            "count" | "approx_distinct" | "approx_count_distinct" => all.timeless(),
            _ if SELECTORS.contains(&name) => Taint { key: None, ..first },
            _ => Taint::computed_from([first]),
        };
        match expr {
            Expr::Column(column) => schema.maybe_index_of_column(column).map_or(all, |at| self.columns[at]),
            Expr::Alias(_) => first,
            Expr::ScalarFunction(call) if let Some(row) = first.packed_row => {
                let place = call.name().strip_prefix("value").and_then(|place| place.parse::<usize>().ok());
                place.and_then(|place| self.packed_rows[row].get(place).copied()).unwrap_or(first)
            }
            _ if all.is_time() && expr.get_type(schema).is_ok_and(|it| it == DataType::Boolean) => all.timeless(),
            Expr::BinaryExpr(BinaryExpr { op: Operator::Minus, .. }) if has_two_times => all.timeless(),
            Expr::ScalarFunction(call) if has_two_times && DIFFERENCES.contains(&call.name()) => all.timeless(),
            Expr::ScalarFunction(call) if SELECTORS.contains(&call.name()) => first.or(all),
            Expr::AggregateFunction(call) => {
                let taint = of_call(call.func.name());
                Taint { from_group_time: taint.from_event_time, ..taint }
            }
            Expr::WindowFunction(call) if RANKINGS.contains(&call.fun.name()) => {
                let order = call.params.order_by.first().map(|key| self.of(&key.expr, schema));
                let from_bound = order.is_some_and(|key| key.from_bound) && !self.is_by_window(call, schema);
                Taint { from_bound, varies_in_group: true, ..Taint::default() }
            }
            Expr::WindowFunction(call) => Taint { varies_in_group: true, ..of_call(call.fun.name()) },
            _ => all,
        }
    }

    /// Notes that `target` equals a value that has the taint `source`.
    fn equate(&mut self, target: &Expr, source: Taint, schema: &DFSchema) {
        let source = if matches!(target, Expr::Column(_)) { source } else { Taint::computed_from([source]) };
        for at in target.column_refs().into_iter().filter_map(|column| schema.maybe_index_of_column(column)) {
            let own = self.columns[at];
            if !own.is_time() {
                self.columns[at] = Taint { varies_in_group: own.varies_in_group, ..own.or(source) };
            }
        }
    }

    fn grouped(&self, aggregate: &Aggregate) -> Result<Taints> {
        let of =
            |expr: &Expr| Taint { varies_in_group: false, packed_row: None, ..self.of(expr, aggregate.input.schema()) };
        let mut columns = Vec::from_iter(grouping_set_to_exprlist(&aggregate.group_expr)?.into_iter().map(of));
        // Grouping sets have one more key, which says which set a row is of.
        columns.resize(aggregate.schema.fields().len() - aggregate.aggr_expr.len(), Taint::default());
        columns.iter_mut().zip(0..).for_each(|(column, position)| column.key = Some(position));
        let keys = columns.iter().filter(|key| !key.is_bound).map(|key| key.key).collect();
        let mut packed_rows = Vec::new();
        for call in &aggregate.aggr_expr {
            let values = packed_values(call);
            columns.push(Taint { packed_row: values.map(|_| packed_rows.len()), ..of(call) });
            let aggregated = |taint: Taint| Taint { from_group_time: taint.from_event_time, key: None, ..taint };
            packed_rows.extend(values.map(|values| Vec::from_iter(values.iter().map(of).map(aggregated))));
        }
        Ok(Taints { columns, keys, packed_rows, ..*self })
    }

    fn is_by_window(&self, call: &WindowFunction, schema: &DFSchema) -> bool {
        call.params.partition_by.iter().any(|key| self.of(key, schema).is_bound)
    }

    fn may_need_other_windows(&self, call: &WindowFunction, schema: &DFSchema) -> bool {
        if self.is_by_window(call, schema) {
            return false;
        }
        let partition = Vec::from_iter(call.params.partition_by.iter().filter_map(|key| self.of(key, schema).key));
        let has_one_group = self.keys.as_ref().is_some_and(|keys| keys.iter().all(|key| partition.contains(key)));
        let order = Vec::from_iter(call.params.order_by.iter().map(|key| self.of(&key.expr, schema)));
        let Some(first) = order.first() else { return has_one_group && ["lag", "lead"].contains(&call.fun.name()) };
        let orders_nothing = has_one_group && !order.iter().any(|key| key.varies_in_group);
        if RANKINGS.contains(&call.fun.name()) {
            // Ranking a window's records by their time picks its first or its latest, which is meant within the window.
            let follows_groups = self.is_joined && call.fun.name() == "row_number" && call.params.order_by[0].asc;
            return first.from_bound || first.from_group_time && (orders_nothing || follows_groups);
        }
        order.iter().any(|key| key.is_time()) || orders_nothing
    }
}
