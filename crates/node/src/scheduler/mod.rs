//! The node's compute threads, which all jobs share.
//!
//! No job holds a thread. Whenever a thread is free, it asks the [run queue](run_queue) for the most important work
//! item, and runs it. An item is one chunk of a job, or one step of a *task*. A task is any other computation, written
//! as a future, so that it holds no thread while it waits for the network between steps. An item that runs for too long
//! is [preempted](preemption).

mod pool;
mod preemption;
mod run_queue;
mod shuffle_thread;
mod thread_role;
mod usage;

pub use self::pool::STACK_BYTES;
pub(crate) use self::pool::{ChunkSource, Pool, failure_of_panic, yield_now};
pub(crate) use self::run_queue::{Demand, Priority, Refresh};
