//! Decides which columns of an early answer can have confidence intervals, and has the estimator compute them.
//!
//! Invariant: a column gets an interval only if it is a function of one group's keys and aggregates, and the interval
//! is computed for that whole function. A column that also depends on other rows or tables gets a reason instead,
//! which [replicates](super::derived) may lift.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, UInt32Array, UInt64Array};
use arrow::compute::{cast, interleave, take_record_batch};
use arrow::datatypes::{DataType, Float64Type, Int32Type, UInt64Type};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use firstlight_compute::Page;
use firstlight_compute::aggregate::Aggregation;
use firstlight_estimator::{CutSample, OutputColumn, Quantity, Reason, Selection, in_branches};
use firstlight_model::api::Column;

use super::branches::{BRANCH, in_branch};
use super::proportions::quantity_of;
use super::split::{PlanSplit, key_columns};
use crate::error::{Error, Result};
use crate::operators::lineage::{Lineage, Origin, columns_of};
use crate::operators::{Expression, Operator, RowBatch, RowLimit};

const SPANS_GROUPS: &str = "it is computed from several groups, or with another table's values, after aggregating";
const OTHER_BRANCHES: &str = "The rows of the UNION's other branches are exact, and need none.";

/// What the operators above a query's last aggregate mean for its intervals.
#[derive(Default)]
pub(crate) struct IntervalAnalysis {
    estimated: Vec<EstimatedColumn>,
    /// The columns in which some cells can never have intervals, by name, each with the reason to show the user.
    pub no_interval: BTreeMap<String, String>,
    /// The aggregate calls that a `HAVING` or a join tests. Selecting rows by their estimates biases those estimates.
    filtered_by: Vec<usize>,
    /// The aggregate calls behind the first key of a sort, which cause the same selection bias under a `LIMIT`.
    ranked_by: Vec<usize>,
    /// Whether a `LIMIT` applies above the aggregate.
    limited: bool,
    /// For each sort, whether its first key is a plain column of the aggregate, in descending order.
    sorts_descend: Vec<bool>,
    /// Whether the aggregate stands for a [union](super::branches), whose branches compute a column in different ways.
    is_by_branch: bool,
}

/// An answer column that is a function of one group: `formula`, over the output of the aggregate `node`.
struct EstimatedColumn {
    name: String,
    quantity: Quantity,
    calls: Vec<usize>,
    formula: Expr,
    /// Shared, since a copy for each of thousands of calls would take their square.
    node: Arc<Aggregate>,
}

impl EstimatedColumn {
    fn new(name: String, formula: Expr, node: &Arc<Aggregate>) -> EstimatedColumn {
        let calls = columns_of(&formula, &node.schema).into_iter().filter_map(|it| it.checked_sub(key_columns(node)));
        EstimatedColumn {
            name,
            quantity: quantity_of(&formula, node),
            calls: calls.collect(),
            formula,
            node: node.clone(),
        }
    }

    fn in_branch(&self, number: i32) -> Result<EstimatedColumn> {
        Ok(EstimatedColumn::new(self.name.clone(), in_branch(&self.formula, number)?, &self.node))
    }
}

/// The branch of each group of an aggregate that stands for a union.
fn branch_numbers(aggregation: &Aggregation, page: &Page) -> Result<Vec<i32>> {
    Ok(cast(&aggregation.evaluate(page)?.0[0], &DataType::Int32)?.as_primitive::<Int32Type>().values().to_vec())
}

/// The columns for rows to carry, and for each estimated column the reason why some of its cells have no interval.
type Carried = (Vec<ArrayRef>, Vec<Option<Reason>>);

impl IntervalAnalysis {
    pub(crate) fn new(split: &PlanSplit, columns: &[Column]) -> Result<IntervalAnalysis> {
        let mut analysis = IntervalAnalysis::default();
        let operators = &split.path.operators;
        let last = operators.iter().rposition(Operator::is_aggregate);
        let Some([Operator { plan: LogicalPlan::Aggregate(node), .. }, above @ ..]) =
            last.map(|last| &operators[last..])
        else {
            return Ok(analysis);
        };
        let (keys, node) = (key_columns(node), &Arc::new(node.clone()));
        let calls = |sources: Vec<usize>| -> Vec<usize> {
            sources.into_iter().filter_map(|source| source.checked_sub(keys)).collect()
        };

        let mut lineage = Lineage::new(&node.schema);
        for operator in above {
            let calls_behind = |expr: &Expr| {
                let inputs = columns_of(expr, operator.input().schema()).into_iter();
                calls(inputs.flat_map(|input| lineage.sources(&lineage.columns[input])).collect())
            };
            match &operator.plan {
                LogicalPlan::Filter(_) | LogicalPlan::Join(_) => {
                    analysis.filtered_by.extend(operator.plan.expressions().iter().flat_map(calls_behind));
                }
                LogicalPlan::Sort(sort) => {
                    analysis.ranked_by.extend(sort.expr.iter().take(1).flat_map(|key| calls_behind(&key.expr)));
                    let is_plain = |key: &Expr| matches!(lineage.origin(key), Origin::Formula(Expr::Column(_)));
                    analysis.sorts_descend.push(sort.expr.first().is_some_and(|key| !key.asc && is_plain(&key.expr)));
                }
                _ => {}
            }
            analysis.limited |= RowLimit::of(&operator.plan)?.fetch < usize::MAX;
            lineage.pass(operator);
        }

        // A first aggregate with no calls is a `DISTINCT`, which gets a more specific reason.
        let counts_keys = split.grouping.as_ref().is_some_and(|first| first.aggr_expr.is_empty());
        for (column, origin) in columns.iter().zip(&lineage.columns) {
            let (name, calls) = (column.name.clone(), calls(lineage.sources(origin)));
            let why = match origin {
                // A column made only of keys is exact.
                _ if calls.is_empty() => continue,
                _ if !split.is_estimated() => if counts_keys { Reason::Distinct } else { Reason::Nested }.to_string(),
                Origin::Opaque(_) => SPANS_GROUPS.to_owned(),
                Origin::Formula(formula) => {
                    if above.iter().any(Operator::is_union) {
                        analysis.no_interval.insert(name.clone(), OTHER_BRANCHES.to_owned());
                    }
                    analysis.estimated.push(EstimatedColumn::new(name, formula.clone(), node));
                    continue;
                }
            };
            analysis.no_interval.insert(name, why);
        }
        for column in &analysis.estimated {
            analysis.is_by_branch |= in_branch(&column.formula, 0)? != column.formula;
        }
        Ok(analysis)
    }

    /// The names of the columns that may get intervals.
    pub(crate) fn estimated(&self) -> impl Iterator<Item = &str> {
        self.estimated.iter().map(|column| column.name.as_str())
    }

    /// Describes how the rows shown were selected from a partition's `groups`, so that the estimator can allow for
    /// selection bias.
    pub(crate) fn selection(&self, groups: usize, some_were_cut_off: bool) -> Selection {
        let ranked_by = self.ranked_by.iter().filter(|_| self.limited || some_were_cut_off);
        let mut calls: Vec<usize> = self.filtered_by.iter().chain(ranked_by).copied().collect();
        calls.sort_unstable();
        calls.dedup();
        let keeps_greatest = self.filtered_by.is_empty() && self.sorts_descend == [true];
        Selection { candidates: groups, calls, keeps_greatest }
    }

    /// Computes intervals for the groups of `page`.
    ///
    /// Returns the columns for their rows to carry (each estimated column's low and high bounds, then the rows'
    /// precision grades), and for each estimated column the reason why some of its cells have no interval.
    pub(crate) fn intervals(
        &self,
        sample: &CutSample<'_>,
        aggregation: &Aggregation,
        page: &Page,
        selection: &Selection,
    ) -> Result<Carried> {
        if self.estimated.is_empty() {
            return Ok(Default::default());
        }
        if !self.is_by_branch || page.rows() == 0 {
            return self.intervals_of(&self.estimated, sample, aggregation, page, selection);
        }
        // Each branch is estimated as if it stood alone, since its groups have no rows for the others' calls.
        let mut branches = BTreeMap::<i32, Vec<u32>>::new();
        for (number, row) in branch_numbers(aggregation, page)?.into_iter().zip(0..) {
            branches.entry(number).or_default().push(row);
        }
        let (mut parts, mut places) = (Vec::new(), vec![(0, 0); page.rows()]);
        for (number, rows) in branches {
            rows.iter().enumerate().for_each(|(place, &row)| places[row as usize] = (parts.len(), place));
            // Any of the groups that were dropped may have been this branch's.
            let candidates = rows.len() + selection.candidates.saturating_sub(page.rows());
            let selection = Selection { candidates, calls: selection.calls.clone(), keeps_greatest: false };
            let columns = self.estimated.iter().map(|column| column.in_branch(number)).collect::<Result<Vec<_>>>()?;
            let groups = Page::new(take_record_batch(page.batch(), &UInt32Array::from(rows))?);
            parts.push(self.intervals_of(&columns, sample, aggregation, &groups, &selection)?);
        }
        let merged = |at: usize| interleave(&Vec::from_iter(parts.iter().map(|it| &*it.0[at] as &dyn Array)), &places);
        let reasons = (0..self.estimated.len()).map(|at| parts.iter().filter_map(|it| it.1[at]).min());
        Ok(((0..parts[0].0.len()).map(merged).collect::<Result<_, _>>()?, reasons.collect()))
    }

    fn intervals_of(
        &self,
        columns: &[EstimatedColumn],
        sample: &CutSample<'_>,
        aggregation: &Aggregation,
        page: &Page,
        selection: &Selection,
    ) -> Result<Carried> {
        let intervals = sample.intervals(aggregation, page, &self.outputs(columns)?, selection)?;
        let (mut carried, mut reasons, mut computed) = (Vec::new(), Vec::new(), intervals.columns.into_iter());
        for column in columns {
            let own = if column.calls.is_empty() { None } else { computed.next() };
            reasons.push(own.as_ref().and_then(|own| own.reason));
            let exact = || [(); 2].map(|()| Float64Array::new_null(page.rows()));
            carried.extend(own.map_or_else(exact, |own| [own.low, own.high]).map(|it| Arc::new(it) as ArrayRef));
        }
        let is_union = columns[0].node.schema.field(0).name() == BRANCH;
        let numbers = is_union.then(|| branch_numbers(aggregation, page)).transpose()?;
        carried.push(Arc::new(numbers.map(|it| in_branches(&intervals.grades, &it)).unwrap_or(intervals.grades)));
        Ok((carried, reasons))
    }

    /// The `columns` as the estimator takes them. It is not asked about one that uses no call in some branch.
    fn outputs<'a>(&self, columns: &'a [EstimatedColumn]) -> Result<Vec<OutputColumn<'a>>> {
        // In a top-k query, only the columns that set the ranking decide whether the answer is precise enough.
        let ranks = |column: &EstimatedColumn| column.calls.iter().any(|call| self.ranked_by.contains(call));
        let shows_rank = self.limited && self.estimated.iter().any(ranks);
        let outputs = columns.iter().filter(|column| !column.calls.is_empty()).map(|column| {
            let formula = Expression::compile(&column.formula, &column.node.schema)?;
            let evaluate = move |group: &[ArrayRef]| {
                Ok(formula.evaluate(&RowBatch::new(group.to_vec(), group[0].len())).map_err(Error::from)?)
            };
            let is_decisive = !shows_rank || ranks(column);
            Ok(OutputColumn {
                name: &column.name,
                quantity: column.quantity,
                calls: column.calls.clone(),
                is_bare_call: column.formula.try_as_col().is_some(),
                is_decisive,
                evaluate: Box::new(evaluate),
            })
        });
        outputs.collect()
    }

    /// The low and high bounds that `rows` carry, by column name.
    pub(crate) fn bounds<'a>(&'a self, rows: &'a RowBatch) -> Vec<(&'a str, [&'a Float64Array; 2])> {
        let pairs = rows.carried.as_chunks::<2>().0.iter();
        self.estimated().zip(pairs.map(|pair| pair.each_ref().map(AsArray::as_primitive::<Float64Type>))).collect()
    }

    /// The grades that `rows` carry, if any column is estimated. A row that an outer join added has none.
    pub(crate) fn grades(&self, rows: &RowBatch) -> Option<UInt64Array> {
        let carried = || {
            rows.carried
                .last()
                .map_or_else(|| UInt64Array::new_null(rows.count), |it| it.as_primitive::<UInt64Type>().clone())
        };
        (!self.estimated.is_empty()).then(carried)
    }

    /// Whether the answer is the first rows in the order of an estimate.
    pub(crate) fn is_top_k(&self) -> bool {
        self.limited && !self.ranked_by.is_empty()
    }
}
