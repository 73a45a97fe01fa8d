//! Semi-join reduction: a table is filtered by the keys of a small one that it meets only later, after it has been
//! aggregated, shuffled or built into a hash table.
//!
//! Invariant: a row is dropped only if all that comes of it would have been dropped by that later join.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, Projection, ident};
use firstlight_compute::budget;

use super::{largest_table, scans_in};
use crate::analysis::shared_scan::has_subquery;
use crate::analysis::size_limits::SizeLimits;
use crate::error::Result;
use crate::operators::cardinality::Cardinality;
use crate::operators::{Operator, ScanPath, keys_of, with_inputs};
use crate::semantics::can_fail;

/// The name of the one column of a semi join's right side. The query's own names are in lower case.
pub(crate) const KEY: &str = "JOIN_KEY";

/// A table is filtered if that is expected to keep at most this share of its keys.
pub(crate) const KEPT_SHARE_MAX: f64 = 0.25;

/// Or if it would be shuffled, and the keys are at most this share of those of their own table.
const STRONG_FILTER_SHARE: f64 = 1.0 / 16.0;

/// It must have this many rows for each that is read to find the keys, which are so read twice.
const ROWS_PER_ROW_READ: u64 = 3;

/// It must also have this share of the rows that a small table may.
const SMALL_TABLE_ONE_IN: u64 = 32;

/// A filtered dimension spares its fact table's rows less than a filter of their own does, so one in this many counts.
const DIMENSION_ONE_IN: u64 = 4;

/// A scan whose rows may be dropped unless they have one of some keys.
pub(crate) struct Target {
    pub scan: ScanPath,
    /// The rows of its table, or of a larger one that an inner join filters by it.
    rows: u64,
    /// The inputs that lead down to the scan, or to the filter directly above it, and the key there.
    way: Vec<usize>,
    key: Expr,
    /// Whether its rows rise from there through one pipeline.
    is_pipelined: bool,
    /// Whether dropping its rows may alter other rows that have the same key. Those are dropped in the end, but until then
    /// nothing may fail on them.
    alters_others: bool,
}

pub(super) fn apply(plan: LogicalPlan, limits: SizeLimits) -> Result<LogicalPlan> {
    let at_node = |node| -> Result<LogicalPlan> {
        let LogicalPlan::Join(mut join) = node else { return Ok(node) };
        budget::check()?;
        join.left = reduce_side(&join, 0, limits)?;
        join.right = reduce_side(&join, 1, limits)?;
        Ok(LogicalPlan::Join(join))
    };
    Ok(plan.transform_up_with_subqueries(|node| Ok(Transformed::yes(at_node(node)?)))?.data)
}

fn reduce_side(join: &Join, side: usize, limits: SizeLimits) -> Result<Arc<LogicalPlan>> {
    let (mut own, other) = ([&join.left, &join.right][side].clone(), [&join.right, &join.left][side]);
    // A broadcast join filters the scan of its own pipeline.
    let is_probe_side = || streams_through(&LogicalPlan::Join(join.clone()), side, limits);
    for (key, other_key) in reducible_keys(join, side) {
        let mut targets = scans_with(&own, key, limits);
        targets.retain(|it| {
            it.rows > limits.rows_in_stages() / SMALL_TABLE_ONE_IN && !(it.is_pipelined && is_probe_side())
        });
        let Some(most_rows) = targets.iter().map(|target| target.rows).max() else { continue };
        let Some((source, source_key, keys)) = fewest_keys(other, other_key, most_rows, limits) else { continue };
        // A calendar has far more days than the facts use, so the number of its keys can mislead. A test of each row costs
        // little beside a shuffle, so a strong filter is then reason enough.
        let spares_a_shuffle = || {
            [&own, other].iter().all(|side| !largest_table(side, limits).1)
                && keys <= STRONG_FILTER_SHARE * Cardinality::of(&source).values_of(&source_key).domain()
        };
        if keys <= KEPT_SHARE_MAX * Cardinality::of(&own).values_of(key).distinct() || spares_a_shuffle() {
            let list = Projection::try_new(vec![source_key.alias(KEY)], Arc::new(source.clone()))?;
            for target in targets.iter().filter(|it| is_affordable(&source, it.rows, limits)) {
                own = Arc::new(reduced(Arc::unwrap_or_clone(own), target, LogicalPlan::Projection(list.clone()))?);
            }
        }
    }
    Ok(own)
}

/// The keys by which rows of this `side` of `join` may be dropped early, each with the other side's.
pub(crate) fn reducible_keys(join: &Join, side: usize) -> Vec<(&Expr, &Expr)> {
    use JoinType::{Full, Left, LeftAnti, LeftMark, Right, RightAnti, RightMark};
    let keeps_unmatched = matches!(
        (join.join_type, side),
        (Full, _) | (Left | LeftAnti | LeftMark, 0) | (Right | RightAnti | RightMark, 1)
    );
    if keeps_unmatched || join.null_aware || join.null_equality == NullEquality::NullEqualsNull {
        return Vec::new();
    }
    let is_plain = |key: &Expr, side: usize| is_plain_key(key, [&join.left, &join.right][side].schema());
    let pairs = keys_of(join, side).zip(keys_of(join, 1 - side));
    pairs.filter(|(own, other)| is_plain(own, side) && is_plain(other, 1 - side)).collect()
}

/// The scans beneath `plan` to which a filter on `key` can be pushed.
pub(crate) fn scans_with(plan: &LogicalPlan, key: &Expr, limits: SizeLimits) -> Vec<Target> {
    let below_filter = if let LogicalPlan::Filter(filter) = plan { &filter.input } else { plan };
    if let Some(scan) = ScanPath::from_scan(below_filter, Vec::new()) {
        return vec![Target {
            rows: scan.table_rows(),
            scan,
            way: Vec::new(),
            key: key.clone(),
            is_pipelined: true,
            alters_others: false,
        }];
    }
    let mut inputs = inputs_with(plan, key);
    // Once one side has only some keys, the other side's rows with other keys match nothing.
    if let (LogicalPlan::Join(join), [(side, _)]) = (plan, &inputs[..]) {
        let (other_side, pairs) = (1 - side, reducible_keys(join, 1 - side));
        inputs.extend(pairs.into_iter().find(|(_, own)| *own == key).map(|(other, _)| (other_side, other.clone())));
    }
    let mut targets = Vec::new();
    for (side, key) in inputs.into_iter().filter(|(_, key)| *key != ident(KEY)) {
        for mut target in scans_with(plan.inputs()[side], &key, limits) {
            target.way.insert(0, side);
            if matches!(plan, LogicalPlan::Join(join) if join.join_type == JoinType::Inner) {
                target.rows = target.rows.max(largest_table(plan, limits).0 / DIMENSION_ONE_IN);
            }
            target.is_pipelined = target.is_pipelined && streams_through(plan, side, limits);
            target.alters_others |= plan.inputs().len() > 1 && !(Operator { plan: plan.clone(), side }).is_row_wise();
            targets.push(target);
        }
    }
    targets.retain(|target| !(target.alters_others && may_fail(plan)));
    targets
}

/// Whether an expression of `node`, or an argument of one of its aggregates, can fail.
fn may_fail(node: &LogicalPlan) -> bool {
    let schema = merge_schema(&node.inputs());
    node.expressions().into_iter().any(|expr| match expr.unalias() {
        Expr::AggregateFunction(call) => {
            call.params.args.iter().chain(call.params.filter.as_deref()).any(|it| can_fail(it, &schema))
        }
        other => can_fail(&other, &schema),
    })
}

/// `plan` with a semi join to `keys` above the scan of `target`.
pub(crate) fn reduced(plan: LogicalPlan, target: &Target, keys: LogicalPlan) -> Result<LogicalPlan> {
    reduced_along(plan, &target.way, &target.key, keys)
}

fn reduced_along(plan: LogicalPlan, way: &[usize], key: &Expr, keys: LogicalPlan) -> Result<LogicalPlan> {
    let Some((&side, further)) = way.split_first() else {
        let (on, kind, nulls) = (vec![(key.clone(), ident(KEY))], JoinType::LeftSemi, NullEquality::NullEqualsNothing);
        let join = Join::try_new(Arc::new(plan), Arc::new(keys), on, None, kind, JoinConstraint::On, nulls, false);
        return Ok(LogicalPlan::Join(join?));
    };
    let mut inputs = Vec::from_iter(plan.inputs().into_iter().cloned());
    inputs[side] = reduced_along(inputs[side].clone(), further, key, keys)?;
    with_inputs(plan, inputs)
}

/// The inputs from which `node` takes the values of `key`, row by row or group by group, each with the key there. A key is a
/// column, or a cast of one.
pub(super) fn inputs_with(node: &LogicalPlan, key: &Expr) -> Vec<(usize, Expr)> {
    let column = key.column_refs().into_iter().next();
    let Some(place) = column.and_then(|column| node.schema().maybe_index_of_column(column)) else { return Vec::new() };
    let over = |source: Expr| {
        let source = Some(source.unalias()).filter(|source| source.try_as_col().is_some())?;
        let replace = |part| {
            Ok(if let Expr::Column(_) = part { Transformed::yes(source.clone()) } else { Transformed::no(part) })
        };
        Some(key.clone().transform_up(replace).ok()?.data)
    };
    let in_input = |(side, input): (usize, &LogicalPlan)| {
        let key = match node {
            LogicalPlan::Projection(projection) => over(projection.expr[place].clone()),
            LogicalPlan::Aggregate(aggregate) => over(aggregate.group_expr.get(place)?.clone()),
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                over(Expr::Column(input.schema().qualified_field(place).into()))
            }
            LogicalPlan::Join(_) if (Operator { plan: node.clone(), side }).is_row_wise() => {
                input.schema().has_column(column?).then(|| key.clone())
            }
            _ => None,
        };
        Some((side, key?))
    };
    node.inputs().into_iter().enumerate().filter_map(in_input).collect()
}

/// Whether the rows of this `side` of `node` pass it in a pipeline.
fn streams_through(node: &LogicalPlan, side: usize, limits: SizeLimits) -> bool {
    let probes = || {
        let [own, other] = [side, 1 - side].map(|side| largest_table(node.inputs()[side], limits));
        own.0 >= other.0 && other.1
    };
    (Operator { plan: node.clone(), side }).is_row_wise() && (!matches!(node, LogicalPlan::Join(_)) || probes())
}

/// The part of `plan` with the fewest keys, among those that have all its values of `key`, and are worth evaluating again
/// for a table of so many `rows`. Also returns the key there, and how many values it is expected to have.
fn fewest_keys(plan: &LogicalPlan, key: &Expr, rows: u64, limits: SizeLimits) -> Option<(LogicalPlan, Expr, f64)> {
    let mut inputs = if matches!(plan, LogicalPlan::Union(_)) { Vec::new() } else { inputs_with(plan, key) };
    // If the join drops this side's unmatched rows, the other side has all the values too.
    if let (LogicalPlan::Join(join), &[(side, _)]) = (plan, &inputs[..]) {
        let pair = reducible_keys(join, side).into_iter().find(|(own, _)| *own == key);
        inputs.extend(pair.map(|(_, other)| (1 - side, other.clone())));
    }
    let below = inputs.iter().filter_map(|(side, key)| fewest_keys(plan.inputs()[*side], key, rows, limits));
    let fewer = |one: &(_, _, f64), other: &(_, _, f64)| one.2.total_cmp(&other.2);
    let below = below.min_by(fewer);
    if !is_affordable(plan, rows, limits) {
        return below.into_iter().chain(keys_that_match(plan, key, rows, limits)).min_by(fewer);
    }
    let keys = Cardinality::of(plan).values_of(key).distinct();
    below.filter(|below| below.2 <= keys).or_else(|| Some((plan.clone(), key.clone(), keys)))
}

/// The same for a key of a join's small side, which keeps only the rows that could match the other side by another key.
fn keys_that_match(plan: &LogicalPlan, key: &Expr, rows: u64, limits: SizeLimits) -> Option<(LogicalPlan, Expr, f64)> {
    let (LogicalPlan::Join(join), &[(side, _)]) = (plan, &inputs_with(plan, key)[..]) else { return None };
    let (small, large, pairs) = (plan.inputs()[side], plan.inputs()[1 - side], reducible_keys(join, side));
    let &(own, other) = pairs.first()?;
    if pairs.iter().any(|(own, _)| *own == key) || !is_affordable(small, rows, limits) {
        return None;
    }
    let (source, source_key, _) = fewest_keys(large, other, rows, limits)?;
    let list = Projection::try_new(vec![source_key.alias(KEY)], Arc::new(source)).ok()?;
    let matching = reduced_along(small.clone(), &[], own, LogicalPlan::Projection(list)).ok()?;
    let keys = Cardinality::of(&matching).values_of(key).distinct();
    is_affordable(&matching, rows, limits).then(|| (matching, key.clone(), keys))
}

/// Whether `source` may be evaluated again, and costs little beside a table of so many `rows`.
fn is_affordable(source: &LogicalPlan, rows: u64, limits: SizeLimits) -> bool {
    let scans = scans_in(source);
    scans.iter().map(ScanPath::table_rows).sum::<u64>() * ROWS_PER_ROW_READ <= rows
        && scans.iter().all(|scan| limits.holds_in_stages(scan))
        && is_repeatable(source)
}

/// Whether `plan` only scans, filters and joins by keys, and so has the same rows wherever it is evaluated.
pub(crate) fn is_repeatable(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Projection, SubqueryAlias, TableScan};
    let is_other = |node: &LogicalPlan| match node {
        LogicalPlan::Join(join) => Ok(join.on.is_empty()),
        _ => Ok(!matches!(node, Filter(_) | Projection(_) | SubqueryAlias(_) | TableScan(_))),
    };
    matches!((plan.exists(is_other), has_subquery(plan)), (Ok(false), Ok(false)))
}

/// Whether `key` is a column, or a safe cast of one. Floats do not count, since their zeros and NaNs match by rules of their own.
pub(super) fn is_plain_key(key: &Expr, schema: &DFSchema) -> bool {
    let bare = if let Expr::Cast(cast) = key { &cast.expr } else { key };
    let has_plain_type = key.get_type(schema).is_ok_and(|it| !it.is_floating() && !it.is_nested() && !it.is_null());
    bare.try_as_col().is_some() && !can_fail(key, schema) && has_plain_type
}
