//! Bounds the memory that one user's PostgreSQL sessions hold together, in statements, half-read messages and unsent rows.
//!
//! Invariant: a user's total is the sum of their live [`Holding`]s, and grows only within the limit.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// What each user holds. Clones share the totals.
#[derive(Clone)]
pub(crate) struct Holdings {
    bytes_by_user: Arc<Mutex<HashMap<String, usize>>>,
    user_bytes_max: usize,
}

/// One part of a user's total, until this is dropped.
pub(crate) struct Holding {
    holdings: Holdings,
    user: String,
    bytes: usize,
}

impl Holdings {
    pub(super) fn new(user_bytes_max: usize) -> Holdings {
        Holdings { bytes_by_user: Arc::default(), user_bytes_max }
    }

    /// A new part of `user`'s total, of no bytes yet.
    pub(crate) fn open(&self, user: &str) -> Holding {
        Holding { holdings: self.clone(), user: user.to_owned(), bytes: 0 }
    }
}

impl Holding {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Changes this part to `bytes`, unless its user has no room for that. Says whether it did.
    pub(crate) fn resize(&mut self, bytes: usize) -> bool {
        if bytes == self.bytes {
            return true;
        }
        let mut bytes_by_user = self.holdings.bytes_by_user.lock();
        let total = bytes_by_user.entry(self.user.clone()).or_default();
        let fits = *total - self.bytes + bytes <= self.holdings.user_bytes_max;
        if fits {
            *total = *total - self.bytes + bytes;
            self.bytes = bytes;
        }
        fits
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.resize(0);
    }
}
