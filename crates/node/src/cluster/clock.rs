//! The node's two clocks: a monotonic one for the protocol's timers, and the cluster's time of day for streams.
//!
//! The cluster's time stamps arriving records, and moves the watermarks of idle partitions. It is the median of this
//! node's wall clock and a few peers', carried forward by the monotonic clock. So one wrong clock, even this node's
//! own, closes no window early and holds none open. A peer's reading is treated as taken at the moment it arrived, so
//! a network delay can only make the time too early, which is safe.
//!
//! Invariant: in a cluster that has had several nodes, no clock is believed until another agrees with it. If no peer's
//! does, the shared store's may. Otherwise the node keeps the time that it had, or has none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::{DateTime, Utc};
use firstlight_model::stream::{Micros, micros};
use firstlight_model::{Failure, JobId, NodeId};
use firstlight_protocol::Time;
use firstlight_storage::shared::SharedStore;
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
const STORE_TIMEOUT: Duration = Duration::from_secs(2);

/// The least time between synchronisations, while there is no estimate, it is in doubt, or a new member might confirm it.
const RETRY_PERIOD: Duration = Duration::from_millis(200);

/// Readings that are this close agree. A store's clock may count only whole seconds.
const TOLERANCE: Duration = Duration::from_secs(2);

/// A wall clock that has moved this far against the monotonic one has been set, or its machine has been suspended.
const STEP_MIN: Duration = Duration::from_secs(1);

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
///
/// Every reading is kept as an *origin*: what its clock said when the monotonic clock read zero.
#[derive(Clone)]
pub(crate) struct ClusterClock {
    monotonic: MonotonicClock,
    membership: Membership,
    exchange: Exchange,
    store: SharedStore,
    estimate: Arc<Mutex<Estimate>>,
    /// Held while the peers are asked, so that only one caller asks.
    synchronising: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Copy, Default)]
struct Estimate {
    origin: Option<Micros>,
    /// Whether two clocks have agreed on `origin`.
    is_confirmed: bool,
    /// Whether nothing has confirmed the time since the wall clock stepped. The machine may have slept, and its network
    /// be slow to wake, so `origin` may be far behind.
    is_in_doubt: bool,
    /// How many other members there were at the last synchronisation.
    peers: usize,
    /// When the last synchronisation ended, and the origin of this node's own clock at its start.
    last_sync: Option<(Time, Micros)>,
}

impl ClusterClock {
    pub(crate) fn new(
        monotonic: MonotonicClock,
        membership: Membership,
        exchange: Exchange,
        store: SharedStore,
    ) -> ClusterClock {
        let (estimate, synchronising) = Default::default();
        ClusterClock { monotonic, membership, exchange, store, estimate, synchronising }
    }

    /// The cluster's time. Fails only if no other clock has agreed with this node's since it started.
    pub(crate) async fn now(&self) -> Result<Micros, Failure> {
        // While the estimate is sound, no caller waits for a synchronisation that another has under way.
        let turn =
            if self.is_sound() { self.synchronising.try_lock().ok() } else { Some(self.synchronising.lock().await) };
        if turn.is_some() && self.is_sync_due() {
            self.synchronise().await;
        }
        let origin = self.estimate.lock().origin.ok_or_else(|| {
            Failure::Transient(format!(
                "{} cannot check its clock: no other node answers, and the shared store's clock does not confirm it. \
                 Start another node, or set the time on this machine and the store's",
                self.membership.name()
            ))
        })?;
        Ok(origin + micros(self.monotonic.now()))
    }

    /// [`ClusterClock::now`], as a date.
    pub(crate) async fn date(&self) -> Result<DateTime<Utc>, Failure> {
        Ok(DateTime::from_timestamp_micros(self.now().await?).unwrap_or_default())
    }

    fn is_sound(&self) -> bool {
        self.estimate.lock().origin.is_some() && !self.has_stepped()
    }

    fn has_stepped(&self) -> bool {
        let last_sync = self.estimate.lock().last_sync;
        last_sync.is_none_or(|(_, own)| !are_within(STEP_MIN, own, self.own_origin()))
    }

    fn is_sync_due(&self) -> bool {
        let Estimate { origin, is_confirmed, is_in_doubt, peers, last_sync } = *self.estimate.lock();
        let is_settled = is_confirmed || (origin.is_some() && self.membership.members().iter().count() == peers + 1);
        let period = if is_settled && !is_in_doubt { SYNC_PERIOD } else { RETRY_PERIOD };
        self.has_stepped() || last_sync.is_none_or(|(at, _)| self.monotonic.now() > at + period)
    }

    async fn synchronise(&self) {
        // Each node asks the ones that follow it in a ring, so that every node is asked as often as any other.
        let (me, own) = (self.membership.id(), self.own_origin());
        let mut peers = self.membership.members().ids();
        peers.retain(|&peer| peer != me);
        peers.sort_by_key(|peer| peer.seat.wrapping_sub(me.seat));
        let asks = peers.iter().take(PEERS_ASKED).map(|&peer| timeout(REPLY_TIMEOUT, self.origin_according_to(peer)));
        let mut origins: Vec<Micros> = join_all(asks).await.into_iter().flatten().flatten().chain([own]).collect();
        origins.sort_unstable();

        let before = *self.estimate.lock();
        let mut is_in_doubt = false;
        let (origin, is_confirmed) = if peers.is_empty() && self.is_only_node().await {
            (Some(own), false)
        } else if let Some(origin) = self.confirmed(&origins, before).await {
            (Some(origin), true)
        } else if origins.len() > 1 && !before.is_confirmed {
            // Of two clocks that disagree, the earlier is the safe one: it closes no window too soon.
            (Some(origins[(origins.len() - 1) / 2]), false)
        } else {
            is_in_doubt = before.is_confirmed && (before.is_in_doubt || self.has_stepped());
            (before.origin.filter(|_| before.is_confirmed || peers.is_empty()), before.is_confirmed)
        };
        let last_sync = Some((self.monotonic.now(), own));
        *self.estimate.lock() = Estimate { origin, is_confirmed, is_in_doubt, peers: peers.len(), last_sync };
    }

    /// The median of the sorted `origins`, if another clock agrees with it: one of theirs, the last estimate that was
    /// confirmed, or the store's. Of an even number, either of the two in the middle will do.
    async fn confirmed(&self, origins: &[Micros], before: Estimate) -> Option<Micros> {
        let middle = &origins[(origins.len() - 1) / 2..=origins.len() / 2];
        let votes = |origin: Micros| origins.iter().filter(|&&other| are_within(TOLERANCE, origin, other)).count();
        let near = |witness: Micros| middle.iter().copied().find(|&origin| are_within(TOLERANCE, origin, witness));
        let by_majority = middle.iter().copied().find(|&origin| votes(origin) > (origins.len() / 2).max(1));
        match by_majority.or_else(|| near(before.origin.filter(|_| before.is_confirmed)?)) {
            Some(origin) => Some(origin),
            None => near(timeout(STORE_TIMEOUT, self.origin_according_to_store()).await.ok()??),
        }
    }

    async fn is_only_node(&self) -> bool {
        timeout(STORE_TIMEOUT, self.membership.has_had_peers()).await == Ok(Ok(false))
    }

    fn own_origin(&self) -> Micros {
        Utc::now().timestamp_micros() - micros(self.monotonic.now())
    }

    async fn origin_according_to_store(&self) -> Option<Micros> {
        let (asked, key) = (self.monotonic.now(), format!("clocks/{:08x}", self.membership.id().seat));
        let written = self.store.time_of_write(&key).await.ok()?;
        Some(written.timestamp_micros() - micros((asked + self.monotonic.now()) / 2))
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

fn are_within(span: Duration, one: Micros, other: Micros) -> bool {
    u128::from(one.abs_diff(other)) <= span.as_micros()
}
