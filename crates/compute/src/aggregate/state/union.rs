//! Merges sorted lists that have no repeats into one such list.

use std::array;
use std::hint::select_unpredictable;

/// When one list is this many times as long as the other, copying stretches of it beats comparing every entry.
const SKEWED_LENGTH_RATIO: usize = 16;

/// Two lists of at least this length are merged in so many parts at once.
const INTERLEAVED_LENGTH_MIN: usize = 128;
const INTERLEAVED_PARTS: usize = 3;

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
    let start = out.len();
    out.resize(start + a.len() + b.len(), E::default());
    let end = match short.len() {
        ..INTERLEAVED_LENGTH_MIN => interleaved::<1, E>(short, long, &mut out[start..]),
        _ => interleaved::<INTERLEAVED_PARTS, E>(short, long, &mut out[start..]),
    };
    out.truncate(start + end);
}

/// Writes the union of two lists to the start of `out`, and returns its length. They are cut into `N` parts at the same
/// values, and the parts take turns, since each step of one merge must wait for its last.
fn interleaved<const N: usize, E: ListEntry>(a: &[E], b: &[E], out: &mut [E]) -> usize {
    let cut = |part: usize| match part {
        0 => (0, 0),
        _ if part == N => (a.len(), b.len()),
        _ => (part * a.len() / N, b.partition_point(|entry| entry.value() < a[part * a.len() / N].value())),
    };
    let (starts, ends): ([_; N], [_; N]) = (array::from_fn(cut), array::from_fn(|part| cut(part + 1)));
    // For each part, the next place in `a`, in `b` and in `out`.
    let mut cursors = starts.map(|(in_a, in_b)| (in_a, in_b, in_a + in_b));
    // Which list is ahead is unpredictable, so this does not branch on it.
    let step = |(in_a, in_b, in_out): &mut (usize, usize, usize), out: &mut [E]| {
        let (x, y) = (a[*in_a], b[*in_b]);
        out[*in_out] = x.first(y);
        *in_out += 1;
        *in_a += usize::from(x.value() <= y.value());
        *in_b += usize::from(y.value() <= x.value());
    };
    let sure_steps = |cursor: &(usize, usize, usize), end: (usize, usize)| (end.0 - cursor.0).min(end.1 - cursor.1);
    while let Some(steps @ 1..) = (0..N).map(|part| sure_steps(&cursors[part], ends[part])).min() {
        (0..steps).for_each(|_| cursors.iter_mut().for_each(|cursor| step(cursor, out)));
    }
    let mut length = 0;
    for ((mut cursor, start), end) in cursors.into_iter().zip(starts).zip(ends) {
        while sure_steps(&cursor, end) > 0 {
            step(&mut cursor, out);
        }
        out.copy_within(start.0 + start.1..cursor.2, length);
        length += cursor.2 - (start.0 + start.1);
        for rest in [&a[cursor.0..end.0], &b[cursor.1..end.1]] {
            out[length..][..rest.len()].copy_from_slice(rest);
            length += rest.len();
        }
    }
    length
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
