//! The idempotency key of a batch of records.
//!
//! Invariant: a batch is never sent once a stream may have forgotten its key, since it would then count twice. A key
//! holds the time at which it was made, by the wall clock, which runs on while the machine sleeps.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// A stream remembers a key for an hour. The rest is room for the last attempt, and for clocks that differ.
const LIFETIME: Duration = Duration::from_secs(50 * 60);

/// Makes a batch count once, however often it is sent. As text, it can be handed to another process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchKey {
    made_at_s: u32,
    random: u128,
}

impl BatchKey {
    /// A key that no batch has had.
    pub fn random() -> BatchKey {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        BatchKey { made_at_s: now.as_secs() as u32, random: rand::random() }
    }

    /// Whether it is too late to send the batch again.
    pub fn has_expired(&self) -> bool {
        SystemTime::now() > UNIX_EPOCH + Duration::from_secs(self.made_at_s.into()) + LIFETIME
    }
}

impl fmt::Display for BatchKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:032x}", self.made_at_s, self.random)
    }
}

impl FromStr for BatchKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<BatchKey, Self::Err> {
        let parse = |(made_at_s, random): (&str, &str)| {
            let random = u128::from_str_radix(random, 16).ok().filter(|_| random.len() == 32)?;
            Some(BatchKey { made_at_s: made_at_s.parse().ok()?, random })
        };
        text.split_once('-').and_then(parse).ok_or("that is not a batch's key; copy it again")
    }
}
