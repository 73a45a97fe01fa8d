//! What each thread knows of itself, for preemption: whether it is one of the pool's, and when its quantum ends.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use firstlight_model::JobId;

/// How long a preempted task runs on each permit, and how long any work item may keep an opening waiting.
pub(super) const QUANTUM: Duration = Duration::from_millis(10);

/// How long a work item otherwise runs before it is first preempted. This is far longer than an ordinary chunk, since a
/// preempted task keeps its memory while others start.
const FIRST_QUANTUM: Duration = Duration::from_millis(250);

/// A thread's relation to the pool, which decides whether it can be preempted.
pub(super) enum ThreadRole {
    /// The shuffle thread, or a thread that is not the pool's. These are never preempted.
    External,
    /// One of the pool's compute threads.
    Pooled,
    /// The relief thread, which is preempted as they are.
    Relief,
    /// A thread that has been replaced in the pool, and exits when its work item ends.
    Preempted {
        /// Dropping this unblocks the pool's thread that granted it.
        permit: Option<Sender<()>>,
    },
    /// Such a thread that waits for a service, and so needs no permit.
    Waiting {
        /// Dropping this tells the run queue that the wait is over.
        _counted: Box<dyn Any>,
    },
}

thread_local! {
    pub(super) static THREAD_ROLE: RefCell<ThreadRole> = const { RefCell::new(ThreadRole::External) };

    /// How often this thread has been preempted. It exits with its work item, so that is the item's count too.
    pub(super) static PREEMPTIONS: Cell<u32> = const { Cell::new(0) };

    /// The job whose work has yielded this thread, and so cannot go on until the current work item ends.
    pub(super) static INTERRUPTED: Cell<Option<JobId>> = const { Cell::new(None) };

    /// When this thread's quantum ends.
    pub(super) static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) fn begin_quantum(now: Instant) {
    DEADLINE.set(Some(now + FIRST_QUANTUM));
}

pub(super) fn is_pooled() -> bool {
    THREAD_ROLE.with_borrow(|role| matches!(role, ThreadRole::Pooled))
}

pub(super) fn is_preempted() -> bool {
    THREAD_ROLE.with_borrow(|role| matches!(role, ThreadRole::Preempted { .. } | ThreadRole::Waiting { .. }))
}
