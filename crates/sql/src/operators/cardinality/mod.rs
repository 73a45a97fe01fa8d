//! Cardinality estimation: how many rows a plan gives, and how many distinct values each of its columns has.
//!
//! It makes the textbook's assumptions: values are uniform between their bounds, conditions are independent, and the side of
//! a join with fewer keys has only keys of the other. A bad estimate costs time, and never changes the rows.
//!
//! Invariant: it reads only the tables' indexes, so every node makes the same estimates.

mod selectivity;
mod values;

use datafusion::common::{DFSchema, DFSchemaRef, JoinType};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan};

use self::selectivity::share_passing;
pub(super) use self::values::TableColumn;
pub(crate) use self::values::{Values, share_of_pairs};
use super::in_memory::rows_in;
use super::{RowLimit, ScanPath};

/// The share of the rows that passes a condition of which nothing is known.
pub(crate) const UNKNOWN_SHARE: f64 = selectivity::UNKNOWN_SHARE;

/// A guess at the width of a variable-length value.
const BYTES_IN_A_STRING: usize = 24;

/// What is expected of a plan's output.
#[derive(Clone)]
pub(crate) struct Cardinality {
    pub rows: f64,
    /// The rows that there would be if nothing were filtered.
    pub unfiltered_rows: f64,
    /// A bound that owes nothing to a guess. It may be infinite.
    pub most_rows: f64,
    schema: DFSchemaRef,
    columns: Vec<Values>,
}

impl Cardinality {
    pub(crate) fn of(plan: &LogicalPlan) -> Cardinality {
        let (mut inputs, schema) = (Vec::from_iter(plan.inputs().into_iter().map(Cardinality::of)), plan.schema());
        let mut own = match (plan, &mut inputs[..]) {
            (_, []) => Cardinality::of_leaf(plan),
            (LogicalPlan::Filter(filter), _) => inputs.swap_remove(0).filtered(&filter.predicate),
            (LogicalPlan::Projection(projection), [input]) => {
                input.columns = projection.expr.iter().map(|expr| input.values_of(expr)).collect();
                inputs.swap_remove(0)
            }
            (LogicalPlan::Aggregate(node), [input]) => input.grouped(node),
            (LogicalPlan::Join(join), [left, right]) => Cardinality::joined(join, left, right),
            (LogicalPlan::SubqueryAlias(_) | LogicalPlan::Window(_), _) => inputs.swap_remove(0),
            (LogicalPlan::Sort(_) | LogicalPlan::Limit(_), [input]) => {
                let most = RowLimit::of(plan).map_or(f64::INFINITY, |limit| limit.fetch as f64);
                (input.rows, input.most_rows) = (input.rows.min(most), input.most_rows.min(most));
                inputs.swap_remove(0)
            }
            (LogicalPlan::Union(_), branches) => {
                let sum = |of: fn(&Cardinality) -> f64| branches.iter().map(of).sum();
                let united = |place: usize| Values::united(branches.iter().map(|branch| &branch.columns[place]));
                Cardinality {
                    rows: sum(|it| it.rows),
                    unfiltered_rows: sum(|it| it.unfiltered_rows),
                    most_rows: sum(|it| it.most_rows),
                    schema: schema.clone(),
                    columns: (0..schema.fields().len()).map(united).collect(),
                }
            }
            (_, [input, ..]) => Cardinality::about(input.rows, schema),
        };
        own.rows = own.rows.max(1.0);
        own.columns.resize(schema.fields().len(), Values::at_most(own.rows));
        own.columns.iter_mut().for_each(|column| column.limit_to(own.rows));
        Cardinality { schema: schema.clone(), ..own }
    }

    /// What is expected of an expression over the plan's columns.
    pub(crate) fn values_of(&self, expr: &Expr) -> Values {
        if let Some(place) = self.place_of(expr) {
            return self.columns[place].clone();
        }
        match Vec::from_iter(expr.column_refs())[..] {
            [] => Values::at_most(1.0),
            [only] if let Some(place) = self.schema.maybe_index_of_column(only) => self.columns[place].computed(),
            _ => Values::at_most(self.rows),
        }
    }

    fn place_of(&self, expr: &Expr) -> Option<usize> {
        let bare = if let Expr::Alias(alias) = expr { &*alias.expr } else { expr };
        self.schema.maybe_index_of_column(bare.try_as_col()?)
    }

    fn about(rows: f64, schema: &DFSchemaRef) -> Cardinality {
        Cardinality { rows, unfiltered_rows: rows, most_rows: f64::INFINITY, schema: schema.clone(), columns: vec![] }
    }

    fn of_leaf(plan: &LogicalPlan) -> Cardinality {
        let Some(path) = ScanPath::from_scan(plan, Vec::new()) else {
            let rows = rows_in(plan).map(|rows| rows.count).or(plan.max_rows());
            return Cardinality::about(rows.unwrap_or(1) as f64, plan.schema());
        };
        let rows = path.table_rows() as f64;
        Cardinality {
            columns: path.columns.iter().map(|&it| Values::stored(TableColumn(path.table.clone(), it), rows)).collect(),
            most_rows: if path.is_weighed_in_rows() { rows } else { f64::INFINITY },
            ..Cardinality::about(rows, plan.schema())
        }
    }

    fn filtered(mut self, predicate: &Expr) -> Cardinality {
        let mut by_column = vec![Vec::new(); self.columns.len()];
        for condition in split_conjunction(predicate) {
            match Vec::from_iter(condition.column_refs())[..] {
                [only] if let Some(place) = self.schema.maybe_index_of_column(only) => by_column[place].push(condition),
                _ => self.rows *= share_passing(&[condition], &|expr| self.values_of(expr)),
            }
        }
        for (place, conditions) in by_column.iter().enumerate().filter(|(_, conditions)| !conditions.is_empty()) {
            let share = share_passing(conditions, &|expr| self.values_of(expr));
            self.rows *= share;
            self.columns[place].narrow_to(share);
        }
        self
    }

    fn grouped(&self, node: &Aggregate) -> Cardinality {
        let keys = grouping_set_to_exprlist(&node.group_expr).unwrap_or_default();
        let columns = Vec::from_iter(keys.into_iter().map(|key| self.values_of(key)));
        let combinations = |of: fn(&Values) -> f64| columns.iter().map(of).product::<f64>();
        Cardinality {
            rows: self.rows.min(combinations(Values::distinct)),
            unfiltered_rows: self.unfiltered_rows.min(combinations(Values::domain)),
            most_rows: match node.group_expr[..] {
                [Expr::GroupingSet(_)] => f64::INFINITY,
                _ => self.most_rows.min(combinations(Values::most)).max(1.0),
            },
            schema: node.schema.clone(),
            columns,
        }
    }

    fn joined(join: &Join, left: &mut Cardinality, right: &mut Cardinality) -> Cardinality {
        let keys = Vec::from_iter(join.on.iter().map(|(one, other)| [left.values_of(one), right.values_of(other)]));
        let residual = if join.filter.is_some() { UNKNOWN_SHARE } else { 1.0 };
        let pairs =
            left.rows * right.rows * residual * share_of_pairs(&keys, left.unfiltered_rows.min(right.unfiltered_rows));
        let matched = |own: &Cardinality, other: &Cardinality, other_side: usize| {
            let other_keys = keys.iter().map(|key| key[other_side].distinct()).product::<f64>();
            own.rows.min(pairs * (other_keys / other.rows).min(1.0))
        };
        let unmatched = |own: &Cardinality, matched: f64| (own.rows - matched).max(own.rows * UNKNOWN_SHARE);
        let rows = match join.join_type {
            JoinType::Inner => pairs,
            JoinType::Left => pairs.max(left.rows),
            JoinType::Right => pairs.max(right.rows),
            JoinType::Full => pairs.max(left.rows + right.rows),
            JoinType::LeftSemi => matched(left, right, 1),
            JoinType::RightSemi => matched(right, left, 0),
            JoinType::LeftAnti => unmatched(left, matched(left, right, 1)),
            JoinType::RightAnti => unmatched(right, matched(right, left, 0)),
            JoinType::LeftMark => left.rows,
            JoinType::RightMark => right.rows,
        };
        if matches!(join.join_type, JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi) {
            for ((one, other), [of_one, of_other]) in join.on.iter().zip(&keys) {
                left.place_of(one).into_iter().for_each(|place| left.columns[place].limit_to(of_other.distinct()));
                right.place_of(other).into_iter().for_each(|place| right.columns[place].limit_to(of_one.distinct()));
            }
        }
        match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => Cardinality { rows, ..left.clone() },
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => Cardinality { rows, ..right.clone() },
            JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => Cardinality {
                unfiltered_rows: left.unfiltered_rows.max(right.unfiltered_rows),
                columns: [&left.columns[..], &right.columns].concat(),
                ..Cardinality::about(rows, &join.schema)
            },
        }
    }
}

/// About how much memory a row takes.
pub(crate) fn row_bytes(schema: &DFSchema) -> u64 {
    schema.fields().iter().map(|field| field.data_type().primitive_width().unwrap_or(BYTES_IN_A_STRING) as u64).sum()
}
