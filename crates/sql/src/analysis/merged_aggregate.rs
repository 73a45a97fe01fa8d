//! One aggregate that does the work of several over the same table: it has all their keys, and each one's calls under
//! that one's conditions, as a `FILTER`.
//!
//! Invariant: each of the several follows exactly from the merged groups. So where those must be added up, there may be no
//! sum of floats, which the merged aggregate would round.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::DFSchemaRef;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, cast, ident, lit, when};
use firstlight_compute::aggregate::Function;

use super::sample_key::has_grouping_sets;
use super::shared_scan::{restated, scan_of_all};
use crate::error::Result;
use crate::language::by_value::aggregate_call;
use crate::operators::lineage::Lineage;
use crate::operators::{ScanPath, place_in};
use crate::semantics::can_fail;
use crate::semantics::function_of;

/// An aggregate of a table's filtered rows, restated over the table's own columns.
pub(super) struct Member {
    path: ScanPath,
    conditions: Vec<Expr>,
    keys: Vec<Expr>,
    /// Each call, with the type of its result.
    calls: Vec<(AggregateFunction, DataType)>,
}

/// How a [`Member`] follows from the merged groups.
pub(super) struct Derivation {
    /// The merged keys that are its own.
    pub keys: Vec<Expr>,
    /// If those are not all the keys, the totals to add up by them. The expressions below are then of those sums.
    pub roll_up: Option<Vec<Expr>>,
    /// Its columns: the keys, and then the calls.
    pub columns: Vec<Expr>,
    /// What tells that it has a group, unless it has every one.
    pub is_present: Option<Expr>,
}

impl Member {
    /// `None` unless only filters and projections lie between `node` and a table.
    pub(super) fn of(node: &Aggregate) -> Option<Member> {
        let [path] = <[ScanPath; 1]>::try_from(ScanPath::all_in(&node.input)).ok()?;
        let (mut lineage, mut conditions) = (Lineage::new(&path.schema), Vec::new());
        let formula = |lineage: &Lineage, expr: &Expr| restated(lineage.origin(expr).formula()?, &path.name).ok();
        for operator in &path.operators {
            match &operator.plan {
                LogicalPlan::Filter(filter) => {
                    conditions.extend(split_conjunction(&formula(&lineage, &filter.predicate)?).into_iter().cloned());
                }
                LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {}
                _ => return None,
            }
            lineage.pass(operator);
        }
        let keys = node.group_expr.iter().map(|key| formula(&lineage, key)).collect::<Option<Vec<_>>>()?;
        let outputs = node.schema.fields().iter().skip(keys.len()).map(|field| field.data_type().clone());
        let calls = node.aggr_expr.iter().zip(outputs).map(|(call, output)| match formula(&lineage, call)? {
            Expr::AggregateFunction(call) if call.params.order_by.is_empty() => Some((call, output)),
            _ => None,
        });
        let calls = calls.collect::<Option<_>>().filter(|_| !has_grouping_sets(node))?;
        Some(Member { path, conditions, keys, calls })
    }
}

/// The merged aggregate of `members`, and how each follows from it. `None` if they cannot be merged.
pub(super) fn merge(members: &[Member]) -> Result<Option<(LogicalPlan, Vec<Derivation>)>> {
    let paths = Vec::from_iter(members.iter().map(|member| &member.path));
    if members.len() < 2 || paths.iter().any(|path| path.name != paths[0].name) {
        return Ok(None);
    }
    let scan = scan_of_all(&paths, None)?;
    let mut merged = Merged { schema: scan.schema().clone(), keys: Vec::new(), calls: Vec::new() };
    members.iter().flat_map(|member| &member.keys).for_each(|key| _ = place_in(&mut merged.keys, key));
    let is_common = |condition: &Expr| members.iter().all(|member| member.conditions.contains(condition));
    let own = |member: &Member| conjunction(member.conditions.iter().filter(|it| !is_common(it)).cloned());
    let conditions = Vec::from_iter(members.iter().map(own));
    let has_own_rows = conditions.iter().any(Option::is_some);
    let uncommon_keys =
        merged.keys.iter().filter(|key| has_own_rows && members.iter().any(|it| !it.keys.contains(key)));
    if conditions.iter().flatten().chain(uncommon_keys).any(|expr| can_fail(expr, &merged.schema)) {
        return Ok(None);
    }
    let derivations = members.iter().zip(&conditions).map(|(member, condition)| merged.add(member, condition.as_ref()));
    let Some(derivations) = derivations.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };

    let of_any = conditions.into_iter().collect::<Option<Vec<_>>>().and_then(disjunction);
    let input = match conjunction(members[0].conditions.iter().filter(|it| is_common(it)).cloned().chain(of_any)) {
        Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, Arc::new(scan))?),
        None => scan,
    };
    let node = Aggregate::try_new(Arc::new(input), named(merged.keys, "KEY"), named(merged.calls, "CALL"))?;
    Ok(Some((LogicalPlan::Aggregate(node), derivations)))
}

/// The merged aggregate, as its members are added.
struct Merged {
    schema: DFSchemaRef,
    keys: Vec<Expr>,
    calls: Vec<Expr>,
}

impl Merged {
    fn add(&mut self, member: &Member, condition: Option<&Expr>) -> Result<Option<Derivation>> {
        let keys = member.keys.iter().map(|key| ident(format!("KEY{}", place_in(&mut self.keys, key))));
        let keys = Vec::from_iter(keys);
        let mut roll_up = self.keys.iter().any(|key| !member.keys.contains(key)).then(Vec::new);
        let mut columns = keys.clone();
        for (call, output) in &member.calls {
            let Some(column) = self.add_call(call, condition, &mut roll_up)? else { return Ok(None) };
            // A needless cast would hide a bare call from the analyses of intervals.
            columns.push(if column.try_as_col().is_some() && roll_up.is_none() {
                column
            } else {
                cast(column, output.clone())
            });
        }
        let mut is_present = None;
        if let (Some(condition), Expr::AggregateFunction(rows)) = (condition, count(lit(1_i64))) {
            let rows = self.add_call(&rows, Some(condition), &mut roll_up)?;
            is_present = rows.filter(|_| !keys.is_empty()).map(|rows| rows.gt(lit(0_i64)));
        }
        Ok(Some(Derivation { keys, roll_up: roll_up.map(|sums| named(sums, "SUM")), columns, is_present }))
    }

    /// The value of `call` over the rows that meet `condition`. `None` if it has no estimate, or cannot be rolled up.
    fn add_call(
        &mut self,
        call: &AggregateFunction,
        condition: Option<&Expr>,
        roll_up: &mut Option<Vec<Expr>>,
    ) -> Result<Option<Expr>> {
        let (function, [argument]) = (function_of(call)?.0, &call.params.args[..]) else { return Ok(None) };
        let (input, is_rolled_up) = (argument.get_type(&self.schema)?, roll_up.is_some());
        let guarded = |value: Expr| match condition {
            Some(condition) if can_fail(&value, &self.schema) => when(condition.clone(), value).end(),
            _ => Ok(value),
        };
        let (argument, own_filter) = (guarded(argument.clone())?, call.params.filter.clone().map(|it| guarded(*it)));
        let filter = conjunction(condition.cloned().into_iter().chain(own_filter.transpose()?));
        let mut column = |name: &str, argument: &Expr| {
            let merged = aggregate_call(name, argument.clone(), filter.clone());
            let column = ident(format!("CALL{}", place_in(&mut self.calls, &merged)));
            let Some(sums) = roll_up else { return column };
            ident(format!("SUM{}", place_in(sums, &aggregate_call("sum", column, None))))
        };
        // One group's sum of integers may overflow where that of several does not.
        let wide = cast(argument.clone(), DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0));
        let summed = if matches!(input, DataType::Int64 | DataType::UInt64) { &wide } else { &argument };
        Ok(Some(match function {
            // A group that has none of the rows has no mean to vary, but it does have a sum and a count.
            Function::Mean if input.is_integer() && (is_rolled_up || condition.is_some()) => {
                cast(column("sum", summed), DataType::Float64) / cast(column("count", &argument), DataType::Float64)
            }
            Function::Count | Function::Sum | Function::Mean | Function::Variance { .. } if !is_rolled_up => {
                column(call.func.name(), &argument)
            }
            Function::Count => {
                let total = cast(column("count", &argument), DataType::Int64);
                when(total.clone().is_null(), lit(0_i64)).otherwise(total)?
            }
            Function::Sum if input.is_integer() || input.is_decimal() => column("sum", summed),
            _ => return Ok(None),
        }))
    }
}

/// The query's own names are in lower case, so these cannot clash with them.
fn named(exprs: Vec<Expr>, prefix: &str) -> Vec<Expr> {
    exprs.into_iter().enumerate().map(|(place, expr)| expr.alias(format!("{prefix}{place}"))).collect()
}
