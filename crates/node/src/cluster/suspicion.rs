//! A failure detector: which peers have stopped responding, and how starved of CPU this node is.
//!
//! It notices a failure sooner than a lease can, and is shared by all jobs, so that a new job need not find out afresh
//! that a node is dead. A suspicion may be wrong. It decides only where work goes, never what an answer holds.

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
use crate::cluster::wire::{PeerRequest, decode, encode};
use crate::scheduler::Pool;

const PERIOD: Duration = Duration::from_millis(100);

/// How many peers are asked to confirm a suspicion, and how long they have to reply.
const PEERS_ASKED: usize = 7;
const REPLY_TIMEOUT: Duration = Duration::from_millis(100);

/// The time constant of the moving averages from which the slowdown is computed.
const RECENT_WORK: Duration = Duration::from_secs(1);

/// The unit of the times in `/proc`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// The peers that do not respond.
pub(crate) type Suspects = Arc<BTreeMap<NodeId, PeerFailure>>;

/// What this node has noticed of its peers, and of its own speed.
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

    /// A receiver that wakes whenever the suspects change.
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

    /// Samples the exchange's connections and the process's CPU time, for as long as the node runs.
    pub(crate) async fn monitor(self: Arc<Self>, pool: Pool) {
        let mut cpu_share = CpuShare::default();
        let mut sampled_at = Instant::now();
        let mut cpu_used = processor_time();
        loop {
            sleep(PERIOD).await;
            let suspects = Arc::new(self.exchange.unresponsive());
            // Every coordinator on this node watches the suspects, so they are woken only by a real change.
            self.suspects.send_if_modified(|known| std::mem::replace(known, suspects) != *known);

            let elapsed = std::mem::replace(&mut sampled_at, Instant::now()).elapsed();
            let cpu_used_before = std::mem::replace(&mut cpu_used, processor_time());
            if let (Some(before), Some(now)) = (cpu_used_before, cpu_used) {
                cpu_share.add(elapsed, pool.busy_threads() as u32, now.saturating_sub(before));
                self.slowdown.store(cpu_share.slowdown(), Relaxed);
            }
        }
    }

    /// An indirect probe, as in SWIM: whether a majority of a few random peers reply, and one of them cannot reach
    /// `suspect` either. If not, it may be this node that is cut off.
    pub(crate) async fn is_confirmed_by_peers(&self, job: JobId, suspect: NodeId) -> bool {
        let suspects = self.suspects.borrow().clone();
        let mut others = self.membership.members().ids();
        others.retain(|node| {
            ![self.membership.id(), suspect].contains(node) && suspects.get(node) != Some(&PeerFailure::Gone)
        });
        others.shuffle(&mut rand::rng());
        others.truncate(PEERS_ASKED);
        let ask = async |peer| {
            let mut call = self.exchange.call(peer, job, encode(&PeerRequest::IsSuspected(suspect)));
            decode::<bool>(&timeout(REPLY_TIMEOUT, call.recv()).await.ok()?.ok()??).ok()
        };
        let replies: Vec<bool> = join_all(others.clone().into_iter().map(ask)).await.into_iter().flatten().collect();
        2 * replies.len() > others.len() && replies.contains(&true)
    }
}

/// Exponential moving averages of the CPU time that recent work wanted, and of what it got. An idle node keeps its last
/// reading.
#[derive(Default)]
struct CpuShare {
    wanted_s: f64,
    got_s: f64,
}

impl CpuShare {
    /// Adds one sample.
    fn add(&mut self, elapsed: Duration, busy_threads: u32, got: Duration) {
        // A sample that comes late shows that the whole process stood still, whether its threads were busy or not.
        let wanted = (elapsed * busy_threads).max(elapsed.saturating_sub(2 * PERIOD));
        if !wanted.is_zero() {
            let decay = (-elapsed.div_duration_f64(RECENT_WORK)).exp();
            self.wanted_s = self.wanted_s * decay + wanted.as_secs_f64();
            self.got_s = self.got_s * decay + got.as_secs_f64();
        }
    }

    /// How many times more CPU time was wanted than was got. Two clock ticks are added to the latter, so that a short
    /// sample, which `/proc` rounds down, does not look like starvation.
    fn slowdown(&self) -> u32 {
        (self.wanted_s / (self.got_s + 2.0 * CLOCK_TICK.as_secs_f64())) as u32
    }
}

/// All the CPU time that this process has used, in user and kernel mode: the 12th and 13th fields after its name.
fn processor_time() -> Option<Duration> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).map(|field| field.parse::<u32>().ok());
    ticks.map(|ticks| Some(CLOCK_TICK * ticks?)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sample is: how many times it repeats, its length, the busy threads, and the CPU time that they got.
    fn slowdown_after(samples: &[(u32, u64, u32, u64)]) -> u32 {
        let mut cpu_share = CpuShare::default();
        for &(times, elapsed_ms, busy_threads, got_ms) in samples {
            (0..times).for_each(|_| {
                cpu_share.add(Duration::from_millis(elapsed_ms), busy_threads, Duration::from_millis(got_ms))
            });
        }
        cpu_share.slowdown()
    }

    #[test]
    fn a_starved_node_shows_a_slowdown_within_seconds_and_recovers_as_soon() {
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
