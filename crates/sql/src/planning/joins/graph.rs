//! A join graph: the relations and the conditions of a tree of joins, without its order.
//!
//! Invariant: no condition in a graph [can fail](can_fail), so each may be tested on any rows.

use datafusion::common::{Column, DFSchema, JoinType, NullEquality};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan};

use crate::planning::constants::filters::with_filter;
use crate::semantics::can_fail;

/// A set of a graph's relations, with one bit for each.
pub(super) type Relations = u64;

/// An order of joins, over the numbers of a graph's relations.
#[derive(Clone)]
pub(super) enum Tree {
    Leaf(usize),
    Join(std::rc::Rc<[Tree; 2]>),
}

pub(super) struct Relation {
    pub plan: LogicalPlan,
    /// If this is the right side of an outer, semi or anti join: that join, and the relations that its left side needs.
    pub attachment: Option<(Join, Relations)>,
}

#[derive(Default)]
pub(super) struct JoinGraph {
    pub relations: Vec<Relation>,
    /// Equivalence classes of keys. Each member is of another relation, and they are in the order of those.
    pub classes: Vec<Vec<(Relations, Expr)>>,
    /// The other conditions, with the relations that they read.
    pub conditions: Vec<(Relations, Expr)>,
}

/// How many of the inputs of `node` belong to the same graph as it does. It is none unless the node can be dissolved.
pub(super) fn open_inputs(node: &LogicalPlan) -> usize {
    let is_free = |it: &Expr, schema: &DFSchema| it.any_column_refs() && !can_fail(it, schema);
    let are_free = |all: &Expr, schema: &DFSchema| split_conjunction(all).into_iter().all(|it| is_free(it, schema));
    match node {
        LogicalPlan::Projection(it) => {
            usize::from(it.expr.iter().all(|expr| expr.try_as_col().is_some()) && open_inputs(&it.input) > 0)
        }
        LogicalPlan::Filter(it) => {
            usize::from(open_inputs(&it.input) > 0 && are_free(&it.predicate, it.input.schema()))
        }
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNothing && !join.null_aware => {
            let Ok(both) = join.left.schema().join(join.right.schema()) else { return 0 };
            let is_free = join.on.iter().all(|(left, right)| is_free(left, &both) && is_free(right, &both))
                && join.filter.iter().all(|filter| are_free(filter, &both));
            match join.join_type {
                JoinType::Inner if is_free => 2,
                JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti if is_free && !join.on.is_empty() => 1,
                _ => 0,
            }
        }
        _ => 0,
    }
}

impl JoinGraph {
    /// The graph at the top of `plan`, and its order as written. Returns `None` if two relations have a column of one name,
    /// or two keys of one relation must be equal.
    pub(super) fn of(plan: &LogicalPlan) -> Option<(JoinGraph, Tree)> {
        let mut graph = JoinGraph::default();
        let written = graph.dissolve(plan)?;
        graph.relations.iter().try_fold(DFSchema::empty(), |all, it| all.join(it.plan.schema())).ok()?;
        for class in &mut graph.classes {
            class.sort_by_key(|(relation, _)| *relation);
            class.dedup();
        }
        graph.classes.iter().all(|class| class.is_sorted_by(|one, other| one.0 < other.0)).then_some((graph, written))
    }

    /// The join that attaches these `relations`, if they are just one that needs it.
    pub(super) fn attachment(&self, relations: Relations) -> Option<&(Join, Relations)> {
        self.relations[relations.trailing_zeros() as usize].attachment.as_ref().filter(|_| relations.is_power_of_two())
    }

    /// The conditions that can first be tested when these two sets are joined.
    pub(super) fn conditions_between(&self, one: Relations, other: Relations) -> impl Iterator<Item = &Expr> {
        let is_tested_in = |read: Relations, side: Relations| read & !side == 0 && !side.is_power_of_two();
        let is_due = move |read| read & !(one | other) == 0 && !is_tested_in(read, one) && !is_tested_in(read, other);
        self.conditions.iter().filter(move |(read, _)| is_due(*read)).map(|(_, condition)| condition)
    }

    /// The columns that joins of other relations to the `joined` ones will read.
    pub(super) fn columns_awaited(&self, joined: Relations) -> Vec<&Column> {
        let open_classes = self.classes.iter().filter(|class| class.iter().any(|(it, _)| it & joined == 0));
        let keys = open_classes.filter_map(|class| key_in(class, joined));
        let conditions = self.conditions.iter().filter(|(read, _)| read & !joined != 0).map(|(_, it)| it);
        let others = self.relations.iter().enumerate().filter(|(number, _)| joined >> number & 1 == 0);
        let attached = others.filter_map(|(_, it)| it.attachment.as_ref()).flat_map(|(join, _)| read_of_left(join));
        keys.chain(conditions).chain(attached).flat_map(Expr::column_refs).collect()
    }

    fn dissolve(&mut self, plan: &LogicalPlan) -> Option<Tree> {
        match (plan, open_inputs(plan)) {
            (LogicalPlan::Projection(projection), 1) => self.dissolve(&projection.input),
            (LogicalPlan::Filter(filter), 1) => {
                let tree = self.dissolve(&filter.input)?;
                self.add_conditions(&filter.predicate).map(|()| tree)
            }
            (LogicalPlan::Join(join), 1) => {
                let left = self.dissolve(&join.left)?;
                let needs = read_of_left(join).fold(0, |needs, expr| needs | self.relations_in(expr));
                Some(Tree::Join([left, self.add(&join.right, Some((join.clone(), needs)))].into()))
            }
            (LogicalPlan::Join(join), 2) => {
                let sides = [self.dissolve(&join.left)?, self.dissolve(&join.right)?];
                join.on.iter().try_for_each(|(left, right)| self.equate([left, right]))?;
                join.filter.iter().try_for_each(|filter| self.add_conditions(filter))?;
                Some(Tree::Join(sides.into()))
            }
            _ => Some(self.add(plan, None)),
        }
    }

    fn add(&mut self, plan: &LogicalPlan, attachment: Option<(Join, Relations)>) -> Tree {
        self.relations.push(Relation { plan: plan.clone(), attachment });
        Tree::Leaf(self.relations.len() - 1)
    }

    /// Fails if a key reads several relations.
    fn equate(&mut self, keys: [&Expr; 2]) -> Option<()> {
        let member = |key: &Expr| Some((self.relations_in(key), key.clone())).filter(|it| it.0.is_power_of_two());
        let members = [member(keys[0])?, member(keys[1])?];
        let met = self.classes.extract_if(.., |class| members.iter().any(|member| class.contains(member)));
        let class = met.flatten().chain(members.clone()).collect();
        self.classes.push(class);
        Some(())
    }

    fn add_conditions(&mut self, conditions: &Expr) -> Option<()> {
        for condition in split_conjunction(conditions).into_iter().cloned() {
            let read = self.relations_in(&condition);
            match self.relations.get_mut(read.trailing_zeros() as usize)? {
                Relation { plan, attachment: None } if read.is_power_of_two() => {
                    *plan = with_filter(plan.clone(), condition).ok()?;
                }
                _ => self.conditions.push((read, condition)),
            }
        }
        Some(())
    }

    fn relations_in(&self, expr: &Expr) -> Relations {
        let columns = expr.column_refs();
        let is_read = |relation: &Relation| columns.iter().any(|column| relation.plan.schema().has_column(column));
        self.relations.iter().enumerate().map(|(number, it)| Relations::from(is_read(it)) << number).sum()
    }
}

/// The first member of a `class` that is of one of these `relations`. It stands for the others, which have been equated with it.
pub(super) fn key_in(class: &[(Relations, Expr)], relations: Relations) -> Option<&Expr> {
    class.iter().find(|(relation, _)| relation & relations != 0).map(|(_, key)| key)
}

/// The expressions of a join that may read its left side.
fn read_of_left(join: &Join) -> impl Iterator<Item = &Expr> {
    join.on.iter().map(|(left, _)| left).chain(&join.filter)
}
