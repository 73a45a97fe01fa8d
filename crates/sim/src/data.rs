//! Data, as the chunks that are truly in it.
//!
//! Invariant: nothing here looks at a label. A chunk that is merged in twice is there twice, and one that is lost is
//! gone, whatever the protocol believes.

use std::cell::{Cell, RefCell};
use std::num::Wrapping;
use std::rc::Rc;

use bytes::Bytes;
use firstlight_model::{ChunkId, Partition, mix};
use firstlight_protocol::Digest;

/// The protocol's handle on data.
pub(crate) type Data = Rc<RunSet>;

/// A multiset of chunks' output.
#[derive(Debug)]
pub(crate) struct RunSet {
    /// The partition that it was sliced to. A parcel has all of them.
    partition: Option<Partition>,
    chunks: RefCell<Vec<ChunkId>>,
    /// Whether a reducer has merged it into its state.
    pub(crate) folded: Cell<bool>,
    _alive: Rc<()>,
}

impl RunSet {
    pub(crate) fn add(&self, chunk: ChunkId) {
        self.chunks.borrow_mut().push(chunk);
    }

    pub(crate) fn evict(&self) {
        self.chunks.take();
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.chunks.borrow().is_empty()
    }
}

/// Makes run sets, and counts those that are not yet freed.
#[derive(Default)]
pub(crate) struct Heap(Rc<()>);

impl Heap {
    pub(crate) fn run_set(&self, partition: Option<Partition>, chunks: Vec<ChunkId>) -> Data {
        Rc::new(RunSet { partition, chunks: RefCell::new(chunks), folded: Cell::new(false), _alive: self.0.clone() })
    }

    pub(crate) fn run_sets_alive(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }
}

/// What `run_sets` hold of one partition, in order, with any repeats.
pub(crate) fn read<'a>(run_sets: impl IntoIterator<Item = &'a Data>, partition: Partition) -> Vec<ChunkId> {
    let mut chunks = Vec::new();
    for run_set in run_sets.into_iter().filter(|run_set| run_set.partition.is_none_or(|own| own == partition)) {
        chunks.extend_from_slice(&run_set.chunks.borrow());
    }
    chunks.sort();
    chunks
}

/// A partition's partial result: its number, and then every chunk in its state.
pub(crate) fn encode(partition: Partition, chunks: &[ChunkId]) -> Bytes {
    let mut bytes = partition.to_le_bytes().to_vec();
    for chunk in chunks {
        bytes.extend_from_slice(&chunk.map.to_le_bytes());
        bytes.extend_from_slice(&chunk.seq.to_le_bytes());
    }
    bytes.into()
}

pub(crate) fn decode(bytes: &[u8]) -> (Partition, impl Iterator<Item = ChunkId>) {
    let (words, _) = bytes.as_chunks::<4>();
    let chunk = |&[map, seq]: &[[u8; 4]; 2]| ChunkId { map: u32::from_le_bytes(map), seq: u32::from_le_bytes(seq) };
    (u32::from_le_bytes(words[0]), words[1..].as_chunks::<2>().0.iter().map(chunk))
}

/// How many rows a chunk has. They differ, so that a total shows which chunks went into it.
pub(crate) fn weight(chunk: ChunkId) -> u64 {
    1 + u64::from(chunk.map) * 1009 + u64::from(chunk.seq).pow(2)
}

/// The digest of a chunk's output. Only a nondeterministic job's has more than one `variant`.
pub(crate) fn digest(chunk: ChunkId, variant: u64) -> Digest {
    Wrapping(mix(mix(u64::from(chunk.map), u64::from(chunk.seq)), variant))
}
