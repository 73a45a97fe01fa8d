//! Merges sorted lists that have no repeats into one such list.

use std::hint::select_unpredictable;

/// When one list is this many times as long as the other, copying stretches of it beats comparing every entry.
const SKEWED_LENGTH_RATIO: usize = 16;

/// An entry of a sorted list: a value, alone or with a count.
pub(super) trait ListEntry: Copy + Default {
    type Value: Ord;

    fn value(self) -> Self::Value;

    /// The entry with the lesser value. If the values are equal, their counts are added.
    fn first(self, other: Self) -> Self;
}

/// A stored value.
pub(super) trait Value: Copy + Default + Ord {}

impl Value for i32 {}
impl Value for i64 {}
impl Value for &[u8] {}

impl<V: Value> ListEntry for V {
    type Value = V;

    fn value(self) -> V {
        self
    }

    fn first(self, other: V) -> V {
        self.min(other)
    }
}

impl<V: Value> ListEntry for (V, i64) {
    type Value = V;

    fn value(self) -> V {
        self.0
    }

    fn first(self, other: Self) -> Self {
        let count = |entry: Self, opposite: Self| select_unpredictable(entry.0 <= opposite.0, entry.1, 0);
        (self.0.min(other.0), count(self, other) + count(other, self))
    }
}

/// Merges lists two at a time. It keeps its buffers from one group to the next.
#[derive(Default)]
pub(super) struct Merger<E> {
    spare: Vec<Vec<E>>,
}

impl<E: ListEntry> Merger<E> {
    /// Appends the union of some lists to `out`.
    pub fn union(&mut self, lists: &[&[E]], out: &mut Vec<E>) {
        match *lists {
            [] => {}
            [only] => out.extend_from_slice(only),
            [a, b] => union_of_two(a, b, out),
            _ => {
                let (left, right) = lists.split_at(balance_point(lists));
                let (mut left_buffer, mut right_buffer) = (self.buffer(), self.buffer());
                union_of_two(self.whole(left, &mut left_buffer), self.whole(right, &mut right_buffer), out);
                self.spare.extend([left_buffer, right_buffer]);
            }
        }
    }

    fn whole<'a>(&mut self, lists: &[&'a [E]], buffer: &'a mut Vec<E>) -> &'a [E] {
        if let [only] = lists {
            return only;
        }
        self.union(lists, buffer);
        buffer
    }

    fn buffer(&mut self) -> Vec<E> {
        let mut buffer = self.spare.pop().unwrap_or_default();
        buffer.clear();
        buffer
    }
}

/// Where to split so that each side has about half the entries. A long list is then merged late, and so seldom.
fn balance_point<E>(lists: &[&[E]]) -> usize {
    // Counting an extra entry for each list keeps the recursion shallow when many are empty.
    let weights = lists.iter().map(|list| list.len() + 1);
    let total: usize = weights.clone().sum();
    let middles = weights.scan(0, |before, weight| Some(2 * std::mem::replace(before, *before + weight) + weight));
    middles.take_while(|&twice_middle| twice_middle < total).count().clamp(1, lists.len() - 1)
}

fn union_of_two<E: ListEntry>(a: &[E], b: &[E], out: &mut Vec<E>) {
    let (short, long) = if a.len() < b.len() { (a, b) } else { (b, a) };
    if short.len() * SKEWED_LENGTH_RATIO < long.len() {
        return insert(short, long, out);
    }
    let (mut in_a, mut in_b) = (0, 0);
    let mut end = out.len();
    out.resize(end + a.len() + b.len(), E::default());
    // Which list is ahead is unpredictable, so the loop does not branch on it.
    while in_a < a.len() && in_b < b.len() {
        let (x, y) = (a[in_a], b[in_b]);
        out[end] = x.first(y);
        end += 1;
        in_a += usize::from(x.value() <= y.value());
        in_b += usize::from(y.value() <= x.value());
    }
    out.truncate(end);
    out.extend_from_slice(&a[in_a..]);
    out.extend_from_slice(&b[in_b..]);
}

/// The union of a short list and a much longer one, which is copied in stretches.
fn insert<E: ListEntry>(short: &[E], mut long: &[E], out: &mut Vec<E>) {
    for &entry in short {
        let before = long.iter().position(|other| other.value() >= entry.value()).unwrap_or(long.len());
        out.extend_from_slice(&long[..before]);
        let same = long.get(before).filter(|other| other.value() == entry.value());
        out.push(same.map_or(entry, |&same| entry.first(same)));
        long = &long[before + usize::from(same.is_some())..];
    }
    out.extend_from_slice(long);
}
