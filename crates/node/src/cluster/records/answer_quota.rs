//! Limits the bytes of answers that the shared store keeps for one user.
//!
//! Each user has one record of [charges], `kept/DIGEST`.

use std::collections::HashMap;
use std::time::Duration;

use bytesize::ByteSize;
use firstlight_model::Failure;
use parking_lot::Mutex;

use super::charges;
use super::jobs::JobRecords;

/// A node adds up a user's smaller answers to this size before it charges them, so most cost no trip to the store.
const BATCH_BYTES: u64 = 2 << 20;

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
        let check = |kept_bytes| match kept_bytes > bytes_max / 2 && kept_bytes + bytes > bytes_max {
            true => Err(self.refusal(user, kept_bytes)),
            false => Ok(()),
        };
        charges::add(&records.meta, &key, self.retention, bytes, check).await.map(drop)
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
