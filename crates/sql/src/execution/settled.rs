//! Proves that more of the table cannot change an early answer that rests on the sample's whole keys, without merging the state.
//!
//! Once every level is whole, the table's blocks bring only partial keys. Those show in an answer only by giving it an outer
//! group that no whole key has. So it is enough to look at each new part of an inner group by itself.
//!
//! Invariant: the outer groups that are found for the parts include that of every inner group which they merge into. Filters
//! between the two aggregates are ignored, since a group may pass one that none of its parts does.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::DFSchemaRef;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, lit};

use crate::error::Result;
use crate::operators::{Grouping, RowBatch, placeholder};

/// With more outer groups than this in a partition, some are all but sure to have no whole key there.
const OUTER_GROUPS_MAX: usize = 1 << 14;

/// Finds the outer groups that inner groups may fall in.
pub(super) struct OuterKeys(Grouping);

impl OuterKeys {
    /// `keys` are [those of a part](crate::analysis::sample_key::Nested::keys_of_a_part), over the `inner` aggregate's columns.
    pub(super) fn new(keys: Vec<Expr>, inner: &DFSchemaRef) -> Result<OuterKeys> {
        let keys = keys.into_iter().zip(0..).map(|(key, place)| key.alias(format!("KEY{place}"))).collect();
        let node = Aggregate::try_new(Arc::new(placeholder(inner)), keys, vec![count(lit(1_i64))])?;
        Ok(OuterKeys(Grouping::new(&node, false)?))
    }
}

/// The hashes of the outer groups that the inner groups seen so far may fall in. An answer tells groups apart by those too.
pub(super) struct PossibleGroups<'a> {
    /// `None` if partial keys are never shown.
    keys: Option<&'a OuterKeys>,
    /// `None` once they are too many, or a key has failed, as it may on a group that a filter would drop.
    hashes: Option<BTreeSet<u32>>,
}

impl<'a> PossibleGroups<'a> {
    pub(super) fn new(keys: Option<&'a OuterKeys>) -> PossibleGroups<'a> {
        PossibleGroups { keys, hashes: Some(BTreeSet::new()) }
    }

    pub(super) fn add(&mut self, inner_groups: &RowBatch) {
        let Some(OuterKeys(grouping)) = self.keys else { return };
        self.hashes = self.hashes.take().and_then(|mut hashes| {
            hashes.extend(grouping.page_of(inner_groups).ok()?.hashes());
            (hashes.len() <= OUTER_GROUPS_MAX).then_some(hashes)
        });
    }

    /// Whether all are sure to be among the groups with these sorted `hashes`.
    pub(super) fn are_among(&self, hashes: &[u32]) -> bool {
        self.hashes.as_ref().is_some_and(|own| own.iter().all(|hash| hashes.binary_search(hash).is_ok()))
    }
}
