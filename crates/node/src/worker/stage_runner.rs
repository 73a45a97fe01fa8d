//! Time-shares the compute threads between a job's stages and its chunks, though a stage is one long call.
//!
//! A stage runs as a stackful coroutine: it has a thread of its own, but only for the sake of the stack.
//!
//! Invariant: a stage computes only while it holds a [`CpuPermit`], and for each permit one of the pool's threads is
//! blocked. So a node never computes on more threads than it was given. To the scheduler, lending a thread to a stage
//! is one more chunk of that job, and is prioritised and charged as one.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use firstlight_compute::Result;
use firstlight_compute::budget::{self, Pause};
use firstlight_model::{Failure, StageId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use crate::scheduler::{STACK_BYTES, failure_of_panic};

/// A stage gives its permit back at its first pause after this long, which is about the time of one chunk.
const QUANTUM: Duration = Duration::from_millis(10);

/// Runs one job's stages on this node.
pub(super) struct StageRunner {
    /// A stage that has started holds memory, so no more are started than could compute at once.
    slots: Arc<Semaphore>,
    waiting: Mutex<VecDeque<Waiter>>,
    /// How many quanta the stages may run before the job's next chunk.
    quanta_owed: AtomicU32,
}

/// A stage that is waiting for a permit. Dropping this fails the stage.
pub(super) struct Waiter(Sender<CpuPermit>);

/// The right to compute in place of one of the pool's threads. Dropping it unblocks that thread.
struct CpuPermit {
    granted_at: Instant,
    /// `None` once the stage has let that thread go, to wait for a service.
    unblock_on_drop: Option<Sender<()>>,
}

impl StageRunner {
    pub(super) fn new(threads: usize) -> StageRunner {
        let slots = Arc::new(Semaphore::new(threads));
        StageRunner { slots, waiting: Mutex::default(), quanta_owed: AtomicU32::new(1) }
    }

    /// Runs `work`, which must call its [`Pause`] often, since that is where it gives up its permit.
    ///
    /// Whenever the stage needs a permit, it calls `enqueue`. That must either pass the waiter to [`Self::enqueue`] and
    /// see that a thread will be lent, or return `false` to stop the stage.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        stage: StageId,
        enqueue: impl Fn(Waiter) -> bool + Send + Sync + 'static,
        work: impl FnOnce(Pause) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let slot = self.slots.clone().acquire_owned().await;
        let coroutine = Arc::new(Coroutine { enqueue: Box::new(enqueue), permit: Mutex::new(None) });
        let runtime = Handle::current();
        let (report, outcome) = oneshot::channel();
        let thread = std::thread::Builder::new().name(format!("stage-{stage}")).stack_size(STACK_BYTES);
        let started = thread.spawn(move || {
            let _slot = slot;
            let _entered = runtime.enter();
            let outcome = catch_unwind(AssertUnwindSafe(|| coroutine.run(work)));
            // Clones of the pause may outlive the work, so the permit is released explicitly.
            coroutine.permit.lock().take();
            _ = report.send(outcome.unwrap_or_else(|panic| Err(failure_of_panic(&*panic))));
        });
        started.map_err(|error| Failure::Transient(format!("cannot start a thread for a stage: {error}")))?;
        outcome.await.unwrap_or_else(|_| Err(unwanted()))
    }

    pub(super) fn enqueue(&self, waiter: Waiter) {
        self.waiting.lock().push_back(waiter);
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.lock().is_empty()
    }

    /// Whether a stage should run before the job's next chunk. If so, this spends one of the stages' quanta.
    pub(super) fn claim_precedence(&self) -> bool {
        self.has_waiting() && self.quanta_owed.fetch_update(Relaxed, Relaxed, |quanta| quanta.checked_sub(1)).is_ok()
    }

    /// Credits the stages with the time that a chunk took, so that stages and chunks get equal time.
    pub(super) fn on_chunk(&self, took: Duration) {
        self.quanta_owed.fetch_max((took.div_duration_f32(QUANTUM) as u32).max(1), Relaxed);
    }

    /// Blocks the calling thread for one quantum of the stage that has waited longest, if any is waiting.
    pub(super) fn lend_thread(&self) {
        let Some(Waiter(stage)) = self.waiting.lock().pop_front() else { return };
        let (held, released) = channel();
        if stage.send(CpuPermit { granted_at: Instant::now(), unblock_on_drop: Some(held) }).is_ok() {
            _ = released.recv();
        }
    }

    /// Fails every stage that is waiting for a permit.
    pub(super) fn fail_waiting(&self) {
        self.waiting.lock().clear();
    }
}

/// One running stage, as its own thread sees it.
struct Coroutine {
    enqueue: Box<dyn Fn(Waiter) -> bool + Send + Sync>,
    /// `None` once the stage has ended or been stopped, after which every pause fails.
    permit: Mutex<Option<CpuPermit>>,
}

impl Coroutine {
    fn run<T>(self: &Arc<Self>, work: impl FnOnce(Pause) -> Result<T>) -> Result<T> {
        *self.permit.lock() = Some(self.request_permit()?.recv().map_err(|_| unwanted())?);
        let this = self.clone();
        work(Arc::new(move || this.pause()))
    }

    fn pause(&self) -> Result<()> {
        let mut permit = self.permit.lock();
        let CpuPermit { granted_at, unblock_on_drop } = permit.as_ref().ok_or_else(unwanted)?;
        if granted_at.elapsed() >= QUANTUM || unblock_on_drop.is_none() {
            // The stage queues before it releases its permit, so that the pool's thread finds work and does not sleep.
            let next = self.request_permit();
            *permit = None;
            *permit = Some(next?.recv().map_err(|_| unwanted())?);
        }
        // A stage that waits still asks for permits, since that is how it learns that it is no longer wanted.
        if let Some(permit) = permit.as_mut().filter(|_| budget::is_waiting()) {
            permit.unblock_on_drop = None;
        }
        Ok(())
    }

    fn request_permit(&self) -> Result<Receiver<CpuPermit>> {
        let (grant, granted) = channel();
        if (self.enqueue)(Waiter(grant)) { Ok(granted) } else { Err(unwanted()) }
    }
}

fn unwanted() -> Failure {
    Failure::Transient("the stage's output is no longer wanted".to_owned())
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinHandle;

    use super::*;

    /// Starts a stage that counts its steps and yields after each, and returns once it is waiting for its first permit.
    async fn start_endless_stage(runner: &Arc<StageRunner>, steps: Arc<AtomicU32>) -> JoinHandle<Result<()>> {
        let queue = runner.clone();
        let enqueue = move |waiter| {
            queue.enqueue(waiter);
            true
        };
        let work = move |pause: Pause| -> Result<()> {
            loop {
                steps.fetch_add(1, Relaxed);
                std::thread::sleep(QUANTUM);
                pause()?;
            }
        };
        let running = runner.clone();
        let stage = tokio::spawn(async move { running.run(0, enqueue, work).await });
        while !runner.has_waiting() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        stage
    }

    #[tokio::test]
    async fn a_stage_advances_only_on_a_lent_thread_and_can_be_stopped_between_quanta() {
        let runner = Arc::new(StageRunner::new(1));
        let steps = Arc::new(AtomicU32::new(0));
        let stage = start_endless_stage(&runner, steps.clone()).await;
        for quanta in 0..3 {
            assert_eq!(steps.load(Relaxed), quanta);
            runner.lend_thread();
        }
        runner.fail_waiting();
        assert!(matches!(stage.await.unwrap(), Err(Failure::Transient(_))));
        assert_eq!(steps.load(Relaxed), 3);
    }

    #[test]
    fn stages_are_owed_as_much_time_as_the_last_chunk_took() {
        let runner = StageRunner::new(1);
        runner.on_chunk(QUANTUM * 7 / 2);
        assert!(!runner.claim_precedence(), "no stage is waiting");
        runner.enqueue(Waiter(channel().0));
        assert_eq!([(); 4].map(|()| runner.claim_precedence()), [true, true, true, false]);
    }
}
