//! DataFusion's physical expressions, adapted to fail on overflow, respect the memory budget and exploit dictionaries.
//!
//! Invariant: dictionary encoding changes an expression's speed, never its value. DataFusion plans for plain columns,
//! so every use of a column that may be a dictionary is wrapped in an [`OfOneColumn`].

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, UInt16Type};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Expr, Operator as Op};
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use super::batch::RowBatch;
use super::metered::meter;
use super::of_one_column::{OfOneColumn, column_of, expand_dictionary};
use super::sizes::{reserve, spend};
use super::time_grain::TimeGrain;
use super::vectorised::vectorise;
use super::{guards, narrow_range};
use crate::semantics::{CONFIG, can_fail, unguarded};

type Physical = Arc<dyn PhysicalExpr>;

/// A compiled scalar expression.
#[derive(Clone, Debug)]
pub(crate) struct Expression {
    root: Physical,
    grains: Arc<[TimeGrain]>,
    /// The columns that are worth a dictionary if their [range is narrow](narrow_range).
    ranged: Arc<[usize]>,
    /// What was compiled, if that is a predicate in which one part may [guard](guards) another.
    guarded: Option<Arc<(Expr, DFSchema)>>,
}

impl Expression {
    pub(crate) fn compile(expr: &Expr, schema: &DFSchema) -> Result<Expression> {
        // Top-down, make arithmetic checked and choose our own kernels. Bottom-up, meter the costly nodes. Then, top-down,
        // wrap the largest subtrees that read a single column.
        let checked = Expression::physical(expr, schema)?.transform_down(|node| {
            let checked = node.downcast_ref::<BinaryExpr>().map(|binary| binary.clone().with_fail_on_overflow(true));
            Ok(Transformed::yes(vectorise(checked.map_or(node, |binary| Arc::new(binary)), schema.as_arrow())))
        })?;
        let metered = checked.data.transform_up(|node| meter(node).map(Transformed::yes))?;
        let root = metered.data.transform_down(|node| OfOneColumn::wrap(node, schema.as_arrow()))?.data;
        let has_parts = [Op::And, Op::Or].into_iter().any(|op| split_binary(expr, op).len() > 1);
        let guarded = (has_parts && can_fail(expr, schema)).then(|| Arc::new((expr.clone(), schema.clone())));
        Ok(Expression {
            root,
            grains: TimeGrain::all_in(expr, schema),
            ranged: narrow_range::columns_in(expr, schema),
            guarded,
        })
    }

    /// Compiles the expression just as DataFusion would, without our adaptations.
    pub(crate) fn physical(expr: &Expr, schema: &DFSchema) -> Result<Physical> {
        let mut properties = ExecutionProps::new();
        properties.config_options = Some(CONFIG.clone());
        create_physical_expr(expr, schema, &properties, &PhysicalPlanningContext::default())
    }

    /// Sets `live` for each column that the expression reads.
    pub(crate) fn mark_inputs(&self, live: &mut [bool]) {
        collect_columns(&self.root).iter().for_each(|column| live[column.index()] = true);
    }

    /// Evaluates the expression for each row. The result may be a dictionary, whose entries need not be distinct.
    pub(crate) fn evaluate(&self, rows: &RowBatch) -> Result<ArrayRef> {
        spend(|| rows.count * nodes_in(&self.root))?;
        // Reserving nothing still checks for cancellation.
        reserve(0)?;
        match self.root.downcast_ref::<OfOneColumn>() {
            Some(root) => root.encoded(&rows.batch()?),
            None => column_of(self.root.evaluate(&rows.batch()?)?, rows.count),
        }
    }

    /// Rows for which the expression has the same values, with more of their columns as dictionaries.
    pub(super) fn coarsened<'a>(&self, rows: &'a RowBatch) -> Cow<'a, RowBatch> {
        let times = self.grains.iter().map(|grain| (grain.column, grain.encode(&rows.columns[grain.column])));
        let integers = self.ranged.iter().map(|&column| (column, narrow_range::encode(&rows.columns[column])));
        let mut coarsened = Cow::Borrowed(rows);
        for (column, encoded) in times.chain(integers) {
            encoded.into_iter().for_each(|encoded| coarsened.to_mut().columns[column] = encoded);
        }
        coarsened
    }

    /// Evaluates a predicate for each row. A row that does not pass may be false or NULL.
    pub(crate) fn test(&self, rows: &RowBatch) -> Result<BooleanArray> {
        let value = match (self.evaluate(&self.coarsened(rows)), self.guarded.as_deref()) {
            (Err(_), Some((predicate, schema))) => {
                let test = |part: &Expr, shown: &BooleanBuffer| {
                    Expression::compile(part, schema)?.passes(&rows.clone().filter(&shown.clone().into())?)
                };
                return guards::passes(predicate, rows.count, test).map(BooleanArray::from);
            }
            (outcome, _) => outcome?,
        };
        let value = value.as_dictionary_opt::<UInt16Type>().map_or(Ok(value.clone()), expand_dictionary)?;
        match value.data_type() {
            DataType::Null => Ok(BooleanArray::new_null(rows.count)),
            _ => as_boolean_array(&value).cloned(),
        }
    }

    /// Marks the rows for which a predicate is true, rather than false or NULL.
    pub(crate) fn passes(&self, rows: &RowBatch) -> Result<BooleanBuffer> {
        let (outcomes, nulls) = self.test(rows)?.into_parts();
        Ok(nulls.map_or_else(|| outcomes.clone(), |nulls| &outcomes & nulls.inner()))
    }
}

/// Whether a condition only compares columns and constants, and so is cheap and cannot fail.
pub(crate) fn is_comparison(condition: &Expr) -> bool {
    let is_other = |node: &Expr| {
        Ok(match node {
            Expr::Column(_) | Expr::Literal(..) | Expr::InList(_) => false,
            Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Not(_) => false,
            Expr::BinaryExpr(binary) => {
                !matches!(binary.op, Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq | Op::And | Op::Or)
            }
            _ => true,
        })
    };
    unguarded(condition.clone()).is_ok_and(|bare| matches!(bare.exists(is_other), Ok(false)))
}

fn nodes_in(expr: &Physical) -> usize {
    match expr.downcast_ref::<OfOneColumn>() {
        Some(wrapped) => nodes_in(&wrapped.function),
        None => 1 + expr.children().into_iter().map(nodes_in).sum::<usize>(),
    }
}
