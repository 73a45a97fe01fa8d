//! What this node has noticed of the others sooner than their leases can show it, and of its own speed.
//!
//! It is shared by all jobs, so a new one need not find out afresh that a node is dead. It decides only speed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use firstlight_model::{JobId, NodeId};
use firstlight_transport::{Exchange, PeerFailure};
use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::membership::Membership;
use crate::cluster::wire::{Request, decode, encode};
use crate::scheduler::Pool;

const PERIOD: Duration = Duration::from_millis(100);

/// How many nodes are asked to bear a silence out, and how long they have.
const WITNESSES: usize = 7;
const WITNESS_WAIT: Duration = Duration::from_millis(100);

/// About this much of the node's latest work makes up its slowdown.
const RECENT_WORK: Duration = Duration::from_secs(1);

/// The unit of the times in `/proc`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// The peers that do not respond.
pub(crate) type Suspects = Arc<BTreeMap<NodeId, PeerFailure>>;

pub(crate) struct Suspicion {
    membership: Membership,
    exchange: Exchange,
    suspects: watch::Sender<Suspects>,
    slowdown: AtomicU32,
}

impl Suspicion {
    pub(crate) fn new(membership: Membership, exchange: Exchange) -> Suspicion {
        Suspicion { membership, exchange, suspects: watch::Sender::default(), slowdown: AtomicU32::new(0) }
    }

    pub(crate) fn suspects(&self) -> watch::Receiver<Suspects> {
        self.suspects.subscribe()
    }

    pub(crate) fn is_suspected(&self, node: NodeId) -> bool {
        self.suspects.borrow().contains_key(&node)
    }

    /// See [`firstlight_protocol::Report::slowdown`].
    pub(crate) fn slowdown(&self) -> u32 {
        self.slowdown.load(Relaxed)
    }

    pub(crate) async fn keep_watch(self: Arc<Self>, pool: Pool) {
        let mut gauge = Gauge::default();
        let (mut looked_at, mut used) = (Instant::now(), processor_time());
        loop {
            sleep(PERIOD).await;
            let suspects = Arc::new(self.exchange.unresponsive());
            self.suspects.send_if_modified(|known| std::mem::replace(known, suspects) != *known);

            let elapsed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
            if let (Some(before), Some(now)) = (std::mem::replace(&mut used, processor_time()), used) {
                gauge.add(elapsed, pool.busy_threads() as u32, now.saturating_sub(before));
                self.slowdown.store(gauge.slowdown(), Relaxed);
            }
        }
    }

    /// Whether most of a few other nodes reply, and one of them cannot reach `suspect` either. If not, it may be this node
    /// that is cut off.
    pub(crate) async fn is_confirmed_by_peers(&self, job: JobId, suspect: NodeId) -> bool {
        let suspects = self.suspects.borrow().clone();
        let mut others = self.membership.members().ids();
        others.retain(|node| {
            ![self.membership.id(), suspect].contains(node) && suspects.get(node) != Some(&PeerFailure::Gone)
        });
        others.shuffle(&mut rand::rng());
        others.truncate(WITNESSES);
        let ask = async |witness| {
            let mut call = self.exchange.call(witness, job, encode(&Request::Testify(suspect)));
            decode::<bool>(&timeout(WITNESS_WAIT, call.recv()).await.ok()?.ok()??).ok()
        };
        let replies: Vec<bool> = join_all(others.clone().into_iter().map(ask)).await.into_iter().flatten().collect();
        2 * replies.len() > others.len() && replies.contains(&true)
    }
}

/// The processor time that recent work wanted, and what it got. An idle node keeps its last reading.
#[derive(Default)]
struct Gauge {
    wanted_s: f64,
    got_s: f64,
}

impl Gauge {
    /// A look that comes late shows that the whole process stood still, busy or not.
    fn add(&mut self, elapsed: Duration, busy_threads: u32, got: Duration) {
        let wanted = (elapsed * busy_threads).max(elapsed.saturating_sub(2 * PERIOD));
        if !wanted.is_zero() {
            let kept = (-elapsed.div_duration_f64(RECENT_WORK)).exp();
            self.wanted_s = self.wanted_s * kept + wanted.as_secs_f64();
            self.got_s = self.got_s * kept + got.as_secs_f64();
        }
    }

    /// The two ticks are the benefit of the doubt, while little is known.
    fn slowdown(&self) -> u32 {
        (self.wanted_s / (self.got_s + 2.0 * CLOCK_TICK.as_secs_f64())) as u32
    }
}

/// All that this process has used, in user and kernel mode. They are the 12th and 13th fields after its name.
fn processor_time() -> Option<Duration> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).map(|field| field.parse::<u32>().ok());
    ticks.map(|ticks| Some(CLOCK_TICK * ticks?)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slowdown_after(looks: &[(u32, u64, u32, u64)]) -> u32 {
        let mut gauge = Gauge::default();
        for &(times, elapsed_ms, busy_threads, got_ms) in looks {
            (0..times).for_each(|_| {
                gauge.add(Duration::from_millis(elapsed_ms), busy_threads, Duration::from_millis(got_ms))
            });
        }
        gauge.slowdown()
    }

    #[test]
    fn a_node_that_gets_a_twentieth_is_seen_to_within_seconds_and_forgiven_as_soon() {
        let (healthy, idle, stuttering) = ((100, 100, 4, 400), (100, 100, 0, 0), (7, 400, 4, 80));
        assert!(slowdown_after(&[healthy, idle]) <= 1);
        assert!(slowdown_after(&[healthy, stuttering]) >= 6);
        assert!(slowdown_after(&[healthy, stuttering, (10, 100, 4, 400)]) <= 2);
    }

    #[test]
    fn work_uses_processor_time() {
        let before = processor_time().unwrap();
        while processor_time().unwrap() == before {}
    }
}
