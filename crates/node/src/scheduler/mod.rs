//! The node's compute threads, which all jobs share.
//!
//! No job holds a thread. Whenever a thread is free, it asks the [run queue](firstlight_protocol::RunQueue)
//! for the most important work item, and runs it. An item is one chunk of a job, or one step of a *task*. A task is any
//! other computation, written as a future, so that it holds no thread while it waits for the network between steps. An
//! item that runs for too long is [preempted](preemption).

mod catch_up;
mod extra_threads;
mod pool;
mod preemption;
mod thread_role;
mod usage;
mod work_item;

pub(crate) use firstlight_protocol::Priority;

pub use self::pool::STACK_BYTES;
pub(crate) use self::pool::{ChunkSource, Pool, failure_of_panic, yield_now};
pub(crate) use self::work_item::own_thread_time;
