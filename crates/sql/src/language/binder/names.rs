//! Resolves the bare names in expressions.
//!
//! Invariant: a column of any enclosing query wins over an alias.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::common::Column;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, FunctionArg, FunctionArguments, Ident, Query, TableFactor, VisitMut, Visitor, VisitorMut,
};

use super::stars::is_of;
use super::{Binder, Scope};
use crate::error::{Error, Result};
use crate::language::forms::{dates, pivots};
use crate::language::snippets::without_brackets;
use crate::language::walk::{walk, walk_mut};
use crate::language::{members, snippets, text_limits, using};

/// The most terms that substitution may add. Aliases that are built from aliases can double at every step.
const ADDED_TERMS_MAX: usize = 5_000;

impl Binder<'_> {
    /// Binds the names and the subqueries of a clause, for which `scope` is the innermost.
    pub(super) fn names_in(&mut self, clause: &mut impl VisitMut, scope: &mut Scope) -> Result<()> {
        self.scopes.push(std::mem::take(scope));
        let outcome = walk_mut(clause, &mut Names { binder: self, depth: 0, labels: HashSet::new() });
        *scope = self.scopes.pop().unwrap_or_default();
        outcome.break_value().map_or(Ok(()), Err)
    }

    /// Binds a subquery of the innermost scope's clause.
    fn subquery(&mut self, query: &mut Query) -> Result<()> {
        let (own, mut tables) = (self.scopes.len() - 1, Tables(HashSet::new()));
        let _ = walk(query, &mut tables);
        self.scopes[own].inner_tables = Some(tables.0);
        let given = self.query(query)?;
        self.clashes.note_joined(self.scopes[own].columns.iter().filter(|it| it.relation.is_none()).chain(&given));
        self.bound_subqueries += 1;
        self.scopes[own].inner_tables = None;
        Ok(())
    }

    /// What to write for `expr`, if it is a mark that the names in scope settle.
    fn unmarked(&self, expr: &Expr) -> Result<Option<Expr>> {
        let Expr::Function(call) = expr else { return Ok(None) };
        let arguments = snippets::plain_arguments(call).unwrap_or_default();
        match (&*snippets::last_part(&call.name), &arguments[..]) {
            (pivots::SPELLING, &[name]) if let Expr::Value(literal) = without_brackets(name) => {
                let name = literal.value.clone().into_string().unwrap_or_default();
                self.spelling_of(&Ident::with_span(literal.span, name)).map(Some)
            }
            (dates::BARE_UNIT, &[word, meaning]) if let Expr::Identifier(word) = without_brackets(word) => {
                let count = |columns: &[Column]| columns.iter().filter(|column| column.name == word.value).count();
                let namesakes =
                    self.scopes.iter().rev().map(|it| count(&it.columns).max(count(&it.selected))).find(|&it| it > 0);
                let is_alias = self.scopes.iter().flat_map(|scope| &scope.aliases).any(|it| it.name == word.value);
                match namesakes {
                    Some(2..) => Err(Error::refusal_at(word.span, dates::QUOTE_THE_UNIT)),
                    None if !is_alias => Ok(Some(Expr::Nested(Box::new(meaning.clone())))),
                    _ => Ok(None),
                }
            }
            _ => Ok(None),
        }
    }

    /// Whether `table.name` is a column of an outer query, and a nearer one has a column that is called `table`.
    fn is_behind_a_namesake(&self, table: &Ident, name: &Ident) -> bool {
        let is_meant = |column: &Column| column.name == name.value && is_of(column, Some(&table.value));
        let owner = self.scopes.iter().rposition(|scope| scope.columns.iter().any(is_meant));
        let nearer = owner.map_or(&[][..], |owner| &self.scopes[owner + 1..]);
        let mut visible = nearer.iter().map(|scope| &scope.columns).chain(nearer.last().map(|scope| &scope.selected));
        visible.any(|columns| columns.iter().filter(|column| column.name == table.value).count() == 1)
    }

    /// The definition of the alias that `name` means, if it means one that the planner would not find.
    fn resolve(&mut self, name: &Ident) -> Result<Option<Expr>> {
        let count = |columns: &[Column]| columns.iter().filter(|column| column.name == name.value).count();
        let has_name = |(_, scope): &(usize, &Scope)| count(&scope.columns) + count(&scope.selected) > 0;
        let mut owners = self.scopes.iter().rev().enumerate().filter(has_name);
        if let Some((levels_up, owner)) = owners.next() {
            let is_shared = count(&owner.columns) > 1 && count(&owner.selected) == 0;
            // DataFusion would skip both columns, and silently take the outer query's.
            if is_shared && owners.next().is_some() {
                let why = format!("Ambiguous reference to {}, which several tables have; name its table", name.value);
                return Err(Error::refusal_at(name.span, why));
            }
            // A column that an outer query's `USING` has merged is found by the alias that it is selected under.
            if !is_shared || levels_up == 0 {
                return Ok(None);
            }
        }
        let mut aliases = self.scopes.iter().rev().flat_map(|scope| scope.aliases.iter().map(move |it| (it, scope)));
        let Some((alias, scope)) = aliases.find(|(alias, _)| alias.name == name.value) else { return Ok(None) };
        self.added_terms += text_limits::terms(&alias.definition)?;
        if self.added_terms > ADDED_TERMS_MAX {
            let why = "The aliases here build on one another too much; define some of them in a subquery";
            return Err(Error::refusal_at(name.span, why));
        }
        alias.definition_for(name, &scope.columns, scope.inner_tables.as_ref()).map(Some)
    }
}

struct Names<'a, 'b> {
    binder: &'a mut Binder<'b>,
    /// How many subqueries down the visit is. Each was bound whole as the visit entered it.
    depth: usize,
    /// The words that the parser keeps as expressions though they are not: members, and the names of arguments.
    labels: HashSet<*const Expr>,
}

impl VisitorMut for Names<'_, '_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.depth += 1;
        let bound = if self.depth == 1 { self.binder.subquery(query) } else { Ok(()) };
        bound.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if self.depth == 0
            && let Some(meaning) = self.binder.unmarked(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)?
        {
            *expr = meaning;
        }
        if let (Expr::CompoundIdentifier(path), 0) = (&*expr, self.depth)
            && let [table, name, ..] = &path[..]
        {
            self.binder.note_path(table, name);
        }
        let labels = match &*expr {
            Expr::CompoundFieldAccess { root, access_chain } => {
                let members =
                    access_chain.iter().filter_map(|it| if let AccessExpr::Dot(name) = it { Some(name) } else { None });
                // Before a dot, the first word may be a table.
                members.chain(matches!(access_chain[..], [AccessExpr::Dot(_), ..]).then_some(&**root)).collect()
            }
            Expr::Function(call) if let FunctionArguments::List(list) = &call.args => {
                let names = list
                    .args
                    .iter()
                    .map(|it| if let FunctionArg::ExprNamed { name, .. } = it { Some(name) } else { None });
                names.flatten().collect()
            }
            _ => Vec::new(),
        };
        self.labels.extend(labels.into_iter().map(std::ptr::from_ref));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let is_label = self.labels.remove(&std::ptr::from_ref(expr));
        if let (Expr::Identifier(name), 0, false) = (&*expr, self.depth, is_label)
            && let Some(definition) =
                self.binder.resolve(name).map_or_else(ControlFlow::Break, ControlFlow::Continue)?
        {
            *expr = Expr::Nested(Box::new(definition));
        }
        if let (Expr::CompoundIdentifier(path), 0) = (&*expr, self.depth)
            && let [table, name] = &path[..]
            && self.binder.is_behind_a_namesake(table, name)
        {
            *expr = members::member_or_outer_column(table, name);
        }
        ControlFlow::Continue(())
    }
}

/// Collects the names of tables, at any depth.
struct Tables(HashSet<String>);

impl Visitor for Tables {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        self.0.extend(using::name_of(factor).map(|name| name.value.clone()));
        ControlFlow::Continue(())
    }
}
