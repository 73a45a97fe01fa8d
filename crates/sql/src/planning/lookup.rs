//! Lookups: an equality or an `IN` on one of a table's ids needs only the blocks that the id's lists name.
//!
//! Invariant: only the planner reads lists, and only for the scan that it stores. So every node still derives the same
//! program from the tables' indexes alone.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use firstlight_model::BlockSet;

use crate::operators::ScanPath;

/// More values than this would be in nearly every block.
const VALUES_MAX: usize = 1024;

/// The blocks that may hold a row which meets the conditions of `path`, if lists can tell.
pub(super) fn listed_blocks(path: &ScanPath) -> Option<BlockSet> {
    let tables = path.table.key_samples().iter().chain([&path.table]);
    let keyed = tables.filter_map(|table| table.sample()).filter_map(|it| Some((it, it.design().key.as_ref()?.column)));
    let listed = keyed.filter_map(|(sample, column)| {
        let is_key = |expr: &Expr| expr.try_as_col().is_some_and(|it| path.table_column(it) == Some(column));
        let conditions = path.conditions();
        let values =
            conditions.iter().filter_map(|condition| allowed_values(condition, &is_key)).min_by_key(Vec::len)?;
        let values = Vec::from_iter(values.into_iter().filter(|value| !value.is_null()));
        // A value of another type may be equal to the column's, and hash differently.
        let is_alike = |value: &&ScalarValue| value.data_type() == *path.table.schema().field(column).data_type();
        let are_listed = values.len() <= VALUES_MAX && values.iter().all(is_alike);
        sample.blocks_holding(&ScalarValue::iter_to_array(values.into_iter().cloned()).ok().filter(|_| are_listed)?)
    });
    listed.reduce(|one, other| one.intersection(&other))
}

/// The constants of which the key must equal one for `condition` to be true.
fn allowed_values<'a>(condition: &'a Expr, is_key: &dyn Fn(&Expr) -> bool) -> Option<Vec<&'a ScalarValue>> {
    match condition {
        Expr::InList(it) if !it.negated && is_key(&it.expr) => it.list.iter().map(Expr::as_literal).collect(),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::Eq if is_key(left) => Some(vec![right.as_literal()?]),
            Operator::Eq if is_key(right) => Some(vec![left.as_literal()?]),
            Operator::Or => Some([allowed_values(left, is_key)?, allowed_values(right, is_key)?].concat()),
            Operator::And => allowed_values(left, is_key).or_else(|| allowed_values(right, is_key)),
            _ => None,
        },
        _ => None,
    }
}
