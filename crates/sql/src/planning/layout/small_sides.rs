//! Plans a join of two sides that both read large tables, if one of them comes to few bytes.
//!
//! | The smaller side | The larger side |
//! | --- | --- |
//! | is sure to be small | stays in place, and the smaller is broadcast to it |
//! | is only expected to be | is filtered by the smaller's [key list](broadcast::key_list), and then shuffled |
//!
//! Invariant: no estimate can make a node hold more than [`BROADCAST_BYTES_MAX`] for this. Nor does the sampled table wait
//! for either, since map tasks cannot read a stage.

use std::sync::Arc;

use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection};

use super::joins::shuffle_join;
use super::planner::{Fragment, Planner, Relation, way_into};
use crate::error::Result;
use crate::operators::cardinality::{Cardinality, row_bytes};
use crate::operators::{Operator, ScanPath, has_subquery, keys_of};
use crate::physical::broadcast::{self, BROADCAST_BYTES_MAX};
use crate::physical::{BranchSource, OutputMode};
use crate::planning::joins::reduction::{KEPT_SHARE_MAX, KEY, reduced, reducible_keys, scans_with};
use crate::planning::joins::scans_in;

impl Planner {
    /// Returns `None`, having planned nothing, if the join is not of this kind.
    pub(super) fn join_with_less_shuffling(
        &mut self,
        join: &Join,
        sampled: Option<&[usize]>,
    ) -> Result<Option<Relation>> {
        let (node, sides, limits) = (LogicalPlan::Join(join.clone()), [&*join.left, &*join.right], self.size_limits);
        let is_large = |scan: &ScanPath| !limits.holds_in_stages(scan);
        if has_subquery(&node) || !sides.iter().all(|side| scans_in(side).iter().any(is_large)) {
            return Ok(None);
        }
        let expected = sides.map(Cardinality::of);
        let small = usize::from(expected[1].rows < expected[0].rows);
        let large = 1 - small;
        if way_into(sampled, large).is_some() {
            return Ok(None);
        }

        let most_bytes = limits.bytes_held(BROADCAST_BYTES_MAX) as f64;
        let is_sure = expected[small].most_rows * row_bytes(sides[small].schema()) as f64 <= most_bytes;
        if is_sure && sampled.is_none() && (Operator { plan: node.clone(), side: large }).is_row_wise() {
            let mut inputs = vec![self.relation(sides[0], None)?, self.relation(sides[1], None)?];
            inputs[small] = Relation::Small(self.gather(inputs[small].clone())?);
            return self.apply(node, inputs).map(Some);
        }

        let kept_share = |(own, other): &(&Expr, &Expr)| {
            expected[small].values_of(other).distinct() / expected[large].values_of(own).distinct()
        };
        let keys = reducible_keys(join, large).into_iter();
        let keys = keys.filter(|keys| scans_with(sides[large], keys.0, limits).iter().any(|it| is_large(&it.scan)));
        let best = keys.min_by(|one, other| kept_share(one).total_cmp(&kept_share(other)));
        let may_fit = expected[small].rows * size_of::<u64>() as f64 <= 2.0 * most_bytes;
        match best.filter(|keys| may_fit && kept_share(keys) <= KEPT_SHARE_MAX) {
            Some((own, _)) => self.join_with_key_list(join, small, own, way_into(sampled, small)).map(Some),
            None => Ok(None),
        }
    }

    /// Plans a shuffle join whose `small` side lists the values that the other side's `key` may have.
    fn join_with_key_list(
        &mut self,
        join: &Join,
        small: usize,
        key: &Expr,
        sampled: Option<&[usize]>,
    ) -> Result<Relation> {
        let (sides, large, limits) = ([&*join.left, &*join.right], 1 - small, self.size_limits);
        let smaller = self.relation(sides[small], sampled)?.into_fragment();
        let shuffled = self.shuffle_side(join, small, smaller.clone())?;

        let listed = keys_of(join, small).zip(keys_of(join, large)).filter(|(_, own)| *own == key).take(1);
        let listed = listed.map(|(listed, _)| listed.clone().alias(KEY)).collect();
        let listed = LogicalPlan::Projection(Projection::try_new(listed, Arc::new(smaller.placeholder()))?);
        let list = Fragment::new(BranchSource::KeyList(shuffled, listed.clone()), listed.schema(), smaller.rows);
        let list = broadcast::key_list(self.stage(list, OutputMode::Keep)?, listed.schema())?;

        let targets = scans_with(sides[large], key, limits).into_iter().filter(|it| !limits.holds_in_stages(&it.scan));
        let filtered =
            targets.into_iter().try_fold(sides[large].clone(), |side, it| reduced(side, &it, list.clone()))?;
        let larger = self.relation(&filtered, None)?.into_fragment();
        let (mut inputs, mut fragments) =
            ([shuffled, self.shuffle_side(join, large, larger.clone())?], [&smaller, &larger]);
        inputs.rotate_left(small);
        fragments.rotate_left(small);
        shuffle_join(join, inputs, fragments)
    }
}
