//! The digest that a saved table's part gets as it is written. The table's `_SUCCESS` lists them, for the node that seals it.
//!
//! It is the sum of the hashes of the part's pages, each seeded with its offset, so pieces may be hashed in any order.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

const PAGE_BYTES: usize = 16 << 10;

/// The digests of a table's parts, by their names. It is stored as JSON.
pub(crate) type PartDigests = BTreeMap<String, u64>;

/// Digests a run of a part's bytes, in order.
#[derive(Default)]
pub(crate) struct PartDigest {
    sum: u64,
    page_offset: u64,
    page: Vec<u8>,
}

impl PartDigest {
    /// The share of the digest of a `piece` that starts at a page's `offset`, and ends with a page or with the part.
    pub(crate) fn of_piece(offset: u64, piece: &[u8]) -> u64 {
        let pages = piece.chunks(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES));
        pages.map(|(page, offset)| xxh3_64_with_seed(page, offset)).fold(0, u64::wrapping_add)
    }

    pub(crate) fn add(&mut self, mut bytes: &[u8]) {
        while let Some((rest_of_page, later)) = bytes.split_at_checked(PAGE_BYTES - self.page.len()) {
            self.page.extend_from_slice(rest_of_page);
            self.sum = self.total();
            self.page_offset += PAGE_BYTES as u64;
            self.page.clear();
            bytes = later;
        }
        self.page.extend_from_slice(bytes);
    }

    pub(crate) fn total(&self) -> u64 {
        self.sum.wrapping_add(Self::of_piece(self.page_offset, &self.page))
    }
}
