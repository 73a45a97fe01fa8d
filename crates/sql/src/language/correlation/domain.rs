//! Evaluates a correlated subquery for all outer rows at once (Neumann and Kemper, "Unnesting arbitrary queries").
//!
//! The *domain* is the distinct combinations of the outer values that the subquery reads. It is joined in at the
//! subquery's leaves, and each operator above carries it along and treats each combination separately.
//!
//! Invariant: for each combination in the domain, NULLs included, the rows that carry it are exactly those that the
//! original plan gives for it. Rows may also carry other combinations, which no outer row matches.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef, JoinType, Result, plan_err};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::utils::{conjunction, enumerate_grouping_sets};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Distinct, Expr, ExprSchemable, Filter, GroupingSet, Join, LogicalPlan, LogicalPlanBuilder,
    Operator, Subquery, Union, Window, binary_expr, lit, try_cast,
};

use super::conditions::{Conditions, equated};
use super::filtered;
use super::references::{is_correlated, outer_columns, reference, replace_in_node, replace_outer};
use crate::language::build::{Names, columns_of, project, renamed, with_input};
use crate::language::{encoding, ordering};

/// A plan, and its columns that carry the domain.
type Carrying = (LogicalPlan, Vec<Column>);

pub(super) struct Domain<'a> {
    outer: LogicalPlan,
    /// The outer columns that the subquery reads. A float is [encoded](encoding) if the sign of its zero could show.
    values: Vec<Expr>,
    /// The unique names under which the subquery reads them, so that none of its own columns can hide one.
    parameters: Vec<Column>,
    names: &'a Names,
    /// Whether the outer plan has been copied, which [`Domain::by_equalities`] can spare.
    is_copied: bool,
}

impl Domain<'_> {
    /// The subquery's rows for every outer row, the columns that say whose they are, and the conditions that match them.
    pub(super) fn evaluate(
        subquery: &LogicalPlan,
        outer: &mut LogicalPlan,
        names: &Names,
    ) -> Result<(LogicalPlan, Vec<Column>, Vec<Expr>)> {
        let columns = outer_columns(subquery)?;
        let parameters = Vec::from_iter(columns.iter().map(|_| names.column("OUTER")));
        let subquery = replace_outer(subquery.clone(), &mut |column| {
            let Expr::OuterReferenceColumn(field, _) = reference(column, outer.schema())? else { return None };
            Some(Expr::OuterReferenceColumn(field, parameters[columns.iter().position(|it| it == column)?].clone()))
        })?;
        let (subquery, values) = with_encoded_floats(subquery, &columns, &parameters)?;
        let mut domain =
            Domain { outer: ordering::repeatable(outer.clone(), names)?, values, parameters, names, is_copied: false };
        let (rows, carried) = domain.push(&subquery)?;
        if domain.is_copied {
            *outer = domain.outer;
        }
        // DataFusion drops the qualifiers of a subquery's columns, so these get new names and none.
        let keys = Vec::from_iter(carried.iter().map(|_| names.column("KEY")));
        let named = carried.into_iter().zip(&keys).map(|(column, key)| Expr::Column(column).alias(&key.name));
        let rows = project(rows, columns_of(subquery.schema()).into_iter().chain(named))?;
        let from_within = |part: Expr| {
            let outer_column = part.try_as_col().and_then(|column| reference(column, outer.schema()));
            Ok(outer_column.map_or(Transformed::no(part), Transformed::yes))
        };
        let values = domain.values.into_iter().zip(&keys);
        let conditions = values.map(|(value, key)| Ok(same(value.transform_up(from_within)?.data, key)));
        let conditions = conditions.collect::<Result<_>>()?;
        Ok((rows, keys, conditions))
    }

    /// Rewrites `plan` to carry the domain. Its own columns keep their names.
    fn push(&mut self, plan: &LogicalPlan) -> Result<Carrying> {
        if !self.is_read_by(plan)? {
            let (domain, keys) = self.copy()?;
            return Ok((LogicalPlanBuilder::from(plan.clone()).cross_join(domain)?.build()?, keys));
        }
        match plan {
            LogicalPlan::Filter(filter) if let Some(found) = self.by_equalities(filter)? => Ok(found),
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => self.total(aggregate),
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Union(union) => self.union(union),
            LogicalPlan::Limit(limit) if !matches!(ordering::bounds(limit), Some((_, Some(0)))) => {
                plan_err!("A correlated subquery cannot have a LIMIT; use a join, and QUALIFY")
            }
            LogicalPlan::Sort(sort) => self.push(&sort.input),
            _ if let [input] = plan.inputs()[..] => {
                let input = self.push(input)?;
                self.over(plan, input)
            }
            _ => plan_err!("VALUES cannot read an outer query's columns; use SELECT and UNION ALL"),
        }
    }

    /// Puts a node over its one input, which already carries the domain.
    fn over(&self, node: &LogicalPlan, (input, keys): Carrying) -> Result<Carrying> {
        let (carried, schema) = (keys.iter().cloned().map(Expr::Column), node.schema());
        let moved = node.clone().map_children(|_| Ok(Transformed::yes(input.clone())))?.data;
        let plan = match self.localised(&moved, &keys, input.schema())? {
            LogicalPlan::Projection(projection) => project(input, projection.expr.into_iter().chain(carried))?,
            LogicalPlan::Aggregate(Aggregate { group_expr, aggr_expr, .. }) => {
                if has_grand_total(&group_expr)? {
                    return plan_err!("A correlated subquery cannot have ROLLUP, CUBE or an empty grouping set");
                }
                check_own_columns(node.expressions().split_off(group_expr.len()))?;
                // A parameter that is a key itself is under an alias by now, so no key is repeated.
                let groups = carried.chain(group_expr).collect();
                LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input), groups, aggr_expr)?)
            }
            LogicalPlan::Window(window) => {
                let partition = |expr| match expr {
                    Expr::WindowFunction(mut call) => {
                        call.params.partition_by.extend(carried.clone());
                        Ok(Transformed::yes(Expr::WindowFunction(call)))
                    }
                    other => Ok(Transformed::no(other)),
                };
                let own = &schema.fields()[schema.fields().len() - window.window_expr.len()..];
                let calls = window.window_expr.into_iter().zip(own);
                let calls =
                    calls.map(|(call, field)| Ok(call.unalias().transform_up(partition)?.data.alias(field.name())));
                LogicalPlan::Window(Window::try_new(calls.collect::<Result<_>>()?, Arc::new(input))?)
            }
            LogicalPlan::SubqueryAlias(alias) => {
                let keys = keys.iter().map(|key| Column::new(Some(alias.alias.clone()), &key.name)).collect();
                return Ok((LogicalPlanBuilder::from(input).alias(alias.alias)?.build()?, keys));
            }
            // It marks a `LATERAL`, for as long as that reads the left side of its join.
            LogicalPlan::Subquery(marker) if is_correlated(&input)? => {
                LogicalPlan::Subquery(Subquery { subquery: Arc::new(input), ..marker })
            }
            LogicalPlan::Subquery(_) => input,
            unnest @ LogicalPlan::Unnest(_) => unnest.with_new_exprs(Vec::new(), vec![input])?,
            other @ (LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::All(_))) => {
                with_input(&other, input)?
            }
            other => return plan_err!("A correlated subquery cannot have {}", other.display()),
        };
        Ok((plan, keys))
    }

    /// If a filter equates every parameter with a column, those columns can stand for the domain, with no join.
    fn by_equalities(&self, filter: &Filter) -> Result<Option<Carrying>> {
        let Some(Conditions { rows, correlated }) = Conditions::of(filter)? else { return Ok(None) };
        let stand_in = |parameter: &Column| {
            correlated.iter().find_map(|condition| match equated(condition, rows.schema())? {
                (inner, Expr::OuterReferenceColumn(field, outer)) if outer == parameter => {
                    let inner = Expr::Column(inner.clone());
                    let is_alike = inner.get_type(rows.schema()).ok()? == *field.data_type();
                    Some(if is_alike { inner } else { try_cast(inner, field.data_type().clone()) })
                }
                _ => None,
            })
        };
        let Some(stand_ins) = self.parameters.iter().map(stand_in).collect::<Option<Vec<_>>>() else { return Ok(None) };
        let (keys, named) = self.named(stand_ins);
        let input = project(rows.clone(), columns_of(rows.schema()).into_iter().chain(named))?;
        // The equalities stay, since they are what rejects NULLs.
        self.over(&filtered(rows, correlated)?, (input, keys)).map(Some)
    }

    /// An aggregate with no keys has a row even for a combination that has no input, so its input is left-joined to the
    /// domain.
    fn total(&mut self, aggregate: &Aggregate) -> Result<Carrying> {
        check_own_columns(aggregate.aggr_expr.clone())?;
        let (domain, keys) = self.copy()?;
        let (rows, conditions) = match super::as_filter(&aggregate.input).map(Conditions::of).transpose()?.flatten() {
            Some(Conditions { rows, correlated }) => (rows, correlated),
            None if !self.is_read_by(&aggregate.input)? => ((*aggregate.input).clone(), Vec::new()),
            None => {
                let (rows, carried) = self.push(&aggregate.input)?;
                (rows, matching(&keys, &carried))
            }
        };
        let matched = self.names.column("MATCHED");
        let marked = columns_of(rows.schema()).into_iter().chain([lit(true).alias(&matched.name)]);
        let condition = conjunction(conditions).unwrap_or(lit(true));
        let joined =
            LogicalPlanBuilder::from(domain).join_on(project(rows, marked)?, JoinType::Left, [condition])?.build()?;
        let joined = self.localised(&joined, &keys, joined.schema())?;

        // The NULL-extended row of an unmatched combination must not be aggregated, or `count(*)` would be 1.
        let only_matches = |expr| match expr {
            Expr::AggregateFunction(mut call) => {
                let own = call.params.filter.take().map(|filter| *filter);
                call.params.filter = conjunction(own.into_iter().chain([matched.clone().into()])).map(Box::new);
                Ok(Transformed::yes(Expr::AggregateFunction(call)))
            }
            other => Ok(Transformed::no(other)),
        };
        let calls = self.localised(&LogicalPlan::Aggregate(aggregate.clone()), &keys, joined.schema())?.expressions();
        let calls = calls.into_iter().zip(aggregate.schema.fields());
        let calls = calls.map(|(call, field)| Ok(call.unalias().transform_up(only_matches)?.data.alias(field.name())));
        let groups = keys.iter().cloned().map(Expr::Column).collect();
        let total = Aggregate::try_new(Arc::new(joined), groups, calls.collect::<Result<_>>()?)?;
        Ok((LogicalPlan::Aggregate(total), keys))
    }

    fn join(&mut self, join: &Join) -> Result<Carrying> {
        use JoinType::{Full, Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
        let (kind, reads) = (join.join_type, [self.is_read_by(&join.left)?, self.is_read_by(&join.right)?]);
        // A side needs the domain if it reads it, or if its unmatched rows are output. At least one side must have it.
        let right_needs = reads[1] || matches!(kind, Right | Full | RightSemi | RightAnti);
        let left_needs = reads[0] || matches!(kind, Left | Full | LeftSemi | LeftAnti) || !right_needs;
        let mut side = |plan: &LogicalPlan, needs| if needs { self.push(plan) } else { Ok((plan.clone(), Vec::new())) };
        let ((left, left_keys), (right, right_keys)) = (side(&join.left, left_needs)?, side(&join.right, right_needs)?);

        let (keys, schema) = match kind {
            Inner | Left | LeftSemi | LeftAnti | Full if left_needs => (&left_keys, left.schema()),
            _ => (&right_keys, right.schema()),
        };
        let LogicalPlan::Join(mut join) = self.localised(&LogicalPlan::Join(join.clone()), keys, schema)? else {
            return plan_err!("A join must stay a join");
        };
        join.filter = conjunction(matching(&left_keys, &right_keys).into_iter().chain(join.filter));
        let (own, keys) = (join.schema.clone(), keys.clone());
        let joined =
            LogicalPlan::Join(Join { left: Arc::new(left), right: Arc::new(right), ..join }).recompute_schema()?;
        if kind != Full {
            return Ok((joined, keys));
        }
        let either =
            left_keys.into_iter().zip(right_keys).map(|(left, right)| coalesce(vec![left.into(), right.into()]));
        let (keys, named) = self.named(either);
        Ok((project(joined, columns_of(&own).into_iter().chain(named))?, keys))
    }

    fn union(&mut self, union: &Union) -> Result<Carrying> {
        let keys = Vec::from_iter(self.parameters.iter().map(|_| self.names.column("KEY")));
        let values = Vec::from_iter(union.schema.iter().map(|_| self.names.column("VALUE")));
        let mut branches = Vec::new();
        for branch in &union.inputs {
            // A branch's schema has the union's names, and not those that its expressions give.
            let branch = (**branch).clone().recompute_schema()?;
            let (rows, carried) = self.push(&branch)?;
            let columns = branch.schema().columns().into_iter().chain(carried).zip(values.iter().chain(&keys));
            let named = columns.map(|(column, name)| Expr::Column(column).alias(&name.name));
            branches.push(Arc::new(project(rows, named)?));
        }
        let all = LogicalPlan::Union(Union::try_new_with_loose_types(branches)?);
        let columns = renamed(columns_of(all.schema()), &union.schema).chain(keys.iter().cloned().map(Expr::Column));
        Ok((project(all, columns)?, keys))
    }

    /// The domain itself.
    fn copy(&mut self) -> Result<Carrying> {
        self.is_copied = true;
        self.names.count_copy_of(&self.outer)?;
        let (keys, named) = self.named(self.values.clone());
        Ok((LogicalPlanBuilder::from(project(self.outer.clone(), named)?).distinct()?.build()?, keys))
    }

    /// New columns for carrying the domain, and `values` under their names.
    fn named(&self, values: impl IntoIterator<Item = Expr>) -> (Vec<Column>, Vec<Expr>) {
        let name = |value: Expr| {
            let key = self.names.column("KEY");
            (key.clone(), value.alias(key.name))
        };
        values.into_iter().map(name).unzip()
    }

    fn is_read_by(&self, plan: &LogicalPlan) -> Result<bool> {
        Ok(outer_columns(plan)?.iter().any(|column| self.parameters.contains(column)))
    }

    /// Makes one node, and its subqueries, read the parameters from the columns `keys` of `input`.
    fn localised(&self, node: &LogicalPlan, keys: &[Column], input: &DFSchemaRef) -> Result<LogicalPlan> {
        let key_of = |column: &Column| keys.get(self.parameters.iter().position(|it| it == column)?);
        let node = replace_in_node(node.clone(), &mut |column| key_of(column).cloned().map(Expr::Column))?.data;
        let nested = node.map_subqueries(|inner| {
            replace_outer(inner, &mut |column| reference(key_of(column)?, input)).map(Transformed::yes)
        });
        Ok(nested?.data)
    }
}

/// Makes `subquery` decode each parameter that has floats, unless it only compares it. Also returns, for each parameter,
/// its value in terms of the outer `columns`.
fn with_encoded_floats(
    subquery: LogicalPlan,
    columns: &[Column],
    parameters: &[Column],
) -> Result<(LogicalPlan, Vec<Expr>)> {
    let is_parameter = |expr: &Expr| matches!(expr, Expr::OuterReferenceColumn(..));
    let mut floats = HashMap::new();
    let mut note = |expr: &Expr| {
        match expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if op.negate().is_some() && [left, right].iter().all(|it| is_parameter(it) || !it.contains_outer()) =>
            {
                return Ok(TreeNodeRecursion::Jump);
            }
            Expr::OuterReferenceColumn(field, column)
                if parameters.contains(column) && encoding::is_needed(field.data_type()) =>
            {
                floats.insert(column.clone(), field.data_type().clone());
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    };
    subquery.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut note)))?;
    let subquery = replace_outer(subquery, &mut |parameter| {
        let bytes = Expr::OuterReferenceColumn(Arc::new(Field::new("", DataType::Binary, true)), parameter.clone());
        Some(encoding::decoded(bytes, floats.get(parameter)?))
    })?;
    let values = columns.iter().cloned().zip(parameters).map(|(column, parameter)| match floats.get(parameter) {
        Some(data_type) => encoding::encoded(column.into(), data_type),
        None => column.into(),
    });
    Ok((subquery, values.collect()))
}

fn same(value: Expr, key: &Column) -> Expr {
    binary_expr(value, Operator::IsNotDistinctFrom, key.clone().into())
}

fn matching(left: &[Column], right: &[Column]) -> Vec<Expr> {
    left.iter().zip(right).map(|(left, right)| same(left.clone().into(), right)).collect()
}

fn has_grand_total(groups: &[Expr]) -> Result<bool> {
    Ok(match &enumerate_grouping_sets(groups.to_vec())?[..] {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.iter().any(Vec::is_empty),
        other => matches!(other, [Expr::GroupingSet(_)]),
    })
}

/// In SQL, an aggregate of nothing but outer columns belongs to the outer query, and ranges over its rows.
fn check_own_columns(calls: Vec<Expr>) -> Result<()> {
    for call in calls {
        call.apply(|part| match part {
            Expr::AggregateFunction(_) if part.contains_outer() && !part.any_column_refs() => {
                plan_err!("An aggregate of only an outer query's columns must be written in that query")
            }
            _ => Ok(TreeNodeRecursion::Continue),
        })?;
    }
    Ok(())
}
