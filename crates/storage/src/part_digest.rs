//! The digest that a saved table's part carries in its name, from its writer to the node that seals the table.
//!
//! It is the sum of the hashes of the part's pages, each seeded with its offset, so pieces may be hashed in any order.

use xxhash_rust::xxh3::xxh3_64_with_seed;

const PAGE_BYTES: usize = 16 << 10;
const TAG: &str = "-xxh";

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

    /// What goes before the extension in the part's name.
    pub(crate) fn tag(&self) -> String {
        format!("{TAG}{:016x}", self.total())
    }

    /// The digest in a part's name. Uploads, and the parts of earlier releases, have none.
    pub(crate) fn in_name(name: &str) -> Option<u64> {
        let (_, tagged) = name.strip_prefix("part-")?.split_once(TAG)?;
        u64::from_str_radix(tagged.split('.').next()?, 16).ok()
    }

    fn total(&self) -> u64 {
        self.sum.wrapping_add(Self::of_piece(self.page_offset, &self.page))
    }
}
