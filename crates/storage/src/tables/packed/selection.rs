//! Selection vectors: the rows of a batch that have passed a filter, listed tile by tile.

use arrow::buffer::BooleanBuffer;
use arrow::compute::{FilterBuilder, FilterPredicate};

use super::tiles::TILE_ROWS;

/// For each byte, the positions of its set bits, and how many those are.
static SET_BITS: ([[u16; 8]; 256], [u8; 256]) = {
    let (mut positions, mut counts) = ([[0; 8]; 256], [0; 256]);
    let mut place = 0;
    while place < 256 * 8 {
        let (byte, bit) = (place / 8, place % 8);
        if byte >> bit & 1 == 1 {
            positions[byte][counts[byte] as usize] = bit as u16;
            counts[byte] += 1;
        }
        place += 1;
    }
    (positions, counts)
};

/// Some of a batch's rows. It is built once, and serves every column.
pub struct Selection {
    /// The same rows, for what is not packed.
    pub(in crate::tables) predicate: FilterPredicate,
    /// Each selected row's position in its tile.
    places: Vec<u16>,
    /// Where each tile's rows start in `places`, and then where the last tile's end.
    tile_starts: Vec<usize>,
}

impl Selection {
    /// The rows that `mask` marks.
    pub fn new(mask: &BooleanBuffer) -> Selection {
        let predicate = FilterBuilder::new(&mask.clone().into()).build();
        // Eight positions are written for each byte, whatever its bits, so that no branch depends on them.
        let (mut places, mut tile_starts, mut count) = (vec![0; predicate.count() + 8], Vec::new(), 0);
        for (word, first_row) in mask.bit_chunks().iter_padded().zip((0..mask.len()).step_by(64)) {
            if first_row % TILE_ROWS == 0 {
                tile_starts.push(count);
            }
            if word == 0 {
                continue;
            }
            for (number, byte) in word.to_le_bytes().into_iter().map(usize::from).enumerate() {
                let first = (first_row % TILE_ROWS + 8 * number) as u16;
                places[count..count + 8].copy_from_slice(&SET_BITS.0[byte].map(|bit| first + bit));
                count += usize::from(SET_BITS.1[byte]);
            }
        }
        tile_starts.push(count);
        Selection { predicate, places, tile_starts }
    }

    /// How many rows are selected.
    pub fn count(&self) -> usize {
        self.predicate.count()
    }

    pub(super) fn in_tile(&self, tile: usize) -> &[u16] {
        &self.places[self.tile_starts[tile]..self.tile_starts[tile + 1]]
    }
}
