//! Cuts: for each map, how many of its chunks are committed.

use serde::{Deserialize, Serialize};

use crate::{ChunkId, Label, MapId, Span};

/// A whole prefix of every map. It can only grow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "TrimmedCut", into = "TrimmedCut")]
pub struct Cut(Vec<u32>);

/// A cut as it is stored and sent, without the zeros at either end. A job's first cuts hold only a few neighbouring
/// maps, of a number that grows with the cluster.
#[derive(Serialize, Deserialize)]
struct TrimmedCut {
    // Sixteen bits keep a damaged record from asking for gigabytes.
    zeros_before: u16,
    prefixes: Vec<u32>,
    zeros_after: u16,
}

impl From<Cut> for TrimmedCut {
    fn from(Cut(all): Cut) -> TrimmedCut {
        let zeros = |prefixes: &mut dyn Iterator<Item = &u32>| {
            prefixes.take(u16::MAX.into()).take_while(|&&prefix| prefix == 0).count()
        };
        let rest = &all[zeros(&mut all.iter())..];
        let prefixes = rest[..rest.len() - zeros(&mut rest.iter().rev())].to_vec();
        let (zeros_before, zeros_after) = ((all.len() - rest.len()) as u16, (rest.len() - prefixes.len()) as u16);
        TrimmedCut { zeros_before, prefixes, zeros_after }
    }
}

impl From<TrimmedCut> for Cut {
    fn from(TrimmedCut { zeros_before, prefixes, zeros_after }: TrimmedCut) -> Cut {
        Cut([vec![0; zeros_before.into()], prefixes, vec![0; zeros_after.into()]].concat())
    }
}

impl Cut {
    /// The cut at which nothing is committed.
    pub fn start(maps: u32) -> Cut {
        Cut(vec![0; maps as usize])
    }

    /// The length of each map's prefix.
    pub fn prefixes(&self) -> &[u32] {
        &self.0
    }

    /// The length of one map's prefix.
    pub fn prefix(&self, map: MapId) -> u32 {
        self.0[map as usize]
    }

    /// How many chunks are committed.
    pub fn chunk_count(&self) -> u64 {
        self.0.iter().copied().map(u64::from).sum()
    }

    /// Whether `chunk` is committed.
    pub fn contains(&self, chunk: ChunkId) -> bool {
        self.0.get(chunk.map as usize).is_some_and(|&prefix| chunk.seq < prefix)
    }

    /// The chunks that it holds.
    pub fn label(&self) -> Label {
        self.0.iter().zip(0..).map(|(&end, map)| Span { map, start: 0, end }).collect()
    }

    /// Adds maps of which nothing is committed, until there are as many as `other` has.
    pub fn widen_to(&mut self, other: &Cut) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
    }

    /// Adds `label` if it starts exactly where the cut ends, in every map that it names. Says whether it did.
    #[must_use]
    pub fn extend(&mut self, label: &Label) -> bool {
        let continues = label.spans().iter().all(|span| self.0.get(span.map as usize) == Some(&span.start));
        if continues {
            label.spans().iter().for_each(|span| self.0[span.map as usize] = span.end);
        }
        continues
    }
}

impl From<Vec<u32>> for Cut {
    fn from(prefixes: Vec<u32>) -> Self {
        Cut(prefixes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn label(spans: &[(MapId, u32, u32)]) -> Label {
        spans.iter().map(|&(map, start, end)| Span { map, start, end }).collect()
    }

    #[test]
    fn trimming_a_cut_loses_nothing() {
        for prefixes in [vec![], vec![0, 0], vec![0, 3, 0, 1, 0, 0], vec![5], vec![0; 140_000]] {
            let cut = Cut::from(prefixes);
            assert_eq!(Cut::from(TrimmedCut::from(cut.clone())), cut);
        }
    }

    #[test]
    fn a_cut_takes_a_label_whole_or_not_at_all() {
        let mut cut = Cut::from(vec![2, 0]);
        assert!(!cut.extend(&label(&[(0, 2, 3), (1, 1, 2)])), "ahead of the cut");
        assert!(!cut.extend(&label(&[(0, 1, 3), (1, 0, 2)])), "overlaps the cut");
        assert!(!cut.extend(&label(&[(0, 2, 3), (0, 4, 5)])), "has a hole");
        assert!(!cut.extend(&label(&[(2, 0, 1)])), "names no map of this job");
        assert_eq!(cut.prefixes(), [2, 0]);
        assert!(cut.extend(&label(&[(0, 2, 3), (1, 0, 2)])));
        assert_eq!(cut.prefixes(), [3, 2]);
    }
}
