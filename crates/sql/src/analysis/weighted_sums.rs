//! Finds the values of several groups to which a group that the sample lacks could add more than one that it has.
//!
//! Each group's own margins leave room for unseen rows, and that covers a plain sum of the groups. It does not cover one in
//! which a key or a joined table weights them, as in `sum(n * price)`: the missing group may have the greatest weight.
//!
//! Invariant: a weight's bound comes from the index, the plan and the joined tables, never from the groups that were seen.

use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::{Expr, LogicalPlan, WindowFrameBound};

use super::argument_bounds::BoundsBuilder;
use super::joined_tables::copies_by;
use super::split::{PlanSplit, key_columns};
use crate::error::Result;
use crate::operators::ScanPath;
use crate::operators::lineage::{Lineage, Origin};

/// Among a column's sources, this stands for a joined table.
const JOINED: usize = usize::MAX;

/// A call of a second aggregate, or a window function, over weighted groups.
pub(crate) struct WeightedSum {
    /// The output of the operator that computes it, and its place there.
    pub schema: DFSchemaRef,
    pub place: usize,
    /// The most that a missing group adds, however few its rows, and for each of them. They may be infinite.
    pub per_group: f64,
    pub per_row: f64,
    /// Whether a missing group could give it a value where it is NULL. None can if its frame has no rows.
    pub may_fill_nulls: bool,
}

/// What matters here of an aggregate call or a window function.
#[derive(Default)]
struct Call {
    name: String,
    arguments: Vec<Expr>,
    filter: Option<Box<Expr>>,
    /// The keys that are the same in all the groups behind one value, and so weight none above another.
    partition: Vec<Expr>,
    may_have_no_rows: bool,
}

impl WeightedSum {
    /// All those above the first aggregate of `split`. This reads the tables that are joined below them.
    pub(crate) fn all_in(split: &PlanSplit) -> Result<Vec<WeightedSum>> {
        let Some(node) = split.grouping.as_ref().filter(|node| !node.group_expr.is_empty()) else {
            return Ok(Vec::new());
        };
        let (path, first) = (&split.path, split.path.row_wise().len() + 1);
        let estimates = key_columns(node)..node.schema.fields().len();
        let (mut lineage, mut sums) = (Lineage::new(&node.schema), Vec::new());
        for (depth, operator) in path.operators.iter().enumerate().skip(first) {
            let (schema, calls) = (operator.plan.schema(), Call::all_of(&operator.plan));
            let mut computed = Vec::new();
            for (place, call) in (schema.fields().len() - calls.len()..).zip(&calls) {
                let sources = call.varying_sources(&lineage);
                if call.adds_groups() && sources.iter().any(|source| estimates.contains(source)) {
                    let copies = copies_by(&path.operators[first..depth])?;
                    if copies > 1.0 || !sources.iter().all(|source| estimates.contains(source)) {
                        let [per_group, per_row] = call.effects_of_a_group(path, depth)?.map(|it| it * copies);
                        let (schema, may_fill_nulls) = (schema.clone(), !call.may_have_no_rows);
                        sums.push(WeightedSum { schema, place, per_group, per_row, may_fill_nulls });
                    }
                }
                computed.push((place, sources));
            }
            lineage.pass(operator);
            for origin in lineage.columns.iter_mut().filter(|_| matches!(operator.plan, LogicalPlan::Join(_))) {
                if matches!(origin, Origin::Opaque(sources) if sources.is_empty()) {
                    *origin = Origin::Opaque(vec![JOINED]);
                }
            }
            // The keys that order a window weight nothing.
            computed.into_iter().for_each(|(place, sources)| lineage.columns[place] = Origin::Opaque(sources));
        }
        Ok(sums)
    }
}

impl Call {
    /// The calls that make an operator's last columns.
    fn all_of(plan: &LogicalPlan) -> Vec<Call> {
        let (calls, keys) = match plan {
            LogicalPlan::Window(window) => (&window.window_expr, &[][..]),
            LogicalPlan::Aggregate(node) => (&node.aggr_expr, &node.group_expr[..]),
            _ => return Vec::new(),
        };
        let call = |call: &Expr| match call.clone().unalias_nested().data {
            Expr::WindowFunction(call) => Call {
                name: call.fun.name().to_owned(),
                may_have_no_rows: matches!(call.params.window_frame.start_bound, WindowFrameBound::Following(_))
                    || matches!(call.params.window_frame.end_bound, WindowFrameBound::Preceding(_)),
                arguments: call.params.args,
                filter: call.params.filter,
                partition: call.params.partition_by,
            },
            Expr::AggregateFunction(call) => Call {
                name: call.func.name().to_owned(),
                may_have_no_rows: false,
                arguments: call.params.args,
                filter: call.params.filter,
                partition: keys.to_vec(),
            },
            _ => Call::default(),
        };
        calls.iter().map(call).collect()
    }

    fn adds_groups(&self) -> bool {
        matches!(&*self.name, "sum" | "avg" | "stddev" | "stddev_pop" | "var" | "var_pop")
    }

    /// The sources of the call's inputs that may differ between the groups behind one of its values.
    fn varying_sources(&self, lineage: &Lineage) -> Vec<usize> {
        let columns = self.arguments.iter().chain(self.filter.as_deref()).flat_map(Expr::column_refs);
        let varying = columns.map(|column| Expr::Column(column.clone())).filter(|it| !self.partition.contains(it));
        varying.flat_map(|column| lineage.sources(&lineage.origin(&column))).collect()
    }

    /// [`WeightedSum::per_group`] and [`WeightedSum::per_row`], for a call above so many operators of `path`.
    fn effects_of_a_group(&self, path: &ScanPath, depth: usize) -> Result<[f64; 2]> {
        let greatest_with = |rows: f64| -> Result<f64> {
            let mut bounds =
                BoundsBuilder::new(path, path.table.sample()).reading_joined_tables().with_group_rows(rows);
            Ok(bounds.range_of(&self.arguments[0], depth)?.greatest_size())
        };
        let all_rows = path.table_rows().max(1) as f64;
        let (of_one_row, per_row) = (greatest_with(1.0)?, greatest_with(all_rows)? / all_rows);
        Ok(match &*self.name {
            "sum" => [of_one_row, per_row],
            "var" | "var_pop" => [f64::INFINITY; 2],
            // A group like the others hardly moves their mean, and a large one moves it by less than their sum.
            _ => [0.0, per_row],
        })
    }
}
