//! Walks of the syntax tree, compiled once.
//!
//! The parser's `visit` is generic over its visitor, so each visitor would compile its own walk of several hundred node
//! types. Here every visitor goes behind a trait object, and they all share one. `clippy.toml` bans the parser's own
//! entry points. See `journal/100-the-build.md`.
#![expect(clippy::disallowed_methods)]

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, ObjectName, OrderBy, OrderByExpr, Query, Select, Statement, TableFactor, ValueWithSpan,
    Visit, VisitMut, Visitor, VisitorMut,
};

/// Shows every node of `syntax` to `visitor`, until it breaks.
pub fn walk<V: Visitor>(syntax: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut recorder = BreakRecorder { visitor, outcome: ControlFlow::Continue(()) };
    let _ = syntax.visit(&mut Erased::<dyn Visitor<Break = ()>>(&mut recorder));
    recorder.outcome
}

/// Like [`walk`], for a visitor that changes the nodes.
pub fn walk_mut<V: VisitorMut>(syntax: &mut impl VisitMut, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut recorder = BreakRecorder { visitor, outcome: ControlFlow::Continue(()) };
    let _ = syntax.visit(&mut Erased::<dyn VisitorMut<Break = ()>>(&mut recorder));
    recorder.outcome
}

/// Calls `visit` on every expression of `syntax`, parents first, until it breaks.
pub fn visit_expressions<B>(syntax: &impl Visit, visit: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    walk(syntax, &mut Expressions(visit))
}

/// Calls `visit` on every expression of `syntax`, children first, until it breaks.
pub fn visit_expressions_mut<B>(
    syntax: &mut impl VisitMut,
    visit: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    walk_mut(syntax, &mut Expressions(visit))
}

/// Calls `visit` on every expression of `syntax` that is not in a subquery, children first.
pub fn visit_own_expressions_mut(syntax: &mut impl VisitMut, visit: impl FnMut(&mut Expr)) {
    let _ = walk_mut(syntax, &mut OwnExpressions { visit, depth: 0 });
}

/// The first thing that `find` gives for an expression of `syntax` that is not in a subquery, parents first.
pub fn find_own_expression<T>(syntax: &impl Visit, find: impl FnMut(&Expr) -> Option<T>) -> Option<T> {
    walk(syntax, &mut OwnExpressions { visit: find, depth: 0 }).break_value()
}

struct OwnExpressions<F> {
    visit: F,
    /// How many subqueries down the walk is.
    depth: usize,
}

impl<T, F: FnMut(&Expr) -> Option<T>> Visitor for OwnExpressions<F> {
    type Break = T;

    fn pre_visit_query(&mut self, _query: &Query) -> ControlFlow<T> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &Query) -> ControlFlow<T> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<T> {
        (self.depth == 0).then(|| (self.visit)(expr)).flatten().map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}

impl<F: FnMut(&mut Expr)> VisitorMut for OwnExpressions<F> {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if self.depth == 0 {
            (self.visit)(expr);
        }
        ControlFlow::Continue(())
    }
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

/// Keeps the value that a visitor breaks with, so that the walk need not know its type.
struct BreakRecorder<'a, V, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

/// A trait object, as the sized visitor that the parser demands.
struct Erased<'a, V: ?Sized>(&'a mut V);

/// Forwards the hooks of both visitor traits. A hook that is not listed would never be called.
macro_rules! forward_hooks {
    ($($($hook:ident)+: $node:ty,)+) => {
        forward_hooks!(@ Visitor, $($($hook: &$node,)+)+);
        forward_hooks!(@ VisitorMut, $($($hook: &mut $node,)+)+);
    };
    (@ $kind:ident, $($hook:ident: $node:ty,)+) => {
        #[deny(clippy::missing_trait_methods)]
        impl<V: $kind> $kind for BreakRecorder<'_, V, V::Break> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.visitor.$hook(node).map_break(|value| self.outcome = ControlFlow::Break(value))
            })+
        }

        impl $kind for Erased<'_, dyn $kind<Break = ()> + '_> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$hook(node)
            })+
        }
    };
}

forward_hooks! {
    pre_visit_expr post_visit_expr: Expr,
    pre_visit_group_by post_visit_group_by: GroupByExpr,
    pre_visit_ident post_visit_ident: Ident,
    pre_visit_order_by post_visit_order_by: OrderBy,
    pre_visit_order_by_expr post_visit_order_by_expr: OrderByExpr,
    pre_visit_query post_visit_query: Query,
    pre_visit_relation post_visit_relation: ObjectName,
    pre_visit_select post_visit_select: Select,
    pre_visit_statement post_visit_statement: Statement,
    pre_visit_table_factor post_visit_table_factor: TableFactor,
    pre_visit_value post_visit_value: ValueWithSpan,
}
