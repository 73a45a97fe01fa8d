//! Remembers which values of a key this process has seen, so that it never goes back to an earlier one.
//!
//! A [`Version`](super::Version) cannot show that: a restore may put old values back under new revisions.
//!
//! Invariant: a value is compared only with those that were seen before its read began. Reads are linearizable, so no
//! order in which their replies arrive can raise a false alarm.

use firstlight_model::Failure;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use serde::{Deserialize, Serialize};

use super::MetaStore;

const KEYS_REMEMBERED: usize = 65_536;
const LINEAGES_REMEMBERED: usize = 16;

/// Orders the values of one key. It is stored in each of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Drawn at random when the key is created, so it never returns once the key has been deleted.
    pub(crate) lineage: u64,
    pub(crate) serial: u64,
}

impl Generation {
    /// The generation of a value that is to replace `former`, or else to create its key.
    pub fn after(former: Option<Generation>) -> Generation {
        let Generation { lineage, serial } =
            former.unwrap_or_else(|| Generation { lineage: rand::random(), serial: 0 });
        Generation { lineage, serial: serial + 1 }
    }
}

/// By key, the latest generation of each lineage. One that is known to have ended has the greatest serial there is.
pub(super) struct GenerationsSeen(Mutex<Cache<String, Vec<Generation>>>);

impl Default for GenerationsSeen {
    fn default() -> Self {
        GenerationsSeen(Mutex::new(Cache::new(KEYS_REMEMBERED)))
    }
}

/// What this process had seen of one key before a read or a write of it began.
pub struct Floor<'a> {
    meta: &'a MetaStore,
    key: String,
    seen: Vec<Generation>,
}

impl MetaStore {
    /// Call this before reading or writing `key`, and [`Floor::admit`] afterwards.
    pub fn floor(&self, key: &str) -> Floor<'_> {
        let seen = self.generations.0.lock().get(key).cloned().unwrap_or_default();
        Floor { meta: self, key: key.to_owned(), seen }
    }
}

impl Floor<'_> {
    /// Notes that the key has held `found`. Fails, and stops the node, if that had already been replaced.
    pub fn admit(self, found: Generation) -> Result<(), Failure> {
        if self.seen.iter().any(|seen| seen.lineage == found.lineage && seen.serial > found.serial) {
            return Err(self.meta.refuse_restored(&format!("{} has a value that had been replaced", self.key)));
        }
        let mut by_key = self.meta.generations.0.lock();
        let mut latest = by_key.get(&self.key).cloned().unwrap_or_default();
        let others = self.seen.iter().filter(|seen| seen.lineage != found.lineage);
        for news in others.map(|&ended| Generation { serial: u64::MAX, ..ended }).chain([found]) {
            match latest.iter_mut().find(|known| known.lineage == news.lineage) {
                Some(known) => known.serial = known.serial.max(news.serial),
                None => latest.push(news),
            }
        }
        latest.drain(..latest.len().saturating_sub(LINEAGES_REMEMBERED));
        by_key.insert(self.key, latest);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_earlier_value_is_refused_unless_its_read_overlapped_that_of_the_later_one() {
        let first = Generation::after(None);
        let (replacement, recreation) = (Generation::after(Some(first)), Generation::after(None));
        for later in [replacement, recreation] {
            let folder = tempfile::tempdir().unwrap();
            let meta = MetaStore::embedded(folder.path()).unwrap();
            let (slow, quick) = (meta.floor("key"), meta.floor("key"));
            quick.admit(later).unwrap();
            slow.admit(first).unwrap();
            meta.floor("key").admit(later).unwrap();
            meta.floor("another").admit(first).unwrap();
            assert!(meta.floor("key").admit(first).unwrap_err().to_string().contains("gone back in time"));
        }
    }
}
