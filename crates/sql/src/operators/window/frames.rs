//! Where each of a window's sorted rows has its partition, its peers and its frame.
//!
//! Invariant: neither end of a frame ever moves back from one row to the next.

use std::ops::Range;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};

/// The borders of the partitions, and of the groups of peers: rows that the `ORDER BY` leaves tied.
pub(super) struct Layout {
    pub partitions: Vec<u32>,
    pub peers: Vec<u32>,
}

/// One row's surroundings.
pub(super) struct Place {
    pub row: usize,
    pub partition: Range<usize>,
    pub peers: Range<usize>,
    /// How many groups of peers come before its own in the partition.
    pub earlier_groups: usize,
}

impl Layout {
    pub(super) fn places(&self) -> impl Iterator<Item = Place> {
        let (mut partition, mut group, mut first_group) = (0, 0, 0);
        let stretch = |borders: &[u32], index: usize| borders[index] as usize..borders[index + 1] as usize;
        (0..self.peers[self.peers.len() - 1]).map(move |row| {
            group += usize::from(row == self.peers[group + 1]);
            if row == self.partitions[partition + 1] {
                (partition, first_group) = (partition + 1, group);
            }
            Place {
                row: row as usize,
                partition: stretch(&self.partitions, partition),
                peers: stretch(&self.peers, group),
                earlier_groups: group - first_group,
            }
        })
    }
}

/// A frame that can be found without reading any value: its start, and its end.
#[derive(Clone, Copy)]
pub(super) struct Frame(pub Edge, pub Edge);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Edge {
    Partition,
    Peers,
    /// The row that is so many after the current one.
    Row(i64),
}

impl Frame {
    /// Returns `None` for an offset in `RANGE` or `GROUPS`, and for a frame that ends before it starts.
    pub(super) fn of(frame: &WindowFrame) -> Option<Frame> {
        let in_rows = frame.units == WindowFrameUnits::Rows;
        let offset = |rows: &u64| Some(i64::from(u32::try_from(*rows).ok()?)).filter(|_| in_rows);
        let edge = |bound: &WindowFrameBound| match bound {
            _ if bound.is_unbounded() => Some(Edge::Partition),
            WindowFrameBound::CurrentRow => Some(if in_rows { Edge::Row(0) } else { Edge::Peers }),
            WindowFrameBound::Preceding(ScalarValue::UInt64(Some(rows))) => Some(Edge::Row(-offset(rows)?)),
            WindowFrameBound::Following(ScalarValue::UInt64(Some(rows))) => Some(Edge::Row(offset(rows)?)),
            _ => None,
        };
        match (edge(&frame.start_bound)?, edge(&frame.end_bound)?) {
            (Edge::Row(start), Edge::Row(end)) if end < start => None,
            (start, end) => Some(Frame(start, end)),
        }
    }

    /// Whether peers have the same frame.
    pub(super) fn ignores_ties(self) -> bool {
        !matches!(self, Frame(Edge::Row(_), _) | Frame(_, Edge::Row(_)))
    }

    /// Each row's frame.
    pub(super) fn ranges(self, layout: &Layout) -> impl Iterator<Item = Range<usize>> {
        layout.places().map(move |Place { row, partition, peers, .. }| {
            let find = |edge, of_partition, of_peers, past: i64| match edge {
                Edge::Partition => of_partition,
                Edge::Peers => of_peers,
                Edge::Row(offset) => {
                    (row as i64 + offset + past).clamp(partition.start as i64, partition.end as i64) as usize
                }
            };
            find(self.0, partition.start, peers.start, 0)..find(self.1, partition.end, peers.end, 1)
        })
    }
}
