//! Runs work on the stores' runtime, for async and for blocking callers, and says how urgent its requests are.
//!
//! Invariant: work ends when its caller stops waiting for it, so no request outlives the job that it was for.
//!
//! Requests need the runtime's blocking threads, to fill the cache and to look up names. So no work on those threads may
//! wait for a request, or for a lock that is held during one. Such work runs on a [`WaitingPool`].

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

use firstlight_gate::Urgency;
use firstlight_model::Failure;
use firstlight_model::profile::Tally;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

const BLOCKING_THREADS_MAX: usize = 1024;

/// The runtime for all requests. It needs few threads: signing, decrypting and copying cost far less than decoding.
pub(super) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4).clamp(2, 8);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).max_blocking_threads(BLOCKING_THREADS_MAX).thread_name("objects").enable_all();
    builder.build().expect("the process can start threads")
});

static WAIT_CHECK: OnceLock<fn() -> Result<(), Failure>> = OnceLock::new();
pub(crate) const WAIT_CHECK_PERIOD: Duration = Duration::from_millis(50);

tokio::task_local! {
    /// A task-local, because it must pass through `object_store`, whose calls have no such argument.
    static URGENCY: Option<Urgency>;
}

/// Gives the requests that `work` makes to object stores their place in the queue. Others count as results.
pub async fn with_urgency<T>(urgency: impl Into<Urgency>, work: impl Future<Output = T>) -> T {
    URGENCY.scope(Some(urgency.into()), work).await
}

pub(crate) fn urgency() -> Option<Urgency> {
    URGENCY.try_with(|urgency| *urgency).ok().flatten()
}

/// Sets the function that a thread calls now and then while it waits for a store, which lets other work use its
/// processor. If that fails, as it should once the thread's query is cancelled, the request is abandoned.
pub fn set_wait_check(check: fn() -> Result<(), Failure>) {
    WAIT_CHECK.get_or_init(|| check);
}

/// Starts `work` on the stores' runtime, with the caller's urgency. Dropping the returned future stops it.
pub(crate) fn start<T: Send + 'static, Work: Future<Output = Result<T, Failure>> + Send + 'static>(
    work: Work,
) -> impl Future<Output = Result<T, Failure>> + use<T, Work> {
    let task = AbortOnDropHandle::new(RUNTIME.spawn(URGENCY.scope(urgency(), work)));
    async { task.await.unwrap_or_else(|_| Err(crashed())) }
}

/// Starts a clean-up that no one waits for.
pub(crate) fn detach(work: impl Future<Output = ()> + Send + 'static) {
    RUNTIME.spawn(work);
}

/// Runs `work` on the stores' runtime, and blocks until it ends or the [wait check](set_wait_check) fails. Do not call
/// this from an async task.
pub(crate) fn wait<T: Send + 'static>(
    work: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    let (sender, receiver) = mpsc::sync_channel(1);
    let _task = AbortOnDropHandle::new(RUNTIME.spawn(async move { sender.send(work.await) }));
    let _counted = scopeguard::guard(Instant::now(), |began| {
        Tally::add(|tally| tally.usage.wait_us.object_store += began.elapsed().as_micros() as u64)
    });
    loop {
        match receiver.recv_timeout(WAIT_CHECK_PERIOD) {
            Ok(outcome) => return outcome,
            Err(RecvTimeoutError::Timeout) => check_wait()?,
            Err(RecvTimeoutError::Disconnected) => return Err(crashed()),
        }
    }
}

/// Like [`wait`], for `work` that borrows from the caller, or belongs to another `runtime`.
pub(crate) fn wait_on<T>(runtime: &Handle, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let mut work = std::pin::pin!(work);
    loop {
        match runtime.block_on(async { tokio::time::timeout(WAIT_CHECK_PERIOD, &mut work).await }) {
            Ok(outcome) => return outcome,
            Err(_) => check_wait()?,
        }
    }
}

/// Makes the [wait check](set_wait_check), for a thread that waits by other means.
pub(crate) fn check_wait() -> Result<(), Failure> {
    WAIT_CHECK.get().map_or(Ok(()), |check| check())
}

/// Runs `work`, which may block on a disk and on nothing else, on the runtime's blocking pool. Once it has begun, it runs
/// to its end.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    RUNTIME.spawn_blocking(work).await.unwrap_or_else(|_| Err(crashed()))
}

/// Threads for one kind of blocking work that [waits](wait) for a store. No request needs them, so however many wait, the
/// requests end. With a pool for each kind, a store that stalls one kind holds up no other.
pub(crate) struct WaitingPool(LazyLock<Runtime>);

impl WaitingPool {
    pub(crate) const fn new() -> WaitingPool {
        WaitingPool(LazyLock::new(|| {
            let mut builder = Builder::new_current_thread();
            builder.max_blocking_threads(BLOCKING_THREADS_MAX).thread_name("store-waiter");
            builder.build().expect("a runtime with no drivers needs nothing of the system")
        }))
    }

    /// Runs `work`, which must not wait for other work of this pool. Once it has begun, it runs to its end.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let in_context = move || {
            let _entered = RUNTIME.enter();
            work()
        };
        AbortOnDropHandle::new(self.0.spawn_blocking(in_context)).await.unwrap_or_else(|_| Err(crashed()))
    }
}

fn crashed() -> Failure {
    Failure::Transient("the client of an object store crashed; the node's log has more".to_owned())
}
