//! How far `lag` and `lead` must look. Alone they may look any distance, so the filter above them must make that harmless.
//!
//! The filter's condition is evaluated for a neighbour that is further away than any length that it names, and for none at
//! all. If it does the same with both rows, a distant neighbour need not be found.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Window, lit};

use super::time_bounds::{Bound, Span};
use crate::continuous::memory::literal_count;
use crate::error::{Error, Result};
use crate::language::calls_of;
use crate::operators::{Expression, RowBatch};

/// What the calls of one of the two functions need.
pub(super) struct Neighbours {
    /// Where the neighbours that matter lie, from the row's own time.
    pub frame: Span,
    /// The node's columns that are NULL where they should have a distant neighbour's value, in rows that pass the filter.
    pub unsettled: Vec<usize>,
}

/// Fails unless the `filter` on the node's rows bounds its calls of `function`, which are in the order of `time`.
pub(super) fn of(node: &Window, function: &str, time: &Column, filter: Option<&Expr>) -> Result<Neighbours> {
    let (names, first) = (node.schema.columns(), node.input.schema().fields().len());
    let calls = Vec::from_iter(calls_of(node).zip(first..).filter(|(call, _)| call.fun.name() == function));
    let conditions = filter.map(split_conjunction).unwrap_or_default();
    for &(_, place) in calls.iter().filter(|(call, _)| bounds_all(call, &calls, time)) {
        for (index, &condition) in conditions.iter().enumerate() {
            let (earlier, later) = if function == "lag" { (&names[place], time) } else { (time, &names[place]) };
            let mut probe = Probe { earlier, later, neighbour: &names[place], length: 0 };
            let reads_calls =
                |other: &Expr| calls.iter().any(|(_, place)| other.column_refs().contains(&names[*place]));
            let is_only_reader = conditions.iter().enumerate().all(|(at, other)| at == index || !reads_calls(other));
            let unsettled = match (probe.passes(condition, true)?, probe.passes(condition, false)?) {
                (Some(false), Some(false)) => Vec::new(),
                (Some(true), Some(true)) if is_only_reader => calls.iter().map(|&(_, place)| place).collect(),
                _ => continue,
            };
            let distance = if function == "lag" { -probe.length } else { probe.length };
            return Ok(Neighbours { frame: Span::at(distance), unsettled });
        }
    }
    Err(refusal(function))
}

pub(super) fn refusal(function: &str) -> Error {
    let distance = if function == "lag" { "time - lag(time) OVER w" } else { "lead(time) OVER w - time" };
    Error::refusal(format!(
        "This {function}() may have to look any distance, so its state would have no bound. In the same query, keep only the \
         rows with a near neighbour, by QUALIFY {distance} <= INTERVAL '1 hour'. Or keep those with none, by QUALIFY \
         coalesce({distance} > INTERVAL '1 hour', true), and then use no value of {function}()"
    ))
}

/// Whether `call` gives the time of a row that is at least as far away as the rows that all the `calls` read.
fn bounds_all(call: &WindowFunction, calls: &[(&WindowFunction, usize)], time: &Column) -> bool {
    let offset = |call: &WindowFunction| {
        let skips_nulls = call.params.null_treatment.is_some_and(|it| it.to_string() == "IGNORE NULLS");
        call.params.args.get(1).map_or(Some(1), literal_count).filter(|_| !skips_nulls)
    };
    let own = &call.params;
    own.args.len() <= 2
        && own.args.first().and_then(Expr::try_as_col) == Some(time)
        && calls.iter().all(|(other, _)| {
            (&other.params.partition_by, &other.params.order_by) == (&own.partition_by, &own.order_by)
                && offset(other).is_some()
                && offset(other) <= offset(call)
        })
}

/// Tries a condition on the distance from `earlier` to `later`. One of those is the row's time, and the other its `neighbour`'s.
struct Probe<'a> {
    earlier: &'a Column,
    later: &'a Column,
    neighbour: &'a Column,
    /// The greatest length that the distance has been compared with.
    length: i64,
}

impl Probe<'_> {
    /// Whether a row passes if it has a distant neighbour, or else none. `None` if that depends on anything else.
    fn passes(&mut self, condition: &Expr, has_neighbour: bool) -> Result<Option<bool>> {
        let decided = condition.clone().transform_down(|part| {
            Ok(self.value_of(&part, has_neighbour).map_or(Transformed::no(part), Transformed::yes))
        });
        let decided = decided?.data;
        if decided.any_column_refs() {
            return Ok(None);
        }
        let passes = Expression::compile(&decided, &DFSchema::empty())?.passes(&RowBatch::new(Vec::new(), 1))?;
        Ok(Some(passes.value(0)))
    }

    fn value_of(&mut self, test: &Expr, has_neighbour: bool) -> Option<Expr> {
        let is_neighbour = |tested: &Expr| tested.try_as_col() == Some(self.neighbour);
        match test {
            Expr::IsNull(tested) if is_neighbour(tested) => return Some(lit(!has_neighbour)),
            Expr::IsNotNull(tested) if is_neighbour(tested) => return Some(lit(has_neighbour)),
            _ => {}
        }
        let written = Bound::of(test)?;
        let is_distance = |bound: &Bound<'_>| (bound.later, bound.earlier) == (self.later, self.earlier);
        let Bound { least, greatest, .. } = [written.reversed(), written].into_iter().find(is_distance)?;
        self.length = least.into_iter().chain(greatest).fold(self.length, i64::max);
        Some(lit(ScalarValue::Boolean(has_neighbour.then_some(greatest.is_none()))))
    }
}
