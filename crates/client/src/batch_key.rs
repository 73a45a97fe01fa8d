//! The idempotency key of a batch of records.
//!
//! Invariant: a batch is never stored once a stream may have forgotten its key, since it would then count twice. A key
//! holds the time at which it was made, by the cluster's clock, and a node refuses the batch once that is too long ago.
//! The sender checks too, in case a proxy hides the batch's expiry from the node.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use reqwest::Response;

/// A stream remembers a key for an hour. The rest is room for the last attempt, and for clocks that differ.
const LIFETIME: Duration = Duration::from_secs(50 * 60);

/// Makes a batch count once, however often it is sent. As text, it can be handed to another process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchKey {
    made_at_s: u32,
    random: u128,
}

impl BatchKey {
    /// A key that no batch has had, for one that is first sent just after `time` was read.
    pub fn random(time: ClusterTime) -> BatchKey {
        BatchKey { made_at_s: time.read_s, random: rand::random() }
    }

    /// Whether it is too late to send the batch again, as far as this machine can tell.
    pub fn has_expired(&self, time: ClusterTime) -> bool {
        u64::from(time.read_s) + time.read_at.elapsed().unwrap_or_default().as_secs() > self.expires_s()
    }

    /// The cluster's time after which a node must refuse the batch.
    pub(crate) fn expires_s(&self) -> u64 {
        u64::from(self.made_at_s) + LIFETIME.as_secs()
    }
}

/// A reading of the cluster's clock, from [`crate::Client::time`].
#[derive(Clone, Copy, Debug)]
pub struct ClusterTime {
    read_s: u32,
    /// By this machine's wall clock, which runs on while the machine sleeps.
    read_at: SystemTime,
    /// The stream that had the name then. A late copy of a batch must not reach a later one.
    pub(crate) stream: Option<u64>,
}

impl ClusterTime {
    /// The time in a node's reply. If a proxy has removed it, this machine's clock stands in.
    pub(crate) fn of(reply: &Response) -> ClusterTime {
        let read_at = SystemTime::now();
        let told_s = reply.headers().get("Firstlight-Time").and_then(|time| time.to_str().ok()?.parse().ok());
        let own_s = read_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as u32;
        let stream =
            reply.headers().get("Firstlight-Stream").and_then(|id| u64::from_str_radix(id.to_str().ok()?, 16).ok());
        ClusterTime { read_s: told_s.unwrap_or(own_s), read_at, stream }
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
