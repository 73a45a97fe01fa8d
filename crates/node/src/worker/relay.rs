//! Lets a stage take turns with chunks, though it is one long call.
//!
//! Invariant: a stage computes only while it holds a [`Baton`], and for each baton one of the pool's threads stands
//! still. So a node never computes on more threads than it was given. The stage has a thread of its own only for the
//! sake of its stack. To the pool, lending a baton is one more chunk of that job: ranked as one, and charged as one.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use firstlight_compute::Result;
use firstlight_compute::budget::Pause;
use firstlight_model::Failure;
use firstlight_protocol::{StageRun, Worker};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use super::{Data, Working};
use crate::scheduler::{STACK_BYTES, crashed};

/// A stage hands its baton back at its first pause after this long: about the time of a chunk.
const LEG: Duration = Duration::from_millis(10);

/// One job's stages on this node.
pub(super) struct Relay {
    /// Each run that has begun holds memory, so no more begin than could compute at once.
    places: Arc<Semaphore>,
    waiting: Mutex<VecDeque<Sender<Baton>>>,
    /// How many legs stages may run before the next chunk.
    legs_owed: AtomicU32,
}

/// Dropping it lets the pool's thread go on.
struct Baton {
    since: Instant,
    _held: Sender<()>,
}

impl Relay {
    pub(super) fn new(threads: usize) -> Relay {
        Relay { places: Arc::new(Semaphore::new(threads)), waiting: Mutex::default(), legs_owed: AtomicU32::new(1) }
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.waiting.lock().is_empty()
    }

    /// Whether a stage should go before the job's next chunk. They get equal time, so that neither holds the other up.
    pub(super) fn goes_first(&self) -> bool {
        self.is_waiting() && self.legs_owed.fetch_update(Relaxed, Relaxed, |legs| legs.checked_sub(1)).is_ok()
    }

    pub(super) fn on_chunk(&self, took: Duration) {
        self.legs_owed.fetch_max((took.div_duration_f32(LEG) as u32).max(1), Relaxed);
    }

    /// Lends the calling thread's turn to the stage that has waited longest, if any does.
    pub(super) fn lend(&self) {
        let Some(runner) = self.waiting.lock().pop_front() else { return };
        let (held, handed_back) = channel();
        if runner.send(Baton { since: Instant::now(), _held: held }).is_ok() {
            _ = handed_back.recv();
        }
    }

    /// Fails every stage that waits.
    pub(super) fn disband(&self) {
        self.waiting.lock().clear();
    }
}

impl Working {
    /// Runs `work`, which gives up its turn when it calls its [`Pause`].
    pub(super) async fn in_relay<T: Send + 'static>(
        self: &Arc<Self>,
        run: StageRun,
        work: impl FnOnce(Pause) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let place = self.relay.places.clone().acquire_owned().await;
        let (runner, runtime) =
            (Arc::new(Runner { working: self.clone(), run, baton: Mutex::new(None) }), Handle::current());
        let (report, outcome) = oneshot::channel();
        let thread =
            std::thread::Builder::new().name(format!("stage-{}", run.stage_output.stage)).stack_size(STACK_BYTES);
        let started = thread.spawn(move || {
            let (_place, _entered) = (place, runtime.enter());
            let outcome = catch_unwind(AssertUnwindSafe(|| runner.run(work)));
            runner.baton.lock().take();
            _ = report.send(outcome.unwrap_or_else(|panic| Err(crashed(&*panic))));
        });
        started.map_err(|error| Failure::Transient(format!("cannot start a thread for a stage: {error}")))?;
        outcome.await.unwrap_or_else(|_| Err(unwanted()))
    }
}

struct Runner {
    working: Arc<Working>,
    run: StageRun,
    /// Absent once the run is over, or has been stopped.
    baton: Mutex<Option<Baton>>,
}

impl Runner {
    fn run<T>(self: &Arc<Self>, work: impl FnOnce(Pause) -> Result<T>) -> Result<T> {
        *self.baton.lock() = Some(self.wait_for_baton()?);
        let this = self.clone();
        let pause: Pause = Arc::new(move || this.pause());
        self.working.context.loader.account(&self.working.job).run(pause.clone(), || work(pause))
    }

    fn pause(&self) -> Result<()> {
        let mut baton = self.baton.lock();
        if baton.as_ref().ok_or_else(unwanted)?.since.elapsed() >= LEG {
            // It queues before it hands back, so that the pool's thread finds it there and does not go to sleep.
            let next = self.queue();
            *baton = None;
            *baton = Some(next?.recv().map_err(|_| unwanted())?);
        }
        Ok(())
    }

    fn wait_for_baton(&self) -> Result<Baton> {
        self.queue()?.recv().map_err(|_| unwanted())
    }

    fn queue(&self) -> Result<Receiver<Baton>> {
        let (runner, baton) = channel();
        // Under the worker's lock, so that the pool hears of it, and a job that ends cannot miss it.
        let join = |worker: &mut Worker<Data>, _| {
            worker.wants(self.run).then(|| self.working.relay.waiting.lock().push_back(runner))
        };
        self.working.step(join).flatten().map(|()| baton).ok_or_else(unwanted)
    }
}

fn unwanted() -> Failure {
    Failure::Transient("the stage's output is no longer wanted".to_owned())
}
