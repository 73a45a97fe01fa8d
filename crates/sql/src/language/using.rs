//! Gives a column that `USING` merges its standard value: that of whichever side has a row.
//!
//! Left to itself, DataFusion takes a bare name from the left table, which may be the NULL side of an outer join. And
//! `*` takes both the value and the place of the column from the table that is first in the alphabet.

use std::collections::BTreeMap;

use datafusion::common::Column;
use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Expr, Ident, JoinConstraint, JoinOperator, ObjectName, OrderBy, Query, ReplaceSelectElement,
    ReplaceSelectItem, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, Spanned, TableFactor,
    TableWithJoins, VisitMut, WildcardAdditionalOptions,
};
use datafusion::sql::sqlparser::dialect::DuckDbDialect;

use super::parser::parse_query;
use super::walk::visit_own_expressions_mut;
use super::{selects, snippets};
use crate::error::{Error, Result};

/// The expression that each merged column's name stands for.
#[derive(Default)]
struct Shared {
    columns: BTreeMap<String, Expr>,
}

/// Spells out the shared columns in a query's own `SELECT`s. Its names must be in lower case by now.
pub(super) fn spell_out(query: &mut Query, named: &mut usize) -> Result<()> {
    spell_out_in(&mut query.body, query.order_by.as_mut(), named)
}

fn spell_out_in(body: &mut SetExpr, order: Option<&mut OrderBy>, named: &mut usize) -> Result<()> {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::SetOperation { left, right, .. } => {
            return spell_out_in(left, None, named).and(spell_out_in(right, None, named));
        }
        _ => return Ok(()),
    };
    if merges_columns(select) {
        select.from.iter_mut().for_each(|tables| selects::name_subqueries(tables, "JOINED", named));
    }
    let mut shared = Shared::default();
    let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    select.from.iter().try_for_each(|tables| shared.find_in(tables, has_star))?;
    if shared.columns.is_empty() {
        return Ok(());
    }
    shared.name_columns_of(select);
    shared.spell(&mut **select);
    shared.replace_in_stars(select);
    // `ORDER BY` looks first at the columns of the answer.
    let is_shown = |name: &String| {
        let is_it = |item: &SelectItem| matches!(item, SelectItem::ExprWithAlias { alias, .. } if alias.value == *name);
        has_star || select.projection.iter().any(is_it)
    };
    shared.columns.retain(|name, _| !is_shown(name));
    order.into_iter().for_each(|order| shared.spell(order));
    Ok(())
}

impl Shared {
    /// Replaces each merged column's name. Subqueries have their own scopes, and are left alone.
    fn spell(&self, syntax: &mut impl VisitMut) {
        visit_own_expressions_mut(syntax, |expr| {
            if let Expr::Identifier(name) = &*expr
                && let Some(meaning) = self.columns.get(&name.value)
            {
                *expr = meaning.clone();
            }
        });
    }

    fn find_in(&mut self, tables: &TableWithJoins, has_star: bool) -> Result<()> {
        for factor in tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
                self.find_in(table_with_joins, has_star)?;
            }
        }
        let mut merged = Vec::new();
        for (place, join) in tables.joins.iter().enumerate() {
            let refusal = || {
                let why = "The shared columns of this outer join are ambiguous; join with ON, and pick with coalesce()";
                Error::refusal_at(join.relation.span(), why)
            };
            let (constraint, keeps_left, keeps_right) = match &join.join_operator {
                JoinOperator::Join(on) | JoinOperator::Inner(on) => (on, false, false),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (on, true, false),
                JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (on, false, true),
                JoinOperator::FullOuter(on) => (on, true, true),
                JoinOperator::LeftSemi(on) | JoinOperator::LeftAnti(on) => (on, false, false),
                _ => continue,
            };
            let names = match constraint {
                JoinConstraint::Using(names) => names,
                JoinConstraint::Natural if keeps_right || (keeps_left && has_star) || !merged.is_empty() => {
                    return Err(refusal());
                }
                _ => continue,
            };
            for name in names.iter().filter_map(|name| name.0.last()?.as_ident()) {
                // This join would match on one side of the earlier one, instead of on the column that it merged.
                if merged.contains(&&name.value) {
                    return Err(refusal());
                }
                let of = |table: &Ident| Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
                let first = name_of(&tables.relation).filter(|_| place == 0);
                let left = self.columns.entry(name.value.clone());
                let left = left.or_insert_with(|| first.map_or_else(|| Expr::Identifier(name.clone()), of));
                if keeps_right {
                    let right = of(name_of(&join.relation).ok_or_else(refusal)?);
                    *left = snippets::parse(&format!("coalesce({left}, {right})"))?;
                    merged.push(&name.value);
                }
            }
        }
        Ok(())
    }

    fn name_columns_of(&self, select: &mut Select) {
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr @ Expr::Identifier(name)) = &*item
                && self.columns.contains_key(&name.value)
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: name.clone() };
            }
        }
    }

    fn replace_in_stars(&self, select: &mut Select) {
        for item in &mut select.projection {
            let SelectItem::Wildcard(star) = item else { continue };
            let replaced = &mut star.opt_replace.get_or_insert(ReplaceSelectItem { items: Vec::new() }).items;
            // `*` shows the left table's copy, which is right unless the join keeps the right table's rows.
            for (name, expr) in self.columns.iter().filter(|(_, expr)| matches!(expr, Expr::Function(_))) {
                if replaced.iter().all(|element| element.column_name.value != *name) {
                    let column_name = Ident::with_quote('"', name);
                    replaced.push(Box::new(ReplaceSelectElement { expr: expr.clone(), column_name, as_keyword: true }));
                }
            }
        }
    }
}

/// A function that spells out the merged columns in an expression, as [`spell_out`] has in those of `select`.
pub(super) fn speller(select: &Select) -> impl FnMut(&Expr) -> Expr + use<> {
    let mut shared = Shared::default();
    // `spell_out` has refused the joins that would fail here.
    let _ = select.from.iter().try_for_each(|tables| shared.find_in(tables, false));
    move |expr| {
        let mut spelled = expr.clone();
        shared.spell(&mut spelled);
        spelled
    }
}

pub(super) fn merges_columns(select: &Select) -> bool {
    select.from.iter().any(|tables| !merging_joins(tables).is_empty())
}

/// Whether a `SELECT` has a `*` over several tables. DataFusion would leave out of it the copies of every merged column
/// beneath it, even those of a subquery whose tables merely have the same names.
pub(super) fn has_star_over_join(select: &Select) -> bool {
    let is_join =
        |tables: &TableWithJoins| !tables.joins.is_empty() || matches!(tables.relation, TableFactor::NestedJoin { .. });
    select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)))
        && (select.from.len() > 1 || select.from.iter().any(is_join))
}

/// Turns `(a JOIN b USING (k)) AS j` into a subquery, since DataFusion would give `j` both copies of `k`.
pub(super) fn named_join_into_subquery(factor: &mut TableFactor) -> Result<()> {
    if let TableFactor::NestedJoin { table_with_joins, alias: alias @ Some(_) } = factor
        && !merging_joins(table_with_joins).is_empty()
    {
        let mut subquery = parse_query(&DuckDbDialect, "SELECT *")?;
        if let SetExpr::Select(select) = &mut *subquery.body {
            select.from.push((**table_with_joins).clone());
        }
        *factor = TableFactor::Derived { lateral: false, subquery, alias: alias.take(), sample: None };
    }
    Ok(())
}

/// Replaces each such `*` by one for each table, without the right-hand copies of the merged columns. `columns` are those
/// of the `FROM`.
pub(super) fn expand_stars(select: &mut Select, columns: &[Column]) {
    if !has_star_over_join(select) || columns.iter().any(|column| column.relation.is_none()) {
        return;
    }
    let copies = merged_copies(select, columns);
    let quoted = |name: &str| ObjectName::from(Ident::with_quote('"', name));
    let expand = |item| {
        let SelectItem::Wildcard(mut star) = item else { return vec![item] };
        let excluded = take_excluded(&mut star);
        let names = |name: &ObjectName, column: &Column| name.0.len() == 1 && snippets::last_part(name) == column.name;
        let is_excluded = |column: &Column| excluded.iter().any(|name| names(name, column));
        // A name that is qualified, or that no table has, is left in for the planner to report.
        let unknown = excluded.iter().filter(|name| !columns.iter().any(|column| names(name, column)));
        let stars = columns.chunk_by(|a, b| a.relation == b.relation).map(|own| {
            let hidden = own.iter().filter(|it| copies.contains(it) || is_excluded(it)).map(|it| quoted(&it.name));
            let hidden = Vec::from_iter(hidden.chain(unknown.clone().cloned()));
            let options =
                WildcardAdditionalOptions { opt_exclude: Some(ExcludeSelectItem::Multiple(hidden)), ..star.clone() };
            // The merged value replaces only the first column of its name.
            if let Some(replace) = &mut star.opt_replace {
                replace.items.retain(|element| own.iter().all(|it| it.name != element.column_name.value));
            }
            SelectItem::QualifiedWildcard(
                SelectItemQualifiedWildcardKind::ObjectName(quoted(&table_of(&own[0]))),
                options,
            )
        });
        stars.collect()
    };
    select.projection = std::mem::take(&mut select.projection).into_iter().flat_map(expand).collect();
}

/// Writes a `USING` as an `ON` if two earlier joins have merged one of its columns, which DataFusion would find ambiguous.
/// Each `*` must have been [expanded](expand_stars) by now.
pub(super) fn spell_out_long_chains(select: &mut Select, columns: &[Column]) -> Result<()> {
    let copies = merged_copies(select, columns);
    for tables in select.from.iter_mut().filter(|_| columns.iter().all(|column| column.relation.is_some())) {
        let mut left = tables_in(&tables.relation);
        for join in &mut tables.joins {
            let namesakes = |name: &ObjectName| {
                let name = snippets::last_part(name);
                Vec::from_iter(columns.iter().filter(|it| it.name == name && left.contains(&table_of(it))))
            };
            let own = |name| {
                <[_; 1]>::try_from(Vec::from_iter(namesakes(name).into_iter().filter(|it| !copies.contains(it)))).ok()
            };
            use JoinOperator::{FullOuter, Inner, Join, Left, LeftAnti, LeftOuter, LeftSemi, Right, RightOuter};
            if let Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on)
            | LeftSemi(on) | LeftAnti(on) = &mut join.join_operator
                && let (JoinConstraint::Using(names), Some(right)) = (&*on, name_of(&join.relation))
                && names.iter().any(|name| namesakes(name).len() > 2)
                && let Some(keys) = names.iter().map(own).collect::<Option<Vec<_>>>()
            {
                let of = |table: &str, key: &Column| {
                    Expr::CompoundIdentifier([table, &key.name].map(|it| Ident::with_quote('"', it)).into())
                };
                let sides =
                    Vec::from_iter(keys.iter().flat_map(|[key]| [of(&table_of(key), key), of(&right.value, key)]));
                let text = Vec::from_iter((1..=keys.len()).map(|key| format!("${} = ${}", 2 * key - 1, 2 * key)))
                    .join(" AND ");
                *on = JoinConstraint::On(snippets::substitute(snippets::parse(&text)?, &Vec::from_iter(&sides)));
            }
            left.extend(tables_in(&join.relation));
        }
    }
    Ok(())
}

/// Those of the `columns` of a `SELECT`'s `FROM` that are the right-hand copies of merged columns.
pub(super) fn merged_copies<'a>(select: &Select, columns: &'a [Column]) -> Vec<&'a Column> {
    let joins = Vec::from_iter(select.from.iter().flat_map(merging_joins));
    let is_copy = |column: &&Column| {
        joins.iter().filter(|join| join.right.contains(&table_of(column))).any(|join| match &join.using {
            Some(names) => names.contains(&column.name),
            None => columns.iter().any(|it| it.name == column.name && join.left.contains(&table_of(it))),
        })
    };
    columns.iter().filter(is_copy).collect()
}

fn table_of(column: &Column) -> String {
    column.relation.as_ref().map(|table| table.table().to_owned()).unwrap_or_default()
}

/// Removes the `EXCLUDE` and `EXCEPT` of a `*`, and returns the columns that they name.
pub(super) fn take_excluded(star: &mut WildcardAdditionalOptions) -> Vec<ObjectName> {
    let mut excluded = match star.opt_exclude.take() {
        Some(ExcludeSelectItem::Single(name)) => vec![name],
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => Vec::new(),
    };
    if let Some(except) = star.opt_except.take() {
        excluded.extend([except.first_element].into_iter().chain(except.additional_elements).map(ObjectName::from));
    }
    excluded
}

/// A `USING` or `NATURAL` join, with the names of the tables on each side.
struct MergingJoin {
    left: Vec<String>,
    right: Vec<String>,
    /// The merged columns, unless the join is natural.
    using: Option<Vec<String>>,
}

fn merging_joins(tables: &TableWithJoins) -> Vec<MergingJoin> {
    let (mut found, mut left) = (Vec::new(), Vec::new());
    let joined = tables.joins.iter().map(|join| (&join.relation, constraint_of(&join.join_operator)));
    for (factor, constraint) in [(&tables.relation, None)].into_iter().chain(joined) {
        if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
            found.extend(merging_joins(table_with_joins));
        }
        let right = tables_in(factor);
        let using = match constraint {
            Some(JoinConstraint::Using(names)) => Some(Some(names.iter().map(snippets::last_part).collect())),
            Some(JoinConstraint::Natural) => Some(None),
            _ => None,
        };
        found.extend(using.map(|using| MergingJoin { left: left.clone(), right: right.clone(), using }));
        left.extend(right);
    }
    found
}

/// The constraint of a join that outputs the columns of both its sides.
fn constraint_of(operator: &JoinOperator) -> Option<&JoinConstraint> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match operator {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) => Some(on),
        _ => None,
    }
}

fn tables_in(factor: &TableFactor) -> Vec<String> {
    match factor {
        TableFactor::NestedJoin { table_with_joins: tables, alias: None } => [&tables.relation]
            .into_iter()
            .chain(tables.joins.iter().map(|it| &it.relation))
            .flat_map(tables_in)
            .collect(),
        _ => Vec::from_iter(name_of(factor).map(|name| name.value.clone())),
    }
}

/// The name by which a table's columns are qualified.
pub(super) fn name_of(factor: &TableFactor) -> Option<&Ident> {
    match factor {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}
