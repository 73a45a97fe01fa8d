//! The tests above an aggregate that decide, by their estimates, which groups are in the answer: `HAVING` and a top k.
//!
//! Invariant: a test whose outcome cannot be bounded from one group's intervals is never taken as decided.

use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator as BinaryOperator, cast, lit};
use firstlight_estimator::Quantity;

use super::proportions::quantity_of;
use super::split::{PlanSplit, key_columns};
use crate::operators::lineage::{Lineage, Origin, columns_of};

/// How a query's estimates decide which of its groups are shown.
pub(crate) struct Membership {
    /// The schema of the aggregate's output, which every formula here is over.
    pub base: DFSchemaRef,
    /// The filters that reducers apply to estimates. A group must pass them all.
    pub conditions: Vec<Condition>,
    pub ranking: Option<Ranking>,
    /// Whether the coordinator drops rows by values that depend on other groups, such as a rank within a partition.
    pub depends_on_other_groups: bool,
}

/// A filter, divided into the comparisons that intervals can decide.
pub(crate) enum Condition {
    /// It is taken at its value so far, which for a condition on keys alone is exact.
    Plain(Expr),
    Comparison {
        estimate: Estimate,
        operator: BinaryOperator,
        threshold: Expr,
    },
    And(Box<[Condition; 2]>),
    Or(Box<[Condition; 2]>),
    /// Any other use of an estimate, such as a comparison with another table's column.
    Unknown,
}

/// A number that is a function of one group.
pub(crate) struct Estimate {
    pub formula: Expr,
    pub calls: Vec<usize>,
    pub quantity: Quantity,
}

/// `ORDER BY key LIMIT length`, where the length includes any offset.
pub(crate) struct Ranking {
    pub key: Estimate,
    pub is_descending: bool,
    pub length: usize,
    /// Whether the key is a column of the answer, so that a job stops only once it is precise in every row.
    pub is_shown: bool,
}

impl Membership {
    /// Returns `None` if no estimate has a say in which groups are shown.
    pub(crate) fn of(split: &PlanSplit) -> Option<Membership> {
        let node = split.grouping.as_ref().filter(|_| split.is_estimated())?;
        let keys = key_columns(node);
        let calls_of = |formula: &Expr| -> Vec<usize> {
            columns_of(formula, &node.schema).into_iter().filter_map(|column| column.checked_sub(keys)).collect()
        };
        let estimate = |formula: Expr| {
            let is_number = formula.get_type(&node.schema).is_ok_and(|data_type| data_type.is_numeric());
            is_number.then(|| Estimate { calls: calls_of(&formula), quantity: quantity_of(&formula, node), formula })
        };

        let (mut conditions, mut ranking, mut depends_on_other_groups) = (Vec::new(), None, false);
        let (mut is_sorted_by_estimates, mut is_numbered_by_estimates) = (false, false);
        let mut lineage = Lineage::new(&node.schema);
        for (place, operator) in split.on_reducers.iter().chain(&split.on_coordinator).enumerate() {
            let uses_calls = |expr: &Expr| {
                let mut inputs = columns_of(expr, operator.input().schema()).into_iter();
                inputs.any(|input| lineage.sources(&lineage.columns[input]).iter().any(|&source| source >= keys))
            };
            let formula = |expr: &Expr| match lineage.origin(expr) {
                Origin::Formula(formula) => Some(formula),
                Origin::Opaque(_) => None,
            };
            match &operator.plan {
                // A window function with no order of its own, such as `row_number() OVER ()`, sees that of its input.
                LogicalPlan::Window(_) => is_numbered_by_estimates |= is_sorted_by_estimates,
                LogicalPlan::Filter(_) | LogicalPlan::Join(_) if is_numbered_by_estimates => {
                    depends_on_other_groups = true
                }
                LogicalPlan::Filter(_) | LogicalPlan::Join(_)
                    if !operator.plan.expressions().iter().any(uses_calls) => {}
                LogicalPlan::Filter(_) | LogicalPlan::Join(_) if place >= split.on_reducers.len() => {
                    depends_on_other_groups = true;
                }
                LogicalPlan::Filter(filter) => {
                    let condition = formula(&filter.predicate).map(|it| Condition::of(it, &calls_of, &estimate));
                    conditions.push(condition.unwrap_or(Condition::Unknown));
                }
                LogicalPlan::Join(_) => conditions.push(Condition::Unknown),
                LogicalPlan::Sort(sort) if is_numbered_by_estimates && sort.fetch.is_some() => {
                    depends_on_other_groups = true
                }
                LogicalPlan::Sort(sort) if sort.expr.iter().any(|key| uses_calls(&key.expr)) => {
                    is_sorted_by_estimates = true;
                    if let Some((first, length)) = sort.expr.first().zip(sort.fetch) {
                        // Only one cut-off can be judged, and only by its first key.
                        let is_judged = ranking.is_none() && uses_calls(&first.expr);
                        let key = formula(&first.expr).filter(|_| is_judged).and_then(estimate);
                        depends_on_other_groups |= key.is_none();
                        ranking = key.map(|key| Ranking { key, is_descending: !first.asc, length, is_shown: false });
                    }
                }
                LogicalPlan::Limit(_) if is_sorted_by_estimates => depends_on_other_groups = true,
                _ => {}
            }
            lineage.pass(operator);
        }
        let mut shown = lineage.columns.into_iter().filter_map(Origin::formula);
        let ranking = ranking
            .filter(|_| !depends_on_other_groups)
            .map(|it| Ranking { is_shown: shown.any(|column| column == it.key.formula), ..it });
        (!conditions.is_empty() || ranking.is_some() || depends_on_other_groups).then(|| Membership {
            base: node.schema.clone(),
            conditions,
            ranking,
            depends_on_other_groups,
        })
    }
}

impl Condition {
    /// The optimiser has already expanded `BETWEEN`, and pushed `NOT` into comparisons.
    fn of(
        formula: Expr,
        calls_of: &impl Fn(&Expr) -> Vec<usize>,
        estimate: &impl Fn(Expr) -> Option<Estimate>,
    ) -> Condition {
        use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
        if calls_of(&formula).is_empty() {
            return Condition::Plain(formula);
        }
        // An aggregate that has a value keeps one, but one that is NULL so far may get a value from any unread row.
        let unless_null = |test| Box::new([Condition::Plain(test), Condition::Unknown]);
        let BinaryExpr { left, op, right } = match formula {
            Expr::IsNull(ref call) if call.try_as_col().is_some() => return Condition::And(unless_null(formula)),
            Expr::IsNotNull(ref call) if call.try_as_col().is_some() => return Condition::Or(unless_null(formula)),
            Expr::BinaryExpr(binary) => binary,
            _ => return Condition::Unknown,
        };
        let both = |left, right| Box::new([left, right].map(|side| Condition::of(side, calls_of, estimate)));
        let double = |side: Expr| cast(side, arrow::datatypes::DataType::Float64);
        let (estimated, operator, threshold) = match (op, calls_of(&left).is_empty(), calls_of(&right).is_empty()) {
            (And, ..) => return Condition::And(both(*left, *right)),
            (Or, ..) => return Condition::Or(both(*left, *right)),
            (Eq | NotEq | Lt | LtEq | Gt | GtEq, _, true) => (*left, op, double(*right)),
            (Eq | NotEq | Lt | LtEq | Gt | GtEq, true, _) => (*right, op.swap().unwrap_or(op), double(*left)),
            // The two sides' errors are correlated, so their difference is estimated as one.
            (Eq | NotEq | Lt | LtEq | Gt | GtEq, ..) => (double(*left) - double(*right), op, lit(0.0)),
            _ => return Condition::Unknown,
        };
        estimate(estimated).map_or(Condition::Unknown, |estimate| Condition::Comparison {
            estimate,
            operator,
            threshold,
        })
    }
}
