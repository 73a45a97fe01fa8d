//! Meters one job's work on one node, for its [profile](firstlight_model::profile).
//!
//! Invariant: each moment of a thread, and each count in its [`Tally`], is charged once, to the innermost work that was
//! then running. The clocks are read when work begins and ends, and now and then within long work.

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use firstlight_model::Partition;
use firstlight_model::profile::{Counters, NodeUsage, PhaseSpan, Tally, Usage, WorkPhase};
use parking_lot::Mutex;

use super::{Account, is_waiting, thread_time};

/// Long work is charged this often, so that a limit on a job's CPU can stop it.
const CHARGE_PERIOD: Duration = Duration::from_millis(100);

/// A pause that is shorter than this did not give its thread away.
const PAUSE_MIN: Duration = Duration::from_millis(1);

/// One job's meter on this node. Clones are the same meter.
#[derive(Clone)]
pub struct Meter(Arc<Shared>);

struct Shared {
    began: Instant,
    /// It is outside the lock because the allocator raises it.
    peak_memory_bytes: AtomicU64,
    state: Mutex<State>,
}

struct State {
    used: NodeUsage,
    partition_bytes: HashMap<Partition, u64>,
    /// How many threads are in the job's work. The job waits only while there are none.
    running: u32,
    /// How many slices are on their way to reducers.
    sending: u32,
    obstacle: Option<Obstacle>,
    waits_counted_until: Instant,
}

/// What keeps a job from starting its next chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "`Waits` describes each")]
pub enum Obstacle {
    Thread,
    Turn,
    Reducer,
    ObjectStore,
}

/// A meter, and the phase to which it charges.
#[derive(Clone)]
pub struct PhaseMeter(Meter, WorkPhase);

/// The work that a thread is in, and its clocks when that was last charged.
struct Running {
    meter: PhaseMeter,
    at: Instant,
    cpu: Duration,
}

thread_local! {
    static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) };
}

impl Default for Meter {
    fn default() -> Meter {
        let began = Instant::now();
        let (used, partition_bytes) = Default::default();
        let state = State { used, partition_bytes, running: 0, sending: 0, obstacle: None, waits_counted_until: began };
        Meter(Arc::new(Shared { began, peak_memory_bytes: AtomicU64::new(0), state: Mutex::new(state) }))
    }
}

impl Meter {
    /// This meter, for one phase's work.
    pub fn of(&self, phase: WorkPhase) -> PhaseMeter {
        PhaseMeter(self.clone(), phase)
    }

    /// All that has been metered so far.
    pub fn read(&self) -> NodeUsage {
        let (now, peak_memory_bytes) = (Instant::now(), self.0.peak_memory_bytes.load(Relaxed));
        let mut state = self.0.state.lock();
        state.count_wait(now);
        NodeUsage { age_us: micros(now - self.0.began), peak_memory_bytes, ..state.used.clone() }
    }

    /// Adds to the counters.
    pub fn count(&self, count: impl FnOnce(&mut Usage)) {
        count(&mut self.0.state.lock().used.usage);
    }

    /// Says what the job waits for from now on, whenever none of its work is running.
    pub fn set_obstacle(&self, obstacle: Option<Obstacle>) {
        let mut state = self.0.state.lock();
        if state.obstacle != obstacle {
            state.count_wait(Instant::now());
            state.obstacle = obstacle;
        }
    }

    /// Until the result is dropped, a job with nothing else to do waits for a reducer.
    pub fn sending(&self) -> impl Drop + use<> {
        let change = |meter: &Meter, by| {
            let mut state = meter.0.state.lock();
            state.count_wait(Instant::now());
            state.sending = state.sending.saturating_add_signed(by);
        };
        change(self, 1);
        scopeguard::guard(self.clone(), move |meter| change(&meter, -1))
    }

    /// Notes that a partition's state, or its input to a stage, has this size.
    pub fn on_partition(&self, partition: Partition, bytes: u64) {
        let State { used, partition_bytes, .. } = &mut *self.0.state.lock();
        let most = partition_bytes.entry(partition).or_default();
        used.partitions.bytes += bytes.saturating_sub(*most);
        *most = bytes.max(*most);
        used.partitions.largest_bytes = used.partitions.largest_bytes.max(bytes);
        used.partitions.count = partition_bytes.len() as u32;
    }
}

impl State {
    fn count_wait(&mut self, now: Instant) {
        let waited = micros(now.saturating_duration_since(self.waits_counted_until));
        self.waits_counted_until = self.waits_counted_until.max(now);
        let waits = &mut self.used.usage.wait_us;
        match self.obstacle {
            _ if self.running > 0 => {}
            Some(Obstacle::Thread) => waits.thread += waited,
            Some(Obstacle::ObjectStore) => waits.object_store += waited,
            Some(Obstacle::Reducer) => waits.reducer += waited,
            _ if self.sending > 0 => waits.reducer += waited,
            Some(Obstacle::Turn) => waits.turn += waited,
            None => {}
        }
    }
}

impl PhaseMeter {
    /// Runs `work` on this thread, and charges for it.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        let outer = switch_to(Some(self.clone()));
        let _restore = scopeguard::guard(outer, |outer| drop(switch_to(outer)));
        work()
    }

    /// Charges for each poll of `work`.
    pub async fn polling<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| self.run(|| work.as_mut().poll(context))).await
    }

    pub(super) fn on_memory(&self, bytes: u64) {
        self.0.0.peak_memory_bytes.fetch_max(bytes, Relaxed);
    }
}

impl Account {
    /// The same account, whose tasks are charged to `meter`.
    pub fn metered_by(self, meter: PhaseMeter) -> Account {
        Account { meter: Some(meter), ..self }
    }
}

/// Charges this thread's work up to now, and goes on with that of `next`. Returns the meter that it had.
fn switch_to(next: Option<PhaseMeter>) -> Option<PhaseMeter> {
    let (now, cpu, Tally { mut usage, child_cpu_us }) = (Instant::now(), thread_time(), Tally::take());
    if let Some(PhaseMeter(meter, _)) = &next {
        let mut state = meter.0.state.lock();
        state.count_wait(now);
        state.running += 1;
    }
    let last = RUNNING.replace(next.map(|meter| Running { meter, at: now, cpu }))?;
    let PhaseMeter(Meter(shared), phase) = &last.meter;
    let waited = usage.wait_us.thread + usage.wait_us.object_store;
    *usage.cpu_us.of_mut(*phase) += micros(cpu.saturating_sub(last.cpu)) + child_cpu_us;
    *usage.busy_us.of_mut(*phase) += micros(now - last.at).saturating_sub(waited);
    let [start_us, end_us] = [last.at, now].map(|at| micros(at - shared.began));

    let mut state = shared.state.lock();
    state.count_wait(now);
    state.running -= 1;
    state.used.usage = state.used.usage.zip(usage, u64::saturating_add);
    match state.used.spans.iter_mut().find(|span| span.phase == *phase) {
        Some(span) => (span.start_us, span.end_us) = (span.start_us.min(start_us), span.end_us.max(end_us)),
        None => state.used.spans.push(PhaseSpan { phase: *phase, start_us, end_us }),
    }
    drop(state);
    Some(last.meter)
}

/// Runs a task's `pause`, and counts the time for which it gave its thread away.
pub(super) fn pausing<T>(pause: impl FnOnce() -> T) -> T {
    // A task that waits for a service has its time counted by whatever it waits in.
    if is_waiting() || RUNNING.with_borrow(Option::is_none) {
        return pause();
    }
    let before = Instant::now();
    let outcome = pause();
    let now = Instant::now();
    let due = RUNNING.with_borrow(|running| {
        let Running { meter, at, .. } = running.as_ref()?;
        let paused = now - before.max(*at);
        if paused >= PAUSE_MIN {
            Tally::add(|tally| tally.usage.wait_us.thread += micros(paused));
        }
        (now - *at >= CHARGE_PERIOD).then(|| meter.clone())
    });
    if due.is_some() {
        switch_to(due);
    }
    outcome
}

/// Rounds to the nearest, so that a sum of many short times is not too low.
fn micros(time: Duration) -> u64 {
    (time + Duration::from_nanos(500)).as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_go_to_the_innermost_work_and_to_no_other() {
        let (outer, inner) = (Meter::default(), Meter::default());
        let read = |rows| Tally::add(|tally| tally.usage.rows += rows);
        read(1000);
        outer.of(WorkPhase::Map).run(|| {
            read(1);
            inner.of(WorkPhase::Reduce).run(|| read(20));
            read(2);
        });
        read(1000);
        assert_eq!([&outer, &inner].map(|meter| meter.read().usage.rows), [3, 20]);
        assert_eq!(outer.read().usage.cpu_us.reduce, 0);
    }

    #[test]
    fn a_job_waits_only_while_none_of_its_work_runs() {
        let (meter, pause) = (Meter::default(), Duration::from_millis(2));
        meter.of(WorkPhase::Map).run(|| {
            meter.set_obstacle(Some(Obstacle::ObjectStore));
            std::thread::sleep(pause);
            assert_eq!(meter.read().usage.wait_us.object_store, 0);
        });
        std::thread::sleep(pause);
        assert!(meter.read().usage.wait_us.object_store >= micros(pause));
    }
}
