//! Limits the bytes of answers that the shared store keeps for one user.
//!
//! Each user has one record, `kept/DIGEST`, which lists how much was stored and when. A charge lapses after
//! `--retention`, as its answer does, so garbage collection need not refund it.
//!
//! Invariant: a record changes only by compare-and-swap, so jobs that end together cannot all take the last room.

use std::collections::HashMap;
use std::time::Duration;

use bytesize::ByteSize;
use chrono::{DateTime, Utc};
use firstlight_model::Failure;
use firstlight_storage::meta::Put;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::jobs::JobRecords;
use crate::cluster::wire::encode;

/// A node adds up a user's smaller answers to this size before it charges them, so most cost no trip to the store.
const BATCH_BYTES: u64 = 2 << 20;

/// Charges that are close in time are merged, so that a record has about this many.
const CHARGES_MAX: u32 = 96;

/// The bytes of the answers that were stored at about one time.
#[derive(Serialize, Deserialize)]
struct Charge {
    at: DateTime<Utc>,
    bytes: u64,
}

/// One node's part in the quota.
pub(crate) struct AnswerQuota {
    bytes_max: u64,
    retention: Duration,
    /// By user, the bytes that this node has let through and not yet charged.
    uncharged_bytes: Mutex<HashMap<String, u64>>,
}

impl AnswerQuota {
    pub(crate) fn new(bytes_max: u64, retention: Duration) -> AnswerQuota {
        AnswerQuota { bytes_max, retention, uncharged_bytes: Mutex::default() }
    }

    /// Charges `user` for an answer, or fails permanently if there is no room for it.
    ///
    /// A user with half of the quota left may keep an answer of any size. One with none left may still keep those that
    /// are smaller than a batch, up to twice the quota, so that large downloads do not stop their ordinary queries.
    pub(crate) async fn charge(&self, records: &JobRecords, user: &str, answer_bytes: u64) -> Result<(), Failure> {
        let earlier_bytes = {
            let mut uncharged_bytes = self.uncharged_bytes.lock();
            let earlier_bytes = uncharged_bytes.remove(user).unwrap_or(0);
            if earlier_bytes + answer_bytes < BATCH_BYTES {
                uncharged_bytes.insert(user.to_owned(), earlier_bytes + answer_bytes);
                return Ok(());
            }
            earlier_bytes
        };
        let bytes_max = if answer_bytes < BATCH_BYTES { self.bytes_max.saturating_mul(2) } else { self.bytes_max };
        let charged = self.store_charge(records, user, earlier_bytes + answer_bytes, bytes_max).await;
        if charged.is_err() {
            *self.uncharged_bytes.lock().entry(user.to_owned()).or_default() += earlier_bytes;
        }
        charged
    }

    async fn store_charge(&self, records: &JobRecords, user: &str, bytes: u64, bytes_max: u64) -> Result<(), Failure> {
        let key = format!("kept/{}", blake3::hash(user.as_bytes()));
        loop {
            let stored = records.get::<Vec<Charge>>(&key).await?;
            let (version, now) = (stored.as_ref().map(|it| it.version), Utc::now());
            let mut charges = stored.map(|it| it.value).unwrap_or_default();
            // A charge that a wrong clock has dated far ahead must not last until then.
            let age = |charge: &Charge| (now - charge.at).abs().to_std().unwrap_or_default();
            charges.retain(|charge| age(charge) < self.retention);
            let kept_bytes: u64 = charges.iter().map(|charge| charge.bytes).sum();
            if kept_bytes > bytes_max / 2 && kept_bytes + bytes > bytes_max {
                return Err(self.refusal(user, kept_bytes));
            }
            match charges.iter_mut().find(|charge| age(charge) < self.retention / CHARGES_MAX) {
                Some(recent) => recent.bytes += bytes,
                None => charges.push(Charge { at: now, bytes }),
            }
            if records.meta.put_if(&key, version, encode(&charges)).await? != Put::Conflict {
                return Ok(());
            }
        }
    }

    fn refusal(&self, user: &str, kept_bytes: u64) -> Failure {
        Failure::Permanent(format!(
            "There is no room to keep this answer: {user}'s answers of the last {} take {} of the shared store, and one \
             user may keep {}. Write it to files with --output, or make it smaller; or give the nodes more \
             --kept-answers",
            humantime::format_duration(self.retention),
            ByteSize(kept_bytes),
            ByteSize(self.bytes_max),
        ))
    }
}
