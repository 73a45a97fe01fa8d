//! A cast of JSON reads its value: a string loses its quotes, and `null` is NULL. JSON is text with no type of its own, so
//! each cast's operand is traced down the plan to what made it.
//!
//! Invariant: text that no JSON function gave is cast as it is, and a plan that has none is left alone.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast};

use super::casts::item_of;
use super::catalog::FUNCTIONS;
use super::correlation::has_subquery;
use super::provenance::{self, Source};
use crate::semantics::CatalogTable;
use crate::semantics::rewrite::rewrite_expressions;

/// The functions whose result has the type `JSON` in DuckDB.
const MAKERS: [&str; 3] = ["json_extract", "cast to json", "try_cast to json"];

/// The functions that pick or collect their arguments' values, besides those of lists.
#[rustfmt::skip]
const CARRIERS: [&str; 25] = [
    "coalesce", "nullif", "nvl2", "greatest", "least", "make_array", "flatten", "struct", "map", "map_extract", "map_values",
    "min", "max", "first", "last", "list", "mode", "median", "quantile_disc", "percentile_disc", "first_value", "last_value",
    "nth_value", "lag", "lead",
];

/// This must run before coercion, which adds casts from one type of text to another.
pub(super) fn read_values(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has_json(&plan)? {
        return Ok(plan);
    }
    let read = plan.clone().transform_up_with_subqueries(|node| {
        let scope = node.clone();
        let read = |mut expr: Expr, schema: &DFSchema| {
            if let Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) = &mut expr
                && !is_text(field.data_type())
                && value.get_type(schema).ok().is_none_or(|from| from.is_string() || from.is_nested())
                && (Tracer { whole: &plan, known: HashMap::new() }).holds_json(value, &[], &scope)?
            {
                if field.data_type().is_nested() {
                    return plan_err!(
                        "A list or a struct that holds JSON cannot be cast; fill it with ->> in place of ->"
                    );
                }
                **value = FUNCTIONS.scalar["json_extract_string"].call(vec![std::mem::take(value)]);
            }
            Ok(expr)
        };
        rewrite_expressions(node, read).map(Transformed::yes)
    });
    Ok(read?.data)
}

/// The paths, through structs, to the JSON in a column of `plan`.
pub(super) fn paths_in(plan: &LogicalPlan, place: usize) -> Result<Vec<Vec<String>>> {
    let (mut tracer, mut found) = (Tracer { whole: plan, known: HashMap::new() }, Vec::new());
    let mut pending = vec![(plan.schema().field(place).data_type(), Vec::new())];
    while let Some((data_type, path)) = pending.pop() {
        match data_type {
            _ if let Some(item) = item_of(data_type) => pending.push((item, path)),
            DataType::Struct(members) => {
                let path_to = |name: &String| Vec::from_iter(path.iter().chain([name]).cloned());
                pending.extend(members.iter().map(|member| (member.data_type(), path_to(member.name()))));
            }
            _ if !data_type.is_string() && !data_type.is_nested() => {}
            _ => found.extend(tracer.output(plan, place, &path)?.then_some(path)),
        }
    }
    Ok(found)
}

/// Whether a plan makes JSON, or reads a table that was saved with some.
pub(super) fn has_json(plan: &LogicalPlan) -> Result<bool> {
    let makes_json = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(call) if MAKERS.contains(&call.name())));
    let stop_if = |is_found| Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    let search = plan.apply_with_subqueries(|node| match CatalogTable::of(node) {
        Some(scan) => stop_if(scan.table.has_saved_json()),
        None => node.apply_expressions(|expr| stop_if(expr.exists(makes_json)?)),
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

fn is_text(data_type: &DataType) -> bool {
    item_of(data_type).map_or(data_type.is_string(), is_text)
}

/// Each method tells whether a value is JSON, or a list or a struct with some. `path` narrows that to one member of a struct.
struct Tracer<'a> {
    whole: &'a LogicalPlan,
    known: HashMap<(*const LogicalPlan, usize, Vec<String>), bool>,
}

impl Tracer<'_> {
    fn holds_json(&mut self, expr: &Expr, path: &[String], node: &LogicalPlan) -> Result<bool> {
        let name_in = |name: &Expr| Some(name.as_literal()?.try_as_str()??.to_owned());
        let carried = match expr {
            Expr::Column(column) => return self.any_source(provenance::in_inputs(column, node), path, node),
            Expr::OuterReferenceColumn(_, column) => return self.outer_column(column, path),
            Expr::ScalarSubquery(inner) => return self.output(&inner.subquery, 0, path),
            Expr::Alias(alias) => vec![&*alias.expr],
            Expr::Case(case) => case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect(),
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                (name, _) if MAKERS.contains(&name) => return Ok(true),
                ("get_field", [holder, names @ ..]) => {
                    let path = Vec::from_iter(names.iter().filter_map(name_in).chain(path.iter().cloned()));
                    return self.holds_json(holder, &path, node);
                }
                ("named_struct", members) if let [name, rest @ ..] = path => {
                    let member = members.chunks(2).find(|member| name_in(&member[0]).as_ref() == Some(name));
                    return member.and_then(<[_]>::last).map_or(Ok(false), |it| self.holds_json(it, rest, node));
                }
                ("struct", members) if let [name, rest @ ..] = path => {
                    let member = name.strip_prefix('c').and_then(|place| members.get(place.parse::<usize>().ok()?));
                    return member.map_or(Ok(false), |it| self.holds_json(it, rest, node));
                }
                ("named_struct", members) => members.iter().collect(),
                (name, arguments) => carried_by(name, arguments),
            },
            Expr::AggregateFunction(call) => carried_by(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => carried_by(call.fun.name(), &call.params.args),
            _ => Vec::new(),
        };
        self.any_source(carried.into_iter().map(Source::Expression).collect(), path, node)
    }

    /// As in DuckDB, text that meets JSON in a `CASE` or a union becomes JSON.
    fn any_source(&mut self, sources: Vec<Source<'_>>, path: &[String], node: &LogicalPlan) -> Result<bool> {
        sources.into_iter().try_fold(false, |is_found, source| match source {
            Source::Expression(expr) if !is_found => self.holds_json(expr, path, node),
            Source::Column(input, place) if !is_found => self.output(input, place, path),
            // A path ends at a map, and a query's may go on into it.
            Source::Table(_, Some(saved)) if !is_found => {
                Ok(saved.json_paths.iter().any(|saved| saved.starts_with(path) || path.starts_with(saved)))
            }
            _ => Ok(is_found),
        })
    }

    fn output(&mut self, node: &LogicalPlan, place: usize, path: &[String]) -> Result<bool> {
        let key = (std::ptr::from_ref(node), place, path.to_vec());
        if let Some(&is_json) = self.known.get(&key) {
            return Ok(is_json);
        }
        let is_json = self.any_source(provenance::sources(node, place)?, path, node)?;
        self.known.insert(key, is_json);
        Ok(is_json)
    }

    /// It is a column of some node that has a subquery, or of the left side of a `LATERAL`.
    fn outer_column(&mut self, column: &Column, path: &[String]) -> Result<bool> {
        // A namesake may itself be made of this reference.
        let key = (std::ptr::null(), std::ptr::from_ref(column).addr(), Vec::new());
        if self.known.insert(key.clone(), false).is_some() {
            return refuse_namesakes(column);
        }
        let (whole, mut verdicts) = (self.whole, Vec::new());
        whole.apply_with_subqueries(|outer| {
            if matches!(outer, LogicalPlan::Join(_)) || outer.expressions().iter().any(has_subquery) {
                for source in provenance::in_inputs(column, outer) {
                    verdicts.push(self.any_source(vec![source], path, outer)?);
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        self.known.remove(&key);
        verdicts.dedup();
        if verdicts.len() > 1 { refuse_namesakes(column) } else { Ok(verdicts == [true]) }
    }
}

fn refuse_namesakes(column: &Column) -> Result<bool> {
    plan_err!("Cannot tell whether {column} is JSON, since several tables have that name; give each its own alias")
}

fn carried_by<'a>(function: &str, arguments: &'a [Expr]) -> Vec<&'a Expr> {
    let is_carrier = CARRIERS.contains(&function) || function.starts_with("array_") && function != "array_to_string";
    let values = match function {
        "nullif" => arguments.get(..1),
        "nvl2" => arguments.get(1..),
        _ => is_carrier.then_some(arguments),
    };
    values.into_iter().flatten().collect()
}
