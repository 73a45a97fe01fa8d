//! Finds the cheapest order of a join graph: greedily until few pieces are left, and then by dynamic programming.
//!
//! Costs are in units of one row that probes a hash table. The side with the largest table always probes, since that table
//! is the one that is sampled.
//!
//! An index cannot tell a unique text from one with five values. So a join on such keys is never tried on fewer of them than the
//! query gives it, nor made a build side: a wrong guess there would multiply rows without limit.

use datafusion::logical_expr::{Expr, LogicalPlan};

use super::graph::{JoinGraph, Relations, Tree, key_in};
use super::largest_table;
use crate::analysis::size_limits::SizeLimits;
use crate::operators::cardinality::{Cardinality, UNKNOWN_SHARE, Values, share_of_pairs};

/// The cost of a row that every node holds and indexes, and of one that is shuffled.
const BUILD_COST: f64 = 6.0;
const SHUFFLE_COST: f64 = 10.0;

/// Dynamic programming tries 3 to the power of this many splits.
const EXACT_PIECES_MAX: usize = 8;

/// Estimates are rough, so the order as written is kept unless another costs at most this share of it.
const COST_SHARE_MAX: f64 = 0.9;

/// A join that gives no more rows than this is harmless, whatever its sides have.
const HARMLESS_ROWS: f64 = 1e6;

/// Some relations, joined in some order.
#[derive(Clone)]
struct Piece {
    tree: Tree,
    relations: Relations,
    rows: f64,
    unfiltered_rows: f64,
    largest_table_rows: u64,
    is_small: bool,
    /// Whether a join in it may give far more rows than its sides have.
    may_explode: bool,
    /// How many copies of each row its many-to-many joins may have made, unseen by the estimates of distinct values.
    copies: f64,
    /// Its joins that no estimate is trusted to make cheap, such as those with no keys, and then its cost.
    cost: (u32, f64),
}

struct Search<'a> {
    graph: &'a JoinGraph,
    leaves: Vec<Piece>,
    /// The values of each member of each of the graph's classes.
    classes: Vec<Vec<(Relations, Values)>>,
    /// For each relation that is attached, the rows that its join gives for each on the left.
    growth: Vec<f64>,
    /// For each class, the relations whose member [is dense](Values::is_dense).
    dense: Vec<Relations>,
    /// Each side of each join as written, with the number of that join's keys.
    written_sides: Vec<(Relations, usize)>,
}

/// An order that is clearly cheaper than the `written` one, if there is any.
pub(super) fn cheaper_order(graph: &JoinGraph, written: &Tree, limits: SizeLimits) -> Option<Tree> {
    let expected = Vec::from_iter(graph.relations.iter().map(|relation| Cardinality::of(&relation.plan)));
    let leaf = |(number, it): (usize, &Cardinality)| {
        let (largest_table_rows, is_small) = largest_table(&graph.relations[number].plan, limits);
        let (tree, relations, rows, unfiltered_rows) = (Tree::Leaf(number), 1 << number, it.rows, it.unfiltered_rows);
        Piece {
            tree,
            relations,
            rows,
            unfiltered_rows,
            largest_table_rows,
            is_small,
            may_explode: false,
            copies: 1.0,
            cost: (0, 0.0),
        }
    };
    let classes = graph.classes.iter().map(|class| {
        class.iter().map(|(it, key)| (*it, expected[it.trailing_zeros() as usize].values_of(key).computed())).collect()
    });
    let growth = graph.relations.iter().map(|relation| match &relation.attachment {
        Some((join, _)) => Cardinality::of(&LogicalPlan::Join(join.clone())).rows / Cardinality::of(&join.left).rows,
        None => 1.0,
    });
    let leaves = expected.iter().enumerate().map(leaf).collect();
    let is_dense = |(it, key): &&(Relations, Expr)| expected[it.trailing_zeros() as usize].values_of(key).is_dense();
    let dense = graph.classes.iter().map(|class| class.iter().filter(is_dense).map(|(it, _)| it).sum()).collect();
    let mut search = Search {
        graph,
        leaves,
        classes: classes.collect(),
        growth: growth.collect(),
        dense,
        written_sides: Vec::new(),
    };
    search.note_sides_of(written);

    let mut pieces = search.leaves.clone();
    while pieces.len() > EXACT_PIECES_MAX {
        let joined = search.smallest_pair(&pieces)?;
        pieces.retain(|piece| piece.relations & joined.relations == 0);
        pieces.push(joined);
    }
    let (best, (cross_joins, cost)) = (search.cheapest(&pieces)?, search.piece_of(written)?.cost);
    (best.cost < (cross_joins, cost * COST_SHARE_MAX)).then_some(best.tree)
}

impl Search<'_> {
    fn note_sides_of(&mut self, written: &Tree) -> Relations {
        let sides = match written {
            Tree::Leaf(number) => return 1 << number,
            Tree::Join(sides) => sides.each_ref().map(|side| self.note_sides_of(side)),
        };
        let keys = self.classes_between(sides).count();
        self.written_sides.extend(sides.map(|side| (side, keys)));
        sides[0] | sides[1]
    }

    /// The numbers of the classes that have a member on both `sides`.
    fn classes_between(&self, sides: [Relations; 2]) -> impl Iterator<Item = usize> {
        (0..self.dense.len())
            .filter(move |&it| sides.iter().all(|&side| key_in(&self.graph.classes[it], side).is_some()))
    }

    /// Whether the estimate of an inner join can be relied on, or else cannot be far wrong.
    fn is_predictable(&self, probe: &Piece, build: &Piece) -> bool {
        // In a large table any integers look dense.
        let telling = build.relations | if probe.is_small { probe.relations } else { 0 };
        probe.unfiltered_rows * build.unfiltered_rows <= HARMLESS_ROWS
            || self.classes_between([probe.relations, build.relations]).any(|class| self.dense[class] & telling != 0)
    }

    fn piece_of(&self, tree: &Tree) -> Option<Piece> {
        match tree {
            Tree::Leaf(number) => Some(self.leaves[*number].clone()),
            Tree::Join(sides) => self.join(&self.piece_of(&sides[0])?, &self.piece_of(&sides[1])?),
        }
    }

    /// The join of two of the `pieces` that gives the fewest rows.
    fn smallest_pair(&self, pieces: &[Piece]) -> Option<Piece> {
        let pairs = pieces.iter().enumerate().flat_map(|(place, one)| pieces[..place].iter().map(move |it| (one, it)));
        let joins = pairs.filter_map(|(one, other)| {
            let joined = self.join(one, other)?;
            Some((joined.cost.0 > one.cost.0 + other.cost.0, joined))
        });
        Some(joins.min_by(|one, other| one.0.cmp(&other.0).then(one.1.rows.total_cmp(&other.1.rows)))?.1)
    }

    /// The cheapest join of all the `pieces`.
    fn cheapest(&self, pieces: &[Piece]) -> Option<Piece> {
        let mut best: Vec<Option<Piece>> = vec![None];
        for set in 1_usize..1 << pieces.len() {
            let parts = std::iter::successors(Some(set), |&part| Some((part - 1) & set).filter(|&it| it > set ^ it));
            let joins = parts.filter_map(|part| self.join(best.get(part)?.as_ref()?, best[set ^ part].as_ref()?));
            let cheapest = joins.reduce(|one, other| if other.cost < one.cost { other } else { one });
            best.push(if set.is_power_of_two() { Some(pieces[set.ilog2() as usize].clone()) } else { cheapest });
        }
        best.pop()?
    }

    /// Returns `None` if a side is an attachment that cannot be made to the other.
    fn join(&self, one: &Piece, other: &Piece) -> Option<Piece> {
        let attachments = [one, other].map(|piece| self.graph.attachment(piece.relations));
        let (probe, build, attachment) = match attachments {
            [Some(_), Some(_)] => return None,
            [None, None] if other.largest_table_rows > one.largest_table_rows => (other, one, None),
            [None, attachment] => (one, other, attachment),
            [attachment, None] => (other, one, attachment),
        };
        let keys = self.classes.iter().filter_map(|class| Some([values_in(class, probe)?, values_in(class, build)?]));
        let keys = Vec::from_iter(keys);
        let fewer_rows = probe.unfiltered_rows.min(build.unfiltered_rows);
        // A filter on the year keeps whole weeks. So a calendar that is joined to itself by week has each day seven times,
        // where independence would give it seven times as many days.
        let domains = keys.iter().map(|[one, other]| one.domain().max(other.domain())).reduce(|all, it| all * it);
        let copies = domains.filter(|_| probe.is_small && build.is_small).map_or(1.0, |it| (fewer_rows / it).max(1.0));
        let matches = match attachment {
            Some((_, needs)) if needs & !probe.relations != 0 => return None,
            Some(_) => self.growth[build.relations.trailing_zeros() as usize],
            None => build.copies * build.rows * share_of_pairs(&keys, fewer_rows),
        };
        let (pairs, conditions) = (probe.rows * matches, self.graph.conditions_between(one.relations, other.relations));
        // An attachment costs the same to build in any order, and would only hide the differences.
        let built_rows = if attachment.is_some() { 0.0 } else { build.rows };
        let moving_cost = match build.is_small {
            true => probe.rows + BUILD_COST * built_rows,
            false => SHUFFLE_COST * (probe.rows + built_rows),
        };
        let is_predictable = attachment.is_some() || self.is_predictable(probe, build);
        let has_written_keys =
            self.written_sides.iter().any(|&(side, count)| side == build.relations && keys.len() >= count);
        let is_doubtful = attachment.is_none() && (keys.is_empty() || !is_predictable && !has_written_keys);
        let is_outer = attachment.is_some_and(|(join, _)| join.join_type.is_outer());
        let multiplies = is_outer || !is_predictable || pairs > HARMLESS_ROWS.max(2.0 * probe.rows.max(build.rows));
        Some(Piece {
            tree: Tree::Join([probe.tree.clone(), build.tree.clone()].into()),
            relations: one.relations | other.relations,
            rows: conditions.fold(pairs, |rows, _| rows * UNKNOWN_SHARE).max(1.0),
            unfiltered_rows: one.unfiltered_rows.max(other.unfiltered_rows),
            largest_table_rows: one.largest_table_rows.max(other.largest_table_rows),
            may_explode: probe.may_explode || build.may_explode || multiplies,
            copies: probe.copies * copies,
            is_small: one.is_small && other.is_small,
            cost: (
                one.cost.0 + other.cost.0 + u32::from(is_doubtful || build.may_explode),
                one.cost.1 + other.cost.1 + moving_cost + pairs,
            ),
        })
    }
}

/// The values that the members of a `class` have in `piece`, if it has any member.
fn values_in(class: &[(Relations, Values)], piece: &Piece) -> Option<Values> {
    let members = class.iter().filter(|(relation, _)| relation & piece.relations != 0).map(|(_, it)| it.clone());
    let mut shared = members.reduce(|one, other| one.shared_with(&other))?;
    shared.limit_to(piece.rows);
    Some(shared)
}
