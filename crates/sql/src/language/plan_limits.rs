//! Limits on how large a query's types and expressions may grow while it is planned.
//!
//! [`text_limits`](super::text_limits) measures the text. But each step of a short query may build on the previous one,
//! so that its types or expressions double at every step. DataFusion walks both recursively, and cannot be interrupted.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef, TableFactor};
use firstlight_compute::budget;

use super::dependencies;

pub(super) const TYPE_DEPTH_MAX: usize = 32;

/// The fields in one column's type, at all levels, or the items in one value of a fixed size.
const TYPE_PARTS_MAX: u64 = 10_000;

/// Arrow takes a schema that is nested about 60 deep for damaged, and an aggregate's state adds a few levels.
const SENT_DEPTH_MAX: usize = 56;

/// The most terms that inlining may add to the expressions of one operator.
const INLINED_TERMS_MAX: usize = 50_000;
const INLINED_DEPTH_MAX: usize = 1_000;

/// A long literal is copied along with the rest, so it counts as several terms.
const BYTES_IN_A_TERM: usize = 128;

/// Checks the types of each relation in a `FROM` as soon as it is planned, before another can build on it.
pub fn type_limiter() -> Arc<dyn RelationPlanner> {
    Arc::new(TypeLimiter::default())
}

#[derive(Debug, Default)]
struct TypeLimiter {
    /// Set while DataFusion plans a relation on our behalf, since it then offers the same relation to this planner
    /// again.
    is_delegating: AtomicBool,
}

impl RelationPlanner for TypeLimiter {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_delegating.fetch_not(Relaxed) {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        }
        budget::check_or_unwind();
        // The planner would add the columns that it takes to depend on a key to `GROUP BY`.
        let plan = dependencies::forget_all(context.plan(relation)?)?;
        for field in plan.schema().fields() {
            check_type(field.data_type(), 0, TYPE_DEPTH_MAX, &mut 0)?;
        }
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}

/// Checks the types of what an operator gives, which may have to be sent to another node or to a client.
pub(super) fn check_output(node: &LogicalPlan) -> Result<()> {
    node.schema().fields().iter().try_for_each(|field| check_type(field.data_type(), 0, SENT_DEPTH_MAX, &mut 0))
}

/// Checks a type's depth and field count. The walk stops at the limit, because fields are shared and a type may expand
/// to more than could ever be visited.
fn check_type(data_type: &DataType, depth: usize, depth_max: usize, parts: &mut u64) -> Result<()> {
    *parts += 1;
    if depth > depth_max || *parts > TYPE_PARTS_MAX {
        return plan_err!(
            "The query is too large: a column's type has over {depth_max} levels or {TYPE_PARTS_MAX} fields. \
             Nest fewer lists and structs"
        );
    }
    let children = match data_type {
        DataType::Struct(fields) => &fields[..],
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => std::slice::from_ref(item),
        _ => &[],
    };
    children.iter().try_for_each(|child| check_type(child.data_type(), depth + 1, depth_max, parts))
}

/// Refuses a huge fixed-size array. Even a NULL of type `INT[2000000000]` takes the memory of all its items.
pub(super) fn check_fixed_size(sql_type: &ast::DataType) -> Result<()> {
    if fixed_items(sql_type) > TYPE_PARTS_MAX {
        return plan_err!("An array of a fixed size may have {TYPE_PARTS_MAX} items at most; leave the size out");
    }
    Ok(())
}

fn fixed_items(sql_type: &ast::DataType) -> u64 {
    match sql_type {
        ast::DataType::Array(ArrayElemTypeDef::SquareBracket(item, Some(size))) => {
            size.saturating_mul(fixed_items(item))
        }
        ast::DataType::Struct(fields, _) => {
            fields.iter().map(|field| fixed_items(&field.field_type)).fold(0, u64::saturating_add)
        }
        _ => 1,
    }
}

/// The size of an expression once each column in it is replaced by its definition.
#[derive(Clone, Copy, Default)]
struct Inlined {
    /// The number of terms before inlining.
    written: usize,
    terms: usize,
    depth: usize,
}

/// The sizes of the computed columns at one point of a plan. Where two share a name, the larger is assumed for both.
type Definitions = HashMap<String, Inlined>;

/// Refuses a plan whose expressions would be too large with their columns' definitions inlined, which is what pushing a
/// filter down, merging projections and tracing a column's lineage all do.
pub fn check_inlining(plan: &LogicalPlan) -> Result<()> {
    definitions_of(plan).map(drop)
}

fn definitions_of(plan: &LogicalPlan) -> Result<Definitions> {
    let mut known = Definitions::new();
    for input in plan.inputs() {
        let mut given = definitions_of(input)?;
        if let LogicalPlan::Union(union) = plan {
            let pairs = input.schema().fields().iter().zip(union.schema.fields());
            given = pairs.filter_map(|(from, to)| Some((to.name().clone(), *given.get(from.name())?))).collect();
        }
        given.into_iter().for_each(|(name, size)| define(&mut known, name, size));
    }
    plan.apply_subqueries(|subquery| check_inlining(subquery).map(|()| TreeNodeRecursion::Continue))?;

    let (mut added, mut sizes) = (0, Vec::new());
    plan.apply_expressions(|expr| {
        let size = inlined(expr, &known)?;
        added = size.terms.saturating_sub(size.written).saturating_add(added);
        if added > INLINED_TERMS_MAX || size.depth > INLINED_DEPTH_MAX {
            return plan_err!(
                "The query is too large: its columns are computed from one another through too many steps. Write \
                 an intermediate result with --output, and query that"
            );
        }
        sizes.push(size);
        Ok(TreeNodeRecursion::Continue)
    })?;

    // Nothing is inlined through an aggregate function, but a filter on a key is pushed below it.
    let defining = match plan {
        LogicalPlan::Projection(projection) => projection.expr.len(),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.len(),
        _ => return Ok(known),
    };
    let mut defined = Definitions::new();
    for (field, size) in plan.schema().fields().iter().zip(sizes).take(defining) {
        define(&mut defined, field.name().clone(), size);
    }
    Ok(defined)
}

fn define(definitions: &mut Definitions, name: String, size: Inlined) {
    let known = definitions.entry(name).or_default();
    known.terms = known.terms.max(size.terms);
    known.depth = known.depth.max(size.depth);
}

fn inlined(expr: &Expr, known: &Definitions) -> Result<Inlined> {
    let leaf = |terms| Inlined { written: terms, terms, depth: 1 };
    match expr {
        Expr::Alias(alias) => return inlined(&alias.expr, known),
        Expr::Column(column) => {
            return Ok(Inlined { written: 1, ..known.get(&column.name).copied().unwrap_or(leaf(1)) });
        }
        Expr::Literal(value, _) => return Ok(leaf(1 + value.size() / BYTES_IN_A_TERM)),
        _ => {}
    }
    // The optimiser writes these out as `CASE` or `AND`, which name their operands twice.
    let is_doubling = match expr {
        Expr::ScalarFunction(call) => ["coalesce", "nvl"].contains(&call.name()),
        _ => matches!(expr, Expr::Between(_)),
    };
    let (copies, mut size) = (1 + usize::from(is_doubling), leaf(1));
    expr.apply_children(|child| {
        let child = inlined(child, known)?;
        size.written = child.written.saturating_mul(copies).saturating_add(size.written);
        size.terms = child.terms.saturating_mul(copies).saturating_add(size.terms);
        size.depth = size.depth.max(child.depth + 1);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(size)
}
