//! Labels: exactly which chunks some data stands for.
//!
//! Invariant: a label's spans are sorted, not empty, and neither touch nor overlap. So equal sets are equal values,
//! and rule 2 ("label equals cut") is a plain `==`. Rule 1 ("disjoint") is [`Label::join`], the only way to merge.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::MapId;

/// Names a chunk: the `seq`-th of its map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    /// The map that it belongs to.
    pub map: MapId,
    /// The chunk's place in that map, from zero.
    pub seq: u32,
}

/// Chunks `start..end` of one map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The map.
    pub map: MapId,
    /// The first chunk.
    pub start: u32,
    /// One past the last chunk.
    pub end: u32,
}

/// A set of chunks.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Span>", into = "Vec<Span>")]
pub struct Label {
    spans: Vec<Span>,
}

/// Rule 1 refused a merge, which would have counted these chunks twice.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("refused to merge two pieces of state that both hold chunks {0:?}")]
pub struct Overlap(pub Label);

impl Label {
    /// The spans, in order.
    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    /// The chunks, in order.
    pub fn chunks(&self) -> impl Iterator<Item = ChunkId> + '_ {
        self.spans.iter().flat_map(|span| (span.start..span.end).map(|seq| ChunkId { map: span.map, seq }))
    }

    /// How many chunks it holds.
    pub fn len(&self) -> u64 {
        self.spans.iter().map(|span| u64::from(span.end - span.start)).sum()
    }

    /// Whether it holds no chunk.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// The label of two pieces of state once merged.
    pub fn join(&self, other: &Label) -> Result<Label, Overlap> {
        let shared = self.intersection(other);
        if !shared.is_empty() {
            return Err(Overlap(shared));
        }
        Ok(self.spans.iter().chain(&other.spans).copied().collect())
    }

    /// The chunks that are in both.
    pub fn intersection(&self, other: &Label) -> Label {
        let (few, many) = if self.spans.len() <= other.spans.len() { (self, other) } else { (other, self) };
        let clipped = few.spans.iter().flat_map(|&span| {
            many.meeting(span).map(move |met| Span {
                start: met.start.max(span.start),
                end: met.end.min(span.end),
                ..span
            })
        });
        Label { spans: clipped.collect() }
    }

    /// The chunks that are in this label but not in `other`.
    pub fn minus(&self, other: &Label) -> Label {
        let mut rest = Vec::new();
        for &span in &self.spans {
            let mut start = span.start;
            for hole in other.meeting(span) {
                rest.push(Span { start, end: hole.start, ..span });
                start = hole.end;
            }
            rest.push(Span { start, ..span });
        }
        rest.into()
    }

    /// Whether every chunk of `other` is in this label.
    pub fn covers(&self, other: &Label) -> bool {
        let holds = |span: &Span| self.meeting(*span).any(|met| met.start <= span.start && span.end <= met.end);
        other.spans.iter().all(holds)
    }

    /// The spans that share a chunk with `span`.
    fn meeting(&self, span: Span) -> impl Iterator<Item = Span> + '_ {
        let first =
            self.spans.partition_point(|mine| (mine.map, mine.end).cmp(&(span.map, span.start)) != Ordering::Greater);
        self.spans[first..].iter().copied().take_while(move |mine| mine.map == span.map && mine.start < span.end)
    }
}

impl From<Vec<Span>> for Label {
    fn from(mut spans: Vec<Span>) -> Self {
        spans.retain(|span| span.start < span.end);
        spans.sort();
        spans.dedup_by(|next, kept| {
            let touches = next.map == kept.map && next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Label { spans }
    }
}

impl From<Label> for Vec<Span> {
    fn from(label: Label) -> Self {
        label.spans
    }
}

impl From<ChunkId> for Label {
    fn from(chunk: ChunkId) -> Self {
        [chunk].into_iter().collect()
    }
}

impl FromIterator<Span> for Label {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        spans.into_iter().collect::<Vec<_>>().into()
    }
}

impl FromIterator<ChunkId> for Label {
    fn from_iter<I: IntoIterator<Item = ChunkId>>(chunks: I) -> Self {
        chunks.into_iter().map(|ChunkId { map, seq }| Span { map, start: seq, end: seq + 1 }).collect()
    }
}

impl fmt::Debug for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.spans.iter().map(|span| (span.map, span.start..span.end))).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::mix;

    fn random_set(seed: u64) -> BTreeSet<ChunkId> {
        let density = 1 + mix(seed, 0) % 7;
        let all = (0..3).flat_map(|map| (0..6).map(move |seq| ChunkId { map, seq }));
        all.filter(|chunk| mix(seed, u64::from(1 + chunk.map * 6 + chunk.seq)) % 8 < density).collect()
    }

    fn label<'a>(chunks: impl IntoIterator<Item = &'a ChunkId>) -> Label {
        chunks.into_iter().copied().collect()
    }

    #[test]
    fn labels_behave_as_sets_of_chunks() {
        for seed in 0..20_000 {
            let (a, b) = (random_set(2 * seed), random_set(2 * seed + 1));
            let (left, right) = (label(&a), label(&b));
            assert_eq!(left.chunks().collect::<BTreeSet<_>>(), a);
            assert_eq!(left.len(), a.len() as u64);
            assert_eq!(left.intersection(&right), label(a.intersection(&b)));
            assert_eq!(left.minus(&right), label(a.difference(&b)));
            assert_eq!(left.covers(&right), a.is_superset(&b));
            assert_eq!(left.join(&right).ok(), a.is_disjoint(&b).then(|| label(a.union(&b))));
        }
    }
}
