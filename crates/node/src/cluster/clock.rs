//! The node's two clocks: a monotonic one for the protocol's timers, and the cluster's time of day for streams.
//!
//! The cluster's time stamps arriving records, and moves the watermarks of idle partitions. It is the median of this
//! node's wall clock and a few peers', carried forward by the monotonic clock. So one wrong clock, even this node's
//! own, closes no window early and holds none open. A peer's reading is treated as taken at the moment it arrived, so
//! a network delay can only make the time too early, which is safe.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Utc;
use firstlight_model::stream::{Micros, micros};
use firstlight_model::{Failure, JobId, NodeId};
use firstlight_protocol::Time;
use firstlight_transport::{Call, Exchange};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::cluster::membership::Membership;
use crate::cluster::wire::{PeerRequest, decode, encode};

/// How many peers are asked for the time at each synchronisation.
const PEERS_ASKED: usize = 4;
const SYNC_PERIOD: Duration = Duration::from_secs(10);
const REPLY_TIMEOUT: Duration = Duration::from_millis(300);

/// The time since the node started, which is what the protocol's state machines are given. Setting the date does not
/// move it.
#[derive(Clone, Copy)]
pub(crate) struct MonotonicClock(Instant);

impl MonotonicClock {
    pub(crate) fn start() -> MonotonicClock {
        MonotonicClock(Instant::now())
    }

    pub(crate) fn now(&self) -> Time {
        self.0.elapsed()
    }
}

/// The time of day that the cluster agrees on. Clones share one estimate.
#[derive(Clone)]
pub(crate) struct ClusterClock {
    monotonic: MonotonicClock,
    membership: Membership,
    exchange: Exchange,
    /// The cluster's time when the monotonic clock read zero.
    origin: Arc<Mutex<Option<Micros>>>,
    /// When the peers were last asked. The lock is held while they are, so that only one caller asks.
    last_sync: Arc<tokio::sync::Mutex<Option<Time>>>,
}

impl ClusterClock {
    pub(crate) fn new(monotonic: MonotonicClock, membership: Membership, exchange: Exchange) -> ClusterClock {
        ClusterClock { monotonic, membership, exchange, origin: Arc::default(), last_sync: Arc::default() }
    }

    /// The cluster's time. Fails only if this node has peers, and none has ever told it the time.
    pub(crate) async fn now(&self) -> Result<Micros, Failure> {
        // Once there is an estimate, no caller waits for a synchronisation that another has under way.
        let has_estimate = self.origin.lock().is_some();
        let last_sync = if has_estimate { self.last_sync.try_lock().ok() } else { Some(self.last_sync.lock().await) };
        if let Some(mut last_sync) = last_sync
            && (self.origin.lock().is_none() || last_sync.is_none_or(|at| self.monotonic.now() > at + SYNC_PERIOD))
        {
            *last_sync = Some(self.monotonic.now());
            self.synchronise().await;
        }
        let origin = self.origin.lock().ok_or_else(|| {
            let name = self.membership.name();
            Failure::Transient(format!("{name} cannot check its clock, since no other node answers"))
        })?;
        Ok(origin + micros(self.monotonic.now()))
    }

    async fn synchronise(&self) {
        // Each node asks the ones that follow it in a ring, so that every node is asked as often as any other.
        let me = self.membership.id();
        let mut peers = self.membership.members().ids();
        peers.retain(|&peer| peer != me);
        peers.sort_by_key(|peer| peer.seat.wrapping_sub(me.seat));
        let asks = peers.iter().take(PEERS_ASKED).map(|&peer| timeout(REPLY_TIMEOUT, self.origin_according_to(peer)));
        let mut origins: Vec<Micros> = join_all(asks).await.into_iter().flatten().flatten().collect();
        // This node's own clock is trusted unchecked only when there is no other to check it against.
        if origins.is_empty() && !peers.is_empty() {
            return;
        }
        origins.push(Utc::now().timestamp_micros() - micros(self.monotonic.now()));
        let mut origin = self.origin.lock();
        *origin = Some(median(origins, *origin));
    }

    async fn origin_according_to(&self, peer: NodeId) -> Option<Micros> {
        let reply = self.exchange.call(peer, JobId(0), encode(&PeerRequest::Time)).recv().await.ok()??;
        Some(decode::<Micros>(&reply).ok()? - micros(self.monotonic.now()))
    }
}

/// Answers a peer's [`PeerRequest::Time`] with this node's wall clock.
pub(crate) async fn tell_time(mut call: Call) {
    if call.send(encode(&Utc::now().timestamp_micros())).await.is_ok() {
        call.finish();
    }
}

/// The median reading. Of two in the middle, it takes the one nearer to the previous estimate, or else the earlier.
fn median(mut readings: Vec<Micros>, previous: Option<Micros>) -> Micros {
    readings.sort_unstable();
    let earlier = readings[(readings.len() - 1) / 2];
    let later = readings[readings.len() / 2];
    let later_is_nearer = previous.is_some_and(|previous| later.abs_diff(previous) < earlier.abs_diff(previous));
    if later_is_nearer { later } else { earlier }
}
