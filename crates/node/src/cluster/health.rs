//! Runs this node's failure [`Detector`]: gives it the time and the evidence, sends its pings, and shares its verdicts.
//!
//! The detector makes every decision. Coordinators, takeover and followers each say which peers they depend on through
//! a [`Watch`], and all read the same [`Health`].

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use firstlight_model::NodeId;
use firstlight_protocol::{
    CpuShare, Detector, Findings, Health, HealthMessage, Liveness, Reason, TICK, Timeouts, Vitals, Watchlist,
};
use firstlight_transport::Exchange;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::cluster::clock::MonotonicClock;
use crate::cluster::membership::Membership;
use crate::cluster::wire::{Message, encode};
use crate::metrics::Metrics;
use crate::scheduler::Pool;

/// The unit of the times in `/proc`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// While its compute threads stand still, a node checks this often whether the rest of it runs.
const WAKE_PERIOD: Duration = Duration::from_millis(5);

/// This node's failure detector, and its latest verdicts.
pub(crate) struct HealthMonitor {
    membership: Membership,
    exchange: Exchange,
    clock: MonotonicClock,
    detector: Mutex<Detector>,
    watches: Mutex<Vec<Weak<Mutex<Watchlist>>>>,
    health: watch::Sender<Arc<Health>>,
    queued_jobs: AtomicU32,
}

/// One part's list of the peers that it depends on. They are watched until this is dropped.
pub(crate) struct Watch(Arc<Mutex<Watchlist>>);

impl Watch {
    pub(crate) fn set(&self, watchlist: Watchlist) {
        *self.0.lock() = watchlist;
    }

    pub(crate) fn set_nodes(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.set(Watchlist { nodes: nodes.into_iter().collect(), ..Watchlist::default() });
    }
}

impl HealthMonitor {
    pub(crate) fn new(membership: Membership, exchange: Exchange, clock: MonotonicClock, timeouts: Timeouts) -> Self {
        let detector = Detector::new(clock.now(), membership.id(), timeouts);
        HealthMonitor {
            health: watch::Sender::new(detector.health().clone()),
            detector: Mutex::new(detector),
            watches: Mutex::default(),
            queued_jobs: AtomicU32::new(0),
            membership,
            exchange,
            clock,
        }
    }

    /// The verdicts as of the last tick.
    pub(crate) fn current(&self) -> Arc<Health> {
        self.health.borrow().clone()
    }

    /// A receiver that wakes whenever the suspects change.
    pub(crate) fn changes(&self) -> watch::Receiver<Arc<Health>> {
        self.health.subscribe()
    }

    /// A new list of peers to watch, which is empty.
    pub(crate) fn watch(&self) -> Watch {
        let watch = Watch(Arc::default());
        self.watches.lock().push(Arc::downgrade(&watch.0));
        watch
    }

    /// Records how many jobs have a chunk waiting for a thread.
    pub(crate) fn set_queued_jobs(&self, jobs: usize) {
        self.queued_jobs.store(jobs as u32, Relaxed);
    }

    /// Something has arrived from a peer, perhaps with its vitals.
    pub(crate) fn on_heard(&self, from: NodeId, vitals: Option<Vitals>) {
        self.detector.lock().on_heard(from, vitals);
    }

    /// A message from a peer's detector has arrived.
    pub(crate) fn on_message(&self, from: NodeId, vitals: Vitals, message: HealthMessage) {
        let reply = self.detector.lock().on_message(from, vitals, message);
        reply.into_iter().for_each(|reply| self.send(from, reply));
    }

    /// Ticks the detector for as long as the node runs.
    pub(crate) async fn run(self: Arc<Self>, pool: Pool, metrics: Arc<Metrics>) {
        let mut cpu_share = CpuShare::default();
        let (mut sampled_at, mut cpu_used) = (self.clock.now(), processor_time());
        let (mut busy_time, mut runnable_time) = (pool.busy_time(), pool.runnable_time());
        let mut stands_still = false;
        loop {
            let naps = std::mem::take(&mut stands_still);
            let awake_share = sleep_for_a_tick(if naps { WAKE_PERIOD } else { TICK }).await;
            let now = self.clock.now();
            let elapsed = now - std::mem::replace(&mut sampled_at, now);
            if let (Some(before), Some(after)) = (std::mem::replace(&mut cpu_used, processor_time()), cpu_used) {
                cpu_share.add(elapsed, pool.busy_threads() as u32, after.saturating_sub(before));
            }
            let last_busy_time = std::mem::replace(&mut busy_time, pool.busy_time());
            if busy_time > last_busy_time
                && let Some(before) = std::mem::replace(&mut runnable_time, pool.runnable_time())
                && let Some(after) = runnable_time
            {
                let (busy, runnable) = (busy_time - last_busy_time, after.saturating_sub(before));
                stands_still = runnable < busy / 2;
                // If the process ran meanwhile, the threads were only waiting, as for a stage, a program or a store.
                // Without naps there is no telling.
                if naps || !stands_still {
                    cpu_share.add_work(elapsed, busy, runnable.max(busy.mul_f64(awake_share)));
                }
            }
            let members = self.membership.members();
            let busy_share = (busy_time - last_busy_time).div_duration_f64(elapsed.max(TICK) * pool.threads() as u32);
            let surveyed = self.detector.lock().survey_loads(now, members.sorted_ids(), busy_share);
            surveyed.into_iter().for_each(|node| self.send(node, HealthMessage::Ping));
            for (node, reason) in self.tick(members.sorted_ids(), cpu_share.slowdown()) {
                let stretch = self.current().stretch(node);
                let (node, reason, meaning) = (members.name_of(node), reason.name(), reason.meaning());
                tracing::warn!(node, reason, stretch, "found a node dead or starved: {meaning}");
                metrics.peer_verdicts.get_or_create(&[("reason", reason)]).inc();
            }
        }
    }

    /// Returns the verdicts that are new.
    fn tick(&self, members: &[NodeId], slowdown: u32) -> Vec<(NodeId, Reason)> {
        let (watchlist, refusals) = (self.watchlist(), self.exchange.take_refusals());
        let mut detector = self.detector.lock();
        refusals.into_iter().for_each(|node| detector.on_refused(node));
        let Findings { messages, verdicts, has_news } =
            detector.on_tick(self.clock.now(), members, &watchlist, slowdown, self.queued_jobs.load(Relaxed));
        let health = detector.health().clone();
        drop(detector);

        // Every coordinator on this node waits for changes, so they are woken only by news.
        self.health.send_if_modified(|shared| {
            *shared = health.clone();
            has_news
        });
        self.exchange.set_silence_timeout(health.timeouts().silence * health.stretch(self.membership.id()));
        for (to, message) in messages {
            self.send(to, message);
            // The connection may be what is dead. If so, this closes it, and the next ping dials again.
            if health.liveness(to) >= Liveness::Overdue {
                self.exchange.probe(to);
            }
        }
        verdicts
    }

    /// The union of the watches that are still held.
    fn watchlist(&self) -> Watchlist {
        let mut watches = self.watches.lock();
        watches.retain(|watch| watch.strong_count() > 0);
        let mut all = Watchlist::default();
        for watch in watches.iter().filter_map(Weak::upgrade) {
            let watchlist = watch.lock();
            all.nodes.extend(&watchlist.nodes);
            all.coordinators.extend(&watchlist.coordinators);
            all.followed.extend(&watchlist.followed);
        }
        all
    }

    fn send(&self, to: NodeId, message: HealthMessage) {
        self.exchange.send(to, encode(&Message::Health(self.current().own_vitals(), message)));
    }
}

/// Sleeps for a [`TICK`] in naps of `period`. Returns the share of that time for which they show the process to have run.
async fn sleep_for_a_tick(period: Duration) -> f64 {
    let (began, mut awake) = (Instant::now(), Duration::ZERO);
    while let Some(left) = TICK.checked_sub(began.elapsed()).filter(|left| !left.is_zero()) {
        sleep(left.min(period)).await;
        awake += left.min(period);
    }
    awake.div_duration_f64(began.elapsed())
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

    #[test]
    fn work_uses_processor_time() {
        let before = processor_time().unwrap();
        while processor_time().unwrap() == before {}
    }

    #[tokio::test]
    async fn a_process_that_stands_still_for_a_tick_is_seen_to() {
        let stand_still = async { std::thread::sleep(TICK) };
        let (awake_share, ()) = futures::future::join(sleep_for_a_tick(WAKE_PERIOD), stand_still).await;
        assert!(awake_share <= 0.05, "{awake_share}");
    }
}
