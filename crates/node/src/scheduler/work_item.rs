//! Runs one work item on the calling thread, and meters it.
//!
//! Invariant: each moment of a pool's thread is charged once, to the item that was then running. A long item is charged
//! as it goes, so that the run queue's floors hold meanwhile.

use std::cell::Cell;
use std::time::{Duration, Instant};

use async_task::Runnable;
use firstlight_compute::budget::{self, thread_time};
use firstlight_model::{Failure, JobId};
use firstlight_protocol::{Class, WorkItem};
use parking_lot::MutexGuard;

use super::pool::{Pool, PoolState};
use super::thread_role::{self, DEADLINE, INTERRUPTED, QUANTUM, is_pooled, is_preempted};

/// The job's work that a thread is running.
#[derive(Clone, Copy)]
struct Meter {
    job: JobId,
    class: Class,
    charged_until: Instant,
}

thread_local! {
    static METER: Cell<Option<Meter>> = const { Cell::new(None) };

    /// The processor time of all the work to which this thread's own items have yielded.
    static YIELDED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// This thread's processor time, less that of the work to which it has yielded.
pub(crate) fn own_thread_time() -> Duration {
    thread_time() - YIELDED_TIME.get()
}

/// Runs one work item with the pool's lock released, and charges its time to its job.
pub(super) fn run_item(item: WorkItem<Runnable>, state: &mut MutexGuard<'_, PoolState>) {
    let began = Instant::now();
    thread_role::begin_quantum(began);
    METER.set(None);
    match item {
        WorkItem::Quick(step) => _ = MutexGuard::unlocked(state, || step.run()),
        WorkItem::Job { job, class, task } => {
            METER.set(Some(Meter { job, class, charged_until: began }));
            let chunk_source = state.chunk_sources.get(&job).cloned();
            MutexGuard::unlocked(state, || match task {
                Some(step) => _ = step.run(),
                None => chunk_source.expect("only a registered job has chunks").run_chunk(class.is_for_answers()),
            });
            charge_so_far(state);
            state.queue.on_item_ended(job);
        }
    }
}

/// Charges this thread's work item up to now. A preempted one is charged by the threads that are blocked for it.
pub(super) fn charge_so_far(state: &mut PoolState) {
    if let Some(meter) = METER.get().filter(|_| !is_preempted()) {
        let now = Instant::now();
        state.queue.charge(meter.job, meter.class, now - meter.charged_until);
        METER.set(Some(Meter { charged_until: now, ..meter }));
    }
}

impl Pool {
    /// Whether this thread's item should be preempted early, because an opening waits and no other thread comes free.
    pub(super) fn holds_up_an_opening(&self, now: Instant) -> bool {
        let is_due = |meter: &Meter| now - meter.charged_until >= QUANTUM && is_pooled();
        let Some(Meter { job, class, .. }) = METER.get().filter(is_due) else { return false };
        let mut state = self.0.state.lock();
        charge_so_far(&mut state);
        state.idle_threads == 0 && now - state.last_dispatch >= QUANTUM && state.queue.is_outranked(job, class)
    }

    /// A yield point for long computations that cannot be split into steps. Unless the caller is an opening, its thread
    /// first runs whatever is more urgent, so a large merge never keeps a new query waiting.
    ///
    /// A preempted thread runs only quick tasks. Other jobs' work would be charged to its permit, which would block one
    /// of the pool's threads for as long as that work kept coming. It makes way for them with a
    /// [check](budget::check), which gives the permit back, and which alone can fail.
    pub(crate) fn yield_to_foreground(&self) -> Result<(), Failure> {
        let may_yield = INTERRUPTED.get().is_none() && (is_pooled() || is_preempted());
        let Some(meter) = METER.get().filter(|meter| may_yield && meter.class != Class::Opening) else { return Ok(()) };
        let mut state = self.0.state.lock();
        charge_so_far(&mut state);
        let (began, deadline) = (Instant::now(), DEADLINE.get());
        INTERRUPTED.set(Some(meter.job));
        while let Some(item) = match is_preempted() {
            true => state.queue.next_quick(),
            false => state.queue.next_urgent(meter.job, meter.class),
        } {
            let before = thread_time();
            // The other work's memory must not be charged to the account that this thread is running under.
            budget::suspended(|| run_item(item, &mut state));
            YIELDED_TIME.set(YIELDED_TIME.get() + (thread_time() - before));
        }
        drop(state);
        INTERRUPTED.set(None);
        let now = Instant::now();
        METER.set(Some(Meter { charged_until: now, ..meter }));
        // The caller goes on with the rest of its own quantum. With a new one after each yield, it would never be
        // preempted, and no other job of its class would run until it ended.
        DEADLINE.set(if is_preempted() { deadline.min(DEADLINE.get()) } else { deadline.map(|it| it + (now - began)) });
        if is_preempted() { budget::check() } else { Ok(()) }
    }
}
