//! The values of a moving frame, in order, so that a percentile costs a logarithm for each row that enters or leaves.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use arrow::array::ArrowNativeTypeOp;

/// The values, split in two at the rank that was last asked for. The next is seldom far from it.
#[derive(Debug)]
pub(super) struct RankedValues<T> {
    /// Each entry with its number of copies. No entry of `lower` is above one of `upper`.
    lower: BTreeMap<Entry<T>, usize>,
    upper: BTreeMap<Entry<T>, usize>,
    /// Whether equal values are one entry.
    is_distinct: bool,
    entered: u64,
    left: u64,
}

/// A value, and a number that tells it from its equals.
#[derive(Debug)]
struct Entry<T>(T, u64);

impl<T: ArrowNativeTypeOp> RankedValues<T> {
    pub(super) fn new(values: impl Iterator<Item = T>, is_distinct: bool) -> RankedValues<T> {
        let mut ranked =
            RankedValues { lower: BTreeMap::new(), upper: BTreeMap::new(), is_distinct, entered: 0, left: 0 };
        values.for_each(|value| ranked.push(value));
        ranked
    }

    pub(super) fn len(&self) -> usize {
        self.lower.len() + self.upper.len()
    }

    /// About the memory that it takes. A tree's nodes may be half empty.
    pub(super) fn bytes(&self) -> usize {
        2 * self.len() * size_of::<(Entry<T>, usize)>()
    }

    pub(super) fn push(&mut self, value: T) {
        let entry = Entry(value, self.entered);
        self.entered += u64::from(!self.is_distinct);
        *self.half_for(&entry).entry(entry).or_default() += 1;
    }

    /// Removes `value`, which must be the earliest of those that were pushed.
    pub(super) fn remove_oldest(&mut self, value: T) {
        let entry = Entry(value, self.left);
        self.left += u64::from(!self.is_distinct);
        let half = self.half_for(&entry);
        if let Some(copies @ 2..) = half.remove(&entry) {
            half.insert(entry, copies - 1);
        }
    }

    /// The value that has `rank` others before it.
    pub(super) fn at(&mut self, rank: usize) -> T {
        while self.lower.len() > rank + 1 {
            self.upper.extend(self.lower.pop_last());
        }
        while self.lower.len() < rank {
            self.lower.extend([self.upper.pop_first().expect("the rank is below the length")]);
        }
        let found = if self.lower.len() > rank { self.lower.last_key_value() } else { self.upper.first_key_value() };
        found.expect("the rank is below the length").0.0
    }

    fn half_for(&mut self, entry: &Entry<T>) -> &mut BTreeMap<Entry<T>, usize> {
        if self.lower.last_key_value().is_some_and(|(last, _)| entry <= last) {
            &mut self.lower
        } else {
            &mut self.upper
        }
    }
}

impl<T: ArrowNativeTypeOp> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.compare(other.0).then(self.1.cmp(&other.1))
    }
}

impl<T: ArrowNativeTypeOp> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T: ArrowNativeTypeOp> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T: ArrowNativeTypeOp> Eq for Entry<T> {}
