//! The record behind a user's quota, which lists how many bytes were stored and when. A charge lapses after `--retention`,
//! as what it is for does, so garbage collection need not refund it.
//!
//! Invariant: a record changes only by compare-and-swap, so jobs that end together cannot all take the last room.

use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::Failure;
use firstlight_model::stored::{decode, encode};
use firstlight_storage::meta::{MetaStore, Put};
use serde::{Deserialize, Serialize};

/// Charges that are close in time are merged, so that a record has about this many.
const CHARGES_MAX: u32 = 96;

/// The bytes that were stored at about one time.
#[derive(Serialize, Deserialize)]
struct Charge {
    at: DateTime<Utc>,
    bytes: u64,
}

/// Adds `bytes` to the record at `key`, unless `check` refuses the total before them. Returns the total after them.
pub(super) async fn add(
    meta: &MetaStore,
    key: &str,
    retention: Duration,
    bytes: u64,
    check: impl Fn(u64) -> Result<(), Failure>,
) -> Result<u64, Failure> {
    loop {
        let stored = meta.get(key).await?;
        let (version, now) = (stored.as_ref().map(|it| it.version), Utc::now());
        let mut charges: Vec<Charge> = stored.map(|it| decode(&it.value)).transpose()?.unwrap_or_default();
        // A charge that a wrong clock has dated far ahead must not last until then.
        let age = |charge: &Charge| (now - charge.at).abs().to_std().unwrap_or_default();
        charges.retain(|charge| age(charge) < retention);
        let kept_bytes: u64 = charges.iter().map(|charge| charge.bytes).sum();
        check(kept_bytes)?;
        match charges.iter_mut().find(|charge| age(charge) < retention / CHARGES_MAX) {
            Some(recent) => recent.bytes += bytes,
            None => charges.push(Charge { at: now, bytes }),
        }
        if bytes == 0 || meta.put_if(key, version, encode(&charges)).await? != Put::Conflict {
            return Ok(kept_bytes + bytes);
        }
    }
}
