//! The node's two clocks: a monotonic one for the protocol's timers, and the cluster's time of day for streams.
//!
//! The cluster's time stamps arriving records, and moves the watermarks of idle partitions. It is what a
//! [`ClockVote`] last settled, carried forward by the monotonic clock. A peer's reading is treated as taken at the moment
//! it arrived, so a network delay can only make the time too early.
//!
//! Invariant: [`ClusterClock::now`] may be early, as after a pause that stopped both clocks, which only delays windows.
//! A record is called `future` only by a vote that began after the record had arrived.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::{DateTime, Utc};
use firstlight_model::stream::{Micros, micros};
use firstlight_model::{Failure, JobId, NodeId};
use firstlight_protocol::{CLOCK_TOLERANCE, ClockBounds, ClockVote, Time};
use firstlight_storage::shared::SharedStore;
use firstlight_transport::{Call, Exchange};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use crate::cluster::membership::Membership;
use crate::cluster::wire::{PeerRequest, decode, encode};

const SYNC_PERIOD: Duration = Duration::from_secs(10);
const REPLY_TIMEOUT: Duration = Duration::from_millis(300);
const STORE_TIMEOUT: Duration = Duration::from_secs(2);

/// The least time between synchronisations, while there is no estimate, it is in doubt, or a new member might confirm it.
const RETRY_PERIOD: Duration = Duration::from_millis(200);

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
    /// Whether a vote has confirmed `origin`.
    is_confirmed: bool,
    /// Whether nothing has confirmed the time since the wall clock stepped. The machine may have slept, and its network
    /// be slow to wake, so `origin` may be far behind.
    is_in_doubt: bool,
    /// How many members there were at the last synchronisation.
    members: usize,
    /// How many nodes the cluster had ever had by then, if that is known.
    seats: Option<usize>,
    /// When the last synchronisation ended, and the origin of this node's own clock at its start.
    last_sync: Option<(Time, Micros)>,
    /// When its vote began, and what that showed.
    last_vote: Option<(Instant, Option<ClockBounds>)>,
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
        if !self.is_sound() {
            let turn = self.synchronising.clone().lock_owned().await;
            if self.is_sync_due() {
                self.clone().synchronise(turn).await;
            }
        } else if let Ok(turn) = self.synchronising.clone().try_lock_owned()
            && self.is_sync_due()
        {
            // While the estimate is sound, one caller waits for the peers, and none for the stores.
            _ = timeout(REPLY_TIMEOUT, tokio::spawn(self.clone().synchronise(turn))).await;
        }
        let origin = self.estimate.lock().origin.ok_or_else(|| self.unchecked())?;
        Ok(origin + micros(self.monotonic.now()))
    }

    /// The latest that the time can have been at a recent `moment`. Fails if too few clocks answer.
    pub(crate) async fn latest_at(&self, moment: Instant) -> Result<Micros, Failure> {
        Ok(self.vote_after(moment).await?.latest + micros(moment - self.monotonic.0))
    }

    /// Asks the time again, if this node's is behind one that another has `stored`.
    pub(crate) async fn catch_up_with(&self, stored: Micros) {
        let origin = self.estimate.lock().origin;
        if origin.is_some_and(|origin| origin + micros(self.monotonic.now()) + CLOCK_TOLERANCE < stored) {
            _ = self.vote_after(Instant::now()).await;
        }
    }

    /// Callers that wait together share one vote.
    async fn vote_after(&self, moment: Instant) -> Result<ClockBounds, Failure> {
        let turn = self.synchronising.clone().lock_owned().await;
        if self.estimate.lock().last_vote.is_none_or(|(began, _)| began < moment) {
            self.clone().synchronise(turn).await;
        }
        self.estimate.lock().last_vote.and_then(|(_, bounds)| bounds).ok_or_else(|| self.unchecked())
    }

    fn unchecked(&self) -> Failure {
        Failure::Transient(format!(
            "{} cannot check its clock: too few other nodes answer or agree, and the shared store's clock does not \
             confirm it. Start another node, or set the time on this machine and the store's",
            self.membership.name()
        ))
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
        let Estimate { origin, is_confirmed, is_in_doubt, members, last_sync, .. } = *self.estimate.lock();
        let is_settled =
            is_confirmed || (origin.is_some() && self.membership.members().of_all_builds().count() == members);
        let period = if is_settled && !is_in_doubt { SYNC_PERIOD } else { RETRY_PERIOD };
        self.has_stepped() || last_sync.is_none_or(|(at, _)| self.monotonic.now() > at + period)
    }

    async fn synchronise(self, _turn: OwnedMutexGuard<()>) {
        let (began, own, before) = (Instant::now(), self.own_origin(), *self.estimate.lock());
        // Each node prefers the ones that follow it in a ring, so that every node is asked as often as any other.
        let (me, members) = (self.membership.id(), self.membership.members());
        let mut ring = Vec::from_iter(members.of_all_builds().map(|member| (member.id, member.machine)));
        ring.sort_by_key(|(node, _)| node.seat.wrapping_sub(me.seat));
        let (count, machine) = (ring.len(), ring[0].1);
        let mut seats = before.seats.filter(|_| count == before.members);
        if ring.iter().all(|member| member.1 == machine) && (seats.is_none() || count == 1) {
            seats = timeout(STORE_TIMEOUT, self.membership.seats()).await.ok().and_then(Result::ok).or(seats);
        }

        let (mut vote, mut panel) = ClockVote::among(ring, seats.unwrap_or(usize::MAX));
        vote.on_reading(machine, self.own_origin());
        // No message reaches another build, so its nodes count as silent.
        panel.retain(|(node, _)| *node != me && !members.of_other_builds().contains(node));
        let bounds = self.settle(&mut vote, panel).await;

        let is_confirmed = bounds.is_some_and(|bounds| bounds.is_confirmed);
        let is_usable = is_confirmed || (vote.answers() > 1 && !before.is_confirmed);
        let is_in_doubt = !is_confirmed && before.is_confirmed && (before.is_in_doubt || self.has_stepped());
        let kept = before.origin.filter(|_| before.is_confirmed || count == 1);
        *self.estimate.lock() = Estimate {
            origin: bounds.filter(|_| is_usable).map(|bounds| bounds.earliest).or(kept),
            // A cluster's first node believes its own clock only until a second joins.
            is_confirmed: (is_confirmed || before.is_confirmed) && seats != Some(1),
            is_in_doubt,
            members: count,
            seats,
            last_sync: Some((self.monotonic.now(), own)),
            last_vote: Some((began, bounds)),
        };
    }

    /// Hears the `peers`, each with its machine, until a majority agrees. Failing that, asks the shared store.
    async fn settle(&self, vote: &mut ClockVote, peers: Vec<(NodeId, u64)>) -> Option<ClockBounds> {
        let ask = |(peer, machine)| async move {
            Some((machine, timeout(REPLY_TIMEOUT, self.origin_according_to(peer)).await.ok()??))
        };
        let mut replies = FuturesUnordered::from_iter(peers.into_iter().map(ask));
        while vote.by_majority().is_none() {
            match replies.next().await {
                Some(Some((machine, origin))) => vote.on_reading(machine, origin),
                Some(None) => {}
                None => {
                    return vote
                        .with_store(timeout(STORE_TIMEOUT, self.origin_according_to_store()).await.ok().flatten());
                }
            }
        }
        vote.by_majority()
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
